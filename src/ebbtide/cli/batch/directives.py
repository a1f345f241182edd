"""Reads the `#SBATCH` lines of a script, and gives the script the variables and files that Slurm would."""

import argparse
import getpass
import re
import shlex
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NoReturn

from ebbtide.base.tomlfile import ConfigError

# Ignoring these would run the script at another time, or another number of times, than its author meant.
_REFUSED = {
    ("-a", "--array"): "call `ebbtide batch` once for each case, or use `ebbtide run --array`",
    ("-d", "--dependency"): "run the scripts one after another, with `ebbtide batch --wait`",
    ("-b", "--begin"): "the script starts at once",
    ("--wrap",): "put the command in the script",
}
_LOGINS_VARIABLES = re.compile(r"HOME|USER|LOGNAME|SHELL|PATH|LANG|TMPDIR|EBBTIDE_.*")


@dataclass
class Directives:
    ntasks: int | None = None
    nodes: int | None = None
    ntasks_per_node: int | None = None
    cpus_per_task: int | None = None
    job_name: str | None = None
    output: str = "slurm-%j.out"
    error: str | None = None
    input: str = "/dev/null"
    open_mode: str = "truncate"
    chdir: str = "."
    time_s: float = 0.0  # 0 for no limit
    export: str = "ALL"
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

    def file_name(self, pattern: str, batch: str) -> str:
        fields = {"%": "%", "j": batch, "J": batch, "A": batch, "x": self.job_name or "", "u": getpass.getuser()}
        fields |= {"N": "batch", "s": "batch", "n": "0", "t": "0", "a": "0"}
        return re.sub(r"%\d*(.)", lambda found: fields.get(found[1], found[0]), pattern)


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
    for names, advice in _REFUSED.items():

        def refuse(value: str, advice: str = advice) -> NoReturn:
            raise argparse.ArgumentTypeError(advice)

        parser.add_argument(*names, type=refuse)
    return parser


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
