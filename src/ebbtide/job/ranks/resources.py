"""Files, pools and other things outside a block's data: how they are saved, made again and given up.

A resource that the build made is made again by the next build, and only its position is restored. One that a later hook
made is made again here if its kind allows that.
"""

import builtins
import bz2
import csv
import ctypes
import fcntl
import gc
import io
import logging
import mmap
import os
import pickle
import sqlite3
import sys
import tarfile
import tempfile
import threading
import weakref
import zipfile
from collections.abc import Container, Iterator, MutableMapping, MutableSequence
from concurrent.futures import Executor, Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import cache, partial, update_wrapper
from multiprocessing.pool import Pool
from multiprocessing.sharedctypes import SynchronizedBase
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
from xxhash import xxh3_64_digest

from ebbtide.job.api import Request
from ebbtide.job.loading.import_hooks import after_import
from ebbtide.job.ranks import (
    background,
    handle_settings,
    hdf5_rewriting,
    held_files,
    hiding,
    log_handlers,
    objects,
    removals,
    reopening,
    rewriting,
    room,
    sources,
    sqlite_settings,
    temporary_objects,
    unflushed,
    writers,
)
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.temporary import is_temporary

AT_END = -1  # the position of a writer whose file has begun anew. It appends, so as to leave no hole
_M_PERTURB, _M_MMAP_THRESHOLD = -6, -3
_mallopt = ctypes.CDLL(None).mallopt
_LOCKS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}
MADE_AGAIN = frozenset({*_LOCKS, weakref.ref, logging.Logger})  # `recipe` has one for each of their instances
_FILES = (io.TextIOWrapper, io.BufferedReader, io.BufferedWriter, io.BufferedRandom, io.FileIO)
_CSV_WRITER = type(csv.writer(io.StringIO()))
_WEAK_DICTS = (weakref.WeakKeyDictionary, weakref.WeakValueDictionary)
_HOLDERS = (threading.Event, threading.local, SynchronizedBase, *_WEAK_DICTS)
_reopened_for_all: dict[str, Any] = {}
_being_noted: list[set[str]] = []
_readable: set[str] = set()  # the types of Numba's lists and dicts that have been read


class Descriptor(int):
    """What `os.open` returns in a worker, so that a file descriptor among a block's variables is known for one."""


@contextmanager
def reproducible_memory() -> Iterator[None]:
    """`np.empty` gives zeros meanwhile, so that a buffer that is never written is the same wherever it is built."""
    _mallopt(_M_PERTURB, 0xFF)
    _mallopt(_M_MMAP_THRESHOLD, 1 << 20)  # so that equal arrays lie alike in their pages, and can share them
    try:
        yield
    finally:
        _mallopt(_M_PERTURB, 0)
        _mallopt(_M_MMAP_THRESHOLD, 32 << 20)  # as in ENVIRONMENT


@contextmanager
def noting_reads() -> Iterator[set[str]]:
    """Collects the paths of the files that Python opens meanwhile, only to read them."""
    _being_noted.append(paths := set[str]())
    try:
        yield paths
    finally:
        _being_noted[:] = [one for one in _being_noted if one is not paths]


@cache
def wrap_open() -> None:
    """Called before the job's code in a process whose blocks may move."""
    real_open, real_os_open = io.open, os.open

    def os_open(path: Any, flags: int, mode: int = 0o777, *, dir_fd: int | None = None) -> int:
        opened = rewriting.open_for_build(path, flags, mode) if dir_fd is None else None
        return Descriptor(real_os_open(path, flags, mode, dir_fd=dir_fd) if opened is None else opened)

    def open(file: Any, mode: str = "r", *args: Any, **options: Any) -> Any:
        for paths in _being_noted if "r" in mode and "+" not in mode and not isinstance(file, int) else ():
            paths.add(os.path.abspath(os.fsdecode(file)))
        has_opener = len(args) > 5 or options.get("opener")
        if not has_opener and (opened := rewriting.open_for_build(file, rewriting.flags_of(mode))) is not None:
            options["opener"] = lambda *_: opened
        return unflushed.noted(real_open(file, mode, *args, **options))

    # A partial, like a built-in function, does not become a method when a class keeps it.
    vars(io)["open"] = vars(builtins)["open"] = update_wrapper(partial(open), real_open)
    vars(bz2)["_builtin_open"] = vars(tarfile)["bltn_open"] = io.open
    vars(os)["open"] = update_wrapper(partial(os_open), real_os_open)
    os.supports_dir_fd.add(os.open)
    after_import("h5py", hdf5_rewriting.wrap)
    sqlite_settings.watch()
    removals.watch()
    rewriting.watch()
    hiding.watch()
    background.watch()


