"""Hashes how a job's hooks work out each variable that they set only once, to tell whether another job would differ.

A *recipe* covers the hooks' statements that lead to the variable, found by their names, and the values that those read.
"""

import ast
import ctypes
import re
import sys
from collections import ChainMap, defaultdict
from collections.abc import Collection, Iterator
from contextlib import suppress
from functools import lru_cache
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np
from xxhash import xxh3_64_digest

from ebbtide.job.ranks import derived, inventory, objects, origins, sources
from ebbtide.job.ranks.fills import fills_in
from ebbtide.job.ranks.inventory import CACHE, CONSTANT, Inventory
from ebbtide.job.ranks.objects import Kind
from ebbtide.job.ranks.printed import Printed
from ebbtide.job.ranks.syntax import syntax_in, syntax_of

CODE = slice(8)  # of a hash. The rest is of the values.
_FOLLOWS_CALLS = b"\x02"  # ends a hash. Those of release 0.5.0 are shorter, and follow no view and no argument.
_OLDER_BYTES = 16
Key = tuple[ast.FunctionDef | None, str]  # a name, with its function if it is local
Source = tuple[ast.FunctionDef | None, ast.AST]  # a piece of code, with the function that it is in

# What comes from these may differ between equal builds.
_VARIES = re.compile(
    sources.CLOCKS.pattern + r"|\w+_ns|ctime|process_time|uuid\d|token_hex|empty\w*|fileno|node|cpu_count|id"
    r"|u?[rR]and\w*|default_rng|SeedSequence"
)
_COPIES_RECORD = re.compile(r"(deep)?copy|dict|_?asdict|_?replace|update|items|values")
_PURE_BUILT_INS = {"abs", "bool", "float", "int", "len", "max", "min", "round", "str"}
_OF_BLOCK = ("constant", CONSTANT), ("cache", CACHE)


class Recipe(NamedTuple):
    digest: bytes
    names: set[str]  # in its code: `a` for a global, `self.a`, and `.a` for any other attribute or key
    parts: list[ast.AST]
    given: set[str]  # the parameters that it reads, of functions that it does not call itself


