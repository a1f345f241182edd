"""Turns the command line of an MPI program, and the directory in which it is given, into what a job ships."""

import logging
import os
import shutil
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.binaries import check_binary
from ebbtide.job.loading.project import Plan
from ebbtide.job.loading.whole_folder import IGNORE_FILE, plan_folder
from ebbtide.job.spec import Program

log = logging.getLogger(__name__)

STDIN_MEMBER = ".ebbtide-stdin"


def plan_program(
    command: Sequence[str],
    directory: str,
    include: Sequence[str] = (),
    stdin: str | None = None,
    environment: Mapping[str, str] = os.environ,
) -> tuple[Program, Plan]:
    root = Path(directory).resolve()
    if not root.is_dir():
        raise ConfigError(f"there is no directory {directory}")
    for word in *command, *(names := _names_of(root, directory)):
        if "\0" in word or word != word.encode(errors="replace").decode():
            raise ConfigError(f"{word!r} is not text in UTF-8")
    program = _find(command[0], root)
    files = plan_folder(root, include)
    shipped = {root, *files.files, *files.links}
    for word in command[1:]:
        _check_argument(word, root, shipped)
    for remark in check_binary(program, root, environment, lambda path: _is_among(path, shipped)):
        log.warning("%s", remark)
    first = f"./{program.relative_to(root)}" if _is_among(program, shipped) else str(program)
    if stdin is not None:
        files = replace(files, size=files.size + os.path.getsize(stdin), added={STDIN_MEMBER: Path(stdin)})
    return Program([first, *command[1:]], None if stdin is None else STDIN_MEMBER, directory=names), files


def _names_of(root: Path, directory: str) -> list[str]:
    """A script knows the directory by the shell's `$PWD`, which may lead through links."""
    as_typed = os.path.abspath(os.path.join(os.environ.get("PWD", ""), directory))
    return sorted({str(root), as_typed}) if Path(as_typed).resolve() == root else [str(root)]


def _find(name: str, root: Path) -> Path:
    """Looks on `PATH` and then in the directory, as `mpiexec` does. A program elsewhere must be on every machine."""
    path = Path(os.path.abspath(root / (name if "/" in name else shutil.which(name) or name)))
    if not path.is_file():
        raise ConfigError(f"there is no program {name}" + ("" if "/" in name else f" on PATH or in {root}"))
    if not os.access(path, os.X_OK):
        raise ConfigError(f"{name} is not executable; give its interpreter first, or use `chmod +x`")
    real = path.parent.resolve() / path.name
    return real if real.is_relative_to(root) else path


def _is_among(path: Path, shipped: set[Path]) -> bool:
    return path in shipped or Path(os.path.realpath(path)) in shipped


def _check_argument(word: str, root: Path, shipped: set[Path]) -> None:
    """The ranks run in a copy of the directory, where some paths would mean another file than here."""
    for text in filter(None, {word, word.partition("=")[2]}):
        path = Path(os.path.abspath(root / text))
        if not path.is_relative_to(root):
            if not os.path.isabs(text) and os.path.isdir(path.parent):
                raise ConfigError(
                    f"the program runs in a copy of {root}, and {text} lies outside that. Run it from a folder that "
                    "holds both, put a link to the file here, or give an absolute path that every machine has"
                )
        elif os.path.exists(path) and not _is_among(path, shipped):
            raise ConfigError(f"the command names {text}, which is not shipped; see {IGNORE_FILE}, or use --include")
