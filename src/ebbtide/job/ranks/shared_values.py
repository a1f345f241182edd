"""A value of `ebbtide.once`, as each block of the process gets it.

Plain data is made read-only, and shared. Of any other value each block gets a copy, which is a variable like any other.
The copies share the pages of their large arrays, and tools that no use changes, such as a pool or a factorisation.
Where the value holds one of the call's inputs, each copy holds its own block's.
"""

import ctypes
import enum
import gc
import importlib
import io
import logging
import pickle
import sqlite3
import sys
import weakref
from collections.abc import Callable
from functools import WRAPPER_ASSIGNMENTS, cache, partial
from itertools import pairwise
from pathlib import PurePath
from types import BuiltinMethodType, CellType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from ebbtide.job.frozen import freeze
from ebbtide.job.loading.small_packages import is_blocks_file
from ebbtide.job.numerics import is_sparse
from ebbtide.job.ranks import frames, hashed, heap, native, objects, pages, resources, sets, sources
from ebbtide.job.ranks.context import process
from ebbtide.job.ranks.keys import Key
from ebbtide.job.ranks.objects import Array, Fingerprint, Kind
from ebbtide.job.ranks.parts import owners_of_held_parts
from ebbtide.job.ranks.resources import Descriptor

_LEAST_ADDRESS = 1 << 20
_MOST_REPEATED_BYTES = 4 << 20  # blocks share more than this even if it cannot be copied, and so must not change it
_LEAST_MAPPED_BYTES = 16 << 10
_CONTAINERS = (tuple, frozenset, slice, list, dict, SimpleNamespace)  # that never change, or that `freeze` can lock
_STREAMS = frozenset({"zlib", "_bz2", "_lzma", "weakref"})  # and references, which lead to one block's objects
_POINTERS = frozenset({"PyCapsule", "_CDataBase", "CThunkObject", "flatiter"})

_arrays: weakref.WeakValueDictionary[int, Array] = weakref.WeakValueDictionary()


def is_made_once(obj: Any) -> bool:
    """Whether it is an array in a block's copy of a value, which any process would fill alike."""
    return id(obj) in _arrays


class _OneBlocksOwn(Exception):
    """The value holds something that can be neither shared nor copied."""


