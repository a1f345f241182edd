"""Tells whether an installed package that finds `MPI_COMM_WORLD` for itself is meant to combine the blocks' values.

One that divides its work by rank does all of it when it is alone, and is right. So is any package in a job that was
not written for MPI, whose blocks each use it for a problem of their own.
"""

import ast
import re
import sys
from functools import cache
from types import FrameType

from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks import sources
from ebbtide.job.ranks.context import process

_COMBINING = re.compile(r"(mpi_)?i?((all)?(reduce|gatherv?)|(ex)?scan)_*", re.IGNORECASE)
_HANDING_OUT = re.compile(r"i?(scatterv?|send|sendrecv|alltoallv?)", re.IGNORECASE)
_BRANCHING = ast.If | ast.IfExp | ast.BoolOp | ast.Match | ast.While | ast.For | ast.comprehension | ast.Try

_definition_of = cache(sources.definition_of)


def explain(package: str) -> str:
    return (
        f"the job imports mpi4py, and the installed {package} combines values over MPI_COMM_WORLD. That holds one rank "
        "under Ebbtide, so it would cover one block. Use the block's own calls. If one block is meant, give the "
        "package MPI.COMM_SELF, or do not import mpi4py"
    )


def only_combines(calls: set[str]) -> bool:
    """For a compiled library that can make these calls, in lower case."""
    return bool(calls := calls - {"mpi_comm_size"}) and all(map(_COMBINING.fullmatch, calls))


def job_means_world() -> bool:
    """Whether the job was written for MPI, and has no way to ask a package to work alone."""
    modules = process.current.modules.values()
    return sources.imports(modules, "mpi4py") and not sources.names_own_communicator(modules)


def would_skip_reduction(asking: FrameType) -> bool:
    """`asking` is a library's frame, which is about to hear that there is one rank."""
    if not job_means_world():
        return False
    frames = [asking]
    while frames[-1].f_code.co_name != "<module>" and (caller := frames[-1].f_back):
        if is_users_file(caller.f_code.co_filename):
            break
        frames.append(caller)
    if frames[-1].f_code.co_name == "<module>":
        called = _readers_of_kept_size(frames[-1])
    else:
        called = [one for frame in frames if isinstance(one := _definition_of(frame.f_code), ast.FunctionDef)]
    packages = {str(frame.f_globals.get("__name__")).partition(".")[0] for frame in frames}
    return any(map(_combines, called)) and not any(map(_may_divide_work, packages))


def _readers_of_kept_size(importing: FrameType) -> list[ast.FunctionDef]:
    """The functions that the job names, and that use what the module's present statement sets."""
    if not (module := sys.modules.get(importing.f_globals.get("__name__", ""))):
        return []
    named = _taken_by_job(module.__name__.partition(".")[0])
    nodes = [node for tree in sources.trees([module]) for node in ast.walk(tree)]
    present = (node for node in nodes if getattr(node, "lineno", 0) == importing.f_lineno)
    kept = {name for node in present for _, name in sources.flows_in(node)}
    functions = (node for node in nodes if isinstance(node, ast.FunctionDef) and not node.col_offset)
    return [one for one in functions if one.name in named and kept & sources.names_in(one)]


def _taken_by_job(package: str) -> set[str]:
    """The names that the job's code takes from the package."""
    nodes = [node for tree in sources.trees(process.current.modules.values()) for node in ast.walk(tree)]
    imported = [
        alias
        for node in nodes
        if isinstance(node, ast.Import | ast.ImportFrom)
        for alias in node.names
        if (getattr(node, "module", "") or alias.name).partition(".")[0] == package
    ]
    holders = {alias.asname or alias.name.rpartition(".")[2] for alias in imported}
    used = {node.attr for node in nodes if isinstance(node, ast.Attribute) and sources.last_name(node.value) in holders}
    return used | {alias.name for alias in imported}


def _has_other_conditions(function: ast.FunctionDef) -> bool:
    """Whether anything but the rank and the size may keep it from communicating, such as a flag of the caller's."""
    nodes = list(ast.walk(function))
    given = {node.arg for node in nodes if isinstance(node, ast.arg)}
    for test in (node.test for node in nodes if isinstance(node, ast.If | ast.IfExp | ast.While)):
        if not isinstance(test, ast.Compare) or type(getattr(test.comparators[0], "value", None)) is not int:
            return True
        name = sources.last_name(test.left)
        if name in given or (isinstance(test.left, ast.Attribute) and name not in ("rank", "size")):
            return True
    return False


@cache
def _combines(function: ast.FunctionDef) -> bool:
    """A plain `reduce`, `gather` or `scan` may be another library's, so it counts only on what is named like MPI's."""
    if not any(isinstance(node, _BRANCHING) for node in ast.walk(function)):
        return False  # it skips nothing, and a call on the world is refused when it is made
    if _has_other_conditions(function):
        return False
    return any(
        _COMBINING.fullmatch(node.attr)
        for node in ast.walk(function)
        if isinstance(node, ast.Attribute)
        and (
            node.attr not in ("reduce", "gather", "scan") or re.search("(?i)comm|world", sources.last_name(node.value))
        )
    )


@cache
def _may_divide_work(package: str) -> bool:
    """Whether it hands out data, or uses its rank other than to compare it with a constant or to print it."""
    modules = [one for name, one in sys.modules.copy().items() if name.partition(".")[0] == package and one]
    nodes = [node for tree in sources.trees(modules) for node in ast.walk(tree)]
    names, harmless = ["rank", "Get_rank"], set[ast.AST]()
    flows = [(_called(value), target) for node in nodes for value, target in sources.flows_in(node)]
    for name in names:  # which grows meanwhile
        names += {target for value, target in flows if sources.last_name(value) == name}.difference(names, [""])
    for node in nodes:
        if isinstance(node, ast.Compare) and all(isinstance(one, ast.Constant) for one in node.comparators):
            harmless.add(_called(node.left))
        elif isinstance(node, ast.FormattedValue):
            harmless.add(_called(node.value))
        elif not isinstance(node, ast.keyword):
            harmless.update(_called(value) for value, target in sources.flows_in(node) if target)
    read = [node for node in nodes if isinstance(getattr(node, "ctx", None), ast.Load)]
    return any(
        _HANDING_OUT.fullmatch(name := sources.last_name(node)) or (name in names and node not in harmless)
        for node in read
    )


def _called(node: ast.AST) -> ast.AST:
    """The `f` of `f()` or `return f()`. Any other node is left as it is."""
    node = (node.value or node) if isinstance(node, ast.Return) else node
    return node.func if isinstance(node, ast.Call) else node
