"""Measures the policies in virtual time. These parts are in scenarios.py, and run on uneven machines:

    small      8 jobs of all kinds whose loads swing, for 20 minutes: the bill, late jobs, handoffs and the pool
    full       400 such jobs on about 1,000 machines, for an hour
    thrash     noise alone, at 12 jobs and at 400: the pool must not reverse
    stampede   all loads rise at once, at 12 jobs and at 400: at most 5 handoffs a job, and none starved
    late       one late job among 400: the pool must not grow as a whole
    slow       a slow machine, at 12 jobs and at 400: it must be the first to go

These run on even machines, and are scored with yardstick.py:

    table      `adaptive` on the sample workloads, against its targets
    split      how the saving divides between sharing machines, rebalancing, resizing and lending
    rivals     the other policies on `swings`: at their defaults, and at the best settings of a grid search
    generated  `adaptive` on generated workloads with fresh seeds, against its targets
    hopeless   `drought` with and without a job that cannot be on time

It exits with 1 if `adaptive` misses a target, or breaks a promise.
"""

import argparse
import dataclasses
import functools
import itertools
import os
import random
import sys
from concurrent.futures import Future, ProcessPoolExecutor

import msgspec

from benchmarks import scenarios, yardstick
from benchmarks.common import ROOT, add_parts, make_parser
from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload.format import Workload, load
from ebbtide.lab.workload.generate import FAMILIES, generate

WORKLOADS = ROOT / "workloads"
SAMPLES = ("swings", "stampede", "drought", "thrash", "desk", "fleet")
TARGETS = {
    "swings": {"over_oracle": 0.93},
    "stampede": {"over_oracle": 0.98},
    "thrash": {"over_oracle": 0.85, "resizes_per_job_hour": 3, "reversals_per_job_hour": 0.1},
    "desk": {"over_dedicated": 0.72},
    "scalable": {"over_oracle": 0.92},
    "sudden": {"over_oracle": 1.05, "reversals_per_job_hour": 0.3},
}
RIVALS = [
    *((policy, {}) for policy in ("fixed", "balanced", "static", "live-thresholds", "hpa")),
    ("static", {"upper": 0.95, "lower": 0.2, "step": 8}),
    ("live-thresholds", {"upper": 0.8, "lower": 0.3, "gain": 0.3, "step": 8}),
    ("hpa", {"target": 0.5, "tolerance": 0.3}),
]
STEPS = [("fixed", {}), ("balanced", {}), ("adaptive", {"lend": 0}), ("adaptive", {})]  # each adds a way to save
SCENARIOS = {  # each with its numbers of jobs
    "small": (functools.partial(scenarios.swinging, length_s=1200), [8]),
    "full": (functools.partial(scenarios.swinging, length_s=3600), [400]),
    "thrash": (scenarios.thrash, [12, 400]),
    "stampede": (scenarios.stampede, [12, 400]),
    "late": (scenarios.one_late, [400]),
    "slow": (scenarios.slow_machine, [12, 400]),
}
Options = dict[str, float]


def plain(value: object) -> dict:
    return msgspec.json.decode(msgspec.json.encode(value))


def run_fleet(workload: Workload, policy: str, options: Options) -> dict:
    return plain(simulate(workload, policy, options))


class Bench:
    """Starts each run once, however often it is asked for, and scores it when it is needed."""

    def __init__(self, pool: ProcessPoolExecutor) -> None:
        self.pool = pool
        self._runs: dict[str, Future] = {}
        self._references: dict[str, list[Future]] = {}

    def start(self, workload: Workload, policy: str = "adaptive", options: Options | None = None) -> Future:
        key = f"{workload.name} {policy} {options or {}}"
        if key not in self._runs:
            self._runs[key] = self.pool.submit(run_fleet, workload, policy, options or {})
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


def table(bench: Bench, title: str, workloads: dict[str, Workload]) -> list[str]:
    heading(title, "workload")
    misses = []
    for name, workload in workloads.items():
        row(workload.name, score := bench.score(workload))
        misses += [f"{name}: {key} is over {most}" for key, most in TARGETS.get(name, {}).items() if score[key] > most]
        misses += [f"{name}: {promise}" for promise in score["broken"]]
        if name == "parallel":
            row(f"{workload.name}, `fixed`", fixed := bench.score(workload, "fixed"))
            misses += [f"{name}: it costs more than `fixed`"] * (score["machine_minutes"] > fixed["machine_minutes"])
    return misses


def split(bench: Bench, samples: dict[str, Workload]) -> None:
    print("\n## Saved, in percent of the dedicated bill\n")
    print("| workload | sharing machines | rebalancing | resizing | lending | in all |\n" + "| --- " * 6 + "|")
    for name, workload in samples.items():
        bills = [1.0, *(bench.score(workload, *step)["over_dedicated"] for step in STEPS)]
        parts = [*(before - after for before, after in itertools.pairwise(bills)), 1 - bills[-1]]
        print(f"| {name} | " + " | ".join(f"{100 * part:.1f}" for part in parts) + " |", flush=True)


