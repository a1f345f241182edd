"""Finds the places outside the blocks' states that have changed since the job was built.

A survey walks the job object, the user's modules, the blocks' caches and the global generators, and keeps a checksum
for each place. A change proves nothing, since scratch space changes too. It only says that a repeat is worth its cost.
"""

import ctypes
import datetime
import decimal
import enum
import functools
import logging
import os
import random
import re
import sys
import threading
from collections import deque
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import PurePath
from types import BuiltinFunctionType, CodeType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np
import xxhash

from ebbtide.job import numerics
from ebbtide.job.api import Job
from ebbtide.job.callers import is_users_file
from ebbtide.job.engine import Held

Place = tuple[str, ...]  # such as ("self", "stats", "calls") or ("cache", "work")

GENERATORS = "global generator"
NAMED_DEPTH = 3  # anything deeper shares the checksum of the place that holds it
MOST_KEYS = 64  # so does every item of a larger dict
MOST_OBJECTS = 20_000  # in one place. A larger place, like an object that Python cannot see into, counts as opaque
MOST_ARRAY_BYTES = 1 << 20  # so does a larger array that can be written, since reading it would cost too much
SPOT_CHECKS = 256  # the elements that are read of such an array, and of one that is known to change
SETTLING_LOOKS = 3  # a place has settled once it has stayed the same for this many looks, each after a round
_DEEPEST = 40

_ATOMS = frozenset({type(None), type(...), bool, int, float, complex, str, bytes, range, slice})
_INERT = (
    *(np.dtype, np.ufunc, np.generic, PurePath, re.Pattern, enum.Enum, decimal.Decimal, datetime.date, property),
    *(datetime.timedelta, logging.Logger, logging.Handler, type(threading.Lock()), type(threading.RLock())),
)
_INERT_PACKAGES = frozenset({"typing", "__future__", "mpi4py", "numba", "abc", "_abc", "dataclasses"})
_CONTAINERS = (list, tuple, deque, set, frozenset)
_MEMOISED = type(functools.cache(len))
_PYTHON_CLASS = 1 << 9 | 1 << 14  # the type flags of a class that is made at run time and takes part in collection


def _is_users_module(members: Mapping[str, Any]) -> bool:
    file = members.get("__file__")
    return isinstance(file, str) and is_users_file(file)


def _module_name(file: PurePath) -> str:
    return file.parent.name if file.stem == "__init__" else file.stem


def _has_compiled_parts(kind: type) -> bool:
    plain = (object, dict, SimpleNamespace, *_CONTAINERS)
    return any(base not in plain and base.__flags__ & _PYTHON_CLASS != _PYTHON_CLASS for base in kind.__mro__)


