"""Reads the `#SBATCH` lines of a script, and gives the script the variables and files that Slurm would."""

import argparse
import getpass
import re
import shlex
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NoReturn, Self

from ebbtide.base.tomlfile import ConfigError
from ebbtide.cli.batch.endings import Dependency, dependencies
from ebbtide.client.arrays import indices

# Ignoring these would run the script at another time, or another number of times, than its author meant.
_REFUSED = {
    ("-b", "--begin"): "the script starts at once",
    ("--wrap",): "put the command in the script",
}
TASKS_AT_ONCE = 32  # of an array that sets no limit, since each is a script on this host
_LOGINS_VARIABLES = re.compile(r"HOME|USER|LOGNAME|SHELL|PATH|LANG|TMPDIR|EBBTIDE_.*")


@dataclass(frozen=True)
class Array:
    indices: list[int]  # in rising order
    at_once: int

    @classmethod
    def parse(cls, text: str) -> Self:
        """Reads Slurm's `0-19%4`. Raises ValueError."""
        numbers, has_limit, limit = text.partition("%")
        try:
            return cls(sorted(indices(numbers)), count(limit) if has_limit else TASKS_AT_ONCE)
        except ConfigError as error:
            raise ValueError(str(error)) from None

    def variables(self, batch: str, index: int, job: str) -> dict[str, str]:
        first, last, steps = self.indices[0], self.indices[-1], {b - a for a, b in pairwise(self.indices)}
        task = {"ID": index, "COUNT": len(self.indices), "MIN": first, "MAX": last}
        task["STEP"] = steps.pop() if len(steps) == 1 else 1
        jobs = {"SLURM_ARRAY_JOB_ID": batch, "SLURM_JOB_ID": job, "SLURM_JOBID": job}
        return jobs | {f"SLURM_ARRAY_TASK_{name}": str(value) for name, value in task.items()}


