"""Merges the versions that several workers have of a file that their blocks write through a memory map.

Nothing shows which block has written which byte, so each byte has a stamp: see `ebbtide.store.stamps`. A block's new
worker sets its clock beyond every stamp that comes with the block, so the block always finds what it last wrote.

The stamps, or the base that stands for them, are in a file of their own, which travels and is stored beside the map.
"""

import errno
import itertools
import os
import secrets
import time
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

from numpy.typing import NDArray

from ebbtide.base.other_writers import may_have_writer
from ebbtide.runtime.worker.file_copies import CLOCK_TICK_NS, Version, version_of
from ebbtide.store.files import StoredFile
from ebbtide.store.stamps import FIRST_TIME, LAST_TIME, ClashError, Piece, Read, merged, pieces, read_array, read_piece

MOST_BASE_BYTES = 16 << 20  # less the zeros at its end. A larger one is not stored


@dataclass
class Stamped:
    """The files that a worker keeps for one map."""

    name: str  # unlike any other worker's
    seen: Path  # the map as it was when its stamps were last set, or its base
    stamps: Path
    origins: frozenset[str]
    has_stamps: bool = False  # or else only a base
    clock: int = FIRST_TIME
    has_stamped: bool = False  # since the clock last advanced
    is_as_built: bool = True  # no byte has been stamped as changed
    settled: Version | None = None  # of the map, if nothing could write it unseen when its stamps were last set

    @property
    def stored(self) -> str:
        return str(self.stamps if self.has_stamps else self.seen)


class MapStamps:
    """Stamps the files that the job maps for writing. `folder` is the worker's own."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._maps: dict[str, Stamped | None] = {}  # None if its changes are not all known
        self._of_builds: set[str] = set()
        prefix = secrets.token_hex(8)  # drawn now, or it would count as a draw of the job's
        self._names = (f"{prefix}-{number}" for number in itertools.count())

    def __contains__(self, path: str) -> bool:
        return path in self._maps

    def _new(self, path: str) -> Stamped:
        self.forget(path)
        name = next(self._names)
        one = self._maps[path] = Stamped(
            name, self._folder / f"seen-{name}", self._folder / f"stamps-{name}", frozenset([name])
        )
        return one

    def note_built(self, paths: Iterable[str]) -> None:
        for path in set(paths) - self._maps.keys():
            self._of_builds.add(path)
            self.note_mapped(path)

    def note_mapped(self, path: str) -> None:
        if one := self._maps.get(path):
            one.settled = None
        if path in self._maps:
            return
        with suppress(OSError):  # the disk is full, or the file has been removed
            if _copy_sparse(path, self._new(path).seen, None if path in self._of_builds else MOST_BASE_BYTES):
                return
        self.forget(path)

    def note_set_up(self) -> None:
        """Each worker's blocks may have filled a whole map in `setup`, and what any step writes must beat that."""
        for path, one in [*self._maps.items()]:
            try:
                if one and os.path.getsize(path) <= MOST_BASE_BYTES:
                    _stamp_changes(path, one, is_filling=True)
                    self.note_sent(path)
            except OSError:  # the disk is full, or the file has been removed
                self.forget(path)

    def note_gone(self, path: str) -> None:
        """A hook's map is emptied or removed, or leaves. If it has been copied, a new one could lose to the copies."""
        if path not in self._of_builds and (one := self._maps.get(path)):
            self.forget(path)
            if not one.has_stamps:
                del self._maps[path]

    def note_left_behind(self, path: str) -> None:
        """The map has gone with its block, but is still here. With only a base, its old bytes would pass for new."""
        if (one := self._maps.get(path)) and not one.has_stamps:
            self.forget(path)

    def forget(self, path: str) -> None:
        """The file has got contents whose stamps are not known."""
        if one := self._maps.get(path):
            one.seen.unlink(missing_ok=True)
            one.stamps.unlink(missing_ok=True)
        self._maps[path] = None

    def refresh(self, path: str, is_shared: bool = True, is_exchanged: bool = False) -> Stamped | None:
        """Stamps what has changed, unless the base will do. Returns None if the map can have neither."""
        if not (one := self._maps.get(path)) or not os.path.isfile(path):
            return None
        if not (one.has_stamps or is_exchanged or (is_shared and path in self._of_builds)):
            return one if os.path.getsize(one.seen) <= MOST_BASE_BYTES else None
        if one.clock <= LAST_TIME:
            with suppress(OSError):  # the disk is full
                _stamp_changes(path, one)
                return one
        self.forget(path)
        return None

    def is_as_built(self, path: str) -> bool:
        """Of a map that has just been refreshed."""
        if path not in self._of_builds or not (one := self._maps[path]):
            return False
        if one.is_as_built and not one.has_stamps:
            with open(path, "rb") as file, open(one.seen, "rb") as base:
                parts = (read_piece(_reader(file), _reader(base), True, *at) for at in pieces(os.path.getsize(path)))
                one.is_as_built = not any(part.time for part in parts)
        return one.is_as_built

    def has_changed_since_build(self, path: str) -> bool:
        return path in self._of_builds and bool(self.refresh(path, is_shared=False)) and not self.is_as_built(path)

    def note_sent(self, path: str) -> None:
        """Another worker gets a copy, which later changes must beat."""
        if one := self._maps.get(path):
            one.clock, one.has_stamped = one.clock + one.has_stamped, False

    def adopt(self, path: str, stamps: BinaryIO, entry: StoredFile, has_copies: bool) -> None:
        """The file has got another worker's contents, which have these stamps. `entry` is that of the stamps."""
        one = self._new(path)
        one.origins = frozenset(entry.origins)
        if entry.has_base:
            one.seen.write_bytes(stamps.read())
            if has_copies and self.refresh(path, is_exchanged=True):
                self.note_sent(path)
            return
        _copy_sparse(path, one.seen)
        one.has_stamps = True
        with open(path, "rb") as file, open(one.stamps, "wb") as own:
            for at, size in pieces(os.path.getsize(path)):
                piece = read_piece(_reader(file), _reader(stamps), False, at, size)
                _write(own, at, piece.stamps)
                _pass(one, piece)

    def merge(self, path: str, contents: BinaryIO, stamps: BinaryIO, entry: StoredFile) -> bool:
        """Takes the newer bytes of another worker's version. Changes nothing, and returns False, if it cannot tell."""
        one = self.refresh(path, is_exchanged=True)
        if not one or (length := contents.seek(0, os.SEEK_END)) != os.path.getsize(path):
            return False
        with open(path, "r+b") as file, open(one.seen, "r+b") as seen, open(one.stamps, "r+b") as own:

            def both(at: int, size: int) -> list[Piece]:
                mine = read_piece(_reader(file), _reader(own), False, at, size)
                theirs = read_piece(_reader(contents), _reader(stamps), entry.has_base, at, size)
                theirs = theirs._replace(origins=frozenset(entry.origins), by_build=entry.by_build)
                return [mine._replace(origins=one.origins), theirs]

            try:
                for at, size in pieces(length):
                    merged(both(at, size))
            except ClashError:
                return False
            for at, size in pieces(length):
                new = merged(versions := both(at, size))
                if (new.contents != versions[0].contents).any():
                    _write(file, at, new.contents)
                    _write(seen, at, new.contents)
                _write(own, at, new.stamps)
                _pass(one, versions[1])
        one.origins |= frozenset(entry.origins)
        return True


