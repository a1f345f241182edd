"""Hashes Python objects, to tell whether they have changed. It only reads, and runs none of the user's own code.

Nothing is ever rebuilt from a fingerprint. One may miss a change that an installed library hides from `pickle`.
See journal/looking-without-acting.md.
"""

import array
import collections
import dis
import functools
import gc
import logging
import re
import sys
import types
import warnings
import weakref
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from enum import Enum, auto
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_128, xxh3_128_intdigest

from ebbtide.job import piecewise
from ebbtide.job.api import Group, Job
from ebbtide.job.grid import Grid
from ebbtide.job.inputs import Input
from ebbtide.job.introspection import (
    OwnCodeIsNeeded,
    attributes_of,
    compiled_base,
    dictionary_of,
    has_own_code,
    is_own,
    is_standard,
    overrides_in,
    public_globals,
    reduce_without,
)

MOST_OBJECTS = 100_000  # which take about 0.1 s
PLAIN = frozenset({type(None), bool, int, float, complex, str, bytes, type(...)})
_HOLDERS = (types.CellType, types.MethodType, types.MappingProxyType, property, classmethod, staticmethod)
_CONTAINERS = (list, tuple, set, frozenset, dict, collections.deque)
_SEQUENCES = (str, bytes, bytearray, array.array)
_NAMED = (np.ufunc, types.GetSetDescriptorType, types.MemberDescriptorType)
_CLASS_CACHES = ("__slotnames__", "_abc_impl", "__annotations__")
_CACHED_FUNCTION = type(functools.cache(len))


@functools.lru_cache(maxsize=4096)
def _names_in(code: types.CodeType, use: str = "") -> tuple[str, ...]:
    """The names that the code, or code within it, uses in instructions whose own names begin with `use`."""
    own = [one.argval for one in dis.get_instructions(code) if one.opcode in dis.hasname and one.opname.startswith(use)]
    inner = [name for one in code.co_consts if isinstance(one, types.CodeType) for name in _names_in(one, use)]
    return tuple(dict.fromkeys(own + inner))


def _outer_variables(function: types.FunctionType) -> list[Any]:
    """The globals that the function names, and the modules that it may import or look up."""
    code, space = function.__code__, function.__globals__
    names, imported = _names_in(code), {part for name in _names_in(code, "IMPORT_") for part in name.split(".")}
    found: list[Any] = [{name: space.get(name) for name in names}]
    if {"globals", "eval", "exec"}.intersection(_names_in(code, "LOAD_GLOBAL")):
        found.append({name: value for name, value in list(space.items()) if not name.startswith("__")})
    if "" in imported:  # as in `from . import DT`
        imported.update(space.get("__name__", "").split(".")[:-1])
    finds_any = "import_module" in names or "__import__" in names or {"sys", "modules"}.issubset(names)
    for name, module in sorted(sys.modules.copy().items()) if imported or finds_any else ():
        if (finds_any or name.rpartition(".")[2] in imported) and is_own(module):
            found.append(module)
    # A package's module counts by its name alone, whether or not it is loaded yet.
    packages = [name for name in _names_in(code, "IMPORT_NAME") if not is_own(sys.modules.get(name))]
    return [*found, *map(types.ModuleType, packages)]


class Fingerprint(NamedTuple):
    digest: bytes
    is_whole: bool  # false if a part could not be read, such as an open file, or if there were too many


class Walk(NamedTuple):
    digest: bytes
    is_whole: bool
    objects: list[Any]  # all that were met, but for plain values
    unreadable: list[Any]  # those of them that refuse `pickle`, or that only the user's code could read


class Look(Enum):
    """Who wants to know."""

    FOR_A_CALL = auto()  # `once` or `shared`, at a point that the job has chosen. Packages pickle their own objects.
    FOR_A_CHECKPOINT = auto()  # at any boundary, so even a package's Python class is read only by its attributes


class _Way(Enum):
    """How the instances of a class are read."""

    ATTRIBUTES = auto()
    REFERENTS = auto()  # as the garbage collector finds them
    NUMBER = auto()
    PICKLE = auto()
    GUARDED_PICKLE = auto()  # which ends if it calls one of the user's overrides
    NONE = auto()


