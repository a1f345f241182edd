"""Brings files that the job still has open to a state in which a copy of them is whole."""

import bz2
import ctypes
import errno
import gc
import gzip
import io
import logging
import lzma
import os
import re
import stat
import struct
import sys
import tarfile
import weakref
import zipfile
import zlib
from collections.abc import Callable, Collection, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import Any

from ebbtide.job.api import JobError
from ebbtide.job.ranks import background

COMPRESSORS = (gzip.GzipFile, bz2.BZ2File, lzma.LZMAFile)
# Outer layers go first. Any other class counts as 1, since it may be a compressor between text and a buffer.
_FLUSH_ORDER: dict[type, int] = {io.TextIOWrapper: 0, io.BufferedWriter: 2, io.BufferedRandom: 2, io.FileIO: 3}
_GZIP_HEADER = b"\x1f\x8b\x08\0\0\0\0\0\0\xff"
DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO, errno.EROFS)
_libc = ctypes.CDLL(None, use_errno=True)
failures: list[tuple[OSError, bool]] = []  # the first write that the disk has refused, and if others had filled it
_found: dict[tuple[int, int], list[weakref.ref[Any]]] = {}  # the streams over each descriptor, by it and its inode
_abandoned: dict[int, int] = {}  # the inode of each descriptor that a block which has gone had left open
opened_for_all: set[str] = set()  # the working files that `once` has opened, so that a worker's blocks share a stream
around_build: Callable[[], AbstractContextManager[None]] = nullcontext  # each stretch in which a build is running
after_build: Callable[[int, bool], None] = lambda block, again: None  # noqa: E731
have_others_filled_disk: Callable[[], bool] = lambda: False  # noqa: E731
own_work: Callable[[], AbstractContextManager[None]] = nullcontext  # on files, which is then put down to no block


def settle(folder: str | os.PathLike[str], final: bool) -> None:
    """Waits for the job's background work, and writes out its buffers. If `final`, it closes the folder's files."""
    background.wait(final)
    if final:
        flush(open_descriptors("").keys())
    flush(open_descriptors(folder).keys(), final)


@contextmanager
def flushing_new_files() -> Iterator[None]:
    """For blocks in a process that goes on. Python's exit would not flush a stream that only their contexts hold.

    Fortran's units are left to its exit, since a block that has failed within a statement keeps one locked for good.
    """
    before = open_descriptors("").items()
    try:
        yield
    finally:
        flush([descriptor for descriptor, _ in open_descriptors("").items() - before], with_units=False)


def open_descriptors(folder: str | os.PathLike[str]) -> dict[int, str]:
    """The regular files under the folder that are open for writing."""
    found, prefix = {}, f"{folder}/"
    for name in os.listdir("/proc/self/fd"):
        with suppress(OSError):  # it has just been closed
            path = os.readlink(link := f"/proc/self/fd/{name}")
            if path.startswith(prefix) and os.lstat(link).st_mode & stat.S_IWUSR and os.path.isfile(link):
                found[int(name)] = path
    return found


def inode_of(descriptor: int) -> int | None:
    with suppress(OSError):  # it is closed
        return os.fstat(descriptor).st_ino
    return None


def abandon(descriptors: Collection[int]) -> None:
    """Their block has gone, but a memory map keeps its descriptor until it is collected."""
    maps = mapped("") - opened_for_all if descriptors else set()
    for descriptor, path in open_descriptors("").items() if maps else ():
        if descriptor in descriptors and path in maps:
            _abandoned[descriptor] = os.fstat(descriptor).st_ino


def abandoned(folder: str | os.PathLike[str]) -> dict[int, str]:
    """Those of `open_descriptors` through which nothing will be written."""
    for descriptor, inode in list(_abandoned.items()):
        if inode_of(descriptor) != inode:
            del _abandoned[descriptor]
    return {one: path for one, path in open_descriptors(folder).items() if one in _abandoned} if _abandoned else {}


def only_abandoned(folder: str | os.PathLike[str]) -> set[str]:
    """The files that are open, but only through such descriptors."""
    if not (found := abandoned(folder)):
        return set()
    return set(found.values()) - {path for one, path in open_descriptors(folder).items() if one not in found}


