"""Judges whether a block can go on from a checkpoint of release 0.3.0 or earlier, which holds no variables.

It can if its variables are as its build left them, but for work space.
Two signs show that they may not be: its hooks may change one, by their source, or one changes after the restore.
"""

import ast
from collections.abc import Container, Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any

from ebbtide.job.ranks import objects, sources
from ebbtide.job.ranks.inventory import CACHE, Inventory
from ebbtide.job.ranks.losses import LostError
from ebbtide.job.ranks.passed_variables import Flow
from ebbtide.job.ranks.saving import ids_in_state, state_parts
from ebbtide.job.ranks.work_space import WorkSpace

_HOOKS = ("constant", "setup", "step")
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
