"""Finds the statements of a module that come out differently on each rank, so that `ebbtide.run` can repeat them.

They are those that use `MPI.COMM_WORLD`, make an unseeded generator, or make something that can be neither copied
nor shared, such as an open file; and then all that mention a name which one of those sets or changes.
"""

import ast
import importlib.util
import inspect
import io
import sys
import threading
import traceback
from collections.abc import Iterator, Mapping
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np

from ebbtide.job.api import Job
from ebbtide.job.loading.parsing import parse
from ebbtide.job.ranks import holders
from ebbtide.job.ranks.objects import Fingerprint, Kind, global_name, kind_of, reduce

_GENERATORS = frozenset({"default_rng", "Random", "RandomState", "SeedSequence"})
_ATTRIBUTES = frozenset({"COMM_WORLD", "random"})  # these count as names, whichever module they are taken from
_UNSEEDED, _RUN = "<unseeded>", "<run>"
_DEFINITIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.ClassDef)


class _ClassAssign(ast.Assign):
    """`Owner.name = value`, for an assignment in a class. It is repeated only if its value varies."""


def _last_name(node: ast.AST) -> str:
    return getattr(node, "attr", None) or getattr(node, "id", "")


def _mentioned(statement: ast.stmt) -> Iterator[str]:
    for node in ast.walk(statement.value if isinstance(statement, _ClassAssign) else statement):
        if isinstance(node, ast.Name) or _last_name(node) in _ATTRIBUTES:
            yield _last_name(node)
        elif isinstance(node, ast.Attribute) and isinstance(node.value, ast.Name):
            yield f"{node.value.id}.{node.attr}"
        elif isinstance(node, ast.Call) and _last_name(node.func) == "run":
            yield _RUN
        elif isinstance(node, ast.Call) and _last_name(node.func) in _GENERATORS and not node.args + node.keywords:
            yield _UNSEEDED


def _changed(node: ast.AST) -> Iterator[str]:
    """A call whose value is dropped, such as `cells.append(x)` or `np.random.seed(x)`, changes what it is made on."""
    if isinstance(node, _DEFINITIONS):
        yield node.name
    elif isinstance(node, _ClassAssign):
        yield ast.unparse(node.targets[0])
    elif isinstance(node, ast.alias):
        yield node.asname or node.name
    elif isinstance(node, ast.Name | ast.Attribute | ast.Subscript) and isinstance(node.ctx, ast.Store):
        yield _owner(node)
    elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Call) and isinstance(node.value.func, ast.Attribute):
        yield _owner(node.value.func)
    else:
        for child in ast.iter_child_nodes(node):
            yield from _changed(child)


def _owner(node: ast.AST) -> str:
    while isinstance(node, ast.Attribute | ast.Subscript) and _last_name(node) not in _ATTRIBUTES:
        node = node.value
    return _last_name(node)


def _reached(statements: list[ast.stmt], names: set[str]) -> list[ast.stmt]:
    """The statements that mention one of the names, to which it adds those that they change."""
    left = {statement: set(_mentioned(statement)) for statement in statements}
    while found := [statement for statement, mentioned in left.items() if mentioned & names]:
        for statement in found:
            names.update(_changed(statement))
            del left[statement]
    return [statement for statement in statements if statement not in left]


def _flattened(body: list[ast.stmt]) -> Iterator[ast.stmt]:
    """Each class is followed by its assignments, as they would be written outside it."""
    for statement in body:
        yield statement
        for inner in statement.body if isinstance(statement, ast.ClassDef) else ():
            if isinstance(inner, ast.Assign) and isinstance(target := inner.targets[0], ast.Name):
                owner = ast.Name(statement.name, ast.Load())  # type: ignore[attr-defined]
                known = {name for one in statement.body if one.lineno < inner.lineno for name in _changed(one)}  # type: ignore[attr-defined]
                value = _Qualify(owner, known).visit(inner.value)
                yield ast.copy_location(_ClassAssign([ast.Attribute(owner, target.id, ast.Store())], value), inner)


class _Qualify(ast.NodeTransformer):
    """Writes `Owner.name` for each of these names."""

    def __init__(self, owner: ast.expr, names: set[str]) -> None:
        self._owner, self._names = owner, names

    def visit_Name(self, node: ast.Name) -> ast.expr:
        is_attribute = node.id in self._names and isinstance(node.ctx, ast.Load)
        return ast.Attribute(self._owner, node.id, ast.Load()) if is_attribute else node


