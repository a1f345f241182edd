"""Merges the versions that several workers have of a file that their blocks write through a memory map.

Nothing shows which block has written which byte. So each byte has a *stamp*, which is the time on the worker's logical
clock at which it was found changed, and the higher stamp wins. A block's new worker sets its clock beyond every stamp
that comes with the block, so the block always finds what it last wrote. Equal stamps on unlike bytes cannot be merged.

The stamps are in a file of their own, which travels and is stored beside the map.
"""

import errno
import os
import secrets
from collections.abc import Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

from ebbtide.runtime.worker.carried_files import PIECE_BYTES

MOST_UNSHARED_BYTES = 16 << 20  # a larger map that one block has here is taken to be that block's alone
_BYTE, _STAMP = np.dtype("u1"), np.dtype("<u2")
_BUILT = 1  # the stamp of what the first build left, other than zeros


@dataclass
class Stamped:
    """The files that a worker keeps for one map."""

    name: str  # unlike any other worker's
    seen: Path  # the map as it was when its stamps were last set
    stamps: Path
    clock: int = _BUILT + 1
    has_stamped: bool = False  # since the clock last advanced
    is_shared: bool = False
    is_as_built: bool = True  # no byte has a higher stamp than the first build's


class MapStamps:
    """Stamps the maps that builds have made. `folder` is the worker's own."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._maps: dict[str, Stamped | None] = {}  # None if its changes are not all known

    def __contains__(self, path: str) -> bool:
        return path in self._maps

    def _new(self, path: str) -> Stamped:
        self.forget(path)
        name = secrets.token_hex(8)
        one = self._maps[path] = Stamped(name, self._folder / f"seen-{name}", self._folder / f"stamps-{name}")
        _copy_sparse(path, one.seen)
        return one

    def note_built(self, paths: Iterable[str]) -> None:
        for path in set(paths) - self._maps.keys():
            try:
                self._new(path)
            except OSError:  # the disk is full, or the file has been removed
                self.forget(path)

    def forget(self, path: str) -> None:
        """The file has got contents whose stamps are not known."""
        if one := self._maps.get(path):
            one.seen.unlink(missing_ok=True)
            one.stamps.unlink(missing_ok=True)
        self._maps[path] = None

    def refresh(self, path: str, is_shared: bool) -> Stamped | None:
        """Stamps what has changed. Returns None if the map has no stamps."""
        if not (one := self._maps.get(path)) or not os.path.isfile(path):
            return None
        one.is_shared |= is_shared
        if not one.is_shared and os.path.getsize(path) > MOST_UNSHARED_BYTES:
            return None
        if one.clock <= np.iinfo(_STAMP).max:
            with suppress(OSError):  # the disk is full
                _stamp_changes(path, one)
                return one
        self.forget(path)
        return None

    def note_sent(self, path: str) -> None:
        """Another worker gets a copy, which later changes must beat."""
        if one := self._maps.get(path):
            one.clock, one.has_stamped = one.clock + one.has_stamped, False

    def adopt(self, path: str, stamps: BinaryIO) -> None:
        """The file has got another worker's contents, which have these stamps."""
        one = self._new(path)
        with open(one.stamps, "wb") as file:
            for at, size in _pieces(path):
                _write(file, at, piece := _read(stamps, at, size, _STAMP))
                one.clock = max(one.clock, int(piece.max()) + 1)
                one.is_as_built &= int(piece.max()) <= _BUILT

    def merge(self, path: str, contents: BinaryIO, stamps: BinaryIO) -> bool:
        """Takes the newer bytes of another worker's version. Changes nothing, and returns False, if it cannot tell."""
        if not (one := self.refresh(path, True)) or contents.seek(0, os.SEEK_END) != os.path.getsize(path):
            return False
        with open(path, "r+b") as file, open(one.seen, "r+b") as seen, open(one.stamps, "r+b") as own:
            for at, size in _pieces(path):
                is_tied = _read(own, at, size, _STAMP) == _read(stamps, at, size, _STAMP)
                if (is_tied & (_read(file, at, size) != _read(contents, at, size))).any():
                    return False
            for at, size in _pieces(path):
                mine, theirs = _read(own, at, size, _STAMP), _read(stamps, at, size, _STAMP)
                one.clock = max(one.clock, int(theirs.max()) + 1)
                one.is_as_built &= int(theirs.max()) <= _BUILT
                if (is_newer := theirs > mine).any():
                    merged = np.where(is_newer, _read(contents, at, size), _read(file, at, size))
                    _write(file, at, merged)
                    _write(seen, at, merged)
                    _write(own, at, np.maximum(mine, theirs))
        return True


def _stamp_changes(path: str, one: Stamped) -> None:
    is_new = not one.stamps.exists()
    with (
        open(path, "rb") as file,
        open(one.seen, "r+b") as seen,
        open(one.stamps, "w+b" if is_new else "r+b") as stamps,
    ):
        for at, size in _pieces(path):
            now, before = _read(file, at, size), _read(seen, at, size)
            if (has_changed := now != before).any() or is_new:
                earlier = (before != 0) * _BUILT if is_new else _read(stamps, at, size, _STAMP)
                _write(stamps, at, np.where(has_changed, one.clock, earlier).astype(_STAMP))
                _write(seen, at, now)
                one.has_stamped = True
                one.is_as_built &= not has_changed.any()


def _pieces(path: str) -> Iterator[tuple[int, int]]:
    size = os.path.getsize(path)
    return ((at, min(PIECE_BYTES, size - at)) for at in range(0, size, PIECE_BYTES))


def _read(file: BinaryIO, at: int, count: int, dtype: np.dtype[Any] = _BYTE) -> NDArray[Any]:
    """Beyond the file's end are zeros."""
    file.seek(at * dtype.itemsize)
    return np.frombuffer(file.read(count * dtype.itemsize).ljust(count * dtype.itemsize, b"\0"), dtype)


def _write(file: BinaryIO, at: int, values: NDArray[Any]) -> None:
    file.seek(at * values.itemsize)
    file.write(values.data)


def _copy_sparse(path: str, copy: Path) -> None:
    """A new map is mostly a hole, which is not read."""
    with open(path, "rb") as source, open(copy, "wb") as target:
        for at, size in _pieces(path):
            try:
                has_data = os.lseek(source.fileno(), at, os.SEEK_DATA) < at + size
            except OSError as error:
                has_data = error.errno != errno.ENXIO
            if has_data:
                target.seek(at)
                target.write(os.pread(source.fileno(), size, at))
