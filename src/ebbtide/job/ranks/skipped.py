"""For `--from`: finds what `setup` would now do to a variable that it had left as built in the saved job."""

import ast
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from ebbtide.job.ranks import derived, inventory, reworking, sources
from ebbtide.job.ranks.inventory import Inventory
from ebbtide.job.ranks.syntax import Syntax, method_of, syntax_in, syntax_of

Trial = Callable[[bool], Inventory | None]  # a new build with the saved job's parameters, or with this one's

_SET_ANY_NAME = ("setattr", "vars", "__dict__")


class Change(NamedTuple):
    """Of an attribute of the job."""

    name: str
    value: Any  # `...` unless setting it is all that `setup` would do


class _Setup:
    """Evaluates parts of one build's `setup`. It says `...` of what reads a name that hooks may have set."""

    def __init__(self, built: Inventory, block: Any, unknown: set[str]) -> None:
        self._syntax, self._job = syntax_of(built.own.values()), built.by_path["self"].obj
        self._block, self._unknown = block, unknown

    def value_of(self, expression: ast.AST, statement: ast.AST) -> Any:
        function = self._syntax.function_of(statement)
        if not function or sources.names_in(expression) & self._unknown:
            return ...
        return self._syntax.value_of(expression, function, self._job, self._block)

    def runs(self, node: ast.AST) -> Any:
        """True, False or `...`."""
        function = self._syntax.function_of(node)
        if not function or not method_of(self._job, function):
            return ...
        if any(isinstance(one, ast.Return) and one.lineno < vars(node)["lineno"] for one in ast.walk(function)):
            return ...
        if isinstance(parent := self._syntax.parents[node], ast.If):
            if (outer := self.runs(parent)) is not True:
                return outer
            test = self.value_of(parent.test, parent)
            return bool(test) == (node in parent.body) if test is not ... and inventory.is_setting(test) else ...
        if parent is not function or function.name == "setup":
            return parent is function or ...
        calls = [one for one in self._syntax.nodes if isinstance(one, ast.Expr) and isinstance(one.value, ast.Call)]
        calls = [one for one in calls if ast.unparse(one).startswith(f"self.{function.name}(")]
        return self.runs(calls[0]) if len(calls) == 1 and self._syntax.function_of(calls[0]) is not function else ...

    def changes(self, statement: ast.Assign | ast.AugAssign, target: ast.expr) -> Any:
        """True, False or `...`."""
        if (runs := self.runs(statement)) is not True:
            return runs
        value = (
            ast.BinOp(target, statement.op, statement.value) if type(statement) is ast.AugAssign else statement.value
        )
        old, new = self.value_of(target, statement), self.value_of(value, statement)
        if old is not ... and new is not ... and reworking.is_plain(old) and reworking.is_plain(new):
            with suppress(ValueError, TypeError):
                return bool(np.any((old != new) & ((old == old) | (new == new))))  # NaN equals nothing
        return ...


def _only_constructing(syntax: Syntax) -> set[ast.AST]:
    """All parts of the constructors, and of the functions that nothing names but their calls there."""
    nodes = {node for one in syntax.definitions.get("__init__", ()) for node in ast.walk(one)}
    called = {one.func for one in nodes if isinstance(one, ast.Call)}
    names = set(map(sources.last_name, called)) - {sources.last_name(one) for one in syntax.nodes if one not in called}
    return nodes.union(
        *(ast.walk(one) for name in names for one in syntax.definitions.get(name, ()) if type(one) is ast.FunctionDef)
    )


def changes(built: Inventory, trial: Trial, block: Any, taken: set[str], has_same_code: bool) -> Iterator[Change]:
    """`taken` are the names of what the saved job had changed."""
    once = derived.once_in(trees := tuple(sources.trees(built.own.values())))
    unknown = taken | once.renewed | once.refilled | once.fills.keys() | once.statements.keys()

    def is_set_elsewhere(name: str, target: ast.AST) -> bool:
        """A step may have set it back, in code that no name leads to."""
        others = set(syntax_in(trees).nodes) - _only_constructing(syntax_in(trees)) - {target}
        return any(
            (derived.changed_by(one) == name and type(one) is not ast.Name) or sources.last_name(one) in _SET_ANY_NAME
            for one in others
        )

    for name in sorted(once.statements.keys() - taken - once.refilled):
        match [*once.statements[name]]:
            case [(ast.Assign([target]) | ast.AugAssign(target)) as statement]:
                if ast.unparse(target).partition("[")[0] != f"self.{name}" or is_set_elsewhere(name, target):
                    continue
                setup_of = partial(_Setup, block=block, unknown=unknown - {name})
                if (live := setup_of(built)).runs(statement) is not True or live.changes(statement, target) is False:
                    continue
                if not (new := trial(False)) or not (former := trial(True)):
                    continue
                here, there = setup_of(new), setup_of(former)  # in the block itself, the steps' changes show
                if (is_changed := here.changes(statement, target)) is ...:
                    yield from [Change(name, ...)] * (there.runs(statement) is False)
                elif is_changed:
                    value = here.value_of(statement.value, statement)
                    is_plain = inventory.is_setting(value) and inventory.is_setting(here.value_of(target, statement))
                    is_plain &= type(statement) is ast.Assign and isinstance(target, ast.Attribute)
                    reads_data = any(isinstance(one, ast.Call | ast.Subscript) for one in ast.walk(statement))
                    if there.changes(statement, target) is False or (is_plain and not (has_same_code or reads_data)):
                        yield Change(name, value if is_plain and not once.passes_on(name, statement) else ...)