@dataclass
class Directives:
    ntasks: int | None = None
    nodes: int | None = None
    ntasks_per_node: int | None = None
    cpus_per_task: int | None = None
    job_name: str | None = None
    output: str | None = None
    error: str | None = None
    input: str = "/dev/null"
    open_mode: str = "truncate"
    chdir: str = "."
    time_s: float = 0.0  # 0 for no limit
    export: str = "ALL"
    array: Array | None = None
    dependency: list[Dependency] = field(default_factory=list)
    workers: int | None = None  # Ebbtide's own, which only the command line gives
    unused: list[str] = field(default_factory=list)  # as they were written

    def variables(self, inherited: Mapping[str, str], batch: str, folder: str) -> dict[str, str]:
        """The script's environment. `folder` is the one from which it was submitted."""
        exported = self.export.split(",")
        kept = {
            name: value
            for name, value in inherited.items()
            if not name.startswith("SLURM_")  # those of an allocation around this command
            and (exported[0].upper() == "ALL" or name in exported or _LOGINS_VARIABLES.fullmatch(name))
        }
        ntasks = self.ntasks or (self.ntasks_per_node and self.ntasks_per_node * (self.nodes or 1))
        nodes = self.nodes or (-(-ntasks // self.ntasks_per_node) if ntasks and self.ntasks_per_node else 1)
        slurm = {
            "JOB_ID": batch,
            "JOBID": batch,
            "JOB_NAME": self.job_name,
            "SUBMIT_DIR": folder,
            "NTASKS": ntasks,
            "NPROCS": ntasks,
            "JOB_NUM_NODES": nodes,
            "NNODES": nodes,
            "NTASKS_PER_NODE": self.ntasks_per_node,
            "CPUS_PER_TASK": self.cpus_per_task,
        }
        assigned = dict(word.split("=", 1) for word in exported if "=" in word)
        return kept | assigned | {f"SLURM_{name}": str(value) for name, value in slurm.items() if value}

    def file_name(self, pattern: str, batch: str, index: int, job: str) -> str:
        """`job` is the task's own number. As under Slurm, `%3a` pads the index with zeros."""
        fields = {"%": "%", "j": job, "J": job, "A": batch, "x": self.job_name or "", "u": getpass.getuser()}
        fields |= {"N": "batch", "s": "batch", "n": "0", "t": "0", "a": str(index)}

        def fill(found: re.Match[str]) -> str:
            value = fields.get(found[2], found[0])
            return value.zfill(min(int(found[1] or 0), 10)) if value.isdecimal() else value

        return re.sub(r"%([0-9]{0,9})(.)", fill, pattern)


class _Parser(argparse.ArgumentParser):
    def error(self, message: str) -> NoReturn:
        raise ValueError(message)


def read_directives(script: str, text: str) -> Directives:
    """As under `sbatch`, only the lines before the script's first command count."""
    directives, parser, has_begun = Directives(), _parser(), False
    for number, line in enumerate(text.split("\n"), 1):
        has_begun |= bool(line.strip()) and not line.lstrip().startswith("#")
        if not re.match(r"#SBATCH\s", line):
            continue
        try:
            words = shlex.split(line.removeprefix("#SBATCH"), comments=True)
            if has_begun:
                directives.unused.append(f"{shlex.join(words)} (it follows the first command)")
            elif words[:1] in (["hetjob"], ["packjob"]):
                raise ValueError("a job has one program, and ranks of one size")
            elif others := parser.parse_known_args(words, directives)[1]:
                directives.unused.append(shlex.join(others))
        except ValueError as error:
            raise ConfigError(f"{script}, line {number}: cannot follow `{line.strip():.200}`: {error}") from None
    return directives


def _parser() -> _Parser:
    parser = _Parser(add_help=False)
    parser.add_argument("-n", "--ntasks", type=count)
    parser.add_argument("-N", "--nodes", type=least_nodes)
    parser.add_argument("--ntasks-per-node", "--tasks-per-node", type=count)
    parser.add_argument("-c", "--cpus-per-task", type=count)
    parser.add_argument("-J", "--job-name")
    parser.add_argument("-o", "--output")
    parser.add_argument("-e", "--error")
    parser.add_argument("-i", "--input")
    parser.add_argument("--open-mode", choices=["append", "truncate"])
    parser.add_argument("-D", "--chdir", "--workdir")
    parser.add_argument("-t", "--time", dest="time_s", type=seconds)
    parser.add_argument("--export")
    parser.add_argument("-a", "--array", type=_with_reason(Array.parse))
    parser.add_argument("-d", "--dependency", type=_with_reason(dependencies))
    for names, advice in _REFUSED.items():

        def refuse(value: str, advice: str = advice) -> NoReturn:
            raise argparse.ArgumentTypeError(advice)

        parser.add_argument(*names, type=refuse)
    return parser


def _with_reason(read: Callable[[str], object]) -> Callable[[str], object]:
    """`argparse` drops the text of a ValueError."""

    def explaining(text: str) -> object:
        try:
            return read(text)
        except ValueError as error:
            raise argparse.ArgumentTypeError(error) from None

    return explaining


def count(text: str) -> int:
    if not re.fullmatch(r"0*[1-9][0-9]{0,8}", text):
        raise ValueError(f"{text!r:.50} is not a whole number from 1 up")
    return int(text)


def least_nodes(text: str) -> int:
    """Slurm takes a range, such as 2-4."""
    return count(text.partition("-")[0])


def seconds(text: str) -> float:
    """Slurm's forms are M, M:S, H:M:S, D-H, D-H:M and D-H:M:S."""
    if text.upper() in ("UNLIMITED", "INFINITE"):
        return 0.0
    if not (found := re.fullmatch(r"(?:([0-9]{1,9})-)?([0-9]{1,9}(?::[0-9]{1,9}){0,2})", text)):
        raise ValueError(f"{text!r:.50} is not a time such as 90, 1:30:00 or 2-12")
    parts = list(map(int, found[2].split(":")))
    units = (3600, 60, 1) if found[1] or len(parts) == 3 else (60, 1)
    return int(found[1] or 0) * 86400.0 + sum(part * unit for part, unit in zip(parts, units, strict=False))
