"""Leads the names `mpirun`, `mpiexec` and `srun` to `launcher.py`.

A script may put an MPI in front of the wrappers on its PATH, so it also gets the library of `fabric/c/launchers.c`,
which decides as a command starts.
"""

import os
import re
import shlex
import sys
import tempfile
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

from ebbtide.base.batch_variables import BATCH_VARIABLE, PYTHON_VARIABLE
from ebbtide.base.folders import remove_tree
from ebbtide.base.tomlfile import ConfigError
from ebbtide.client.state import state_folder
from ebbtide.fabric import library
from ebbtide.job.loading.whole_folder import HELD_PREFIX

LAUNCHERS = "mpirun", "mpiexec", "srun"
_MODULE = "ebbtide.cli.batch.launcher"
_MARK = ".ebbtide-launchers"  # an empty file beside the wrappers
_LONGEST_FIRST_LINE = 127  # that every kernel reads after `#!`


def write_wrappers(folder: Path) -> None:
    """With -E, this Python ignores the PYTHONPATH and PYTHONHOME that a script sets for its solver.

    No wrapper is a script of /bin/sh, since dash drops exported functions, such as `module`, from the environment.
    """
    first_line = f"#!{sys.executable} -EP"
    text = f"{first_line}\nimport sys\nfrom {_MODULE} import main\nmain(sys.argv)\n"
    if re.search(r"\s", sys.executable) or len(os.fsencode(first_line)) > _LONGEST_FIRST_LINE:
        text = f'#!/bin/bash -p\nexec {shlex.quote(sys.executable)} -EPm {_MODULE} "$0" "$@"\n'
    (folder / _MARK).touch()
    for name in LAUNCHERS:
        (folder / name).write_bytes(os.fsencode(text))
        (folder / name).chmod(0o755)


def is_wrapper(path: Path) -> bool:
    return path.is_file() and not path.is_symlink() and f" {_MODULE} ".encode() in path.read_bytes()


def without_wrappers(search_path: str, wrapper: Path) -> str:
    """The PATH for ranks, whose own calls of a launcher must not submit further jobs."""
    folders = search_path.split(os.pathsep)
    own = {one for one in folders if os.path.exists(Path(one, _MARK)) or Path(one, wrapper.name) == wrapper.absolute()}
    return os.pathsep.join(one for one in folders if one not in own or not os.path.isabs(one))


@contextmanager
def leading_to_launchers(environment: Mapping[str, str]) -> Iterator[dict[str, str]]:
    """Yields the variables that a script needs over its `environment`. They hold for as long as the block runs."""
    folder = Path(tempfile.mkdtemp(prefix=HELD_PREFIX, dir=_folder_for_programs()))
    libraries = os.open(library.library_folder(), os.O_PATH)
    try:
        write_wrappers(folder)
        preloaded = str(library.library_folder() / library.LAUNCHERS)
        if re.search("[ :]", preloaded):  # at which the loader splits LD_PRELOAD
            preloaded = f"/proc/{os.getpid()}/fd/{libraries}/{library.LAUNCHERS}"
        yield {
            "PATH": f"{folder}{os.pathsep}{environment.get('PATH', os.defpath)}",
            "LD_PRELOAD": ":".join(filter(None, [library.without_launchers(environment), preloaded])),
            **_for_the_library(),
        }
    finally:
        os.close(libraries)
        remove_tree(folder)


def for_a_workflow(folder: Path) -> str:
    """Writes the wrappers, and returns the shell's command that does what `leading_to_launchers` does for a batch."""
    write_wrappers(folder)
    preloaded = library.library_folder() / library.LAUNCHERS
    if re.search("[ :]", str(preloaded)):
        (link := folder / library.LAUNCHERS).unlink(missing_ok=True)
        link.symlink_to(preloaded)
        if re.search("[ :]", str(preloaded := link)):
            raise ConfigError("give a folder whose path has no space or colon, since that of Ebbtide's own has one")
    assignments = [
        f'PATH={shlex.quote(str(folder))}:"$PATH"',
        f'LD_PRELOAD="${{LD_PRELOAD:+$LD_PRELOAD:}}"{shlex.quote(str(preloaded))}',
        f'{BATCH_VARIABLE}="${{{BATCH_VARIABLE}-}}"',
        *(f"{name}={shlex.quote(value)}" for name, value in _for_the_library().items()),
    ]
    return f"export {' '.join(assignments)}"


def _for_the_library() -> dict[str, str]:
    """The Python that runs a launcher, and the search path with which it is known to start."""
    loader = f"LD_LIBRARY_PATH={os.environ.get('LD_LIBRARY_PATH', '')}"
    return {PYTHON_VARIABLE: sys.executable, "EBBTIDE_BATCH_LOADER": loader}


def _folder_for_programs() -> Path:
    """Many login hosts let no program run from their temporary folder."""
    temporary = Path(tempfile.gettempdir())
    return state_folder() if os.statvfs(temporary).f_flag & os.ST_NOEXEC else temporary
