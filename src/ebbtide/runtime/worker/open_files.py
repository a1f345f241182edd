"""Says which of the files that the job holds open in its working directory can be copied, and how."""

import fcntl
import os
import sqlite3
import stat
import sys
from collections import defaultdict
from collections.abc import Container, Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from ebbtide.job.ranks import hdf5_flags, sqlite_locks, writers
from ebbtide.job.ranks.writers import mapped as mapped

Patches = list[tuple[int, bytes]]  # bytes, each to be written at an offset

# How the files begin whose writer keeps state of its own: gzip, bzip2, xz, zip, HDF5.
_COMPRESSED, _COMPRESSED_SUFFIXES = (b"\x1f\x8b", b"BZh", b"\xfd7zXZ"), (".gz", ".bz2", ".xz")
_STATEFUL = (*_COMPRESSED, b"PK\x03\x04", b"\x89HDF")
_STATEFUL_SUFFIXES = (*_COMPRESSED_SUFFIXES, ".zip", ".npz")
_HDF5, _SQLITE = b"\x89HDF", b"SQLite format 3"


def stateful(root: Path) -> set[str]:
    """The open files that must not be changed under their writer, since it keeps state about their contents."""
    return set(filter(is_stateful, set(writers.open_descriptors(root).values())))


def is_stateful(path: str) -> bool:
    return path.endswith(_STATEFUL_SUFFIXES) or _begins_with(path, _STATEFUL)


def endings(root: Path) -> dict[str, Patches | None]:
    """What makes a copy of each open file read as if it had been closed. None if nothing is known that does."""
    found: dict[str, Patches | None] = dict.fromkeys(stateful(root))
    for descriptor, path in writers.open_descriptors(root).items():
        if writers.flushes_whole(descriptor):
            with suppress(OSError), open(path, "rb") as file:
                closed = hdf5_flags.as_closed(head := file.read(hdf5_flags.HEAD_BYTES))
                found[path] = [] if closed == head else [(0, closed)]
    return found


def settle_databases(root: Path) -> set[str]:
    """Brings what SQLite has committed into each open database's own file. Returns those with an open transaction."""
    busy = set()
    for path in set(writers.open_descriptors(root).values()):
        if _begins_with(path, _SQLITE):
            try:
                with sqlite_locks.connection_to(path) as database:
                    if database.in_transaction:
                        busy.add(path)
                        continue
                    database.executescript("begin immediate; rollback")
                    if sqlite3.Cursor(database).execute("pragma wal_checkpoint(truncate)").fetchone()[0]:
                        busy.add(path)
            except sqlite3.Error:
                busy.add(path)
    return busy


def must_be_found(root: Path) -> set[str]:
    """The open files whose writers read them only as they open them, and so cannot be given other contents later."""
    return {path for path, ending in endings(root).items() if ending is None}


def is_compressed(path: str) -> bool:
    return path.endswith(_COMPRESSED_SUFFIXES) or _begins_with(path, _COMPRESSED)


def is_plain(path: str, status: os.stat_result) -> bool:
    """Whether it can be emptied, and its writers could then go on."""
    is_file = stat.S_ISREG(status.st_mode) and status.st_nlink == 1 and bool(status.st_mode & stat.S_IWUSR)
    return is_file and not (is_stateful(path) or path in writers.opened_for_all or _begins_with(path, _SQLITE))


def is_databases_own(path: str, status: os.stat_result) -> bool:
    """Whether SQLite keeps it beside a database, and it holds no data."""
    name, _, suffix = path.rpartition("-")
    return (suffix == "shm" or (suffix == "wal" and not status.st_size)) and _begins_with(name, _SQLITE)


class Survey:
    """The files that are open for writing. `blocks` is by user, and `built` has each block's build's descriptors."""

    def __init__(self, root: Path, blocks: dict[int, int], built: Mapping[int, set[int]], torn: set[str]) -> None:
        self.blocks, self.torn, self.mapped = blocks, torn, mapped(root)
        descriptors = writers.open_descriptors(root)
        self.opened = {*descriptors.values(), *self.mapped}
        # Those in which a writer goes on from what all the others have written.
        self.appended = stateful(root) | {
            path
            for descriptor, path in descriptors.items()
            if _flags(descriptor) & os.O_APPEND or path in writers.opened_for_all or _begins_with(path, _SQLITE)
        }
        self.appenders: dict[str, int] = {}  # the block with which each log goes, though others use it too
        self.positions: defaultdict[str, dict[int, list[int]]] = defaultdict(dict)
        for (path, block), bare in _of_compiled_code(descriptors, built).items():
            self.positions[path][block] = [os.lseek(descriptor, 0, os.SEEK_CUR) for descriptor in bare]


