"""Finds the installed packages that each block imports for itself, so that their state is the block's own.

A package can be imported many times in a process only if it changes nothing outside itself, if its classes can be saved
as the user's are, and if no package that the blocks share holds on to it. It is done only for one that keeps state.
"""

import ast
import os
import re
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import cache, lru_cache
from importlib import metadata
from importlib.machinery import PathFinder
from pathlib import Path
from types import FunctionType, ModuleType
from typing import NamedTuple

from ebbtide.job.loading.package_state import changes_shared_modules, keeps_state
from ebbtide.job.loading.parsing import parse
from ebbtide.job.loading.user_code import is_users_file

MOST_SOURCE_BYTES = 64 << 10
_MOST_SEARCHED_BYTES = 2 << 20
_INSTALLED = re.compile(r"(.*/(?:site|dist)-packages)/(\w+)(?:/|\.py$)")
# Whatever a package sets in these follows its block.
_HARMLESS = frozenset(
    "__future__ abc argparse array base64 bisect cmath collections contextlib copy csv dataclasses datetime decimal "  # noqa: SIM905
    "enum fractions functools glob hashlib heapq inspect io itertools json logging math numbers numpy operator os "
    "pathlib pickle pprint random re scipy statistics string struct sys textwrap threading time traceback types "
    "typing unittest uuid warnings".split()
)
# These reach beyond the package, tie its data to addresses, make what cannot be saved, or have their own way of saving.
_UNSAFE = frozenset(
    "Thread Timer __del__ __getstate__ __hash__ __import__ __init_subclass__ __new__ __reduce__ __reduce_ex__ "  # noqa: SIM905
    "__setstate__ excepthook exec factorized id meta_path modules path_hooks register_at_fork setLoggerClass spilu "
    "splu".split()
)

# Those first imported by a shared package, or by a thread, from which a switch would take the module in mid-import.
must_be_shared: set[str] = set()
shipped_libraries: list[Path] = []  # the compiled files of the job, which it may not have loaded yet


class _Package(NamedTuple):
    """One whose own code could be imported many times."""

    needs: frozenset[str]  # the packages that it can import, less the harmless ones
    keeps_state: bool


def _sources(folder: str, package: str) -> list[Path] | None:
    """None unless the package is small, and all Python."""
    walked = (Path(parent, name) for parent, _, names in os.walk(Path(folder, package)) for name in names)
    found, size = [], 0
    for file in [module] if (module := Path(folder, f"{package}.py")).is_file() else walked:
        if file.suffix == ".py":
            found.append(file)
            size += file.stat().st_size
        if ".so" in file.suffixes or size > MOST_SOURCE_BYTES:
            return None
    return found or None


def _imports_in(node: ast.AST) -> list[str]:
    if isinstance(node, ast.Import):
        return [one.name for one in node.names]
    return [node.module or ""] if isinstance(node, ast.ImportFrom) and not node.level else []


def _is_unsafe(node: ast.AST) -> bool:
    if isinstance(node, ast.Attribute):
        return node.attr != "id" and node.attr in _UNSAFE
    if isinstance(node, ast.Call):
        return getattr(node.func, "id", "") in _UNSAFE
    if isinstance(node, ast.FunctionDef) and ast.ClassDef in map(type, ast.walk(node)):
        return True  # a class that a call makes cannot be saved
    return isinstance(node, ast.FunctionDef | ast.alias) and node.name in _UNSAFE


@cache
def _read(folder: str, package: str) -> _Package | None:
    """None if it must be shared in any case."""
    if package in must_be_shared:
        return None
    trees, needs = [], set[str]()
    try:
        for file in _sources(folder, package) or ():
            trees.append(parse(file.read_bytes()))
            for node in ast.walk(trees[-1]):
                needs |= (imported := {name.partition(".")[0] for name in _imports_in(node)} - _HARMLESS)
                if _is_unsafe(node) or imported & sys.stdlib_module_names:
                    return None
    except (OSError, SyntaxError, ValueError):
        return None
    if not trees or any(map(changes_shared_modules, trees)):
        return None
    return _Package(frozenset(filter(PathFinder.find_spec, needs)), keeps_state(trees))


