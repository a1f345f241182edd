"""Equal large arrays share their pages, which the kernel copies for an array that is written to.

The pages of a mapped file can be exchanged for those of another, too.
"""

import ctypes
import mmap
import os
import re
import weakref
from pathlib import Path

import numpy as np

from ebbtide.base import linux
from ebbtide.job.ranks import objects, writers
from ebbtide.job.ranks.objects import Array

LEAST_SHARED_BYTES = 1 << 20
_MAP_FIXED = 0x10
_mmap = ctypes.CDLL(None).mmap
_mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long
_mmap.restype = ctypes.c_void_p

# By checksum and place in a page. Each lasts as long as an array that uses it.
_files: weakref.WeakValueDictionary[tuple[bytes, int], "PageFile"] = weakref.WeakValueDictionary()


class PageFile:
    """The present contents of arrays, as a file in memory. Each begins where its array does in its first page."""

    def __init__(self, *roots: Array) -> None:
        self._starts, self._layouts = list[int](), [(root.shape, root.dtype, root.strides) for root in roots]
        self._size, self._descriptor = 0, linux.memfd_create("shared")
        weakref.finalize(self, os.close, self._descriptor).atexit = False
        with open(self._descriptor, "wb", closefd=False) as file:
            for root in roots:
                self._starts.append(file.seek(self._size + (root.ctypes.data - self._size) % mmap.PAGESIZE))
                self._size = self._starts[-1] + file.write(objects.bytes_of(root).data)

    def _map(self, address: int, size: int, offset: int) -> None:
        protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED
        if _mmap(address, size, protection, flags, self._descriptor, offset) != address:
            raise MemoryError("an array's pages could not be mapped")

    def lay_under(self, root: Array, number: int = 0) -> None:
        """For an array that has the contents of the one with this number, and begins at the same place in its page."""
        skip = -self._starts[number] % mmap.PAGESIZE
        if root.flags.owndata and (size := (root.nbytes - skip) // mmap.PAGESIZE * mmap.PAGESIZE) > 0:
            self._map(root.ctypes.data + skip, size, self._starts[number] + skip)
            weakref.finalize(root, id, self).atexit = False  # which keeps this object for as long as the array

    def new_arrays(self) -> list[Array]:
        memory, places = mmap.mmap(-1, self._size), zip(self._starts, self._layouts, strict=True)
        self._map(np.frombuffer(memory, np.uint8).ctypes.data, self._size, 0)
        return [np.ndarray(shape, dtype, memory, start, strides) for start, (shape, dtype, strides) in places]


def map_instead(path: str, other: str) -> None:
    """Makes the maps through which a file is written stand for another file, unless that is too short."""
    pattern = rb"(?m)^(\w+)-(\w+) rw-s (\w+) \S+ \S+ +%b$" % re.escape(os.fsencode(path))
    maps = re.findall(pattern, Path("/proc/self/maps").read_bytes())
    if not maps or os.path.getsize(other) < os.path.getsize(path):
        return
    protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED
    with open(other, "r+b") as file:
        for numbers in maps:
            start, end, offset = (int(number, 16) for number in numbers)
            if _mmap(start, end - start, protection, flags, file.fileno(), offset) != start:
                raise OSError(f"{other} could not be mapped")
    for array in writers.instances(np.memmap):
        if array.filename and os.path.realpath(array.filename) == path:
            array.filename = type(array.filename)(other)


def runs_in_use(data: Array) -> list[slice]:
    """The parts of these bytes that lie between pages of zeros."""
    whole = len(data) // mmap.PAGESIZE * mmap.PAGESIZE
    used = data[:whole].view(np.uint64).reshape(-1, mmap.PAGESIZE // 8).any(axis=1)
    edges = np.flatnonzero(np.diff(np.append(used, data[whole:].any()), prepend=0, append=0)) * mmap.PAGESIZE
    return [slice(start, end) for start, end in edges.reshape(-1, 2).tolist()]


def is_worth_sharing(root: Array, least_bytes: int = LEAST_SHARED_BYTES) -> bool:
    return root.nbytes >= least_bytes and bool(objects.bytes_of(root).any())  # zeros will be written over


def share(root: Array, checksum: bytes) -> None:
    """The array gives up its own pages for those that all arrays with this checksum share."""
    if root.flags.owndata and is_worth_sharing(root):
        key = checksum, root.ctypes.data % mmap.PAGESIZE
        file = _files[key] = _files.get(key) or PageFile(root)
        file.lay_under(root)
