"""The fleet as a workload for the simulator. Each job is fitted to its `mpiexec` runs, and to no run on Ebbtide."""

import statistics
from pathlib import Path

import msgspec
import numpy as np
from scipy.optimize import minimize_scalar

from benchmarks.fleet.jobs import JOBS, WORKERS, FleetJob
from benchmarks.fleet.references import MpiRun
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.ranks import Ranks
from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Cloud, Hot, Job, Noise, Workload
from ebbtide.lab.workload.report import WorkloadReport

CORE_NOISE = 0.15  # of a block's time, in a job whose other waits are put down to its serial phase


def _fixed_size_s(job: Job) -> float:
    """On average over the blocks' noise, and over a dozen places of the hot spot."""
    ranks, shares = Ranks(job, seed=0), []
    for iteration in np.linspace(0, job.iterations, 12, endpoint=False):
        ranks.move_hot_spot(int(iteration))
        shares.append(ranks.fixed_share)
    return float(Costs(job, seed=0).work_s.sum()) * statistics.mean(shares) + job.iterations * job.serial_s


def fit(job: FleetJob, minutes: int, runs: list[MpiRun]) -> Job:
    """Gives the job MPI's computing and MPI's time: by a serial phase if it has one, and otherwise by noise."""
    time_s = statistics.median(run.seconds[minutes - 1] for run in runs)
    computing_s = statistics.median(run.computing_s[minutes - 1] for run in runs)
    iterations, (share, factor, lap) = minutes * job.iterations_a_minute, job.hot
    loads = np.array([job.load(k) for k in range(iterations)])

    def with_waits(serial_s: float, noise: float) -> Job:
        work_s = loads / loads.sum() * (computing_s - iterations * serial_s)
        return Job(
            job.name,
            "stencil" if job.talks_at_each_step else "relaxation",
            60.0 * job.submit_minute,
            *(WORKERS, 1, job.blocks),
            iterations,
            job.blocks,
            sum(getattr(value, "nbytes", 0) for value in job.solver(job, 0, job.blocks).setup().values()),
            list(enumerate(work_s.tolist())),
            serial_s,
            Hot(share, factor, job.blocks / lap / job.iterations_a_minute),
            Noise(block=noise),
        )

    def shaped(x: float) -> Job:
        return with_waits(x * time_s / iterations, CORE_NOISE) if job.serial else with_waits(0.0, 2 * x)

    return shaped(float(minimize_scalar(lambda x: (_fixed_size_s(shaped(x)) - time_s) ** 2, bounds=(0, 1)).x))


def simulate_fleet(
    references: Path, minutes: dict[str, int], policy: str, seed: int, round_trip_s: float, trace=None
) -> WorkloadReport:
    runs = msgspec.json.Decoder(MpiRun).decode_lines(references.read_bytes())
    jobs = [
        fit(JOBS[name], length, [run for run in runs if run.job == name and len(run.seconds) >= length])
        for name, length in minutes.items()
    ]
    steps = round(statistics.mean(job.steps for job in JOBS.values() if job.talks_at_each_step))
    charges = Charges(exchanges={"stencil": steps, "relaxation": 2}, round_trip_s=round_trip_s)
    workload = Workload("fleet", seed, Cloud(WORKERS, (30, 90), [(0, 16)]), jobs)
    return simulate(workload, policy, charges=charges, trace=trace)
