"""Saves a block's variables, against the inventory of its build.

The format is a head (version, length of the pickles, whether zlib has compressed them), a series of pickles that share
one memo, and the bytes of arrays. Version 1 had no compression, and its head ended with the length.
Each pickle is a call of a method of `restoring.Restorer`. An object of the inventory appears as a persistent id, which
is such a call too, and its contents follow in a pickle of their own. Any other object is pickled as usual.
"""

import ctypes
import importlib
import io
import marshal
import operator
import os
import pickle
import struct
import sys
import zlib
from collections import deque
from collections.abc import Iterator
from contextlib import suppress
from pathlib import PurePath
from types import CellType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from ebbtide.job import numerics
from ebbtide.job.api import Block, Group, JobError
from ebbtide.job.ranks import inventory, native, objects, resources, sets, temporary
from ebbtide.job.ranks.inventory import SCALARS, Inventory, Item
from ebbtide.job.ranks.memos import Recomputable
from ebbtide.job.ranks.objects import SMALL_BYTES, Array, Fingerprint, Kind, Lost
from ebbtide.job.values import Parts

VERSION = 2
_HEAD, _HEAD_OF_VERSION_1 = struct.Struct("<BQ?"), struct.Struct("<BQ")
_MOST_COMPRESSED_BYTES = 16 << 10  # larger pickles are mostly the job's data, and zlib would hold the block up
RESTORER = object()  # in a pickle, it stands for the restorer that reads it
_UNCHECKED = frozenset({type(None), bool, float})
LEAST_ADDRESS = 1 << 40  # a smaller int may well be data


class Keep:
    """Stands for an entry for which the new build's value will do."""


class KeepIfLocal:
    """Stands for an entry that seemed to name something of the process. See `Inventory._is_local`."""

    def __init__(self, value: Any) -> None:
        self.value = value


def call(restorer: Any, method: str, *args: Any) -> Any:
    """Pickles name this function, the two classes above and three functions below, so none may be renamed."""
    return getattr(restorer, method)(*args)


def _pack(pickles: bytes) -> bytes:
    compressed = len(pickles) <= _MOST_COMPRESSED_BYTES
    body = zlib.compress(pickles, 1) if compressed else pickles
    return _HEAD.pack(VERSION, len(body), compressed) + body


def unsaved(why: str) -> Parts:
    """What is saved for a block whose variables cannot be. The job can go on for as long as that block stays."""
    return [_pack(pickle.dumps(([], [])) + pickle.dumps(("unsaved", why)))]


def unpack(data: memoryview) -> tuple[bytes | memoryview, memoryview]:
    """The pickles and the bytes of arrays in a block's saved variables."""
    if not 1 <= data[0] <= VERSION:
        raise JobError(f"a block's variables are in format {data[0]}, and this Ebbtide reads formats 1 to {VERSION}")
    head = _HEAD_OF_VERSION_1 if data[0] == 1 else _HEAD
    _, length, *compressed = head.unpack_from(data)
    body, arrays = data[head.size :][:length], data[head.size + length :]
    return zlib.decompress(body) if any(compressed) else body, arrays


def ids_in_state(parts: list[Any]) -> set[int]:
    """The ids of the objects in `state_parts`. An array counts as the array that owns its memory."""
    inner = [
        one for part in parts if numerics.is_sparse(part) for one in vars(part).values() if type(one) is np.ndarray
    ]
    return {id(objects.root_of(one) if type(one) is np.ndarray else one) for one in (*parts, *inner)}


def state_parts(state: Any) -> Iterator[Any]:
    """The arrays and other changeable objects in a state, in an order that survives its encoding."""
    cls = type(state)
    if cls is np.ndarray or cls is bytearray or numerics.is_generator(state) or numerics.is_sparse(state):
        yield state
    elif cls in (dict, list, tuple, SimpleNamespace):
        yield from () if cls is tuple else (state,)
        for item in vars(state).values() if cls is SimpleNamespace else state.values() if cls is dict else state:
            if type(item) not in SCALARS:
                yield from state_parts(item)


