"""Finds the variables that, by the job's source, carry nothing from one call to the next.

Those are the attributes of `self`, and the global generators, that every function sets anew before it uses them.
"""

import ast
import re
from collections.abc import Iterable, Iterator
from functools import lru_cache

from ebbtide.job.ranks import derived, sources

_GENERATORS = {"np.random": "numpy.random", "numpy.random": "numpy.random", "random": "random"}
_OWN_GENERATORS = re.compile(r"default_rng|[A-Z]\w*")
_DRAWS_UNASKED = re.compile(r"rvs|sample|random_array")
_ALLOCATORS = re.compile(r"(zeros|empty|ones|full)(_like)?|copy|scratch")
_INTROSPECTION = {"getattr", "vars", "__dict__", "eval", "exec"}
_WHOLE = ""  # stands for all of a variable, among the indexes of the parts that have been set


class WorkSpace:
    """`names` has those variables, and `nodes` the places in the source that stand for them."""

    def __init__(self, trees: list[ast.Module]) -> None:
        self._places: dict[ast.AST, str] = {}
        self._carried: set[str] = set()
        # What these read may get a second name that lasts.
        self._building = sources.reached_from("setup", trees) - sources.reached_from("step", trees)
        self._building.update(*(sources.reached_from(hook, trees) for hook in ("__init__", "constant", "cache")))
        for tree in trees:
            self._follow(tree.body, set(), {})
        if any(sources.names_in(tree) & _INTROSPECTION for tree in trees):
            self._carried.update(set(self._places.values()) - _GENERATORS.keys())
        self.nodes = {node for node, name in self._places.items() if name not in self._carried}
        self.names = {self._places[node] for node in self.nodes}
        # A library may draw unseen from a generator that only an earlier hook has seeded.
        self.seeded_by_result = self.names & _seeded_in(sources.run_by("result", trees))
        each_step = sources.run_by("step", trees) - derived.once_in(tuple(trees)).nodes
        self.names -= set(_GENERATORS.values()) - _seeded_in(each_step)

    def _follow(self, body: Iterable[ast.AST], written: set[tuple[str, str]], aliases: dict[str, str]) -> None:
        """`written` has each variable and index that is sure to have been set. `aliases` are local names."""
        for node in body:
            if isinstance(node, ast.FunctionDef):
                self._follow(node.body, set(), dict(aliases))
            elif isinstance(node, ast.Assign) and len(node.targets) == 1:
                self._assign(node.targets[0], node.value, written, aliases)
            elif isinstance(node, ast.Expr):
                self._evaluate(node.value, written, aliases)
            elif isinstance(node, ast.ImportFrom) and "random" in (node.module or "").split("."):
                if not all(_OWN_GENERATORS.fullmatch(one.name) for one in node.names):
                    self._carried.update(_GENERATORS.values())
            elif isinstance(node, ast.expr):
                self._read(node, written, aliases)
            else:  # any of its parts may or may not run
                for _, part in ast.iter_fields(node):
                    parts, inner = part if isinstance(part, list) else [part], dict(aliases)
                    self._follow([one for one in parts if isinstance(one, ast.AST)], set(written), inner)
                    self._carried.update(name for _, name in inner.items() ^ aliases.items())

    def _assign(
        self, target: ast.expr, value: ast.expr, written: set[tuple[str, str]], aliases: dict[str, str]
    ) -> None:
        pairs = [(target, value)]
        if isinstance(target, ast.Tuple) and isinstance(value, ast.Tuple) and len(target.elts) == len(value.elts):
            pairs = list(zip(target.elts, value.elts, strict=True))
        named = {one.id: name for one, its in pairs if isinstance(one, ast.Name) and (name := self._name(its, aliases))}
        pairs = [pair for pair in pairs if getattr(pair[0], "id", None) not in named]
        for _, its in pairs:
            self._evaluate(its, written, aliases)
        for one, its in pairs:
            name = self._name(one, aliases)
            if name and isinstance(one, ast.Attribute) and _is_new(its) and name not in (aliases | named).values():
                written.add((name, _WHOLE))
            else:
                (self._write if isinstance(one, ast.Subscript) else self._read)(one, written, aliases)
                self._carried.add(name)
        aliases |= named

    def _evaluate(self, node: ast.expr, written: set[tuple[str, str]], aliases: dict[str, str]) -> None:
        if not isinstance(node, ast.Call) or not (target := _overwritten_by(node)):
            return self._read(node, written, aliases)
        for one in (getattr(node.func, "value", node.func), *node.args, *(key.value for key in node.keywords)):
            if one is not target:
                self._read(one, written, aliases)
        return self._write(target, written, aliases)

    def _write(self, node: ast.expr, written: set[tuple[str, str]], aliases: dict[str, str]) -> None:
        if (part := self._part(node, aliases))[0]:
            written.add(part)
        else:
            self._read(node, written, aliases)

    def _read(self, node: ast.AST, written: set[tuple[str, str]], aliases: dict[str, str]) -> None:
        name, index = self._part(node, aliases)
        if (
            isinstance(node, ast.Attribute)
            and ast.unparse(node.value) in _GENERATORS
            and _OWN_GENERATORS.fullmatch(node.attr)
        ):
            return
        if isinstance(node, ast.Tuple | ast.List) and isinstance(node.ctx, ast.Store):
            self._carried.update(self._name(one, aliases) for one in node.elts)
        if _DRAWS_UNASKED.fullmatch(sources.last_name(node)) and ("numpy.random", _WHOLE) not in written:
            self._carried.add("numpy.random")
        if isinstance(node, ast.Attribute) and not name:  # its object may be the job, under another name
            self._carried.add(f"self.{node.attr}")
        if not name:
            for child in ast.iter_child_nodes(node):
                self._read(child, written, aliases)
        elif written.isdisjoint([(name, index), (name, _WHOLE)]) or (
            node in self._building and name not in _GENERATORS
        ):
            self._carried.add(name)

    def _part(self, node: ast.AST, aliases: dict[str, str]) -> tuple[str, str]:
        """The variable, if any, and its index if that is the same each time."""
        if isinstance(node, ast.Subscript) and not sources.names_in(node.slice):
            index = ast.unparse(node.slice)
            return self._name(node.value, aliases), index if index.strip("():,. ") else _WHOLE
        return self._name(node, aliases), _WHOLE

    def _name(self, node: ast.AST, aliases: dict[str, str]) -> str:
        text = ast.unparse(node) if isinstance(node, ast.Name | ast.Attribute) else ""
        if name := text if re.fullmatch(r"self\.\w+", text) else aliases.get(text) or _GENERATORS.get(text, ""):
            self._places[node] = name
        return name


