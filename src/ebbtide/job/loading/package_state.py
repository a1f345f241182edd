"""Reads from a package's source whether a call of it can leave something behind that a later call depends on.

A memo, a table that is filled at first use and a start-up flag do not count, since any process would fill them alike.
"""

import ast
import re
from collections.abc import Iterator

OPTIONS = re.compile(r"config|option|setting|param|pref|default", re.IGNORECASE)  # these move in a shared package too
_CHANGING_METHODS = frozenset({"add", "append", "appendleft", "extend", "insert", "pop", "popleft", "remove", "update"})
_CHANGING_FUNCTIONS = frozenset({"heappop", "heappush", "next"})
_STREAMS = frozenset({"Generator", "Random", "RandomState", "count", "cycle", "default_rng"})


def _name(node: ast.AST) -> str:
    return getattr(node, "attr", None) or getattr(node, "id", "")


def _root(node: ast.AST) -> str:
    """The variable in which `a.b[c]` lies. That of `type(self).b` is `cls`."""
    while isinstance(node, ast.Attribute | ast.Subscript) and _name(node) != "__class__":
        node = node.value
    is_class = _name(node.func) == "type" if isinstance(node, ast.Call) else _name(node) == "__class__"
    return "cls" if is_class else getattr(node, "id", "")


def _assignments(nodes: list[ast.AST]) -> Iterator[tuple[ast.AST, ast.AST]]:
    """Each target, with the node from which its value comes."""
    for node in nodes:
        if isinstance(node, ast.Assign | ast.AnnAssign | ast.AugAssign | ast.NamedExpr) and node.value:
            for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
                source = node if isinstance(node, ast.AugAssign) else node.value
                yield from ((one, source) for one in getattr(target, "elts", [target]))


def _changed_by(function: ast.FunctionDef, methods: set[str]) -> Iterator[str]:
    """The variables outside it that it advances, adds to, or sets from its arguments."""
    nodes = list(ast.walk(function))
    declared = {name for node in nodes if isinstance(node, ast.Global) for name in node.names}
    local = {node.arg for node in nodes if isinstance(node, ast.arg)} - {"self", "cls"}
    local |= {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)} - declared
    changed = []
    for target, source in _assignments(nodes):
        read = set(map(_root, ast.walk(source)))
        is_memo = isinstance(target, ast.Subscript) and not isinstance(target.slice, ast.Constant | ast.Slice)
        if _root(target) in read or (read & local and not is_memo and not OPTIONS.search(_root(target))):
            changed.append(target)
    for call in (node for node in nodes if isinstance(node, ast.Call)):
        changed += [call.func] * (isinstance(call.func, ast.Attribute) and call.func.attr in methods)
        changed += call.args[:1] * (_name(call.func) in _CHANGING_FUNCTIONS)
    return (name for name in map(_root, changed) if name not in local)


def keeps_state(trees: list[ast.Module]) -> bool:
    functions = [node for tree in trees for node in ast.walk(tree) if isinstance(node, ast.FunctionDef)]
    inside = {node for function in functions for node in ast.walk(function)}
    outside = [node for tree in trees for node in ast.walk(tree) if node not in inside]
    lasting = {"cls", *(node.name for node in outside if isinstance(node, ast.ClassDef))}
    for target, source in _assignments(outside):
        lasting.add(_root(target))
        is_stream = any(isinstance(node, ast.Call) and _name(node.func) in _STREAMS for node in ast.walk(source))
        if is_stream and (_root(target).startswith("_") or isinstance(source, ast.Attribute)):
            return True  # a public generator moves in a shared package too
    relative = (node for node in outside if isinstance(node, ast.ImportFrom) and node.level)
    lasting |= {one.asname or one.name for node in relative for one in node.names}
    methods = set(_CHANGING_METHODS)
    methods |= {one.name for one in functions if one.name != "__init__" and "self" in _changed_by(one, methods)}
    return any(name and name in lasting for function in functions for name in _changed_by(function, methods))
