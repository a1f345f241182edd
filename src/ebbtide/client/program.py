"""Turns the command line of an MPI program, and the directory in which it is given, into what a job ships."""

import logging
import os
import re
import resource
import shutil
from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path

from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.binaries import check_binary, is_compiled
from ebbtide.client.python_program import PYTHON, describe_python
from ebbtide.job.loading.project import Plan
from ebbtide.job.loading.whole_folder import IGNORE_FILE, plan_folder
from ebbtide.job.spec import Interpreter, Program

log = logging.getLogger(__name__)

STDIN_MEMBER = ".ebbtide-stdin"
LONGEST_SCRIPT_BYTES = 1 << 20
_DESCRIPTOR = re.compile(r"/(dev|proc/self)/fd/([3-9]|\d\d+)")
_WORD = re.compile(r"[\w./+-]{1,255}", re.ASCII)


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
    if ":" in command:  # it would reach every rank of the first program as an argument
        raise ConfigError("`:` cannot start a second program, as under mpiexec; let a script choose one by $PMI_RANK")
    program = _find(command[0], root)
    files = plan_folder(root, include)
    shipped = {root, *files.files, *files.links}
    for word in command[1:]:
        _check_argument(word, root, shipped)
    python = _examine(program, command[1:], root, shipped, environment)
    first = f"./{program.relative_to(root)}" if _is_among(program, shipped) else str(program)
    if stdin is not None:
        files = replace(files, size=files.size + os.path.getsize(stdin), added={STDIN_MEMBER: Path(stdin)})
    member = None if stdin is None else STDIN_MEMBER
    words = [*(["/bin/sh"] if _is_bare_script(program) else []), first, *command[1:]]
    stack_bytes, _ = resource.getrlimit(resource.RLIMIT_STACK)
    return Program(words, member, directory=names, python=python, umask=_umask(), stack_bytes=stack_bytes), files


def _is_bare_script(program: Path) -> bool:
    """The kernel cannot start a text with no `#!`, so `mpiexec` gives it to the shell."""
    with open(program, "rb") as file:
        start = file.read(128)
    return not start.startswith(b"#!") and b"\0" not in start


def _umask() -> int:
    os.umask(umask := os.umask(0o077))
    return umask


def _examine(
    program: Path, arguments: Sequence[str], root: Path, shipped: set[Path], environment: Mapping[str, str]
) -> Interpreter | None:
    """Warns of what may not work in the programs that the command would start. Returns its Python, if it has one."""
    texts, programs = _follow_scripts(program, arguments, root, shipped, environment.get("PATH"))
    python, remarks = None, []
    for path in filter(is_compiled, programs):
        remarks += check_binary(path, root, environment, lambda file: _is_among(file, shipped), path == program)
    if interpreters := [path for path in programs if PYTHON.fullmatch(path.name)]:
        python, more = describe_python(interpreters[0], texts, shipped)
        remarks += more
    for remark in remarks:
        log.warning("%s", remark)
    return python


def _follow_scripts(
    program: Path, arguments: Sequence[str], root: Path, shipped: set[Path], search_path: str | None
) -> tuple[list[str], list[Path]]:
    """Returns the texts of the command and of its scripts, and each program or script that a word in them names."""
    # A script may change its folder, so shipped files are known by their last names.
    own = {path.name: path for path in sorted(shipped) if path.suffix in (".py", ".sh") or os.access(path, os.X_OK)}
    texts: list[str] = []
    programs = [program, *(path for word in arguments if (path := root / word) in shipped and path.is_file())]

    def read(text: str) -> None:
        texts.append(text)
        for word in dict.fromkeys(_WORD.findall(text)):
            installed = shutil.which(str(root / word) if "/" in word else word, path=search_path)
            path = Path(os.path.abspath(installed)) if installed else own.get(os.path.basename(word))
            if path and path.is_file() and os.access(path, os.R_OK) and path not in programs:
                programs.append(path)

    read("\n".join(["", *arguments]))
    for path in programs:  # which grows meanwhile
        if (path == program or path in shipped) and path.stat().st_size < LONGEST_SCRIPT_BYTES:
            text = path.read_text("utf-8-sig", "replace")
            if text.startswith("#!") or path.suffix in (".py", ".sh"):
                read(text)
    return texts, programs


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
        if _DESCRIPTOR.fullmatch(text) and path.exists():
            raise ConfigError(f"the ranks cannot open this command's {text}, as from `<(...)`; use a file, or a pipe")
        if not path.is_relative_to(root):
            if not os.path.isabs(text) and os.path.isdir(path.parent):
                raise ConfigError(
                    f"the program runs in a copy of {root}, and {text} lies outside that. Run it from a folder that "
                    "holds both, put a link to the file here, or give an absolute path that every machine has"
                )
        elif os.path.exists(path) and not _is_among(path, shipped):
            raise ConfigError(f"the command names {text}, which is not shipped; see {IGNORE_FILE}, or use --include")
