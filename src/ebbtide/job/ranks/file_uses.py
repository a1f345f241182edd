"""For `--from`: what a job's source shows of how its hooks will use the files of the job that it starts from."""

import ast
import os
import re
from collections.abc import Collection, Iterator
from pathlib import PurePath
from types import ModuleType
from typing import Any

from ebbtide.job.ranks import derived, sources
from ebbtide.job.ranks.printed import Printed
from ebbtide.job.ranks.syntax import Syntax, syntax_of

_LATER_HOOKS = ("step", "result")


def _still_to_run(modules: Collection[ModuleType], hooks: Collection[str] = _LATER_HOOKS) -> set[ast.AST]:
    return {node for hook in hooks for node in sources.run_by(hook, sources.trees(modules))}


def names_used(modules: Collection[ModuleType], hooks: Collection[str] = _LATER_HOOKS) -> set[str]:
    """The variables, attributes and keys that the hooks read."""
    nodes = [one for one in _still_to_run(modules, hooks) if isinstance(getattr(one, "ctx", None), ast.Load)]
    keys = (one.slice for one in nodes if isinstance(one, ast.Subscript))
    return {*map(sources.last_name, nodes), *(str(one.value) for one in keys if isinstance(one, ast.Constant))}


def keys_used_by_steps(modules: Collection[ModuleType], keys: Collection[str]) -> set[str]:
    """Those of these keys of the state whose values the steps do more with than print."""
    syntax = syntax_of(modules)
    reads = (
        one for one in _still_to_run(modules, ["step"]) if type(one) is ast.Subscript and type(one.ctx) is ast.Load
    )
    keyed = ((one, key) for one in reads if (key := getattr(one.slice, "value", None)) in keys)
    printed = {
        node for one in syntax.nodes if isinstance(one, ast.Expr) and derived.is_remark(one) for node in ast.walk(one)
    }
    return {str(key) for one, key in keyed if one not in printed}


def patterns_listed(modules: Collection[ModuleType], job: Any, block: Any) -> Iterator[str]:
    """Of the paths that `step` and `result` will list, as far as the build's variables show it."""
    syntax = syntax_of(modules)
    for node in _still_to_run(modules):
        if (parts := _listed_by(node)) and (function := syntax.function_of(node)):
            values = [syntax.value_of(one, function, job, block) for one in parts]
            if all(isinstance(one, str | PurePath) for one in values):
                yield os.path.abspath(os.path.join(*values))


def _listed_by(node: ast.AST) -> list[ast.expr]:
    match node:
        case ast.Call(ast.Attribute(ast.Name("glob"), "glob" | "iglob") | ast.Name("glob" | "iglob"), [pattern]):
            return [pattern]
        case ast.Call(ast.Attribute(folder, "glob" | "rglob"), [pattern]):
            return [folder, pattern]
        case ast.Call(ast.Attribute(folder, "iterdir")) | ast.Call(
            ast.Attribute(_, "listdir" | "scandir" | "walk"), [folder]
        ):
            return [folder, ast.Constant("*")]
    return []


def may_keep_offsets(modules: Collection[ModuleType]) -> bool:
    """Whether the job may have noted a place in a file, which a heading of another length would make wrong."""
    if not sources.uses_positions(modules):
        return False
    syntax = syntax_of(modules)
    names = (
        (one, one.name if isinstance(one, ast.alias) and one.asname else sources.last_name(one)) for one in syntax.nodes
    )
    uses = [one for one, name in names if sources.POSITIONS.fullmatch(name)]
    return not uses or not all(_keeps_no_offset(one, syntax) for one in uses)


def _keeps_no_offset(node: ast.AST, syntax: Syntax) -> bool:
    name = sources.last_name(node)
    if getattr(syntax.parents[node], "func", None) is node:
        node = syntax.parents[node]
    if name not in ("tell", "getsize", "st_size"):
        return bool(re.search(r"\.seek\(0\)$", ast.unparse(node)))
    match syntax.parents[node]:
        case ast.Compare(_, _, [ast.Constant(0)]) | ast.UnaryOp(ast.Not()) | ast.If():
            return True
    return Printed(syntax).is_only_printed(node)