class Recipes:
    """Those of one source."""

    def __init__(self, trees: tuple[ast.Module, ...], follows_calls: bool) -> None:
        self._fills = fills_in(trees) if follows_calls else {}
        self._filled: set[str] = set()  # only once
        self._syntax = syntax_in(trees) if follows_calls else None
        self._arguments = defaultdict[Key, dict[ast.stmt, list[Source]]](dict)  # what each call passes for a parameter
        self._passed_to = defaultdict[Key, list[tuple[ast.stmt, tuple[ast.FunctionDef, str]]]](list)  # to be filled
        self._fields: dict[ast.AST, str] = {}  # by each plain value that is assigned to a dict's entry, its key
        self._once = derived.once_in(trees)
        self._in_setup = sources.reached_from("setup", list(trees)) | self._once.nodes
        self._setters = defaultdict[Key, list[Source]](list)
        self._callables = defaultdict[str, list[ast.FunctionDef]](list)
        self.receivers = defaultdict[str, list[Source]](list)  # what is done once to the variable of each name
        self._found: dict[str, Recipe] = {}
        for tree in trees:
            self._list(tree, None, [])

    def _list(self, holder: ast.AST, function: ast.FunctionDef | None, guards: list[ast.AST]) -> None:
        """`guards` decide whether, and how often, the holder's statements run."""
        for node in ast.iter_child_nodes(holder):
            if isinstance(node, ast.FunctionDef):
                is_constructor = isinstance(holder, ast.ClassDef) and node.name in ("__init__", "__post_init__")
                self._callables[vars(holder)["name"] if is_constructor else node.name].append(node)
                given = [*node.args.posonlyargs, *node.args.args, *node.args.kwonlyargs]
                defaults = dict(zip(given[::-1], [*node.args.defaults, *node.args.kw_defaults][::-1], strict=False))
                for one in given:
                    self._setters[node, one.arg] += [(None, default)] if (default := defaults.get(one)) else []
                self._list(node, node, [])
            elif not isinstance(node, ast.expr):
                inner = [*guards, *(part for name in ("test", "iter") if (part := getattr(node, name, None)))]
                parts = [(function, one) for one in (*inner, *_inputs_of(node))]
                for key in _set_by(node, function):
                    self._setters[key] += parts if key[0] or node in self._in_setup else ()
                if node in self._once.nodes and (receiver := _receiver_in(node)):
                    self.receivers[receiver] += parts
                match node:
                    case ast.Assign([ast.Subscript(ast.Name(), ast.Constant(str(field)) as index)], value) if _is_plain(
                        value
                    ):
                        self._fields[value] = self._fields[index] = field
                if function and isinstance(node, ast.stmt):
                    self._list_fills(node, function, parts)
                    self._list_arguments(node, function, inner)
                self._list(node, function, inner)

    def _list_arguments(self, statement: ast.stmt, function: ast.FunctionDef, guards: list[ast.AST]) -> None:
        for value, key in self._passed_in(statement):
            self._arguments[key].setdefault(statement, []).extend((function, one) for one in (*guards, value))

    def _passed_in(self, statement: ast.stmt) -> Iterator[tuple[ast.AST, tuple[ast.FunctionDef, str]]]:
        for call in ast.walk(getattr(statement, "value", None) or getattr(statement, "test", None) or ast.Pass()):
            if self._syntax and isinstance(call, ast.Call):
                yield from self._syntax.arguments_of(call).items()

    def _list_fills(self, statement: ast.stmt, function: ast.FunctionDef, parts: list[Source]) -> None:
        filled = self._fills.get(statement, [])
        parts = [*parts, *((function, one) for one in filled[:-1] if isinstance(one, ast.Name))]  # the views
        for node in filled:
            if isinstance(node, ast.Name) and (function, node.id) in self._setters:
                key: Key = function, node.id
            elif statement in self._once.nodes and self._once.is_left_alone(name := sources.last_name(node)):
                key = None, name
                self._filled.add(name)
            else:
                continue
            if parameter := self._parameter_for(node, statement):
                self._passed_to[key].append((statement, parameter))
            elif key[1] != "self" and key not in _set_by(statement, function):
                self._setters[key] += parts

    def _parameter_for(self, node: ast.AST, statement: ast.stmt) -> tuple[ast.FunctionDef, str] | None:
        return next((key for value, key in self._passed_in(statement) if node in ast.walk(value)), None)

    def of(self, name: str) -> Recipe:
        if name not in self._found:
            self._found[name] = self._trace(name)
        return self._found[name]

    def _trace(self, name: str) -> Recipe:
        """Each part goes with the statement that has passed its function something to fill, if one has."""
        parts = [(one, None) for one in self.receivers.get(name, ())] + self._sources((None, name), False, None, "")
        seen, names, given = set[tuple[Any, ...]]([((None, name), False, None, "")]), set[str](), set[str]()
        for (function, part), caller in parts:  # which grows meanwhile
            called = {node.func for node in ast.walk(part) if isinstance(node, ast.Call)}
            fields = {vars(node)["value"]: _field_of(node) for node in ast.walk(part) if _field_of(node)}
            for node in ast.walk(part):
                is_local = function and isinstance(node, ast.Name) and (function, node.id) in self._setters
                key = function if is_local else None, sources.last_name(node)
                names.add("" if is_local else _name_of(node))
                its_caller, field = (caller, fields.get(node, "")) if is_local and self._syntax else (None, "")
                if field and self._syntax and key[0] and not self._syntax.is_local_taken_apart(key[0], key[1]):
                    field = ""
                if not key[1] or (use := (key, node in called, its_caller, field)) in seen:
                    continue
                seen.add(use)
                parts += self._sources(*use)
                if (
                    key[0]
                    and _is_parameter(key[1], key[0])
                    and (caller or ((None, key[0].name), True, None, "") not in seen)
                ):
                    calls = self._arguments.get(key, {})
                    wanted = [one for one in calls if (one is caller if caller else self._is_once(one, key[0]))]
                    parts += (((home, _narrowed(value, field)), None) for one in wanted for home, value in calls[one])
                    given.add(key[1])
        code = [part for (_, part), _ in parts]
        return Recipe(_hash(sorted(set(map(ast.dump, code)))), names, code, given)

    def _is_once(self, call: ast.stmt, function: ast.FunctionDef) -> bool:
        return call in self._once.nodes and function.name != "__init__"

    def _sources(
        self, key: Key, is_called: bool, caller: ast.stmt | None, field: str
    ) -> list[tuple[Source, ast.stmt | None]]:
        """Of a local dict, only one `field` may be wanted."""
        parts = (
            one for one in self._leading_to(key, is_called) if not field or self._fields.get(one[1], field) == field
        )
        found = [((home, part if part in self._fields else _narrowed(part, field)), caller) for home, part in parts]
        for statement, (callee, name) in self._passed_to.get(key, ()):
            found.append(((callee, _narrowed(ast.Name(name), field)), statement))
        return found

    def _leading_to(self, key: Key, is_called: bool) -> list[Source]:
        found = list(self._setters.get(key, ()))
        for function in self._callables.get(key[1], ()):
            if is_called or any(sources.last_name(one).endswith("property") for one in function.decorator_list):
                found += ((function, statement) for statement in function.body if not derived.is_remark(statement))
        return found

    def has(self, name: str) -> bool:
        return (
            name in self._once.values
            or name in self._filled
            or (name in self.receivers and name not in self._once.renewed)
        )


