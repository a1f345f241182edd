"""Says which of the files that the job holds open in its working directory can be copied, and how."""

import fcntl
import os
import re
import sqlite3
from collections.abc import Iterable
from contextlib import closing, suppress
from pathlib import Path

from ebbtide.job.ranks import hdf5_flags, writers

Patches = list[tuple[int, bytes]]  # bytes, each to be written at an offset

# How the files begin whose writer keeps state of its own: gzip, bzip2, xz, zip, HDF5.
_STATEFUL = (b"\x1f\x8b", b"BZh", b"\xfd7zXZ", b"PK\x03\x04", b"\x89HDF")
_STATEFUL_SUFFIXES = (".gz", ".bz2", ".xz", ".zip", ".npz")
_HDF5, _SQLITE = b"\x89HDF", b"SQLite format 3"
_HEAD_BYTES = 64 << 10


def stateful(root: Path) -> set[str]:
    """The open files that must not be changed under their writer, since it keeps state about their contents."""
    found = set()
    for path in set(writers.open_descriptors(root).values()):
        if path.endswith(_STATEFUL_SUFFIXES) or _begins_with(path, _STATEFUL):
            found.add(path)
    return found


def endings(root: Path) -> dict[str, Patches | None]:
    """What makes a copy of each open file read as if it had been closed. None if nothing is known that does."""
    found: dict[str, Patches | None] = dict.fromkeys(stateful(root))
    for descriptor, path in writers.open_descriptors(root).items():
        if writers.flushes_whole(descriptor):
            with suppress(OSError), open(path, "rb") as file:
                closed = hdf5_flags.as_closed(head := file.read(_HEAD_BYTES))
                found[path] = [] if closed == head else [(0, closed)]
    return found


def mapped(root: Path) -> set[str]:
    """The files that this process can write through memory."""
    found = re.findall(rb"(?m)^\S+ rw.s \S+ \S+ \S+ +(/.*)$", Path("/proc/self/maps").read_bytes())
    return {path for path in map(os.fsdecode, found) if path.startswith(f"{root}/")}


def settle_databases(root: Path) -> set[str]:
    """Brings what SQLite has committed into each open database's own file. Returns those with an open transaction."""
    busy = set()
    for path in set(writers.open_descriptors(root).values()):
        if _begins_with(path, _SQLITE):
            try:
                with closing(sqlite3.connect(path, timeout=0, isolation_level=None)) as database:
                    database.executescript("begin immediate; rollback")
                    if database.execute("pragma wal_checkpoint(truncate)").fetchone()[0]:
                        busy.add(path)
            except sqlite3.Error:
                busy.add(path)
    return busy


def must_be_found(root: Path) -> set[str]:
    """The open files whose writers read them only as they open them, and so cannot be given other contents later."""
    found = {path for path, ending in endings(root).items() if ending is None or _begins_with(path, _HDF5)}
    return found | {path for path in writers.open_descriptors(root).values() if os.path.exists(f"{path}-wal")}


def write_on_at_end(root: Path, descriptors: Iterable[int]) -> set[str]:
    """A stream that no variable holds, such as a logger's, gets no position back, and must not write over its file.

    Returns the files that compiled code has open for reading too, as Fortran does. Their positions are left alone.
    """
    unsure, opened = set(), writers.open_descriptors(root)
    for descriptor in opened.keys() & descriptors:
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE == os.O_WRONLY or writers.has_stream(descriptor):
            os.lseek(descriptor, 0, os.SEEK_END)
        elif not _begins_with(opened[descriptor], (_HDF5, _SQLITE)):
            unsure.add(opened[descriptor])
    return unsure - mapped(root)


def _begins_with(path: str, heads: bytes | tuple[bytes, ...]) -> bool:
    with suppress(OSError), open(path, "rb") as file:
        return file.read(16).startswith(heads)
    return False