def rivals(bench: Bench, workload: Workload) -> None:
    heading(f"The rivals on `{workload.name}`", "policy")
    for policy, options in [*RIVALS, ("adaptive", {})]:
        label = " ".join([f"`{policy}`", *(f"{key}={value}" for key, value in options.items())])
        row(label, bench.score(workload, policy, options))


def hopeless(bench: Bench, drought: Workload) -> list[str]:
    """The largest job gets so many tiny iterations that overhead alone puts it ever further behind."""
    victim = max(drought.jobs, key=lambda job: job.workers)
    changes = {"work_s": [(0, 0.02 * victim.workers)], "serial_s": 0.0, "hot": None, "iterations": 60_000}
    jobs = [msgspec.structs.replace(job, **changes) if job is victim else job for job in drought.jobs]
    with_hopeless = msgspec.structs.replace(drought, name="drought with a hopeless job", jobs=jobs)
    bench.start(with_hopeless)
    print("\n## Stretch\n\n| workload | that job | the others' median | their worst | late |\n" + "| --- " * 5 + "|")
    for workload in (drought, with_hopeless):
        report, references = bench.start(workload).result(), bench.references(workload)
        stretch = {
            j["name"]: (j["finished_s"] - j["started_s"]) / references[j["name"]].fixed_s for j in report["jobs"]
        }
        own, others = stretch.pop(victim.name), sorted(stretch.values())
        late = sum(one > yardstick.ALLOWED_STRETCH for one in others)
        print(f"| {workload.name} | {own:.3f} | {others[len(others) // 2]:.3f} | {others[-1]:.3f} | {late} |")
    return ["a hopeless job makes others late"] * bool(late)


def print_decision(now: float, subject: str, text: str) -> None:
    print(f"{now:.0f} s {subject}: {text}")


def run_scenarios(pool: ProcessPoolExecutor, args: argparse.Namespace) -> list[str]:
    charges = dataclasses.replace(scenarios.CHARGES, speed_spread=args.spread, baseline_error=args.baseline_error)
    common = args.seed, tuple(args.kinds), args.cores, args.policy, charges, print_decision if args.trace else None
    runs = {
        f"{part}, {jobs} jobs": pool.submit(SCENARIOS[part][0], scenarios.Setting(jobs, *common))
        for part in args.parts
        if part in SCENARIOS
        for jobs in ([args.jobs] if args.jobs else SCENARIOS[part][1])
    }
    misses = []
    for title, run in runs.items():
        outcome = run.result()
        lines = (f"- {name}: {figure}" for name, figure in outcome.figures.items())
        print(f"\n## {title}, seed {args.seed}\n", *lines, sep="\n", flush=True)
        misses += [f"{title}: {miss}" for miss in outcome.misses]
    return misses


def main() -> None:
    parser = make_parser("policies", __doc__)
    add_parts(parser, [*SCENARIOS, "table", "split", "rivals", "generated", "hopeless"])
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument(
        "--seed", type=int, default=random.randrange(10**6), help="of scenarios and generated workloads"
    )
    parser.add_argument("--jobs", type=int, help="in each scenario, and each generated workload")
    group = parser.add_argument_group("scenarios")
    group.add_argument("--kinds", nargs="+", choices=list(scenarios.KINDS), default=scenarios.MIX, help="taken in turn")
    group.add_argument("--cores", type=int, default=0, help="of a machine")
    group.add_argument("--spread", type=float, default=scenarios.CHARGES.speed_spread, help="of the machines' speeds")
    group.add_argument("--baseline-error", type=float, default=0.0, help="the deviation of the jobs' estimates")
    group.add_argument("--policy", default="adaptive")
    group.add_argument("--trace", action="store_true", help="print each decision")
    args = parser.parse_args()
    parts = args.parts
    samples = {name: load(WORKLOADS / f"{name}.json") for name in SAMPLES}
    fresh = {family: generate(family, args.seed, args.jobs or 100) for family in FAMILIES if "generated" in parts}
    wanted = {
        "table": [(workload, "adaptive", {}) for workload in samples.values()],
        "split": [(workload, *step) for workload in samples.values() for step in STEPS],
        "rivals": [(samples["swings"], *rival) for rival in RIVALS],
        "generated": [(workload, "adaptive", {}) for workload in fresh.values()],
    }
    with ProcessPoolExecutor(args.processes) as pool:
        bench, misses = Bench(pool), run_scenarios(pool, args)
        for run in itertools.chain.from_iterable(wanted.get(part, []) for part in parts):
            bench.start(*run)
        if "table" in parts:
            misses += table(bench, "`adaptive` on the samples", samples)
        if "generated" in parts:
            misses += table(bench, "`adaptive` on generated workloads", fresh)
        if "hopeless" in parts:
            misses += hopeless(bench, samples["drought"])
        if "split" in parts:
            split(bench, samples)
        if "rivals" in parts:
            rivals(bench, samples["swings"])
    sys.exit("\n".join(f"missed: {miss}" for miss in misses) or None)


if __name__ == "__main__":
    main()
