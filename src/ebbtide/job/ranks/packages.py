"""Finds the options that the job has changed in installed packages, such as pandas, so that they move.

A worker's blocks share these. Only plain values count, under names that say that they are options: to carry a flag
that says that a package has started up would keep it from starting up in the next process.
"""

import importlib
import re
import sys
import threading
from collections.abc import Iterator
from contextlib import suppress
from types import ModuleType
from typing import Any

Path = tuple[Any, ...]  # a module's name, and then names and keys

_OPTIONS = re.compile(r"config|option|setting|param|pref|default", re.IGNORECASE)
_BOOKKEEPING = re.compile(r"^__|init|load|ready|count|cache|pid|lock|dirty|warn|backend|thread|dir|path|regist", re.I)
_SCALARS = frozenset({type(None), bool, int, float, complex, str})
_DEPTH, _MOST_ENTRIES = 5, 1000

_scanned: set[str] = set()
_noted: set[tuple[int, str]] = set()  # many modules of a package may name one table
_first: dict[Path, tuple[Any, Any]] = {}  # the holder of each option, and the value that it was first seen with


def is_installed(module: Any) -> bool:
    return "-packages/" in str(_entries(module).get("__file__"))


def note(package: str) -> None:
    """The job has just imported the package, or a part of it."""
    if package in ("ebbtide", "numpy") or not is_installed(sys.modules.get(package)):
        return
    for name in [name for name in sys.modules.copy() if name.partition(".")[0] == package and name not in _scanned]:
        _scanned.add(name)
        if issubclass(type(module := sys.modules.get(name)), ModuleType):
            is_for_options = bool(_OPTIONS.search(name.rpartition(".")[2]))
            for key, value in list(_entries(module).items()):
                is_public = name == package and key[:1] != "_" and str(type(value).__module__).startswith(package)
                if is_for_options or is_public or _OPTIONS.search(key):
                    _note_entry((name, key), module, value)


def _is_plain(value: Any) -> bool:
    return type(value) in _SCALARS or (type(value) in (list, tuple) and _SCALARS.issuperset(map(type, value)))


def _entries(holder: Any) -> dict[Any, Any]:
    if issubclass(type(holder), dict):
        return holder  # type: ignore[no-any-return]
    if issubclass(type(holder), threading.local):
        return vars(holder)  # type: ignore[no-any-return]
    with suppress(AttributeError):  # an ordinary look-up would make a lazy module load
        if type(attributes := object.__getattribute__(holder, "__dict__")) is dict:
            return attributes
    return {}


def _inner(value: Any) -> Iterator[tuple[Any, Any]]:
    cls = type(value)
    is_holder = issubclass(cls, dict | threading.local) or (cls.__dictoffset__ and not callable(value))
    if is_holder and not issubclass(cls, ModuleType) and len(entries := _entries(value)) <= _MOST_ENTRIES:
        yield from ((key, one) for key, one in list(dict.items(entries)) if type(key) is str)


def _note_entry(path: Path, holder: Any, value: Any) -> None:
    if _BOOKKEEPING.search(path[-1]) and not issubclass(type(value), threading.local):
        return
    if _is_plain(value) and (id(holder), path[-1]) not in _noted:
        _noted.add((id(holder), path[-1]))
        _first[path] = holder, list(value) if type(value) is list else value
    elif len(path) <= _DEPTH:
        for key, one in _inner(value):
            _note_entry((*path, key), value, one)


def changes() -> dict[Path, Any]:
    found = {}
    for path, (holder, first) in _first.items():
        if (now := dict.get(_entries(holder), path[-1], first)) is not first and _is_plain(now) and now != first:
            found[path] = list(now) if type(now) is list else now
    return found


def restore(options: dict[Path, Any]) -> None:
    for (module, *keys, last), value in options.items():
        entries = _entries(importlib.import_module(module))
        note(module.partition(".")[0])
        for key in keys:
            entries = _entries(dict.get(entries, key))
        if type(old := dict.get(entries, last)) is list and type(value) is list:
            old[:] = value
        else:
            dict.__setitem__(entries, last, value)
