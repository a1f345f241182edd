"""Runs jobs with the local launcher, for any test that needs real ranks and no cluster."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from ebbtide.job import params, values
from ebbtide.job.spec import JobSpec, Limits, Program
from ebbtide.local.messages import Disturbance, Request, Summary
from ebbtide.local.run import run_locally

BIN = Path(sys.executable).parent
SEAMS = Path(__file__).with_name("seams.c")
OFTEN = Disturbance(gap_s=0.1)


class Outcome(NamedTuple):
    """All that a job has given. Two runs of a deterministic job have equal ones."""

    status: int | None  # of a program
    result: Any  # of a Python job
    printed: dict[tuple[int, int], bytes]  # by rank and stream
    files: dict[str, bytes]


def build(source: Path, program: Path, compiler: Path | str = BIN / "mpicc") -> None:
    subprocess.run([compiler, "-O1", "-pthread", source, "-o", program], check=True)


def program_spec(command: list[str], ranks: int, workers: int = 2, stdin: str | None = None) -> JobSpec:
    limits = Limits(min(workers, ranks), 1, min(ranks, max(workers, 3)))
    return JobSpec("program", "", {}, ranks, limits, "fixed", program=Program(command, stdin))


def python_spec(entry: str, blocks: int, /, workers: int = 2, **given: Any) -> JobSpec:
    shown, exact = params.pack(given)
    limits = Limits(min(workers, blocks), 1, min(blocks, max(workers, 3)))
    return JobSpec("job", entry, shown, blocks, limits, "fixed", exact_params=exact)


def run(
    spec: JobSpec,
    folder: Path,
    disturbance: Disturbance | None = None,
    on_progress: Callable[[Summary], None] = lambda summary: None,
) -> tuple[Outcome, Summary]:
    """On two pretend hosts, in a copy of `folder`. Raises `JobError` if the job fails."""
    with run_locally(Request(spec, str(folder), 2, disturbance), on_progress) as ended:
        manifest, ending = ended.manifest, ended.ending
        result = None if spec.program else values.loads(ended.reader.piece(manifest.find("result")))
        files = {name: b"".join(contents) for name, contents in ended.files().items()}
        return Outcome(ending and ending.status, result, ended.printed(), files), ended.summary


def touching(stop: Path, moves: int = 2, rollbacks: int = 2) -> Callable[[Summary], None]:
    """An `on_progress` for a job that runs until `stop` exists, so that it is disturbed enough on any machine."""

    def on_progress(summary: Summary) -> None:
        if summary.moves >= moves and summary.rollbacks >= rollbacks:
            stop.touch()

    return on_progress


def under_mpiexec(command: list[str], ranks: int, folder: Path) -> Outcome:
    """In a copy of `folder`, with each rank as a node of its own."""
    with tempfile.TemporaryDirectory() as top:
        copy = Path(shutil.copytree(folder, f"{top}/copy"))
        words = [
            BIN / "mpiexec",
            "-n",
            str(ranks),
            "-outfile-pattern",
            f"{top}/%r.1",
            "-errfile-pattern",
            f"{top}/%r.2",
        ]
        environment = os.environ | {"MPIR_CVAR_NOLOCAL": "1", "UCX_TLS": "self,sm"}
        status = subprocess.run([*words, *command], cwd=copy, env=environment, stdin=subprocess.DEVNULL).returncode
        printed = {tuple(map(int, path.name.split("."))): path.read_bytes() for path in Path(top).glob("*.[12]")}
        names = (path.relative_to(copy) for path in copy.rglob("*") if not path.is_symlink() and path.is_file())
        files = {str(name): (copy / name).read_bytes() for name in names if not (folder / name).exists()}
        return Outcome(status, None, printed, files)


def steps_of(outcome: Outcome) -> str:
    """How many steps `seams` has taken."""
    return re.findall(r"after (\d+) steps, 0 disturbed", outcome.printed[0, 1].decode())[-1]