def _pass(one: Stamped, arrived: Piece) -> None:
    one.clock = max(one.clock, arrived.time + 1)
    one.is_as_built &= not arrived.time


def _stamp_changes(path: str, one: Stamped, is_filling: bool = False) -> None:
    if (version := version_of(os.stat(path))) == one.settled:
        return
    is_new, is_settled = not one.has_stamps, version[2] < time.time_ns() - CLOCK_TICK_NS and not may_have_writer(path)
    with (
        open(path, "rb") as file,
        open(one.seen, "r+b") as seen,
        open(one.stamps, "w+b" if is_new else "r+b") as stamps,
    ):
        for at, size in pieces(os.path.getsize(path)):
            now = read_array(_reader(file), at, size)
            if (has_changed := (now != read_array(_reader(seen), at, size)).any()) or is_new:
                before = read_piece(_reader(seen), _reader(seen if is_new else stamps), is_new, at, size)
                _write(stamps, at, before.changed_to(now, one.clock).stamps | (is_filling and now != 0))
                _write(seen, at, now)
                one.has_stamped = True
                one.is_as_built &= not has_changed
    one.has_stamps, one.settled = True, version if is_settled else None


def _reader(file: BinaryIO) -> Read:
    def read(at: int, size: int) -> bytes:
        file.seek(at)
        return file.read(size)

    return read


def _write(file: BinaryIO, at: int, values: NDArray[Any]) -> None:
    file.seek(at * values.itemsize)
    file.write(values.data)


def _copy_sparse(path: str, copy: Path, most: int | None = None) -> bool:
    """Leaves out the zeros at the end, and reads no hole. Returns False, and stops, if the rest is over `most`."""
    with open(path, "rb") as source, open(copy, "wb") as target:
        for at, size in reversed([*pieces(os.path.getsize(path))]):
            try:
                has_data = os.lseek(source.fileno(), at, os.SEEK_DATA) < at + size
            except OSError as error:
                has_data = error.errno != errno.ENXIO
            if has_data and (data := os.pread(source.fileno(), size, at).rstrip(b"\0")):
                if most is not None and at + len(data) > most:
                    return False
                target.seek(at)
                target.write(data)
    return True