@lru_cache(maxsize=8)
def _recipes_in(trees: tuple[ast.Module, ...], follows_calls: bool) -> Recipes:
    return Recipes(trees, follows_calls)


def recipes_of(modules: Collection[ModuleType], follows_calls: bool = True) -> Recipes:
    return _recipes_in(tuple(sources.trees(modules)), follows_calls)


def hashes_in(built: Inventory, names: Collection[str]) -> dict[str, bytes] | None:
    """For those of the variables that are set once. None if the source is too deeply nested to be read."""
    if not names:
        return {}
    with suppress(RecursionError):
        recipes = recipes_of(built.own.values())
        return {name: Reading(built, recipes, name).digest() for name in sorted(filter(recipes.has, names))}
    return None


class Reading:
    """A variable's recipe, with the values that it reads in one build."""

    def __init__(self, built: Inventory, recipes: Recipes, name: str) -> None:
        self._recipe = recipes.of(name)
        self._names = self._recipe.names - {name, f"self.{name}"}
        self._values = _values(built, self._names)

    def digest(self, values: set[str] | None = None) -> bytes:
        return self._recipe.digest + _hash(sorted(self._values if values is None else values)) + _FOLLOWS_CALLS

    def differs_between(self, former: Inventory, new: Inventory) -> bool:
        return _values(former, self._names) != _values(new, self._names)

    def differs_only_in_log(self, saved: bytes, former: Inventory, new: Inventory, influenced: Collection[str]) -> bool:
        """Whether the parameters explain all that differs from the `saved` hash, and are only printed.

        The two trial builds have the saved job's parameters and this one's. `influenced` is what those may reach.
        """
        before, after = _values(former, self._names), _values(new, self._names)
        if not self.digest(self._values - (after - before) | (before - after)).startswith(saved):
            return False
        differing = {one.partition("=")[0] for one in before ^ after}.union(influenced) - {""}
        syntax = syntax_of(new.own.values())
        nodes = [node for part in self._recipe.parts for node in ast.walk(part) if node in syntax.parents]
        if any(_COPIES_RECORD.fullmatch(sources.last_name(one)) or _unpacks(one) for one in nodes):
            return False
        records = _differing_records(former, new)
        if not all(syntax.is_only_taken_apart(one) for one in nodes if sources.last_name(one) in records):
            return False
        reads = [one for one in nodes if not derived.changed_by(one) and derived.name_in(_name_of(one)) in differing]
        return bool(reads) and all(map(Printed(syntax).is_only_printed, reads))


def _differing_records(former: Inventory, new: Inventory) -> set[str]:
    """The names of the objects that hold something else in one build than in the other."""
    pairs = ((path, item, former.by_path.get(path)) for path, item in new.by_path.items())
    return {derived.name_in(path) for path, item, other in pairs if not other or other.origin != item.origin} - {"self"}


