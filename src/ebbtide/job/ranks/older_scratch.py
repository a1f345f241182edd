"""Finds the scratch arrays that carry data from step to step, by the job's source. Release 0.4.0 saved none."""

import ast
from collections.abc import Iterator

import numpy as np

from ebbtide.job.ranks import derived, fills, objects, sources
from ebbtide.job.ranks.inventory import Inventory, Item, is_scratch
from ebbtide.job.ranks.syntax import Syntax, syntax_in

_READERS = ("sum", "mean", "min", "max", "copy", "tolist")


def with_data(built: Inventory) -> Iterator[str]:
    """The paths of those that only `setup` fills, or that steps only ever add to."""
    trees = sources.trees(built.own.values())
    once, syntax = derived.once_in(tuple(trees)), syntax_in(tuple(trees))
    nodes = sources.reached_from("__init__", trees) | sources.reached_from("cache", trees)
    listed = [part for one in nodes if isinstance(one, ast.Tuple | ast.List) for part in one.elts]
    hidden = {sources.last_name(one) for one in listed if isinstance(getattr(one, "ctx", None), ast.Load)}
    read = {sources.last_name(one) for one in nodes if isinstance(getattr(one, "ctx", None), ast.Load)}
    for item in built.items.values():
        if is_scratch(item.obj) and "[" not in item.path and (names := _names_of(item, built)).isdisjoint(hidden):
            mentions = (node for node in once.repeated if sources.last_name(node) in names)
            follows_calls = names.isdisjoint(read)  # or the build may have left a way to clear it unseen
            uses = {use for node in mentions for use in _uses_of(node, syntax, follows_calls, set())}
            if uses and "may be set" not in uses and ("added to" in uses or not names.isdisjoint(once.values)):
                yield item.path


def _names_of(array: Item, built: Inventory) -> set[str]:
    """Of the variables that hold the array or a view of all of it, and of the collections that do."""
    names = {derived.name_in(array.path)}
    for holder in built.items.values():
        for label, value in (holder.first or {}).items():
            if (
                issubclass(type(value), np.ndarray)
                and objects.root_of(value) is array.obj
                and value.nbytes == array.obj.nbytes
            ):
                names.add(label if type(label) is str else derived.name_in(holder.path))
    return names - {""}


def _uses_of(node: ast.AST, syntax: Syntax, follows_calls: bool, seen: set[ast.AST]) -> Iterator[str]:
    while isinstance(parent := syntax.parents[node], ast.Subscript) and parent.value is node:
        node = parent
    if follows_calls and isinstance(
        call := syntax.parents[parent] if isinstance(parent, ast.keyword) else parent, ast.Call
    ):
        if node in (given := syntax.arguments_of(call)) and node not in seen:
            function, name = given[node]
            mentions = (one for one in ast.walk(function) if getattr(one, "id", "") == name)
            yield from (use for one in mentions for use in _uses_of(one, syntax, True, seen | {node}))
        else:
            places = call.args[:2], fills.outputs_of(call)
            is_both = all(ast.unparse(node) in map(ast.unparse, one) for one in places)
            yield "added to" if is_both and sources.last_name(call.func) == "add" else "may be set"
    elif isinstance(parent, ast.AugAssign) and getattr(parent.value, "value", None) != 0:
        yield "added to" if parent.target is node else "read"
    else:
        is_read = isinstance(parent, ast.BinOp | ast.Compare) or sources.last_name(parent) in _READERS
        yield "read" if is_read else "may be set"
