"""Finds the way from one part of a job's source to another, and evaluates expressions that have no effects."""

import ast
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from types import FunctionType, ModuleType
from typing import Any

from ebbtide.job.ranks import sources

_PURE = frozenset(
    "Path abs allreduce bool ceil cos exp float floor format get getsize int join len max mean min "  # noqa: SIM905
    "norm perf_counter round sin sqrt stat std str sum time".split()
)


class Syntax:
    """An index of one source."""

    def __init__(self, trees: tuple[ast.Module, ...]) -> None:
        self.nodes = [node for tree in trees for node in ast.walk(tree)]
        self.parents = {child: node for node in self.nodes for child in ast.iter_child_nodes(node)}
        self.definitions = defaultdict[str, list[ast.FunctionDef | ast.ClassDef]](list)
        for node in self.nodes:
            if isinstance(node, ast.FunctionDef | ast.ClassDef):
                self.definitions[node.name].append(node)

    def ancestors(self, node: ast.AST) -> Iterator[ast.AST]:
        while node in self.parents:
            yield (node := self.parents[node])

    def function_of(self, node: ast.AST) -> ast.FunctionDef | None:
        return next((one for one in self.ancestors(node) if isinstance(one, ast.FunctionDef)), None)

    def arguments_of(self, call: ast.Call) -> dict[ast.AST, tuple[ast.FunctionDef, str]]:
        """The function and parameter that get each argument, if just one function or class has the name called."""
        if sources.last_name(getattr(call.func, "value", call)) in ("np", "numpy", "linalg", "math"):
            return {}
        found: list[ast.stmt] = [*self.definitions.get(sources.last_name(call.func), ())]
        if len(found) == 1 and isinstance(found[0], ast.ClassDef):
            found = [one for one in found[0].body if getattr(one, "name", "") == "__init__"]
        if len(found) != 1 or not isinstance(function := found[0], ast.FunctionDef):
            return {}
        names = [one.arg for one in (*function.args.posonlyargs, *function.args.args)]
        if names[:1] in (["self"], ["cls"]):
            is_unbound = names[0] == "self" and sources.last_name(getattr(call.func, "value", call)) in self.definitions
            names = names if is_unbound else names[1:]
        given = {} if ast.Starred in map(type, call.args) else dict(zip(call.args, names, strict=False))
        names += (one.arg for one in function.args.kwonlyargs)
        given |= {one.value: one.arg for one in call.keywords if one.arg in names}
        return {value: (function, name) for value, name in given.items()}

    def is_only_taken_apart(self, node: ast.AST, seen: frozenset[ast.AST] = frozenset()) -> bool:
        """Whether this mention of a record leads only to fields that the source names."""
        match parent := next(one for one in self.ancestors(node) if not isinstance(one, ast.keyword)):
            case ast.Subscript(_, ast.Constant()):
                return True
            case ast.Attribute():
                return getattr(self.parents[parent], "func", None) is not parent
            case ast.Return():
                return getattr(self.function_of(node), "name", "") == "setup"
            case ast.Call() if node in (given := self.arguments_of(parent)) and node not in seen:
                return self.is_local_taken_apart(*given[node], seen | {node})
        return isinstance(getattr(node, "ctx", None), ast.Store)

    def is_local_taken_apart(
        self, function: ast.FunctionDef, name: str, seen: frozenset[ast.AST] = frozenset()
    ) -> bool:
        mentions = (one for one in ast.walk(function) if getattr(one, "id", "") == name)
        return all(self.function_of(one) is function and self.is_only_taken_apart(one, seen) for one in mentions)

    def is_pure(self, expression: ast.AST) -> bool:
        """Whether it only reads and computes."""
        for node in ast.walk(expression):
            if isinstance(node, ast.NamedExpr | ast.Yield | ast.comprehension) or getattr(node, "arg", "") in (
                "out",
                "key",
            ):
                return False
            if isinstance(node, ast.Call):
                if (name := sources.last_name(node.func)) not in _PURE or name in self.definitions:
                    return False
                if name in ("get", "join") and not node.args:  # of a queue or a thread
                    return False
            elif any(one.decorator_list for one in self.definitions.get(getattr(node, "attr", ""), ())):
                return False  # it may be a property
        return True

    def value_of(self, expression: ast.AST, function: ast.FunctionDef, job: Any, block: Any) -> Any:
        """In a method of the job, from `self`, the block and globals. `...` if it needs more, or may have effects."""
        if not (method := method_of(job, function)) or not self.is_pure(expression):
            return ...
        local = {*method.__code__.co_varnames, *method.__code__.co_cellvars}
        space = {name: value for name, value in method.__globals__.items() if name not in local} | {"self": job}
        space |= dict.fromkeys(local & self._names_of_block(), block)
        if sources.names_in(expression).isdisjoint(("time", "perf_counter")):
            with suppress(Exception):
                return eval(ast.unparse(expression), space)
        return ...

    def _names_of_block(self) -> set[str]:
        hooks = (one for name in ("setup", "step", "result") for one in self.definitions.get(name, ()))
        return {one.arg for hook in hooks if isinstance(hook, ast.FunctionDef) for one in hook.args.args[1:2]}


def method_of(job: Any, function: ast.FunctionDef) -> FunctionType | None:
    """None if the function belongs to another class, or is overridden."""
    method = getattr(type(job), function.name, None)
    return method if type(method) is FunctionType and sources.definition_of(method.__code__) is function else None


syntax_in = lru_cache(maxsize=8)(Syntax)


def syntax_of(modules: Iterable[ModuleType]) -> Syntax:
    return syntax_in(tuple(sources.trees(modules)))