class _Parts(pickle.Pickler):
    """Pickles a value, less its arrays and what cannot be copied. Those are in `apart`, by their places."""

    def __init__(
        self, value: Any, key: Key, has_opened: bool, shares_trees: bool = True, is_large: bool = False
    ) -> None:
        super().__init__(file := io.BytesIO(), 4)
        self.apart: list[Any] = []
        self.roots: set[int] = set()  # the places of the arrays that own their memory
        self.inputs: dict[int, int] = {}  # by place: the number in `Key.described` of each input that it holds
        self.has_sparse = False
        self.trees: list[Any] | None = [] if shares_trees else None  # the k-d trees that count as plain data
        self.can_change = False  # in a way that `freeze` cannot prevent
        self._own, self._places = users_modules(), dict[int, int]()
        self._numbers, self._read = {id(one): number for number, one in key.described().items()}, key.ids()
        self._has_opened, self.is_large, self._collections = has_opened, is_large, set[int]()
        self._copiable: dict[int, Any] = {}  # by id: what lies in a library's object that is known to be so
        self._large_ints: set[int] = set()
        self._buffers: list[int] = []  # the ids of the bytearrays that its arrays lie in
        self.dump(value)
        self.copied = [one for _, one in self.memo.copy().values()]
        if not self._large_ints.isdisjoint([*map(id, self.copied), *(id(self.apart[at]) for at in self.roots)]):
            raise _OneBlocksOwn  # it has noted the `id` of one of its parts
        if (not is_large or native.has_libraries()) and any(map(heap.is_pointer, self._large_ints)):
            raise _OneBlocksOwn  # compiled code may change or free that memory
        dicts = [id(objects.attributes_of(one)) for one in self.copied if self._is_own_object(one)]
        if len(set(dicts) - self._collections) < len(dicts):
            raise _OneBlocksOwn  # one of its parts holds the `__dict__` of another
        if owners_of_held_parts(self.copied, [value], self._own):
            raise _OneBlocksOwn  # it holds a library's object, and a part that a copy of that would make anew
        if len(set(self._buffers).difference(self._read, map(id, self.copied))) < len(self._buffers):
            raise _OneBlocksOwn  # something else uses an array's memory
        spans = sorted(heap.span_of(self.apart[at]) for at in self.roots)
        if self.can_change and any(start < end for (_, end), (start, _) in pairwise(spans)):
            raise _OneBlocksOwn  # compiled code has made one array a view of another
        has_arrays = any(isinstance(one, np.ndarray) for one in self.apart)
        self.can_change |= has_arrays and sources.recasts_arrays(self._own.values())
        orders = [(one, *sets.order_of(one)) for one in self.copied if isinstance(one, set | frozenset)]
        self.dump((orders, frames.links_of(one for one in self.copied if frames.is_frame(type(one)))))
        self.clear_memo()
        self.pickled = file.getvalue()

    def _is_own_object(self, obj: Any) -> bool:
        return type(obj).__module__ in self._own and objects.has_only_attributes(obj) and bool(type(obj).__dictoffset__)

    def _is_input(self, obj: Any) -> bool:
        """Whether the function was given it or has read it, and each block has its own."""
        if id(obj) not in self._numbers or id(obj) in objects.shared or not objects.can_change(obj):
            return False
        return objects.kind_of(obj, self._own) is not Kind.GLOBAL and obj is not object.__new__

    def persistent_id(self, obj: Any) -> int | None:
        cls: Any = type(obj)
        if cls is int and obj >= _LEAST_ADDRESS:
            self._large_ints.add(obj)
        if (cls in objects.SCALARS and obj is not np.nan) or (cls is bytes and len(obj) < pages.LEAST_SHARED_BYTES):
            return None  # NumPy may let an array write into the bytes that it is made of
        if cls in _CONTAINERS and not self._is_input(obj):
            if cls.__hash__ is None:
                self._collections.add(id(obj))
            return None
        if id(obj) not in self._places:
            if self._is_input(obj):
                self.inputs[len(self.apart)], self.can_change = self._numbers[id(obj)], True
            elif cls is np.ndarray and objects.root_of(obj) is obj and self._is_copied_array(obj):
                self.roots.add(len(self.apart))
            elif self._is_copied(obj):
                return None
            self._places[id(obj)] = len(self.apart)
            self.apart.append(obj)
        return self._places[id(obj)]

    def _is_copied_array(self, root: Array) -> bool:
        owner = getattr(root.base, "obj", root.base)
        if type(owner) is bytearray:  # as after `pickle.load`
            self._buffers.append(id(owner))
        elif not root.flags.owndata and (owner is None or objects.owns_buffer(owner) or objects.is_c_data(owner)):
            raise _OneBlocksOwn  # other objects, or compiled code, may use that memory
        if id(root) in self._read and root.flags.writeable:
            raise _OneBlocksOwn  # an input is a view of it
        return id(root) not in objects.shared and objects.is_flat(root)

    def _is_copied(self, obj: Any) -> bool:
        cls, kind = type(obj), objects.kind_of(obj, self._own)
        if kind is Kind.ARRAY:
            root = objects.root_of(obj)
            self.can_change |= obj.dtype.hasobject or isinstance(obj, np.ma.MaskedArray)
            return id(root) not in objects.shared and not isinstance(root, np.memmap)
        if kind is Kind.GLOBAL or id(obj) in objects.shared:
            return False
        if kind is Kind.ATOM and not isinstance(obj, enum.Enum | np.void) and cls.__module__ not in self._own:
            return False
        if self.trees is not None and objects.is_tree(obj) and id(objects.root_of(obj.data)) not in self._read:
            self.trees.append(obj)
            return False
        if is_sparse(obj) or obj is object.__new__:
            self.has_sparse |= is_sparse(obj)
            self.can_change |= hasattr(obj, "indptr") and not obj.has_canonical_format  # SciPy will sort it in place
            return True
        is_copied = self._is_copied_object(obj, kind)
        if not is_copied and (_is_used_up(obj) or not self._can_be_shared(obj, kind)):
            raise _OneBlocksOwn
        self.can_change |= is_copied and (kind is not Kind.ATOM or cls.__module__ in self._own)
        return is_copied

    def _can_be_shared(self, obj: Any, kind: Kind) -> bool:
        """For an object that cannot be copied: whether it keeps nothing that one block could change for the others."""
        if self._is_tool(obj) or isinstance(obj, type | ModuleType):
            return True
        if str(type(obj).__module__).startswith("ebbtide.lab."):  # the synthetic jobs pace a whole process
            return True
        if type(obj) is FunctionType:
            keeps_data = obj.__closure__ or objects.operands(obj.__code__, "STORE_GLOBAL")
            return not objects.has_loose_globals(obj) or (not keeps_data and self._reads_no_variable(obj))
        if kind is Kind.HANDLE and not isinstance(obj, sqlite3.Connection):
            return not resources.has_contents(obj, self._own)
        if self._has_opened:  # so it stands for a file or a connection
            return True
        return self.is_large and not any(
            self._is_input(one)
            or _may_lead_to_own_library(one)
            or (type(one) in (type, FunctionType) and one.__module__ in self._own)
            for _, one in Fingerprint([obj], self._own).memo.copy().values()
        )

    def _is_tool(self, obj: Any) -> bool:
        """Whether it cannot be copied, and no use changes it. A pointer may lead to memory that does change."""
        if resources.is_kernel(obj):
            return self._is_input(obj) or self._reads_no_variable(obj)
        if issubclass(cls := type(obj), logging.Logger):
            return True
        return objects.is_stateless(cls) and cls.__name__ not in _POINTERS and not objects.reduce(obj)

    def _reads_no_variable(self, function: Any) -> bool:
        key = Key(function, self._own)
        return not key.is_blocks_own and all(
            objects.kind_of(one, self._own) is Kind.GLOBAL
            or not (objects.can_change(one) or name.rpartition(".")[0] in self._own)
            for name, one in key.globals.items()
        )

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
            return not self._may_release_something(obj)
        # A library's object may keep the addresses of what it holds, so it is copied whole or not at all.
        found = Fingerprint(obj, self._own, lambda one: "tool" if self._is_tool(one) else None)
        held = {id(one): one for _, one in found.memo.copy().values()}
        if not found.savable or any(map(self._may_release_something, held.values())):
            return False
        self._copiable |= held
        return True

    def _may_release_something(self, obj: Any) -> bool:
        """Whether it has a finalizer, and something for that to act on: a descriptor, path or address."""
        if not hasattr(type(obj), "__del__"):
            return False
        if self._has_opened or not objects.has_only_attributes(obj):
            return True
        held = objects.entries(obj).values()
        return any(
            isinstance(one, str | bytes | PurePath) or (type(one) is int and heap.is_pointer(one)) for one in held
        )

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
        reduced = objects.reduce_own(obj) if cls.__module__ in self._own else objects.reduce_library(obj)
        return hashed.mend(obj, reduced) or NotImplemented


