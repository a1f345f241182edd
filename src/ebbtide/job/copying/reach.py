"""Finds what the caller may have touched on its way to `ebbtide.run`, in code that no rank repeats.

That is a main block, a notebook's cells, the functions that are under way, and the modules that only the caller has
imported. Code can touch whatever it names, and may have called any of the user's functions among that.
"""

import dis
import functools
import gc
import inspect
import re
import sys
import threading
import traceback
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Mapping
from contextlib import suppress
from pathlib import Path
from types import CellType, CodeType, FrameType, FunctionType, MethodType, ModuleType, SimpleNamespace
from typing import Any

from ebbtide.job.api import Job
from ebbtide.job.fingerprints import PLAIN, has_own_code, is_own

_REPEATED = {"__init__", "setup", "step", "result"}  # a job's constructor, and the hooks, which need a block
_RUN_TEXT = {"exec", "eval", "get_ipython"}  # the last, for a line such as `%time solve()`
_CONTAINERS = dict, list, tuple, set, frozenset, SimpleNamespace
_WRAPPERS = CellType, MethodType, functools.partial, property, classmethod, staticmethod
_first_runs: dict[CodeType, int] = {}  # where a script first called `run`. A rank's import of it ends there.


class Reach:
    """`repeated` has the names of the modules that a rank imports.

    `given` has the code of the functions that the job object holds. The caller names each once to pass it on.
    """

    def __init__(self, repeated: Collection[str], given: Collection[CodeType]) -> None:
        self.names = Counter[str]()  # of variables and attributes, and all strings
        self.members: set[str] = set()  # those names that may be of something in a package
        self.patches: set[tuple[str, str]] = set()  # a module, and an attribute of it that is assigned
        self.objects: dict[int, Any] = {}
        self._imported, self._given = set(repeated), given
        self._scopes: dict[int, Mapping[str, Any]] = {}  # their members count once they are named
        self._waiting: list[Any] = []
        innermost = inspect.currentframe(), sys._current_frames().get(threading.main_thread().ident or 0)
        for frame in reversed({frame: None for first in innermost for frame, _ in traceback.walk_stack(first)}):
            self._add_frame(frame, repeated)
        if hasattr(sys, "ps1"):
            self._add_earlier_input(vars(sys.modules["__main__"]))
        while self._find_more():
            while self._waiting:
                if type(one := self._waiting.pop()) not in PLAIN and id(one) not in self.objects:
                    self.objects[id(one)] = one
                    self._waiting += self._enter(one)

    def _find_more(self) -> bool:
        for scope in self._scopes.values():
            for name in self.names.keys() & scope.keys():
                is_given = type(one := scope[name]) is FunctionType and one.__code__ in self._given
                if type(one) not in PLAIN and id(one) not in self.objects and self.names[name] > is_given:
                    self._waiting.append(one)
        return bool(self._waiting)

    def _add_frame(self, frame: FrameType, repeated: Collection[str]) -> None:
        if not is_own(sys.modules.get(name := frame.f_globals.get("__name__", ""))):
            return
        code = frame.f_code
        start, end = 0, _loop_round(code, frame.f_lasti)[1]
        if code.co_name == "<module>":
            self._imported.add(name)
            if name in repeated:
                start = _loop_round(code, _first_runs[code])[0] if code in _first_runs else end
                start = min([start, *(one.offset for one in _instructions(code) if one.argval == "__main__")])
            _first_runs.setdefault(code, frame.f_lasti)
        self._add_import(name)
        self._add_code(code, frame.f_globals, range(start, end + 1))
        # Before Python 3.13 this refills the dict that `locals()` returns, which would keep the values alive.
        if code.co_flags & inspect.CO_OPTIMIZED and not {"locals", "vars"} & {*code.co_names}:
            self._scopes[id(frame)] = dict(variables := frame.f_locals)
            if type(variables) is dict:
                variables.clear()

    def _add_earlier_input(self, scope: dict[str, Any]) -> None:
        """IPython keeps its cells in `In`. Of Python's own prompt there are only lines, so all their words count."""
        if "get_ipython" in scope:
            for cell in scope.get("In", ()):
                self._add_source(cell, scope)
        else:
            self.names.update([*scope, *scope])
            if lines := sys.modules.get("readline"):
                for number in range(lines.get_current_history_length()):
                    self._add_words(lines.get_history_item(number + 1) or "")

    def _add_words(self, text: str) -> None:
        self.names.update(words := re.findall(r"\w+", text))
        self.members.update(words)

    def _add_source(self, source: str | bytes, scope: dict[str, Any]) -> None:
        try:
            self._add_code(_compiled(source), scope)
        except (SyntaxError, ValueError):  # as with a notebook's `await`
            self._add_words(str(source))

    def _add_import(self, name: str) -> None:
        if name and name not in self._imported:
            self._imported.add(name)
            self._add_import(name.rpartition(".")[0])
            if is_own(module := sys.modules.get(name)) and (file := vars(module).get("__file__", "")).endswith(".py"):
                with suppress(OSError):
                    self._add_source(Path(file).read_bytes(), vars(module))

    def _add_code(self, code: CodeType, scope: dict[str, Any], offsets: range = range(sys.maxsize)) -> None:
        self._scopes[id(scope)] = scope
        in_function, modules = code.co_flags & inspect.CO_OPTIMIZED, list[str]()
        instructions = [one for one in _instructions(code) if one.offset in offsets]
        self._follow_globals(instructions, scope)
        for one in instructions:
            if one.opname == "IMPORT_NAME":
                modules = [name for name in _meanings(one.argval, scope.get("__package__")) if name in sys.modules]
                self._waiting += [sys.modules[name] for name in modules if in_function]  # no scope will show these
            if one.opname in ("IMPORT_NAME", "IMPORT_FROM"):
                for name in modules:
                    self._add_import(name if one.opname == "IMPORT_NAME" else f"{name}.{one.argval}")
                self._add_words(one.argval if in_function else "")
            elif type(inner := one.argval) is CodeType:
                function = FunctionType(inner, scope, closure=tuple(CellType() for _ in inner.co_freevars))
                if inner.co_name.startswith("<") or not inner.co_flags & inspect.CO_OPTIMIZED:  # a lambda, or a class
                    self._waiting += [] if inner in self._given else [function]
                elif in_function or inner.co_name not in _REPEATED:
                    self._scopes[id(function)] = {inner.co_name: function}
            elif one.opname.endswith(("_ATTR", "_METHOD")):
                self._add_words(one.argval)
            elif one.opname == "LOAD_CONST" and not _RUN_TEXT.isdisjoint(code.co_names):
                self._add_words(one.argval if type(one.argval) is str else "")
            elif "LOAD" in one.opname:
                words = one.argval if type(one.argval) is tuple and "FAST" in one.opname else [one.argval]
                self.names.update(word for word in words if type(word) is str)

    def _follow_globals(self, instructions: list[dis.Instruction], scope: dict[str, Any]) -> None:
        last: Any = None  # what the last instruction has loaded
        for one in instructions:
            members, last = vars(last) if type(last) is ModuleType else {}, None
            if one.opname in ("LOAD_NAME", "LOAD_GLOBAL"):
                last = scope.get(one.argval)
                self.members.update([] if type(last) in {*PLAIN, *_CONTAINERS} else [one.argval])
                self.members.update([last.__name__] if type(last) is FunctionType else [])  # imported with `as`
            elif one.opname == "LOAD_ATTR":
                last = members.get(one.argval)
            elif one.opname == "STORE_ATTR" and members:
                self.patches.add((members["__name__"], one.argval))

    def _enter(self, one: Any) -> Iterable[Any]:
        """Returns all that is touched along with an object."""
        kind = one if (is_class := issubclass(type(one), type)) else type(one)
        if kind is FunctionType and not is_class and has_own_code(one):
            self._add_code(one.__code__, one.__globals__)
            return one.__defaults__, one.__kwdefaults__, one.__closure__
        if not is_class and issubclass(kind, (*_CONTAINERS, *_WRAPPERS)):
            return gc.get_referents(one)
        members: dict[str, Any] = {}
        with suppress(Exception):  # a package's proxy may raise anything
            members = dict((type if is_class else object).__getattribute__(one, "__dict__"))
        if Job in kind.__mro__:
            self._scopes[id(one)] = {name: members[name] for name in members.keys() - _REPEATED}
            return kind.__mro__
        if ModuleType in kind.__mro__:
            self._scopes[id(one)] = members
            return ()
        if is_own(sys.modules.get(kind.__module__)):
            return [*members.values(), *kind.__mro__, *([] if is_class else gc.get_referents(one))]
        return [inner for inner in members.values() if type(inner) is FunctionType and has_own_code(inner)]  # wrapped


