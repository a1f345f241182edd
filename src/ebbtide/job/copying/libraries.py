"""Refuses a run whose blocks miss a setting that the caller has made in an installed package.

A setting cannot be told from a cache by looking at it, but it can by use: a package fills its own caches, and only
reads its settings. So a rank watches each value in which the caller differs from a fresh import. If a hook looks one
up and leaves it as it was, the job is refused by that name. See journal/running-a-job-object.md.
"""

import builtins
import gc
import importlib
import sys
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from contextvars import ContextVar
from enum import Enum
from types import FunctionType, ModuleType
from typing import Any, NamedTuple

from ebbtide.job.fingerprints import is_own

# The way to a dict: a module's name, and then keys. After `ATTRIBUTES`, a key is one of the object's attributes.
Route = tuple[str | None, ...]
ATTRIBUTES = None
Values = dict[Route, dict[str, str]]  # as `_shown` gives them, by key

# Every rank loads these. Their settings are in `settings.py`, since they lie in compiled code.
IN_EVERY_RANK = {*sys.stdlib_module_names, "__main__", "ebbtide", "numpy", "mpi4py", "msgspec", "cloudpickle", "xxhash"}
_PLAIN = frozenset({type(None), bool, float, complex, str, bytes})
_MOST_ITEMS = 64  # of a list that counts as one value


class Difference(NamedTuple):
    route: Route
    key: str
    fresh: str
    callers: str

    @property
    def name(self) -> str:
        return ".".join(filter(None, (*self.route, self.key)))


def installed(modules: Iterable[str]) -> list[str]:
    """Those that are loaded, and belong to such packages."""
    unknown = (name for name in modules if name.partition(".")[0] not in IN_EVERY_RANK)
    return sorted(name for name in unknown if sys.modules.get(name) is not None and not is_own(sys.modules[name]))


def fresh_values(modules: list[str]) -> Values:
    """In a fresh process: all that can be reached through attributes and dicts from any package that these load."""
    for name in modules:
        with suppress(Exception):  # the job may never import it
            importlib.import_module(name)
    waiting = deque[tuple[Route, Any]](((name,), sys.modules[name]) for name in installed(list(sys.modules)))
    found: Values = {}
    seen: set[int] = set()
    while waiting:
        route, holder = waiting.popleft()
        for way, entries in (route, holder), ((*route, ATTRIBUTES), _attributes(holder)):
            for key, value in list(dict.items(entries)) if issubclass(type(entries), dict) else ():
                if type(key) is str and not key.startswith("__") and not issubclass(type(value), ModuleType):
                    found.setdefault(way, {})[key] = _shown(value)
                    if id(value) not in seen and _may_hold_settings(value):
                        seen.add(id(value))
                        waiting.append(((*way, key), value))
    return found


def differences(fresh: Values) -> list[Difference]:
    """In the caller."""
    found = []
    for route, values in fresh.items():
        entries = dict(dict.items(_entries(route)))
        for key in values.keys() & entries.keys():
            if (callers := _shown(entries[key])) != values[key]:
                found.append(Difference(route, key, values[key], callers))
    return sorted(found, key=lambda one: (len(one.route), one.name))


def _may_hold_settings(value: Any) -> bool:
    kind = value if issubclass(type(value), type) else type(value)
    if issubclass(kind, Enum):  # `_shown` looks its name up, which would count as a use
        return False
    package = str(type.__getattribute__(kind, "__module__")).partition(".")[0]
    return issubclass(type(value), dict) or package in ("types", "_thread") or package not in IN_EVERY_RANK


def _attributes(holder: Any) -> dict[str, Any]:
    """The very dict in which Python looks them up."""
    kind: Any = type(holder)
    with suppress(Exception):  # a package's proxy may raise anything
        if type in kind.__mro__:
            return gc.get_referents(type.__getattribute__(holder, "__dict__"))[0]  # type: ignore[no-any-return]
        if type(entries := kind.__getattribute__(holder, "__dict__")) is dict:
            return entries
    return {}


