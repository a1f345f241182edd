"""Packs a job's code into a zip, and builds the job from it wherever it is to run."""

import ast
import importlib
import importlib.util
import inspect
import io
import os
import sys
import zipfile
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from types import ModuleType
from typing import Any

from ebbtide.job.api import Job, JobError, count_blocks

MAX_BUNDLE_BYTES = 64 << 20  # before compression


def split_target(target: str) -> tuple[str, str]:
    source, _, name = target.rpartition(":")
    if not source or not name.isidentifier():
        raise JobError(f"name a job as FILE.py:Class, not {target!r}")
    return source, name


def _files(path: Path) -> Iterator[Path]:
    """The file itself, or the files in a folder, less caches and hidden ones."""
    if path.is_file():
        yield path
    elif path.is_dir():
        for child in path.iterdir():
            if not child.name.startswith(".") and child.name != "__pycache__":
                yield from _files(child)


def _needs(file: Path, root: Path) -> Iterator[str]:
    """What a Python file needs from the job's folder: what it imports from there, and its `BUNDLE` list."""
    try:
        tree = ast.parse(file.read_bytes(), str(file))
    except (SyntaxError, ValueError) as error:
        raise JobError(f"{file} is not valid Python: {error}") from None
    for node in ast.walk(tree):
        match node:
            case ast.Import(names=aliases):
                modules = [alias.name for alias in aliases]
            case ast.ImportFrom(module=str(module), level=0):
                modules = [module]
            case ast.Assign(targets=[ast.Name(id="BUNDLE")], value=ast.List(elts=items) | ast.Tuple(elts=items)):
                yield from (str(item.value) for item in items if isinstance(item, ast.Constant))
                continue
            case _:
                continue
        for top in {module.partition(".")[0] for module in modules} - {"ebbtide"}:
            if (root / f"{top}.py").is_file():
                yield f"{top}.py"
            elif any((root / top).glob("*.py")):
                yield top


def bundle(target: str, include: Iterable[str | os.PathLike[str]] = ()) -> tuple[bytes, str]:
    """Zip FILE.py, the modules beside it that it imports, and `include`. Return the zip and the entry within it.

    `include` names files, folders or glob patterns in FILE's folder. The same files always give the same bytes.
    """
    source, name = split_target(target)
    main = Path(os.path.abspath(source))
    if main.suffix != ".py" or not main.is_file():
        raise JobError(f"there is no Python file {source}")
    root = main.parent
    chosen: set[Path] = set()
    wanted = [main.name, *(os.fspath(pattern) for pattern in include)]
    size = 0
    while wanted:
        pattern = wanted.pop()
        path = Path(os.path.abspath(root / pattern))
        if not path.is_relative_to(root):
            raise JobError(f"cannot ship {pattern}: it is outside the job's folder, {root}")
        matches = [path] if path.exists() else list(root.glob(str(path.relative_to(root))))
        if not matches:
            raise JobError(f"cannot ship {pattern}: nothing in {root} matches it")
        for file in {file for match in matches for file in _files(match)} - chosen:
            chosen.add(file)
            size += file.stat().st_size
            if size > MAX_BUNDLE_BYTES:
                raise JobError(f"with {file}, the job's code is over the limit of {MAX_BUNDLE_BYTES >> 20} MiB")
            if file.suffix == ".py":
                wanted += _needs(file, root)
    archive = io.BytesIO()
    with zipfile.ZipFile(archive, "w") as zipped:
        for file in sorted(chosen):
            zipped.writestr(zipfile.ZipInfo(str(file.relative_to(root))), file.read_bytes(), zipfile.ZIP_DEFLATED)
    return archive.getvalue(), f"{main.name}:{name}"


def unpack(archive: bytes | memoryview, folder: str | os.PathLike[str]) -> None:
    try:
        with zipfile.ZipFile(io.BytesIO(archive)) as zipped:
            if sum(member.file_size for member in zipped.infolist()) > MAX_BUNDLE_BYTES:
                raise JobError(f"the job's code is over the limit of {MAX_BUNDLE_BYTES >> 20} MiB")
            zipped.extractall(folder)  # which strips ".." and a leading "/" from names
    except zipfile.BadZipFile as error:
        raise JobError(f"the job's code is not a valid zip: {error}") from None


def _execute(file: Path) -> ModuleType:
    # The prefix keeps a job called random.py or queue.py from replacing the module of that name.
    spec = importlib.util.spec_from_file_location(f"ebbtide_job_{file.stem}", file)
    assert spec is not None and spec.loader is not None
    module = sys.modules[spec.name] = importlib.util.module_from_spec(spec)
    if str(file.parent) not in sys.path:
        sys.path.insert(0, str(file.parent))
    spec.loader.exec_module(module)
    return module


def _check_params(kind: type[Job], params: Mapping[str, Any]) -> None:
    signature = inspect.signature(kind)
    try:
        signature.bind(**params)
    except TypeError as error:
        raise JobError(f"{kind.__name__}: {error}; it takes {', '.join(signature.parameters) or 'none'}") from None


def load(folder: str | os.PathLike[str] | None, entry: str, params: Mapping[str, Any]) -> Job:
    """Build the job that `entry` names: FILE.py:Class in `folder` (None: the current one), or package.module:Class."""
    source, name = split_target(entry)
    file = Path(folder or ".", source).absolute()
    if source.endswith(".py") and not file.is_file():
        raise JobError(f"there is no Python file {source}")
    try:
        module = _execute(file) if source.endswith(".py") else importlib.import_module(source)
    except BaseException as error:
        raise JobError.caused_by(error, f"{source} failed to load") from error
    jobs = {key: item for key, item in vars(module).items() if isinstance(item, type) and issubclass(item, Job)}
    if name not in jobs:
        others = ", ".join(key for key, item in jobs.items() if item is not Job) or "none"
        raise JobError(f"{source} has no subclass of ebbtide.Job called {name} (it has: {others})")
    _check_params(jobs[name], params)
    try:
        job = jobs[name](**params)
    except BaseException as error:
        arguments = ", ".join(f"{key}={value!r}" for key, value in params.items())
        raise JobError.caused_by(error, f"{name}({arguments}) failed") from error
    count_blocks(job)
    return job
