"""The fleet's bill and each job's stretch, against `mpiexec` on the machines that the job used."""

import math
from collections.abc import Sequence
from statistics import fmean

import numpy as np

from benchmarks.fleet.jobs import JOBS, WORKERS
from benchmarks.fleet.references import HERE, read_references
from benchmarks.fleet.run import FleetRun
from benchmarks.fleet.samples import Sample, fixed_size

BOOT_S = 60.0


def report(run: FleetRun, samples: Sequence[Sample]) -> bool:
    """Prints the tables, and returns whether every job was right and on time."""
    references = read_references(HERE / "references.jsonl", {job.name: job.minutes for job in run.jobs})
    fixed = {job.name: fixed_size(samples, job.name, job.minutes, job.worker_s) for job in run.jobs}
    print("\n| job | time, s | mpiexec, s | stretch | estimate | computing | charged | machines | handoffs | verdict |")
    print("| --- " * 10 + "|")
    verdicts = []
    for job in run.jobs:
        cells, verdict = [""] * 5, "no reference"
        if mpi := fixed[job.name]:
            ratios = [job.time_s, job.baseline_s, job.computing_s / mpi.computing_s * mpi.seconds, job.charged_s]
            cells = [f"{mpi.seconds:.0f}", *(f"{seconds / mpi.seconds:.3f}" for seconds in ratios)]
            verdict = "ok" if job.time_s <= job.stretch_limit * mpi.seconds else "LATE"
        if job.answer is None or not references[job.name].agrees(job.answer):
            verdict = "WRONG ANSWER" if job.state == "completed" else job.state
        verdicts.append(verdict)
        cells += [f"{job.machines:.1f}", f"{job.handoffs}, for {job.paused_s:.1f} s"]
        rollbacks = f", {job.rollbacks} rollbacks" if job.rollbacks else ""
        print(f"| {job.name} | {job.time_s:.0f} | {' | '.join(cells)} | {verdict}{rollbacks} |")
    tenths = " ".join(f"{fmean(part):.1f}" for part in np.array_split(run.held, 10) if len(part))
    print(f"\nMachines in each tenth of the run: {tenths}; {run.launches} launched, {run.machines_left} left running.")
    known = {name: mpi for name, mpi in fixed.items() if mpi}
    if len(known) == len(fixed):
        packed = sum(mpi.seconds for mpi in known.values()) / 60
        whole = sum(math.ceil((BOOT_S + mpi.seconds) / 60) for mpi in known.values())
        floor = sum(mpi.computing_s for mpi in known.values()) / WORKERS / 60
        print(
            f"`{run.policy}` billed {run.machine_minutes} machine-minutes: {run.machine_minutes / packed:.3f} of "
            f"packed mpiexec, {run.machine_minutes / whole:.3f} of whole machines; floor {floor / packed:.3f}; "
            f"booting {run.booting_minutes / packed:.3f}; empty {run.empty_minutes / packed:.3f}."
        )
        # The others are taken to have had machines of their own, so all else that was billed falls on the lenders.
        others = [job for job in run.jobs if JOBS[job.name].talks_at_each_step]
        lenders = packed - sum(known[job.name].seconds for job in others) / 60
        if others and lenders:
            billed = run.machine_minutes - sum(BOOT_S + job.charged_s for job in others) / 60
            print(f"The jobs that can lend: {billed / lenders:.3f} of packed mpiexec.")
    return set(verdicts) == {"ok"}
