"""Runs the demo's program under the real `mpiexec`, which gives the time and the answer to compare with."""

import os
import shutil
import subprocess
import time
from importlib import metadata
from pathlib import Path

import click
import numpy as np
from msgspec import Struct

from ebbtide.cli.demo.plan import ANSWER_FILE, PROGRAMS, Plan
from ebbtide.job.process.environment import ENVIRONMENT


class Reference(Struct, frozen=True):
    """The program's run under `mpiexec`."""

    time_s: float  # from launch to results
    answer: bytes
    folder: Path  # has the program and the schedule of this run, and no answer


def read_answer(folder: Path) -> bytes:
    return bytes(np.load(folder / ANSWER_FILE))


def run_reference(plan: Plan, folder: Path) -> Reference:
    shutil.copytree(PROGRAMS, folder)
    # The one on `PATH` may belong to another MPI than the one that mpi4py loads.
    mpiexec = next(file.locate() for file in metadata.files("mpich") or () if file.name == "mpiexec")
    began = time.monotonic()
    with subprocess.Popen(
        [str(mpiexec), "-n", str(plan.cores), *plan.command(repeats=False)],
        cwd=folder,
        # The ranks on the cluster get these too. Without them `mpiexec` looks far slower: see journal/demo.md.
        env=os.environ | ENVIRONMENT,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
    ) as process:
        try:
            if status := process.wait():
                raise click.ClickException(f"flame.py exited with {status} under mpiexec")
        finally:
            process.terminate()  # and not `kill`, which would leave the ranks running
    reference = Reference(time.monotonic() - began, read_answer(folder), folder)
    (folder / ANSWER_FILE).unlink()
    return reference
