"""Reads the user's source to tell whether a value can reach nothing but a log.

Ports often keep `rank = comm.Get_rank()` only to label messages, or to have one rank print them. Such a rank cannot
change the answer, so `mpi_guard` lets it pass. The value is followed through assignments, imports and the results of
plain functions. Whatever cannot be followed counts as a real use.
"""

import ast
import functools
import sys
from collections.abc import Iterator
from pathlib import Path

from ebbtide.job.callers import is_users_file

_LOG_CALLS = frozenset({"print", "pprint", "warn", "warning", "info", "debug", "getLogger", "basicConfig", "setLevel"})
_LOG_OBJECTS = frozenset({"logging", "logger", "log", "warnings", "stdout", "stderr"})  # in lower case
_PROGRESS_BARS = frozenset({"tqdm", "trange"})  # whose keyword arguments only decide what is shown
_CONVERSIONS = frozenset({"str", "repr", "int", "bool", "format"})
_FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda)


class _Source:
    """One parsed file. A file that cannot be parsed is empty."""

    def __init__(self, path: Path) -> None:
        self.path, self.module = path, path.parent.name if path.stem == "__init__" else path.stem
        try:
            self.tree = ast.parse(path.read_bytes())
        except (OSError, SyntaxError, ValueError):
            self.tree = ast.Module([], [])
        self.nodes = list(ast.walk(self.tree))
        self.parents = {child: node for node in self.nodes for child in ast.iter_child_nodes(node)}

    def scope(self, node: ast.AST) -> ast.AST:
        """The function, class or module in whose body the node lies."""
        while not isinstance(node := self.parents[node], (*_FUNCTIONS, ast.ClassDef, ast.Module)):
            pass
        return node

    def binder(self, name: ast.Name) -> ast.AST:
        """The function that has this name as a local variable, or else the module."""
        scope = self.scope(name)
        while scope is not self.tree:
            own = [node for node in ast.walk(scope) if node is not scope and self.scope(node) is scope]
            if any(isinstance(node, ast.Global) and name.id in node.names for node in own):
                break
            outer = any(isinstance(node, ast.Nonlocal) and name.id in node.names for node in own)
            if isinstance(scope, _FUNCTIONS) and not outer and any(_binds(node, name.id) for node in own):
                return scope
            scope = self.scope(scope)
        return self.tree

    def reads(self, name: str, binder: ast.AST) -> list[ast.AST]:
        named = (node for node in self.nodes if isinstance(node, ast.Name) and node.id == name)
        read = (node for node in named if not _binds(node, name) or isinstance(self.parents[node], ast.AugAssign))
        return [node for node in read if self.binder(node) is binder]

    def attribute_reads(self, name: str) -> list[ast.Attribute]:
        named = (node for node in self.nodes if isinstance(node, ast.Attribute) and node.attr == name)
        return [node for node in named if isinstance(node.ctx, ast.Load) and _dotted(node.value) != ["block"]]

    def has_its_own(self, name: str) -> bool:
        """Whether the module defines a global of this name, and imports none."""
        imports = any(isinstance(node, ast.alias) and node.name in (name, "*") for node in self.nodes)
        return not imports and any(_binds(node, name) and self.scope(node) is self.tree for node in self.nodes)

    def imported_reads(self, module: str, name: str, unrelated: set[str]) -> Iterator[ast.AST]:
        """Where this file reads a global of `module`, which any module but the `unrelated` ones may have passed on."""
        aliases = [node for node in self.nodes if isinstance(node, ast.alias)]
        modules = {module, *((alias.asname or alias.name).rpartition(".")[2] for alias in aliases)} - unrelated
        yield from (node for node in self.attribute_reads(name) if _dotted(node.value)[-1] in modules)
        for alias in aliases:
            origin = (getattr(self.parents[alias], "module", None) or "").rpartition(".")[2]
            if alias.name in (name, "*") and origin not in unrelated:
                yield from self.reads(alias.asname or name, self.tree)


def _binds(node: ast.AST, name: str) -> bool:
    stored = isinstance(node, ast.Name) and node.id == name and isinstance(node.ctx, ast.Store)
    return stored or (isinstance(node, ast.arg) and node.arg == name)


def _dotted(node: ast.AST) -> list[str]:
    if isinstance(node, ast.Attribute):
        return [*_dotted(node.value), node.attr]
    return [node.id if isinstance(node, ast.Name) else ""]


def _is_log_call(call: ast.Call) -> bool:
    *owners, name = _dotted(call.func)
    return name in _LOG_CALLS or any(owner.lower().strip("_") in _LOG_OBJECTS for owner in owners)


def _other_calls(expression: ast.AST, part: ast.AST) -> bool:
    """Whether the expression calls anything but a log, outside this part of it."""
    others = set(ast.walk(expression)).difference(ast.walk(part))
    return any(isinstance(node, ast.Call) and not _is_log_call(node) for node in others)


