"""Tells from the user's source whether a number that equals an open file descriptor is one, or was drawn by chance."""

import ast
import re
from collections import defaultdict
from collections.abc import Iterator, Mapping
from functools import lru_cache
from types import ModuleType, SimpleNamespace
from typing import Any

from ebbtide.job.ranks import sources
from ebbtide.job.ranks.losses import LostError

_DRAWS = re.compile(r"u?random|secrets|uuid\d?|rand\w*|default_rng|Random\w*|integers|choices?|sample|shuffle|rvs")
GIVERS = re.compile("fileno|mkstemp")  # the calls that give nothing but descriptors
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


def renew_in_state(state: Any, renewed: Mapping[tuple[Any, int], int], modules: Mapping[str, ModuleType]) -> None:
    """Changes the entries that are copies of variables which have got other numbers. Raises LostError for any other.

    `renewed` has each new number by its variable's name and old number.
    """
    sources_of = _given_names(tuple(sources.trees(modules.values())))
    values = [state]
    for value in values:  # which grows meanwhile
        entries = vars(value) if type(value) is SimpleNamespace else value if type(value) is dict else {}
        values += value if type(value) in (list, tuple) else entries.values()
        for key, number in entries.items():
            names = sources_of.get(key, ()) if type(number) is int and number > 2 else ()
            if new := {renewed[name, number] for name in names if (name, number) in renewed}:
                entries[key] = new.pop()
            elif any(name.endswith("()") and GIVERS.fullmatch(name[:-2]) for name in names):
                raise LostError(f"{key!r} in the state is the number of a file descriptor. Keep the file instead")


@lru_cache(maxsize=8)
def _given_names(trees: tuple[ast.Module, ...]) -> dict[Any, set[str]]:
    """By key: the variables that the source assigns to it as they are, and the calls, as `name()`."""
    found = defaultdict[Any, set[str]](set)
    for node in (node for tree in trees for node in ast.walk(tree)):
        flows: list[tuple[ast.AST, Any]] = [*sources.flows_in(node)] if isinstance(node, ast.keyword) else []
        if isinstance(node, ast.Dict):
            flows += ((one, getattr(key, "value", "")) for key, one in zip(node.keys, node.values, strict=True))
        elif isinstance(node, ast.Assign):
            flows += ((node.value, _key_of(one)) for one in node.targets)
        for value, key in flows:
            found[key].add(
                f"{sources.last_name(value.func)}()" if isinstance(value, ast.Call) else sources.last_name(value)
            )
    found.pop("", None)
    return dict(found)


def _key_of(target: ast.expr) -> Any:
    """Empty if it cannot be an entry of the state."""
    if isinstance(target, ast.Attribute):
        return "" if sources.last_name(target.value) in _EVERYWHERE else target.attr
    return getattr(getattr(target, "slice", None), "value", "")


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
