"""Real solvers on real cores: does `adaptive` keep its promise against measured fixed-size runs?

    python benchmarks/real_solvers.py [CASE ...] [--runs 3] [--seconds 60] [--together] [--policy NAME] [--json FILE]

A case is SOLVER:WORKERS:MAX_WORKERS, or several joined by "+", which then run at once and share machines. A solver
followed by "@late" is only a neighbour: it runs at fixed size beside the others, in the middle half of their run.

Each case runs under `fixed` and `adaptive` in turn. It needs a quiet host with a core for every worker, and for every
coordinator. A run stands for half an hour: boots, billing minutes and the policy's windows are shortened to match by
the cluster's `speed`. Moves and checkpoints are not, so they weigh that much more than they would.

On a rented host, whose speed wanders by more than the promise allows, use --together: the two policies then run at the
same time, on two clusters, and each adaptive run is held against the fixed-size run beside it. That takes more cores.
`--policy fixed` holds fixed-size runs against each other, which shows how much of a ratio is the host's noise.

It exits with 1 if a job is late by the medians, and stops if an answer is wrong or differs between runs.
"""

import argparse
import os
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from ebbtide.client import Client
from ebbtide.cluster import CloudConfig, ClusterConfig, up
from ebbtide.protocol import api

POLICY_RUN_S = 1800.0
BLOCKS_A_WORKER = 12
SLOTS_PER_MACHINE = 8
PROBE_ITERATIONS = 24
PATIENCE = 6  # times a run's intended length
CASES = [
    *(f"{solver}:{sizes}" for solver in ("heat", "cg", "relax", "integrate") for sizes in ("8:16", "24:24")),
    "heat:6:7+cg:6:7+relax:6:7+integrate:6:7",
    "relax:8:12+heat@late:16:16",
]
CASES_TOGETHER = [
    *(f"{solver}:{sizes}" for solver in ("heat", "cg", "relax", "integrate") for sizes in ("6:12", "14:14")),
    "cg-small:14:14",
    "relax-lull:14:14",
    "heat:3:4+cg:3:4+relax:3:4",
]


class Solver(Struct, frozen=True):
    target: str
    params: Callable[[int, int], dict[str, Any]]  # from the fixed size and the iterations
    error_key: str
    tolerance: float


def _side(cells_a_worker: float, workers: int) -> int:
    return round((cells_a_worker * workers) ** 0.5)


