"""Turns the jobs' times into jobs an hour, over those of `mpiexec` on a machine whose every core always has a rank."""

from dataclasses import dataclass, field
from statistics import median

from benchmarks.bill.report import ALLOWED_STRETCH


@dataclass(frozen=True)
class Finished:
    """One job of the queue."""

    name: str
    size: int
    began_s: float  # when it left the queue, on any clock
    time_s: float  # from then until its result
    mpiexec_s: float
    computing_s: float  # its core-seconds outside MPI's waits
    faults: list[str] = field(default_factory=list)

    @property
    def stretch(self) -> float:
        return self.time_s / self.mpiexec_s


class Score:
    """A run's figures."""

    def __init__(self, cores: int, jobs: list[Finished]) -> None:
        self.jobs, first_s, last_s = jobs, min(job.began_s for job in jobs), max(job.began_s for job in jobs)
        packed = sum(job.size * job.mpiexec_s for job in jobs)
        self.floor = sum(job.computing_s for job in jobs) / packed
        self.to_the_end = packed / cores / (max(job.began_s + job.time_s for job in jobs) - first_s)
        # The queue is empty once its last job has begun. From then on, jobs are taken to be as fast as `mpiexec`.
        left = sum(job.size * min(max(job.began_s + job.time_s - last_s, 0), job.mpiexec_s) for job in jobs)
        self.while_waiting = (packed - left) / cores / (last_s - first_s) if last_s > first_s else 0.0
        self.late = [job for job in jobs if job.stretch > ALLOWED_STRETCH]
        self.wrong = [job for job in jobs if job.faults]

    def __str__(self) -> str:
        stretches = [job.stretch for job in self.jobs]
        return (
            f"{len(self.jobs)} jobs: {self.while_waiting:.3f} times packed mpiexec's jobs an hour while any waited, "
            f"and {self.to_the_end:.3f} to the end; floor {self.floor:.3f}; stretch {median(stretches):.3f}, at most "
            f"{max(stretches):.3f}; {len(self.late)} late, {len(self.wrong)} wrong"
        )
