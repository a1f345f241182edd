"""Works out which files of a user's project a job needs, by reading its imports. It runs none of the user's code."""

import ast
import logging
import os
import re
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import lru_cache
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.job.api import JobError
from ebbtide.job.environment import looks_secret
from ebbtide.job.loading.ignoring import CREDENTIALS, UNLESS_SPELT, holds_secret
from ebbtide.job.loading.parsing import parse
from ebbtide.job.loading.program import BESIDE_REAL_FILE, PACKAGE_MARK, find_installed, split_target

log = logging.getLogger(__name__)

ON_SECRETS = "These files seem to hold secrets, and are not shipped unless --include names each"
_MOST_NAMED = 5
_OF_THE_USERS_TOOLS = re.compile(r"\.env(rc|\..*)?|\..*(history|_cache|\.sw.)|\.(DS_Store|ipynb_checkpoints|nfs.*)")


class SeenImports(Struct, frozen=True):
    """What a job imported from its project when it was really built, which reading its source may not reveal."""

    modules: list[str] = []  # top-level names
    folders: list[str] = []  # that the job added to `sys.path`
    installed: list[str] = []  # the top-level names that it imported from elsewhere
    files: list[str] = []  # whose code it ran
    bundles: dict[str, list[str]] = {}  # the value of `BUNDLE` in each of those that is a module
    entries: dict[str, str] = {}  # the absolute paths by which `sys.path` named any of `folders`
    data: list[str] = []  # the files that it only read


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
    import_folders: dict[str, str] = field(default_factory=dict)  # as in `JobSpec`
    hidden: list[Path] = field(default_factory=list)  # what stays behind, in the folders that were named
    withheld: list[Path] = field(default_factory=list)  # secrets that nobody named. A rank that opens one is stopped
    copies: dict[Path, Path] = field(default_factory=dict)  # to be read in the place of some of the files
    versions: dict[Path, tuple[int, int, int]] = field(default_factory=dict)  # that files and inputs must still have
    own_logs: frozenset[Path] = frozenset()  # files that take this command's output, and so may grow meanwhile
    is_older_layout: bool = False  # as before bundles had real paths: links have no time, and folders no special bits

    def remark(self, what: str, paths: Iterable[Path]) -> None:
        """Tells the user of these files, if there are any."""
        if names := sorted(os.path.relpath(path, self.file.parent if self.entry else self.file) for path in paths):
            more = f" and {len(names) - _MOST_NAMED:,} more" if names[_MOST_NAMED:] else ""
            log.warning("%s: %s%s", what, ", ".join(names[:_MOST_NAMED]), more)


class Gathered(NamedTuple):
    files: set[Path]
    hidden: set[Path]  # as in `Plan`
    sources: set[Path]  # the folders in which modules were found
    withheld: set[Path]  # as in `Plan`


@dataclass
class _Needs:
    """What one Python file asks for."""

    modules: list[str] = field(default_factory=list)  # dotted names, imported absolutely
    relatives: list[str] = field(default_factory=list)  # and those imported relatively
    levels: int = 0  # how many packages its relative imports climb
    patterns: list[str] = field(default_factory=list)  # its `BUNDLE` list
    computes_patterns: bool = False  # that list has further items, which only running the file would reveal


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
    home = package_root or main.parent  # its real path is the one from which `..` leads on
    main, package_root = home.resolve() / main.relative_to(home), package_root and home.resolve()
    files, hidden, sources, withheld = gather(main, package_root, patterns, seen)
    moved = {entry: Path(folder) for entry, folder in seen.entries.items() if Path(folder) in sources}
    if not package_root and main.resolve().parent != main.parent:
        moved[BESIDE_REAL_FILE] = main.resolve().parent
    folders = (file.parent for file in files | withheld)
    root = Path(os.path.commonpath([package_root or main.parent, *moved.values(), *folders]))
    entry = str(main.relative_to(root))
    if package_root:
        entry = "/".join([*package_root.relative_to(root).parts, ".", str(main.relative_to(package_root))])
    size = sum(file.stat().st_size for file in files)
    places = {entry: str(folder.relative_to(root)) for entry, folder in moved.items()}
    chosen = Plan(root, main, f"{entry}:{name}", sorted(files), size, import_folders=places)
    return replace(chosen, hidden=sorted(hidden), withheld=sorted(withheld))


def outside_imports(chosen: Plan, seen: SeenImports) -> set[str]:
    """The top-level modules that the job imports, in its build or later, and that are not shipped with it."""
    named: set[str] = set()
    for file in chosen.files:
        with suppress(SyntaxError, ValueError, OSError):
            named.update(_read_needs(file).modules if file.suffix == ".py" else ())
    shipped = {part.partition(".")[0] for file in chosen.files for part in file.relative_to(chosen.root).parts}
    return {*seen.installed, *({module.partition(".")[0] for module in named} - shipped)}


