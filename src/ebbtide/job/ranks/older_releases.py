"""Judges whether a block can go on from a checkpoint of release 0.3.0 or earlier, which holds no variables.

It can if its variables are as its build left them, but for work space.
Two signs show that they may not be: its hooks may change one, by their source, or one changes after the restore.
"""

import ast
import io
import re
import sqlite3
from collections.abc import Container, Iterable, Iterator
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from ebbtide.job.ranks import derived, objects, older_scratch, sources
from ebbtide.job.ranks.inventory import CACHE, Inventory
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.passed_variables import Flow
from ebbtide.job.ranks.saving import ids_in_state, state_parts
from ebbtide.job.ranks.syntax import syntax_of
from ebbtide.job.ranks.work_space import WorkSpace

_HOOKS = ("constant", "setup", "step")
_TAKES_NEXT = re.compile(r"next|__next__|send|islice|read\w*|load\w*|fromfile|fromiter|genfromtxt|get_chunk")
_SETTERS = ("set_option", "set_options", "set_config")
# Release 0.4.0 saved the settings of these, or they only style pictures.
_NEED_NO_OPTIONS = ("builtins", "decimal", "logging", "os", "sys", "tempfile", "matplotlib")
_MUTATORS = frozenset({"append", "clear", "extend", "fill", "insert", "pop", "remove", "seed", "setdefault", "update"})


def loss_of(variable: str) -> LostError:
    return LostError(
        f"the job changes {variable}, and its checkpoint is from a release that saved no variables. "
        "To start a job from that checkpoint all the same, use `submit --from JOB --variables new`"
    )


def not_saved(what: str) -> LostError:
    return LostError(f"the release that made the job's checkpoint did not save {what}")


def assigned_variables(built: Inventory, work: WorkSpace) -> Iterator[str]:
    yield from assigned_in_source(built, work.nodes)
    yield from passed_variables(built, harmless=work.nodes)


def read_from_cache(built: Inventory) -> Iterator[str]:
    """The iterators and files in the cache that the steps may read on in. A step that seeks needs no position."""
    nodes = sources.run_by("step", sources.trees(built.own.values()))
    names = set(map(sources.last_name, nodes))
    loops = (one for one in nodes if isinstance(one, ast.For) and not ast.unparse(one.iter).startswith("range("))
    takes_next = any(map(_TAKES_NEXT.fullmatch, names)) or any(
        isinstance(node, ast.Break) for loop in loops for node in ast.walk(loop)
    )
    takes_next = takes_next or ("zip" in names and not _zips_only_data(built, nodes))
    reads_on = takes_next and "seek" not in names
    for item in (one for one in built.items.values() if one.path.startswith(CACHE)):
        if issubclass(cls := type(item.obj), io.IOBase):
            yield from [item.path] if reads_on and not (item.obj.closed or item.obj.writable()) else ()
        elif issubclass(cls, Iterator) and cls is not sqlite3.Cursor and takes_next:
            yield item.path


def _zips_only_data(built: Inventory, nodes: set[ast.AST]) -> bool:
    syntax, cache = syntax_of(built.own.values()), built.by_path.get(CACHE)
    job, block = built.by_path["self"].obj, SimpleNamespace(cache=cache and cache.obj)

    def is_data(node: ast.AST) -> bool:
        if isinstance(node, ast.List | ast.Tuple) or ast.unparse(node).startswith("range("):
            return True
        function = syntax.function_of(node)
        return type(function and syntax.value_of(node, function, job, block)) in (str, bytes, list, tuple, np.ndarray)

    calls = (syntax.parents[one] for one in nodes if sources.last_name(one) == "zip")
    return all(isinstance(call, ast.Call) and all(map(is_data, call.args)) for call in calls)


