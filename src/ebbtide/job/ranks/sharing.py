"""Work and memory that the blocks of a process share: the values of `once`, and equal large arrays."""

import ctypes
import gc
import io
import mmap
import os
import pickle
from collections.abc import Callable
from types import SimpleNamespace
from typing import Any, TypeVar

import numpy as np

from ebbtide.base import linux
from ebbtide.job.frozen import freeze
from ebbtide.job.ranks import objects
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.kernels import adapt_numba as adapt_numba
from ebbtide.job.ranks.keys import Key, surroundings
from ebbtide.job.ranks.keys import names_in as names_in
from ebbtide.job.ranks.objects import Array, Kind

T = TypeVar("T")

LEAST_SHARED_BYTES = 1 << 20
_CONTAINERS = (tuple, list, dict, set, bytearray, SimpleNamespace)
_MAP_FIXED = 0x10
_mmap = ctypes.CDLL(None).mmap
_mmap.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_long

results: dict[Any, Any] = {}  # of `once`, and of slow memos
_page_files: dict[tuple[bytes, int], int] = {}


def once(function: Callable[..., T], *args: Any) -> T:
    """`function(*args)`, computed once in each process and shared by its blocks, which must not change it."""
    key = None
    if process.current.index >= 0:  # in the user's own process, libraries may change from one job to the next
        process.current.capture()  # or the modules that the build has just imported would pass for libraries
        key = Key([function, args, surroundings()], process.current.modules, same_classes=True).exact
    if key is None:
        value: T = _SharedValue(function(*args)).take(is_first=True)
    elif key in results:
        value = results[key].take(is_first=False)
    else:
        before = linux.open_descriptors()
        made = _SharedValue(function(*args))
        made.reaches_outside |= bool(linux.open_descriptors() - before)
        value = results.setdefault(key, made).take(is_first=True)
    return value


class _SharedValue(pickle.Pickler):
    """A value of `once`. The objects of the user's own classes in it are each block's own, with all their small parts.

    Nothing could stop a block from changing those, and each block has its own classes.
    """

    def __init__(self, value: Any) -> None:
        super().__init__(file := io.BytesIO(), 4)
        self._value, self._has_own_objects = value, False
        self._shared: list[Any] = []
        try:
            self.dump(value)
        except (pickle.PicklingError, RecursionError):
            self._has_own_objects = False
        self.clear_memo()
        self._pickled = file.getvalue() if self._has_own_objects else None
        self.reaches_outside = any(map(_may_write, self._shared))  # through a file, a pool or a connection
        for part in self._shared:
            _share(part)
        if self._pickled is None:
            self._value = _share(freeze(value))

    def take(self, is_first: bool) -> Any:
        if self._pickled is None:
            return self._value
        if is_first:
            value, self._value = self._value, None
            return value
        shared = self._shared

        class Loader(pickle.Unpickler):
            def persistent_load(self, place: int) -> Any:
                return shared[place]

        return Loader(io.BytesIO(self._pickled)).load()

    def persistent_id(self, obj: Any) -> int | None:
        cls: Any = type(obj)
        if cls in objects.SCALARS or cls in _CONTAINERS or isinstance(obj, type | np.dtype) or _is_small_array(obj):
            return None
        if cls is bytes and len(obj) < LEAST_SHARED_BYTES:  # NumPy may let an array write into those that it is made of
            return None
        if objects.is_plain(cls) and objects.is_users_class(cls):
            self._has_own_objects = True
            return None
        self._shared.append(obj)
        return len(self._shared) - 1

    def reducer_override(self, obj: Any) -> Any:
        if type(obj) is np.ndarray and (root := objects.root_of(obj)) is not obj:
            return objects.view_of, (root, *objects.describe_view(obj, root))
        return objects.by_attributes(obj) if objects.has_only_attributes(obj) else NotImplemented


def _may_write(part: Any) -> bool:
    if isinstance(part, np.ndarray | ctypes.CDLL) or hasattr(part, "py_func"):
        return False
    return objects.kind_of(part, ()) is Kind.HANDLE or not objects.Fingerprint([part], ()).savable


def harmless_results() -> dict[Any, Any]:
    """Those through which a block can change nothing outside the process."""
    return {key: one for key, one in results.items() if not (type(one) is _SharedValue and one.reaches_outside)}


def _is_small_array(obj: Any) -> bool:
    root = objects.root_of(obj) if type(obj) is np.ndarray else None
    return type(root) is np.ndarray and root.nbytes < LEAST_SHARED_BYTES and objects.is_flat(root)


def _share(value: T, depth: int = 3) -> T:
    """Notes that no block owns the value, nor the files and pools that it holds."""
    kind = objects.kind_of(value, ())
    if type(value) not in (type(None), bool, int, float) and kind is not Kind.GLOBAL and not isinstance(value, type):
        objects.shared[id(value)] = value
    if isinstance(value, np.ndarray):
        objects.shared[id(objects.root_of(value))] = objects.root_of(value)
    elif isinstance(value, tuple):
        for item in value[:64]:
            _share(item)
    elif depth and kind in (Kind.MUTABLE, Kind.OTHER) and not callable(value):
        for item in gc.get_referents(value)[:64]:
            if type(item) is dict or objects.kind_of(item, ()) is Kind.HANDLE:
                _share(item, depth - 1)
    return value


def share_pages(root: Array, checksum: bytes) -> None:
    """Makes the array's pages copy-on-write pages of a file in memory, which all arrays with this checksum share."""
    data = objects.bytes_of(root)
    skip = -data.ctypes.data % mmap.PAGESIZE
    pages = data[skip:][: (len(data) - skip) // mmap.PAGESIZE * mmap.PAGESIZE]
    if len(pages) < LEAST_SHARED_BYTES or not root.flags.owndata or not pages.any():  # zeros will be written over
        return
    if (checksum, skip) not in _page_files:
        with open(linux.memfd_create("shared"), "wb") as file:
            file.write(pages.data)
            _page_files[checksum, skip] = os.dup(file.fileno())
    protection, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_PRIVATE | _MAP_FIXED
    _mmap(pages.ctypes.data, len(pages), protection, flags, _page_files[checksum, skip], 0)
