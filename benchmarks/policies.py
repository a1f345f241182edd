#!/usr/bin/env python3
"""Measures the policies in virtual time, and scores them with yardstick.py.

    policies.py                 every part
    policies.py table unkind    some of them

table    `adaptive` on the sample workloads, against its targets
split    how the saving divides between sharing machines, rebalancing and resizing
rivals   the other policies on `swings`: at their defaults, and tuned by a grid search
unkind   `adaptive` on generated workloads with fresh seeds
rough    `adaptive` on `fleet`, with fresh seeds and the overheads of crowded hosts

It exits 1 if `adaptive` misses a target, or breaks a promise in any part but the last.
"""

import argparse
import itertools
import math
import os
import random
import sys
from concurrent.futures import Future, ProcessPoolExecutor
from pathlib import Path

import msgspec
import yardstick

from ebbtide.policy.registry import make_policy
from ebbtide.simulate.job import Charges, VirtualJob
from ebbtide.simulate.run import simulate
from ebbtide.workload.format import Job, Workload, load
from ebbtide.workload.generate import FAMILIES, generate

WORKLOADS = Path(__file__).parent.parent / "workloads"
SAMPLES = ("swings", "stampede", "drought", "thrash", "desk", "fleet")
TARGETS = {
    "swings": {"over_oracle": 1.06},
    "stampede": {"over_oracle": 1.12},
    "thrash": {"resizes_per_job_hour": 3, "reversals_per_job_hour": 0.1},
    "desk": {"over_dedicated": 0.85},
}
GRIDS = {
    "static": {"upper": (0.7, 0.8, 0.9, 0.95), "lower": (0.2, 0.3, 0.4, 0.5), "step": (2, 8)},
    "live-thresholds": {"upper": (0.8, 0.9, 1), "lower": (0, 0.3), "gain": (0.3, 1.25), "step": (2, 8)},
    "hpa": {"target": (0.4, 0.5, 0.6, 0.7, 0.8), "tolerance": (0.1, 0.3), "down_window_s": (300, 900)},
}
# Fitted to the run on 984 one-core hosts: overhead of 2.3% at the median and 11% at p99, pauses of 70 ms and 0.9 s.
ROUGH = Charges(
    iteration_s=0.0035,
    worker_s=0.00011,
    block_s=0.00013,
    exchange_s=0.00006,
    pause_s=0.035,
    save_every_s=40,
    machine_sigma=0.8,
    iteration_sigma=0.5,
    pause_sigma=0.8,
    queued_part=0.9,
)
ROUGH_RUNS = 4
SEARCH_JOBS = 64
FINALISTS = 2  # of each rival, run on the whole workload
Options = dict[str, float]


def run_alone(job: Job, seed: int, policy: str, options: Options) -> tuple[float, float]:
    """A job's time and worker-seconds with no pool: growth comes after a boot, and no slot is ever idle."""
    run, boots = VirtualJob(job, seed, make_policy(policy, options)), random.Random(job.name)
    now, asked, slots, booting = 0.0, job.workers, job.workers, []
    while run.finished_s is None:
        if slots != len(run.members) and not run.changing:
            run.assign(now, {seat: f"machine-{seat // 16}" for seat in range(slots)})
        now = max(now + 3, run.next_s)
        run.advance(now)
        asked = run.decide(now, asked, 90).size
        if asked > max([slots, *(size for _, size in booting)]):
            booting.append((now + boots.uniform(30, 90), asked))
        slots = min(max([slots, *(size for up_s, size in booting if up_s <= now)]), asked)
        booting = [(up_s, min(size, asked)) for up_s, size in booting if up_s > now]
    return run.finished_s, run.worker_s


def plain(value: object) -> dict:
    return msgspec.json.decode(msgspec.json.encode(value))


def run_fleet(workload: Workload, policy: str, options: Options, charges: Charges | None) -> dict:
    return plain(simulate(workload, policy, options, processes=1, charges=charges))


