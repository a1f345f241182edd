"""A value of `ebbtide.once`, as each block of the process gets it.

Plain data is made read-only, and shared. Of any other value each block gets a copy, which is a variable like any other.
The copies share the pages of their large arrays, and whatever cannot be copied, such as a pool or a factorisation.
"""

import ctypes
import enum
import gc
import importlib
import io
import pickle
import sys
import weakref
from collections.abc import Callable, Set
from functools import WRAPPER_ASSIGNMENTS, partial
from types import BuiltinMethodType, CellType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from ebbtide.job.frozen import freeze
from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.numerics import is_sparse
from ebbtide.job.ranks import frames, objects, pages, sets
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.objects import Array, Fingerprint, Kind
from ebbtide.job.ranks.resources import Descriptor

_LEAST_ADDRESS = 1 << 20
_CONTAINERS = (tuple, frozenset, slice, list, dict, SimpleNamespace)  # that never change, or that `freeze` can lock
_STREAMS = frozenset({"zlib", "_bz2", "_lzma", "weakref"})  # and references, which lead to one block's objects

_arrays: weakref.WeakValueDictionary[int, Array] = weakref.WeakValueDictionary()


def is_made_once(obj: Any) -> bool:
    """Whether it is an array in a block's copy of a value, which any process would fill alike."""
    return id(obj) in _arrays


class _OneBlocksOwn(Exception):
    """The value holds something that can be neither shared nor copied."""


class _Parts(pickle.Pickler):
    """Pickles a value, less its arrays and what cannot be copied. Those are in `apart`, by their places."""

    def __init__(self, value: Any) -> None:
        super().__init__(file := io.BytesIO(), 4)
        self.apart: list[Any] = []
        self.roots: set[int] = set()  # the places of the arrays that own their memory
        self.has_sparse = False
        self.can_change = False  # in a way that `freeze` cannot prevent
        self._own, self._places = _users_modules(), dict[int, int]()
        self._copiable: dict[int, Any] = {}  # by id: what lies in a library's object that is known to be so
        self._large_ints: set[int] = set()
        self.dump(value)
        self.copied = [one for _, one in self.memo.copy().values()]
        if not self._large_ints.isdisjoint([*map(id, self.copied), *(id(self.apart[at]) for at in self.roots)]):
            raise _OneBlocksOwn  # it has noted the `id` of one of its parts
        orders = [(one, *sets.order_of(one)) for one in self.copied if isinstance(one, set | frozenset)]
        self.dump((orders, frames.links_of(one for one in self.copied if frames.is_frame(type(one)))))
        self.clear_memo()
        self.pickled = file.getvalue()

    def persistent_id(self, obj: Any) -> int | None:
        cls: Any = type(obj)
        if cls is int and obj >= _LEAST_ADDRESS:
            self._large_ints.add(obj)
        if cls in objects.SCALARS or cls in _CONTAINERS or (cls is bytes and len(obj) < pages.LEAST_SHARED_BYTES):
            return None  # NumPy may let an array write into the bytes that it is made of
        if id(obj) not in self._places:
            if cls is np.ndarray and objects.root_of(obj) is obj and self._is_copied_array(obj):
                self.roots.add(len(self.apart))
            elif self._is_copied(obj):
                return None
            self._places[id(obj)] = len(self.apart)
            self.apart.append(obj)
        return self._places[id(obj)]

    def _is_copied_array(self, root: Array) -> bool:
        owner = getattr(root.base, "obj", root.base)
        if not root.flags.owndata and (owner is None or objects.owns_buffer(owner) or objects.is_c_data(owner)):
            raise _OneBlocksOwn  # other objects, or compiled code, may use that memory
        return id(root) not in objects.shared and objects.is_flat(root)

    def _is_copied(self, obj: Any) -> bool:
        cls, kind = type(obj), objects.kind_of(obj, self._own)
        if kind is Kind.ARRAY:
            root = objects.root_of(obj)
            self.can_change |= obj.dtype.hasobject or isinstance(obj, np.ma.MaskedArray)
            return id(root) not in objects.shared and not isinstance(root, np.memmap)
        if kind is Kind.GLOBAL or id(obj) in objects.shared:
            return False
        if kind is Kind.ATOM and not isinstance(obj, enum.Enum | np.void):
            return False
        if is_sparse(obj) or obj is object.__new__:
            self.has_sparse |= is_sparse(obj)
            return True
        is_copied = self._is_copied_object(obj, kind)
        if not is_copied and _is_used_up(obj):
            raise _OneBlocksOwn
        self.can_change |= is_copied and (kind is not Kind.ATOM or cls.__module__ in self._own)
        return is_copied

    def _is_copied_object(self, obj: Any, kind: Kind) -> bool:
        cls = type(obj)
        if kind is Kind.HANDLE:
            return False
        if cls is FunctionType:
            return not objects.has_loose_globals(obj) and bool(obj.__closure__ or obj.__module__ in self._own)
        if isinstance(obj, type | ModuleType):
            return getattr(obj, "__module__", obj.__name__) in self._own
        if cls.__module__ in self._own:
            if hasattr(cls, "__del__") or not objects.reduce(obj):
                raise _OneBlocksOwn
            return True
        if isinstance(obj, tuple | CellType | MethodType | BuiltinMethodType | partial) or id(obj) in self._copiable:
            return not hasattr(cls, "__del__")
        # A library's object may keep the addresses of what it holds, so it is copied whole or not at all.
        found = Fingerprint(obj, self._own)
        held = {id(one): one for _, one in found.memo.copy().values()}
        if not found.savable or any(hasattr(type(one), "__del__") for one in held.values()):
            return False
        self._copiable |= held
        return True

    def reducer_override(self, obj: Any) -> Any:
        cls = type(obj)
        if issubclass(cls, np.ndarray):
            if not obj.size or obj.dtype.hasobject or not objects.is_flat(root := objects.root_of(obj)) or root is obj:
                return objects.reduce_with_objects(obj)
            view = root, *objects.describe_view(obj, root)
            return objects.view_of, view, getattr(obj, "__dict__", None) or None, None, None, objects.fill
        if cls is FunctionType and vars(self._own.get(obj.__module__, ModuleType)).get(obj.__qualname__) is not obj:
            names = {name: getattr(obj, name) for name in WRAPPER_ASSIGNMENTS if name != "__annotations__"}
            made = obj.__code__, obj.__globals__["__name__"], obj.__closure__
            return _function, made, names | objects.entries(obj), None, None, objects.fill
        if cls is CellType:
            return _cell, (), objects.entries(obj), None, None, objects.fill
        if cls is ModuleType:
            return importlib.import_module, (obj.__name__,)
        if isinstance(obj, type | FunctionType | enum.Enum):
            return NotImplemented
        is_plain = cls.__module__ in self._own and objects.has_only_attributes(obj)
        return objects.by_attributes(obj) if is_plain else objects.reduce(obj) or NotImplemented