def options_from_setup(built: Inventory) -> Iterator[str]:
    """What the hooks set only once in a library's module. No earlier release saved that."""
    trees, libraries = sources.trees(built.own.values()), set()
    for node in (node for tree in trees for node in ast.walk(tree) if not getattr(node, "level", 0)):
        for one in node.names if isinstance(node, ast.Import | ast.ImportFrom) else ():
            if getattr(node, "module", one.name).partition(".")[0] not in (*built.own, *_NEED_NO_OPTIONS):
                libraries.add(one.asname or one.name.partition(".")[0])
    nodes = derived.once_in(tuple(trees)).nodes
    libraries -= {derived.changed_by(one) if isinstance(one, ast.Name) else getattr(one, "arg", "") for one in nodes}
    for node in nodes:
        is_set = isinstance(node, ast.Attribute | ast.Subscript) and isinstance(node.ctx, ast.Store)
        place = node.func if isinstance(node, ast.Call) and sources.last_name(node.func) in _SETTERS else node
        if isinstance(place, ast.expr) and (is_set or place is not node) and _root_of(place) in libraries:
            yield ast.unparse(node)


def views_from_kernels(built: Inventory) -> set[str]:
    """The names that hooks set once to a view that a Numba function returns. Release 0.4.0 saved a copy of it."""
    trees = sources.trees(built.own.values())
    functions = (node for tree in trees for node in ast.walk(tree) if isinstance(node, ast.FunctionDef))
    kernels = {one.name for one in functions if any(map(_compiles, one.decorator_list)) and _returns_view(one)}

    def is_view(value: ast.AST) -> bool:
        called = getattr(value, "func", ast.Pass())
        lambdas = (one for one in ast.walk(called) if isinstance(one, ast.Lambda))
        return sources.last_name(called) in kernels or (_compiles(called) and any(map(_returns_view, lambdas)))

    nodes = derived.once_in(tuple(trees)).nodes
    return {name for node in nodes for value, name in sources.flows_in(node) if is_view(value)}


def _compiles(node: ast.AST) -> bool:
    return not sources.names_in(node).isdisjoint(("jit", "njit"))


def _returns_view(function: sources.Definition) -> bool:
    def is_view(node: ast.AST | None) -> bool:
        match node:
            case ast.Subscript(_, index) if not all(
                isinstance(one, ast.Slice | ast.Constant) for one in getattr(index, "elts", [index])
            ):
                return False  # a mask or a list of indexes makes a copy
            case ast.Tuple(parts):
                return any(map(is_view, parts))
            case (
                ast.Subscript(whole)
                | ast.Attribute(whole, "T")
                | ast.Call(ast.Attribute(whole, "reshape" | "ravel" | "view" | "transpose"))
            ):
                return is_view(whole) or getattr(whole, "id", None) in [one.arg for one in function.args.args]
        return False

    if isinstance(function, ast.Lambda):
        return is_view(function.body)
    return any(is_view(one.value) for one in ast.walk(function) if isinstance(one, ast.Return))


def refuse_unsaved(built: Inventory) -> None:
    """Call it once the variables of release 0.4.0 are restored. Raises LostError if the source shows that some lack."""
    for path in older_scratch.with_data(built):
        raise not_saved(f"the data in the scratch array {path}")
    for option in options_from_setup(built):
        raise not_saved(option)
    views = views_from_kernels(built)
    for item in built.items.values():
        for name in views.intersection(item.changed):
            if isinstance(objects.entries(item.obj).get(name), np.ndarray):
                raise not_saved(f"that {item.path}.{name} is a view")


def refuse_changes_to_once(built: Inventory, path: str, changed_paths: Iterable[str]) -> None:
    """Of a value of `ebbtide.once`. An array that is only passed on is taken to be read, as 0.4.0's manual asks."""
    for changed in (one for one in changed_paths if one.startswith(path) and one[len(path) :][:1] in ".[<"):
        is_array = changed in built.by_path and isinstance(built.by_path[changed].obj, np.ndarray)
        name = re.findall(r"\w+", changed)[-1]
        if not is_array or any(name in re.findall(r"\w+", one) for one in assigned_in_source(built)):
            raise not_saved(changed)


def without_work_space(changed: Iterable[str], work: WorkSpace, job: Any, state: Any) -> list[str]:
    """An array that has become a part of the state is no mere work space."""
    in_state = ids_in_state(list(state_parts(state)))
    shared = {
        f"self.{name}" for name, one in objects.entries(job).items() if in_state & ids_in_state(list(state_parts(one)))
    }
    return [name for name in changed if name not in work.names or name in shared]


