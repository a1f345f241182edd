"""Reads from a package's source whether a call of it can leave something behind that a later call depends on.

A memo, a table that is filled at first use and a start-up flag do not count, since any process would fill them alike.
"""

import ast
import re
import sys
from collections.abc import Iterator

OPTIONS = re.compile(r"config|option|setting|param|pref|default", re.IGNORECASE)  # these move in a shared package too
_CHANGING_METHODS = frozenset({"add", "append", "appendleft", "extend", "insert", "pop", "popleft", "remove", "update"})
_CHANGING_FUNCTIONS = frozenset({"heappop", "heappush", "next"})
_GENERATORS = frozenset({"Generator", "Random", "RandomState", "default_rng"})
_STREAMS = _GENERATORS | {"count", "cycle"}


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


def _declared(function: ast.FunctionDef) -> set[str]:
    return {name for node in ast.walk(function) if isinstance(node, ast.Global) for name in node.names}


def _kept_defaults(function: ast.FunctionDef) -> list[str]:
    """The parameters whose default is one collection for all calls."""
    pairs = zip(reversed(function.args.args), reversed(function.args.defaults), strict=False)
    return [parameter.arg for parameter, default in pairs if isinstance(default, ast.List | ast.Dict)]


def _grows_table(node: ast.AST) -> bool:
    """Whether it is a loop that makes a table as long as a call needs it."""
    return isinstance(node, ast.While) and bool(re.match(r"len\(\w+\) <|\w+ >=? len\(", ast.unparse(node.test)))


def _changed_by(function: ast.FunctionDef, methods: set[str]) -> Iterator[str]:
    """The variables outside it that it advances, adds to, or sets from its arguments."""
    growing = {node for loop in ast.walk(function) if _grows_table(loop) for node in ast.walk(loop)}
    nodes = [node for node in ast.walk(function) if node not in growing or isinstance(node, ast.Name)]
    declared = _declared(function)
    given = {node.arg for node in nodes if isinstance(node, ast.arg)} - {"self", "cls", *_kept_defaults(function)}
    stored = {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)}
    loaded = {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Load)}
    local, changed = given | (stored - declared), []
    for target, source in _assignments(nodes):
        read = set(map(_root, ast.walk(source)))
        if isinstance(target, ast.Subscript) and not isinstance(target.slice, ast.Constant | ast.Slice):
            is_set = _name(source) in given  # or else it is a memo
        else:
            is_set = bool(read & local) or _root(target) not in loaded
        if _root(target) in read or (is_set and not OPTIONS.search(_root(target))):
            changed.append(target)
    for call in (node for node in nodes if isinstance(node, ast.Call)):
        changed += [call.func] * (isinstance(call.func, ast.Attribute) and call.func.attr in methods)
        changed += call.args[:1] * (_name(call.func) in _CHANGING_FUNCTIONS)
    return (name for name in map(_root, changed) if name not in local)


def changes_shared_modules(tree: ast.Module) -> bool:
    """Whether it sets an attribute or an item of something from the standard library, NumPy or SciPy."""
    nodes, shared = list(ast.walk(tree)), sys.stdlib_module_names | {"numpy", "scipy"}
    imported = {
        (alias.asname or alias.name).partition(".")[0]
        for one in nodes
        if isinstance(one, ast.Import | ast.ImportFrom) and not getattr(one, "level", 0)
        for alias in one.names
        if getattr(one, "module", alias.name).partition(".")[0] in shared
    }
    changed = [target for target, _ in _assignments(nodes) if not isinstance(target, ast.Name)]
    changed += [one.args[0] for one in nodes if isinstance(one, ast.Call) and _name(one.func) == "setattr" and one.args]
    return not imported.isdisjoint(map(_root, changed))


def keeps_state(trees: list[ast.Module]) -> bool:
    functions = [node for tree in trees for node in ast.walk(tree) if isinstance(node, ast.FunctionDef)]
    inside = {node for function in functions for node in ast.walk(function)}
    outside = [node for tree in trees for node in ast.walk(tree) if node not in inside]
    lasting = {"cls", *(node.name for node in outside if isinstance(node, ast.ClassDef))}
    lasting |= {name for one in functions for name in (*_declared(one), *_kept_defaults(one))}
    lasting |= {one.name for one in functions if not one.col_offset}  # which may have attributes
    streams = _STREAMS | {one.name for one in functions if ast.Nonlocal in map(type, ast.walk(one))}
    for target, source in _assignments(outside):
        lasting.add(_root(target))
        made = streams & {_name(node.func) for node in ast.walk(source) if isinstance(node, ast.Call)}
        is_hidden = _root(target).startswith("_") or isinstance(source, ast.Attribute)
        if made - _GENERATORS or (made and is_hidden):  # a public generator moves in a shared package too
            return True
    relative = (node for node in outside if isinstance(node, ast.ImportFrom) and node.level)
    lasting |= {one.asname or one.name for node in relative for one in node.names}
    methods = set(_CHANGING_METHODS)
    methods |= {one.name for one in functions if one.name != "__init__" and "self" in _changed_by(one, methods)}
    return any(name and name in lasting for function in functions for name in _changed_by(function, methods))