def _only_logs(statements: list[ast.stmt], source: _Source, may_return: bool = False) -> bool:
    def logs(statement: ast.stmt) -> bool:
        match statement:
            case ast.Expr(ast.Call() as call):
                helpers = (node for node in source.tree.body if isinstance(node, ast.FunctionDef))
                helper = next((node for node in helpers if [node.name] == _dotted(call.func)), None)
                if helper and helper.end_lineno and not helper.lineno <= call.lineno <= helper.end_lineno:
                    return _only_logs(helper.body, source, may_return=True)
                return _is_log_call(call)
            case ast.If():
                return _only_logs(statement.body + statement.orelse, source, may_return)
            case ast.Return(None):
                return may_return
            case ast.Pass() | ast.Raise() | ast.Expr(ast.Constant()):
                return True
        return False

    return all(map(logs, statements))


class _Trace:
    """Follows values through the user's modules that are loaded, and through the files beside them."""

    def __init__(self, path: Path) -> None:
        files = (getattr(module, "__dict__", {}).get("__file__") for module in sys.modules.copy().values())
        loaded = {path, *(Path(file) for file in files if isinstance(file, str) and is_users_file(file))}
        self._nearby = {file for folder in {file.parent for file in loaded} for file in folder.glob("*.py")}
        self._followed: set[ast.AST] = set()
        self.source = functools.cache(_Source)

    def _mentioning(self, name: str) -> list[_Source]:
        return [self.source(file) for file in self._nearby if file.is_file() and name.encode() in file.read_bytes()]

    def is_logged(self, node: ast.AST, source: _Source) -> bool:
        """Whether the value of this expression reaches only a log."""
        if node in self._followed:
            return True
        self._followed.add(node)
        parent = source.parents[node]
        match parent:
            case ast.keyword() if _dotted(getattr(source.parents[parent], "func", parent))[-1] in _PROGRESS_BARS:
                return True
            case ast.Call() if node is not parent.func and _is_log_call(parent):
                return True
            case ast.Call() if node is not parent.func and _dotted(parent.func)[-1] not in _CONVERSIONS:
                return False
            case ast.If():
                scope = source.scope(parent)
                whole = isinstance(scope, ast.FunctionDef) and _only_logs(scope.body, source, may_return=True)
                return whole or _only_logs([parent], source)
            case ast.IfExp() | ast.BoolOp() if _other_calls(parent, node):
                return False  # the value decides whether a call is made
            case ast.Assign(targets=targets):
                return all(self._variable_is_logged(target, source) for target in targets)
            case ast.AnnAssign(target=target):
                return self._variable_is_logged(target, source)
            case ast.Return() if isinstance(scope := source.scope(parent), ast.FunctionDef):
                return source.scope(scope) is source.tree and self._global_is_logged(scope.name, source)
            case ast.Expr():
                return isinstance(node, ast.Call)
            case ast.NamedExpr() | ast.Lambda() | ast.Yield():
                return False
        if isinstance(parent, ast.expr | ast.keyword):
            return self.is_logged(parent, source)
        return isinstance(parent, ast.Assert)

    def _variable_is_logged(self, target: ast.expr, source: _Source) -> bool:
        match target:
            case ast.Tuple():
                return all(self._variable_is_logged(item, source) for item in target.elts)
            case ast.Attribute():
                return self._attribute_is_logged(target.attr)
            case ast.Name() if (binder := source.binder(target)) is not source.tree:
                return all(self.is_logged(read, source) for read in source.reads(target.id, binder))
            case ast.Name():
                in_class = isinstance(source.scope(target), ast.ClassDef)
                return self._global_is_logged(target.id, source) and (
                    not in_class or self._attribute_is_logged(target.id)
                )
        return False

    def _attribute_is_logged(self, name: str) -> bool:
        reads = ((read, source) for source in self._mentioning(name) for read in source.attribute_reads(name))
        return name != "blocks" and all(self.is_logged(*read) for read in reads)  # Ebbtide itself reads `blocks`

    def _global_is_logged(self, name: str, source: _Source) -> bool:
        others = [other for other in self._mentioning(name) if other is not source]
        unrelated = {other.module for other in others if other.has_its_own(name)} - {source.module}
        reads = [(read, other) for other in others for read in other.imported_reads(source.module, name, unrelated)]
        reads += ((read, source) for read in source.reads(name, source.tree))
        return all(self.is_logged(*read) for read in reads)


@functools.cache
def is_only_logged(file: str, line: int, attribute: str) -> bool:
    """Whether the value of the attribute on this line, or of calling it, can reach nothing but a log."""
    trace = _Trace(Path(file))
    source = trace.source(Path(file))
    uses = [node for node in source.attribute_reads(attribute) if node.lineno <= line <= (node.end_lineno or line)]
    return bool(uses) and all(trace.is_logged(node, source) for node in uses)
