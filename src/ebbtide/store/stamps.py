"""The stamps by which the workers' versions of one memory map are merged, for a move, a restore or a fetch.

Each byte has a *stamp*: twice the time on its worker's logical clock at which it was last found changed, plus one if it
was not zero when the file was first mapped, or when `setup` ended. The higher stamp wins.

Until a version is copied or merged, its stamps follow from its *base*, which is the file as it was first mapped. That
is mostly zeros, so it is stored in their place. Both may lack the zeros at their end.
"""

from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

BYTE, STAMP = np.dtype("u1"), np.dtype("<u2")
FIRST_TIME, LAST_TIME = 1, np.iinfo(STAMP).max // 2
PIECE_BYTES = 4 << 20
_HEADER_BYTES = 64  # so few, which workers have written alike, do not show that they have filled the map
_CELL_BYTES = (1, 2, 3, 4, 8, 12, 16, 24, 32)

Read = Callable[[int, int], bytes]  # takes an offset and a length, and returns less at the end


class ClashError(Exception):
    """Blocks on several workers have written the same bytes, and nothing shows which was last."""


class Piece(NamedTuple):
    """A part of one version."""

    contents: NDArray[Any]
    stamps: NDArray[Any]
    origins: frozenset[str] = frozenset()  # the names of the first versions from which it descends
    by_build: bool = True  # no hook has opened the file to write, as it would to make and fill it

    @property
    def time(self) -> int:
        """Of its latest change, or 0."""
        return int(self.stamps.max()) // 2

    def changed_to(self, contents: NDArray[Any], time: int) -> "Piece":
        return Piece(contents, np.where(contents == self.contents, self.stamps, self.stamps & 1 | 2 * time))


def pieces(size: int) -> Iterator[tuple[int, int]]:
    """The offset and length of each."""
    return ((at, min(PIECE_BYTES, size - at)) for at in range(0, size, PIECE_BYTES))


def read_array(read: Read, at: int, count: int, dtype: np.dtype[Any] = BYTE) -> NDArray[Any]:
    size = count * dtype.itemsize
    return np.frombuffer(read(at * dtype.itemsize, size).ljust(size, b"\0"), dtype)


def read_piece(contents: Read, stamps: Read, is_base: bool, at: int, size: int) -> Piece:
    if not is_base:
        return Piece(read_array(contents, at, size), read_array(stamps, at, size, STAMP))
    base = read_array(stamps, at, size)
    return Piece(base, (base != 0).astype(STAMP)).changed_to(read_array(contents, at, size), FIRST_TIME)


def merged(versions: Iterable[Piece]) -> Piece:
    """Raises ClashError, also if one worker's base fills a byte that another has written over a zero.

    The zeros which that one wrote beside it would not show.
    """
    contents, stamps, origins, by_build = next(others := iter(versions))
    is_tied = np.zeros(len(contents), bool)
    for one in others:
        differs, is_newer = one.contents != contents, one.stamps > stamps
        if (differs & (np.minimum(one.stamps, stamps) != 0) & (one.stamps & 1 != stamps & 1)).any():
            raise ClashError
        by_build &= one.by_build
        if origins.isdisjoint(one.origins) and (
            _are_filled_apart(stamps, one.stamps) or (not by_build and _add_up_to_filling(Piece(contents, stamps), one))
        ):
            raise ClashError
        origins |= one.origins
        is_tied = is_tied & ~is_newer | differs & (one.stamps == stamps)
        contents, stamps = np.where(is_newer, one.contents, contents), np.maximum(one.stamps, stamps)
    if is_tied.any():
        raise ClashError
    return Piece(contents, stamps, origins, by_build)


def _are_filled_apart(one: NDArray[Any], other: NDArray[Any]) -> bool:
    """Whether both have filled the map, and a byte that only one changed then may have been set back by the other."""
    earlier, later = np.minimum(one, other) // 2, np.maximum(one, other) // 2
    times = earlier[earlier != 0]
    return len(times) > _HEADER_BYTES and bool(np.isin(later[earlier == 0], np.flatnonzero(np.bincount(times))).any())


def _add_up_to_filling(one: Piece, other: Piece) -> bool:
    """Whether a merge would repeat one value to the end. Each may have filled the map, and cleared its own cells."""
    contents, counts = one.contents | other.contents, np.minimum(one.stamps, other.stamps) == 0
    if (from_setup := counts & ((one.stamps | other.stamps) & 1 == 1)).any():
        contents = contents * from_setup
    lone = counts & (contents != 0)
    have_some = [(lone & (version.stamps != 0)).any() for version in (one, other)]
    if not (any if len(contents) == PIECE_BYTES else all)(have_some):  # one worker's cells can take up a whole piece
        return False
    first = lone.argmax()
    contents, counts = contents[first:], counts[first:]
    for size in _CELL_BYTES:
        pairs = counts[size:] & counts[:-size]
        if not (pairs & (contents[size:] != contents[:-size])).any() and contents[size:][pairs].any():
            return True
    return False