def _users_modules() -> dict[str, ModuleType]:
    if process.current.index >= 0:
        process.current.capture()
        return process.current.modules
    files = {name: getattr(one, "__dict__", {}).get("__file__") for name, one in sys.modules.copy().items()}
    names = [name for name, file in files.items() if name == "__main__" or (type(file) is str and is_users_file(file))]
    return {name: sys.modules[name] for name in names}


def _function(code: Any, module: str, cells: Any) -> FunctionType:
    return FunctionType(code, vars(importlib.import_module(module)), closure=cells)


def _cell() -> CellType:
    return CellType()


def _is_used_up(obj: Any) -> bool:
    """Whether its very use changes it, for an object that cannot be copied. Blocks may write to one file."""
    cls = type(obj)
    if isinstance(obj, io.IOBase):
        return isinstance(obj, io.StringIO | io.BytesIO) or not (obj.closed or obj.writable())
    is_table = cls.__module__.startswith("numba.typed") or hasattr(getattr(cls, "_numba_type_", None), "struct")
    return hasattr(cls, "__next__") or hasattr(cls, "hexdigest") or is_table or cls.__module__ in _STREAMS


class SharedValue:
    """`inputs` has the ids of the objects that the function could read. It `is_repeatable` if it drew no numbers."""

    def __init__(self, value: Any, inputs: Set[int], is_repeatable: bool) -> None:
        self.first = value  # for the block that has computed it
        self.shared: list[int] = []  # the ids that it has added to `objects.shared`
        self.maker = weakref.ref(process.current)
        self.reaches_outside = False  # through a file, a pool or a connection
        self._makers: list[Callable[[], Any]] = []
        self._pickled: bytes | None = None
        self._is_repeatable, self._parts = is_repeatable, _parts_of(value, inputs)
        if not (parts := self._parts):
            return
        roots = [parts.apart[place] for place in parts.roots]
        self._holds_inputs = any(id(one) in inputs and one.flags.writeable for one in roots) or any(
            id(one) in inputs and objects.can_change(one) and not callable(one) for one in parts.copied
        )
        self._is_locked = not parts.can_change and not self._holds_inputs
        if self._is_locked:
            locked = freeze(value)
            self._parts = parts = _Parts(value) if parts.has_sparse else parts  # whose arrays are now read-only
            self.first = value if parts.has_sparse else self._share(locked)
        for place, part in enumerate(parts.apart):
            if place in parts.roots and not self._is_locked:
                self._note(part)
            else:
                self.reaches_outside |= _may_write(self._share(part))

    def _note(self, array: Array) -> Array:
        if self._is_repeatable:
            _arrays[id(array)] = array
        return array

    def keep(self) -> bool:
        """Prepares for `take`. Returns False if each block must compute the value for itself."""
        parts, self._parts = self._parts, None
        if not parts:
            return False
        if self._is_locked and not parts.has_sparse:
            self._makers = [partial(_itself, self.first)]
            return True
        self._pickled = parts.pickled
        self._makers = [
            self._copier(part) if place in parts.roots and not self._is_locked else partial(_itself, part)
            for place, part in enumerate(parts.apart)
        ]
        try:
            copy = self.take()
        except Exception:  # a library cannot read its own pickle
            return False
        if self._holds_inputs:  # or a later change to one of them would reach only the first block's value
            self.first = copy
        return True

    def _copier(self, root: Array) -> Callable[[], Array]:
        make: Callable[[], Array]
        if pages.is_worth_sharing(root):
            (file := pages.PageFile(root)).lay_under(root)
            make = file.new_array
        elif root.nbytes >= pages.LEAST_SHARED_BYTES and root.flags.forc:
            make = partial(np.zeros, root.shape, root.dtype, "C" if root.flags.c_contiguous else "F")
        else:
            make = partial(np.array, np.array(root, order="K"), order="K")
        is_writeable = root.flags.writeable

        def copy() -> Array:
            (array := make()).flags.writeable = is_writeable
            return self._note(array)

        return copy

    def take(self) -> Any:
        parts = [make() for make in self._makers]
        if self._pickled is None:
            return parts[0]

        class Loader(pickle.Unpickler):
            persistent_load = staticmethod(lambda place: parts[place])

        value, (orders, links) = (loader := Loader(io.BytesIO(self._pickled))).load(), loader.load()
        for order in orders:
            sets.reorder(*order)
        frames.link(links)
        parts.clear()  # the class lasts until a collection
        return value

    def _share(self, value: Any, depth: int = 3) -> Any:
        """Notes that no block owns the value, nor the files and pools that it holds."""
        kind = objects.kind_of(value, ())
        is_listed = isinstance(value, bytes | Descriptor) if kind is Kind.ATOM else kind is not Kind.GLOBAL
        held = [value] * (is_listed and not isinstance(value, type) and value is not object.__new__)
        for one in [*held, objects.root_of(value)] if isinstance(value, np.ndarray) else held:
            self.shared += [id(one)] * (id(one) not in objects.shared)
            objects.shared[id(one)] = one
        if isinstance(value, tuple):
            for item in value[:64]:
                self._share(item)
        elif depth and kind in (Kind.MUTABLE, Kind.OTHER) and not callable(value):
            for item in gc.get_referents(value)[:64]:
                if type(item) is dict or objects.kind_of(item, ()) is Kind.HANDLE:
                    self._share(item, depth - 1)
        return value


def _parts_of(value: Any, inputs: Set[int]) -> _Parts | None:
    """None for a value that each block must compute for itself, as when it holds one of the block's own tools."""
    try:
        parts = _Parts(value)
    except (_OneBlocksOwn, pickle.PicklingError, RecursionError, TypeError, AttributeError):
        return None
    given = [one for one in parts.apart if id(one) in inputs and id(one) not in objects.shared]
    kinds = [objects.kind_of(one, process.current.modules) for one in given if not isinstance(one, type)]
    return None if Kind.HANDLE in kinds else parts


def _itself(value: Any) -> Any:
    return value


def _may_write(part: Any) -> bool:
    if isinstance(part, np.ndarray | ctypes.CDLL) or hasattr(part, "py_func"):
        return False
    return objects.kind_of(part, ()) is Kind.HANDLE or not Fingerprint([part], ()).savable
