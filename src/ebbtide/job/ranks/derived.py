"""Finds, by their names in the source, the variables that a job's hooks work out only once from its parameters.

A job that starts from another runs no `setup`, and finds such a variable set. So it would keep the other job's value.
"""

import ast
import re
from collections.abc import Collection, Iterable, Iterator
from functools import lru_cache
from types import ModuleType

import numpy as np

from ebbtide.job.ranks import sources
from ebbtide.job.ranks.fills import fills_in

_REMARKS = ("print", "debug", "info", "warning")
_TRANSPOSE = ".T"  # or a record's field, if a parameter has that name


def influenced_by(modules: Iterable[ModuleType], params: Iterable[str]) -> dict[str, str]:
    """By each name whose value may depend on the `params`, one of them. A record's fields go by their own names."""
    return influenced_in(sources.trees(modules), params)


def influenced_in(trees: list[ast.Module], params: Iterable[str]) -> dict[str, str]:
    flows = [(_used_in(value), name) for _, value, name in _flows(trees) if not _is_record(value)]
    causes = {name: name for name in params}
    causes |= {_TRANSPOSE: "T"} if "T" in causes else {}
    for known in (names := list(causes)):  # which grows meanwhile
        new = sorted({name for used, name in flows if known in used} - causes.keys())
        causes |= dict.fromkeys(new, causes[known])
        names += new
    return causes


def _flows(trees: list[ast.Module]) -> list[tuple[ast.AST, ast.AST, str]]:
    nodes = (node for tree in trees for node in ast.walk(tree))
    return [(node, value, name) for node in nodes for value, name in sources.flows_in(node) if name]


def _is_record(value: ast.AST) -> bool:
    maker = sources.last_name(value.func) if isinstance(value, ast.Call) else ""
    return isinstance(value, ast.Dict) or maker == "dict" or (maker[:1].isupper() and maker != "Path")


def _used_in(node: ast.AST) -> set[str]:
    """Of `options.size` and `options["size"]`, only the size is used."""
    if isinstance(node, ast.Subscript) and isinstance(key := getattr(node.slice, "value", None), str):
        return {key}
    if isinstance(node, ast.Attribute) and node.attr == "T" and sources.last_name(node.value) != "self":
        return {_TRANSPOSE, *_used_in(node.value)}
    if isinstance(node, ast.Name) or (isinstance(node, ast.Attribute) and not hasattr(np.ndarray, node.attr)):
        return {sources.last_name(node)}
    return {sources.last_name(node)}.union(*map(_used_in, ast.iter_child_nodes(node))) - {""}


class Once:
    """The `nodes` of a source that its hooks run only once. By name, the variables that only those set."""

    def __init__(self, trees: list[ast.Module]) -> None:
        self.repeated = sources.reached_from("step", trees)
        self.nodes = sources.reached_from("setup", trees) - self.repeated
        self.nodes |= {one for node in self.repeated for one in _first_time(node)}
        self.renewed = {changed_by(node) for node in self.repeated - self.nodes}
        found = [flow for flow in _flows(trees) if _is_cached(flow[0]) or flow[0] in self.nodes]
        assignments = (node for node in self.nodes if isinstance(node, ast.Assign))
        found += [(node, node.value, changed_by(target)) for node in assignments for target in node.targets]
        self.values: dict[str, list[ast.AST]] = {}
        self.statements: dict[str, set[ast.stmt]] = {}
        for node, value, name in found:
            if isinstance(node, ast.stmt) and name not in self.renewed:
                self.values.setdefault(name, []).append(value)
                self.statements.setdefault(name, set()).add(node)
        fills = [(statement, one) for statement, found in fills_in(tuple(trees)).items() for one in found]
        each_step = self.repeated - self.nodes
        self.refilled = {sources.last_name(one) for statement, one in fills if statement in each_step}
        self.fills: dict[str, list[ast.AST]] = {}  # as `values`, for attributes that are filled in place
        for statement, one in fills:
            if statement in self.nodes and isinstance(one, ast.Attribute) and self.is_left_alone(one.attr):
                self.fills.setdefault(one.attr, []).append(vars(statement)["value"])

    def is_left_alone(self, name: str) -> bool:
        """By the steps."""
        return name not in self.renewed and name not in self.refilled

    def passes_on(self, name: str, statement: ast.stmt) -> bool:
        """Whether other code that runs once uses the variable, which this statement sets."""
        remarks = (ast.walk(one) for one in self.nodes if isinstance(one, ast.stmt) and is_remark(one))
        return name in map(sources.last_name, self.nodes.difference(ast.walk(statement), *remarks))


@lru_cache(maxsize=8)
def once_in(trees: tuple[ast.Module, ...]) -> Once:
    return Once(list(trees))


def derived_once(modules: Collection[ModuleType], params: Iterable[str], in_place: bool = False) -> dict[str, str]:
    """By the name of each such variable, one of the `params` that its value may depend on."""
    causes, once = influenced_by(modules, params), once_in(tuple(sources.trees(modules)))
    return {
        name: causes[cause]
        for name, values in (once.fills if in_place else once.values).items()
        for value in values
        for cause in sorted(_used_in(value) & causes.keys())
    }


def name_in(path: str) -> str:
    """By which the source knows the variable at this path."""
    return path.partition("[")[0].rpartition(".")[2]


def is_remark(statement: ast.stmt) -> bool:
    """Whether it is a docstring, or only prints, logs or checks."""
    if isinstance(statement, ast.If):
        return not statement.orelse and isinstance(statement.body[0], ast.Raise)
    if not isinstance(statement, ast.Expr):
        return isinstance(statement, ast.Assert)
    value = statement.value
    return isinstance(value, ast.Constant) or sources.last_name(getattr(value, "func", value)) in _REMARKS


def _is_cached(node: ast.AST) -> bool:
    return "cached_property" in map(sources.last_name, getattr(node, "decorator_list", ()))


def _first_time(node: ast.AST) -> Iterator[ast.AST]:
    """The parts of a statement that run only in the first iteration, or while what they assign is not set."""
    if isinstance(node, ast.If):
        test, body = node.test, [one for statement in node.body for one in ast.walk(statement)]
    elif isinstance(node, ast.Assign) and isinstance(node.value, ast.BoolOp | ast.IfExp):
        test, body = node.value, list(ast.walk(node))
    else:
        return
    name = "|".join({changed_by(one) for one in body} - {""}) or "$^"
    unset = rf"\b({name}) (is (not )?None|== None|or )|not (in |hasattr\(\w+, ')?[\w.]*\b({name})\b|iteration == 0"
    yield from body if re.search(unset, ast.unparse(test)) else ()


def changed_by(node: ast.AST) -> str:
    """The name that a target of an assignment sets, or sets an item of."""
    if not isinstance(getattr(node, "ctx", None), ast.Store):
        return ""
    while isinstance(node, ast.Subscript):
        node = node.value
    return sources.last_name(node)
