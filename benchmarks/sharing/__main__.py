"""What do jobs cost when they share one machine's cores, and are they on time?

    taskset -c 0-7 python -m benchmarks.sharing miniamr:4 droplet:4 droplet:3 comd:2

A job is NAME:SIZE, or NAME:SIZE:whole to keep whole cores. Its name is a public program's or that of a solver of
`benchmarks.fleet`. Each is first run under mpiexec to make all jobs equally long. Then runs of all jobs together
alternate with runs under mpiexec, in which as many go side by side as have a core for each rank. Each run is held
against the mean of the references before and after it. The benchmark stops at a wrong answer.

The bill is the machine's cores until the last job ends, over the core-seconds under mpiexec. The floor is the part of
those core-seconds that the ranks spent outside MPI's waits.
"""

import asyncio
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import fmean

import numpy as np

from benchmarks.common import make_parser
from benchmarks.sharing.jobs import Program, Solver
from benchmarks.sharing.machine import Finished, run_mix
from benchmarks.sharing.programs import PROGRAMS, Reference
from ebbtide.base.userfiles import exiting_on_termination

CPUS = sorted(os.sched_getaffinity(0))
Job = Program | Solver


def references(jobs: list[Job]) -> list[Reference]:
    """Jobs are run again on any spare cores, since code is faster on a machine that is half empty."""
    found: dict[Job, list[Reference]] = {job: [] for job in jobs}
    while not all(found.values()):
        free, runs = random.sample(CPUS, len(CPUS)), {}
        with ThreadPoolExecutor(len(CPUS)) as threads:
            for job in sorted(jobs, key=lambda job: len(found[job])):
                if job.size <= len(free):
                    runs[job], free = threads.submit(job.under_mpiexec, free[: job.size]), free[job.size :]
        for job, run in runs.items():
            found[job].append(run.result())
    return [mean(*found[job]) for job in jobs]


def mean(*runs: Reference) -> Reference:
    computing_s = np.mean([sorted(run.computing_s) for run in runs], axis=0).tolist()
    return Reference(fmean(run.seconds for run in runs), computing_s, runs[0].printed)


def compare(jobs: list[Job], rights: list[Reference], runs: list[Finished]) -> None:
    for job, right, run in zip(jobs, rights, runs, strict=True):
        assert not (faults := job.faults(right, run.printed, run.result)), (job.name, faults)
        load, computing_s = run.load, sum(right.computing_s)
        waits = (load.work_s + load.serial_s) / (load.turn_s * job.size * load.iteration_s or 1)
        print(
            f"  {job.name}:{job.size} stretch {run.seconds / right.seconds:.3f} of {right.seconds:.1f} s, "
            f"busy {computing_s / right.seconds / job.size:.2f}, {waits:.0f} waits a second, "
            f"use {load.used_s / computing_s:.2f} and baseline {load.baseline_s / right.seconds:.2f} of mpiexec's, "
            f"{load.core_wait_s:.1f} s lost for cores, {run.seconds - load.wall_s:.1f} s outside iterations"
        )
    fixed_s = sum(job.size * right.seconds for job, right in zip(jobs, rights, strict=True))
    bill = len(CPUS) * max(run.seconds for run in runs) / fixed_s
    floor = sum(sum(right.computing_s) for right in rights) / fixed_s
    print(f"bill {bill:.3f}, floor {floor:.3f}, ratio {bill / floor:.3f}", flush=True)


def main() -> None:
    parser = make_parser("sharing", __doc__)
    parser.add_argument("jobs", nargs="+", type=lambda text: text.split(":"), metavar="JOB")
    parser.add_argument("--built", type=Path, default=Path("build/programs"), help="keeps builds")
    parser.add_argument("--seconds", type=float, default=60)
    parser.add_argument("--runs", type=int, default=3)
    given = parser.parse_args()

    def make(name: str, size: int, seconds: float) -> Job:
        return Program(name, size, seconds, given.built.absolute()) if name in PROGRAMS else Solver(name, size, seconds)

    drafts = [make(name, int(size), given.seconds) for name, size, *_ in given.jobs]
    if max(job.size for job in drafts) > len(CPUS):
        parser.error("a job has more workers than there are cores")
    timed = zip(drafts, references(drafts), strict=True)
    jobs = [make(job.name, job.size, given.seconds**2 / run.seconds) for job, run in timed]
    claims, after = [None if words[-1] == "whole" else 1.0 for words in given.jobs], references(jobs)
    for _ in range(given.runs):
        before, runs = after, asyncio.run(run_mix([job.config() for job in jobs], claims))
        after = references(jobs)
        compare(jobs, list(map(mean, before, after)), runs)


if __name__ == "__main__":
    with exiting_on_termination():
        main()
