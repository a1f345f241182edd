"""Keeps Ebbtide's own work on an open SQLite database from breaking the job's locks, or waiting for them."""

import fcntl
import sqlite3
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress

from ebbtide.job.ranks import writers

# The length and start of what a connection with a write-ahead log always has locked: https://sqlite.org/walformat.html
_IN_DATABASE, _IN_INDEX = (510, 0x4000_0002), (1, 128)


def take_again() -> None:
    """A process loses its locks on a file when it closes any descriptor of it.

    Another program would take itself for the database's last user, and remove the log that the job goes on writing.
    """
    descriptors = {path: descriptor for descriptor, path in writers.open_descriptors("").items()}
    for path, descriptor in descriptors.items():
        if (index := descriptors.get(f"{path}-shm")) is not None:
            with suppress(OSError):  # a thread has just closed it, or a program has it to itself
                fcntl.lockf(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB, *_IN_DATABASE)
                fcntl.lockf(index, fcntl.LOCK_SH | fcntl.LOCK_NB, *_IN_INDEX)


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