def _open_without_emptying(path: str, flags: int) -> int:
    return os.open(path, flags & ~(os.O_TRUNC | os.O_EXCL), 0o666)


def is_external(root: Any) -> bool:
    """Whether an array's memory is a file that outlasts the worker, and so needs no saving."""
    if isinstance(root, np.memmap) and root.filename:
        return root.mode == "r" or (root.mode != "c" and not is_temporary(os.fspath(root.filename)))
    return False


def maps_own_file(root: Any, folder: str) -> bool:
    """Whether an array's memory is a file in the block's temporary folder, which is restored before the array is."""
    if not (folder and isinstance(root, np.memmap) and root.mode != "c" and str(root.filename).startswith(folder)):
        return False
    mapped = (line.split(maxsplit=5) for line in Path("/proc/self/maps").read_text().splitlines())
    address = root.ctypes.data - root.ctypes.data % mmap.PAGESIZE
    return any(int(one[0].partition("-")[0], 16) == address and one[-1] == str(root.filename) for one in mapped)


def _is_typed(resource: Any) -> bool:
    """Whether it is one of Numba's lists or dicts."""
    return str(type(resource).__module__).startswith("numba.typed") and isinstance(
        resource, MutableSequence | MutableMapping
    )


def typed_address(obj: Any) -> int | None:
    """The address of a Numba list or dict. Each reading of a nested one gives a new object with the same address."""
    return obj._opaque.data if _is_typed(obj) and obj._typed else None


def is_kernel(resource: Any) -> bool:
    return str(type(resource).__module__).startswith("numba.") and hasattr(resource, "py_func")


def has_contents(resource: Any, own: Container[str]) -> bool:
    """Whether a resource holds data of the job's, which must travel though the resource is the new build's."""
    cls = type(resource)
    if cls is objects.Lost or id(resource) in objects.shared or issubclass(cls, type):
        return False
    if cls is mmap.mmap and not resource.closed:
        try:
            resource.size()
        except OSError:  # it maps no file
            return True
    is_subclass = cls.__module__ in own and hasattr(resource, "__dict__")
    return issubclass(cls, _HOLDERS) or _is_typed(resource) or is_kernel(resource) or is_subclass


def contents_of(resource: Any) -> Any:
    if isinstance(resource, threading.Event):
        return resource.is_set()
    if isinstance(resource, mmap.mmap | SynchronizedBase):
        return _memory_of(resource).tobytes()
    if _is_typed(resource) and (kind := str(resource._typed and resource._numba_type_)) not in _readable:
        # Numba compiles the first reading. On this thread that would count as a cost of every checkpoint, and so put
        # the next one off for minutes.
        _readable.add(kind)
        with ThreadPoolExecutor(1) as compiler:
            return compiler.submit(contents_of, resource).result()
    if isinstance(resource, _WEAK_DICTS) or _is_typed(resource):
        return dict(resource.items()) if isinstance(resource, MutableMapping) else list(resource)
    if is_kernel(resource):
        return {"frozen": getattr(resource, "frozen", {})}  # see `sharing.adapt_numba`
    if isinstance(resource, threading.local):
        return dict(vars(resource))
    # The user's subclass, of a thread or a log handler say. What is private or cannot be saved is the base class's.
    public = {name: value for name, value in vars(resource).items() if name[0] != "_"}
    return {name: value for name, value in public.items() if objects.Fingerprint([value], ()).savable}


def set_contents(resource: Any, contents: Any) -> None:
    if isinstance(resource, threading.Event):
        resource.set() if contents else resource.clear()
    elif isinstance(resource, mmap.mmap | SynchronizedBase):
        _memory_of(resource)[:] = np.frombuffer(contents, np.uint8)
    elif isinstance(resource, _WEAK_DICTS) or _is_typed(resource):
        if len(resource):  # Numba cannot clear one that has no type yet
            resource.clear()
        if contents:
            resource.update(contents) if isinstance(resource, MutableMapping) else resource.extend(contents)
    else:
        vars(resource).update(contents)


