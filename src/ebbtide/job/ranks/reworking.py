"""Works out again, with new parameters, a value that the saved job's hooks had worked out once from the old ones.

Only its assignment is run, and only in trial builds. The new value counts if the same assignment,
with the old parameters, gives exactly the saved one: so it depends on no step, and no step has changed it.
"""

import ast
import re
from collections.abc import Collection
from types import ModuleType
from typing import Any

import numpy as np

from ebbtide.job.ranks import derived, inventory, objects, sources
from ebbtide.job.ranks.inventory import Inventory
from ebbtide.job.ranks.recipes import recipes_of

_HAS_EFFECT = re.compile(
    r"open|File|Dataset|connect|memmap|open_memmap|(save|write|dump|to_|copy[2ft]|rm|check_)\w*|tofile"
    r"|system|run|call|[pP]open|remove|unlink|rename|move|mk\w+|makedirs|u?random|uuid\d"
)


def may_repeat(name: str, modules: Collection[ModuleType], params: list[str], changed: set[str]) -> bool:
    """Whether one assignment, with no file or clock, sets the variable, and the hooks have not passed its value on."""
    once, influenced = derived.once_in(tuple(sources.trees(modules))), derived.influenced_by(modules, params)
    statements = (node for node in once.nodes if isinstance(node, ast.stmt))
    others = (one for one in statements if not isinstance(one, ast.Assign | ast.AnnAssign | ast.Return | ast.Assert))
    parts = (part for one in others if not derived.is_remark(one) for part in ast.iter_child_nodes(one))
    if any(sources.names_in(part) & influenced.keys() for part in parts if not isinstance(part, ast.stmt)):
        return False
    if len(once.statements.get(name, ())) != 1:
        return False
    (statement,) = once.statements[name]
    if once.passes_on(name, statement):
        return False
    behind = set(map(derived.name_in, recipes_of(modules).of(name).names))
    if behind & changed - {name}:
        return False
    setters = (one for other in behind - {name, ""} for one in once.statements.get(other, ()))
    if len(getattr(statement, "targets", ())) > 1 or not all(isinstance(one, ast.FunctionDef) for one in setters):
        return False
    return not any(_HAS_EFFECT.fullmatch(one) or sources.CLOCKS.fullmatch(one) for one in behind)


def is_plain(value: Any) -> bool:
    return inventory.is_setting(value) or (type(value) is np.ndarray and not value.dtype.hasobject)


def are_equal(one: Any, other: Any) -> bool:
    """Of plain values."""
    if type(one) is type(other) is np.ndarray:
        return (one.shape, one.dtype, one.tobytes()) == (other.shape, other.dtype, other.tobytes())
    return type(one) is type(other) and bool(one == other)


def work_out(built: Inventory, block: Any, holder: str, label: Any) -> Any:
    """The value that the entry of this label would get in the current build. Raises anything if it needs more."""
    name = label if type(label) is str else derived.name_in(holder)
    owner = built.by_path[holder if type(label) is str else holder.rpartition(".")[0]].obj
    (statement,) = derived.once_in(tuple(sources.trees(built.own.values()))).statements[name]
    if isinstance(statement, ast.FunctionDef):
        return getattr(owner, name)
    module, function = _home_of(statement, built.own.values())
    local = {derived.changed_by(one) for one in ast.walk(function) if isinstance(one, ast.Name)} - {name}
    space = {one: value for one, value in vars(module).items() if one not in local} | {"self": owner}
    if function.name in ("setup", "step"):
        space[function.args.args[1].arg] = block
    if type(label) is tuple:
        (target,) = (one for one in vars(statement)["targets"] if isinstance(one, ast.Subscript))
        exec(f"{ast.unparse(target.slice)} = key", {"key": label[0]}, key := dict[str, Any]())
        space |= key
    exec(compile(ast.Module([statement], []), str(module.__file__), "exec"), space)
    value = space[name] if owner is module else getattr(owner, name)
    value = value[label[0]] if type(label) is tuple else value
    return ... if isinstance(value, np.ndarray) and id(objects.root_of(value)) in built.items else value


def _home_of(statement: ast.stmt, modules: Collection[ModuleType]) -> tuple[ModuleType, ast.FunctionDef]:
    nodes = ((module, node) for module in modules for tree in sources.trees([module]) for node in ast.walk(tree))
    return next(
        (module, one) for module, one in nodes if isinstance(one, ast.FunctionDef) and statement in ast.walk(one)
    )
