"""Runs measured jobs through the simulator, and so through the real policy, allocator and billing."""

import math
from collections.abc import Callable, Sequence
from statistics import fmean

import numpy as np
from msgspec import Struct

from ebbtide.base.text import some_of
from ebbtide.lab.estimate.figures import Figures
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload.format import Cloud, Job, Workload
from ebbtide.lab.workload.report import WorkloadReport

BOOT_S = 30.0, 90.0
SEEDS = 3  # draws of the boots' times, and so of where the jobs are placed
# A fleet that spans more is not simulated whole, but in so many windows, each of which first runs uncounted.
LONGEST_S, WINDOWS, WARM_UP_S, WINDOW_S = 2 * 3600.0, 12, 600.0, 1200.0
MOST_CORES = 50_000  # at once
EVEN_PART = 0.1  # of the iterations are spread evenly over a job's time, so that none is very long


class Forecast(Struct, frozen=True):
    """Bills in machine-minutes."""

    ebbtide: float
    whole_machines: float  # each job on machines of its own, with their boots
    packed: float  # fixed sizes perfectly packed, with no boot and no rounding
    floor: float  # the part of that in which ranks compute
    is_sampled: bool


def forecast(fleet: Sequence[Figures], machine_cores: int, on_progress: Callable[[float], None]) -> Forecast:
    """Raises ValueError if the fleet is too large."""
    times_s, changes = np.array(
        sorted(p for one in fleet for p in [(one.start_s, one.cores), (one.end_s, -one.cores)])
    ).T
    if (most := changes.cumsum().max()) > MOST_CORES:
        raise ValueError(f"the jobs have {most:,.0f} cores at once, and at most {MOST_CORES:,} can be simulated")
    packed_so_far = np.append(0, (changes.cumsum()[:-1] * np.diff(times_s)).cumsum()) / machine_cores / 60
    packed, is_sampled = float(packed_so_far[-1]), bool(times_s[-1] - times_s[0] > LONGEST_S)
    ratios = []
    for seed in range(draws := WINDOWS if is_sampled else SEEDS):
        on_progress(seed / draws)
        if is_sampled:  # each window stands for an equal part of the work
            middle_s = float(np.interp((seed + 0.5) / draws * packed, packed_so_far, times_s))
            from_s, to_s = middle_s - WINDOW_S / 2, middle_s + WINDOW_S / 2
            ratios.append(_ratio_in_window(fleet, from_s, to_s, machine_cores, seed))
        else:
            from_s, to_s = float(times_s[0]), float(times_s[-1])
            ratios.append(_simulate(fleet, from_s, to_s, machine_cores, seed).machine_minutes / packed)
    whole = sum(math.ceil(one.cores / machine_cores) * math.ceil((one.seconds + fmean(BOOT_S)) / 60) for one in fleet)
    floor = sum(one.cores * one.seconds * one.mean_busy for one in fleet) / machine_cores / 60
    return Forecast(packed * fmean(ratios), whole, packed, floor, is_sampled)


def _ratio_in_window(fleet: Sequence[Figures], from_s: float, to_s: float, machine_cores: int, seed: int) -> float:
    """The machines that are held in a window, over those that would do the same work if perfectly packed."""
    report = _simulate(fleet, from_s - WARM_UP_S, to_s + WARM_UP_S / 2, machine_cores, seed)
    begin_s, end_s = WARM_UP_S, WARM_UP_S + to_s - from_s
    changed_s, machines = np.array(report.details["pool"]).T
    held_s = float(machines @ np.diff(np.append(changed_s, math.inf).clip(begin_s, end_s)))
    done_s = 0.0
    for job in report.jobs:
        assert job.started_s is not None and job.finished_s is not None
        inside_s = max(min(job.finished_s, end_s) - max(job.started_s, begin_s), 0)
        done_s += fleet[int(job.name)].cores * job.details["fixed_s"] * inside_s / (job.finished_s - job.started_s)
    return held_s * machine_cores / done_s


def _simulate(fleet: Sequence[Figures], from_s: float, to_s: float, machine_cores: int, seed: int) -> WorkloadReport:
    """Runs what the jobs do between two times. Their messages take as long as they did when they were measured."""
    within = {str(n): one for n, one in enumerate(fleet) if one.start_s < to_s and one.end_s > from_s}
    jobs = [_as_job(name, one, from_s, to_s) for name, one in within.items()]
    waits = {name: max(one.waits_per_s, 1) for name, one in within.items()}
    quota = 2 * sum(math.ceil(job.workers / machine_cores) for job in jobs)  # so that no job waits for another
    workload = Workload("estimate", seed, Cloud(machine_cores, BOOT_S, [(0, quota)]), jobs)
    # A program's ranks run on through its rounds, so they do not wait for the coordinator either.
    report = simulate(workload, charges=Charges(waits=waits, exchange_s=0, round_trip_s=0, worker_s=0))
    if unfinished := [within[job.name].name for job in report.jobs if job.finished_s is None]:
        raise ValueError(f"the simulator could not finish {some_of(unfinished)}")
    return report


def _as_job(name: str, one: Figures, from_s: float, to_s: float) -> Job:
    """A job that has the measured time and computing, in iterations that last a second on average.

    Whatever made its ranks wait is put down to a serial phase, which spare ranks cannot shorten. That phase is as long
    in each iteration, so the iterations lie closest where the ranks wait most.
    """
    start_s, end_s, cores = max(one.start_s, from_s), min(one.end_s, to_s), one.cores
    iterations = math.ceil(end_s - start_s)
    edges_s, step_s = np.linspace(start_s, end_s, iterations + 1, retstep=True)
    parts = ((edges_s[:-1] + step_s / 2 - one.start_s) / one.seconds * len(one.busy)).astype(int)
    idle = (1 - np.take(one.busy, parts)) * (one.threads == 1)
    serial = np.minimum(idle * cores / max(cores - 1, 1), 0.99)
    work_so_far_s = np.append(0, ((1 - serial) * cores * step_s).cumsum())
    progress = np.append(0, (serial + EVEN_PART * serial.mean() + 1e-9).cumsum())
    work_s = np.diff(np.interp(np.linspace(0, progress[-1], iterations + 1), progress, work_so_far_s))
    ranks = cores * one.ranks_per_worker
    return Job(
        name,
        "sweep",
        start_s - from_s,
        workers=cores,
        min_workers=1,
        max_workers=ranks,
        iterations=iterations,
        blocks=ranks,
        block_bytes=one.core_bytes // one.ranks_per_worker,
        work_s=list(enumerate(work_s.tolist())),
        serial_s=float(serial.mean() * step_s),
    )