def check_bundles(chosen: Plan, seen: SeenImports) -> None:
    """Refuses a job that may import a module later whose `BUNDLE` cannot be known without running it."""
    needs: dict[Path, _Needs] = {}
    for file in (file for file in chosen.files if file.suffix == ".py"):
        with suppress(SyntaxError, ValueError, OSError):
            needs[file] = _read_needs(file)
    imported = {
        part for one in needs.values() for module in (*one.modules, *one.relatives) for part in module.split(".")
    }
    for file, one in needs.items():
        name = file.parent.name if file.stem == "__init__" else file.stem
        if one.computes_patterns and str(file) not in seen.bundles and name in imported:
            raise JobError(f"{file} computes its BUNDLE, but building the job does not import it; import it at the top")


def _read_needs(file: Path) -> _Needs:
    return _needs_of(file.read_bytes(), str(file))


@lru_cache(maxsize=2048)
def _needs_of(source: bytes, file: str) -> _Needs:
    needs = _Needs()
    for node in ast.walk(parse(source, file)):
        match node:
            case ast.Import(names=aliases):
                needs.modules += [alias.name for alias in aliases]
            case ast.ImportFrom(module=str(module), names=aliases, level=0):
                needs.modules += [f"{module}.{alias.name}" for alias in aliases]
            case ast.ImportFrom(module=relative, names=aliases, level=level):
                needs.relatives += [f"{relative or ''}.{alias.name}" for alias in aliases]
                needs.levels = max(needs.levels, level)
            case ast.Call(
                func=ast.Attribute(attr="import_module") | ast.Name(id="import_module" | "__import__"),
                args=[ast.Constant(value=str(module)), *_],
            ) if module.partition(".")[0].isidentifier():
                needs.modules.append(module)
            case (
                ast.Assign(targets=[ast.Name(id="BUNDLE")], value=value)
                | ast.AnnAssign(target=ast.Name(id="BUNDLE"), value=ast.expr() as value)
                | ast.AugAssign(target=ast.Name(id="BUNDLE"), value=value)
            ):
                items = value.elts if isinstance(value, ast.List | ast.Tuple | ast.Set) else []
                needs.patterns += [str(item.value) for item in items if isinstance(item, ast.Constant)]
                is_list = any(isinstance(part, ast.List | ast.Tuple | ast.ListComp) for part in ast.walk(value))
                parts = (part for part in ast.iter_child_nodes(value) if isinstance(part, ast.expr))
                needs.computes_patterns |= is_list and not all(isinstance(part, ast.Constant) for part in parts)
    needs.modules = [module for module in needs.modules if module.partition(".")[0] != "ebbtide"]
    return needs


def _find_package_root(main: Path, needs: _Needs) -> Path | None:
    """The folder from which `python -m` would run the file, or None if the file runs as a script."""
    parents = main.parents
    depth = min(needs.levels, len(parents) - 1)
    for module in needs.modules:
        top = module.partition(".")[0]
        if find_module(top, [main.parent]):
            continue
        for height, folder in enumerate(parents[1:], start=1):
            if height > depth and (found := find_module(top, [folder])) and _holds(found, module):
                # The job imports either its own package, or something from the folder where the user stands.
                installed = find_installed(top)
                elsewhere = installed is not None and not Path(str(installed.origin)).is_relative_to(found)
                if found == parents[height - 1] or (folder == Path.cwd() and not elsewhere):
                    depth = height
                    break
    while 0 < depth < len(parents) - 1 and (parents[depth] / "__init__.py").is_file():
        depth += 1
    return parents[depth] if depth else None


def folders_for(name: str, folders: Sequence[Path], main: Path) -> list[Path]:
    """Those from which to ship a module. The neighbours of a job's installed package are no part of its project."""
    on_path = {Path(entry).resolve() for entry in os.environ.get("PYTHONPATH", "").split(os.pathsep) if entry}

    def is_installation(folder: Path) -> bool:
        is_pips_target = folder in on_path and any(folder.glob("*.dist-info"))
        return is_pips_target or folder.name in ("site-packages", "dist-packages")

    above = main.parent.parents
    return [one for one in folders if one not in above or main.is_relative_to(one / name) or not is_installation(one)]


def find_module(name: str, folders: Sequence[Path]) -> Path | None:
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
    return bool(inner and (find_module(inner[0], [found]) or (found / inner[0]).is_dir()))