def _of_compiled_code(opened: Mapping[int, str], built: Mapping[int, set[int]]) -> dict[tuple[str, int], list[int]]:
    """By path and block, the descriptors that neither a file object nor a known library has."""
    found = defaultdict(list)
    for block, descriptors in built.items():
        for descriptor in sorted(opened.keys() & descriptors):
            if _is_bare(descriptor, opened[descriptor]):
                found[opened[descriptor], block].append(descriptor)
    return found


def _is_bare(descriptor: int, path: str) -> bool:
    return not (writers.has_stream(descriptor) or _begins_with(path.removesuffix("-wal"), (_HDF5, _SQLITE)))


def held_by_compiled_hooks(root: Path, by_builds: Container[str]) -> set[str]:
    """The files that compiled code has opened since the builds. Its descriptors mean nothing in another process."""
    opened = writers.open_descriptors(root).items()
    return {path for descriptor, path in opened if path not in by_builds and _is_bare(descriptor, path)} - mapped(root)


def find_positions(root: Path, built: Mapping[int, set[int]], saved: Mapping[tuple[str, int], list[int]]) -> set[str]:
    """Brings the descriptors of arriving blocks' builds to where they were, or else to the ends of their files.

    Returns the files that compiled code has open for reading too, at positions that are not known and are left alone.
    """
    opened = writers.open_descriptors(root)
    unsure = {one for its in built.values() for one in opened.keys() & its if not go_to_end(one, opened[one])}
    for key, descriptors in _of_compiled_code(opened, built).items():
        if len(positions := saved.get(key, ())) == len(descriptors):
            unsure -= {*descriptors}
            for descriptor, position in zip(descriptors, positions, strict=True):
                os.lseek(descriptor, position, os.SEEK_SET)
    return {opened[descriptor] for descriptor in unsure} - mapped(root)


def go_to_end(descriptor: int, path: str) -> bool:
    """A stream that no variable holds, such as a logger's, gets no position back, and must not write over its file.

    Returns False if its writer may do so nonetheless.
    """
    if _flags(descriptor) & os.O_ACCMODE == os.O_WRONLY or writers.has_stream(descriptor):
        os.lseek(descriptor, 0, os.SEEK_END)
        return True
    return _begins_with(path, (_HDF5, _SQLITE))


class AsBuilt:
    """Tells whether anything but a build has written to a file that a build has left open."""

    def __init__(self, root: Path) -> None:
        self._root = root
        self._versions: dict[str, set[tuple[int, int]]] = {}  # the sizes and times that builds have left
        self._changed: set[str] = set()

    def __contains__(self, path: object) -> bool:
        return path in self._versions

    def has_changed(self, path: str, is_open: bool) -> bool:
        if path in self._changed or path not in self._versions:
            return is_open or path in self._changed
        return _size_and_time(path) not in self._versions[path]

    def note_changed(self, path: str) -> None:
        self._changed.add(path)

    def note_placed(self, path: str) -> None:
        if path in self._versions:
            self._note(path)

    @contextmanager
    def building(self) -> Iterator[None]:
        before = self._flushed()
        self._changed |= {path for path in {*before, *self._versions} if self.has_changed(path, path in before)}
        yield
        for path in self._flushed() - before:
            self._versions.setdefault(path, set())
        for path in self._versions.keys() - self._changed:
            self._note(path)

    def _flushed(self) -> set[str]:
        opened = writers.open_descriptors(self._root)
        if "h5py" in sys.modules:
            writers.flush([descriptor for descriptor, path in opened.items() if writers.hdf5_files([descriptor])])
        return set(opened.values())

    def _note(self, path: str) -> None:
        """The file's time is put back a little, so that a write in the same tick of the clock changes it."""
        if (version := _size_and_time(path)) and version not in self._versions[path]:
            with writers.own_work():
                os.utime(path, ns=(version[1], version[1] - 1000))
            self._versions[path].add(_size_and_time(path) or version)


def _size_and_time(path: str) -> tuple[int, int] | None:
    with suppress(OSError):  # it has been removed
        return (status := os.stat(path)).st_size, status.st_mtime_ns
    return None


def _flags(descriptor: int) -> int:
    with suppress(OSError):  # a thread has just closed it
        return fcntl.fcntl(descriptor, fcntl.F_GETFL)
    return 0


def _begins_with(path: str, heads: bytes | tuple[bytes, ...]) -> bool:
    with suppress(OSError), open(path, "rb") as file:
        return file.read(16).startswith(heads)
    return False
