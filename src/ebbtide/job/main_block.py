"""Finds seeds and settings that a script has made for its job in its main block, which blocks do not run.

It reads only the script, and passes whatever is in doubt. So it is not complete, and must not grow to try: see
journal/run-takes-a-class.md.
"""

import ast
import pickle
import random
import sys
import threading
import traceback
from collections.abc import Iterable, Mapping
from pathlib import Path
from types import BuiltinMethodType, FrameType, FunctionType, MethodType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job.api import Job
from ebbtide.job.introspection import dictionary_of
from ebbtide.job.loading.parsing import is_main_block, parse

_PLAIN = bool, int, float, complex, str, bytes, type(None)
_SEEDING = "seed", "set_state", "setstate"  # parts of names by which a job may be seeding a generator itself
_CHANGING = "setdefault", "update", "clear", "append", "extend", "insert"  # by which a job may be filling a global


class Setting(NamedTuple):
    """A dotted name in the script, or one item of it."""

    name: str
    keys: tuple[Any, ...] = ()  # the item's key, if it is one


class MainBlock:
    """The running script's, as far as it has run. It is empty unless the script defines the job's class."""

    def __init__(self, kind: type) -> None:
        file = sys.modules["__main__"].__file__ if kind.__module__ == "__main__" else None
        body = parse(Path(file).read_bytes(), file).body if file else []
        defined = {node.name: node for node in body if isinstance(node, ast.FunctionDef | ast.ClassDef)}
        self._frames = _frames()
        main = [one for node in body if is_main_block(node) for one in node.body if self._frames]
        of_class = _reached([defined[kind.__name__]] if kind.__name__ in defined else [], defined)
        self._methods = _used_methods(of_class, defined)
        self._job = _reached([one for method in self._methods for one in method.body], defined)
        self._jobs_locals = {name for node in of_class if (name := _bound_by(node))}
        self._caller = _reached(main, defined, skipped=_not_yet_run(main, defined, self._frames)) - of_class
        self._main = main
        self._defined = defined
        at_import = [node for node in body if not is_main_block(node) and node not in defined.values()]
        self._at_import = {ast.dump(node) for node in _reached(at_import, defined) if isinstance(node, ast.Call)}

    def lost_seeds(self) -> list[str]:
        """Names the generators that the main block has seeded for nothing but the job, which has no seed of its own."""
        used = {name: _look_up(name) for name in map(_dotted, self._job)}
        if any(_may_seed(name, value) for name, value in used.items()):
            return []
        methods = [one for one in used.values() if isinstance(one, MethodType | BuiltinMethodType)]
        calls = [one for one in self._caller if isinstance(one, ast.Call) and ast.dump(one) not in self._at_import]
        called = [_look_up(_dotted(call.func)) for call in calls if call.args]
        return [
            f"the seed of `{module.__name__}`"
            for module in (random, np.random)
            if any(one is module.seed for one in called)
            and any(method.__self__ is module.random.__self__ for method in methods)
            and any(_is_just_seeded(module, number) for number in self._numbers())
        ]

    def settings(self, params: Mapping[str, object]) -> list[Setting]:
        """What the main block assigns to, and the job only reads and does not get as a parameter."""
        changed = _assigned(self._job) | self._jobs_locals | {"", "sys.path"}
        changed |= {_dotted(one.value) for one in self._job if isinstance(one, ast.Attribute) and one.attr in _CHANGING}
        read = {name for name in map(_dotted, self._job) if name not in changed}
        attributes = _attributes(read) - _attributes(changed) - params.keys()
        hooks = [one for method in self._methods if method.name != "__init__" for one in method.body]
        read_by_hooks = set(map(_dotted, _reached(hooks, self._defined)))
        settings = []
        for name in sorted(self._assigned_globals()):
            owner, _, attribute = name.rpartition(".")
            is_passed = name not in read_by_hooks and any(value is _look_up(name) for value in params.values())
            if name in read and not is_passed:
                settings += self._parts_read(name)
            elif isinstance(_look_up(owner), type) and attribute in attributes and owner in read | self._classes():
                settings.append(Setting(name))
        return settings

    def _classes(self) -> set[str]:
        """The script's classes of which the job uses a method."""
        return {name for name, node in self._defined.items() if self._methods.intersection(node.body)}

    def _parts_read(self, name: str) -> list[Setting]:
        """Its items, if the job only ever reads those of constant keys."""
        items = [node for node in self._job if isinstance(node, ast.Subscript)]
        keys = {node.value: node.slice.value for node in items if isinstance(node.slice, ast.Constant)}
        uses = [node for node in self._job if isinstance(node, ast.Name | ast.Attribute) and _dotted(node) == name]
        return [Setting(name, (keys[use],)) for use in uses] if keys.keys() >= {*uses} else [Setting(name)]

    def _assigned_globals(self) -> set[str]:
        """A bare name is the script's only in the main block itself, or where it is declared `global`."""
        inner = ast.comprehension | ast.FunctionDef | ast.Lambda | ast.ClassDef
        own = _reached(self._main, {}, skipped={node for node in self._caller if isinstance(node, inner)})
        declared = {name for node in self._caller if isinstance(node, ast.Global) for name in node.names}
        return _assigned(
            node for node in self._caller if not isinstance(node, ast.Name) or node in own or node.id in declared
        )

    def _numbers(self) -> set[int]:
        """Those in the caller's code and variables that could have been a seed."""
        found: list[object] = [node.value for node in self._caller if isinstance(node, ast.Constant)]
        names = set(map(_dotted, self._caller))
        for frame in self._frames:
            found += [_look_up(name, frame.f_locals) for name in names]
        return {one for one in found if type(one) is int and 0 <= one < 2**32}