def users_modules() -> dict[str, ModuleType]:
    if process.current.index >= 0:
        process.current.capture()
        return process.current.modules
    files = {name: getattr(one, "__dict__", {}).get("__file__") for name, one in sys.modules.copy().items()}
    names = [name for name, file in files.items() if name == "__main__" or (type(file) is str and is_blocks_file(file))]
    return {name: sys.modules[name] for name in names}


def _function(code: Any, module: str, cells: Any) -> FunctionType:
    return FunctionType(code, vars(importlib.import_module(module)), closure=cells)


def _cell() -> CellType:
    return CellType()


def _may_lead_to_own_library(obj: Any) -> bool:
    """Each block can have such memory for itself, and take it along."""
    is_pointer = issubclass(type(obj), objects.CTYPES) or any(one.__name__ == "_CDataBase" for one in type(obj).__mro__)
    return is_pointer and objects.kind_of(obj, ()) is not Kind.HANDLE and native.has_libraries()


def _is_used_up(obj: Any) -> bool:
    """Whether its very use changes it, for an object that cannot be copied. Blocks may write to one file."""
    cls = type(obj)
    if isinstance(obj, io.IOBase):
        return isinstance(obj, io.StringIO | io.BytesIO) or not (obj.closed or obj.writable())
    is_table = "numba.typed" in str(cls.__module__) or hasattr(getattr(cls, "_numba_type_", None), "struct")
    return hasattr(cls, "__next__") or hasattr(cls, "hexdigest") or is_table or cls.__module__ in _STREAMS


