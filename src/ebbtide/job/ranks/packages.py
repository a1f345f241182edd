"""Finds the options that the job has changed in installed packages, such as pandas, so that they move.

Only plain values count, under names that say that they are options: to carry a flag that says that a package has
started up would keep it from starting up in the next process. Each block has its own values in a table of which the
job's code sets an option by name. Blocks share the others, which a package may set only once, for itself.
"""

import dis
import importlib
import itertools
import marshal
import re
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from types import CodeType, FunctionType, ModuleType
from typing import Any

from ebbtide.job.loading.package_state import OPTIONS
from ebbtide.job.loading.small_packages import is_blocks_file
from ebbtide.job.ranks import objects, package_generators
from ebbtide.job.ranks.context import Region, process

Path = tuple[Any, ...]  # a module's name, and then names and keys

REGION = "the options of installed packages"
_BOOKKEEPING = re.compile(
    r"^__|init|load|ready|count|cache|pid|lock|dirty|warn|backend|thread|dir(?!ection)|path|regist", re.I
)
_SETTERS = re.compile(r"^(set|use|enable|disable)_|^rc|option|config|setting|^update$|^setattr$", re.IGNORECASE)
_SCALARS = frozenset({type(None), bool, int, float, complex, str})
_DEPTH, _MOST_ENTRIES = 5, 1000

_scanned: set[str] = set()
_noted: set[tuple[int, str]] = set()  # many modules of a package may name one table
_first: dict[Path, tuple[Any, Any]] = {}  # the holder of each option, and the value that it was first seen with
_lists: dict[Path, list[Any]] = {}  # the list that each such option was first seen with
_list_holders: dict[int, list[Path]] = {}  # by its id. A table of options may share its lists with one of defaults
_read_code: set[CodeType] = set()
_named: set[str] = set()  # what the job's code may set
_used: set[str] = set()  # all the names in the job's code
_public: dict[int, set[str]] = {}  # by id: the methods of each object that a package offers, such as `mpmath.mp`
_swapped: dict[Path, tuple[Any, Any]] = {}  # the part of `_first` that each block has to itself


class _Options(Region):
    """Its image has those of the swapped options that differ from their first values."""

    def read(self) -> list[bytes]:
        return [marshal.dumps(changed, 2)] if (changed := changes(_swapped)) else []

    def write(self, image: list[bytes]) -> None:
        wanted = marshal.loads(image[0]) if image else {}
        paths = changes(_swapped).keys() | (wanted.keys() & _swapped.keys())
        for path in (values := {path: wanted.get(path, _swapped[path][1]) for path in paths}):
            _set(_entries(_swapped[path][0]), path, values)


def _names_set_by(code: CodeType) -> Iterator[str]:
    """The attributes that it assigns, and all its words if it names anything like a function that sets options."""
    for before, one in itertools.pairwise(dis.get_instructions(code)):
        if one.opname == "STORE_ATTR" and before.argval != "self":
            yield one.argval
    if setters := [name for name in code.co_names if _SETTERS.search(name)]:
        constants = [part for one in code.co_consts for part in (one if type(one) is tuple else (one,))]
        texts = [one for one in constants if type(one) is str]
        yield from (*texts, *(text.rpartition(".")[2] for text in texts), *(one.partition("_")[2] for one in setters))
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _names_set_by(inner)


def note_code(code: CodeType) -> None:
    """The job is running this code of its own, or may."""
    if code not in _read_code:
        _read_code.add(code)
        _named.update(name.strip("_").lower() for name in _names_set_by(code) if name)
        _used.update(objects.operands(code, "LOAD_ATTR", "LOAD_METHOD", "LOAD_GLOBAL", "LOAD_NAME", "IMPORT_FROM"))
        _swap_named()