def plain_values(settings: Iterable[Setting]) -> dict[Setting, object]:
    """The value of each in this process's script, if it holds only numbers and strings."""
    found = {}
    for setting in settings:
        value: Any = _look_up(setting.name)
        try:
            if _is_plain(value):
                found[setting] = value[setting.keys[0]] if setting.keys else value
        except (LookupError, TypeError):
            found[setting] = None
    return found


def differing(ours: Mapping[Setting, object], imported: Mapping[Setting, object]) -> list[str]:
    """The names of those that a fresh import has another value for. A NaN equals itself here."""
    unequal = [one for one, value in imported.items() if value != ours[one]]
    return sorted({one.name for one in unequal if pickle.dumps(ours[one]) != pickle.dumps(imported[one])})


def _is_plain(value: object, depth: int = 4) -> bool:
    if type(value) is dict:
        return _is_plain([*value, *value.values()], depth)
    if type(value) is list or type(value) is tuple:
        return depth > 0 and all(_is_plain(item, depth - 1) for item in value)
    return type(value) in _PLAIN


def _may_seed(name: str, value: object) -> bool:
    """By its name in the script, its own name, or the names in its code if it is a function."""
    names = [name, *(value.__code__.co_names if isinstance(value, FunctionType) else ())]
    is_seed = value is random.seed or value is np.random.seed
    return is_seed or any(part in one.lower() for one in names for part in _SEEDING)


def _is_just_seeded(module: ModuleType, seed: int) -> bool:
    """Whether its generator has been given this seed, and nothing has been drawn since."""
    if module is random:
        return random.getstate() == random.Random(seed).getstate()
    now, seeded = np.random.get_state(legacy=False), np.random.RandomState(seed).get_state(legacy=False)
    return now["bit_generator"] == "MT19937" and np.array_equal(now["state"]["key"], seeded["state"]["key"])


def _frames() -> list[FrameType]:
    """Those of the script's code that the main thread is in. There are none once its top level has ended."""
    stack = traceback.walk_stack(sys._current_frames().get(threading.main_thread().ident or 0))
    frames = [frame for frame, _ in stack if frame.f_globals is vars(sys.modules["__main__"])]
    return frames if frames and frames[-1].f_code.co_name == "<module>" else []


def _not_yet_run(main: list[ast.stmt], defined: Mapping[str, ast.AST], frames: list[FrameType]) -> set[ast.AST]:
    """The statements below the present line, in the main block and in each function that is running."""
    later = set[ast.AST]()
    for frame in frames:
        name = frame.f_code.co_name
        nodes = _reached(main if name == "<module>" else [defined[name]] if name in defined else [], {})
        later |= {node for node in nodes if isinstance(node, ast.stmt) and node.lineno > frame.f_lineno}
    return later


def _used_methods(of_class: set[ast.AST], defined: Mapping[str, ast.AST]) -> set[ast.FunctionDef]:
    """Those that blocks may call: the hooks, special methods, and any whose name these mention, directly or not."""
    classes = [node for node in of_class if isinstance(node, ast.ClassDef)]
    methods = [one for node in classes for one in node.body if isinstance(one, ast.FunctionDef)]
    used, names = set[ast.FunctionDef](), {*dir(Job), *(one.name for one in methods if one.name.startswith("__"))}
    while more := {method for method in methods if method.name in names} - used:
        used |= more
        names |= {node.attr for node in _reached(more, defined) if isinstance(node, ast.Attribute)}
    return used


def _reached(start: Iterable[ast.AST], defined: Mapping[str, ast.AST], skipped: Iterable[ast.AST] = ()) -> set[ast.AST]:
    """All that is within these nodes, and within the definitions that they name, directly or not."""
    found, waiting, skipped = set[ast.AST](), list(start), set(skipped)
    while waiting:
        if (node := waiting.pop()) not in found and node not in skipped:
            found.add(node)
            waiting += ast.iter_child_nodes(node)
            if isinstance(node, ast.Name) and node.id in defined:
                waiting.append(defined[node.id])
    return found


def _assigned(nodes: Iterable[ast.AST]) -> set[str]:
    return {_dotted(node) for node in nodes if isinstance(getattr(node, "ctx", None), ast.Store)}


def _attributes(names: Iterable[str]) -> set[str]:
    return {name.rpartition(".")[2] for name in names if "." in name}


def _bound_by(node: ast.AST) -> str | None:
    """The name that it binds otherwise than by an assignment."""
    match node:
        case ast.arg(name) | ast.FunctionDef(name) | ast.ExceptHandler(_, name) | ast.MatchAs(_, name):
            return name
        case ast.alias(name, other):
            return other or name
    return None


def _dotted(node: ast.AST) -> str:
    """`a.b` for `a.b` and for `a.b[0]`. Empty for what is no such name."""
    match node:
        case ast.Name(name):
            return name
        case ast.Attribute(owner, name) if start := _dotted(owner):
            return f"{start}.{name}"
        case ast.Subscript(owner):
            return _dotted(owner)
    return ""


def _look_up(name: str, variables: Mapping[str, object] | None = None) -> object:
    """Among these or the script's, without running any of its code. `NotImplemented` stands for a missing name."""
    first, *parts = name.split(".")
    found = (vars(sys.modules["__main__"]) if variables is None else variables).get(first, NotImplemented)
    for part in parts:
        found = dictionary_of(found).get(part, NotImplemented)
    return found
