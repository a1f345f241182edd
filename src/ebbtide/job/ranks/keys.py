"""The keys under which blocks share work. A `Fingerprint` only notices changes, but a key is exact or there is none."""

import ctypes
import decimal
import itertools
import logging
import marshal
import os
import threading
import weakref
from collections.abc import Mapping, Set
from concurrent.futures import Executor
from functools import cached_property
from types import CellType, CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np
from xxhash import xxh3_128_digest

from ebbtide.job.inputs import Input
from ebbtide.job.numerics import is_sparse
from ebbtide.job.ranks import objects, packages
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.objects import Fingerprint, Kind, operands

FROZEN = "<frozen>"  # the attribute in which a function notes what Numba has frozen; it is no input
_READ_ANY_GLOBAL = frozenset({"eval", "exec", "globals", "__import__", "import_module"})
_READ_ANY_ATTRIBUTE = frozenset({"getattr", "vars", "__dict__"})
# No use of these changes what they do, so each can count by its identity.
_TOOLS: Any = (type(threading.Lock()), type(threading.RLock()), Executor, Input, ctypes._CFuncPtr)  # type: ignore[attr-defined]
_serials: dict[int, int] = {}  # by id, which may pass to another object: the numbers that stand for objects in keys
_count = itertools.count()
_blocks_own: set[int] = set()  # the ids in `objects.shared` that go with their block
unsharing_blocks: set[int] = set()  # for `check`: these get no keys, and so do all their own work


def names_in(code: CodeType) -> set[str]:
    return set(code.co_names).union(*(names_in(one) for one in code.co_consts if isinstance(one, CodeType)))