def _memory_of(resource: Any) -> Any:
    return np.frombuffer(resource if isinstance(resource, mmap.mmap) else resource.get_obj(), np.uint8)


def _new_typed(cls: Any, described: bytes | None) -> Any:
    if described is None:
        return cls()
    kind = pickle.loads(described)
    return cls.empty(kind.key_type, kind.value_type) if hasattr(cls, "empty") else cls.empty_list(kind.item_type)


def unsavable_in(resource: Any) -> str | None:
    """What a resource from the build has come to hold that a new one would lack."""
    if _writes_hdf5(resource) and (resource.file.driver == "core" or is_temporary(resource.file.filename)):
        return "an HDF5 file that is in memory or temporary"
    if isinstance(resource, threading.local) and id(resource) not in objects.shared:
        tables = [one for one in gc.get_referents(resource) if type(one) is dict and one is not vars(resource)]
        others = [one for table in tables for one in table.values() if type(one) is dict and one is not vars(resource)]
        if any(objects.kind_of(value, ()) is not objects.Kind.HANDLE for one in others for value in one.values()):
            return "the thread-local data of another thread"
    return None


def _file_in(resource: Any) -> Any:
    if isinstance(resource, tempfile.SpooledTemporaryFile) and not resource.closed:
        resource.rollover()
        return resource._file
    file = resource.file if isinstance(resource, tempfile._TemporaryFileWrapper) else resource
    file = resource.stream if isinstance(resource, logging.FileHandler) else file
    return file if isinstance(file, io.IOBase | mmap.mmap) and not file.closed else None


def _compressor_in(file: Any) -> Any:
    """The compressor that the stream is or writes to, if that writes straight to a file."""
    inner = getattr(file, "buffer", file)
    if isinstance(inner, writers.COMPRESSORS) and not inner.closed and inner.writable():
        return inner if type(under := writers.underlying(inner)) in _FILES and under.seekable() else None
    return None


def _is_written_by_all(file: Any) -> bool:
    """Whether the worker's other blocks write through the same stream, so that its position is not this block's."""
    if not writers.opened_for_all or type(file) not in _FILES or not file.writable():
        return False
    return os.readlink(f"/proc/self/fd/{file.fileno()}") in writers.opened_for_all


def _writes_hdf5(resource: Any) -> bool:
    h5py = sys.modules.get("h5py")
    return h5py is not None and isinstance(resource, h5py.HLObject) and resource.id.valid and resource.file.mode != "r"


def _tell(file: Any) -> int:
    """Python refuses to tell the position of a text file that is being iterated over, so then its lines are counted."""
    with suppress(OSError):
        return int(file.tell())
    unread = sum(1 for _ in file)
    file.seek(0)
    read = sum(1 for _ in file) - unread
    file.seek(0)
    for _ in range(read):
        file.readline()
    return int(file.tell())


def position_of(resource: Any) -> Any:
    """Flushes a resource, and returns what `set_position` needs."""
    if type(resource) is Descriptor:
        with suppress(OSError):  # it is closed, or is a pipe
            return os.lseek(resource, 0, os.SEEK_CUR), None
    elif _writes_hdf5(resource):
        resource.file.flush()
    elif isinstance(resource, sqlite3.Connection):
        with suppress(sqlite3.Error):
            if is_private(resource):
                resource.commit()  # or the image may lack the last changes
                return (None, image) if (image := sqlite_settings.image(resource, "main")) else None
    elif isinstance(file := _file_in(resource), mmap.mmap):
        return file.tell(), None
    elif file is not None:
        if file.writable():
            writers.flush_stream(file)
        if _compressor_in(file):
            return None, None
        if _is_written_by_all(file):
            return None
        compresses = file.writable() and type(getattr(file, "buffer", file)) not in _FILES
        appends = "a" in str(getattr(file, "mode", ""))
        if file.seekable() and (file.readable() or not appends) and not compresses:
            if file.writable() and fcntl.fcntl(file, fcntl.F_GETFL) & os.O_APPEND and not (appends or is_private(file)):
                return AT_END, None
            return _tell(file), Path(f"/proc/self/fd/{file.fileno()}").read_bytes() if is_private(file) else None
    return None


