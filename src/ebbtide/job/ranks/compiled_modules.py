"""The Python objects and the state of the job's compiled modules.

The blocks of a process share most such modules, so none may change their objects. One that Python makes anew at each
import has a state of its own, which travels with its block.
"""

import abc
import builtins
import copy
import ctypes
import enum
import gc
import os
import re
import sys
import weakref
from collections.abc import Iterator
from types import ModuleType
from typing import Any

from ebbtide.job.api import JobError
from ebbtide.job.ranks import callable_globals, heap, native, symbols
from ebbtide.job.ranks.allocations import Root
from ebbtide.job.ranks.context import Context, process
from ebbtide.job.ranks.heap import Heap, word_at
from ebbtide.job.ranks.module_attributes import replace_members
from ebbtide.job.ranks.objects import Fingerprint, is_compiled

_module_marks: dict[str, tuple[ModuleType, dict[str, bytes]]] = {}
_being_built: set[str] = set()  # the modules that no finished build has had


def has_compiled_modules() -> bool:
    return bool(_module_marks) or "_cffi_backend" in sys.modules


def is_compiled_class(cls: type) -> bool:
    """Whether one of the job's compiled modules defines it or one of its bases."""
    return any(str(getattr(base, "__module__", "")) in _module_marks for base in cls.__mro__)


def watch_module(module: ModuleType, afresh: bool = False) -> None:
    """Python loads a compiled module only once, so the blocks share its globals."""
    if afresh or module.__name__ not in _module_marks:
        _make_tables_private(module)
        if not native.is_scratch(str(module.__file__)):
            callable_globals.find(module, lambda one: _data_of(one) | _inner_values_of(one))
        _module_marks[module.__name__] = module, _marks_of(module) | _inner_marks_of(module)
        _being_built.add(module.__name__)


class _PrivateTable:
    """Stands for a class's dict, list or set. Each block gets a copy, which is kept among its builtins."""

    def __init__(self, name: str, first: Any) -> None:
        self._name, self._first = name, first

    def __get__(self, instance: Any, owner: type) -> Any:
        if process.current.index < 0:
            return self._first
        if self._name not in vars(builtins):
            process.note_builtin(self._name)
            vars(builtins)[self._name] = copy.deepcopy(self._first)
        return vars(builtins)[self._name]


def _make_tables_private(module: ModuleType) -> None:
    """Those that start empty, as a memo does, and that nothing else refers to."""
    for name, cls in list(vars(module).items()):
        if type(cls) in (type, abc.ABCMeta) and cls.__module__ == module.__name__:
            for key in [key for key in vars(cls) if type(vars(cls)[key]) in (dict, list, set) and key[:2] != "__"]:
                if not vars(cls)[key] and sys.getrefcount(vars(cls)[key]) == 2:
                    replace_members(cls, {key: _PrivateTable(f"<{cls.__module__}.{name}.{key}>", vars(cls)[key])})


def note_built() -> None:
    """Every build may set up a module's classes, as long as all do so alike."""
    while _being_built:
        module, marks = _module_marks[_being_built.pop()]
        marks |= _inner_marks_of(module)


def refuse_changed_modules() -> None:
    for module, first in _module_marks.values():
        if not native.is_scratch(name := os.path.basename(str(module.__file__))):
            if symbols.cython_globals.get(name, {}) is None:
                raise JobError(
                    f"the symbols of the Cython module {module.__name__} have been stripped, hiding its variables. "
                    f'Build it with them. If it keeps nothing, say so with `ebbtide.scratch_library("{name}")`'
                )
            for variable, _ in (_marks_of(module) | _inner_marks_of(module)).items() - first.items():
                raise JobError(
                    f"the global {variable} of the compiled module {module.__name__} has changed, but the blocks of a "
                    "worker share it. Keep it on an object, or in a C variable. If no later call depends on it, say "
                    f'so with `ebbtide.scratch_library("{name}")`'
                )


def _marks_of(module: ModuleType) -> dict[str, bytes]:
    return {name: Fingerprint([value], ()).digest for name, value in _data_of(module).items()}


def _data_of(module: ModuleType) -> dict[str, Any]:
    data = {name: value for name, value in vars(module).items() if name[:2] != "__" and not callable(value)}
    data = {name: one for name, one in data.items() if type(one).__module__ != "_cffi_backend"}  # which caches types
    memory = Heap()
    for symbol, address in (symbols.cython_globals.get(os.path.basename(str(module.__file__))) or {}).items():
        if address % 8 == 0 and memory.is_object(word_at(address)):
            data[re.sub(rf"^__pyx_v_.*?{module.__name__.rpartition('.')[2]}_", "", symbol)] = (
                ctypes.py_object.from_address(address).value
            )
    return data


def _inner_marks_of(module: ModuleType) -> dict[str, bytes]:
    return {name: Fingerprint([value], {module.__name__}).digest for name, value in _inner_values_of(module).items()}


def _inner_values_of(module: ModuleType) -> dict[str, Any]:
    """What the module's own classes, functions and callable objects hold."""
    members = (vars(module) | callable_globals.originals_of(module)).items()
    return dict(part for name, one in members if callable(one) for part in _parts_of(name, one, {module.__name__}))


def _parts_of(name: str, member: Any, own: set[str]) -> Iterator[tuple[str, Any]]:
    is_class = issubclass(type(member), type)
    if not is_class and type(member).__module__ in own:
        yield name, member
    elif str(getattr(member, "__module__", "")) not in own:
        return
    elif not is_class:
        yield name, (getattr(member, "__defaults__", None), getattr(member, "__dict__", None))
    elif not issubclass(member, enum.Enum):
        for key, value in dict(vars(member)).items():
            if key[:2] != "__" and key != "_abc_impl" and not hasattr(type(value), "__get__"):
                yield f"{name}.{key}", value


class States:
    """Those of the compiled modules that one block has imported."""

    def __init__(self, context: Context) -> None:
        self.roots: dict[Root, int] = {}
        self._objects: dict[ModuleType, bytes] = {}
        for name, module in context.modules.items():
            is_own = type(module) is ModuleType and is_compiled(module) and not native.is_scratch(str(module.__file__))
            if is_own and (state := native.state_of(module)):
                start, end = state
                self.roots["", f"the state of the module {name}", 0], heap.mapped[start] = start, end - start
                weakref.finalize(module, heap.mapped.pop, start, None).atexit = False
                self._objects[module] = _objects_in_state(module)

    def losses(self) -> dict[str, str]:
        changed = (one.__name__ for one, first in self._objects.items() if _objects_in_state(one) != first)
        return {
            name: f"an object in the state of the module {name} has changed, and cannot be saved" for name in changed
        }


def _objects_in_state(module: ModuleType) -> bytes:
    held = [one for one in gc.get_referents(module) if one is not vars(module) and not callable(one)]
    return Fingerprint(held, ()).digest