class Key(Fingerprint):
    """Describes a value with all that its functions can read: their code, closures and the globals that they name.

    `own` has the user's modules. Each block has its own classes, which count as equal only if `same_classes` is set.
    """

    def __init__(self, value: Any, own: Mapping[str, ModuleType], same_classes: bool = False) -> None:
        self.names: set[str] = set()  # that the code uses
        self.packages: set[str] = set()  # of the libraries that it names
        self.globals: dict[str, Any] = {}  # the data that it reads, by qualified name
        self._modules, self._same_classes, self._roots = own, same_classes, set[int]()
        self.tables: list[Any] = []  # the `memos.Memo` of each memoised function
        self._defined, self._loaded = set[str](), set[str]()  # the names of the functions, and of the globals in them
        self.is_blocks_own = False  # it names an object that is likely to go with the current block
        super().__init__([value], own, _by_identity)
        self.is_blocks_own |= not _blocks_own.isdisjoint(map(id, self.named))
        has_frames = any(str(name).startswith("pandas") for name in self.packages)  # whose `eval` reads globals
        own_methods = set() if has_frames else self._defined - self._loaded
        is_exact = self.savable and self.names.isdisjoint(_READ_ANY_GLOBAL - own_methods)
        self.exact = self.digest if is_exact and process.current.index not in unsharing_blocks else None

    def ids(self) -> set[int]:
        """Those of the objects that it describes. An array counts as the array that owns its memory."""
        return {*self.memo.copy(), *self._roots, *map(id, self.named)}

    def described(self) -> dict[int, Any]:
        """The objects that it describes, by number. Under an equal key, each number stands for an equal object."""
        return dict(self.memo.copy().values())

    def reducer_override(self, obj: Any) -> Any:
        if obj is slice:  # it stands for every object that is described rather than pickled
            return NotImplemented
        cls = type(obj)
        if (described := self._describe(obj)) is not None:
            return slice, (cls.__name__,), described  # as a state, so that it may lead back to the object
        self.packages.add(cls.__module__)
        if objects.kind_of(obj, self._own) is not Kind.HANDLE and (reduced := objects.reduce(obj)):
            return reduced
        self.savable = False
        return slice, (None,)

    def _describe(self, obj: Any) -> list[Any] | None:
        cls, kind = type(obj), objects.kind_of(obj, self._own)
        if cls is objects.Lost:
            return None
        if kind is Kind.ARRAY:
            return self._array(obj)
        if is_sparse(obj):  # SciPy notes on a matrix what it has found out about it
            return [cls, {name: one for name, one in vars(obj).items() if not name.startswith("_has_")}]
        if cls is CodeType:
            return [marshal.dumps(obj, 2)]
        if kind is Kind.GLOBAL:
            name = (obj.__name__,) if isinstance(obj, ModuleType) else objects.global_name(obj, self._own)
            if name and not name[0].startswith("ebbtide.job.ranks."):  # which `objects.reduce` brings in
                self.packages.add(name[0])
            return [name]
        if cls is FunctionType:
            return self._memo(obj) if hasattr(obj, "memoized") else self._function(obj)
        if hasattr(cls, "compile") and hasattr(obj, "targetoptions") and hasattr(obj, "py_func"):
            return [repr((obj.targetoptions, obj.locals)), obj.py_func]
        if isinstance(obj, type):
            return self._class(obj, kind)
        if isinstance(obj, ModuleType):
            return [self._read(vars(obj), set(objects.entries(obj)), set(objects.entries(obj)))]
        if cls in (staticmethod, classmethod, property, CellType):
            return objects.parts(obj)
        if cls is cached_property:  # which also holds a lock
            return [obj.func, obj.attrname]
        if isinstance(obj, ctypes.CDLL | logging.Logger):
            self.packages.add(cls.__module__)
            return [obj.name if isinstance(obj, logging.Logger) else obj._name]
        if issubclass(cls, _TOOLS):
            self.packages.add("ctypes" if callable(obj) else cls.__module__)
            return [self._serial_of(obj)]
        return None

    def _serial_of(self, obj: Any) -> int:
        self.is_blocks_own = True
        if id(obj) not in _serials:
            _serials[id(obj)] = next(_count)
            weakref.finalize(obj, _serials.pop, id(obj), None).atexit = False
        return _serials[id(obj)]

    def _array(self, array: Any) -> list[Any]:
        root = objects.root_of(array)
        self._roots.add(id(root))
        attributes = None if isinstance(array, np.memmap) else getattr(array, "__dict__", None)
        if isinstance(root, np.memmap) and root.mode == "r" and root.filename:
            file, offset = os.stat(root.filename), root.offset + array.ctypes.data - root.ctypes.data
            contents: Any = file.st_dev, file.st_ino, file.st_size, file.st_mtime_ns, offset
        elif array.dtype.hasobject:
            contents = np.asarray(array).tolist()
        else:
            contents = xxh3_128_digest(objects.bytes_of(array).data)
        dtype = repr(array.dtype), array.dtype.metadata and dict(array.dtype.metadata)
        return [type(array), dtype, array.shape, array.strides, array.flags.writeable, contents, attributes]

    def _class(self, cls: type, kind: Kind) -> list[Any]:
        self.packages.add(cls.__module__)
        if kind is Kind.MUTABLE and self._same_classes:
            held = {name: one for name, one in objects.entries(cls).items() if not hasattr(type(one), "__set__")}
            properties = {name: one for name, one in vars(cls).items() if type(one) is property}
            members = {name: one.value for name, one in vars(cls).get("_member_map_", {}).items()}
            return [cls.__module__, cls.__qualname__, cls.__bases__, members or held, properties]
        return [self._serial_of(cls)]

    def _memo(self, wrapper: Any) -> list[Any]:
        """The job may have changed a value in its table."""
        cells = dict(zip(wrapper.__code__.co_freevars, wrapper.__closure__, strict=True))
        self.tables.append(cells["table"].cell_contents)
        table = self.tables[-1].memo.items()
        return [wrapper.memoized, [one for one in table if type(one[1]) is not tuple or objects.can_change(one[1])]]

    def _function(self, function: Any) -> list[Any]:
        code, space = function.__code__, function.__globals__
        attributes = {name: one for name, one in objects.entries(function).items() if name != FROZEN}
        if space.get("__name__") not in self._own and not objects.has_loose_globals(function):
            self.packages.add(space["__name__"])
            return [code, function.__closure__, attributes, space["__name__"]]
        names, imported = names_in(code), operands(code, "IMPORT_NAME")
        self.names |= names
        self._defined.add(function.__name__)
        self._loaded |= operands(code, "LOAD_GLOBAL", "LOAD_NAME")
        self.packages |= imported
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            self._note(f"{function.__qualname__}.{name}", objects.entries(cell).get("cell_contents"))
        read = self._read(space, operands(code, "LOAD_GLOBAL", "LOAD_NAME", "STORE_GLOBAL"), names)
        late = [name for name in sorted(self._modules) if imported and not names.isdisjoint((name, *name.split(".")))]
        modules = [self._read(vars(self._modules[name]), names, names) for name in late]
        return [code, function.__closure__, attributes, read, modules]

    def _read(self, space: dict[str, Any], read: Set[str], names: set[str], within: tuple[int, ...] = ()) -> list[Any]:
        """The globals in `read`. Of a module among them, only the attributes in `names` count."""
        found = []
        for name in sorted((read | {"__getattr__"}) & space.keys()) if id(space) not in within else ():
            value = space[name]
            self._note(f"{space.get('__name__')}.{name}", value)
            if issubclass(type(value), ModuleType):
                if objects.kind_of(value, self._own) is Kind.GLOBAL:
                    value = [value, [(one, vars(value)[one]) for one in sorted(names) if self._is_setting(value, one)]]
                elif names.isdisjoint(_READ_ANY_ATTRIBUTE):
                    value = self._read(vars(value), names, names, (*within, id(space)))
            found.append((name, value))
        return found

    def _is_setting(self, library: ModuleType, name: str) -> bool:
        """Whether the job may have put this attribute on the library's module."""
        value = vars(library).get(name)
        if type(value) is FunctionType:
            return value.__module__ in self._own
        return value is not None and objects.kind_of(value, self._own) in (Kind.ATOM, Kind.ARRAY)

    def _note(self, name: str, value: Any) -> None:
        is_code = issubclass(type(value), type | FunctionType | ModuleType) or hasattr(type(value), "compile")
        if not is_code or objects.kind_of(value, self._own) is Kind.GLOBAL:
            self.globals[name] = value


def surroundings() -> str:
    """What any function may read of the current block's settings. Each block has another temporary folder."""
    digits = decimal.getcontext()
    environment = sorted(one for one in os.environb.items() if one[0] != b"TMPDIR")
    return repr(
        (environment, os.getcwd(), digits.prec, digits.rounding, process.current.images.get(packages.REGION) or [])
    )


def _by_identity(obj: Any) -> str | None:
    """A value of `ebbtide.once` never changes, so it need not be hashed."""
    is_shared = id(obj) in objects.shared and type(obj) is not tuple
    return str(_serials.setdefault(id(obj), next(_count))) if is_shared else None


def release_with(context: Context, ids: list[int]) -> None:
    """These are in `objects.shared`, though only this block has them. Those still listed when it goes are freed."""
    _blocks_own.update(ids)
    weakref.finalize(context, release, ids).atexit = False


def release(ids: list[int]) -> None:
    for key in ids:
        _blocks_own.discard(key)
        _serials.pop(key, None)
        objects.shared.pop(key, None)
