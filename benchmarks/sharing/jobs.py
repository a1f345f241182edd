"""The jobs of a mix: public programs, and the Python solvers of `benchmarks.fleet`."""

import json
import math
import os
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.fleet.jobs import JOBS
from benchmarks.fleet.references import HERE, TOLERANCE
from benchmarks.fleet.run import TARGET
from benchmarks.programs import outcomes
from benchmarks.programs.recipes import build
from benchmarks.sharing import programs
from benchmarks.sharing.programs import PROGRAMS, Reference
from ebbtide.client.submission import JobConfig
from ebbtide.job.process.environment import ENVIRONMENT


class Program:
    """A public program, with one rank a worker."""

    def __init__(self, name: str, size: int, seconds: float, built: Path) -> None:
        self.name, self.size = name, size
        self._recipe = PROGRAMS[name].lasting(seconds, size)
        self._folder = PROGRAMS[name].with_input(build(name, self._recipe, built), seconds)

    def config(self) -> JobConfig:
        command = outcomes.command_of(self._recipe, self._folder)
        return JobConfig(command=command, workers=self.size, directory=str(self._folder))

    def under_mpiexec(self, cpus: list[int]) -> Reference:
        return programs.under_mpiexec(self._recipe, self._folder, cpus)

    def faults(self, right: Reference, printed: list[bytes], result: object) -> list[str]:
        assert right.printed[0], "the program has printed nothing to compare"
        return programs.differences(self._recipe, right.printed, printed)


class Solver:
    """A solver of the fleet. It keeps its eight or nine blocks a worker, so a smaller job has fewer tiles."""

    def __init__(self, name: str, size: int, seconds: float) -> None:
        self.name, self.size = name, size
        self._minutes = seconds / 60
        self._iterations = round(self._minutes * JOBS[name].iterations_a_minute)
        self._tiles = JOBS[name].tiles * size // 8

    def config(self) -> JobConfig:
        params = {"name": self.name, "iterations": self._iterations, "tiles": self._tiles}
        return JobConfig(target=TARGET, params=params, workers=self.size)

    def under_mpiexec(self, cpus: list[int]) -> Reference:
        words = [Path(sys.executable).with_name("mpiexec"), "-n", self.size]
        words += ["-bind-to", "user:" + ",".join(map(str, cpus))]
        words += [sys.executable, HERE / "on_mpi.py", self.name, self._minutes, self._tiles]
        began = time.monotonic()
        printed = subprocess.check_output(list(map(str, words)), env=os.environ | ENVIRONMENT).splitlines()[-1]
        return Reference(time.monotonic() - began, [json.loads(printed)[1] / self.size] * self.size, [printed])

    def faults(self, right: Reference, printed: list[bytes], result: float) -> list[str]:
        answer = json.loads(right.printed[0])[-1]
        return [] if math.isclose(result, answer, rel_tol=TOLERANCE) else [f"{result} for {answer}"]
