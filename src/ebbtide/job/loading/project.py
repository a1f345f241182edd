"""Works out which files of a user's project a job needs, by reading its imports. It runs none of the user's code."""

import ast
import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path

from msgspec import Struct

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.job.api import JobError
from ebbtide.job.loading.ignoring import CREDENTIALS, UNLESS_SPELT
from ebbtide.job.loading.parsing import parse
from ebbtide.job.loading.program import PACKAGE_MARK, find_installed, split_target


class SeenImports(Struct, frozen=True):
    """What a job imported from its project when it was really built, which reading its source may not reveal."""

    modules: list[str] = []  # top-level names
    folders: list[str] = []  # that the job added to `sys.path`
    installed: list[str] = []  # the top-level names that it imported from elsewhere


@dataclass(frozen=True)
class Plan:
    """The files to ship."""

    root: Path  # the folder that becomes the top of the bundle
    file: Path  # the job's own; its folder is the working directory
    entry: str  # relative to `root`, in a form that `Program` describes
    files: list[Path]  # and folders
    size: int  # bytes, before compression
    links: dict[Path, str] = field(default_factory=dict)  # each with where it points
    added: dict[str, Path] = field(default_factory=dict)  # files from elsewhere, by their names in the bundle
    keeps_times: bool = False  # of the files' last changes
    above: list[Path] = field(default_factory=list)  # folders that are not shipped, but hold something that is


@dataclass
class _Needs:
    """What one Python file asks for."""

    modules: list[str] = field(default_factory=list)  # dotted names, imported absolutely
    levels: int = 0  # how many packages its relative imports climb
    patterns: list[str] = field(default_factory=list)  # its `BUNDLE` list


def plan(target: str, include: Iterable[str | os.PathLike[str]] = (), seen: SeenImports | None = None) -> Plan:
    """Chooses FILE.py, the modules of its project that it imports, and `include`: files, folders or glob patterns."""
    source, name = split_target(target)
    main = Path(os.path.abspath(source))
    if main.suffix != ".py" or not main.is_file():
        raise JobError(f"there is no Python file {source}")
    try:
        needs = _read_needs(main)
    except (SyntaxError, ValueError) as error:
        raise JobError(f"{main} is not valid Python: {error}") from None
    seen, patterns = seen or SeenImports(), [os.fspath(pattern) for pattern in include]
    given_root, marked, _ = source.rpartition(PACKAGE_MARK)
    package_root = Path(os.path.abspath(given_root or "/")) if marked else _find_package_root(main, needs)
    files = _gather(main, package_root, patterns, seen)
    root = Path(os.path.commonpath([package_root or main.parent, *(file.parent for file in files)]))
    entry = str(main.relative_to(root))
    if package_root:
        entry = "/".join([*package_root.relative_to(root).parts, ".", str(main.relative_to(package_root))])
    return Plan(root, main, f"{entry}:{name}", sorted(files), sum(file.stat().st_size for file in files))


def outside_imports(chosen: Plan, seen: SeenImports) -> set[str]:
    """The top-level modules that the job imports, in its build or later, and that are not shipped with it."""
    named: set[str] = set()
    for file in chosen.files:
        with suppress(SyntaxError, ValueError, OSError):
            named.update(_read_needs(file).modules if file.suffix == ".py" else ())
    shipped = {part.partition(".")[0] for file in chosen.files for part in file.relative_to(chosen.root).parts}
    return {*seen.installed, *({module.partition(".")[0] for module in named} - shipped)}


def _read_needs(file: Path) -> _Needs:
    needs = _Needs()
    for node in ast.walk(parse(file.read_bytes(), str(file))):
        match node:
            case ast.Import(names=aliases):
                needs.modules += [alias.name for alias in aliases]
            case ast.ImportFrom(module=str(module), names=aliases, level=0):
                needs.modules += [f"{module}.{alias.name}" for alias in aliases]
            case ast.ImportFrom(level=level):
                needs.levels = max(needs.levels, level)
            case ast.Assign(targets=[ast.Name(id="BUNDLE")], value=ast.List(elts=items) | ast.Tuple(elts=items)):
                needs.patterns += [str(item.value) for item in items if isinstance(item, ast.Constant)]
    needs.modules = [module for module in needs.modules if module.partition(".")[0] != "ebbtide"]
    return needs


