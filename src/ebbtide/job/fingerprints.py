"""Hashes Python objects, to tell whether they have changed. It only reads, and runs none of the user's own code.

Nothing is ever rebuilt from a fingerprint. One may miss a change that an installed library hides from `pickle`.
"""

import dis
import functools
import gc
import logging
import marshal
import sys
import types
import warnings
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_128

from ebbtide.job.api import Group, Job
from ebbtide.job.grid import Grid
from ebbtide.job.inputs import Input
from ebbtide.job.loading.user_code import is_users_file

MOST_OBJECTS = 100_000  # which take about 0.1 s
PLAIN = frozenset({type(None), bool, int, float, complex, str, bytes, type(...)})
_HOLDERS = (types.CellType, types.MethodType, types.MappingProxyType, property, classmethod, staticmethod)
_NAMED = (np.ufunc, types.GetSetDescriptorType, types.MemberDescriptorType)
_PICKLING = ("__reduce_ex__", "__reduce__", "__getstate__")
_CLASS_CACHES = ("__slotnames__", "_abc_impl", "__annotations__")


def is_own(module: object) -> bool:
    """Whether this is one of the user's modules. `__main__` is, even if it has no file."""
    attributes = getattr(module, "__dict__", {})  # an ordinary look-up would make a lazy module load
    file = attributes.get("__file__")
    if isinstance(file, str) and file != "<stdin>":
        return is_users_file(file)
    return attributes.get("__name__") == "__main__"


def has_own_code(definition: Any) -> bool:
    """Of a class or a function."""
    return definition.__module__ not in sys.modules or is_own(sys.modules[definition.__module__])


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
    unreadable: list[Any]  # those of them that refuse `pickle`


def fingerprint(root: object, with_globals: bool = False) -> Fingerprint:
    """`with_globals` adds the globals that the user's functions name."""
    return Fingerprint(*walk(root, with_globals, MOST_OBJECTS)[:2])


def walk(root: object, with_globals: bool = False, most_objects: int | None = None) -> Walk:
    hasher, unreadable = xxh3_128(), []
    stack: list[Any] = [root]
    passed: list[Any] = []  # met, but hashed without regard to their identity
    seen: dict[int, tuple[int, Any]] = {}  # holds each object, so that its id is not used again
    with warnings.catch_warnings(action="ignore"):
        while stack and len(seen) != most_objects:
            kind = type(one := stack.pop())
            if kind in PLAIN or (kind in (list, tuple) and PLAIN.issuperset(map(type, one))):
                hasher.update(marshal.dumps(one, 2))  # later versions show which objects are held twice
                passed += [one] * (kind is list)
            elif id(one) in seen:
                hasher.update(b"#%d" % seen[id(one)][0])
            else:
                seen[id(one)] = len(seen), one
                hasher.update(kind.__name__.encode())
                if kind is np.ndarray and not one.dtype.hasobject:
                    hasher.update(f"{one.shape} {one.dtype} {one.flags.fnc}".encode())
                    hasher.update(one.ravel("A").view(np.uint8).data if one.nbytes else b"")
                    passed.append(one.base)
                    continue
                try:
                    stack += len(parts := _parts(one, with_globals)), *parts
                except Exception:  # a library may refuse `pickle` with any error
                    unreadable.append(one)
    return Walk(hasher.digest(), not (unreadable or stack), [one for _, one in seen.values()] + passed, unreadable)


def _parts(one: Any, with_globals: bool) -> list[Any]:
    kind = type(one)
    if kind is dict:
        return [tuple(one), tuple(one.values())]
    if kind in (set, frozenset) and PLAIN.issuperset(map(type, one)):
        return sorted(map(repr, one))  # their order depends on the process's hash seed
    if kind in (list, tuple, set, frozenset, *_HOLDERS):
        return gc.get_referents(one)
    if issubclass(kind, _NAMED):
        return [one.__name__]
    if issubclass(kind, logging.Logger):
        return [one.name]
    if issubclass(kind, Grid | Input):  # their private attributes are caches
        return [item for item in vars(one).items() if not item[0].startswith("_")]
    if issubclass(kind, Group):
        return [getattr(one, "iteration", None), getattr(one, "cache", None)] if with_globals else []
    if issubclass(kind, types.ModuleType):
        return [public_globals(one)] if with_globals and is_own(one) else [vars(one).get("__name__")]
    if issubclass(kind, type):
        if not (has_own_code(one) or Job in one.__mro__[1:]):  # a job that `type()` has made seems to come from `abc`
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
    if hasattr(kind, "cache_info"):  # `lru_cache`, which pickles as its name
        return [one.__wrapped__, None if with_globals else one.cache_info().currsize]
    attributes = dict(getattr(one, "__dict__", {}))
    if "py_func" in attributes:  # a Numba kernel changes as it compiles
        return [attributes["py_func"]]
    if any(has_own_code(base) and name in vars(base) for base in kind.__mro__ for name in _PICKLING):
        return gc.get_referents(one)
    reduced = one.__reduce_ex__(4)
    if isinstance(reduced, tuple):
        reduced = [*reduced[:3], *(items and list(items) for items in reduced[3:5])]
    return [reduced, attributes]  # both what `pickle` sees and what it leaves out


def public_globals(module: types.ModuleType) -> dict[str, Any]:
    return {name: value for name, value in vars(module).copy().items() if not name.startswith("__")}