def mapped(folder: str | os.PathLike[str]) -> set[str]:
    """The files under the folder that this process can write through memory."""
    found = re.findall(rb"(?m)^\S+ rw.s \S+ \S+ \S+ +(/.*)$", Path("/proc/self/maps").read_bytes())
    return {path for path in map(os.fsdecode, found) if path.startswith(f"{folder}/")}


def in_use() -> set[str]:
    """The paths of the files that this process has open or mapped."""
    maps = os.fsdecode(Path("/proc/self/maps").read_bytes())
    return {
        *re.findall(r"(?m) (/.*)$", maps),
        *(_target(f"/proc/self/fd/{name}") for name in os.listdir("/proc/self/fd")),
    }


def _target(link: str) -> str:
    with suppress(OSError):  # it has just been closed
        return os.readlink(link)
    return ""


def descriptors_of(path: str) -> list[int]:
    return [one for one, name in open_descriptors(os.path.dirname(path)).items() if name == path]


def flush(descriptors: Collection[int], close: bool = False, with_units: bool = True) -> None:
    """Writes out what Python, h5py, C and GNU Fortran hold in buffers for these descriptors."""
    if not descriptors:
        return
    if close:
        _found.clear()
        for archive in instances(tarfile.TarFile):
            if _descriptor_of(archive.fileobj) in descriptors:
                with _flushing():
                    archive.close()
    # A handler flushes each record, so `dropped_records` has seen any error of its stream.
    handlers = (reference() for reference in vars(logging)["_handlerList"][:])
    logs = {_descriptor_of(getattr(one, "stream", None)) for one in handlers if isinstance(one, logging.FileHandler)}
    for stream in sorted(streams_over(descriptors), key=layer_of):  # it may be closed, or of a class of the job's own
        with _flushing(is_log=_descriptor_of(stream) in logs - {None}):
            stream.close() if close else flush_stream(stream)
    if h5py := sys.modules.get("h5py"):
        for file in [*h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_FILE), *hdf5_files(descriptors)]:
            if file.valid:
                h5py.File(file).close() if close else h5py.h5f.flush(file)
    mappings = Path("/proc/self/maps").read_bytes() if with_units else b""
    for library in set(re.findall(rb"(/.*/libgfortran[^/ \n]*)\n", mappings)):
        flush_units = ctypes.CDLL(os.fsdecode(library), use_errno=True)._gfortran_flush_i4
        ctypes.set_errno(0)
        flush_units(None)  # which returns nothing
        note_failure(ctypes.get_errno())
    flush_c(None)


def flush_c(file: int | None) -> None:
    """One `FILE`, or all."""
    if _libc.fflush(ctypes.c_void_p(file)):
        note_failure(ctypes.get_errno())


@contextmanager
def _flushing(is_log: bool = False) -> Iterator[None]:
    """A log's error counts only if another machine may have room for it."""
    try:
        yield
    except Exception as error:
        if not is_log or have_others_filled_disk():
            note_failure(getattr(error, "errno", 0))


def note_failure(number: int) -> None:
    if number in DISK_ERRORS and not failures:
        failures.append((OSError(number, os.strerror(number)), have_others_filled_disk()))


def refuse_failed_flush() -> None:
    """The job has had no error, and a buffer may have dropped its contents. So the files must not be saved or moved."""
    for error, _ in failures:
        raise JobError(f"what the job has written to its open files could not be put on disk: {error.strerror}")


def layer_of(stream: Any) -> int:
    return _FLUSH_ORDER.get(type(stream), 1)


def instances(bases: Any) -> list[Any]:
    objects = gc.get_objects()
    kinds = {kind for kind in set(map(type, objects)) if issubclass(kind, bases)}
    return [one for one in objects if type(one) in kinds]


def _descriptor_of(stream: Any) -> int | None:
    with suppress(Exception):  # it is closed, has no descriptor, or is of a class of the job's own
        file: Any = stream.fp if isinstance(stream, zipfile.ZipFile) else stream
        return int(file.fileno())
    return None


