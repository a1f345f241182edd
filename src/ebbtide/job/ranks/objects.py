"""Sorts the objects that a block can reach by how they are saved, and reads and writes those that change in place."""

import array
import builtins
import copy
import copyreg
import ctypes
import dis
import enum
import gc
import io
import mmap
import operator
import pickle
import random
import sys
import typing
from collections import defaultdict, deque
from collections.abc import Callable, Container
from contextlib import suppress
from functools import lru_cache
from pathlib import PurePath
from types import (
    BuiltinMethodType,
    CellType,
    CodeType,
    FrameType,
    FunctionType,
    GeneratorType,
    GetSetDescriptorType,
    MemberDescriptorType,
    MethodDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128, xxh3_128_digest

from ebbtide.job.api import Group, Request
from ebbtide.job.inputs import Input
from ebbtide.job.loading.small_packages import is_blocks_file
from ebbtide.job.ranks import pydantic_models
from ebbtide.job.ranks.context import memory_at, process
from ebbtide.job.ranks.losses import Lost as Lost  # saved variables name it here
from ebbtide.job.ranks.losses import LostError as LostError


class Kind(enum.Enum):
    """How an object is saved."""

    ATOM = enum.auto()  # immutable, and holds no other object
    TUPLE = enum.auto()  # immutable, but holds others: also a bound method
    MUTABLE = enum.auto()  # has entries that can be read and written in place: a list, an instance, a user's module
    ARRAY = enum.auto()
    GLOBAL = enum.auto()  # belongs to a library, where it can be found by name
    HANDLE = enum.auto()  # stands for something outside the process's data, such as a file or a pool
    OTHER = enum.auto()  # can be saved only by its own `__reduce__`, if at all


Array = NDArray[Any]
CTYPES: Any = ctypes.Array.__mro__[1]  # the base class of all ctypes data
_CFFI_DATA = "__CDataOwn"
SMALL_BYTES = 4096
SCALARS = frozenset({type(None), bool, int, float, str})
GLOBAL = "__globals__."  # begins the label of a global that counts as an entry of its function
SEED = ("seed",)  # the label of a bit generator's `SeedSequence`
_ATOMS = (type(None), int, float, complex, str, bytes, range, np.generic, np.dtype, PurePath, CodeType, enum.Enum)
_GENERATORS = (random.Random, np.random.RandomState, np.random.BitGenerator)
_MEMORY_FILES = (io.StringIO, io.BytesIO)  # are written in place, since a CSV writer or a log handler may hold one
_COLLECTIONS = (dict, list, deque, set)
_BUFFERS: Any = (bytearray, array.array)
_HANDLE_TYPES = (Group, Request, Input, FrameType, mmap.mmap, ctypes.CDLL, ctypes._CFuncPtr)  # type: ignore[attr-defined]
_HANDLE_PACKAGES = frozenset(
    "_csv _io _thread asyncio concurrent h5py joblib logging mpi4py multiprocessing netCDF4 numba socket sqlite3 "  # noqa: SIM905
    "subprocess tempfile threading tqdm weakref cffi".split()
)
_HEAP_TYPE, _IMMUTABLE_TYPE = 1 << 9, 1 << 8
# Classes that cannot be saved, and whose instances no use changes, or whose changes other modules carry.
_STATELESS = frozenset(
    "CField CThunkObject CType ContextVar FFI Lib PyCapsule StgDict Struct SuperLU _CDataBase _CTypeDescr _abc_data "  # noqa: SIM905
    "Encoder Match Scanner SystemRandom flatiter fortran ufunc".split()
)
_SAVING_METHODS = ("__reduce__", "__reduce_ex__", "__getstate__")
_MAKING_METHODS = ("__reduce__", "__reduce_ex__", "__getnewargs__", "__getnewargs_ex__", "__setstate__")

shared: dict[int, Any] = {}  # by id: the values of `ebbtide.once`, which no block owns
_globals: dict[str, tuple[int, dict[int, str]]] = {}  # by module: its size, and the names of its values by their ids


@lru_cache(maxsize=4096)
def is_plain(cls: Any) -> bool:
    """Whether its instances hold nothing but their attributes."""
    return (
        cls is SimpleNamespace
        or all(
            base.__flags__ & (_HEAP_TYPE | _IMMUTABLE_TYPE) == _HEAP_TYPE
            and type(vars(base).get("__new__")) is not BuiltinMethodType
            and not any(type(one) is MethodDescriptorType and one.__objclass__ is base for one in vars(base).values())
            and base.__basicsize__ <= object.__basicsize__ + 8 * (2 + len(copyreg._slotnames(base)))  # type: ignore[attr-defined]
            for base in cls.__mro__[:-1]
            if base.__module__ != "typing"
        )
    )


def built_in_base(cls: Any) -> Any:
    return next(base for base in cls.__mro__ if base.__flags__ & (_HEAP_TYPE | _IMMUTABLE_TYPE) != _HEAP_TYPE)


def saves_itself(cls: Any) -> bool:
    """Whether a class that is written in Python tells `pickle` what to do."""
    return any(getattr(cls, name) is not getattr(built_in_base(cls), name) for name in _SAVING_METHODS)


def has_only_entries(cls: Any) -> bool:
    """Whether it is plain, or is the user's subclass of a collection."""
    return is_plain(cls) or (issubclass(cls, dict | list | deque) and is_users_class(cls))


def is_link(obj: Any) -> bool:
    """Whether it holds only constants and others of its class. Its `__reduce__` may leave those to their owner."""
    cls: Any = type(obj)
    held = entries(obj).values() if is_plain(cls) and cls.__new__ is object.__new__ else ()
    return {type(one) for one in held if can_change(one)} == {cls}


def is_link_of_slots(obj: Any) -> bool:
    """Whether it has only slots, and another of its class in one. It is saved by those, whatever else they hold."""
    cls: Any = type(obj)
    is_bare = not cls.__dictoffset__ and cls.__new__ is object.__new__ and cls.__hash__ is object.__hash__
    return is_bare and is_plain(cls) and cls in map(type, entries(obj).values())


def is_generator(obj: Any) -> bool:
    return isinstance(obj, _GENERATORS)


def has_only_attributes(obj: Any) -> bool:
    cls: Any = type(obj)
    return is_plain(cls)


@lru_cache(maxsize=4096)
def _kind_of_instances(cls: Any, own: bool) -> Kind:
    packages = {str(base.__module__).partition(".")[0] for base in cls.__mro__}
    if issubclass(cls, _ATOMS) and not (own and cls.__dictoffset__ and not issubclass(cls, enum.Enum)):
        return Kind.ATOM
    if issubclass(cls, tuple | frozenset | MethodType | BuiltinMethodType | np.random.Generator):
        return Kind.TUPLE
    if issubclass(cls, np.ndarray):
        return Kind.ARRAY
    if hasattr(cls, "_numba_type_") and hasattr(cls._numba_type_, "struct"):  # an instance of a `jitclass`
        return Kind.MUTABLE
    if issubclass(cls, _MEMORY_FILES):
        return Kind.MUTABLE
    is_cffi_library = cls.__name__ in ("Lib", "FFI") and "_cffi_backend" in packages  # both fill caches
    if issubclass(cls, _HANDLE_TYPES) or packages & _HANDLE_PACKAGES or is_cffi_library:
        return Kind.HANDLE
    if cls is CellType or (issubclass(cls, _GENERATORS) and cls is not random.SystemRandom):
        return Kind.MUTABLE
    if issubclass(cls, (*_COLLECTIONS, *_BUFFERS, CTYPES)) or cls.__name__ == _CFFI_DATA:
        return Kind.MUTABLE
    return Kind.MUTABLE if is_plain(cls) and (own or not saves_itself(cls) or cls is SimpleNamespace) else Kind.OTHER


def _forget_classes(phase: str, collection: dict[str, int]) -> None:
    """A class in these caches would keep all the globals of its block, long after that has left."""
    if phase == "start" and collection["generation"] == 2:
        is_plain.cache_clear()
        _kind_of_instances.cache_clear()
        for clear in vars(typing)["_cleanups"]:  # of `Optional[cls]` and the like
            clear()


gc.callbacks.append(_forget_classes)


def kind_of(obj: Any, own: Container[str]) -> Kind:
    """`own` has the names of the user's modules."""
    cls: Any = type(obj)
    if cls is Lost:
        return Kind.HANDLE
    if issubclass(cls, ModuleType):
        return Kind.MUTABLE if (obj.__name__ in own or is_loose(obj)) and not is_compiled(obj) else Kind.GLOBAL
    if issubclass(cls, type):
        is_loose_class = (obj.__module__ == "builtins" or obj.__module__ not in sys.modules) and is_plain(obj)
        editable = (obj.__module__ in own or is_loose_class) and not obj.__flags__ & _IMMUTABLE_TYPE
        return Kind.MUTABLE if editable else Kind.GLOBAL if global_name(obj, own) else Kind.HANDLE
    if cls is FunctionType:
        return Kind.GLOBAL if global_name(obj, own) else Kind.MUTABLE
    kind = _kind_of_instances(cls, cls.__module__ in own)
    if kind is Kind.ATOM or cls is tuple:
        return kind
    if kind is Kind.OTHER and (is_wrapper(obj) or is_link_of_slots(obj)):
        kind = Kind.MUTABLE
    return (
        Kind.HANDLE if id(obj) in shared and kind is not Kind.ARRAY else Kind.GLOBAL if global_name(obj, own) else kind
    )


def is_wrapper(obj: Any) -> bool:
    """Whether it is a library's wrapper of the user's function, which `pickle` would name or make anew."""
    cls: Any = type(obj)
    if not is_plain(cls) or type(home := attributes_of(obj).get("__module__")) is not str or not _is_users(home):
        return False
    is_called = callable(obj) or hasattr(cls, "__get__")
    if not is_called or cls.__module__.startswith("typing") or _kind_of_instances(cls, False) is Kind.HANDLE:
        return False  # a marker, a `NewType` or a kernel
    return bool(cls.__reduce__ is not object.__reduce__ or cls.__reduce_ex__ is not object.__reduce_ex__)


def is_loose(module: ModuleType) -> bool:
    """Whether the job has made the module itself, or loaded it by its path, so that no import would find it."""
    if type(module) is not ModuleType or sys.modules.get(module.__name__) is module:
        return False
    file = vars(module).get("__file__")
    return is_blocks_file(file) if isinstance(file, str) else vars(module).get("__spec__") is None


def has_loose_globals(function: FunctionType) -> bool:
    """Whether they belong to no module that an import would find, as after `exec`."""
    space = function.__globals__
    return getattr(sys.modules.get(str(space.get("__name__"))), "__dict__", None) is not space and (
        not isinstance(file := space.get("__file__"), str) or is_blocks_file(file)
    )


def _is_users(module: str) -> bool:
    file = getattr(sys.modules.get(module), "__dict__", {}).get("__file__")
    return is_blocks_file(file) if isinstance(file, str) else module == "__main__"


def is_users_class(cls: type) -> bool:
    return _is_users(cls.__module__)


@lru_cache(maxsize=4096)
def operands(code: CodeType, *operations: str) -> frozenset[str]:
    """Those of these bytecode operations, in the code and in the functions that it defines."""
    found = frozenset(one.argval for one in dis.get_instructions(code) if one.opname in operations)
    return found.union(*(operands(one, *operations) for one in code.co_consts if isinstance(one, CodeType)))


def _globals_in(code: CodeType) -> list[str]:
    return sorted(operands(code, "LOAD_GLOBAL", "STORE_GLOBAL", "LOAD_NAME"))


def can_change(value: Any) -> bool:
    if type(value) in (tuple, frozenset):
        return any(map(can_change, value))
    return type(value) not in SCALARS and not issubclass(type(value), _ATOMS)


def is_compiled(module: ModuleType) -> bool:
    return str(getattr(module, "__dict__", {}).get("__file__")).endswith(".so")


def is_users_compiled_class(cls: type) -> bool:
    return is_users_class(cls) and is_compiled(sys.modules[cls.__module__])


def global_name(obj: Any, own: Container[str]) -> tuple[str, str] | None:
    """The library module that has this very object as a global, and its name there."""
    if obj is vars(builtins):
        return "builtins", "__dict__"
    named = isinstance(obj, type | FunctionType | BuiltinMethodType | np.ufunc) or (callable(obj) and _has_name(obj))
    home = getattr(obj, "__module__", None) if named else type(obj).__module__
    is_data = home == "builtins" and not named and obj is not ... and obj is not NotImplemented  # the job's, if there
    holders = _marker_holders(len(sys.modules)).get(id(obj), ()) if type(obj) is object else ()
    for module in (*holders, "sys") if is_data else (str(home), "sys"):
        if module not in own and (variables := getattr(sys.modules.get(module), "__dict__", None)):
            if _globals.get(module, (0,))[0] != len(variables):
                names = {id(value): name for name, value in variables.items() if name not in ("stdout", "stderr")}
                _globals[module] = len(variables), names  # a stream that the job has put there is its own
            if (name := _globals[module][1].get(id(obj))) and variables.get(name) is obj:
                return None if f"{module}:{name}" in process.current.builtins else (module, name)
    return None


@lru_cache(maxsize=1)
def _marker_holders(module_count: int) -> dict[int, list[str]]:
    """The library modules that have a bare `object()` as a global, by its id. Its class names no module."""
    holders = defaultdict[int, list[str]](list)
    for name, module in sys.modules.copy().items():
        variables = attributes_of(module).copy() if issubclass(type(module), ModuleType) and name[:2] != "__" else {}
        markers = [one for one in variables.values() if type(one) is object]
        if markers and isinstance(file := variables.get("__file__"), str) and not is_blocks_file(file):
            for one in markers:
                holders[id(one)].append(name)
    return holders


def exported_name(function: FunctionType) -> tuple[str, str] | None:
    """As `global_name`, for a closure that one module of a library has made and another offers, as `mpmath.sin`."""
    if not function.__closure__ or _is_users(home := str(function.__globals__.get("__name__"))):
        return None
    if _is_users(str(function.__module__)):  # it wraps a function of the job's
        return None
    module, name = _exported_closures(home.partition(".")[0], len(sys.modules)).get(id(function), ("", ""))
    variables = attributes_of(sys.modules.get(module))
    if variables.get(name) is not function or f"{module}:{name}" in process.current.builtins:
        return None
    setters = (one for one in variables.values() if type(one) is FunctionType and name in one.__code__.co_names)
    return None if any(name in operands(one.__code__, "STORE_GLOBAL") for one in setters) else (module, name)


@lru_cache(maxsize=64)
def _exported_closures(package: str, module_count: int) -> dict[int, tuple[str, str]]:
    modules = [name for name in sys.modules.copy() if name.partition(".")[0] == package and not _is_users(name)]
    return {
        id(one): (module, name)
        for module in sorted(modules, reverse=True)
        for name, one in attributes_of(sys.modules.get(module)).copy().items()
        if type(one) is FunctionType and one.__closure__ and name[0] != "_"
    }


def first_builtin(name: str) -> Any:
    """The builtin of this name as it was before any block ran. Pickles name this function."""
    return process.builtins.get(name)


def replaced_builtin(name: str) -> Any:
    """The same, or None if the name still stands for it."""
    return first if (first := first_builtin(name)) is not vars(builtins).get(name) else None


def _has_name(obj: Any) -> bool:
    cls: Any = type(obj)
    return not is_plain(cls) and hasattr(obj, "__qualname__")


def wraps_others(handle: Any) -> bool:
    """Whether a HANDLE holds objects that must be saved: the function of a callback or a ufunc, or a CSV file."""
    cls = type(handle)
    return issubclass(cls, ctypes._CFuncPtr) or str(cls.__module__).startswith(("_csv", "numba.np.ufunc."))  # type: ignore[attr-defined]


def root_of(view: Array) -> Array:
    """The array that spans all the memory of which this one is a view."""
    base: Any = view
    while (base := getattr(base, "base", None)) is not None:  # `as_strided` puts an object of its own in between
        view = base if isinstance(base, np.ndarray) else view
    return view


def bytes_of(root: Array) -> NDArray[np.uint8]:
    return np.asarray(root).ravel("K").view(np.uint8)


def is_flat(root: Array) -> bool:
    """Whether `bytes_of` is a view of its memory."""
    return bool(root.nbytes) and not root.dtype.hasobject and np.may_share_memory(root, np.asarray(root).ravel("K"))


def view_of(root: Array, offset: int, shape: Any, dtype: Any, strides: Any, writeable: bool, cls: Any) -> Array:
    view: Array = np.ndarray(shape, dtype, bytes_of(root), offset, strides).view(cls)
    if not writeable:  # NumPy may refuse even to set the value that it has
        view.flags.writeable = False
    return view


def is_table_of_objects(obj: Any) -> bool:
    """Whether it is an array of objects or of strings of any length, which owns its memory."""
    return type(obj) is np.ndarray and obj.dtype.hasobject and obj.flags.owndata and obj.flags.forc


def reduce_with_objects(array: Array) -> Any:
    """Keeps the views of a table of objects. For any other array it returns NotImplemented."""
    if not array.size or type(array) is not np.ndarray or not is_table_of_objects(root := root_of(array)):
        return NotImplemented
    if root is not array:
        return _view_of_table, (root, *describe_view(array, root)[:-1])
    made = root.shape, root.dtype, "C" if root.flags.c_contiguous else "F"
    return np.empty, made, (root.__reduce__()[2], root.flags.writeable), None, None, _fill_table


def _view_of_table(root: Array, offset: int, shape: Any, dtype: Any, strides: Any, writeable: bool) -> Array:
    """Pickles name this function and the next. A dtype of strings owns their memory."""
    view: Array = np.ndarray(shape, root.dtype if dtype == root.dtype else dtype, root, offset, strides)
    if not writeable:
        view.flags.writeable = False
    return view


def _fill_table(root: Array, state: Any) -> None:
    """In place, since an object in it may hold a view of it."""
    (saved := np.empty(0)).__setstate__(state[0])
    root[...], root.flags.writeable = saved, state[1]


def has_memory(obj: Any) -> bool:
    """Whether an array can be a view of it."""
    cls = type(obj)
    return issubclass(cls, (np.ndarray, *_BUFFERS)) or (issubclass(cls, np.void) and obj.base is not None)


def owns_buffer(obj: Any) -> bool:
    return issubclass(type(obj), _BUFFERS) or (issubclass(type(obj), CTYPES) and bool(obj._b_needsfree_))


def owner_of(root: Array) -> tuple[Any, ...] | None:
    """The arguments of `view_into`, if the array's memory is that of a bytearray, an `array.array` or ctypes data."""
    owner: Any = root.base.obj if isinstance(root.base, memoryview) else root.base
    if owns_buffer(owner):
        return (
            owner,
            root.shape,
            root.dtype,
            root.ctypes.data - np.frombuffer(owner, np.uint8).ctypes.data,
            root.strides,
        )
    return None


def view_into(owner: Any, shape: Any, dtype: Any, offset: int, strides: Any) -> Array:
    return np.ndarray(shape, dtype, owner, offset, strides)


def describe_view(view: Array, root: Array) -> tuple[Any, ...]:
    """The other arguments of `view_of`."""
    cls = np.ndarray if isinstance(view, np.memmap) and not isinstance(root, np.memmap) else type(view)
    return view.ctypes.data - root.ctypes.data, view.shape, view.dtype, view.strides, view.flags.writeable, cls


def entries(obj: Any) -> dict[Any, Any]:
    """What a MUTABLE object holds. An attribute's label is its name, and an item's is its key or index in a tuple."""
    cls = type(obj)
    if cls is CellType:
        with suppress(ValueError):
            return {"cell_contents": obj.cell_contents}
        return {}
    if cls is FunctionType:
        special = {name: value for name in ("__defaults__", "__kwdefaults__") if (value := getattr(obj, name))}
        space = obj.__globals__ if has_loose_globals(obj) else {}
        used = {GLOBAL + name: space[name] for name in (_globals_in(obj.__code__) if space else ()) if name in space}
        return {**vars(obj), **special, **used}
    if isinstance(obj, ModuleType | type):
        return {name: value for name, value in vars(obj).items() if not _is_bookkeeping(name, value)}
    found: dict[Any, Any] = {}
    if isinstance(obj, dict):
        found = {(key,): value for key, value in built_in_base(cls).items(obj)}
        if isinstance(obj, defaultdict):
            found["default_factory"] = obj.default_factory
    elif isinstance(obj, _COLLECTIONS):
        found = {(index,): value for index, value in enumerate(built_in_base(cls).__iter__(obj))}
    elif isinstance(obj, _GENERATORS):
        found = {(): pickle.dumps(obj.__getstate__())}
        if isinstance(obj, np.random.BitGenerator):
            found[SEED] = obj.seed_seq
    elif isinstance(obj, _MEMORY_FILES):
        found = {(): None if obj.closed else pickle.dumps(obj.__getstate__()[:-1])}  # type: ignore[index]
    elif (data := _c_memory(obj)) is not None and len(data) <= SMALL_BYTES:  # by word, since some may be addresses
        return {(at,): int.from_bytes(data[at : at + 8], sys.byteorder) for at in range(0, len(data), 8)}
    elif data is not None or issubclass(cls, _BUFFERS):
        return {(): bytes(data or obj)}
    elif hasattr(cls, "_numba_type_"):
        return {name: getattr(obj, name) for name in cls._numba_type_.struct}
    for name in copyreg._slotnames(cls):  # type: ignore[attr-defined]
        with suppress(AttributeError):
            found[name] = object.__getattribute__(obj, name)
    return found | attributes_of(obj)


def attributes_of(obj: Any) -> dict[str, Any]:
    """The object's `__dict__`, even if its class overrides `__getattribute__`."""
    return object.__getattribute__(obj, "__dict__") if type(obj).__dictoffset__ else {}


def _c_memory(obj: Any) -> memoryview | None:
    """The memory of C data that ctypes or cffi has allocated. None for any other object."""
    if issubclass(type(obj), CTYPES):
        return memory_at(ctypes.addressof(obj), ctypes.sizeof(obj))
    return memoryview(sys.modules["_cffi_backend"].buffer(obj)) if type(obj).__name__ == _CFFI_DATA else None


def is_c_data(obj: Any) -> bool:
    return _c_memory(obj) is not None


def _is_bookkeeping(name: str, value: Any) -> bool:
    dunder = name[:2] == "__" == name[-2:]
    return name == "_abc_impl" or (dunder and type(value) not in (FunctionType, classmethod, staticmethod))


def _belongs_in_dict(cls: type, label: str) -> bool:
    """Whether `entries` reads it from the `__dict__`. A property of that name would convert the value once more."""
    found = next((vars(base)[label] for base in cls.__mro__ if label in vars(base)), None)
    is_field = isinstance(found, MemberDescriptorType | GetSetDescriptorType) or hasattr(cls, "_numba_type_")
    return bool(cls.__dictoffset__) and not is_field


def assign(obj: Any, old: dict[Any, Any], new: dict[Any, Any]) -> None:
    """Changes the entries of a MUTABLE object from `old` to `new`."""
    base: Any = type if isinstance(obj, type) else object
    for label in old.keys() - new.keys():
        if type(label) is str and label.startswith(GLOBAL):
            obj.__globals__.pop(label.removeprefix(GLOBAL), None)
        elif type(label) is str:
            base.__delattr__(obj, label)
    for label, value in new.items():
        if type(label) is str and (label not in old or old[label] is not value):
            if label.startswith(GLOBAL):
                obj.__globals__[label.removeprefix(GLOBAL)] = value
            elif base is object and (label in attributes_of(obj) or _belongs_in_dict(type(obj), label)):
                attributes_of(obj)[label] = value
            else:
                base.__setattr__(obj, label, value)
    items = {label: value for label, value in new.items() if type(label) is tuple}
    if isinstance(obj, _GENERATORS):
        state = pickle.loads(items[()])
        obj.__setstate__((state[0], items[SEED]) if SEED in items and type(state) is tuple else state)  # type: ignore[union-attr, arg-type]
    elif isinstance(obj, _MEMORY_FILES):
        obj.__setstate__((*pickle.loads(items[()]), None)) if items[()] else obj.close()  # type: ignore[union-attr]
    elif (memory := _c_memory(obj)) is not None:
        data = items.get(()) or b"".join(int(word).to_bytes(8, sys.byteorder) for word in items.values())
        memory[:] = data[: len(memory)]
    elif isinstance(obj, _BUFFERS):
        obj[:] = array.array(obj.typecode, items[()]) if isinstance(obj, array.array) else items[()]
    elif isinstance(obj, dict):
        refill(obj, {label[0]: value for label, value in items.items()})
    elif isinstance(obj, _COLLECTIONS):
        refill(obj, list(items.values()))


def fill(obj: Any, new: dict[Any, Any]) -> None:
    """Gives a new object its entries."""
    vars(obj).update(new) if issubclass(type(obj), np.ndarray | ModuleType) else assign(obj, {}, new)


def refill(collection: Any, items: Any) -> None:
    """It passes over a subclass's methods, which may count, convert or refuse."""
    (base := built_in_base(type(collection))).clear(collection)
    if isinstance(collection, dict):
        for key, value in items.items():
            base.__setitem__(collection, key, value)
    else:
        (base.update if isinstance(collection, set) else base.extend)(collection, items)


def parts(obj: Any) -> list[Any]:
    """What an object holds, other than as entries."""
    if type(obj) is FunctionType:
        return list(obj.__closure__ or ())
    if isinstance(obj, np.ndarray):
        return list(obj.flat) if obj.dtype == object else list(getattr(obj, "__dict__", {}).values())
    if isinstance(obj, np.random.Generator):
        return [obj.bit_generator]
    if isinstance(obj, type):  # the members of an enum are saved by name, so their attributes count as their class's
        members = vars(obj).get("_member_map_", {}).values()
        return [*obj.__bases__, *map(vars, members), *pydantic_models.factories_of(obj)]
    return gc.get_referents(obj)


def code_parts(obj: Any) -> list[Any]:
    """The `parts` of a function or a class, or the methods of a `jitclass` object. No assignment replaces them."""
    cls: Any = type(obj)
    if issubclass(cls, type | FunctionType):
        return parts(obj)
    return list(cls._numba_type_.methods.values()) if hasattr(cls, "_numba_type_") else []


def by_attributes(obj: Any) -> tuple[Any, ...]:
    """The reduction of an object that `has_only_entries`. Pickle's own way trips over `__getattr__` and `append`."""
    if isinstance(obj, _COLLECTIONS):
        most = obj.maxlen if isinstance(obj, deque) else None
        return _new_collection, (type(obj), most), entries(obj), None, None, fill
    return object.__new__, (type(obj),), entries(obj), None, None, fill


def by_shared_attributes(obj: Any, holders: dict[int, Any]) -> tuple[Any, ...] | None:
    """The reduction of an object whose `__dict__` is another's. `holders` has the first one met, by that id."""
    if not is_plain(cls := type(obj)) or not cls.__dictoffset__:  # type: ignore[arg-type]
        return None
    first = holders.setdefault(id(attributes_of(obj)), obj)
    return None if first is obj else (object.__new__, (cls,), first, None, None, _share_attributes)


def _share_attributes(obj: Any, other: Any) -> None:
    """Pickles name this function. `other` is an object, or the dict itself."""
    object.__setattr__(obj, "__dict__", other if isinstance(other, dict) else attributes_of(other))


def _new_collection(cls: Any, most: int | None) -> Any:
    """Pickles name this function."""
    collection = built_in_base(cls).__new__(cls)
    if most is not None:
        deque.__init__(collection, (), most)
    return collection


def _new_bunch(cls: Any) -> Any:
    """A dict that is its own `__dict__`. Pickles name this function."""
    object.__setattr__(bunch := dict.__new__(cls), "__dict__", bunch)
    return bunch


def _takes_other_arguments(cls: Any) -> bool:
    """Whether a subclass of tuple has a `__new__` that `pickle` would call wrongly."""
    maker = next(base for base in cls.__mro__ if "__new__" in vars(base))
    return maker is not built_in_base(cls) is tuple and "_fields" not in vars(maker) and not saves_itself(cls)


def _inherited(cls: Any, name: str) -> Any:
    """The method that the class would have if the user's Python code had not replaced it, or None."""
    for base in (base for base in cls.__mro__ if name in vars(base)):
        if not (isinstance(vars(base)[name], FunctionType | staticmethod) and is_users_class(base)):
            return getattr(base, name)
    return None


def _replaces(cls: Any, *names: str) -> bool:
    return any(_inherited(cls, name) is not getattr(cls, name, None) for name in names)


def _new_as_base(cls: Any, *args: Any) -> Any:
    """Pickles name this function and the next two."""
    return _inherited(cls, "__new__")(cls, *args)


def _call_as_base(cls: Any, *args: Any) -> Any:
    obj, initialize = _new_as_base(cls, *args), _inherited(cls, "__init__")
    if initialize is not object.__init__:
        initialize(obj, *args)
    return obj


def _set_state_and_attributes(obj: Any, saved: tuple[Any, dict[str, Any]]) -> None:
    if saved[0] is not None:
        obj.__setstate__(saved[0])
    attributes_of(obj).update(saved[1])


def _for_subclass(obj: Any, reduced: Any) -> Any:
    """Mends a reduction that the user's class has inherited. That knows only the base's constructor and attributes."""
    cls: Any = type(obj)
    if type(reduced) is not tuple or issubclass(cls, enum.Enum) or _replaces(cls, *_MAKING_METHODS):
        return reduced
    padded: Any = (*reduced, None, None, None, None)
    make, args, state, items, pairs, setter = padded[:6]
    if make is cls and _replaces(cls, "__new__", "__init__"):
        make, args = _call_as_base, (cls, *args)
    elif make is vars(copyreg)["__newobj__"] and _replaces(cls, "__new__"):
        make = _new_as_base
    may_drop_attributes = (state is None or hasattr(cls, "__setstate__")) and type(state) is not dict
    if may_drop_attributes and attributes_of(obj) and not setter and not _replaces(cls, "__getstate__"):
        state, setter = (state, dict(attributes_of(obj))), _set_state_and_attributes
    return make, args, state, items, pairs, setter


def reduce_own(obj: Any) -> Any:
    """As `reduce`, to copy an object of the user's class within the process. Its own way of saving may drop things."""
    return by_attributes(obj) if has_only_entries(type(obj)) and attributes_of(obj) is not obj else reduce(obj)


def reduce_library(obj: Any) -> Any:
    """As `reduce`, to copy a library's object. Its `__setstate__` may join the links that their own way has parted."""
    cls: Any = type(obj)
    if is_plain(cls) and hasattr(cls, "__setstate__") and not saves_itself(cls):
        held = (one for one in entries(obj).values() if has_only_attributes(one) and saves_itself(type(one)))
        if any(is_link(one) or is_link_of_slots(one) for one in held):
            return object.__new__, (cls,), copy.copy(obj.__getstate__())
    if issubclass(cls, dict) and "__wrapped__" in attributes_of(obj) and not saves_itself(cls):
        return by_attributes(obj)  # a decorator, whose `__new__` wants the function
    return reduce(obj)


def is_tree(obj: Any) -> bool:
    """Whether it is one of SciPy's k-d trees, which no method changes."""
    return type(obj).__name__ in ("KDTree", "cKDTree") and type(obj).__module__.startswith("scipy.")


def is_stateless(cls: type) -> bool:
    return cls.__name__ in _STATELESS or str(cls.__module__).startswith("msgspec.")


def _holds_only_objects(obj: Any) -> bool:
    """As Python's own cells, proxies and descriptors do. Its iterators also hold a position."""
    cls: Any = type(obj)
    return (cls.__module__ == "builtins" and not hasattr(cls, "__next__")) or hasattr(cls, "__get__") or is_plain(cls)


def reduce(obj: Any) -> Any:
    """What `pickle` would save for an object, or None if it would refuse."""
    cls: Any = type(obj)
    if (
        cls is not SimpleNamespace
        and is_plain(cls)
        and (_kind_of_instances(cls, False) is Kind.MUTABLE or is_wrapper(obj))
    ):
        return by_attributes(obj)
    if cls is SimpleNamespace:  # pickle's own way copies its `__dict__`, which a variable may hold too
        return cls, (), entries(obj), None, None, fill
    if issubclass(cls, dict) and attributes_of(obj) is obj:
        return _new_bunch, (cls,), None, None, iter(dict.items(obj))
    if not is_plain(cls) and has_only_entries(cls) and not saves_itself(cls):
        return by_attributes(obj)
    if issubclass(cls, tuple) and _takes_other_arguments(cls):
        return tuple.__new__, (cls, (*tuple.__iter__(obj),)), attributes_of(obj) or None
    if issubclass(cls, np.void) and isinstance(obj.base, np.ndarray) and not obj.dtype.hasobject:
        return operator.getitem, (np.asarray(obj).reshape(1), 0)  # a record is a view
    with suppress(Exception):
        if is_tree(obj):  # SciPy saves a copy of the points, which the tree shares with an array
            make, args, (nodes, _, *rest) = obj.__reduce_ex__(4)[:3]
            return make, args, (nodes, obj.data, *rest)
        if reducer := copyreg.dispatch_table.get(cls):
            return reducer(obj)
        reduced = obj.__reduce_ex__(4)
        if not is_users_class(cls):
            return reduced
        return _with_arrays(obj, reduced) if is_by_cython(reduced) else _for_subclass(obj, reduced)
    return None


def is_by_cython(reduced: Any) -> bool:
    """Whether Cython has written the method that gave this reduction, which then has all of the object's fields."""
    return type(reduced) is tuple and getattr(reduced[0], "__name__", "").startswith("__pyx_unpickle_")


def _with_arrays(obj: Any, reduced: Any) -> Any:
    """Cython gives a new object for each typed memory view, which `pickle` refuses. It takes an array back."""
    make, (*head, fields), *state = reduced
    again = obj.__reduce_ex__(4)
    pairs = zip(state[0] if state else fields, again[2] if state else again[1][-1], strict=True)
    fields = tuple(_array_of(one) if one is not other and _is_cython_view(one) else one for one, other in pairs)
    return (make, (*head, None), fields) if state else (make, (*head, fields))


def _array_of(view: Any) -> Any:
    """Only if an array or a buffer of Python's owns its memory. Nothing would tell what else leads to other memory."""
    array, base = np.asarray(view), view.base
    while _is_cython_view(base):
        base = base.base
    if isinstance(base, np.ndarray) and (root := root_of(base)).flags.owndata and array.size and is_flat(root):
        return view_of(root, *describe_view(array, root))
    owner: Any = root_of(base).base if isinstance(base, np.ndarray) else base
    if type(owner) in _BUFFERS and array.size:
        offset = array.ctypes.data - np.frombuffer(owner, np.uint8).ctypes.data
        return view_into(owner, array.shape, array.dtype, offset, array.strides)
    return view


def _is_cython_view(obj: Any) -> bool:
    return hasattr(type(obj), "is_c_contig")


def arrays_viewed_by(obj: Any) -> list[Any]:
    """Through typed memory views, which the collector does not see."""
    reduced: Any = reduce(obj) if getattr(type(obj).__reduce__, "__name__", "") == "__reduce_cython__" else None
    fields = (reduced[1][-1] or reduced[-1]) if is_by_cython(reduced) else ()
    roots = [root_of(one) for one in fields if type(one) is np.ndarray]
    buffers = [one.base for one in roots if type(one.base) in _BUFFERS]
    return [one for one in roots if type(one.base) not in _BUFFERS] + buffers


class _HashingFile:
    def __init__(self) -> None:
        self.hash, self.size = xxh3_128(), 0

    def write(self, data: Any) -> None:
        self.hash.update(data)
        self.size += len(data)


class Fingerprint(pickle.Pickler):
    """A hash of a value's contents. An object that `name_of` names counts only by that, and joins `named`."""

    def __init__(self, value: Any, own: Container[str], name_of: Callable[[Any], str | None] | None = None) -> None:
        self._own, self._value, self._name_of = own, value, name_of
        self.size = 0
        self.savable = True
        self.named: list[Any] = []
        self.has_factors = self.is_too_deep = False
        self.opaque = False  # whether it holds an object that may change without changing the hash
        self.opaque_parts: list[Any] = []  # those objects, if all are known
        super().__init__(file := _HashingFile(), 4)
        try:
            self.dump(value)
        except Exception as error:
            self.savable, self.opaque, self.is_too_deep = False, True, type(error) is RecursionError
            self.opaque_parts.clear()
        self.digest, self.size = file.hash.digest(), self.size + file.size

    def persistent_id(self, obj: Any) -> str | None:
        if self._name_of and obj is not self._value and (name := self._name_of(obj)):
            self.named.append(obj)
            return name
        return None

    def reducer_override(self, obj: Any) -> Any:
        if obj is slice:  # it stands for every object that is described rather than pickled
            return NotImplemented
        cls, kind = type(obj), kind_of(obj, self._own)
        if kind is Kind.ARRAY and not obj.dtype.hasobject:
            self.size += obj.nbytes
            mapped = isinstance(obj, np.memmap)  # one that can be written is like an open file
            start = 0 if obj.flags.writeable else root_of(obj).ctypes.data
            contents = obj.ctypes.data - start if mapped else xxh3_128_digest(bytes_of(obj).data)
            mask = obj.mask if isinstance(obj, np.ma.MaskedArray) else None
            layout = obj.shape if obj.flags.c_contiguous and mask is None else (obj.shape, obj.strides, mask)
            return slice, (str(obj.dtype), layout, contents)
        if cls is not Lost and (kind is Kind.GLOBAL or issubclass(cls, type | FunctionType | ModuleType | CodeType)):
            return slice, (str(getattr(obj, "__qualname__", None) or getattr(obj, "__name__", cls.__name__)),)
        if kind is not Kind.HANDLE and cls is not np.ufunc and (reduced := reduce(obj)):  # no module has this ufunc
            return reduced
        self.savable &= id(obj) in shared
        if kind is Kind.HANDLE:
            return slice, (id(obj),)
        if _is_cython_view(obj):
            return slice, (np.asarray(obj),)
        if cls is GeneratorType:
            inside: Any = obj.gi_frame and obj.gi_frame.f_lasti
        elif hasattr(cls, "hexdigest"):  # a running hash
            inside = obj.digest(16) if obj.digest_size == 0 else obj.digest()
        elif cls.__module__ in self._own or hasattr(cls, "__next__"):  # its fields are in the instance's memory
            inside = ctypes.string_at(id(obj) + object.__basicsize__, cls.__basicsize__ - object.__basicsize__)
        else:
            inside = None
        self.has_factors |= cls.__name__ == "SuperLU"
        is_seen_whole = cls is GeneratorType or hasattr(cls, "hexdigest") or cls.__module__ in self._own
        if not (is_seen_whole or is_stateless(cls) or _holds_only_objects(obj)):
            self.opaque = True
            self.opaque_parts.append(obj)
        return slice, (cls.__name__, inside), gc.get_referents(obj)