def differing_from(saved: dict[str, bytes], built: Inventory) -> dict[str, Reading]:
    """The variables that this build would work out otherwise than the job that saved those hashes."""
    found = {}
    with suppress(RecursionError):
        for name, digest in saved.items():
            recipes = recipes_of(built.own.values(), len(digest) > _OLDER_BYTES)
            if recipes.has(name) and not (reading := Reading(built, recipes, name)).digest().startswith(digest):
                found[name] = reading
    return found


def rules_out(modules: Collection[ModuleType], name: str, influenced: Collection[str]) -> bool:
    """Whether the variable's recipe reads none of these. A local may have such a name too."""
    if not (recipes := recipes_of(modules)).has(name):
        return False
    recipe = recipes.of(name)
    return ({*map(derived.name_in, recipe.names), *recipe.given}).isdisjoint(influenced)


def _field_of(node: ast.AST) -> str:
    match node:
        case ast.Subscript(ast.Name(), ast.Constant(str(field))):
            return field
    return ""


def _is_plain(value: ast.AST) -> bool:
    """Whether an entry with this value has no bearing on the others. A call or a view may have."""
    calls = (ast.unparse(node.func) for node in ast.walk(value) if isinstance(node, ast.Call))
    return ast.Subscript not in map(type, ast.walk(value)) and _PURE_BUILT_INS.issuperset(calls)


def _narrowed(value: ast.AST, field: str) -> ast.AST:
    """The part of a dict's expression that gives this field, if it is plain to see."""
    match value:
        case ast.Name() if field:
            return ast.Subscript(value, ast.Constant(field))
        case ast.Dict(keys, values) if field and all(isinstance(key, ast.Constant) for key in keys):
            entries = zip(keys, values, strict=True)
            return ast.Tuple([one for key, one in entries if vars(key)["value"] == field or not _is_plain(one)])
        case ast.Call(ast.Name("dict"), [], named) if field and all(one.arg for one in named):
            return ast.Tuple([one.value for one in named if one.arg == field or not _is_plain(one.value)])
    return value


def _is_parameter(name: str, function: ast.FunctionDef) -> bool:
    return any(isinstance(one, ast.arg) and one.arg == name for one in ast.walk(function.args))


def _unpacks(node: ast.AST) -> bool:
    return isinstance(node, ast.Starred) or getattr(node, "arg", "") is None or None in getattr(node, "keys", ())


def changed_names(built: Inventory) -> set[str]:
    """Of the variables that the last save found changed, and of those that hold them."""
    found = set()
    for item in built.items.values():
        if item.changed or (item.kind is Kind.ARRAY and not item.checksum):
            found.add(derived.name_in(item.path))
            found.update(() if type(item.obj) in (list, dict) else (one for one in item.changed if type(one) is str))
    return found


def compiled_names(built: Inventory) -> set[str]:
    """Of the globals and attributes of the job that hold its compiled code, or an object of that."""
    modules = [one for one in built.own.values() if str(vars(one).get("__file__")).endswith(".so")]
    homes = {"_cffi_backend", *(one.__name__ for one in modules)}

    def is_compiled(value: Any) -> bool:
        cls = type(value)
        if issubclass(cls, ModuleType):
            return str(vars(value).get("__file__")).endswith(".so") and value.__name__ not in sys.stdlib_module_names
        return issubclass(cls, ctypes.CDLL) or cls.__module__ in homes or cls.__name__ in ("fortran", "_FuncPtr")

    entries = (entry for holder in _roots(built) for entry in objects.entries(holder).items())
    return {name for name, value in entries if type(name) is str and is_compiled(value)}


def _roots(built: Inventory) -> list[Any]:
    return [*built.own.values(), *([job.obj] if (job := built.by_path.get("self")) else [])]


@lru_cache(maxsize=8)
def _varying(trees: tuple[ast.Module, ...]) -> set[str]:
    return set(
        derived.influenced_in(list(trees), filter(_VARIES.fullmatch, set().union(*map(sources.names_in, trees))))
    )