class _Walk:
    """One pass over the job's objects. It reads attributes directly, so that it runs none of the job's code."""

    def __init__(self, job: Job, skipped: Collection[Place] = (), changing: Collection[Place] = ()) -> None:
        self.sums: dict[Place, xxhash.xxh3_64] = {}
        self.opaque: set[Place] = set()
        self.arrays: set[Place] = set()
        self.large: set[Place] = set()  # those with an array that is only spot-checked
        self.generators: dict[Place, int] = {}
        self.code: dict[str, set[CodeType]] = {}  # the user's functions, by each name that leads to them
        self._own_modules = {kind.__module__ for kind in type(job).__mro__ if kind not in Job.__mro__}
        self._skipped, self._changing = skipped, changing
        self._seen: dict[int, object] = {}  # holds the objects, so that their ids are not reused
        self._namespaces: set[int] = set()  # the ids of the modules and classes that have been met
        self._pending: deque[tuple[Place, Mapping[str, Any]]] = deque()  # those of them that are still to be walked
        self._counts: dict[Place, int] = {}

    def _is_users(self, module: Mapping[str, Any]) -> bool:
        return module.get("__name__") in self._own_modules or _is_users_module(module)

    def _defined_by_user(self, kind: type) -> bool:
        return self._is_users(getattr(sys.modules.get(kind.__module__), "__dict__", {}))

    def _add(self, place: Place, data: Any) -> None:
        if place not in self.sums:
            self.sums[place] = xxhash.xxh3_64()
        self.sums[place].update(data)

    def visit(self, place: Place, value: Any, depth: int = 0) -> None:
        if place in self._skipped or place in self.opaque:
            return
        count = self._counts[place] = self._counts.get(place, 0) + 1
        kind = type(value)
        if count > MOST_OBJECTS or depth > _DEEPEST:
            self.opaque.add(place)
        elif kind in _ATOMS:
            self._add(place, value if kind is bytes else (hex(value) if kind is int else ascii(value)).encode())
        elif issubclass(kind, np.generic):
            self._add(place, value.tobytes())
        else:
            self._add(place, kind.__name__.encode())
            if id(value) not in self._seen and not issubclass(kind, _INERT):
                self._seen[id(value)] = value
                self._enter(place, value, kind, depth + 1)
            elif kind is property:
                self.visit(place, value.fget, depth + 1)

    def _members(self, place: Place, members: Mapping[Any, Any], depth: int) -> None:
        for name, item in list(members.items()):
            if type(name) is not str or not name.startswith("__"):
                self.visit((*place, str(name)) if len(place) < NAMED_DEPTH else place, item, depth)

    def _items(self, place: Place, items: Iterable[Any], depth: int) -> None:
        for item in items:
            if place in self.opaque:
                return
            self.visit(place, item, depth)

    def _enter(self, place: Place, value: Any, kind: type, depth: int) -> None:
        if issubclass(kind, np.ndarray):
            self._array(place, value, depth)
        elif issubclass(kind, bytearray):
            self.arrays.add(place)
            self._add(place, value)
        elif issubclass(kind, ModuleType):
            self._module(vars(value))
        elif issubclass(kind, type):
            self._class(value)
        elif kind is FunctionType:
            self._function(place, value, depth)
        elif kind in (MethodType, BuiltinFunctionType, staticmethod, classmethod, functools.partial):
            names = ("__self__", "__func__", "func", "args", "keywords")
            self._items(place, (getattr(value, name, None) for name in names), depth)
        elif kind is _MEMOISED:
            self._items(place, (value.cache_info().misses, value.__wrapped__), depth)
        elif (state := _generator_state(value)) is not None:
            self._generator(place, state)
        elif not self._is_library_fixture(value, kind):
            self._instance(place, value, kind, depth)

    def _generator(self, place: Place, state: bytes) -> None:
        self.generators[place] = xxhash.xxh3_64_intdigest(state)
        self._add(place, state)

    def _array(self, place: Place, array: Any, depth: int) -> None:
        array = np.asarray(array)
        self.arrays.add(place)
        if array.dtype.hasobject:
            self._items(place, array.flat, depth)
        elif array.nbytes <= MOST_ARRAY_BYTES and place not in self._changing:
            self._add(place, numerics.array_bytes(array, array.flags.fnc))
        elif array.flags.writeable:
            self.large.update([place] * (array.nbytes > MOST_ARRAY_BYTES))
            self._add(place, array.flat[:: array.size // SPOT_CHECKS | 1].tobytes())

    def _is_new(self, namespace: object) -> bool:
        new = id(namespace) not in self._namespaces
        self._namespaces.add(id(namespace))
        return new

    def _class(self, kind: type) -> None:
        for base in kind.__mro__:
            if self._is_new(base) and self._defined_by_user(base):
                self._pending.append(((base.__name__,), vars(base)))

    def _module(self, members: dict[str, Any]) -> None:
        if self._is_new(members) and self._is_users(members):
            file = PurePath(members.get("__file__") or members["__name__"])
            place = (_module_name(file),)
            if file.suffix == ".so":
                self.opaque.add((*place, str(members["__name__"]).rpartition(".")[2]))
            self._pending.append((place, members))

    def _function(self, place: Place, function: FunctionType, depth: int) -> None:
        if self._is_users(function.__globals__):
            for name in (place[-1], function.__name__):
                self.code.setdefault(name, set()).add(function.__code__)
            self._items(place, (function.__defaults__, function.__kwdefaults__), depth)
            for cell in function.__closure__ or ():
                with suppress(ValueError):  # an empty cell
                    self.visit(place, cell.cell_contents, depth)
            self._members(place, vars(function), depth)
            self._module(function.__globals__)
        self.visit(place, vars(function).get("__wrapped__"), depth)

    def _is_library_fixture(self, value: Any, kind: type) -> bool:
        """Objects such as `np.mgrid`, a jitted function or a `Grid`, which keep nothing that a result depends on."""
        package = str(kind.__module__).partition(".")[0]
        if package in _INERT_PACKAGES or (package == "ebbtide" and not self._defined_by_user(kind)):
            return True
        if value is sys.stdout or value is sys.stderr or kind.__name__.endswith("_descriptor"):
            return True
        return package == "numpy" and callable(value)

    def _instance(self, place: Place, value: Any, kind: type, depth: int) -> None:
        if issubclass(kind, dict):
            if dict.__len__(value) <= MOST_KEYS and all(type(key) is str for key in dict.keys(value)):
                self._members(place, dict(dict.items(value)), depth)
            else:
                self._items(place, [*dict.keys(value), *dict.values(value)][: MOST_OBJECTS + 1], depth)
        elif base := next((base for base in _CONTAINERS if issubclass(kind, base)), None):
            self._items(place, base.__iter__(value), depth)
        elif _has_compiled_parts(kind) or issubclass(kind, ctypes.CDLL):
            self.opaque.add(place)
            return
        if kind.__module__ != "builtins":
            with suppress(AttributeError):
                self._members(place, object.__getattribute__(value, "__dict__"), depth)
            for name, slot in _slots(kind):
                with suppress(AttributeError):
                    self._members(place, {name: slot.__get__(value)}, depth)
            self._class(kind)

    def visit_job(self, job: Job, modules: Iterable[ModuleType]) -> None:
        self.visit(("self",), job)
        self._class(type(job))
        # A module that a hook imports for itself is bound to no global name.
        for module in modules:
            self._module(vars(module))
        while self._pending:
            self._members(*self._pending.popleft(), depth=0)
        for name, draw in (("random", random.random), ("np.random", np.random.rand)):
            self.visit((GENERATORS, name), getattr(draw, "__self__", None))
        for name, state in _numba_generator_states():
            self._generator((GENERATORS, name), state)
        self.visit(("os.environ",), ascii(getattr(os.environ, "_data", None)))


def _slots(kind: type) -> Iterator[tuple[str, Any]]:
    for base in kind.__mro__:
        if "__slots__" in vars(base):
            yield from (item for item in vars(base).items() if type(item[1]).__name__ == "member_descriptor")


def _generator_state(value: Any) -> bytes | None:
    if issubclass(type(value), random.Random):
        return str(hash(random.Random.getstate(value)[1])).encode()
    if issubclass(type(value), np.random.RandomState):
        state = value.get_state(legacy=False)
    elif issubclass(type(value), np.random.Generator):
        state = value.bit_generator.state
    else:
        return None
    parts = (*state["state"].values(), state.get("has_gauss"), state.get("has_uint32"))
    return b"".join(part.tobytes() if isinstance(part, np.ndarray) else str(part).encode() for part in parts)


def _numba_generator_states() -> Iterator[tuple[str, bytes]]:
    """Kernels that Numba has compiled draw from two generators of its own."""
    if helpers := sys.modules.get("numba._helperlib"):
        for name, address in (("random", helpers.rnd_get_py_state_ptr), ("np.random", helpers.rnd_get_np_state_ptr)):
            position, words = helpers.rnd_get_state(address())
            yield f"Numba's {name}", str(hash((position, *words))).encode()


def _users_modules() -> list[ModuleType]:
    modules = (module for module in sys.modules.copy().values() if type(module) is ModuleType)
    return [module for module in modules if _is_users_module(vars(module))]


def namespace_of(job: Job, name: str) -> object:
    """The user's module, or the class of the job, with whose name a place begins; or None."""
    modules = {_module_name(PurePath(str(module.__file__))): module for module in _users_modules()}
    return modules.get(name) or next((kind for kind in type(job).__mro__ if kind.__name__ == name), None)


def generator_states(job: Job, cache: Any) -> dict[Place, int]:
    """A checksum of each random generator that lies outside the state."""
    walk = _Walk(job)
    walk.visit_job(job, _users_modules())
    walk.visit(("cache",), cache)
    return walk.generators


@dataclass(frozen=True)
class Residue:
    """The places outside the blocks' states that have changed, or may have."""

    places: frozenset[Place] = frozenset()
    opaque: frozenset[Place] = frozenset()  # those that cannot be read, or are too large to
    plain: frozenset[Place] = frozenset()  # those that hold no array, such as counters, timers and generators
    shared: frozenset[Place] = frozenset()  # those outside the caches
    by_block: Mapping[int, frozenset[Place]] = field(default_factory=dict)  # those in each block's cache
    settled: frozenset[Place] = frozenset()  # those that have stopped changing: no restored job would show them


class Survey:
    """Remembers how the job and each cache began, and reports the places that have changed since."""

    def __init__(self, job: Job) -> None:
        self.places: set[Place] = set()  # that have changed, or are opaque
        self._job = job
        self._opaque: set[Place] = set()
        self._unreadable: dict[int | None, set[Place]] = {}  # by block, or None for the job. They are not tried again
        self._looks = 0  # that have followed a round
        self._changed_at: dict[Place, int] = {}  # the number of the look that last saw a change
        self._settled: set[Place] = set()
        self._arrays: set[Place] = set()
        self._by_block: dict[int, frozenset[Place]] = {}
        self._code: dict[str, set[CodeType]] = {}
        self._modules, self._module_count = _users_modules(), len(sys.modules)
        self._sums: dict[int | None, dict[Place, int]] = {None: self._checksums(None, job)}

    def residue(self) -> Residue:
        places = frozenset(self.places)
        holding_arrays = {outer for place in self._arrays for outer in _enclosing(place)}
        shared = frozenset(place for place in places if place[0] != "cache")
        plain = places - self._opaque - holding_arrays
        return Residue(places, frozenset(self._opaque), plain, shared, dict(self._by_block), frozenset(self._settled))

    def add_cache(self, block: int, cache: Any) -> None:
        """Called before the block first runs on this worker."""
        self._sums[block] = self._checksums(block, cache)

    def drop_cache(self, block: int) -> None:
        for by_block in (self._sums, self._unreadable, self._by_block):
            by_block.pop(block, None)

    def look(self, held: Mapping[int, Held], after_round: bool = False) -> None:
        """Adds to `places`. `after_round` says that every block has run since the last such look."""
        if len(sys.modules) != self._module_count:
            self._modules, self._module_count = _users_modules(), len(sys.modules)
        roots: dict[int | None, Any] = {block: one.cache for block, one in held.items() if block in self._sums}
        roots[None] = self._job
        unequal: dict[int | None, set[Place]] = {}
        for block, root in roots.items():
            before, now = self._sums[block], self._checksums(block, root)
            self._sums[block] = now
            unequal[block] = {place for place, _ in now.items() ^ before.items()}
        known, by_block, count = self.places.union(*unequal.values()), dict(self._by_block), len(self._changed_at)
        for block, places in unequal.items():
            # A place stands for all that lies within it.
            outermost = {next(filter(known.__contains__, _enclosing(place))) for place in places}
            self._note(block, outermost)
            self._changed_at |= dict.fromkeys(outermost, self._looks)
        if len(self._changed_at) > count or self._by_block != by_block:
            # The arrays that have just begun to change are only spot-checked from now on, which gives other sums.
            self._sums |= {block: self._checksums(block, root) for block, root in roots.items()}
        self._looks += after_round
        self._settled.update(place for place, at in self._changed_at.items() if self._looks - at > SETTLING_LOOKS)

    def _note(self, block: int | None, places: set[Place]) -> None:
        self.places |= places
        if block is not None and places:
            self._by_block[block] = self._by_block.get(block, frozenset()) | places

    def _checksums(self, block: int | None, root: Any) -> dict[Place, int]:
        if root is None:
            return {}
        unreadable = self._unreadable.setdefault(block, set())
        walk = _Walk(self._job, unreadable, self._changed_at if block is None else self._by_block.get(block, ()))
        try:
            walk.visit_job(root, self._modules) if block is None else walk.visit(("cache",), root)
        except Exception:  # a thread of the job changed a container, or an object is not what its class claims
            walk.opaque.add(("self" if block is None else "cache",))
        unreadable |= walk.opaque
        self._opaque |= walk.opaque | walk.large
        self._note(block, walk.opaque | walk.large)
        self._arrays |= walk.arrays
        for name, code in walk.code.items():
            self._code.setdefault(name, set()).update(code)
        return {place: hasher.intdigest() for place, hasher in walk.sums.items() if place not in unreadable}

    def result_may_read(self, places: Collection[Place], closely: bool) -> bool:
        """Whether the `result` hook, or any of the user's functions that it names, names a part of these places.

        With `closely`, naming the cache is not enough: the code has to name the very member that has changed.
        """
        if not places or type(self._job).result is Job.result:
            return False
        names, pending = {"result"}, list(self._code.get("result", ()))
        while pending:
            code = pending.pop()
            pending += (item for item in code.co_consts if isinstance(item, CodeType))
            texts = (item for item in code.co_consts if isinstance(item, str))
            for name in {*code.co_names, *code.co_freevars, *texts} - names:
                names.add(name)
                pending += self._code.get(name, ())
        anything = not names.isdisjoint({"vars", "globals", "__dict__", "getattr"})
        if not names.isdisjoint((*random.__all__, *np.random.__all__, "rvs")):
            names.add(GENERATORS)
        if closely and names.isdisjoint({"values", "items", "asdict"}):
            plain = self.residue().plain
            places = [
                place[1 if place in plain else -1 :] if place[0] == "cache" and place[1:] else place for place in places
            ]
        return any(anything or not names.isdisjoint(place) for place in places)


def _enclosing(place: Place) -> Iterator[Place]:
    """The places that hold this one, from the outermost to itself."""
    return (place[:end] for end in range(1, len(place) + 1))


def describe(places: Iterable[Place]) -> str:
    """Names some places for a person."""
    texts = sorted({f"the global generator of {p[1]}" if p[0] == GENERATORS else ".".join(p) for p in places})
    return ", ".join(texts[:8]) + (f" and {len(texts) - 8} more" if len(texts) > 8 else "")