def _find_package_root(main: Path, needs: _Needs) -> Path | None:
    """The folder from which `python -m` would run the file, or None if the file runs as a script."""
    parents = main.parents
    depth = min(needs.levels, len(parents) - 1)
    for module in needs.modules:
        top = module.partition(".")[0]
        if _find_module(top, [main.parent]):
            continue
        for height, folder in enumerate(parents[1:], start=1):
            if height > depth and (found := _find_module(top, [folder])) and _holds(found, module):
                # The job imports either its own package, or something from the folder where the user stands.
                installed = find_installed(top)
                elsewhere = installed is not None and not Path(str(installed.origin)).is_relative_to(found)
                if found == parents[height - 1] or (folder == Path.cwd() and not elsewhere):
                    depth = height
                    break
    while 0 < depth < len(parents) - 1 and (parents[depth] / "__init__.py").is_file():
        depth += 1
    return parents[depth] if depth else None


def _find_module(name: str, folders: Sequence[Path]) -> Path | None:
    """The file or package folder that `import name` would find in these folders."""
    for folder in folders:
        if (folder / name / "__init__.py").is_file():
            return folder / name
        for suffix in (*EXTENSION_SUFFIXES, ".py"):
            if (folder / f"{name}{suffix}").is_file():
                return folder / f"{name}{suffix}"
    return next((folder / name for folder in folders if (folder / name).is_dir() and not find_installed(name)), None)


def _holds(found: Path, module: str) -> bool:
    """A folder without `__init__.py` counts as the package only if it has the submodule that is imported."""
    if found.is_file() or (found / "__init__.py").is_file():
        return True
    inner = module.split(".")[1:2]
    return bool(inner and (_find_module(inner[0], [found]) or (found / inner[0]).is_dir()))


def _gather(main: Path, package_root: Path | None, patterns: list[str], seen: SeenImports) -> set[Path]:
    home = package_root or main.parent
    folders = [home, main.parent, *map(Path, seen.folders)]
    if main in (private := ClusterFiles(home)):
        raise JobError(f"cannot ship {main}: it lies among a cluster's own files")
    wanted = [main, *(path for pattern in patterns for path in _match(pattern, [main.parent], home, private))]
    if package_root and ((own := home / main.relative_to(home).parts[0]) / "__init__.py").is_file():
        wanted.append(own)
    modules, searched = list(seen.modules), {"ebbtide"}
    chosen: set[Path] = set()
    while wanted or modules:
        for top in {module.partition(".")[0] for module in modules} - searched:
            searched.add(top)
            wanted += [found for folder in folders if (found := _find_module(top, [folder]))]
        files, wanted, modules = {file for path in wanted for file in _files(path, private)} - chosen, [], []
        chosen |= files
        for file in files:
            try:
                needs = _read_needs(file) if file.suffix == ".py" and file.is_file() else _Needs()
            except (SyntaxError, ValueError):  # if the job imports this file, Python reports the mistake
                continue
            modules += needs.modules
            for pattern in needs.patterns:
                wanted += _match(pattern, [main.parent, file.parent], home, private)
            if package_root and needs.levels and file.is_relative_to(home):
                modules.append(file.relative_to(home).parts[0])
    # A folder whose hidden files were named is not empty.
    return chosen - {file.parent for file in chosen} - {file for file in chosen if file.resolve() in private.key_files}


def _match(pattern: str, folders: Sequence[Path], home: Path, private: ClusterFiles) -> list[Path]:
    """What the pattern matches in the first of the folders where it matches anything."""
    if not Path(os.path.abspath(folders[0] / pattern)).is_relative_to(home):
        raise JobError(f"cannot ship {pattern}: it is outside the job's folder, {home}")
    for folder in folders:
        path = Path(os.path.abspath(folder / pattern))
        if path.exists() and path in private:
            raise JobError(f"cannot ship {pattern}: it belongs to a cluster, whose files hold its secrets")
        if not path.is_relative_to(home):
            continue
        try:
            if found := [path] if path.exists() else [*home.glob(str(path.relative_to(home)))]:
                unnamed = UNLESS_SPELT.difference(Path(pattern).parts)
                return [one for one in found if unnamed.isdisjoint(one.relative_to(home).parts)]
        except ValueError as error:
            raise JobError(f"cannot ship {pattern}: {error}") from None
    raise JobError(f"cannot ship {pattern}: nothing in {folders[0]} matches it")


def _files(path: Path, private: ClusterFiles) -> Iterator[Path]:
    """The file itself, or the files and empty folders in a folder, less caches, hidden ones and a cluster's files."""
    if path in private or CREDENTIALS.intersection(path.resolve().parts).difference(path.parts):
        return
    if path.is_file():
        yield path
    elif path.is_dir():
        shown = [child for child in path.iterdir() if not child.name.startswith(".") and child.name != "__pycache__"]
        if not shown:
            yield path
        for child in shown:
            yield from _files(child, private)
