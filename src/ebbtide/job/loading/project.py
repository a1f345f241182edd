"""Finds the folders of a Python job's project, and how its file is to be imported. It runs none of the job's code."""

import ast
import os
from collections.abc import Sequence
from dataclasses import dataclass
from importlib.machinery import EXTENSION_SUFFIXES
from pathlib import Path

from ebbtide.base.cluster_files import ClusterFiles
from ebbtide.job.api import JobError
from ebbtide.job.loading.parsing import parse
from ebbtide.job.loading.program import BESIDE_REAL_FILE, PACKAGE_MARK, find_installed, is_installation, split_target
from ebbtide.job.loading.whole_folder import Plan, plan_folder, way_to


@dataclass(frozen=True)
class Project:
    """A Python job's place among the user's files."""

    file: Path  # the job's own. Its folder is the working directory, and is given by its real path
    root: Path  # comes first on the import path: the file's folder, or the one that holds its package
    entry: str  # relative to `root`, in a form that `Program` describes
    names: list[str]  # the absolute paths by which the user may know `root`, beginning with its real one
    folders: list[Path]  # that are shipped whole. The first has the job's file
    import_folders: dict[str, Path]  # the real path of each entry of the import path that belongs to the project

    def plan(self, include: Sequence[str] = (), own: Sequence[Path] = (), apart: Sequence[Path] = ()) -> Plan:
        """The patterns of `include` start from the folder of the job's file."""
        home, *others = self.folders
        start = self.file.parent.relative_to(home)
        patterns = [str(start / pattern) for pattern in (self.file.name, *include)]
        return plan_folder(home, patterns, others, has_inputs=True, own=own, apart=apart)

    def places(self, chosen: Plan) -> dict[str, str]:
        """The job's `JobSpec.import_folders`."""
        shipped = {entry: real for entry, real in self.import_folders.items() if chosen.ships(real)}
        return {entry: os.path.relpath(real, self.root) for entry, real in shipped.items()}


def find_project(target: str, python_path: Sequence[str] = ()) -> Project:
    """`target` is FILE.py:Class, and `python_path` has the absolute folders of the job's PYTHONPATH."""
    source, name = split_target(target)
    file = Path(os.path.abspath(source))
    if file.suffix != ".py" or not file.is_file():
        raise JobError(f"there is no Python file {source}")
    try:
        tree = parse(file.read_bytes(), str(file))
    except (SyntaxError, ValueError) as error:
        raise JobError(f"{file} is not valid Python: {error}") from None
    given_root, marked, _ = source.rpartition(PACKAGE_MARK)
    package_root = Path(os.path.abspath(given_root or "/")) if marked else _find_package_root(file, tree)
    as_typed = package_root or file.parent
    root, inner = as_typed.resolve(), file.relative_to(as_typed)
    file = (root / inner).parent.resolve() / file.name
    if file in ClusterFiles(root):
        raise JobError(f"cannot ship {file}: it lies among a cluster's own files")
    folders = [root]
    if package_root and is_installation(root):  # whose other packages are no part of the project
        folders = [one for one in (root / inner.parts[0], root / f"{inner.parts[0]}.libs") if one.is_dir()]
    if not file.is_relative_to(folders[0]):
        raise JobError(f"{root / inner} lies behind a link to a folder; name it by its real path, {file}")
    imported = {entry: Path(entry).resolve() for entry in python_path if _is_part_of_project(Path(entry), root)}
    if not package_root and (real_folder := file.resolve().parent) != root:
        imported[BESIDE_REAL_FILE] = real_folder
    for folder in sorted(imported.values()):
        folders += [] if any(map(folder.is_relative_to, folders)) else [folder]
    by_shell = os.path.abspath(os.path.join(os.environ.get("PWD", ""), os.path.relpath(as_typed)))
    names = [one for one in dict.fromkeys([str(root), str(as_typed), by_shell]) if way_to(Path(one))[-1] == root]
    return Project(file, root, f"{'./' * bool(package_root)}{inner}:{name}", names, folders, imported)


def _is_part_of_project(entry: Path, root: Path) -> bool:
    """Whether a folder of PYTHONPATH lies in the job's own folder, beside that, or in the current folder.

    To share only the user's home with the job is not enough. All other folders are the machine's, as its packages are.
    """
    home = Path(os.path.realpath(os.path.expanduser("~")))
    tops = [root, *(top for top in (root.parent, Path.cwd()) if not home.is_relative_to(top))]
    is_near = any(form.is_relative_to(top) for form in (entry, entry.resolve()) for top in tops)
    return is_near and entry.is_dir() and not is_installation(entry)


def _find_package_root(file: Path, tree: ast.Module) -> Path | None:
    """The folder from which `python -m` would run the file, or None if the file runs as a script."""
    modules, depth, parents = list[str](), 0, file.parents
    for node in ast.walk(tree):
        match node:
            case ast.Import(names=aliases):
                modules += [alias.name for alias in aliases]
            case ast.ImportFrom(module=str(module), names=aliases, level=0):
                modules += [f"{module}.{alias.name}" for alias in aliases]
            case ast.ImportFrom(level=level):
                depth = max(depth, min(level, len(parents) - 1))
    for module in modules:
        top = module.partition(".")[0]
        if top == "ebbtide" or _find_module(top, file.parent):
            continue
        for height, folder in enumerate(parents[1:], start=1):
            if height > depth and (found := _find_module(top, folder)) and _holds(found, module):
                # The job imports either its own package, or something from the folder where the user stands.
                installed = find_installed(top)
                elsewhere = installed is not None and not Path(str(installed.origin)).is_relative_to(found)
                if found == parents[height - 1] or (folder == Path.cwd() and not elsewhere):
                    depth = height
                    break
    while 0 < depth < len(parents) - 1 and (parents[depth] / "__init__.py").is_file():
        depth += 1
    return parents[depth] if depth else None


def _find_module(name: str, folder: Path) -> Path | None:
    """The file or package folder that `import name` would find in this folder."""
    if (folder / name / "__init__.py").is_file():
        return folder / name
    for suffix in (*EXTENSION_SUFFIXES, ".py"):
        if (folder / f"{name}{suffix}").is_file():
            return folder / f"{name}{suffix}"
    return folder / name if (folder / name).is_dir() and not find_installed(name) else None


def _holds(found: Path, module: str) -> bool:
    """A folder without `__init__.py` counts as the package only if it has the submodule that is imported."""
    if found.is_file() or (found / "__init__.py").is_file():
        return True
    inner = module.split(".")[1:2]
    return bool(inner and (_find_module(inner[0], found) or (found / inner[0]).is_dir()))