class Bench:
    """Starts each run once, however often it is asked for, and scores it when it is needed."""

    def __init__(self, pool: ProcessPoolExecutor, charges: Charges | None = None) -> None:
        self.pool, self._charges = pool, charges
        self._runs: dict[str, Future] = {}
        self._references: dict[str, list[Future]] = {}

    def start(self, workload: Workload, policy: str = "adaptive", options: Options | None = None) -> Future:
        key = f"{workload.name} {policy} {options or {}}"
        if key not in self._runs:
            self._runs[key] = self.pool.submit(run_fleet, workload, policy, options or {}, self._charges)
        if workload.name not in self._references:
            jobs = [plain(job) for job in workload.jobs]
            self._references[workload.name] = [self.pool.submit(yardstick.reference, j, workload.seed) for j in jobs]
        return self._runs[key]

    def references(self, workload: Workload) -> dict[str, yardstick.Reference]:
        found = self._references[workload.name]
        return {job.name: reference.result() for job, reference in zip(workload.jobs, found, strict=True)}

    def score(self, workload: Workload, policy: str = "adaptive", options: Options | None = None) -> dict:
        report, document = self.start(workload, policy, options).result(), plain(workload)
        references = self.references(workload)
        return yardstick.score(document, report, references, yardstick.bills(document, references))


def heading(title: str, first: str) -> None:
    print(f"\n## {title}\n\n| {first} | bill | over oracle | over dedicated | worst stretch ", end="")
    print("| resizes a job-hour | reversals | broken |\n" + "| --- " * 8 + "|")


def row(label: str, score: dict) -> None:
    broken = ", ".join(f"{count} {promise}" for promise, count in score["broken"].items()) or "nothing"
    print(
        f"| {label} | {score['machine_minutes']:,.0f} | {score['over_oracle']:.3f} | {score['over_dedicated']:.3f}"
        f" | {score['worst_stretch']:.3f} | {score['resizes_per_job_hour']:.1f}"
        f" | {score['reversals_per_job_hour']:.2f} | {broken} |",
        flush=True,
    )


def table(bench: Bench, samples: dict[str, Workload]) -> list[str]:
    heading("`adaptive` on the samples", "workload")
    misses = []
    for name, workload in samples.items():
        row(name, score := bench.score(workload))
        misses += [f"{name}: {key} is over {most}" for key, most in TARGETS.get(name, {}).items() if score[key] > most]
        misses += [f"{name}: {promise}" for promise in score["broken"]]
    row("thrash, `fixed`", fixed := bench.score(samples["thrash"], "fixed"))
    if bench.score(samples["thrash"])["machine_minutes"] >= fixed["machine_minutes"]:
        misses.append("thrash: the bill is not below that of `fixed`")
    return misses


def split(bench: Bench, samples: dict[str, Workload]) -> None:
    print("\n## Saved, in percent of the dedicated bill\n")
    print("| workload | sharing machines | rebalancing | resizing | in all |\n" + "| --- " * 5 + "|")
    for name, workload in samples.items():
        bills = [1.0, *(bench.score(workload, p)["over_dedicated"] for p in ("fixed", "balanced", "adaptive"))]
        parts = [*(before - after for before, after in itertools.pairwise(bills)), 1 - bills[-1]]
        print(f"| {name} | " + " | ".join(f"{100 * part:.1f}" for part in parts) + " |", flush=True)


def search(bench: Bench, workload: Workload, policy: str) -> list[Options]:
    """The grid's best on the first jobs, each run alone: the fewest late jobs, then the fewest worker-seconds."""
    jobs, references, grid = workload.jobs[:SEARCH_JOBS], bench.references(workload), GRIDS[policy]
    tries = [dict(zip(grid, values, strict=True)) for values in itertools.product(*grid.values())]
    runs = [[bench.pool.submit(run_alone, job, workload.seed, policy, options) for job in jobs] for options in tries]
    oracle_s = sum(references[job.name].oracle_worker_s for job in jobs)
    found = []
    for options, futures in zip(tries, runs, strict=True):
        times_s, workers_s = zip(*(future.result() for future in futures), strict=True)
        limits_s = [yardstick.ALLOWED_STRETCH * references[job.name].fixed_s for job in jobs]
        late = sum(time_s > limit_s for time_s, limit_s in zip(times_s, limits_s, strict=True))
        found.append((late, sum(workers_s) / oracle_s, options))
        print(f"{policy} {options}: {late} late, {found[-1][1]:.3f} of the oracle", file=sys.stderr, flush=True)
    return [options for *_, options in sorted(found, key=lambda entry: entry[:2])[:FINALISTS]]


