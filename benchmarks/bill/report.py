"""Turns a run into the bill, each job's stretch, and a table of where the billed time went."""

import math
from statistics import fmean

import numpy as np

from benchmarks.bill.records import JobRun, Run

ALLOWED_STRETCH = 1.10


class Scores:
    """A run's figures. Bills are in core-seconds."""

    def __init__(self, run: Run) -> None:
        self._run, cores, jobs = run, run.cores_a_machine, run.fleet.jobs
        self._minute_s = 60 / run.speed
        self.billed = run.fleet.machine_minutes * self._minute_s * cores
        # Perfect packing pays for no boot, no spare core and no rounding, and never waits for a slower machine.
        self.packed = run.slowness * sum(job.size * fmean(run.mpiexec_s[job.name]) for job in jobs)
        self.whole = sum(math.ceil(job.size / cores) * cores * self._own_machine_s(job) for job in jobs)
        self.floor = run.slowness * sum(run.computing_s.values())
        self.late = [job for job in jobs if self.stretch(job) > ALLOWED_STRETCH]
        self.wrong = [job for job in jobs if job.faults]

    def fixed_size_s(self, job: JobRun) -> float:
        """Under `mpiexec`, on machines as fast as those that the job used."""
        return job.slowness * fmean(self._run.mpiexec_s[job.name])

    def stretch(self, job: JobRun) -> float:
        return job.time_s / self.fixed_size_s(job)

    def where_it_went(self) -> dict[str, float]:
        """Parts that add up to the bill."""
        fleet, cores = self._run.fleet, self._run.cores_a_machine
        used = fleet.core_seconds
        parts = {
            "computing": self.floor,
            "ranks' polling, messages and slowing": used.get("ranks", 0) - self.floor,
            **{part: used.get(part, 0) for part in ("ranks in the kernel", "workers", "coordinators", "agents")},
            "waiting for the disk": used["disk"],
            "booting": fleet.booting_s * cores,
            "empty": fleet.empty_s * cores,
            "rounding": self.billed - fleet.held_s * cores,
        }
        return parts | {"idle beside waiting ranks": self.billed - sum(parts.values())}

    def _own_machine_s(self, job: JobRun) -> float:
        held_s = self._run.boot_s / self._run.speed + self._run.slowness * fmean(self._run.mpiexec_s[job.name])
        return math.ceil(held_s / self._minute_s) * self._minute_s


def _row(*cells: object) -> None:
    print("|" + "|".join(map(str, cells)) + "|")


def _heading(*cells: str) -> None:
    print()
    _row(*cells)
    _row(*"-" * len(cells))


def report(run: Run) -> bool:
    """Prints the tables, and returns whether every job was right and on time."""
    scores, fleet = Scores(run), run.fleet
    _heading("job", "kind", "mpiexec, s", "stretch", "estimate", "machines", "handoffs", "paused, s", "verdict")
    for job in fleet.jobs:
        verdict = f"WRONG: {job.faults[0]}" if job.faults else "LATE" if job in scores.late else "ok"
        _row(
            job.name,
            job.kind,
            ", ".join(f"{seconds:.0f}" for seconds in run.mpiexec_s[job.name]),
            f"{scores.stretch(job):.3f}",
            f"{job.estimate_s / scores.fixed_size_s(job):.2f}",
            f"{job.machines:.1f}",
            job.handoffs,
            f"{job.paused_s:.1f}",
            verdict + (f", {job.rollbacks} rollbacks" if job.rollbacks else ""),
        )
    _heading("phase, s", "half of the jobs", "90%", "last")
    for phase in "queued", "start", "iterating", "end":
        seconds = [getattr(job, f"{phase}_s") for job in fleet.jobs]
        _row(phase, *(f"{figure:.1f}" for figure in np.percentile(seconds, [50, 90, 100])))
    _heading("billed cores", "of packed mpiexec's bill")
    for part, core_seconds in scores.where_it_went().items():
        _row(part, f"{core_seconds / scores.packed:.3f}")
    host = {part: fleet.core_seconds.get(part, 0) / scores.packed for part in ("controller", "stolen")}
    tenths = " ".join(f"{fmean(part):.1f}" for part in np.array_split(fleet.held, 10) if len(part))
    print(
        f"\nMachines in each tenth of the run: {tenths}; {fleet.launches} launched.\n"
        f"On the same cores, the controller and the cloud took {host['controller']:.3f}, and a hypervisor "
        f"{host['stolen']:.3f}.\n"
        f"{fleet.machine_minutes} machine-minutes: {scores.billed / scores.packed:.3f} of packed mpiexec, "
        f"{scores.billed / scores.whole:.3f} of whole machines; floor {scores.floor / scores.packed:.3f}; "
        f"{len(scores.late)} late, {len(scores.wrong)} wrong"
    )
    if fleet.money:
        price = fleet.money / fleet.machine_minutes
        print(
            f"On spot, with {fleet.reclaimed} machines reclaimed and {sum(job.rollbacks for job in fleet.jobs)} "
            f"rollbacks: money {price * scores.billed / scores.packed:.3f} of packed mpiexec on demand, "
            f"{price * scores.billed / scores.whole:.3f} of whole machines"
        )
    return not scores.late and not scores.wrong
