"""Finds the installed packages that each block imports for itself, so that their state is the block's own.

A package can be imported many times in a process only if it changes nothing outside itself, and if no package that the
blocks share holds on to it. That is worth its time and memory only for a small one.
"""

import ast
import os
import re
import sys
from collections.abc import Iterator
from functools import cache, lru_cache
from importlib import metadata
from importlib.machinery import PathFinder
from pathlib import Path

from ebbtide.job.loading.parsing import parse
from ebbtide.job.loading.user_code import is_users_file

MOST_SOURCE_BYTES = 128 << 10
_INSTALLED = re.compile(r"(.*/(?:site|dist)-packages)/(\w+)(?:/|\.py$)")
# Whatever a package sets in these follows its block.
_HARMLESS = frozenset(
    "__future__ _thread abc argparse array ast base64 binascii bisect calendar cmath collections configparser "  # noqa: SIM905
    "contextlib contextvars copy csv dataclasses datetime decimal enum errno fractions functools glob gzip "
    "hashlib heapq inspect io itertools json keyword logging math numbers numpy operator os pathlib pickle "
    "platform pprint queue random re reprlib scipy secrets shutil statistics string struct sys tempfile textwrap "
    "threading time traceback types typing typing_extensions unicodedata unittest uuid warnings zlib".split()
)
# These reach beyond the package, or tie its data to addresses.
_HOOKS = frozenset(
    {
        "Thread",
        "Timer",
        "excepthook",
        "id",
        "meta_path",
        "modules",
        "path_hooks",
        "register_at_fork",
        "register_dialect",
        "setLoggerClass",
    }
)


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


@cache
def _needs(folder: str, package: str) -> frozenset[str] | None:
    """The packages that it can import, less the harmless ones. None if it must be shared in any case."""
    try:
        nodes = [node for file in _sources(folder, package) or () for node in ast.walk(parse(file.read_bytes()))]
    except (OSError, SyntaxError, ValueError):
        return None
    if not nodes or any(getattr(node, "attr", getattr(node, "id", "")) in _HOOKS for node in nodes):
        return None
    modules = {name for node in nodes for name in _imports_in(node)} - {"importlib.metadata", "importlib.resources"}
    packages = {name.partition(".")[0] for name in modules} - _HARMLESS
    return frozenset(name for name in packages if name in sys.stdlib_module_names or PathFinder.find_spec(name))


def _is_self_contained(folder: str, package: str) -> bool:
    for name in (names := [package]):  # which grows meanwhile
        if (needed := _needs(folder, name)) is None:
            return False
        names += needed.difference(names)
    return True


def _project_name(requirement: str) -> str:
    return re.sub(r"[-_.]+", "-", re.split(r"[^\w.-]", requirement, maxsplit=1)[0]).lower()


@cache
def _projects() -> list[tuple[str, str, set[str], set[str]]]:
    """Each installed project's name, its folder, its packages, and the projects that it can use."""
    return [
        (
            _project_name(one.name or ""),
            str(one.locate_file("")),
            set(re.findall(r"^(\w+)(?:/.*)?\.py,", one.read_text("RECORD") or "", re.M)),
            set(map(_project_name, one.requires or ())),
        )
        for one in metadata.distributions()
    ]


def _users_of(package: str) -> Iterator[tuple[str, str]]:
    """The folder and name of each package whose project declares a use of this one's. The name is "" if unknown."""
    homes = {name for name, _, packages, _ in _projects() if package in packages} or {_project_name(package)}
    for name, folder, packages, used in _projects():
        if name in homes or homes & used:
            yield from ((folder, one) for one in packages or [package if name in homes else ""])


@cache
def _is_small_package(folder: str, package: str) -> bool:
    for place in (places := [(folder, package)]):  # which grows meanwhile
        if not place[1] or not _is_self_contained(*place):
            return False
        places += set(_users_of(place[1])).difference(places)
    return True


@lru_cache(maxsize=4096)
def is_blocks_file(file: str) -> bool:
    """Whether each block has its own import of the module in this file."""
    return is_users_file(file) or bool((found := _INSTALLED.match(file)) and _is_small_package(*found.groups()))