def streams_over(descriptors: Collection[int]) -> list[Any]:
    """Searching all objects takes milliseconds, so it is repeated only when other files are open than last time."""
    keys = []
    for descriptor in descriptors:
        with suppress(OSError):
            keys.append((descriptor, os.fstat(descriptor).st_ino))
    if not all(key in _found and all(_descriptor_of(one()) == key[0] for one in _found[key]) for key in keys):
        streams = [(_descriptor_of(one), one) for one in instances((io.IOBase, zipfile.ZipFile))]
        for key in [key for key in _found if key[0] in descriptors]:
            del _found[key]
        for key in keys:
            _found[key] = [weakref.ref(one) for descriptor, one in streams if descriptor == key[0]]
    return [stream for key in keys for one in _found[key] if (stream := one()) is not None]


def has_stream(descriptor: int) -> bool:
    """Whether one of Python's file objects writes to it."""
    return bool(streams_over([descriptor]))


def hdf5_files(descriptors: Collection[int]) -> list[Any]:
    """h5py's identifier of each opening of these files, even of one that only a dataset or a group keeps open."""
    found = {}
    if h5py := sys.modules.get("h5py"):
        for one in h5py.h5f.get_obj_ids(types=h5py.h5f.OBJ_FILE | h5py.h5f.OBJ_GROUP | h5py.h5f.OBJ_DATASET):
            with suppress(Exception):  # its driver has no descriptor
                if (file := h5py.h5i.get_file_id(one)).get_vfd_handle() in descriptors:
                    found[file.id] = file
    return list(found.values())


def flushes_whole(descriptor: int) -> bool:
    """Whether the writer keeps state of its own about the file, and yet `flush` leaves all the data readable."""
    return bool(hdf5_files([descriptor])) or any(
        _is_between_members(one) or (isinstance(one, COMPRESSORS) and not str(underlying(one).name).endswith(".lzma"))
        for one in streams_over([descriptor])
    )


def _is_between_members(archive: Any) -> bool:
    return isinstance(archive, zipfile.ZipFile) and vars(archive)["_seekable"] and not vars(archive)["_writing"]


def _write_directory(archive: Any) -> None:
    """The next member is written over it."""
    if _is_between_members(archive) and archive._didModify:
        archive.fp.seek(archive.start_dir)
        archive._write_end_record()
        archive.fp.seek(archive.start_dir)


def flush_stream(stream: Any) -> None:
    """A compressed file is left whole: its member is ended, and the next write begins another, which readers join."""
    if isinstance(stream, zipfile.ZipFile):
        _write_directory(stream)
        return
    inner = getattr(stream, "buffer", stream)
    stream.flush()
    if not isinstance(inner, COMPRESSORS) or not inner.writable():
        return
    file: Any = inner
    if isinstance(inner, gzip.GzipFile):
        if getattr(file.compress, "has_begun", True):
            file.fileobj.write(file.compress.flush() + struct.pack("<II", file.crc, file.size & 0xFFFFFFFF))
            file.crc = file.size = 0
            file.compress = _NextMember(partial(zlib.compressobj, 9, wbits=-zlib.MAX_WBITS), _GZIP_HEADER)
    elif getattr(file._compressor, "has_begun", True) and not str(file._fp.name).endswith(".lzma"):
        file._fp.write(file._compressor.flush())
        file._compressor = _NextMember(bz2.BZ2Compressor if isinstance(inner, bz2.BZ2File) else lzma.LZMACompressor)
    underlying(inner).flush()


def underlying(compressor: Any) -> Any:
    return compressor.fileobj if isinstance(compressor, gzip.GzipFile) else compressor._fp


class _NextMember:
    """A compressor that puts nothing in its file until it is given data, or is finished."""

    def __init__(self, new: Callable[[], Any], header: bytes = b"") -> None:
        self._compressor, self._header, self.has_begun = new(), header, False

    def compress(self, data: Any) -> bytes:
        header, self._header, self.has_begun = self._header, b"", True
        return header + bytes(self._compressor.compress(data))

    def flush(self, *mode: int) -> bytes:
        return self.compress(b"") + bytes(self._compressor.flush(*mode)) if self.has_begun or not mode else b""
