"""The demo's job and machines."""

import os
import sys
from pathlib import Path
from statistics import fmean

from msgspec import Struct

from ebbtide.cli import output
from ebbtide.cluster.config import CloudConfig, ClusterConfig
from ebbtide.control.settings import Tuning
from ebbtide.examples.mpi import flame

PROGRAMS = Path(flame.__file__).parent
ANSWER_FILE, SCHEDULE_FILE = "answer.npy", "schedule.npy"
SPEED = 20.0
MACHINE_CORES = 2  # on machines of one core, a job that shares cannot run ahead, and so earns slack too slowly
RANKS_PER_WORKER = 3  # as the manual advises
CHEMISTRY_STEPS = 500  # an iteration then takes about a quarter of a second
# The default spaces saves by real time, about 30 s apart, which would be ten minutes of this cloud's.
SAVE_EVERY_S, SAVE_SHARE = 100.0, 0.05


class Plan(Struct, frozen=True):
    """One job, whose fixed size fills the cloud exactly: a strip of the plate for each core."""

    cores: int
    seconds: float  # under `mpiexec`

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
        strips = fmean(flame.burning_strips(self.cores, step / 100) for step in range(100))
        return strips / self.cores

    def command(self, repeats: bool) -> list[str]:
        """The first run goes by the clock, since no pilot foresees a host's speed. The second repeats its work."""
        length = SCHEDULE_FILE if repeats else f"{self.seconds}s"
        return [sys.executable, "flame.py", str(self.cores), length, str(CHEMISTRY_STEPS)]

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
