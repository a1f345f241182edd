"""Keeps Ebbtide's own work on an open SQLite database from breaking the job's locks, or waiting for them.

A process loses its locks on a file when it closes any descriptor of it. Another program would then take itself for the
database's last user, and remove the log that the job goes on writing.
"""

import fcntl
import os
import re
import sqlite3
import struct
from collections.abc import Iterable, Iterator
from contextlib import AbstractContextManager, closing, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from ebbtide.job.ranks import writers

# The start and length of what a connection with a write-ahead log always has locked: https://sqlite.org/walformat.html
_IN_DATABASE, _IN_INDEX = (0x4000_0002, 510), (128, 1)
_LISTED = re.compile(r"(?m)^lock:.* POSIX +\w+ +(READ|WRITE) .* (\d+) (\d+|EOF)$")


class _Lock(NamedTuple):
    descriptor: int
    start: int
    length: int
    kind: int = fcntl.F_RDLCK

    def set(self, command: int, kind: int) -> None:
        with suppress(OSError):  # it has just been closed, or a program has the file to itself
            fcntl.fcntl(self.descriptor, command, struct.pack("hhqqq", kind, os.SEEK_SET, self.start, self.length, 0))


def _of_logs() -> Iterator[_Lock]:
    descriptors = {path: descriptor for descriptor, path in writers.open_descriptors("").items()}
    for path, descriptor in descriptors.items():
        if (index := descriptors.get(f"{path}-shm")) is not None:
            yield from (_Lock(descriptor, *_IN_DATABASE), _Lock(index, *_IN_INDEX))


def _held_in(folder: str | Path) -> Iterator[_Lock]:
    for descriptor in writers.open_descriptors(folder):
        with suppress(OSError):  # a thread has just closed it
            for kind, start, end in _LISTED.findall(Path(f"/proc/self/fdinfo/{descriptor}").read_text()):
                length = 0 if end == "EOF" else int(end) + 1 - int(start)
                yield _Lock(descriptor, int(start), length, fcntl.F_RDLCK if kind == "READ" else fcntl.F_WRLCK)


@contextmanager
def _bridged(found: Iterable[_Lock]) -> Iterator[None]:
    """A lock of the open file description outlasts any closing. Only a shared one can overlap the process's own."""
    locks = {lock: writers.inode_of(lock.descriptor) for lock in found}
    for lock in locks:
        lock.set(fcntl.F_SETLK, fcntl.F_RDLCK)
        lock.set(fcntl.F_OFD_SETLK, fcntl.F_RDLCK)
    try:
        yield
    finally:
        for lock in (lock for lock, inode in locks.items() if writers.inode_of(lock.descriptor) == inode):
            lock.set(fcntl.F_SETLK, fcntl.F_RDLCK)
            lock.set(fcntl.F_OFD_SETLK, fcntl.F_UNLCK)
            lock.set(fcntl.F_SETLK, lock.kind)


def kept(folder: str | Path) -> AbstractContextManager[None]:
    """Keeps other writers from all that the job has locked in the folder. No transaction may end meanwhile."""
    return _bridged(_held_in(folder))


def logs_kept(but: Iterable[int] = ()) -> AbstractContextManager[None]:
    """Keeps only the locks that protect write-ahead logs, so the databases can be used meanwhile."""
    inodes = set(map(writers.inode_of, but))  # SQLite also keeps the descriptors of connections that are closed
    return _bridged(lock for lock in _of_logs() if writers.inode_of(lock.descriptor) not in inodes)


def take_again() -> None:
    for lock in _of_logs():
        lock.set(fcntl.F_SETLK, lock.kind)


def refuse_to_wait(status: int, *_: int) -> None:
    if status in (sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED):
        raise sqlite3.OperationalError("the database is locked")


def is_exclusive(connection: sqlite3.Connection) -> bool:
    (mode,) = sqlite3.Cursor(connection).execute("pragma main.locking_mode").fetchall()[0]
    return mode in ("exclusive", b"exclusive")


@contextmanager
def connection_to(path: str) -> Iterator[sqlite3.Connection]:
    """A new one, or the job's own if that keeps all others out."""
    with closing(sqlite3.connect(path, timeout=0, isolation_level=None)) as connection:
        try:
            connection.execute("pragma schema_version").fetchall()
        except sqlite3.OperationalError:
            connection = _exclusive_user(path) or connection
        yield connection


def _exclusive_user(path: str) -> sqlite3.Connection | None:
    connections: list[sqlite3.Connection] = writers.instances(sqlite3.Connection)
    for connection in connections:
        with suppress(sqlite3.Error):  # it is closed, or is another thread's
            if (
                is_exclusive(connection)
                and sqlite3.Cursor(connection).execute("pragma database_list").fetchall()[0][2] == path
            ):
                return connection
    return None