def gather(main: Path, package_root: Path | None, patterns: list[str], seen: SeenImports) -> Gathered:
    """The job's file, what `patterns` and `seen` name, and all that those ask for in turn."""
    home = package_root or main.parent
    folders = [home, main.parent, *([] if package_root else [main.resolve().parent]), *map(Path, seen.folders)]
    if main in (private := ClusterFiles(home)):
        raise JobError(f"cannot ship {main}: it lies among a cluster's own files")
    hidden, sources, spelt = set[Path](), set[Path](), set[Path]()

    def named(patterns: Iterable[str], file: Path) -> list[Path]:
        matches = [(one, path) for one in patterns for path in _match(one, [main.parent, file.parent], home, private)]
        spelt.update(match for one, match in matches if match.name == Path(one).name)
        return [path for _, match in matches for path in files_in(match, private, hidden, is_top=match == home)]

    wanted = [main, *map(Path, seen.files), *named(patterns, main)]
    matched = set()
    for module, pattern in ((module, pattern) for module, bundle in seen.bundles.items() for pattern in bundle):
        with suppress(JobError):  # the module may have imported the list from another folder
            wanted += named([pattern], Path(module))
            matched.add(pattern)
    for module, bundle in seen.bundles.items():
        if module == str(main) or matched.intersection(bundle):  # any other list is not one of files
            named([pattern for pattern in bundle if pattern not in matched], Path(module))  # which refuses them
    if package_root and ((own := home / main.relative_to(home).parts[0]) / "__init__.py").is_file():
        wanted += [own, own.with_name(f"{own.name}.libs")]  # where a wheel keeps its shared libraries
    modules, searched = list(seen.modules), {"ebbtide"}
    chosen: set[Path] = set()
    while wanted or modules:
        for top in {module.partition(".")[0] for module in modules} - searched:
            searched.add(top)
            places = folders_for(top, folders, main)
            found = {folder: path for folder in places if (path := find_module(top, [folder]))}
            wanted += found.values()
            sources |= found.keys()
        files, wanted, modules = {file for path in wanted for file in files_in(path, private)} - chosen, [], []
        chosen |= files
        for file in files:
            try:
                needs = _read_needs(file) if file.suffix == ".py" and file.is_file() else _Needs()
            except (SyntaxError, ValueError):  # if the job imports this file, Python reports the mistake
                continue
            modules += needs.modules
            wanted += named(needs.patterns, file)
            if package_root and needs.levels and file.is_relative_to(home):
                modules.append(file.relative_to(home).parts[0])
    chosen.update(map(Path, seen.data))
    # A folder whose hidden files were named is not empty.
    chosen -= {file.parent for file in chosen} | {file for file in chosen if file.resolve() in private.key_files}
    withheld = {file for file in chosen - spelt if file.suffix != ".py" and holds_secret(file, [file.name])}
    hidden -= chosen | {folder for file in chosen for folder in file.parents}
    return Gathered(chosen - withheld, hidden, sources, withheld)


def _match(pattern: str, folders: Sequence[Path], home: Path, private: ClusterFiles) -> list[Path]:
    """What the pattern matches in the first of the folders where it matches anything."""
    for folder in Path(pattern).parents if os.path.isabs(pattern) else ():
        if folder.resolve() == home:  # the user may know the job's folder by a link
            pattern = str(home / Path(pattern).relative_to(folder))
            break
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


def files_in(
    path: Path, private: ClusterFiles, hidden: set[Path] | None = None, is_top: bool = False
) -> Iterator[Path]:
    """The file itself, or the files and empty folders in a folder, less caches and a cluster's files.

    A package goes without its hidden files. A folder that was named has them, but for those that are put in `hidden`:
    any that may be secret, and all at the top of the project, where tools keep their settings.
    """
    if path in private or CREDENTIALS.intersection(path.resolve().parts).difference(path.parts):
        return
    if path.is_file():
        yield path
    elif path.is_dir():
        children = [child for child in path.iterdir() if child.name != "__pycache__"]
        dotted = (child for child in children if child.name.startswith("."))
        left_out = {child for child in dotted if hidden is None or is_top or is_personal(child)}
        if hidden is not None:
            hidden |= left_out
        if len(left_out) == len(children):
            yield path
        for child in (child for child in children if child not in left_out):
            yield from files_in(child, private, hidden)


def is_personal(path: Path) -> bool:
    if path.name in UNLESS_SPELT or _OF_THE_USERS_TOOLS.fullmatch(path.name) or os.path.exists(path / "pyvenv.cfg"):
        return True
    if not os.access(path, os.R_OK):
        return True
    is_small = path.is_file() and path.stat().st_size < 1 << 16
    text = (is_small and path.read_text("utf-8", "replace")) or path.name
    return any(looks_secret(word, text) for word in path.name.split("."))