def is_private(resource: Any) -> bool:
    """Whether it is a temporary file or database, whose contents are saved with its position."""
    if issubclass(type(resource), objects.Lost | tempfile.SpooledTemporaryFile):  # the second would be moved to a file
        return False
    with suppress(sqlite3.Error, OSError):
        if isinstance(resource, sqlite3.Connection):
            name = sqlite_settings.rows(resource, "pragma database_list")[0][2]
            return not name.startswith("/") or is_temporary(name)
        if isinstance(file := _file_in(resource), io.IOBase) and file.writable():
            return is_temporary(os.readlink(f"/proc/self/fd/{file.fileno()}"))
    return False


def checksum_in(position: Any) -> bytes:
    """Of the contents in a value of `position_of`."""
    return xxh3_64_digest((position and position[1]) or b"")


def set_position(resource: Any, position: int | None, contents: bytes | None) -> None:
    if isinstance(resource, sqlite3.Connection):
        sqlite_settings.load(resource, contents or b"")
    elif type(resource) is Descriptor:
        os.lseek(resource, reopening.position_now(resource, position or 0), os.SEEK_SET)
    elif compressor := _compressor_in(_file_in(resource)):
        writers.underlying(compressor).seek(0, os.SEEK_END)
    elif (file := _file_in(resource)) is not None:
        if reopening.growths and position and type(file) in _FILES:
            position = reopening.position_now(file.fileno(), position)
        if contents is not None:
            file.flush()
            room.patiently(reopening.overwrite, f"/proc/self/fd/{file.fileno()}", io.BytesIO(contents))
        if contents is not None or type(getattr(file, "buffer", file)) in _FILES:
            file.seek(0, os.SEEK_END)  # drops what it has buffered
        if contents is None and position and isinstance(file, io.IOBase) and file.writable():
            file.flush()
            size = os.fstat(file.fileno()).st_size
            if position == AT_END or (position > size and not sources.uses_positions(process.current.modules.values())):
                fcntl.fcntl(file, fcntl.F_SETFL, fcntl.fcntl(file, fcntl.F_GETFL) | os.O_APPEND)
                position = size
        file.seek(position)


def recipe(resource: Any) -> tuple[Any, ...] | None:
    """A call that makes again a resource that a hook has made, if its kind allows that."""
    cls, package = type(resource), str(type(resource).__module__).partition(".")[0]
    if cls in (io.TextIOWrapper, *writers.COMPRESSORS) and (compressor := _compressor_in(_file_in(resource))):
        writers.flush_stream(resource)
        how = {"mode": "at", **_text_options(resource)} if cls in _FILES else {}
        if isinstance(path := held_files.place_of(resource.fileno()), int):
            return None
        return _call, (sys.modules[type(compressor).__module__].open, {"filename": path, "mode": "ab"} | how)
    if cls in _FILES and (resource.closed or _can_be_reopened(getattr(resource, "name", None))):
        if resource.closed:
            return _closed_file, ()
        with suppress(OSError):
            text = _text_options(resource)
            buffering = 0 if cls is io.FileIO else 1 if getattr(resource, "line_buffering", False) else -1
            path, mode = held_files.place_of(resource.fileno()), _mode_of(resource)
            if isinstance(path, int):
                opening = mode, buffering, text, position_of(resource)
                return _reopen_unnamed, (path, Path(f"/proc/self/fd/{resource.fileno()}").read_bytes(), *opening)
            if _is_written_by_all(resource):
                return _reopen_for_all, (path, mode, buffering, text, position_of(resource))
            name = "" if isinstance(resource.name, int) else resource.name
            return _reopen, (path, mode, buffering, text, position_of(resource), name)
    elif _is_typed(resource):
        described = pickle.dumps(resource._numba_type_) if resource._typed else None
        return _new_typed, (cls, described), contents_of(resource), None, None, set_contents
    elif cls in _LOCKS:
        return _LOCKS[cls], ()
    elif isinstance(resource, Request):  # it was done when its hook returned
        return Request, ()
    elif cls is weakref.ref and resource() is not None:
        return weakref.ref, (resource(), resource.__callback__)
    elif cls is weakref.ref:
        return _dead_reference, ()
    elif isinstance(resource, logging.Logger):
        return logging.getLogger, (resource.name,)
    elif made := log_handlers.recipe(resource) or temporary_objects.recipe(resource):
        return made
    elif cls is _CSV_WRITER:
        write = next(one for one in gc.get_referents(resource) if callable(one) and one is not cls)
        dialect = {name: getattr(resource.dialect, name) for name in dir(resource.dialect) if name[0] != "_"}
        return _csv_writer, (write, dialect)
    elif cls is Future:  # this waits for it
        return _finished_future, (None if resource.exception() else resource.result(), resource.exception())
    elif package == "tqdm" and hasattr(resource, "n"):
        return _call, (cls, {"total": resource.total, "initial": resource.n, "disable": resource.disable})
    elif is_kernel(resource):
        cached = type(getattr(resource, "_cache", None)).__name__ == "FunctionCache"
        made = cls, resource.py_func, resource.locals, resource.targetoptions, cached
        return _new_kernel, made, contents_of(resource), None, None, set_contents
    return None