@lru_cache(maxsize=8)
def work_space_of(trees: tuple[ast.Module, ...]) -> WorkSpace:
    return WorkSpace(list(trees))


def _seeded_in(nodes: Iterable[ast.AST]) -> set[str]:
    """The generators that a function always seeds, before it calls anything that may draw unseen."""
    found = set()
    for function in (node for node in nodes if isinstance(node, ast.FunctionDef)):
        for statement in _in_order(function.body):
            calls = [ast.unparse(one.func) for one in ast.walk(statement) if isinstance(one, ast.Call)]
            if isinstance(statement, ast.Expr) and calls and (name := _GENERATORS.get(calls[0].removesuffix(".seed"))):
                found.add(name)
            elif not all(
                re.fullmatch(r"(np|numpy|block|time)\..*|print|int|len|min|max|abs|float|round|range|\w+\.get", one)
                for one in calls
            ):
                break
    return found


def _in_order(body: list[ast.stmt]) -> Iterator[ast.stmt]:
    """A loop that surely runs comes after its first statement."""
    for statement in body:
        if isinstance(statement, ast.For) and re.fullmatch(r"range\([1-9]\d*\)", ast.unparse(statement.iter)):
            yield from _in_order(statement.body[:1])
        yield statement


def _overwritten_by(call: ast.Call) -> ast.expr | None:
    name, keywords = sources.last_name(call.func), {one.arg: one.value for one in call.keywords}
    if isinstance(call.func, ast.Attribute) and name in ("fill", "seed") and call.args:
        return call.func.value
    is_numpys = ast.unparse(call.func).startswith(("np.", "numpy.")) and keywords.keys().isdisjoint(("where", None))
    return None if not is_numpys else call.args[0] if name == "copyto" and call.args else keywords.get("out")


def _is_new(value: ast.expr) -> bool:
    """Whether no other variable can hold the value. An array of the state may be swapped with one."""
    if isinstance(value, ast.Call):
        return bool(_ALLOCATORS.fullmatch(sources.last_name(value.func)))
    return isinstance(value, ast.BinOp) or bool(re.fullmatch(r"None|state\['\w+'\]", ast.unparse(value)))
