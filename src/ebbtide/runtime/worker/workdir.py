"""Finds the files that the job has written in a worker's working directory, and stores them."""

import ctypes
import gc
import hashlib
import io
import itertools
import os
import re
import stat
import sys
import threading
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import xxhash

from ebbtide.protocol.control import TaskOrder
from ebbtide.store.blobs import Objects
from ebbtide.store.chunks import ChunkWriter
from ebbtide.store.files import INDEX_SUFFIX, StoredFile, files_key
from ebbtide.store.redundancy import write_document

ABOVE = "_parent"  # stands for ".." in the name of a file that lies above the working directory
# Outer layers go first. Any other class counts as 1, since it may be a compressor between text and a buffer.
_FLUSH_ORDER: dict[type, int] = {io.TextIOWrapper: 0, io.BufferedWriter: 2, io.BufferedRandom: 2, io.FileIO: 3}


class WorkingDirectory:
    """A worker's copy of the shipped files. Create it before the job's code runs, to tell later what that wrote."""

    def __init__(self, root: Path, entry: str) -> None:
        self._root, self._start = root.resolve(), (root.resolve() / entry).parent
        self._shipped = dict(self._walk())
        self._stored: dict[str, StoredFile] = {}
        self._numbers = itertools.count()
        self._lock = threading.Lock()

    def has_files(self) -> bool:
        """Whether the job has written a file here, or has one open for writing."""
        return any(self._written()) or bool(self._open_descriptors())

    def flush(self, close: bool) -> None:
        """Writes out what Python, h5py, C and GNU Fortran hold in buffers, as the end of a script would."""
        objects, descriptors = gc.get_objects(), self._open_descriptors()
        kinds = {kind for kind in set(map(type, objects)) if issubclass(kind, io.IOBase)}
        streams = [one for one in objects if type(one) in kinds]
        for stream in sorted(streams, key=lambda one: _FLUSH_ORDER.get(type(one), 1)):
            with suppress(Exception):  # it is closed, has no descriptor, or is of a class of the job's own
                if stream.fileno() in descriptors:
                    stream.close() if close else stream.flush()
        if h5f := sys.modules.get("h5py.h5f"):
            for file in h5f.get_obj_ids(types=h5f.OBJ_FILE):
                h5f.flush(file)
        for library in set(re.findall(rb"(/.*/libgfortran[^/ \n]*)\n", Path("/proc/self/maps").read_bytes())):
            ctypes.CDLL(os.fsdecode(library))._gfortran_flush_i4(None)
        ctypes.CDLL(None).fflush(None)

    def store(self, objects: Objects, order: TaskOrder) -> None:
        """Blocks until the files are durable. Contents that this worker has stored before are not stored again."""
        with self._lock:
            key, kept, added = files_key(order.job, order.task, next(self._numbers)), {}, []
            with ChunkWriter(objects, key) as writer:
                for path, (size, modified_ns, _) in self._written():
                    name, start = self._name(path), writer.written
                    try:
                        with open(path, "rb", buffering=0) as file:
                            checksum = hashlib.file_digest(file, xxhash.xxh3_128).hexdigest()
                            if (earlier := self._stored.get(name)) and earlier.checksum == checksum:
                                kept[name] = earlier
                                continue
                            file.seek(0)
                            writer.write_from(file, size)
                        added.append((name, modified_ns, checksum, start, writer.written - start))
                    except OSError as error:
                        print(f"ebbtide: the file {name} cannot be stored: {error.strerror}", file=sys.stderr)
            for name, modified_ns, checksum, *place in added:
                kept[name] = StoredFile(name, order.task, order.term, modified_ns, checksum, writer.span.part(*place))
            if kept != self._stored:
                write_document(objects, key + INDEX_SUFFIX, list(kept.values()))
                self._stored = kept

    def _walk(self) -> Iterator[tuple[str, tuple[int, int, int]]]:
        """Each regular file, with numbers that change when it is written or replaced."""
        for folder, subfolders, names in os.walk(self._root):
            subfolders[:] = [name for name in subfolders if name != "__pycache__"]
            for name in names:
                with suppress(OSError):  # it has just been deleted
                    if stat.S_ISREG((status := os.lstat(path := os.path.join(folder, name))).st_mode):
                        yield path, (status.st_size, status.st_mtime_ns, status.st_ino)

    def _written(self) -> Iterator[tuple[str, tuple[int, int, int]]]:
        return ((path, version) for path, version in self._walk() if self._shipped.get(path) != version)

    def _open_descriptors(self) -> set[int]:
        """The descriptors that are open for writing, on files under the root."""
        found = set()
        for link in Path("/proc/self/fd").iterdir():
            with suppress(OSError):  # it has just been closed
                if os.readlink(link).startswith(f"{self._root}/") and link.lstat().st_mode & stat.S_IWUSR:
                    found.add(int(link.name))
        return found

    def _name(self, path: str) -> str:
        parts = Path(os.path.relpath(path, self._start)).parts
        name = "/".join(ABOVE if part == ".." else part for part in parts)
        return os.fsencode(name).decode(errors="backslashreplace")
