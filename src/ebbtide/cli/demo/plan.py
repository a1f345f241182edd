"""The demo's jobs and machines, sized to this host."""

import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from msgspec import Struct

from ebbtide.cli import output
from ebbtide.cluster.config import CloudConfig, ClusterConfig
from ebbtide.control.settings import Tuning
from ebbtide.examples.mpi import sweep

PROGRAMS = Path(sweep.__file__).parent
ANSWER_FILE = "answer.npy"
TARGET = "ebbtide.examples.integrate:Integrate"
SPEED = 30.0
# Of each program: the part of its run from one lull to the next.
PERIODS = {"flame": 0.7, "sweep": 0.45}
SIDE_BY_SIDE_CORES = 12  # with fewer, each job needs them all, so the jobs take turns
MAX_WORKERS = 8


class Solver(Struct, frozen=True):
    """One of the demo's jobs: an MPI program, or the same solver written as a Python job."""

    program: str
    workers: int
    iterations: int
    is_python_job: bool = False

    @property
    def name(self) -> str:
        return f"{self.program}-{'job' if self.is_python_job else 'mpi'}"

    @property
    def period(self) -> int:
        return round(self.iterations * PERIODS[self.program])

    @property
    def command(self) -> list[str]:
        return [sys.executable, f"{self.program}.py", str(self.iterations), str(self.period)]

    @property
    def params(self) -> dict[str, Any]:
        """The parameters with which `TARGET` computes what the program `sweep` does, with a block for each batch."""
        blocks = self.workers * sweep.BATCHES_PER_RANK
        return {
            "cases": blocks * sweep.CASES_PER_BATCH,
            "blocks": blocks,
            "iterations": self.iterations,
            "period": self.period,
            "frequency": sweep.FREQUENCY,
            "swing": sweep.SWING,
            "hot": sweep.HOT,
            "tolerance": sweep.TOLERANCE,
        }


class Plan(Struct, frozen=True):
    """The jobs of one turn run side by side, and their fixed sizes fill the machines exactly."""

    turns: list[list[Solver]]
    slots_per_machine: int
    machines: int

    @property
    def solvers(self) -> list[Solver]:
        return [solver for turn in self.turns for solver in turn]

    def cluster(self, folder: Path) -> ClusterConfig:
        """The cloud has only as many machines as the fixed sizes fill, so they never use more cores than were given."""
        cloud = CloudConfig(slots_per_machine=self.slots_per_machine, capacity=[(0, self.machines)])
        # Saves come every 10 real seconds, so that the machine which is lost takes little work with it.
        tuning = Tuning(save_every_s=Tuning().save_every_s * SPEED, save_share=0.05)
        return ClusterConfig(str(folder), speed=SPEED, cloud=cloud, tuning=tuning)

    def introduction(self) -> str:
        shortest, longest = CloudConfig().boot_s
        order = "side by side" if len(self.turns) == 1 else "one after another"
        return (
            f"Real solvers, each sized for {self.solvers[0].workers} cores, run {order}: first under mpiexec, then on "
            f"up to {self.machines} simulated machines with {output.count(self.slots_per_machine, 'core')} each.\n"
            "  flame-mpi  an unchanged MPI program: a stencil, whose burning region widens and narrows\n"
            "  sweep-mpi  another: adaptive integrals, most of which swing from easy to hard\n"
            "  sweep-job  the same sweep, written as a Python job\n"
            "Their work is uneven, which is where Ebbtide can save. Half-way through sweep-mpi, a machine is killed.\n"
            f"The cloud's time is shortened {SPEED:g}-fold: a boot takes {shortest / SPEED:.1f} to "
            f"{longest / SPEED:.1f} s, not {shortest:g} to {longest:g}, and a billed minute {60 / SPEED:g} s."
        )


def make_plan(cores: int, iterations: Mapping[str, int]) -> Plan:
    """`iterations` is by program."""
    kinds = [("flame", False), ("sweep", False), ("sweep", True)]
    at_once = len(kinds) if cores >= SIDE_BY_SIDE_CORES else 1
    slots = 2 if cores >= 4 else 1
    machines_each = min(cores // at_once, MAX_WORKERS) // slots
    solvers = [
        Solver(program, machines_each * slots, iterations[program], is_python_job) for program, is_python_job in kinds
    ]
    turns = [solvers[first : first + at_once] for first in range(0, len(solvers), at_once)]
    return Plan(turns, slots, machines_each * at_once)