def rivals(bench: Bench, workload: Workload) -> list[str]:
    entries: list[tuple[str, Options]] = [(policy, {}) for policy in ("fixed", "balanced", *GRIDS)]
    for policy in GRIDS:
        for options in search(bench, workload, policy):
            entries.append((policy, options))
            bench.start(workload, policy, options)
    heading(f"The rivals on `{workload.name}`", "policy")
    best = math.inf
    for policy, options in entries:
        score = bench.score(workload, policy, options)
        row(" ".join([f"`{policy}`", *(f"{key}={value}" for key, value in options.items())]), score)
        best = best if score["broken"] else min(best, score["over_oracle"])
    row("`adaptive`", ours := bench.score(workload))
    part = (ours["over_oracle"] - 1) / (best - 1)
    print(f"\nIts excess over the oracle is {part:.2f} of that of the best rival with no late job.")
    return ["the excess is over half the best rival's"] if part > 0.5 else []


def unkind(bench: Bench, workloads: list[Workload]) -> list[str]:
    heading("`adaptive` on generated workloads", "family and seed")
    for workload in workloads:
        row(workload.name, bench.score(workload))
    return [f"{workload.name}: {promise}" for workload in workloads for promise in bench.score(workload)["broken"]]


def rough(bench: Bench, fleet: Workload, first_seed: int) -> None:
    seeds = range(first_seed, first_seed + ROUGH_RUNS)
    workloads = [msgspec.structs.replace(fleet, name=f"fleet-{seed}", seed=seed) for seed in seeds]
    for workload in workloads:
        bench.start(workload)
    heading("`adaptive` on rough hosts", "workload and seed")
    for workload in workloads:
        row(workload.name, bench.score(workload))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parts", nargs="*", metavar="PART")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the generated workloads")
    parser.add_argument("--jobs", type=int, default=200, help="in each generated workload")
    args = parser.parse_args()
    known = ["table", "split", "rivals", "unkind", "rough"]
    if unknown := set(args.parts) - set(known):
        parser.error(f"unknown part {unknown.pop()!r}; choose from {', '.join(known)}")
    parts = args.parts or known
    samples = {name: load(WORKLOADS / f"{name}.json") for name in SAMPLES}
    fresh = [generate(family, args.seed, args.jobs) for family in FAMILIES] if "unkind" in parts else []
    wanted = {
        "table": [(name, "adaptive") for name in samples],
        "split": list(itertools.product(samples, ("adaptive", "fixed", "balanced"))),
        "rivals": [("swings", policy) for policy in ("adaptive", "fixed", "balanced", *GRIDS)],
    }
    with ProcessPoolExecutor(args.processes) as pool:
        bench, misses = Bench(pool), []
        for name, policy in itertools.chain.from_iterable(wanted.get(part, []) for part in parts):
            bench.start(samples[name], policy)
        for workload in fresh:
            bench.start(workload)
        if "rivals" in parts:
            misses += rivals(bench, samples["swings"])
        if "table" in parts:
            misses += table(bench, samples)
        if "split" in parts:
            split(bench, samples)
        if "unkind" in parts:
            misses += unkind(bench, fresh)
        if "rough" in parts:
            rough(Bench(pool, ROUGH), samples["fleet"], args.seed)
    sys.exit("\n".join(f"missed: {miss}" for miss in misses) or None)


if __name__ == "__main__":
    main()
