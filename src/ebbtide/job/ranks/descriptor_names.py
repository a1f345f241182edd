"""Tells from the user's source whether a number that equals an open file descriptor is one, or was drawn by chance."""

import ast
import re
from collections.abc import Iterator, Mapping
from types import ModuleType
from typing import Any

from ebbtide.job.ranks import sources
from ebbtide.job.ranks.losses import LostError

_DRAWS = re.compile(r"u?random|secrets|uuid\d?|rand\w*|default_rng|Random\w*|integers|choices?|sample|shuffle|rvs")
_EVERYWHERE = {"self", "cls", "block"}


def is_descriptor(path: str, modules: Mapping[str, ModuleType], has_drawn: bool) -> bool:
    """For a variable that has equalled one descriptor in the last build, and equals another now. Raises LostError."""
    trees = sources.trees(modules.values())
    flows = [flow for tree in trees for flow in _flows(tree, trees)]
    if not (drawn := _reached(_DRAWS, flows)) and not has_drawn:
        return True
    opened = _reached(sources.OPENERS, flows)
    for name in reversed(re.findall(r"\w+", path)):
        if name in drawn or name in opened:
            if (name in drawn) != (name in opened):
                return name in opened
            break
    raise LostError(f"{path} differs in each build, and may be a file descriptor or a number that was drawn")


def _reached(first: re.Pattern[str], flows: list[tuple[set[str], set[str]]]) -> set[str]:
    names = {name for given, _ in flows for name in given if first.fullmatch(name)}
    while more := {name for given, taken in flows if given & names for name in taken} - names - _EVERYWHERE:
        names |= more
    return names


def _flows(tree: ast.Module, trees: list[ast.Module]) -> Iterator[tuple[set[str], set[str]]]:
    """The names in each value, with those that may come to hold it."""
    parameters: dict[str, list[str]] = {}
    for node in (node for one in trees for node in ast.walk(one) if isinstance(node, ast.FunctionDef | ast.ClassDef)):
        inner = [node] if isinstance(node, ast.FunctionDef) else node.body
        for one in inner:
            if isinstance(one, ast.FunctionDef) and one.name in (node.name, "__init__"):
                parameters[node.name] = [each.arg for each in one.args.args if each.arg not in ("self", "cls")]
    each: Any
    for each in ast.walk(tree):
        yield from ((sources.names_in(value), {name}) for value, name in sources.flows_in(each) if name)
        if isinstance(each, ast.For | ast.comprehension):
            yield sources.names_in(each.iter), sources.names_in(each.target)
        elif isinstance(each, ast.Assign) and isinstance(each.targets[0], ast.Subscript):
            yield sources.names_in(each.value), {sources.last_name(each.targets[0].value)}
        elif isinstance(each, ast.Call):
            called = sources.last_name(each.func)
            for value, name in zip(each.args, parameters.get(called, ()), strict=False):
                yield sources.names_in(value), {name}
            if called in ("append", "add") and isinstance(each.func, ast.Attribute):
                yield sources.names_in(each), {sources.last_name(each.func.value)}
