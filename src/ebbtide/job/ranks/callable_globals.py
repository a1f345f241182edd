"""Gives each block its own copy of a callable object that is a global of a compiled module, such as an operator.

The copy is swapped and saved as the builtins are. The original stays as it is, and `compiled_modules` watches it.
"""

import gc
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job.ranks import objects
from ebbtide.job.ranks.context import last_imports, process
from ebbtide.job.ranks.keys import Key
from ebbtide.job.ranks.objects import Fingerprint, Kind
from ebbtide.job.ranks.shared_values import SharedValue


class _Original(NamedTuple):
    value: Any
    copies: SharedValue


_originals: dict[str, dict[str, _Original]] = {}  # by module and name


def originals_of(module: ModuleType) -> dict[str, Any]:
    return {name: one.value for name, one in _originals.get(module.__name__, {}).items()}


def find(module: ModuleType, values_of: Callable[[ModuleType], dict[str, Any]]) -> None:
    """Notes those that can be copied whole, and that share nothing with the module's other values."""
    found = _originals[module.__name__] = {}
    for name in [name for name in vars(module) if _is_lone_callable(module, name)]:
        value = vars(module)[name]
        others = [one for key, one in values_of(module).items() if vars(module).get(key) is not value]
        if same := [one for one in found.values() if one.value is value]:
            found[name] = same[0]
        elif _changeable_in([value], module).keys().isdisjoint(_changeable_in(others, module)):
            copies = SharedValue(value, key := Key([], {}), is_repeatable=False, has_opened=False, size=0)
            if copies.keep(key):
                found[name] = _Original(value, copies)


def give_copies() -> None:
    """To the current block, for the modules that it has imported, unless it has them."""
    for module in filter(None, map(sys.modules.get, _originals if process.current.index >= 0 else ())):
        copies: dict[int, Any] = {}  # one may have several names
        for name, original in _originals[module.__name__].items():
            if vars(module).get(name) is original.value:
                last_imports[module.__name__] = module
                process.note_builtin(f"{module.__name__}:{name}")
                if id(original) not in copies:
                    copies[id(original)] = original.copies.take(Key([], {}))
                vars(module)[name] = copies[id(original)]


def _is_lone_callable(module: ModuleType, name: str) -> bool:
    """Whether only the module's globals lead to it. Python may keep a copy of the globals, for the next import."""
    cls: Any = type(value := vars(module)[name])
    if not callable(value) or cls.__module__ != module.__name__:
        return False
    holders = [one for one in gc.get_referrers(value) if type(one) is dict and one.get("__name__") == module.__name__]
    names = sum(one is value for holder in holders for one in holder.values())
    is_alone = sys.getrefcount(value) <= names + 2
    return is_alone and (objects.is_plain(cls) or objects.is_by_cython(objects.reduce(value)))


def _changeable_in(values: list[Any], module: ModuleType) -> dict[int, Any]:
    met = (one for _, one in Fingerprint(values, {module.__name__}).memo.copy().values())
    parts = [objects.root_of(one) if isinstance(one, np.ndarray) else one for one in met if not isinstance(one, type)]
    kinds = Kind.MUTABLE, Kind.ARRAY, Kind.OTHER
    return {id(one): one for one in parts if objects.kind_of(one, {module.__name__}) in kinds}
