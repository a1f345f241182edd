"""Finds the statements that change a variable without assigning to its name: through a view, or by a call."""

import ast
import re
from collections import defaultdict
from collections.abc import Iterator
from functools import lru_cache

import numpy as np

from ebbtide.job.ranks import sources
from ebbtide.job.ranks.syntax import Syntax, syntax_in

_FILL_FIRST_ARGUMENT = ("copyto", "put", "putmask", "place", "fill_diagonal", "at", "memset", "memmove")
_FILL_THEIR_OBJECT = ("fill", "put", "append", "extend", "insert", "update")
_VIEWS = ("T", "flat", "real", "imag", "reshape", "ravel", "view", "transpose", "squeeze", "ctypes", "data_as")
_PASS_ON = ("asarray", "memoryview", "zip", "enumerate")
_MAKES_ARRAY = re.compile(r"(zeros|ones|empty|full)(_like)?|array|arange|linspace|scratch")


class Fills:
    """By each such statement, `filled` has the names and attributes whose objects it changes."""

    def __init__(self, syntax: Syntax) -> None:
        self._syntax = syntax
        self._values = defaultdict[tuple[ast.AST | None, str], list[ast.AST]](list)  # of each function's locals
        self._arrays: set[str] = set()
        for node in syntax.nodes:
            flows = sources.flows_in(node) if isinstance(node, ast.Assign | ast.AnnAssign) else []
            self._arrays.update(name for value, name in flows if _MAKES_ARRAY.fullmatch(_called(value)))
            targets = getattr(node, "targets", None) or [getattr(node, "target", ast.Pass())]
            local = {one.id for target in targets for one in getattr(target, "elts", [target]) if type(one) is ast.Name}
            for value, name in [(node.iter, name) for name in local] if isinstance(node, ast.For) else flows:
                if name in local:
                    self._values[syntax.function_of(node), name].append(value)
        self.filled: dict[ast.stmt, list[ast.AST]] = {}
        self._locals: dict[ast.FunctionDef, set[str]] = {}
        for node in syntax.nodes:
            if isinstance(node, ast.FunctionDef):
                self._filled_in(node)

    def _filled_in(self, function: ast.FunctionDef) -> set[str]:
        """The function's own names for what it changes."""
        if function not in self._locals:
            names = self._locals[function] = set()
            for statement in ast.walk(function):
                if isinstance(statement, ast.Assign | ast.AugAssign | ast.Expr):
                    found = [one for target in self._targets(statement, function) for one in _viewed_by(target)]
                    for node in found:  # which grows meanwhile
                        values = self._values.get((function, getattr(node, "id", "")), ())
                        found += (one for value in values for one in _viewed_by(value) if one not in found)
                    names.update(one.id for one in found if isinstance(one, ast.Name))
                    self.filled |= {statement: found} if found else {}
        return self._locals[function]

    def _targets(self, statement: ast.stmt, function: ast.FunctionDef) -> Iterator[ast.AST]:
        match statement:
            case ast.AugAssign(ast.Name(name) as target) if self._is_array(name, function):
                yield target
            case ast.Expr(ast.Call(ast.Attribute(owner, name))) if name in _FILL_THEIR_OBJECT:
                yield from [owner] * (sources.last_name(owner) not in ("np", "numpy"))
        for node in ast.walk(statement):
            if isinstance(node, ast.Subscript) and isinstance(node.ctx, ast.Store):
                yield node
            elif isinstance(node, ast.Call):
                yield from node.args[: _called(node) in _FILL_FIRST_ARGUMENT]
                yield from outputs_of(node)
                for given, (callee, name) in self._syntax.arguments_of(node).items():
                    yield from [given] * (name in self._filled_in(callee))

    def _is_array(self, name: str, function: ast.FunctionDef) -> bool:
        """Otherwise `name *= 2` may only give the name another number."""
        return any(
            ast.Slice in map(type, ast.walk(value))
            or _called(value) in _VIEWS
            or sources.last_name(value) in self._arrays
            for value in self._values.get((function, name), ())
        )


@lru_cache(maxsize=8)
def fills_in(trees: tuple[ast.Module, ...]) -> dict[ast.stmt, list[ast.AST]]:
    return Fills(syntax_in(trees)).filled


def outputs_of(call: ast.Call) -> list[ast.expr]:
    ufunc = vars(np).get(_called(call))
    by_place = (
        call.args[ufunc.nin :] if type(ufunc) is np.ufunc and ast.unparse(call).startswith(("np.", "numpy.")) else []
    )
    return [*by_place, *(one.value for one in call.keywords if one.arg == "out")]


def _called(node: ast.AST) -> str:
    return sources.last_name(node.func) if isinstance(node, ast.Call) else ""


def _viewed_by(node: ast.AST) -> Iterator[ast.AST]:
    """The names and attributes with which the expression shares its data."""
    match node:
        case ast.Subscript(whole) | ast.Attribute(ast.Attribute(whole, "ctypes")):
            yield from _viewed_by(whole)
        case ast.Attribute(whole, name) | ast.Call(ast.Attribute(whole, name)) if (
            name in _VIEWS and sources.last_name(whole) != "self"
        ):
            yield from _viewed_by(whole)
        case ast.Tuple(parts) | ast.List(parts) | ast.Call(_, parts) if _called(node) in ("", *_PASS_ON):
            yield from (one for part in parts for one in _viewed_by(part))
        case ast.Name() | ast.Attribute():
            yield node
