"""Notices at submission that a program's script starts its own ranks, which would fail only after the boot."""

import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path

from ebbtide.base.tomlfile import ConfigError

# The last is the function by which OpenFOAM's scripts call `mpirun`.
_LAUNCHER = r"(?:\S*/)?(?P<name>(?:mpirun|mpiexec)(?:\.\w+)?|srun|runParallel)"
_CALL = rf"(?:(?:exec|time|nohup|\w+=\S*)[ \t]+)*{_LAUNCHER}[ \t]+(?!-+(?:version|V|help|h|info)\b)[^\s()]"
_CERTAIN_CALL = re.compile(rf"^{_CALL}", re.MULTILINE)
_POSSIBLE_CALL = re.compile(rf"^(?:[^#\n]*(?:[;&|(]|\b(?:then|do|else) ))?[ \t]*{_CALL}", re.MULTILINE)
_KNOWS_RANKS = re.compile(r"PMI_(RANK|SIZE)|OMPI_COMM_WORLD_")  # such a script may call a launcher only outside a rank
_KNOWS_TASKS = re.compile(r"SLURM_(PROCID|LOCALID|STEP)")  # and so may this one, if `srun` starts it
_SHELL = re.compile(r"(ba|da|k|z)?sh")
_ADVICE = (
    "but `ebbtide run` starts it once for each rank, and a rank cannot start further ranks. Use "
    "`ebbtide batch SCRIPT`, which runs it once, and makes a job of each such call"
)


def check_launchers(program: Path, arguments: Sequence[str], root: Path, scripts: Mapping[str, str]) -> list[str]:
    """Refuses a command that will call a launcher. Returns a remark if one of `scripts`, by file name, may."""
    if re.fullmatch(_LAUNCHER, program.name) and not program.is_relative_to(root):
        raise ConfigError(f"`ebbtide run` takes the place of {program.name}; give only the program that it would start")
    text = _own_script(program, arguments, root)
    knows_ranks = _KNOWS_RANKS.search(text) or ("SLURM_STEP_NUM_TASKS" in os.environ and _KNOWS_TASKS.search(text))
    if not knows_ranks and "<<" not in text and (call := _CERTAIN_CALL.search(text)):
        raise ConfigError(f"the script calls {call['name']}, {_ADVICE}")
    calls = (call for name, text in scripts.items() if _is_shells(name, text) and (call := _POSSIBLE_CALL.search(text)))
    return [f"A script may call {call['name']}, {_ADVICE}" for call in calls][:1]


def _own_script(program: Path, arguments: Sequence[str], root: Path) -> str:
    """The shell script that the command itself runs, if it is one."""
    if _SHELL.fullmatch(program.name):
        first = next((word for word in arguments if not word.startswith("-")), "")
        if any(re.fullmatch(r"-[a-z]*c[a-z]*", word) for word in arguments[:2]):
            return first
        program = root / first
    if not program.is_file():
        return ""
    with open(program, errors="replace", encoding="utf-8-sig") as file:
        text = file.read(1 << 20)
    return text if _is_shells(program.name, text) else ""


def _is_shells(name: str, text: str) -> bool:
    """The patterns know only the shell's grammar. In Python, such a line is part of a docstring."""
    if text.startswith("#!"):
        return bool(re.search(rf"\b{_SHELL.pattern}\b", text.partition("\n")[0]))
    return not name.endswith(".py") and "\0" not in text
