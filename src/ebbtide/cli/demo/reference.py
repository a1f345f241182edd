"""Runs the demo's programs under the real `mpiexec`, which gives the times and the answers to compare with."""

import math
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from importlib import metadata
from pathlib import Path

import click
import numpy as np
from msgspec import Struct

from ebbtide.cli.demo.plan import ANSWER_FILE, PERIODS, PROGRAMS, SPEED, Plan, Solver, make_plan
from ebbtide.cluster.config import CloudConfig
from ebbtide.job.process.environment import ENVIRONMENT

POLL_S = 0.05
LEAST_ITERATIONS, MOST_PILOT_ITERATIONS = 10, 60


class Reference(Struct, frozen=True):
    """A program's run under `mpiexec`."""

    time_s: float  # from launch to results
    answer: bytes

    def machine_minutes(self, machines: int) -> int:
        """What the cloud would bill for this run on machines of its own, each with an average boot."""
        return machines * math.ceil((sum(CloudConfig().boot_s) / 2 + self.time_s * SPEED) / 60)


def plan_for(cores: int, seconds: float, folder: Path, show: Callable[[str], None]) -> Plan:
    """Sizes each job to last about `seconds`. An iteration takes roughly 0.1 s, so the pilot is a tenth as long."""
    pilot = min(max(round(seconds), LEAST_ITERATIONS), MOST_PILOT_ITERATIONS)
    timed = run_references(make_plan(cores, dict.fromkeys(PERIODS, pilot)), folder, show)
    iterations = {program: max(round(pilot * seconds / run.time_s), LEAST_ITERATIONS) for program, run in timed.items()}
    return make_plan(cores, iterations)


def run_references(plan: Plan, folder: Path, show: Callable[[str], None]) -> dict[str, Reference]:
    """Returns the run of each program. They take the same turns as on the cluster."""
    references = {}
    for turn in plan.turns:
        with ExitStack() as stack:
            programs = [solver for solver in turn if not solver.is_python_job]
            running = {solver.program: _launch(solver, folder / solver.program, stack) for solver in programs}
            began = time.monotonic()
            while running:
                time.sleep(POLL_S)
                time_s = time.monotonic() - began
                show(" and ".join(running))
                for program in [program for program, process in running.items() if process.poll() is not None]:
                    if status := running.pop(program).returncode:
                        raise click.ClickException(f"{program}.py exited with {status} under mpiexec")
                    references[program] = Reference(time_s, np.load(folder / program / ANSWER_FILE).tobytes())
    return references


def _launch(solver: Solver, folder: Path, stack: ExitStack) -> subprocess.Popen[bytes]:
    shutil.copytree(PROGRAMS, folder)
    # The one on `PATH` may belong to another MPI than the one that mpi4py loads.
    mpiexec = next(file.locate() for file in metadata.files("mpich") or () if file.name == "mpiexec")
    process = subprocess.Popen(
        [str(mpiexec), "-n", str(solver.workers), *solver.command],
        cwd=folder,
        # The ranks on the cluster get these too. Without them `mpiexec` looks far slower: see journal/demo.md.
        env=os.environ | ENVIRONMENT,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
    )
    stack.enter_context(process)
    stack.callback(process.terminate)
    return process