def _values(built: Inventory, names: set[str]) -> set[str]:
    """Describes each plain value or array that these names lead to, in any order, from the job and its globals."""
    varying = _varying(tuple(sources.trees(built.own.values())))
    wanted = [name.rpartition(".") for name in names if derived.name_in(name) not in varying]
    of_any = {name for _, dot, name in wanted if dot}
    of_job = of_any if "self" in names else {name for holder, _, name in wanted if holder}
    entries = [(name, item.obj) for name, path in _OF_BLOCK if name in of_any and (item := built.by_path.get(path))]
    for root in _roots(built):
        entries += _entries_of(root, names - varying if issubclass(type(root), ModuleType) else of_job)
    found, seen = set(), set()
    for name, value in entries:  # which grows meanwhile
        item = built.items.get(id(value))
        if inventory.is_setting(value):
            text = hex(value) if type(value) is int else repr(value)
            found.add("" if "/" in text or origins.is_time(value) else f"{name}={text}")
        elif item and (type(value) is dict or type(value) is ModuleType or objects.has_only_attributes(value)):
            if id(value) not in seen:
                seen.add(id(value))
                entries += _entries_of(value, of_any)
        elif type(value) in (list, np.ndarray):
            root = built.items.get(id(objects.root_of(value))) if type(value) is np.ndarray else item
            if root and root.origin and (root.checksum or (root.first is not None and not root.changed)):
                found.add(f"{name}={root.origin[origins.NEAR]!r}")
    return found


def _entries_of(holder: Any, names: set[str]) -> list[tuple[str, Any]]:
    spaces: list[Any] = (
        [holder] if type(holder) is dict else [objects.entries(holder), *map(vars, type(holder).__mro__)]
    )
    return [(name, inside[name]) for name in names if name in (inside := ChainMap(*spaces))]


def _name_of(node: ast.AST) -> str:
    """As in `Recipe.names`. `self` stands for a call that is given the whole object."""
    match node:
        case ast.Subscript(slice=ast.Constant(str(key))) | ast.Call(
            ast.Attribute(attr="get"), [ast.Constant(str(key)), *_]
        ):
            return f".{key}"
        case ast.Attribute(holder, name):
            return f"self.{name}" if sources.last_name(holder) == "self" else f".{name}"
        case ast.Call(args=given) if "self" in map(sources.last_name, given):
            return "self"
    return sources.last_name(node)


def _hash(data: Any) -> bytes:
    return xxh3_64_digest(ascii(data).encode())


def _targets(statement: ast.AST) -> Iterator[ast.AST]:
    for target in getattr(statement, "targets", None) or [getattr(statement, "target", ast.Pass())]:
        yield from filter(derived.changed_by, ast.walk(target))


def _inputs_of(statement: ast.AST) -> list[ast.AST]:
    parts = [getattr(statement, name, None) for name in ("value", "op")]
    parts += (target.slice for target in _targets(statement) if isinstance(target, ast.Subscript))
    return [part for part in parts if isinstance(part, ast.AST)]


def _set_by(statement: ast.AST, function: ast.FunctionDef | None) -> Iterator[Key]:
    for target in _targets(statement):
        name, body = derived.changed_by(target), function.body if function else []
        while isinstance(target, ast.Subscript):
            target = target.value
        is_global = any(isinstance(one, ast.Global) and name in one.names for one in body)
        yield function if isinstance(target, ast.Name) and not is_global else None, name


def _receiver_in(statement: ast.AST) -> str:
    """The global, or attribute of `self`, within which the statement calls or sets something."""
    if isinstance(statement, ast.Assign) and isinstance(target := statement.targets[0], ast.Attribute):
        node = target.value
    elif isinstance(statement, ast.Expr) and isinstance(statement.value, ast.Call) and not derived.is_remark(statement):
        node = statement.value.func
    else:
        return ""
    while isinstance(node, ast.Attribute | ast.Subscript) and sources.last_name(node.value) != "self":
        node = node.value
    return "" if sources.last_name(node) == "self" else sources.last_name(node)