def _with_needs(folder: str, package: str) -> dict[str, _Package]:
    """The package and all that it can import. Empty if any of those must be shared."""
    found = {}
    for name in (names := [package]):  # which grows meanwhile
        if not (one := _read(folder, name)):
            return {}
        found[name] = one
        names += one.needs.difference(names)
    return found


def _could_be_own(folder: str, package: str) -> bool:
    """All that it imports must lead to state too. One that does not is shared, and the package might register there."""
    reached = [_with_needs(folder, name).values() for name in _with_needs(folder, package)]
    return bool(reached) and all(any(one.keeps_state for one in packages) for packages in reached)


def _project_name(requirement: str) -> str:
    return re.sub(r"[-_.]+", "-", re.split(r"[^\w.-]", requirement, maxsplit=1)[0]).lower()


@cache
def _projects() -> list[tuple[str, str, set[str], set[str]]]:
    """Each installed project's name, its folder, its packages, and the projects that it can use."""
    found = []
    for one in metadata.distributions():
        with suppress(OSError, ValueError):  # as when it is not in UTF-8
            packages = set(re.findall(r"^(\w+)(?:/.*)?\.py,", one.read_text("RECORD") or "", re.M))
            used = set(map(_project_name, one.requires or ()))
            found.append((_project_name(one.name or ""), str(one.locate_file("")), packages, used))
    return found


def _users_of(folder: str, package: str) -> Iterator[tuple[str, str]]:
    """The folder and name of each package that may import this one. The name is "" if unknown."""
    homes = {name for name, _, packages, _ in _projects() if package in packages} or {_project_name(package)}
    for name, its_folder, packages, used in _projects():
        if name in homes or homes & used:
            yield from ((its_folder, one) for one in packages or [package if name in homes else ""])
    entries = (one for one in Path(folder).iterdir() if one.stem.isidentifier())
    yield from ((folder, one.stem) for one in entries if _has_import(one, package))
    for module in (one for one in sys.modules.copy().values() if type(one) is ModuleType):
        if (place := _INSTALLED.match(str(vars(module).get("__file__")))) and package in _packages_held_by(module):
            yield place[1], place[2]


def _packages_held_by(module: ModuleType) -> set[str]:
    code = (one for one in vars(module).copy().values() if issubclass(type(one), type | FunctionType))
    names = [one.__name__ for one in vars(module).copy().values() if type(one) is ModuleType]
    return {str(name).partition(".")[0] for name in (*names, *(getattr(one, "__module__", "") for one in code))}


def _has_import(entry: Path, package: str) -> bool:
    """A project need not declare an optional import. Only the beginning of a large one is searched."""
    statement = re.compile(rf"""(?m)((^|:)[ \t]*(from|import(.*,)?) +|import\w+\(["']){package}\b""".encode())
    left = _MOST_SEARCHED_BYTES
    for file in [entry] if entry.suffix == ".py" else entry.rglob("*.py"):
        with suppress(OSError):
            if package.encode() in (source := file.read_bytes()) and statement.search(source):
                return True
            if (left := left - len(source)) < 0:
                break
    return False


def _may_be_imported_by_compiled_code(package: str) -> bool:
    """The job's compiled module is loaded once, and would keep the first block's import."""
    modules = (one for one in sys.modules.copy().values() if type(one) is ModuleType)
    loaded = (file for one in modules if (file := str(vars(one).get("__file__"))).endswith(".so"))
    for path in {*shipped_libraries, *map(Path, filter(is_users_file, loaded))}:
        with suppress(OSError):
            if b"PyInit_" in (code := path.read_bytes()) and (package.encode() in code or b"decompress" in code):
                return True  # Cython may have compressed the names that it uses
    return False


@cache
def _is_blocks_package(folder: str, package: str) -> bool:
    for place in (places := [(folder, package)]):  # which grows meanwhile
        if not place[1] or not _could_be_own(*place) or _may_be_imported_by_compiled_code(place[1]):
            return False
        places += set(_users_of(*place)).difference(places)
    return True


@lru_cache(maxsize=4096)
def is_blocks_file(file: str) -> bool:
    """Whether each block has its own import of the module in this file."""
    return is_users_file(file) or bool((found := _INSTALLED.match(file)) and _is_blocks_package(*found.groups()))