def _entries(route: Route) -> dict[str, Any]:
    """Empty if this process has no such dict."""
    holder: Any = sys.modules
    for key in route:
        holder = _attributes(holder) if key is ATTRIBUTES else issubclass(type(holder), dict) and dict.get(holder, key)
    return holder if issubclass(type(holder), dict) else {}


def _shown(value: Any, depth: int = 2) -> str:
    """Text that is equal in two processes if the values are. It runs none of a package's code."""
    kind = type(value)
    if kind in _PLAIN:
        return repr(value)
    if kind is int:
        return hex(value)  # unlike `repr`, it takes any size
    if kind is FunctionType:
        return f"{value.__code__.co_filename} {value.__code__.co_qualname}"
    if issubclass(kind, type):
        return type.__repr__(value)
    if issubclass(kind, Enum):
        return str(value._name_)
    if kind is ContextVar:
        with suppress(LookupError):
            return _shown(value.get(), depth)
    if kind in (list, tuple, set, frozenset) and depth and len(value) <= _MOST_ITEMS:
        items = [_shown(item, depth - 1) for item in value]
        return str(items if kind in (list, tuple) else sorted(items))
    return type.__repr__(kind)


class _WatchedKey(str):
    """Takes the place of a dict's key, and so is compared with the key of each lookup."""

    is_used = False
    __hash__ = str.__hash__

    def __eq__(self, other: object) -> bool:
        self.is_used = True
        return str.__eq__(self, other)

    def __reduce__(self) -> tuple[Any, ...]:
        return str, (str(self),)


class _Watched:
    def __init__(self, difference: Difference, entries: dict[str, Any]) -> None:
        self.difference, self._entries, self._key = difference, entries, _WatchedKey(difference.key)
        self._put(self._key)
        self.value = self.look()[0]

    def look(self) -> tuple[str, bool]:
        """The value, and whether anything has looked it up since the last call."""
        is_used, value = self._key.is_used, _shown(dict.get(self._entries, self._key))
        self._key.is_used = False
        return value, is_used

    def stop(self) -> None:
        self._put(self.difference.key)

    def _put(self, key: str) -> None:
        """Keeps the dict's order."""
        items = [(key if str.__eq__(key, old) is True else old, value) for old, value in dict.items(self._entries)]
        dict.clear(self._entries)
        dict.update(self._entries, items)


class Watch:
    """In a rank, from before its constructor runs."""

    def __init__(self, found: list[Difference]) -> None:
        self._waiting, self._watched = found, list[_Watched]()
        self._imports_under_way = 0
        self._watch_the_loaded()
        if self._waiting:
            builtins.__import__ = self._then_watching(builtins.__import__)

    def missed(self, keeps_changed: bool = False) -> str | None:
        """Comes after each hook. Names a setting of the caller's for which the hook has used another value.

        With `keeps_changed`, the caller has run the same code, so any value that still differs was changed later.
        """
        for one in list(self._watched):
            value, is_used = one.look()
            if value == one.value and is_used:
                return one.difference.name
            if value != one.value and not (keeps_changed and value != one.difference.callers):
                one.stop()
                self._watched.remove(one)
            one.value = value
        self._watch_the_loaded()
        return None

    def _watch_the_loaded(self) -> None:
        """A value that is not even the fresh import's differs in every process."""
        loaded = [one for one in self._waiting if one.route[0] in sys.modules]
        self._waiting = [one for one in self._waiting if one.route[0] not in sys.modules]
        own = [(one, _entries(one.route)) for one in loaded]
        due = [(one, entries) for one, entries in own if _shown(dict.get(entries, one.key)) == one.fresh]
        self._watched += [_Watched(one, entries) for one, entries in due]
        if due:
            sys._clear_type_cache()

    def _then_watching(self, plain_import: Callable[..., ModuleType]) -> Callable[..., ModuleType]:
        def import_and_watch(*args: Any, **kwargs: Any) -> ModuleType:
            self._imports_under_way, count = self._imports_under_way + 1, len(sys.modules)
            try:
                return plain_import(*args, **kwargs)
            finally:
                self._imports_under_way -= 1
                if not self._imports_under_way and len(sys.modules) != count:
                    self._watch_the_loaded()

        return import_and_watch
