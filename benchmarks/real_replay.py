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
import tempfile
from pathlib import Path

from benchmarks import yardstick
from ebbtide.job.process.environment import ENVIRONMENT

RUNS = 3


def time_mpi(job: dict, seed: int, speed: float) -> float:
    """In the workload's seconds, from the start of the first iteration to the end of the last."""
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))))
    command = [Path(sys.executable).with_name("mpiexec"), "-n", str(job["workers"]), "-bind-to", f"user:{cores}"]
    with tempfile.NamedTemporaryFile("w") as parameters:
        print(json.dumps({"job": job, "seed": seed, "speed": speed}), file=parameters, flush=True)
        command += [sys.executable, "-m", "ebbtide.lab.workload.program", parameters.name]
        done = subprocess.run(command, env=os.environ | ENVIRONMENT, capture_output=True, check=True)
    return float(done.stderr) * speed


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
    main()