def _swap_named() -> None:
    holders = {id(holder) for path, (holder, _) in _first.items() if path[-1].strip("_").lower() in _named}
    holders.update(key for key, methods in _public.items() if not _used.isdisjoint(methods))
    named = [path for path, one in _first.items() if id(one[0]) in holders]
    found = {path: _first[path] for one in named for path in _tied_to(one) if path not in _swapped}
    _swapped.update(
        {path: (holder, _copy(dict.get(_entries(holder), path[-1]))) for path, (holder, _) in found.items()}
    )
    if _swapped and REGION not in process.regions:
        options = _Options(REGION, [memoryview(b"")], lambda: options.write([]))
        process.add(options)


@contextmanager
def importing(name: str) -> Iterator[None]:
    """What an installed package sets as it is imported is set for all blocks, since only one of them imports it."""
    before = changes(_swapped)
    yield
    if is_installed(sys.modules.get(name)):
        _swapped.update(
            {at: (_swapped[at][0], one) for at, one in changes(_swapped).items() if before.get(at, ...) != one}
        )


def is_installed(module: Any) -> bool:
    return "-packages/" in (file := str(_entries(module).get("__file__"))) and not is_blocks_file(file)


def note(package: str) -> None:
    """The job has just imported the package, or a part of it."""
    if package in ("ebbtide", "numpy") or not is_installed(sys.modules.get(package)):
        return
    known = len(_first)
    for name in [name for name in sys.modules.copy() if name.partition(".")[0] == package and name not in _scanned]:
        _scanned.add(name)
        if issubclass(type(module := sys.modules.get(name)), ModuleType):
            package_generators.note(module, dict(_entries(module)))
            is_for_options = bool(OPTIONS.search(name.rpartition(".")[2]))
            for key, value in list(_entries(module).items()):
                is_public = name == package and key[:1] != "_" and str(type(value).__module__).startswith(package)
                if is_public and not callable(value) and id(value) not in _public:
                    _public[id(value)] = _methods_of(type(value), package)
                if is_for_options or is_public or OPTIONS.search(key):
                    _note_entry((name, key), module, value)
    if len(_first) != known:
        _swap_named()


def _methods_of(cls: type, package: str) -> set[str]:
    bases = [base for base in cls.__mro__ if str(base.__module__).startswith(package)]
    return {name for base in bases for name, one in vars(base).items() if type(one) is FunctionType and name[0] != "_"}


def _is_plain(value: Any) -> bool:
    return type(value) in _SCALARS or (type(value) in (list, tuple) and _SCALARS.issuperset(map(type, value)))


def _copy(value: Any) -> Any:
    return list(value) if type(value) is list else value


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
        _first[path] = holder, _copy(value)
        if type(value) is list:
            _lists[path] = value
            _list_holders.setdefault(id(value), []).append(path)
    elif len(path) <= _DEPTH:
        for key, one in _inner(value):
            _note_entry((*path, key), value, one)


def changes(options: dict[Path, tuple[Any, Any]] = _first) -> dict[Path, Any]:
    found = {}
    for path, (holder, first) in options.items():
        if (now := dict.get(_entries(holder), path[-1], first)) is not first and _is_plain(now) and now != first:
            found[path] = _copy(now)
    return found


def restore(options: dict[Path, Any]) -> None:
    for module, *keys, last in options:
        entries = _entries(importlib.import_module(module))
        note(module.partition(".")[0])
        for key in keys:
            entries = _entries(dict.get(entries, key))
        _set(entries, (module, *keys, last), options)


def _tied_to(path: Path) -> list[Path]:
    """This option, and those that began with the same list."""
    return _list_holders[id(_lists[path])] if path in _lists else [path]


def _set(entries: dict[Any, Any], path: Path, values: dict[Path, Any]) -> None:
    """A list is written in place, unless another option holds it and is not to get the same value."""
    old, value = dict.get(entries, path[-1]), values[path]
    holders = (one for one in _list_holders.get(id(old), ()) if dict.get(_entries(_first[one][0]), one[-1]) is old)
    if type(old) is list and type(value) is list and all(values.get(one) == value for one in holders):
        old[:] = value
    else:
        dict.__setitem__(entries, path[-1], _copy(value))