class _Unreadable(Exception):
    pass


def fingerprint(root: object, with_globals: bool = False, look: Look = Look.FOR_A_CALL) -> Fingerprint:
    """`with_globals` adds the globals that the user's functions name."""
    return Fingerprint(*walk(root, with_globals, MOST_OBJECTS, look)[:2])


def walk(
    root: object, with_globals: bool = False, most_objects: int | None = None, look: Look = Look.FOR_A_CALL
) -> Walk:
    hasher, unreadable, reader = xxh3_128(), [], _Reader(with_globals, look)
    stack: list[Any] = [root]
    passed: list[Any] = []  # met, but hashed without regard to their identity
    seen: dict[int, tuple[int, Any]] = {}  # holds each object, so that its id is not used again
    with _without_warnings():
        while stack and len(seen) != most_objects:
            kind = type(one := stack.pop())
            if kind in PLAIN and kind is not str and kind is not bytes:
                hasher.update(piecewise.marshalled(one))
            elif kind in PLAIN or (kind in (list, tuple) and PLAIN.issuperset(map(type, one))):
                for piece in piecewise.pieces_of_plain(one):
                    hasher.update(piece)
                passed += [one] * (kind is list)
            elif id(one) in seen:
                hasher.update(b"#%d" % seen[id(one)][0])
            else:
                seen[id(one)] = len(seen), one
                hasher.update(kind.__name__.encode())
                if kind is np.ndarray:
                    passed.append(one.base)
                try:
                    stack += len(parts := reader.parts(one)), *parts
                except (Exception, OwnCodeIsNeeded):  # a library may refuse `pickle` with any error
                    unreadable.append(one)
    return Walk(hasher.digest(), not (unreadable or stack), [one for _, one in seen.values()] + passed, unreadable)


@contextmanager
def _without_warnings() -> Iterator[None]:
    """`catch_warnings` would also make Python forget which warnings it has shown, and so repeat the job's."""
    filters: Any = warnings.filters
    filters.insert(0, ignoring := ("ignore", None, Warning, None, 0))
    try:
        yield
    finally:
        with suppress(ValueError):  # another thread has reset them
            filters.remove(ignoring)


def _digest(pieces: Iterable[Any]) -> bytes:
    hasher = xxh3_128()
    for piece in pieces:
        hasher.update(piece)
    return hasher.digest()


