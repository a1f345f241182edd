"""Makes one file of the versions of a memory map that the workers of 0.5.0 stored.

Each byte has a *stamp*: twice the time on its worker's logical clock at which it was last found changed, plus one if it
was not zero when the file was first mapped, or when `setup` ended. The higher stamp wins.

Until a version is copied or merged, its stamps follow from its *base*, which is the file as it was first mapped. That
is mostly zeros, so it is stored in their place. Both may lack the zeros at their end.
"""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.store.chunks import ChunkReader
from ebbtide.store.legacy.files import Version

BYTE, STAMP = np.dtype("u1"), np.dtype("<u2")
PIECE_BYTES = 4 << 20
_HEADER_BYTES = 64  # so few, which workers have written alike, do not show that they have filled the map
_CELL_BYTES = (1, 2, 3, 4, 8, 12, 16, 24, 32)


class ClashError(Exception):
    """Blocks on several workers have written the same bytes, and nothing shows which was last."""


class Piece(NamedTuple):
    """A part of one version."""

    contents: NDArray[Any]
    stamps: NDArray[Any]
    origins: frozenset[str] = frozenset()  # the names of the first versions from which it descends
    by_build: bool = True  # no hook has opened the file to write, as it would to make and fill it


def merged_reads(reader: ChunkReader, versions: list[tuple[Version, Version]]) -> list[Callable[[], memoryview]]:
    """A call for each piece of the whole file, which may raise `ClashError`. Each version comes with its stamps."""
    size = versions[0][0].size

    def read_array(file: Version, at: int, dtype: np.dtype[Any] = BYTE) -> NDArray[Any]:
        length = min(PIECE_BYTES, size - at) * dtype.itemsize
        return np.frombuffer(file.read(reader, at * dtype.itemsize, length).ljust(length, b"\0"), dtype)

    def read_piece(file: Version, stored: Version, at: int) -> Piece:
        contents, stamps = read_array(file, at), read_array(stored, at, BYTE if stored.has_base else STAMP)
        if stored.has_base:
            stamps = (stamps != 0).astype(STAMP) + 2 * (contents != stamps).astype(STAMP)
        return Piece(contents, stamps, frozenset(stored.origins), stored.by_build)

    def read(at: int) -> memoryview:
        return merged(read_piece(*version, at) for version in versions).contents.data

    return [partial(read, at) for at in range(0, size, PIECE_BYTES)]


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
