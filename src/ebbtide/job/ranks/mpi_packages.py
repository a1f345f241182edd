"""Tells whether an installed package that finds `MPI_COMM_WORLD` for itself is meant to combine the blocks' values.

One that divides its work by rank does all of it when it is alone, and is right. So is any package in a job that was
not written for MPI, whose blocks each use it for a problem of their own.
"""

import ast
import re
import sys
from functools import cache
from types import CodeType, FrameType

from ebbtide.job.loading.user_code import is_users_file
from ebbtide.job.ranks import sources
from ebbtide.job.ranks.context import process

_COMBINING = re.compile(r"(mpi_)?i?((all)?(reduce|gatherv?)|(ex)?scan)_*", re.IGNORECASE)
_HANDING_OUT = re.compile(r"i?(scatterv?|send|sendrecv|alltoallv?)", re.IGNORECASE)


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
        would_skip = _skips_by_kept_size(frames[-1])
    else:
        would_skip = _skips_by_value_of(tuple((frame.f_code, frame.f_lasti) for frame in frames), process.current.count)
    packages = {str(frame.f_globals.get("__name__")).partition(".")[0] for frame in frames}
    return would_skip and not any(map(_may_divide_work, packages))


@cache
def _skips_by_value_of(instructions: tuple[tuple[CodeType, int], ...], blocks: int) -> bool:
    """Takes the code and the present instruction of each call that waits for the size."""
    functions, asking = [], set[ast.AST]()
    for code, offset in instructions:
        if isinstance(function := sources.definition_of(code), ast.FunctionDef):
            functions.append(function)
            _, line, _, column = list(code.co_positions())[offset // 2]
            reads = (node for node in ast.walk(function) if isinstance(node, ast.Attribute | ast.Call))
            asking.update(node for node in reads if (node.end_lineno, node.end_col_offset) == (line, column))
    sized = _sized(functions, asking)
    return any(_skips(function, sized) for function in functions)


def _skips_by_kept_size(importing: FrameType) -> bool:
    """Looks at the functions that the job names, and that use what the module's present statement sets."""
    if not (module := sys.modules.get(importing.f_globals.get("__name__", ""))):
        return False
    named = _taken_by_job(module.__name__.partition(".")[0])
    nodes = [node for tree in sources.trees([module]) for node in ast.walk(tree)]
    present = (node for node in nodes if getattr(node, "lineno", 0) == importing.f_lineno)
    kept = {name for node in present for _, name in sources.flows_in(node) if name}
    reads = {node for node in nodes if sources.last_name(node) in kept}
    functions = (node for node in nodes if isinstance(node, ast.FunctionDef) and not node.col_offset)
    return any(_skips(one, _sized([one], reads)) for one in functions if one.name in named)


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


def _conditions(node: ast.AST) -> list[ast.expr]:
    """What decides which of the node's other parts run."""
    if isinstance(node, ast.If | ast.IfExp | ast.While):
        return [node.test]
    if isinstance(node, ast.BoolOp):
        return node.values[:-1]
    if isinstance(node, ast.Match):
        return [node.subject]
    return [node.iter] if isinstance(node, ast.For) else [one.iter for one in getattr(node, "generators", ())]


def _bound_in(test: ast.expr) -> int | None:
    """The whole number with which it compares something."""
    bound = getattr(test.comparators[0], "value", None) if isinstance(test, ast.Compare) else None
    return bound if type(bound) is int else None


def _goes_by(node: ast.AST, sized: set[ast.AST]) -> bool:
    """A limit above the number of blocks decides nothing."""
    conditions = (one for one in _conditions(node) if (_bound_in(one) or 0) <= process.current.count)
    return any(part in sized for condition in conditions for part in ast.walk(condition))


def _targets(node: ast.AST) -> set[ast.AST]:
    return {one for one in ast.walk(node) if isinstance(getattr(one, "ctx", None), ast.Store)}


def _variable(node: ast.AST) -> str:
    """An attribute counts whatever holds it, since `self.size` in one function is `world.size` in the next."""
    return f".{node.attr}" if isinstance(node, ast.Attribute) else ast.unparse(node)


def _sized(functions: list[ast.FunctionDef], reads: set[ast.AST]) -> set[ast.AST]:
    """These reads of the size, and each mention of a variable whose value depends on them."""
    nodes = [node for one in functions for node in ast.walk(one) if not isinstance(node, ast.FunctionDef)]
    mentions = {node: _variable(node) for node in nodes if isinstance(node, ast.Name | ast.Attribute | ast.Subscript)}
    sized, new = set[ast.AST](), reads
    while new:
        sized |= new
        setting = [node for node in nodes if any(sized & {*ast.walk(value)} for value, _ in sources.flows_in(node))]
        setting += [node for node in nodes if _goes_by(node, sized)]
        names = {_variable(target) for node in setting for target in _targets(node)}
        new = {node for node, name in mentions.items() if name in names and node not in sized}
    return sized


def _combines(node: ast.AST) -> bool:
    """A plain `reduce`, `gather` or `scan` may be another library's, so it counts only on what is named like MPI's."""
    if not isinstance(node, ast.Attribute) or not _COMBINING.fullmatch(node.attr):
        return False
    is_plain = node.attr in ("reduce", "gather", "scan")
    return not is_plain or bool(re.search("(?i)comm|world", sources.last_name(node.value)))


def _reductions_in(nodes: list[ast.AST]) -> list[ast.AST]:
    """Takes all of a function. A name for a reduction counts too: a variable, a lambda or an inner function."""
    called, names = {node.func for node in nodes if isinstance(node, ast.Call)}, set[str]()
    later = {node for node in nodes if _combines(node) and node not in called}
    later |= {one for one in nodes[1:] if isinstance(one, sources.Definition) and any(map(_combines, ast.walk(one)))}
    for node in nodes[1:]:
        names.update([node.name] if node in later and isinstance(node, ast.FunctionDef) else ())
        names.update(name for value, name in sources.flows_in(node) if name and later.intersection(ast.walk(value)))
    return [node for node in nodes if _combines(node) or sources.last_name(node) in names]


def _compares_rank_or_size(test: ast.expr, given: set[str]) -> bool:
    """Rather than anything else, such as a flag of the caller's. `given` has the function's parameters."""
    if not isinstance(test, ast.Compare) or _bound_in(test) is None:
        return False
    name = sources.last_name(test.left)
    return name not in given and (not isinstance(test.left, ast.Attribute) or name in ("rank", "size"))


def _divisor_in(node: ast.AST) -> ast.AST:
    if isinstance(node, ast.BinOp | ast.AugAssign) and isinstance(node.op, ast.Div | ast.FloorDiv):
        return node.right if isinstance(node, ast.BinOp) else node.value
    return ast.Pass()


def _skips(function: ast.FunctionDef, sized: set[ast.AST]) -> bool:
    """Whether the size, and nothing of the caller's, decides if it combines values, over what, or how it divides."""
    nodes = list(ast.walk(function))
    calls = [part for node in _reductions_in(nodes) for part in ast.walk(node) if isinstance(part, ast.expr)]
    if not calls:
        return False
    exits = (node for node in nodes if isinstance(node, ast.Return | ast.Continue | ast.Break))
    at_stake = {*calls, *exits}
    involved = at_stake | sized | {node for node in nodes if sources.last_name(node) == "COMM_SELF"}
    deciding = [node for node in nodes if _conditions(node) and involved.intersection(ast.walk(node))]
    given = {node.arg for node in nodes if isinstance(node, ast.arg)}
    tests = (node.test for node in deciding if isinstance(node, ast.If | ast.IfExp | ast.While))
    if not all(_compares_rank_or_size(test, given) for test in tests):
        return False
    skipped = {part for node in deciding if _goes_by(node, sized) for part in ast.walk(node)}
    divisors = {part for node in nodes for part in ast.walk(_divisor_in(node))}
    data = {name for name in given if not re.search("(?i)self|comm|world", name)}  # whose `size` is an array's
    divisors -= {node for node in divisors if isinstance(node, ast.Attribute) and sources.last_name(node.value) in data}
    return bool(sized & {*calls, *divisors} or skipped & at_stake)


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
