"""Gives other contents to a file that a library holds open, and has the library notice.

A block's files are put in place after its build, which may have opened them. HDF5, SQLite and `zipfile` keep what they
know of a file in memory, and would write that over the new contents.
"""

import fcntl
import os
import posix
import shutil
import sqlite3
import sys
import tempfile
import zipfile
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from typing import Any, BinaryIO

from ebbtide.job.ranks import hdf5_flags, room, sqlite_locks, writers

_SQLITE = b"SQLite format 3"
DATABASE_OR_HDF5 = (_SQLITE, b"\x89HDF")
lacking_objects: set[str] = set()  # the HDF5 files whose new contents lack an object that the job holds
hdf5_descriptors: dict[int, int] = {}  # by inode, of the files that have been opened again
new_paths: dict[str, str] = {}  # of the files that a restore has renamed, by their saved paths
growths: dict[
    str, list[tuple[int, int]]
] = {}  # of the files that a restore has merged: the bytes gained before offsets


def position_now(descriptor: int, saved: int) -> int:
    """Of a stream that had this position in the saved file."""
    gains = growths.get(os.readlink(f"/proc/self/fd/{descriptor}"), ()) if growths else ()
    return saved + sum(gain for offset, gain in gains if offset <= saved and saved)


def put(path: str, write: Callable[[str], None]) -> None:
    """`write` puts the contents in the file that it is given, in place."""
    if not os.path.isfile(path) or not (descriptors := writers.descriptors_of(path)):
        write(path)
        return
    if is_databases_log(path):  # which was folded in
        return
    writers.flush(descriptors)
    if not room.patiently(_put_in_database, path, write):
        with _hdf5_closed(path, descriptors):
            write(path)
    for archive in writers.streams_over(descriptors):
        if isinstance(archive, zipfile.ZipFile) and zipfile.is_zipfile(path):
            archive.filelist.clear()
            archive.NameToInfo.clear()
            archive.fp.seek(0, os.SEEK_END)  # type: ignore[union-attr]  # which drops what it has buffered
            archive._RealGetContents()  # type: ignore[attr-defined]


def is_databases_log(path: str) -> bool:
    """Whether it is the write-ahead log of an open database, or its index. Only SQLite may change or remove those."""
    return path.endswith(("-wal", "-shm")) and os.path.exists(path[:-4]) and bool(writers.descriptors_of(path))


def put_copy(path: str, source: str) -> None:
    with open(source, "rb") as contents:
        put(path, lambda target: overwrite(target, contents))


def overwrite(path: str, contents: BinaryIO) -> None:
    """The file is never shorter meanwhile, since it may be mapped."""
    contents.seek(0)
    with open(posix.open(path, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
        shutil.copyfileobj(contents, file)
        file.truncate()


def point_at(descriptor: int, path: str) -> None:
    """Makes the descriptor stand for another file, at the same position."""
    other = posix.open(path, fcntl.fcntl(descriptor, fcntl.F_GETFL) & (os.O_ACCMODE | os.O_APPEND))
    os.lseek(other, os.lseek(descriptor, 0, os.SEEK_CUR), os.SEEK_SET)
    os.dup2(other, descriptor, inheritable=os.get_inheritable(descriptor))
    os.close(other)


def point_hdf5_at(descriptor: int, path: str) -> None:
    """Makes h5py's objects stand for those of their names in another file."""
    with _hdf5_closed(path, [descriptor]):
        pass


def is_database_or_hdf5(path: str) -> bool:
    with open(path, "rb") as file:
        return file.read(len(_SQLITE)).startswith(DATABASE_OR_HDF5)


def _is_database(path: str) -> bool:
    with open(path, "rb") as file:
        return file.read(len(_SQLITE)) == _SQLITE


def _put_in_database(path: str, write: Callable[[str], None]) -> bool:
    """The contents are copied in a transaction, which other connections see as they see any."""
    if not _is_database(path):
        return False
    with tempfile.TemporaryDirectory() as folder:
        write(copy := f"{folder}/database")
        if not _is_database(copy):
            return False
        for connection in writers.instances(sqlite3.Connection):
            with suppress(sqlite3.Error):  # it is closed, or is another thread's
                if connection.in_transaction and connection.execute("pragma database_list").fetchone()[2] == path:
                    connection.commit()
        with closing(sqlite3.connect(copy)) as source, sqlite_locks.connection_to(path) as target:
            source.backup(target, progress=sqlite_locks.refuse_to_wait)
    return True


@contextmanager
def _hdf5_closed(path: str, descriptors: list[int]) -> Iterator[None]:
    """Afterwards each of h5py's objects stands for the one of its name in the file, or stays closed if none has it."""
    if not (files := writers.hdf5_files(descriptors)):
        yield
        return
    h5py = sys.modules["h5py"]
    h5f, number = h5py.h5f, files[0].fileno
    access, has_readers = files[0].get_access_plist(), files[0].get_intent() & h5f.ACC_SWMR_WRITE
    held = [
        (one, *_place_of(h5py, one._id))
        for one in writers.instances(h5py._hl.base.CommonStateObject)
        if getattr(one, "_id", None) and one._id.fileno == number
    ]
    for opening in files:
        h5py.File(opening).close()
    yield
    with open(posix.open(path, os.O_RDWR), "r+b") as file:  # the contents may be those of a file that was open
        start = hdf5_flags.as_closed(file.read(hdf5_flags.HEAD_BYTES))
        file.seek(0)
        file.write(start)
    reopened = {key: h5f.open(os.fsencode(path), h5f.ACC_RDWR, access) for key in {one[1] for one in held}}
    hdf5_descriptors.update((os.stat(path).st_ino, file.get_vfd_handle()) for file in reopened.values())
    for one, key, name, options in held:
        with suppress(KeyError, TypeError):  # the object has been removed, or never had a name
            if isinstance(one._id, h5f.FileID):
                one._id = reopened[key]
            else:
                one._id = h5py.h5d.open(reopened[key], name, options) if options else h5py.h5o.open(reopened[key], name)
            getattr(one, "_cache_props", {}).clear()
        if not one._id:
            lacking_objects.add(path)
    if has_readers and reopened:
        next(iter(reopened.values())).start_swmr_write()


def _place_of(h5py: Any, identifier: Any) -> tuple[int, bytes | None, Any]:
    """Which opening of the file the object belongs to, its name there, and a dataset's settings of access."""
    options = identifier.get_access_plist() if isinstance(identifier, h5py.h5d.DatasetID) else None
    return h5py.h5i.get_file_id(identifier).id, h5py.h5i.get_name(identifier), options
