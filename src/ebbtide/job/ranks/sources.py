"""What the source of the user's modules says about values that look alike in memory."""

import ast
import re
from collections.abc import Iterable
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from types import ModuleType

_CLOCKS = re.compile(r"time|time_ns|now|utcnow|today|monotonic|perf_counter|getp?pid|gethostname|mktime|strftime")
_SEEDERS = re.compile(r"seed|srand\d*|default_rng|Random|RandomState|SeedSequence|PCG64|Philox|MT19937|SFC64")
_OPENERS = re.compile(r"fileno|detach|pipe2?|dup2?|mkstemp|openpty|\w*fd(_\w+)?|CDLL|cdll|dlopen|load_library|FFI")


@lru_cache(maxsize=1024)
def _tree(file: str) -> ast.Module | None:
    with suppress(OSError, SyntaxError, ValueError):
        return ast.parse(Path(file).read_bytes())
    return None


def _files(modules: Iterable[ModuleType]) -> tuple[str, ...]:
    return tuple(sorted({file for one in modules if isinstance(file := vars(one).get("__file__"), str)}))


def trees(modules: Iterable[ModuleType]) -> list[ast.Module]:
    return list(filter(None, map(_tree, _files(modules))))


def names_in(node: ast.AST) -> set[str]:
    """Those of variables, of attributes and of what is imported."""
    return {getattr(one, "attr", getattr(one, "id", getattr(one, "name", ""))) for one in ast.walk(node)} - {"", None}


def can_get_descriptors(modules: Iterable[ModuleType]) -> bool:
    """Whether the code may come by the number of a file descriptor, other than through `os.open`."""
    return _can_get_descriptors(_files(modules))


@lru_cache(maxsize=64)
def _can_get_descriptors(files: tuple[str, ...]) -> bool:
    return any(not (tree := _tree(file)) or any(map(_OPENERS.fullmatch, names_in(tree))) for file in files)


def seeds_from_clock(modules: Iterable[ModuleType]) -> bool:
    """Whether a seed may come from a clock or from the process. Builds that agree in one process then prove nothing."""
    return _seeds_from_clock(_files(modules))


@lru_cache(maxsize=64)
def _seeds_from_clock(files: tuple[str, ...]) -> bool:
    flows: list[tuple[set[str], set[str]]] = []  # from some names to others
    seeds: set[str] = set()
    for node in (node for tree in filter(None, map(_tree, files)) for node in ast.walk(tree)):
        if isinstance(node, ast.Call) and any(map(_SEEDERS.fullmatch, names_in(node.func))):
            seeds.update(*map(names_in, (*node.args, *node.keywords)))
        elif isinstance(node, ast.keyword):
            flows.append((names_in(node.value), {node.arg or ""}))
        elif isinstance(node, ast.Assign | ast.AnnAssign | ast.AugAssign | ast.NamedExpr) and node.value:
            targets = node.targets if isinstance(node, ast.Assign) else [node.target]
            flows.append((names_in(node.value), set().union(*map(names_in, targets)) - {"self"}))
        elif isinstance(node, ast.FunctionDef):
            flows += [(names_in(one), {node.name}) for one in ast.walk(node) if isinstance(one, ast.Return)]
    while more := {name for sources, targets in flows if targets & seeds for name in sources} - seeds:
        seeds |= more
    return any(map(_CLOCKS.fullmatch, seeds))