def _can_be_reopened(name: object) -> bool:
    """A stream that was made from a descriptor has that for its name."""
    return isinstance(name, str | bytes) or (isinstance(name, int) and name > 2 and os.path.isfile(name))


def _text_options(stream: Any) -> dict[str, Any]:
    found = handle_settings.of_text(stream) if type(stream) is io.TextIOWrapper else {}
    return {name: value for name, value in found.items() if name in ("encoding", "errors", "newline")}


def _mode_of(stream: Any) -> str:
    """Text that the job has wrapped round a binary file has no mode."""
    return str(getattr(stream, "mode", None) or stream.buffer.mode.replace("b", ""))


def _csv_writer(write: Any, dialect: dict[str, Any]) -> Any:
    return csv.writer(SimpleNamespace(write=write), **dialect)


def _new_kernel(cls: Any, function: Any, types: Any, options: Any, cached: bool) -> Any:
    kernel = cls(function, types, options)
    if cached:
        kernel.enable_caching()
    return kernel


def map_again(path: str, mode: str, offset: int, shape: Any, dtype: Any, fortran: bool) -> Any:
    return np.memmap(path, dtype, "r" if mode == "r" else "r+", offset, shape, "F" if fortran else "C")


def _call(function: Any, options: dict[str, Any]) -> Any:
    return function(**options)


def _dead_reference() -> Any:
    return weakref.ref(set[None]())


def _closed_file() -> Any:
    with open(os.devnull) as file:
        return file


def _reopen(path: str, mode: str, buffering: int, text: dict[str, Any], position: Any, name: str = "") -> Any:
    if path in reopening.new_paths:
        path, name = reopening.new_paths[path], ""
    file = open(name or path, mode, buffering, opener=lambda _, flags: _open_without_emptying(path, flags), **text)  # noqa: SIM115
    if position:
        set_position(file, *position)
    return file


def _reopen_unnamed(inode: int, contents: bytes, *how: Any) -> Any:
    """A file that was removed while it was open."""
    with tempfile.NamedTemporaryFile() as new:
        room.patiently(Path(new.name).write_bytes, contents)
        file = _reopen(held_files.unnamed.get(inode, new.name), *how)
    held_files.unnamed[inode] = f"/proc/self/fd/{file.fileno()}"
    return file


def _reopen_for_all(path: str, mode: str, *how: Any) -> Any:
    """The blocks that arrive on one worker share one stream again."""
    if (file := _reopened_for_all.get(path)) is None or file.closed:
        file = _reopened_for_all[path] = _reopen(path, "a" + mode[1:], *how)
        objects.shared[id(file)] = file
        writers.opened_for_all.add(path)
    return file


def _finished_future(result: Any, error: BaseException | None) -> Future[Any]:
    future: Future[Any] = Future()
    future.set_exception(error) if error else future.set_result(result)
    return future


def close(resource: Any) -> None:
    """Closes a resource whose block has left, so that all it wrote is in the file before the new owner goes on."""
    with suppress(Exception):
        if _writes_hdf5(resource):
            resource.file.close()
        elif isinstance(resource, sqlite3.Connection):
            resource.commit()
            resource.close()
        elif held_files.is_netcdf(resource):
            resource.close()
        elif isinstance(resource, Executor):
            resource.shutdown(wait=False)
        elif isinstance(resource, Pool) or isinstance(_file_in(resource), io.IOBase):
            if type(resource) in (io.BufferedRandom, io.BufferedWriter):
                for archive in writers.streams_over([resource.fileno()]):
                    if isinstance(archive, zipfile.ZipFile):
                        with suppress(ValueError):  # a member of it is being written
                            archive.close()
            resource.close()
