"""What the source of the user's modules says about values that look alike in memory."""

import ast
import builtins
import hashlib
import re
import sys
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

from ebbtide.job.loading.parsing import parse

Definition = ast.FunctionDef | ast.Lambda

CLOCKS = re.compile(r"time|time_ns|now|utcnow|today|monotonic|perf_counter|getp?pid|gethostname|mktime|strftime")
_SEEDERS = re.compile(r"seed|srand\d*|default_rng|Random|RandomState|SeedSequence|PCG64|Philox|MT19937|SFC64")
OPENERS = re.compile(r"fileno|detach|pipe2?|dup2?|mkstemp|openpty|\w*fd(_\w+)?|CDLL|cdll|dlopen|load_library|FFI")
POSITIONS = re.compile(r"l?seek|tell|f?truncate|getsize|st_size")
_WEAK = re.compile(r"weakref|Weak(Set|Method|KeyDictionary|ValueDictionary)")
_EXTENSIONS = re.compile(r"overload(_\w+)?|intrinsic|lower_\w+|generated_jit")


@lru_cache(maxsize=1024)
def _tree(file: str) -> ast.Module | None:
    with suppress(OSError, SyntaxError, ValueError):
        return parse(Path(file).read_bytes(), file)
    return None


def _files(modules: Iterable[ModuleType]) -> tuple[str, ...]:
    return tuple(sorted({file for one in modules if isinstance(file := vars(one).get("__file__"), str)}))


def _python_files(modules: Iterable[ModuleType]) -> tuple[str, ...]:
    return tuple(file for file in _files(modules) if not file.endswith(".so"))


def trees(modules: Iterable[ModuleType]) -> list[ast.Module]:
    return list(filter(None, map(_tree, _files(modules))))


def definition_of(code: CodeType) -> Definition | None:
    for node in ast.walk(_tree(code.co_filename) or ast.Pass()):
        if not isinstance(node, Definition) or getattr(node, "name", "<lambda>") != code.co_name:
            continue
        if min(one.lineno for one in (node, *getattr(node, "decorator_list", ()))) == code.co_firstlineno:
            return node
    return None


def imported_by(node: ast.Import | ast.ImportFrom) -> dict[str, list[Any]]:
    """What each name that it binds would be, if the module is loaded already."""
    if isinstance(node, ast.ImportFrom):
        space = getattr(sys.modules.get(node.module or ""), "__dict__", {})
        found = {one.asname or one.name: space.get(one.name) for one in node.names}
    else:
        named = [(one.asname, one.name if one.asname else one.name.partition(".")[0]) for one in node.names]
        found = {alias or name: sys.modules.get(name) for alias, name in named}
    return {name: [] if value is None else [value] for name, value in found.items()}


def names_in(node: ast.AST) -> set[str]:
    """Those of variables, of attributes and of what is imported."""
    return {getattr(one, "attr", getattr(one, "id", getattr(one, "name", ""))) for one in ast.walk(node)} - {"", None}


def reached_from(hook: str, trees: list[ast.Module]) -> set[ast.AST]:
    """All parts of the functions of this name, and of any function whose name they lead to."""
    functions = [node for tree in trees for node in ast.walk(tree) if isinstance(node, ast.FunctionDef)]
    names, reached = [hook], set[ast.AST]()
    for name in names:  # which grows meanwhile
        for function in (one for one in functions if one.name == name):
            reached.update(ast.walk(function))
            names += names_in(function) - {"__init__", *names}
    return reached


@lru_cache(maxsize=8)
def digest_of_build(trees: tuple[ast.Module, ...]) -> bytes:
    """A hash of the code that the import, the constructor, `constant` and `cache` may run."""
    nodes, functions = list[ast.AST](trees), dict[str, list[ast.AST]]()
    reached, digest = {"constant", "cache"}, hashlib.blake2b(digest_size=8)
    for node in nodes:  # which grows meanwhile
        digest.update(
            ascii(
                [type(node), *(one for _, one in ast.iter_fields(node) if not isinstance(one, ast.AST | list))]
            ).encode()
        )
        reached.add(name := last_name(node) or getattr(node, "name", ""))
        nodes += functions.pop(name, ())
        for child in ast.iter_child_nodes(node):
            is_unused = isinstance(child, ast.FunctionDef) and child.name not in reached and child.name[-2:] != "__"
            (functions.setdefault(vars(child)["name"], []) if is_unused else nodes).append(child)
    return digest.digest()


def run_by(hook: str, trees: list[ast.Module]) -> set[ast.AST]:
    """As `reached_from`, but `block.cache` and `block.constant` are no calls of those hooks."""
    nodes = reached_from(hook, trees)
    hooks = [one for one in nodes if isinstance(one, ast.FunctionDef) and one.name in ("cache", "constant")]
    return nodes.difference(*map(ast.walk, hooks))


def can_get_descriptors(modules: Iterable[ModuleType]) -> bool:
    """Whether the code may come by the number of a file descriptor, other than through `os.open`."""
    return _may_name(_files(modules), OPENERS)


def uses_positions(modules: Iterable[ModuleType]) -> bool:
    """Whether the code may ask for a position in a file or for its size, or set one."""
    return _may_name(_python_files(modules), POSITIONS)


def may_name(modules: Iterable[ModuleType], names: re.Pattern[str]) -> bool:
    return _may_name(_python_files(modules), names)


def uses_weak_references(modules: Iterable[ModuleType]) -> bool:
    return _may_name(_python_files(modules), _WEAK)


