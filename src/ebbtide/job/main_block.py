"""Finds seeds and settings that a script has made for its job in its main block, which blocks do not run.

It reads only the script, and passes whatever is in doubt. So it is not complete, and must not grow to try: see
journal/run-takes-a-class.md.
"""

import ast
import random
import sys
import threading
import traceback
from collections.abc import Iterable, Mapping
from pathlib import Path
from types import BuiltinMethodType, MethodType

import numpy as np

from ebbtide.job.introspection import dictionary_of
from ebbtide.job.loading.parsing import is_main_block, parse

_PLAIN = bool, int, float, complex, str, bytes, type(None)
_SEEDING = "seed", "set_state", "setstate"  # parts of names by which a job may be seeding a generator itself


class MainBlock:
    """The running script's, as far as it has run. It is empty unless the script defines the job's class."""

    def __init__(self, kind: type) -> None:
        file = sys.modules["__main__"].__file__ if kind.__module__ == "__main__" else None
        body = parse(Path(file).read_bytes(), file).body if file else []
        defined = {node.name: node for node in body if isinstance(node, ast.FunctionDef | ast.ClassDef)}
        main = [one for node in body if is_main_block(node) for one in node.body if one.lineno <= _present_line()]
        of_class = _reached([defined[kind.__name__]] if kind.__name__ in defined else [], defined)
        self._job = _reached([one for node in of_class if isinstance(node, ast.FunctionDef) for one in node.body], {})
        self._jobs_parameters = {node.arg for node in of_class if isinstance(node, ast.arg)}
        self._caller = _reached(main, defined) - of_class
        self._at_import = {ast.unparse(node) for node in body if isinstance(node, ast.Expr)}

    def lost_seeds(self) -> list[str]:
        """Names the generators that the main block seeds, and that the job draws from with no seed of its own."""
        used = set(map(_dotted, self._job))
        if any(part in name.lower() for name in used for part in _SEEDING):
            return []
        methods = [one for one in map(_look_up, used) if isinstance(one, MethodType | BuiltinMethodType)]
        calls = [one for one in self._caller if isinstance(one, ast.Call) and ast.unparse(one) not in self._at_import]
        called = [_look_up(_dotted(call.func)) for call in calls if call.args]
        return [
            f"the seed of `{module.__name__}`"
            for module in (random, np.random)
            if any(one is module.seed for one in called) and any(m.__self__ is module.random.__self__ for m in methods)
        ]

    def settings(self) -> list[str]:
        """The dotted names that the main block assigns to, whole or by an item, and that the job only reads."""
        read = set(map(_dotted, self._job)) - _assigned(self._job) - self._jobs_parameters
        attributes = {name.rpartition(".")[2] for name in read if "." in name}
        settings = []
        for name in sorted(_assigned(self._caller) - {""}):
            owner, _, attribute = name.rpartition(".")
            if name in read or (isinstance(_look_up(owner), type) and attribute in attributes):
                settings.append(name)
        return settings


def plain_values(names: Iterable[str]) -> dict[str, str]:
    """The text of each of these names in this process's script, if it holds only numbers and strings."""
    return {name: repr(value) for name in names if _is_plain(value := _look_up(name))}


def _is_plain(value: object, depth: int = 4) -> bool:
    if type(value) is dict:
        return _is_plain([*value, *value.values()], depth)
    if type(value) is list or type(value) is tuple:
        return depth > 0 and all(_is_plain(item, depth - 1) for item in value)
    return type(value) in _PLAIN


def _present_line() -> int:
    """The line of the script's top level that is running, or 0 if none is."""
    script = vars(sys.modules["__main__"])
    stack = traceback.walk_stack(sys._current_frames().get(threading.main_thread().ident or 0))
    return next((line for frame, line in stack if frame.f_globals is script and frame.f_code.co_name == "<module>"), 0)


def _reached(start: Iterable[ast.AST], defined: Mapping[str, ast.AST]) -> set[ast.AST]:
    """All that is within these nodes, and within the definitions that they name, directly or not."""
    found, waiting = set[ast.AST](), list(start)
    while waiting:
        if (node := waiting.pop()) not in found:
            found.add(node)
            waiting += ast.iter_child_nodes(node)
            if isinstance(node, ast.Name) and node.id in defined:
                waiting.append(defined[node.id])
    return found


def _assigned(nodes: Iterable[ast.AST]) -> set[str]:
    return {_dotted(node) for node in nodes if isinstance(getattr(node, "ctx", None), ast.Store)}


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


def _look_up(name: str) -> object:
    """In the script, without running any of its code. `NotImplemented` stands for a missing name."""
    found: object = sys.modules["__main__"]
    for part in name.split("."):
        found = dictionary_of(found).get(part, NotImplemented)
    return found