class _Reader:
    """Takes objects apart, for one walk."""

    def __init__(self, with_globals: bool, look: Look) -> None:
        self._with_globals, self._look = with_globals, look
        self._ways: dict[int, _Way] = {}  # by the id of the class

    def parts(self, one: Any) -> list[Any]:
        kind, with_globals = type(one), self._with_globals
        if kind is dict:
            return [tuple(one), tuple(one.values())]
        if kind in (set, frozenset) and PLAIN.issuperset(map(type, one)):  # their order depends on the hash seed
            return [sum(map(xxh3_128_intdigest, map(piecewise.marshalled, one)))]
        if kind in (list, tuple, set, frozenset, *_HOLDERS):
            return gc.get_referents(one)
        if issubclass(kind, np.ndarray):
            return self._parts_of_array(one)
        if issubclass(kind, _SEQUENCES):
            builtin = next(base for base in _SEQUENCES if issubclass(kind, base))
            return [_digest(piecewise.pieces_of_sequence(one, builtin)), kind, attributes_of(one)]
        if issubclass(kind, _NAMED):
            return [one.__name__]
        if kind is re.Pattern:  # which only `copyreg` can pickle
            return [one.pattern, one.flags]
        if issubclass(kind, logging.Logger):
            return [dictionary_of(one).get("name")]
        if issubclass(kind, Grid | Input):  # their private attributes are caches
            return [item for item in dictionary_of(one).items() if not item[0].startswith("_")]
        if issubclass(kind, Group):
            return [getattr(one, "iteration", None), getattr(one, "cache", None)] if with_globals else []
        if issubclass(kind, types.ModuleType):
            return [public_globals(one) if with_globals and is_own(one) else dictionary_of(one).get("__name__")]
        if issubclass(kind, type):
            if not (has_own_code(one) or Job in one.__mro__[1:]):  # a job from `type()` seems to come from `abc`
                return [one.__qualname__]
            members = {name: member for name, member in vars(one).items() if name not in _CLASS_CACHES}
            return [one.__qualname__, members, one.__bases__]
        if kind is types.CodeType:
            return [one.co_code, one.co_consts, one.co_names]
        if kind is types.FunctionType:
            if not has_own_code(one):
                return [one.__qualname__, one.__closure__]  # a decorator's closure may hold the user's function
            used = _outer_variables(one) if with_globals else None
            return [one.__code__, one.__defaults__, one.__kwdefaults__, one.__closure__, vars(one), used]
        if kind is functools.cached_property:  # up to Python 3.11 it holds a lock
            return [one.func]
        if kind is _CACHED_FUNCTION:  # which pickles as its name
            return [one.__wrapped__, None if with_globals else one.cache_info().currsize]
        if kind in weakref.ProxyTypes:  # which would pass `pickle` on to its object
            return [one.__sizeof__.__self__]
        return self._parts_of_instance(one)

    def _parts_of_array(self, one: Any) -> list[Any]:
        kind, whole = type(one), np.ndarray.view(one, np.ndarray)
        attributes = [] if kind is np.ndarray else [kind, attributes_of(one)]
        if issubclass(kind, np.memmap) and dictionary_of(one).get("_mmap") is not None:
            raise _Unreadable  # like any open file
        form, cells = f"{whole.shape} {whole.dtype} {whole.flags.fnc}", piecewise.without_repeats(whole)
        if self._look is Look.FOR_A_CHECKPOINT and piecewise.is_in_a_read_only_map(whole):
            return [form, whole.ctypes.data, whole.strides, *attributes]  # only a file can have changed
        if not whole.dtype.hasobject:
            return [form, _digest(piecewise.pieces_of_array(cells)), *attributes]
        if piecewise.overlaps_itself(cells):
            raise _Unreadable
        return [form, cells.tolist(), *attributes]

    def _parts_of_instance(self, one: Any) -> list[Any]:
        kind: Any = type(one)
        if "py_func" in (dictionary := dictionary_of(one)):  # a Numba kernel changes as it compiles
            return [dictionary["py_func"]]
        if id(kind) not in self._ways:
            self._ways[id(kind)] = self._way_for(kind)
        match self._ways[id(kind)]:
            case _Way.ATTRIBUTES:
                return [kind, attributes_of(one)]
            case _Way.REFERENTS:  # a dictionary does not count texts among them, nor a queue its limit
                keys = tuple(dict.keys(one)) if issubclass(kind, dict) else None
                limit = vars(collections.deque)["maxlen"].__get__(one) if issubclass(kind, collections.deque) else None
                return [kind, keys, limit, dictionary, tuple(gc.get_referents(one))]
            case _Way.NUMBER:
                return [vars(compiled_base(kind))["__getnewargs__"](one), kind, attributes_of(one)]
            case _Way.PICKLE:  # both what `pickle` sees and what it leaves out. Its iterators are read, not run.
                return [kind.__reduce_ex__(one, 4), dictionary]
            case _Way.GUARDED_PICKLE:
                return [reduce_without(overrides_in(kind), one), kind, attributes_of(one)]
        raise _Unreadable

    def _way_for(self, kind: type) -> _Way:
        base = compiled_base(kind)
        if issubclass(kind, _CONTAINERS) and is_standard(base):  # whose pickling would call `__iter__` or `items`
            return _Way.REFERENTS
        if base in (int, float, complex):
            return _Way.NUMBER
        may_run_own_code = bool(overrides_in(kind))
        is_for_a_call = self._look is Look.FOR_A_CALL
        if base is not object:  # nothing but its own pickling can read what a compiled class holds
            is_own_extension = is_own(sys.modules.get(base.__module__))
            if is_own_extension and not is_for_a_call:
                return _Way.NONE
            return _Way.GUARDED_PICKLE if may_run_own_code else _Way.PICKLE
        foreign = [one for one in kind.__mro__[:-1] if not has_own_code(one)]
        may_ask = is_for_a_call or all(map(is_standard, foreign))
        return _Way.PICKLE if foreign and may_ask and not may_run_own_code else _Way.ATTRIBUTES