def names_own_communicator(modules: Iterable[ModuleType]) -> bool:
    return _may_name(_python_files(modules), re.compile("COMM_SELF"))


def extends_numba(modules: Iterable[ModuleType]) -> bool:
    """Whether a kernel may run code of the user's that it does not name."""
    return _may_name(_python_files(modules), _EXTENSIONS)


@lru_cache(maxsize=64)
def _may_name(files: tuple[str, ...], names: re.Pattern[str]) -> bool:
    return any(not (tree := _tree(file)) or any(map(names.fullmatch, names_in(tree))) for file in files)


def recasts_arrays(modules: Iterable[ModuleType]) -> bool:
    """Whether the code may change an array's shape, dtype or flags in place, which even a read-only array allows."""
    return any(map(_recasts_arrays, _files(modules)))


@lru_cache(maxsize=1024)
def _recasts_arrays(file: str) -> bool:
    return any(map(_is_recast, ast.walk(_tree(file) or ast.Pass())))


def _is_recast(node: ast.AST) -> bool:
    """To lock an array changes nothing, and NumPy resizes a shared one only when it is told not to check."""
    if isinstance(node, ast.Call):
        is_unchecked = last_name(node.func) == "resize" and any(one.arg == "refcheck" for one in node.keywords)
        given = [*node.args, *(one.value for one in node.keywords)] if last_name(node.func) == "setflags" else []
        return is_unchecked or any(getattr(one, "value", True) for one in given)
    if isinstance(node, ast.Assign) and last_name(node.targets[0]) == "writeable":
        return bool(getattr(node.value, "value", True))
    if isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store):
        holder = last_name(node.value)
        return holder == "dtype" or (node.attr in ("shape", "dtype", "strides") and holder not in ("self", "cls"))
    return False


def imports(modules: Iterable[ModuleType], package: str) -> bool:
    return any(package in _packages_imported_by(file) for file in _files(modules))


@lru_cache(maxsize=1024)
def _packages_imported_by(file: str) -> set[str]:
    nodes = list(ast.walk(_tree(file) or ast.Pass()))
    names = [node.module or "" for node in nodes if isinstance(node, ast.ImportFrom)]
    names += [one.name for node in nodes if isinstance(node, ast.Import) for one in node.names]
    return {name.partition(".")[0] for name in names}


def hands_out(modules: Iterable[ModuleType], name: str) -> bool:
    """Whether the code passes what has this name, under any other, to a function that it does not define."""
    return _hands_out(_files(modules), name)


@lru_cache(maxsize=64)
def _hands_out(files: tuple[str, ...], name: str) -> bool:
    nodes = [node for tree in filter(None, map(_tree, files)) for node in ast.walk(tree)]
    defined = {node.name for node in nodes if isinstance(node, ast.FunctionDef | ast.ClassDef)} | vars(builtins).keys()
    flows = [(last_name(value), target) for node in nodes for value, target in flows_in(node)]
    names = [name]
    for known in names:  # which grows meanwhile
        names += {target for source, target in flows if source == known}.difference(names, [""])
    calls = [node for node in nodes if isinstance(node, ast.Call) and last_name(node.func) not in defined]
    return any(last_name(one) in names for call in calls for one in (*call.args, *(key.value for key in call.keywords)))


def seeds_from_clock(modules: Iterable[ModuleType]) -> bool:
    """Whether a seed may come from a clock or from the process. Builds that agree in one process then prove nothing."""
    return _seeds_from_clock(_files(modules))


@lru_cache(maxsize=64)
def _seeds_from_clock(files: tuple[str, ...]) -> bool:
    nodes = [node for tree in filter(None, map(_tree, files)) for node in ast.walk(tree)]
    flows = [flow for node in nodes for flow in flows_in(node)]
    calls = [node for node in nodes if _calls(node, _SEEDERS) and isinstance(node, ast.Call)]
    sources: list[ast.AST] = [one for call in calls for one in (*call.args, *call.keywords)]
    by_name: dict[str, list[ast.AST]] = {}
    for value, name in flows:
        by_name.setdefault(name, []).append(value)
    for source in sources:  # which grows meanwhile
        if any(_calls(node, CLOCKS) for node in ast.walk(source)):
            return True
        sources += [value for name in names_in(source) for value in by_name.pop(name, ())]
    return False


def last_name(node: ast.AST) -> str:
    return getattr(node, "attr", None) or getattr(node, "id", "")


def _calls(node: ast.AST, names: re.Pattern[str]) -> bool:
    return isinstance(node, ast.Call) and bool(names.fullmatch(last_name(node.func)))


def flows_in(node: ast.AST) -> list[tuple[ast.AST, str]]:
    """Each value that the node gives a name to. What a function returns has the function's name."""
    if isinstance(node, ast.keyword):
        return [(node.value, node.arg or "")]
    if isinstance(node, ast.FunctionDef):
        return [(one, node.name) for one in ast.walk(node) if isinstance(one, ast.Return)]
    if not isinstance(node, ast.Assign | ast.AnnAssign | ast.AugAssign | ast.NamedExpr) or not node.value:
        return []
    flows: list[tuple[ast.AST, str]] = []
    for target in node.targets if isinstance(node, ast.Assign) else [node.target]:
        targets = getattr(target, "elts", [target])
        values = (
            node.value.elts if isinstance(node.value, ast.Tuple) and len(targets) > 1 else [node.value] * len(targets)
        )
        flows += zip(values, map(last_name, targets), strict=False)
    return flows
