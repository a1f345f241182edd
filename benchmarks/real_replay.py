"""Judges replays that used `--compute real`, against measured fixed-size runs in place of the stated costs.

    python -m benchmarks.real_replay WORKLOAD.json REPORT.json...
    python -m benchmarks.real_replay WORKLOAD.json REPORT.json... --fixed A.json B.json C.json --fixed-over-mpi 1.03

It runs each job three times under `mpiexec`, alone on this host, and takes the median as the job's fixed-size time.
Where MPI cannot be launched, pass three reports of `--policy fixed`, and their ratio to MPI's time. This command prints
that ratio, as `median_stretch`, for a `fixed` report on a host that can launch MPI.

The other promises are the yardstick's. It exits with 1 if one is broken.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import time
from pathlib import Path

import msgspec

from benchmarks import yardstick
from ebbtide.job.process.environment import ENVIRONMENT
from ebbtide.lab.workload import synthetic
from ebbtide.lab.workload.compute import ComputeSpender
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.format import Job

RUNS = 3


def run_rank(job: Job, seed: int, speed: float) -> None:
    """The replayed job as an MPI program: the same costs and mixing, and one message for each neighbouring rank."""
    from mpi4py import MPI

    comm = MPI.COMM_WORLD
    spans = [range(rank * job.blocks // comm.size, (rank + 1) * job.blocks // comm.size) for rank in range(comm.size)]
    owner = {block: rank for rank, span in enumerate(spans) for block in span}
    partners, costs, computer = synthetic.partners_of(job, seed), Costs(job, seed), ComputeSpender(speed, job.kind)
    states = {block: synthetic.first_state(job, seed, block) for block in spans[comm.rank]}
    ranks = {owner[partner] for block in states for partner in partners[block]} - {comm.rank}
    borders = {rank: [block for block in states if rank in map(owner.get, partners[block])] for rank in ranks}
    comm.Barrier()
    began = time.perf_counter()
    for iteration in range(job.iterations):
        for block in states:
            computer.spend(float(costs.blocks(iteration)[block]), 0.0)
        for _ in range(synthetic.EXCHANGES[job.kind] or 1):
            rows = {block: state["rows"][state["turn"]].tobytes() for block, state in states.items()}
            sends = [comm.isend({block: rows[block] for block in blocks}, rank) for rank, blocks in borders.items()]
            for rank in borders:
                rows |= comm.recv(source=rank)
            MPI.Request.waitall(sends)
            for block, state in states.items():
                synthetic.mix(state, [rows[partner] for partner in partners[block]])
        total = comm.allreduce(sum(state["hash"] / 2**64 for state in states.values()))
        if job.serial_s:
            computer.spend(job.serial_s * (comm.rank == 0), 0.0)
            comm.bcast(total)
    if comm.rank == 0:
        print((time.perf_counter() - began) * speed)


def time_mpi(job: dict, seed: int, speed: float) -> float:
    """In the workload's seconds, from the start of the first iteration to the end of the last."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))))
    command = [Path(sys.executable).with_name("mpiexec"), "-n", str(job["workers"]), "-bind-to", f"user:{cores}"]
    command += [sys.executable, "-m", "benchmarks.real_replay", "--rank", json.dumps([job, seed, speed])]
    root = Path(__file__).parents[1]
    return float(
        subprocess.run(command, cwd=root, env=os.environ | ENVIRONMENT, stdout=subprocess.PIPE, check=True).stdout
    )


def times_s(report: dict) -> dict[str, float]:
    return {job["name"]: job["finished_s"] - job["started_s"] for job in report["jobs"] if job["finished_s"]}


def judge(workload: dict, report: dict, runs_s: dict[str, list[float]]) -> dict:
    """The yardstick's score, with the median of each job's `runs_s` for its fixed-size time."""
    references = {name: yardstick.Reference(statistics.median(runs), 0.0, 0.0) for name, runs in runs_s.items()}
    stretches = {name: time_s / references[name].fixed_s for name, time_s in times_s(report).items()}
    score = yardstick.score(workload, report, references, {})
    return score | {"median_stretch": statistics.median(stretches.values()) if stretches else None}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("reports", type=Path, nargs="+")
    parser.add_argument("--fixed", type=Path, nargs=RUNS, default=[], metavar="REPORT")
    parser.add_argument("--fixed-over-mpi", type=float, metavar="RATIO")
    options = parser.parse_args()
    workload = json.loads(options.workload.read_text())
    reports, fixed = ([json.loads(path.read_text()) for path in paths] for paths in (options.reports, options.fixed))
    jobs, speed = workload["jobs"], reports[0]["details"].get("speed")
    if any(
        (each["details"].get("compute"), each["details"].get("speed")) != ("real", speed) for each in reports + fixed
    ):
        parser.error("every report must be of a replay with --compute real, and all at one speed")
    if bool(fixed) != bool(options.fixed_over_mpi):
        parser.error("--fixed and --fixed-over-mpi go together")
    if any(each["policy"] != "fixed" or len(times_s(each)) != len(jobs) for each in fixed):
        parser.error("--fixed takes reports of --policy fixed in which every job finished")
    if not fixed and (ranks := max(job["workers"] for job in jobs)) > (cores := len(os.sched_getaffinity(0))):
        parser.error(f"{ranks} ranks need a core each, and this host has {cores}; use --fixed")

    runs_s = {}
    for job in jobs:
        name = job["name"]
        runs = [times_s(each)[name] / options.fixed_over_mpi for each in fixed]
        runs_s[name] = runs = runs or [time_mpi(job, workload["seed"], speed) for _ in range(RUNS)]
        middle = statistics.median(runs)
        stretches = ", ".join(f"{r['policy']} {times_s(r)[name] / middle:.3f}" for r in reports if name in times_s(r))
        print(f"{name}: {middle:.1f} s at fixed size ({min(runs):.1f} to {max(runs):.1f}); stretch under {stretches}")
    scores = [judge(workload, report, runs_s) for report in reports]
    print(*map(json.dumps, scores), sep="\n")
    sys.exit(any(score["broken"] for score in scores))


if __name__ == "__main__":
    if sys.argv[1:2] == ["--rank"]:
        entry, *settings = json.loads(sys.argv[2])
        run_rank(msgspec.convert(entry, Job), *settings)
    else:
        main()