# Problems grow with the fixed size, so that an iteration takes about a tenth of a second at any.
SOLVERS = {
    "heat": Solver(
        "ebbtide.examples.heat:Heat",
        lambda workers, n: {"size": _side(2e6, workers), "substeps": 4, "iterations": n},
        "error",
        1e-6,
    ),
    "cg": Solver(
        "ebbtide.examples.cg:ConjugateGradients",
        lambda workers, n: {"size": _side(8e4, workers), "inner": 20, "iterations": n, "tolerance": 1e-100},
        "residual",
        1e-2,
    ),
    "relax": Solver(
        "ebbtide.examples.relax:Relax",
        lambda workers, n: {
            "size": _side(6e5, workers),
            "sweeps": 12,
            "moves": n,
            "waves": 2,
            "sharpness": 3,
            "tolerance": 1e-3,
        },
        "residual",
        1e-3,
    ),
    # These two have more workers than they can use, so there is room to shrink.
    "cg-small": Solver(
        "ebbtide.examples.cg:ConjugateGradients",
        lambda workers, n: {"size": 400, "blocks": 3 * workers, "inner": 20, "iterations": n, "tolerance": 1e-100},
        "residual",
        1e-2,
    ),
    "relax-lull": Solver(
        "ebbtide.examples.relax:Relax",
        lambda workers, n: {
            "size": _side(4e5, workers),
            "blocks": 4 * workers,
            "sweeps": 16,
            "moves": n,
            "sharpness": 60,
            "tolerance": 1e-3,
        },
        "residual",
        1e-3,
    ),
    "integrate": Solver(
        "ebbtide.examples.integrate:Integrate",
        lambda workers, n: {"cases": 48 * workers, "frequency": 400.0, "iterations": n, "period": n // 2},
        "error",
        1e-6,
    ),
}


class Job(Struct):
    solver: str
    workers: int
    max_workers: int
    neighbour: bool
    iterations: int = PROBE_ITERATIONS

    @property
    def label(self) -> str:
        return f"{self.solver}:{self.workers}:{self.max_workers}"


class Run(Struct, frozen=True):
    """One job's run. Times are real seconds."""

    time_s: float
    shadow_s: float
    worker_s: float
    sizes: list[int]
    rebalances: int
    stretch: float
    digest: str


class Row(Struct, frozen=True):
    case: str
    job: Job
    together: bool
    fixed: list[Run]
    judged: list[Run]

    def over_fixed(self, field: str, fixed_field: str) -> list[float]:
        fixed = [getattr(run, fixed_field) for run in self.fixed]
        standards = fixed if self.together else [statistics.median(fixed)] * len(fixed)
        return [getattr(run, field) / standard for run, standard in zip(self.judged, standards, strict=True)]

    @property
    def late(self) -> bool:
        return statistics.median(self.over_fixed("time_s", "time_s")) > self.judged[0].stretch


def parse_case(case: str, together: bool) -> list[Job]:
    jobs = []
    for part in case.split("+"):
        name, *sizes = part.split(":")
        solver = name.removesuffix("@late")
        if solver not in SOLVERS or len(sizes) != 2 or not all(size.isdigit() for size in sizes):
            sys.exit(f"{part!r} is not SOLVER:WORKERS:MAX_WORKERS; the solvers are {', '.join(SOLVERS)}")
        jobs.append(Job(solver, int(sizes[0]), int(sizes[1]), neighbour=name != solver))
    needed = sum(job.max_workers + 1 + together * (job.workers + 1) for job in jobs)
    if needed > (cores := len(os.sched_getaffinity(0))):
        sys.exit(f"{case} needs {needed} cores, and there are {cores}; name smaller cases, such as relax:2:3")
    return jobs


def submit(client: Client, job: Job, policy: str) -> str:
    solver = SOLVERS[job.solver]
    params = {"blocks": BLOCKS_A_WORKER * job.workers, **solver.params(job.workers, job.iterations)}
    return client.submit(solver.target, params, workers=job.workers, max_workers=job.max_workers, policy=policy).id


def finish(client: Client, job_id: str, speed: float) -> Run:
    status = client.wait(job_id, PATIENCE * POLICY_RUN_S / speed)
    assert status.state == "completed" and status.started_at and status.finished_at, status.error or status
    assert not status.rollbacks, f"{status.name} rolled back, so its time says nothing about the policy"
    changes = client.resizes(job_id)
    resizes: list[api.Resize] = [change for change in changes if change.from_workers != change.to_workers]
    sizes = [status.limits.workers, *(resize.to_workers for resize in resizes)]
    times = [status.started_at, *(min(resize.at, status.finished_at) for resize in resizes), status.finished_at]
    return Run(
        time_s=status.finished_at - status.started_at,
        shadow_s=status.shadow_s / speed,
        worker_s=sum(size * (end - start) for size, start, end in zip(sizes, times[:-1], times[1:], strict=True)),
        sizes=sizes,
        rebalances=len(changes) - len(resizes),
        stretch=status.limits.stretch,
        digest=client.answer(job_id).digest,
    )


def run_once(jobs: list[Job], policy: str, seconds: float, check: bool = True) -> list[Run]:
    """On a cluster of its own, so that no run inherits warm machines or an unwritten checkpoint from the last."""
    speed = POLICY_RUN_S / seconds
    with tempfile.TemporaryDirectory(prefix="ebbtide-real-") as folder:
        config = ClusterConfig(folder, speed=speed, cloud=CloudConfig(slots_per_machine=SLOTS_PER_MACHINE))
        with up(config) as cluster, cluster.client() as client:
            judged = {submit(client, job, policy): job for job in jobs if not job.neighbour}
            if neighbours := [job for job in jobs if job.neighbour]:
                while not all(client.job(job_id).started_at for job_id in judged):
                    time.sleep(0.05)
                time.sleep(seconds / 4)
                for job in neighbours:
                    submit(client, job, "fixed")
            runs = [finish(client, job_id, speed) for job_id in judged]
            for job_id, job in judged.items():
                solver = SOLVERS[job.solver]
                error = client.result(job_id)[solver.error_key]
                assert error <= solver.tolerance or not check, f"{job.label} is wrong: {solver.error_key} {error:g}"
            return runs


def set_lengths(jobs: list[Job], seconds: float) -> None:
    """From a short run of all at once. The swings of work are tied to the length, so it sees as many of them."""
    probes = [msgspec.structs.replace(job, neighbour=False) for job in jobs]
    for job, run in zip(jobs, run_once(probes, "fixed", seconds, check=False), strict=True):
        job.iterations = round(PROBE_ITERATIONS * seconds / run.time_s / (2 if job.neighbour else 1))


def measure(case: str, jobs: list[Job], runs: int, seconds: float, together: bool, policy: str) -> list[Row]:
    set_lengths(jobs, seconds)
    rows = [Row(case, job, together, [], []) for job in jobs if not job.neighbour]
    with ThreadPoolExecutor(2 if together else 1) as turns:
        for _ in range(runs):
            outcomes = turns.map(lambda name: run_once(jobs, name, seconds), ["fixed", policy])
            for row, fixed, judged in zip(rows, *outcomes, strict=True):
                row.fixed.append(fixed)
                row.judged.append(judged)
                assert fixed.digest == judged.digest == row.fixed[0].digest, f"{row.job.label} ended in other bits"
                print(
                    f"{row.job.label} fixed: {fixed.time_s:.2f} s; "
                    f"{policy}: {judged.time_s:.2f} s, shadow {judged.shadow_s:.2f} s, {judged.sizes}"
                )
    return rows


def print_table(rows: list[Row]) -> None:
    def spread(values: list[float], form: str) -> str:
        low, middle, high = (format(pick(values), form) for pick in (min, statistics.median, max))
        return middle if len(values) == 1 else f"{middle} ({low} to {high})"

    print("\nMedians and ranges. Ratios are to the fixed-size runs. Every answer is right, in the same bits.\n")
    print("| job | ms an iteration | fixed, s | time | shadow error | at fixed size | worker-s | sizes | changes |")
    print("| --- " * 9 + "|")
    for row in rows:
        errors = [ratio - 1 for ratio in row.over_fixed("shadow_s", "time_s")]
        own_errors = [run.shadow_s / run.time_s - 1 for run in row.fixed]
        sizes, fixed_s = [run.sizes for run in row.judged], [run.time_s for run in row.fixed]
        resizes = statistics.median(len(run) - 1 for run in sizes)
        cells = [
            row.job.label + (", shared" if "+" in row.case else ""),
            f"{statistics.median(fixed_s) / row.job.iterations * 1e3:.0f}",
            spread(fixed_s, ".1f"),
            spread(row.over_fixed("time_s", "time_s"), ".2f") + (" LATE" if row.late else ""),
            spread(errors, "+.0%"),
            f"{statistics.median(own_errors):+.0%}",
            spread(row.over_fixed("worker_s", "worker_s"), ".2f"),
            f"{min(map(min, sizes))}-{max(map(max, sizes))}",
            f"{resizes:g} + {statistics.median(run.rebalances for run in row.judged):g}",
        ]
        print(f"| {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: {' '.join(CASES)}")
    parser.add_argument("--runs", type=int, default=3, help="under each policy")
    parser.add_argument("--seconds", type=float, default=60, help="about how long a fixed-size run takes")
    parser.add_argument("--together", action="store_true", help=f"default cases: {' '.join(CASES_TOGETHER)}")
    parser.add_argument("--policy", default="adaptive", help="the one that is held against `fixed`")
    parser.add_argument("--json", type=Path, help="a file for every run's figures")
    options = parser.parse_args()
    if options.runs < 1 or options.seconds < 10:
        parser.error("--runs must be at least 1, and --seconds at least 10")
    runs, seconds, together = options.runs, options.seconds, options.together
    cases = {case: parse_case(case, together) for case in options.cases or (CASES_TOGETHER if together else CASES)}
    print(f"The cloud's and the policy's time is shortened {POLICY_RUN_S / options.seconds:g}-fold.")
    rows = [row for case, jobs in cases.items() for row in measure(case, jobs, runs, seconds, together, options.policy)]
    if options.json:
        options.json.write_bytes(msgspec.json.encode(rows))
    print_table(rows)
    sys.exit(any(row.late for row in rows))


if __name__ == "__main__":
    main()