class SharedValue:
    """`key` describes all that the function could read. The call `is_repeatable` if it drew no numbers.

    `size` is how many bytes it has taken from `malloc`, and kept.
    """

    def __init__(self, value: Any, key: Key, is_repeatable: bool, has_opened: bool, size: int) -> None:
        self.first = value  # for the block that has computed it
        self.shared: list[int] = []  # the ids that it has added to `objects.shared`
        self.maker = weakref.ref(process.current)
        self.serves_others = False
        self.reaches_outside = has_opened  # through a file, a pool or a connection
        self._makers: list[Callable[[], Any]] = []
        self._inputs: dict[int, int] = {}
        self._writeable: dict[int, bool] = {}  # by place, of each array that is copied
        self._mapped: list[int] = []  # the places of those that are in `_file`
        self._file: pages.PageFile | None = None
        self._pickled: bytes | None = None
        self._is_repeatable, self._parts = is_repeatable, _parts_of(value, key, has_opened)
        if not self._parts and size >= _MOST_REPEATED_BYTES and (large := _parts_of(value, key, has_opened, True)):
            in_arrays = sum(large.apart[place].nbytes for place in large.roots)
            self._parts = large if size - in_arrays >= _MOST_REPEATED_BYTES else None
        if not (parts := self._parts):
            return
        self._is_locked, self._inputs = not parts.can_change, parts.inputs
        if self._is_locked:
            locked = freeze(value)
            freeze([tree.data for tree in parts.trees or ()])
            if parts.has_sparse:  # whose arrays are now read-only
                self._parts = parts = _Parts(value, key, has_opened, is_large=parts.is_large)
            self.first = value if parts.has_sparse else self._share(locked)
        for place, part in enumerate(parts.apart):
            if place in parts.roots and not self._is_locked:
                self._note(part)
            elif place not in parts.inputs:
                self.reaches_outside |= _may_write(self._share(part))

    def _note(self, array: Array) -> Array:
        if self._is_repeatable:
            _arrays[id(array)] = array
        return array

    def keep(self, key: Key) -> bool:
        """Prepares for `take`. Returns False if each block must compute the value for itself."""
        parts, self._parts = self._parts, None
        if not parts:
            return False
        if parts.is_large:
            _tell_of_large_value(type(self.first).__name__)
        if self._is_locked and not parts.has_sparse:
            self._makers = [partial(_itself, self.first)]
            return True
        self._pickled = parts.pickled
        for place in parts.inputs:
            parts.apart[place] = None
        roots = {} if self._is_locked else {place: parts.apart[place] for place in sorted(parts.roots)}
        self._writeable = {place: root.flags.writeable for place, root in roots.items()}
        self._mapped = [place for place, root in roots.items() if pages.is_worth_sharing(root, _LEAST_MAPPED_BYTES)]
        if self._mapped:
            self._file = pages.PageFile(*(roots[place] for place in self._mapped))
            for number, place in enumerate(self._mapped):
                if (root := roots.pop(place)).nbytes >= pages.LEAST_SHARED_BYTES:
                    self._file.lay_under(root, number)
                parts.apart[place] = None
        self._makers = [_copier(part) if at in roots else partial(_itself, part) for at, part in enumerate(parts.apart)]
        try:
            self.take(key)
        except Exception:  # a library cannot read its own pickle
            return False
        return True

    def take(self, key: Key) -> Any:
        """The value for the block whose call has this key."""
        inputs = key.described() if self._inputs else {}
        parts = [inputs[self._inputs[at]] if at in self._inputs else make() for at, make in enumerate(self._makers)]
        if self._pickled is None:
            return parts[0]
        for place, array in zip(self._mapped, self._file.new_arrays() if self._file else (), strict=True):
            parts[place] = array
        for place, is_writeable in self._writeable.items():
            self._note(parts[place]).flags.writeable = is_writeable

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


def _parts_of(value: Any, key: Key, has_opened: bool, is_large: bool = False) -> _Parts | None:
    """None for a value that each block must compute for itself."""
    try:
        parts = (find := partial(_Parts, value, key, has_opened, is_large=is_large))()
        return find(shares_trees=False) if parts.trees and parts.can_change else parts
    except (_OneBlocksOwn, pickle.PicklingError, RecursionError, TypeError, AttributeError):
        return None


@cache
def _tell_of_large_value(kind: str) -> None:
    print(
        f"ebbtide: blocks share a large {kind} from `once` that cannot be copied, so none may change it",
        file=sys.stderr,
    )


def _copier(root: Array) -> Callable[[], Array]:
    """For an array that is small, or has only zeros."""
    if root.nbytes >= _LEAST_MAPPED_BYTES and root.flags.forc:
        return partial(np.zeros, root.shape, root.dtype, "C" if root.flags.c_contiguous else "F")
    return partial(np.array, np.array(root, order="K"), order="K")


def _itself(value: Any) -> Any:
    return value


def _may_write(part: Any) -> bool:
    if isinstance(part, np.ndarray | ctypes.CDLL) or hasattr(part, "py_func"):
        return False
    return objects.kind_of(part, ()) is Kind.HANDLE or not Fingerprint([part], ()).savable