@functools.lru_cache(1024)
def _instructions(code: CodeType) -> list[dis.Instruction]:
    return [one for one in dis.get_instructions(code) if one.opname != "EXTENDED_ARG"]


@functools.lru_cache(256)
def _compiled(source: str | bytes) -> CodeType:
    return compile(source, "<caller>", "exec", dont_inherit=True)


def _loop_round(code: CodeType, offset: int) -> tuple[int, int]:
    """The first and last offsets of the outermost loop that holds this one."""
    lines = {one.offset: one.positions.lineno or 0 for one in _instructions(code) if one.positions}
    jumps = [one for one in _instructions(code) if one.opcode in dis.hasjrel and one.argval <= offset <= one.offset]
    # From Python 3.12 on, an `except` lies at the end of the code, and jumps back to the line that follows it.
    jumps = [one for one in jumps if not 0 < lines[one.offset] < lines.get(one.argval, 0)]
    return min([offset, *(one.argval for one in jumps)]), max([offset, *(one.offset for one in jumps)])


def _meanings(module: str, package: str | None) -> Iterator[str]:
    """Of the name in an import, which may be relative, and may bind its first part."""
    yield from {module, module.partition(".")[0]}
    while package:
        yield f"{package}.{module}".rstrip(".")
        package = package.rpartition(".")[0]
