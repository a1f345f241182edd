"""What the parts of a running replay share: its cluster, its clock and its kind of error."""

import asyncio
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Protocol

from ebbtide.base.history import History
from ebbtide.client import Client
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cluster import Cluster, ClusterError
from ebbtide.lab.workload.format import RANKS_PER_WORKER, Job, Workload


class ReplayError(ClusterError):
    """The replay could not be run. The message is fit to show to a user."""


class SleepingProgram(Protocol):
    """A caller's MPI program, which sleeps for a job's costs with one rank a worker.

    Its sleeps hold no core, so shrinking or sharing would cost it nothing. It therefore keeps its fixed size.
    """

    def prepare(self, job: Job, folder: Path, speed: float) -> list[str]:
        """Fills the folder that is shipped, and returns the command."""

    def answer(self, job: Job) -> str:
        """What the program must print."""


@dataclass(frozen=True)
class JobForms:
    """What a replay runs for each of a workload's jobs."""

    real: bool = False  # whether jobs spend their costs on computing, instead of sleep
    ranks_per_worker: int = RANKS_PER_WORKER  # of a Python job at its fixed size
    programs: frozenset[str] = frozenset()  # the names of the jobs that run as MPI programs
    sleeper: SleepingProgram | None = None  # which they run, in place of `workload.program`

    def ranks(self, job: Job) -> int:
        return job.workers if job.name in self.programs else job.ranks(self.ranks_per_worker)


@dataclass(frozen=True)
class Clock:
    """Converts between Unix times and the workload's seconds."""

    origin: float
    speed: float

    def seconds(self, at: float) -> float:
        return (at - self.origin) * self.speed

    @property
    def now_s(self) -> float:
        return self.seconds(time.time())

    async def sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds / self.speed)

    async def sleep_until(self, second: float) -> None:
        await self.sleep(second - self.now_s)


@dataclass(frozen=True)
class ReplayContext:
    """The workload being replayed, and the connections to the cluster that runs it."""

    workload: Workload
    cluster: Cluster
    cloud: SimulatedProvider
    client: Client  # tries each controller only once, so that no thread outlives the replay
    clock: Clock
    history: History
    forms: JobForms
    names: dict[str, str] = field(default_factory=dict)  # of the jobs submitted so far, by id

    @property
    def poll_s(self) -> float:
        """Real seconds between two looks at the cluster."""
        return min(max(2 / self.clock.speed, 0.1), 1.0)
