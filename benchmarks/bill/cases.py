"""A job of a mix, made ready to run for a given number of iterations, under `mpiexec` or on a cluster."""

import json
import math
import shlex
import shutil
import sys
from dataclasses import dataclass
from pathlib import Path

from benchmarks.bill.mixes import Entry
from benchmarks.bill.programs import PROGRAMS, differences
from benchmarks.fleet.references import HERE as FLEET
from benchmarks.fleet.references import TOLERANCE
from benchmarks.programs import outcomes
from benchmarks.programs.recipes import Recipe, build
from ebbtide.client import Client
from ebbtide.client.submission import JobConfig


@dataclass(frozen=True)
class Case:
    entry: Entry
    iterations: int
    built: Path  # the folder that holds all cases' folders

    @property
    def name(self) -> str:
        return f"{self.entry.problem}-{self.entry.size}{'j' if self.entry.blocks_a_worker else 'p'}"

    @property
    def is_public(self) -> bool:
        return self.entry.problem in PROGRAMS

    def recipe(self, slowness: dict[int, float] | None = None) -> Recipe:
        if self.is_public:
            return PROGRAMS[self.entry.problem].lasting(self._nominal_s, self.entry.size)
        words = [sys.executable, "as_program.py", *map(str, self._arguments(slowness or {}).values())]
        return Recipe(shlex.join(words).replace("{", "{{").replace("}", "}}"), ranks=self.entry.size)

    def folder(self) -> Path:
        if self.is_public:
            built = build(self.entry.problem, self.recipe(), self.built)
            return PROGRAMS[self.entry.problem].with_input(built, self._nominal_s)
        if not (folder := self.built / "work").exists():
            shutil.copytree(Path(__file__).with_name("work"), folder)
            for name in "jobs.py", "solvers.py":
                shutil.copy(FLEET / name, folder)
        return folder

    def config(self, slowness: dict[int, float], policy: str | None) -> JobConfig:
        common = {"name": self.name, "workers": self.entry.size, "policy": policy}
        if self.entry.blocks_a_worker:
            params = self._arguments(slowness) | {"blocks": self.entry.blocks_a_worker * self.entry.size}
            return JobConfig(f"{self.folder()}/as_job.py:Solve", params=params, **common)
        command = outcomes.command_of(self.recipe(slowness), self.folder())
        ranks = self.entry.ranks_a_worker * self.entry.size
        return JobConfig(command=command, directory=str(self.folder()), ranks=ranks, **common)

    def faults(self, client: Client, right: list[bytes]) -> list[str]:
        """How the completed job's answer differs from what the ranks printed under `mpiexec`."""
        if self.entry.blocks_a_worker:
            return _unless_close(client.result(self.name), float(right[0]))
        printed = outcomes.printed_by_rank(client, self.name)
        if self.entry.ranks_a_worker > 1:
            return _unless_close(float(printed[0]), float(right[0]))
        return differences(self.recipe(), right, [printed[rank] for rank in range(self.entry.size)])

    def _arguments(self, slowness: dict[int, float]) -> dict[str, str | int]:
        entry = self.entry
        return {
            "problem": entry.problem,
            "size": entry.size,
            "iterations": self.iterations,
            "slowness": json.dumps(slowness),
        }

    @property
    def _nominal_s(self) -> float:
        return self.iterations / PROGRAMS[self.entry.problem].steps_a_second


def _unless_close(answer: float, right: float) -> list[str]:
    """More parts than under `mpiexec` add up in another order."""
    return [] if math.isclose(answer, right, rel_tol=TOLERANCE) else [f"{answer} for {right}"]


def pilot(entry: Entry, built: Path) -> Case:
    """A case of a few seconds. The load of our own solvers goes through all its swings in it."""
    program = PROGRAMS.get(entry.problem)
    return Case(entry, math.ceil(10 * program.steps_a_second) if program else 13, built)