def _function(code: bytes, module: ModuleType, cells: Any) -> Any:
    return FunctionType(marshal.loads(code), vars(module), closure=cells)


def _cell() -> Any:
    return CellType()


def _method(function: Any, owner: Any) -> Any:
    """A call of the block is looked up afresh, since its saved code may be that of another version of Ebbtide."""
    is_call = (
        issubclass(type(owner), Block)
        and type(function) is FunctionType
        and function.__module__.startswith("ebbtide.job.")
    )
    return getattr(owner, function.__name__) if is_call else MethodType(function, owner)


class _Memory:
    """Stands for the memory of which arrays are views."""

    def __init__(self, root: Array) -> None:
        self.root = root


class Saver(pickle.Pickler):
    """Pickles one block's variables, once. The parts that it returns are good only until the block next runs.

    An int that is a key of `by_id` is saved as the `id` of that object.
    """

    def __init__(self, built: Inventory, state: Any, by_id: dict[int, Any]) -> None:
        self._file = io.BytesIO()
        super().__init__(self._file, 5)
        self.where = ""  # the variable that is being saved
        self.lost: list[str] = []
        self.resources: list[Any] = []
        self._built, self._items, self._state = built, built.items, state
        self._ids: dict[int, Any] = {}  # the persistent ids of the items met so far
        self._queue: deque[Item] = deque()
        self._arrays: Parts = []
        self._array_bytes = 0
        self._memories: dict[int, _Memory] = {}
        self._prefixes = tuple(sorted(built.folders.values(), key=len, reverse=True))
        self._folders = {folder: name for name, folder in built.folders.items()}
        parts = list(state_parts(state))
        self._in_state = ids_in_state(parts)
        self._whole_in_state = {
            id(objects.root_of(part)): place
            for place, part in enumerate(parts)
            if type(part) is np.ndarray and part.nbytes == objects.root_of(part).nbytes
        }
        self._shares_with_state = False
        self._sets: dict[int, Any] = {}
        handles = [one.obj for one in built.items.values() if one.kind is Kind.HANDLE]
        self._typed = {resources.typed_address(one): one for one in handles}
        self.by_id, self._large_ints, self._state_parts = by_id, set[int](), parts

    def save(self, imports: list[str], files: Any, roots: list[Any], cache: Any, settings: Any) -> Parts:
        """`imports` names the modules that hooks have imported. It comes first, and `settings` last."""
        self.dump((list(imports), sys.path if imports else []))
        self.dump(("set_files", files))
        self.where = inventory.CACHE
        self.dump(("set_cache", cache))
        for root in roots:
            self.persistent_id(root)
        self._drain()
        if self._shares_with_state:
            self.where = "state"
            self.dump(("set_state", self._state))
            self._drain()
        self.where = "its settings"
        self.dump(("ignore", settings))
        self._drain()
        for one in list(self._sets.values()):
            if not (item := self._items.get(id(one))) or not item.can_be_rebuilt:
                self.dump(("reorder", one, *sets.order_of(one)))
        self.dump(("end", settings))
        for key in self._items.keys() - self._ids.keys():  # the block no longer refers to it
            if not self._items[key].path.startswith(inventory.CONSTANT):
                self._built.by_path.pop(self._items.pop(key).path, None)
        if self._large_ints:
            met = [
                *self._state_parts,
                *(one.obj for one in self._items.values()),
                *(one for _, one in self.memo.copy().values()),
            ]
            self.by_id = {id(one): one for one in met if id(one) in self._large_ints} | self.by_id
        self.clear_memo()
        return [_pack(self._file.getvalue()), *self._arrays]

    @property
    def is_self_contained(self) -> bool:
        """Whether what was saved depends on the variables alone: not on the state, nor on where objects lie."""
        return not (self._shares_with_state or self.by_id or self.lost)

    def persistent_id(self, obj: Any) -> Any:
        cls, key = type(obj), id(obj)
        if cls in _UNCHECKED:
            return ("nan",) if obj is np.nan else None  # jobs test for it with `is`
        if key not in self._items and (
            cls is tuple or obj is Keep or (cls is str and not obj.startswith(self._prefixes))
        ):
            return None  # most objects leave here
        if cls is int and obj >= LEAST_ADDRESS:
            if obj in self.by_id:
                return "id_of", self.by_id[obj]
            self._large_ints.add(obj)
        if issubclass(cls, set | frozenset):
            self._sets[key] = obj
        address = cls.__name__ in ("List", "Dict") and resources.typed_address(obj)
        if address and self._typed.setdefault(address, obj) is not obj:
            return "ignore", self._typed[address]
        if key in self._in_state and not issubclass(cls, np.ndarray):  # `_memory` deals with arrays
            self._shares_with_state = True
        if item := self._items.get(key):
            if key not in self._ids:
                self._ids[key] = None
                self._ids[key] = self._identify(item)
            return self._ids[key]
        if (cls is str or issubclass(cls, PurePath)) and (text := str(obj)).startswith(self._prefixes):
            prefix = next(prefix for prefix in self._prefixes if text.startswith(prefix))
            return (
                "path",
                cls,
                self._folders[prefix],
                text[len(prefix) :],
                temporary.is_temporary(text) and os.path.isdir(text),
            )
        return ("itself",) if obj is RESTORER else None

    def _identify(self, item: Item) -> Any:
        """Its persistent id, or None if it is to be pickled as any other object."""
        obj, path = item.obj, item.path
        if item.kind is Kind.ARRAY or type(obj) is Recomputable:
            return None
        if type(obj) is int:
            return "number", path, str(obj)
        if item.kind is Kind.HANDLE:
            self.resources.append(obj)
            self._queue += [item] * (objects.wraps_others(obj) or resources.has_contents(obj, self._built.own))
            if resources.is_private_hdf5(obj):
                return "lost", self._lose("an HDF5 file that is in memory or temporary")[1][0]
            closed = type(obj) is resources.Descriptor and obj not in self._built.descriptors
            return "handle", path, None if closed else resources.position_of(obj)
        if item.kind is Kind.OTHER:
            now = Fingerprint(obj, self._built.own, self._built.name_of)
            item.checksum = item.checksum if now.digest == item.checksum else None
            if item.checksum and (not now.savable or (now.size > SMALL_BYTES and item.can_be_rebuilt)):
                self._queue.append(item)
                return "handle", path, None
            return None
        if item.kind is Kind.MUTABLE and item.first is None and not inventory.is_unchanged(item):
            item.checksum = item.members = None
        if (
            item.kind is Kind.TUPLE
            and not SCALARS.issuperset(map(type, obj))
            and inventory.checksum_of(obj) != item.checksum
        ):
            item.checksum = None  # it holds something that has changed
        if item.can_be_rebuilt:
            return "same", path, item.checksum
        if item.kind is not Kind.MUTABLE:
            return None
        self._queue.append(item)
        return "find", path, None if issubclass(type(obj), type | FunctionType | ModuleType | CellType) else type(obj)

    def _drain(self) -> None:
        while self._queue:
            item = self._queue.popleft()
            obj, self.where = item.obj, item.path
            if item.kind is Kind.HANDLE and resources.has_contents(obj, self._built.own):
                contents = resources.contents_of(obj)
                changed = Fingerprint([contents], self._built.own).digest != item.first_contents
                self.dump(("set_contents", obj, contents, changed))
            elif item.kind is not Kind.MUTABLE:
                held = self._built.own_things_in(obj) + Fingerprint(obj, self._built.own, self._built.name_of).named
                self.dump(("ignore", [one for one in held if self._is_listed(one)]))
            elif item.first is None or inventory.is_long(obj):
                item.first = None
                self.dump(("set_members", obj, dict(obj) if type(obj) is dict else list(obj), item.members is None))
            else:
                self._save_entries(item, item.first)

    def _is_listed(self, obj: Any) -> bool:
        return id(objects.root_of(obj) if type(obj) is np.ndarray else obj) in self._items

    def _is_stale_address(self, value: int) -> bool:
        if value < LEAST_ADDRESS or id(value) in self._items or value in self.by_id:
            return False
        self._large_ints.add(value)
        return native.is_address(value)

    def _save_entries(self, item: Item, first: dict[Any, Any]) -> None:
        obj, entries = item.obj, objects.entries(item.obj)
        changed = [label for label in first if label not in entries]
        for place, (label, value) in enumerate(entries.items()):
            cls, old = type(value), first.get(label, Keep)
            same = inventory.is_same(old, value)
            if same and label in item.kept and cls is not resources.Descriptor:
                self.persistent_id(old)
                is_number = cls is int or (cls is tuple and SCALARS.issuperset(map(type, value)))
                entries[label] = KeepIfLocal(value) if is_number and not objects.is_c_data(obj) else Keep
            elif cls not in SCALARS:
                self.where = inventory.path_of(item.path, label, place)
                inner = self._items.get(id(value))
                if self.persistent_id(value) is None:
                    self.dump(("ignore", value))  # on its own, so that `where` names whatever is lost
                    same &= not (inner and inner.kind in (Kind.OTHER, Kind.TUPLE) and inner.checksum is None)
            elif cls is int and self._is_stale_address(value):
                self.where = inventory.path_of(item.path, label, place)
                entries[label] = Lost(*self._lose("an address in the worker's memory")[1])
            if not same:
                changed.append(label)
        for label in changed:
            old = first.pop(label, ...)
            item.changed.setdefault(label, old if type(old) in SCALARS else ...)
        for label in [label for label in item.changed if label not in entries and type(label) is tuple][8:]:
            del item.changed[label]  # or a dict whose keys come and go would leave a longer list at each save
        self.where = item.path
        if issubclass(type(obj), type | FunctionType):
            for part in objects.parts(obj):
                self.persistent_id(part)
        self.persistent_id(type(obj))
        if item.changed or any(value is not Keep for value in entries.values()):
            self.dump(("set_entries", obj, entries, item.changed))

    def reducer_override(self, obj: Any) -> Any:
        cls: Any = type(obj)
        if cls is Lost:
            return Lost, (object.__getattribute__(obj, "what"),)
        if cls is KeepIfLocal:
            return KeepIfLocal, (obj.value,)
        if cls is _Memory:
            return self._memory(obj.root)
        if cls is resources.Descriptor:
            return self._lose("a file descriptor")
        if cls is Recomputable and obj.is_unchanged(self._built.own):
            return bytes, (obj.probe,)
        if cls is MethodType:
            return _method, (obj.__func__, obj.__self__)
        if issubclass(cls, Block):
            return call, (RESTORER, "block")
        if issubclass(cls, Group):  # it has expired anyway
            return Lost, (f"{self.where} holds a group from an earlier hook",)
        if issubclass(cls, ModuleType):
            return importlib.import_module, (obj.__name__,)
        kind = objects.kind_of(obj, self._built.own)
        if kind is Kind.ARRAY:
            return self._array(obj)
        if kind is Kind.GLOBAL or issubclass(cls, type | np.ufunc):
            return self._global(obj)
        if cls is FunctionType:
            if (
                getattr(module := sys.modules.get(obj.__globals__.get("__name__", "")), "__dict__", 0)
                is not obj.__globals__
            ):
                return self._lose("a function from `eval`, `exec` or a code generator")
            made = marshal.dumps(obj.__code__), module, obj.__closure__
            return _function, made, objects.entries(obj), None, None, objects.fill
        if cls is CellType:
            return _cell, (), objects.entries(obj), None, None, objects.fill
        if kind is Kind.HANDLE and (id(obj) not in objects.shared or not objects.reduce(obj)):
            self.resources.append(obj)
            return resources.recipe(obj) or self._lose(f"a {cls.__module__}.{cls.__qualname__}")
        findable = id(cls) in self._items or ("<locals>" not in cls.__qualname__ and self._is_importable(cls))
        if findable and kind is Kind.MUTABLE and objects.is_plain(cls) and cls.__getstate__ is not object.__getstate__:
            attributes = objects.entries(obj)  # its own `__getstate__` may drop some, so it is used only if it must be
            if Fingerprint(attributes, self._built.own, self._built.name_of).savable:
                return object.__new__, (cls,), attributes, None, None, objects.fill
        if findable and (reduced := objects.reduce(obj)):
            return reduced
        return self._lose(f"a {cls.__module__}.{cls.__qualname__}")

    def _is_importable(self, cls: type) -> bool:
        """A class that a hook has made with a call, such as `namedtuple`, only seems to be in its module."""
        module = self._built.own.get(cls.__module__)
        return (
            not module
            or objects.is_compiled(module)
            or ctypes.Array in cls.__bases__
            or vars(module).get(cls.__qualname__) is cls
        )

    def _global(self, obj: Any) -> Any:
        if issubclass(type(obj), type) or type(obj) in (FunctionType, type(getattr), np.ufunc):
            with suppress(Exception):
                pickle.dumps(obj)
                return NotImplemented
        if isinstance(obj, type) and ctypes.Array in obj.__bases__:
            return operator.mul, (obj._type_, obj._length_)  # type: ignore[attr-defined]
        if name := objects.global_name(obj, self._built.own):
            return getattr, (sys.modules[name[0]], name[1])
        return self._lose(f"the {'class' if isinstance(obj, type) else 'function'} {obj.__name__}, made by a hook")

    def _lose(self, what: str) -> tuple[Any, tuple[str]]:
        self.lost.append(f"{self.where} holds {what}")
        return Lost, (self.lost[-1],)

    def _array(self, array: Array) -> Any:
        root = objects.root_of(array)
        if not array.size or array.dtype.hasobject or not objects.is_flat(root):
            return NotImplemented
        if array is root and type(root) is np.ndarray:
            return self._memory(root)
        memory = root if type(root) is np.ndarray else self._memories.setdefault(id(root), _Memory(root))
        attributes = None if isinstance(array, np.memmap) else getattr(array, "__dict__", None)
        return (
            objects.view_of,
            (memory, *objects.describe_view(array, root)),
            attributes or None,
            None,
            None,
            objects.fill,
        )

    def _memory(self, root: Array) -> Any:
        key, item = id(root), self._items.get(id(root))
        path, in_state = item and item.path, key in self._in_state
        self._shares_with_state |= in_state
        if item:
            self._ids.setdefault(key, None)
            if item.kind is Kind.HANDLE:
                return call, (RESTORER, "handle", path, None)
            if item.checksum and inventory.checksum_of(root) != item.checksum:
                item.checksum = None
            if root.nbytes > SMALL_BYTES and item.can_be_rebuilt and not in_state:
                return call, (RESTORER, "same", path, item.checksum)
        if not item and (owner := objects.owner_of(root)):
            return objects.view_into, owner
        own_folder = "" if item else self._built.folders.get("<own>", "")
        is_mapped = resources.is_external(root) or resources.maps_own_file(root, own_folder)
        if isinstance(root, np.memmap) and is_mapped:
            return resources.map_again, (root.filename, root.mode, root.offset, root.shape, root.dtype, root.flags.fnc)
        source: Any = None
        if key in self._whole_in_state:
            source = self._whole_in_state[key]
        elif in_state or not inventory.is_scratch(root):
            source = slice(self._array_bytes, self._array_bytes + root.nbytes)
            self._arrays.append(objects.bytes_of(root).data)
            self._array_bytes += root.nbytes
        layout = root.shape, root.dtype, root.strides, root.flags.writeable
        return call, (RESTORER, "array", path, item and item.checksum, source, inventory.is_scratch(root), *layout)
