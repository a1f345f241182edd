"""The demo's job and machines, sized to this host."""

import os
import sys
import timeit
from pathlib import Path
from statistics import fmean

import numpy as np
from msgspec import Struct

from ebbtide.cli import output
from ebbtide.cluster.config import CloudConfig, ClusterConfig
from ebbtide.control.settings import Tuning
from ebbtide.examples.mpi import flame

PROGRAMS = Path(flame.__file__).parent
ANSWER_FILE = "answer.npy"
SPEED = 20.0
MACHINE_CORES = 2  # on machines of one core, a job that shares cannot run ahead, and so earns slack too slowly
RANKS_PER_WORKER = 3  # as the manual advises
STRIP_S = 0.25  # what one strip's chemistry is to take in each iteration
# The default spaces saves by real time, about 30 s apart, which would be ten minutes of this cloud's.
SAVE_EVERY_S, SAVE_SHARE = 100.0, 0.05
PILOT_STEPS, PILOT_REPEATS = 100, 20


class Plan(Struct, frozen=True):
    """One job, whose fixed size fills the cloud exactly: a strip of the plate for each core."""

    cores: int
    iterations: int
    chemistry_steps: int

    @property
    def ranks(self) -> int:
        """On the cluster. `mpiexec` runs the same problem with one rank for each core."""
        return RANKS_PER_WORKER * self.cores

    @property
    def machines(self) -> int:
        return self.cores // MACHINE_CORES

    @property
    def busy_part(self) -> float:
        """About what part of its cores' time the job computes for under `mpiexec`. No bill can be lower."""
        strips = fmean(flame.burning_strips(self.cores, step / self.iterations) for step in range(self.iterations))
        return strips / self.cores

    @property
    def command(self) -> list[str]:
        return [sys.executable, "flame.py", *map(str, (self.cores, self.iterations, self.chemistry_steps))]

    def cluster(self, folder: Path) -> ClusterConfig:
        """The machines never have more cores than `mpiexec` had."""
        has_cpus = self.cores <= len(os.sched_getaffinity(0))
        cloud = CloudConfig(slots_per_machine=MACHINE_CORES, quota=self.machines, own_cores=has_cpus)
        tuning = Tuning(save_every_s=SAVE_EVERY_S, save_share=SAVE_SHARE)
        return ClusterConfig(str(folder), speed=SPEED, cloud=cloud, tuning=tuning)

    def introduction(self) -> str:
        shortest, longest = CloudConfig().boot_s
        alone = (
            "\nWith only one machine, the job can save only by ending sooner. From four cores, machines go and come."
        )
        return (
            f"An unchanged MPI program solves one problem twice: as {self.cores} ranks under mpiexec, and then as "
            f"{self.ranks} ranks\non {output.count(self.machines, 'simulated machine')} of {MACHINE_CORES} cores. "
            "Four fifths of the way through, a machine is killed.\n"
            "It is a stencil with a small burning region that flares up half-way, so it computes in only "
            f"{self.busy_part:.0%} of mpiexec's cores' time.\n"
            "It was chosen for that, since idle cores are what Ebbtide saves. Most real jobs have fewer.\n"
            f"The cloud's time is shortened {SPEED:g}-fold: a boot takes {shortest / SPEED:.1f} to "
            f"{longest / SPEED:.1f} s, not {shortest:g} to {longest:g}, and a billed minute {60 / SPEED:g} s."
            f"{alone if self.machines == 1 else ''}"
        )


def plan_for(cores: int, seconds: float) -> Plan:
    """Times the chemistry on this host, and sizes the job to last about `seconds` under `mpiexec`."""
    strip = np.ones((flame.STRIP_ROWS, flame.COLUMNS))
    step_s = timeit.timeit(lambda: flame.burn(strip, PILOT_STEPS), number=PILOT_REPEATS) / PILOT_STEPS / PILOT_REPEATS
    cores -= cores % MACHINE_CORES
    return Plan(cores, round(seconds / STRIP_S), max(round(STRIP_S / step_s), 1))