def assigned_in_source(built: Inventory, harmless: Container[ast.AST] = ()) -> Iterator[str]:
    """The variables that the source of the hooks changes, or that of any function whose name they lead to."""
    classes = {type(item.obj) for item in built.items.values() if not item.path.startswith(CACHE)}
    built_classes = {base.__name__ for cls in classes for base in cls.__mro__}
    functions: dict[str, list[tuple[ast.FunctionDef, bool]]] = {}
    nodes = [node for tree in sources.trees(built.own.values()) for node in ast.walk(tree)]
    modules = {one.asname or one.name for node in nodes if isinstance(node, ast.Import) for one in node.names}
    for holder in nodes:
        is_built = isinstance(holder, ast.ClassDef) and holder.name in built_classes
        for node in holder.body if isinstance(holder, ast.Module | ast.ClassDef) else ():
            if isinstance(node, ast.FunctionDef):
                functions.setdefault(node.name, []).append((node, is_built))
    names = list(_HOOKS)
    for name in names:  # which grows meanwhile
        for function, is_built in functions.pop(name, ()):
            for target in _assigned_in(function, is_built, modules):
                if target not in harmless and getattr(target, "value", target) not in harmless:
                    yield ast.unparse(target)
            names += sources.names_in(function) - {"__init__"}


def unsaved_before_format_3(built: Inventory) -> Iterator[str]:
    """Release 0.4.0 saved no globals of a module that was loaded by its path, nor of code from `exec`."""
    functions = [item for item in built.items.values() if type(item.obj) is FunctionType]
    if loose := [item for item in functions if objects.has_loose_globals(item.obj)]:
        yield from (name for item in loose for name in sorted(objects.operands(item.obj.__code__, "STORE_GLOBAL")))
        if any(sources.definition_of(item.obj.__code__) for item in loose):
            modules = [item for item in built.items.values() if type(item.obj) is ModuleType]
            within = tuple(f"{item.path}." for item in modules if objects.is_loose(item.obj))
            yield from (one for one in passed_variables(built) if objects.GLOBAL in one or f"{one}.".startswith(within))


def passed_variables(
    built: Inventory, hooks: Iterable[str] = _HOOKS, harmless: Container[ast.AST] = ()
) -> Iterator[str]:
    """The paths of the variables that these hooks may change."""
    flow, job = Flow(built, harmless), built.by_path["self"].obj
    try:
        for hook in hooks:
            flow.call(getattr(job, hook), [[], []], {})
    except Exception as error:  # the job's objects can be of any kind, and a doubt must not fail the job
        yield f"what its source does not show ({error!r})"
    yield from flow.changed


def _assigned_in(function: ast.FunctionDef, is_method_of_variable: bool, modules: set[str]) -> Iterator[ast.expr]:
    nodes = list(ast.walk(function))
    stored = {node.id for node in nodes if isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store)}
    local = stored | {node.arg for node in nodes if isinstance(node, ast.arg)}
    local -= {one.arg for one in function.args.args[:1] if is_method_of_variable and one.arg in ("self", "cls")}
    for node in nodes:
        if isinstance(node, ast.Assign) and _root_of(node.value) not in (None, *local):  # another name for a variable
            local -= {target.id for target in node.targets if isinstance(target, ast.Name)}
    for node in nodes:
        if isinstance(node, ast.Global):
            yield from map(ast.Name, stored.intersection(node.names))
        target: ast.expr | None = None
        if isinstance(node, ast.Attribute | ast.Subscript) and not isinstance(node.ctx, ast.Load):
            target = node
        elif isinstance(node, ast.Expr) and isinstance(node.value, ast.Call):
            called = node.value.func
            if isinstance(called, ast.Attribute) and called.attr in _MUTATORS:
                is_function = ast.unparse(called.value) in modules and called.attr != "seed"  # such as `os.remove`
                target = None if is_function else called.value
        if target and _root_of(target) not in (None, *local):
            yield target


def _root_of(node: ast.expr) -> str | None:
    while isinstance(node, ast.Attribute | ast.Subscript):
        node = node.value
    return node.id if isinstance(node, ast.Name) else None