def _is_used_up(value: Any) -> bool:
    """A file that is being written stays shared, so that no block writes over another's lines."""
    if isinstance(value, io.IOBase):
        return not value.closed and not value.writable() and not global_name(value, ())
    stateful = hasattr(type(value), "__next__") or hasattr(type(value), "hexdigest")
    stateful |= type(value) in (threading.local, memoryview)
    return stateful and not Fingerprint([value], ()).savable


class Reimport:
    """The statements to run again for each block.

    `own` has the user's modules. `code` has what to repeat for each module, after that of the modules it imports.
    """

    def __init__(self, own: Mapping[str, ModuleType]) -> None:
        self.code: dict[str, CodeType] = {}
        self._own = own
        self._varying: dict[str, set[str]] = {}

    def add(self, module: ModuleType) -> set[str]:
        """Returns the names in the module that differ from rank to rank."""
        if module.__name__ in self._varying:
            return self._varying[module.__name__]
        varying = self._varying[module.__name__] = set()
        statements, variables = self._statements(module), vars(module)
        imports = [one for one in statements if self._imports_varying(module, one, varying)]
        used = {name for one in statements if isinstance(one, _DEFINITIONS) for name in _mentioned(one)}
        varying |= {name for name in used & variables.keys() if self._cannot_be_shared(variables[name])}
        varying |= {name for one in imports for name in _changed(one)} | {"COMM_WORLD", _UNSEEDED}
        chosen = {*imports, *_reached(statements, varying)}
        repeated = [one for one in statements if one in chosen and not isinstance(one, _DEFINITIONS)]
        if repeated:
            tree = ast.fix_missing_locations(ast.Module(repeated, []))
            self.code[module.__name__] = compile(tree, str(module.__file__), "exec")
        varying -= {"COMM_WORLD", _UNSEEDED}
        return varying

    def _cannot_be_shared(self, value: Any) -> bool:
        """One that cannot be copied and holds the user's function would call that with the caller's globals."""
        if kind_of(value, self._own) is not Kind.OTHER or hasattr(value, "cache_info") or holders.reduce(value):
            return _is_used_up(value)
        is_copied = type(value) is not np.ufunc and reduce(value)
        held = () if is_copied else (one for _, one in Fingerprint([value], self._own).memo.copy().values())
        return _is_used_up(value) or any(type(one) is FunctionType and one.__module__ in self._own for one in held)

    def _imports_varying(self, module: ModuleType, statement: ast.stmt, varying: set[str]) -> bool:
        if isinstance(statement, ast.Import):
            return any(self.add(self._own[one.name]) for one in statement.names if one.name in self._own)
        if not isinstance(statement, ast.ImportFrom):
            return False
        source = importlib.util.resolve_name("." * statement.level + (statement.module or ""), module.__package__)
        there = self.add(self._own[source]) if source in self._own else set()
        varying |= there if statement.names[0].name == "*" else set()
        inner = [self._own.get(f"{source}.{one.name}") for one in statement.names]
        return any(one.name in there | varying for one in statement.names) or any(map(self.add, filter(None, inner)))

    @staticmethod
    def _statements(module: ModuleType) -> list[ast.stmt]:
        """Those that have run, less the block for `__main__` and whatever makes a job or runs one."""
        try:
            body = parse(inspect.getsource(module), module.__name__).body
        except (OSError, TypeError, SyntaxError):
            return []  # typed at a prompt, so there is nothing to read
        for frame, line in traceback.walk_stack(sys._getframe()):
            if frame.f_globals is vars(module) and frame.f_code.co_name == "<module>":
                body = [one for one in body if (one.end_lineno or 0) < line]
        body = [one for one in body if not (isinstance(one, ast.If) and "__name__" in ast.unparse(one.test))]
        jobs = {name for name, one in vars(module).items() if Job in getattr(type(one), "__mro__", ())}
        classes = {name for name, one in vars(module).items() if isinstance(one, type) and issubclass(one, Job)}
        rest = [one for one in body if getattr(one, "name", None) not in classes]
        driving = _reached(rest, {_RUN, *jobs, *classes})
        return list(_flattened([one for one in body if one not in driving]))
