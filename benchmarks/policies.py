"""Measures the policies in virtual time, and scores them with yardstick.py.

    table      `adaptive` on the sample workloads, against its targets
    split      how the saving divides between sharing machines, rebalancing, resizing and lending
    rivals     the other policies on `swings`: at their defaults, and at the best settings of a grid search
    generated  `adaptive` on generated workloads with fresh seeds, against its targets
    hopeless   `drought` with and without a job that cannot be on time
    noisy      `adaptive` on `fleet`, with fresh seeds and the overheads of crowded hosts

It exits with 1 if `adaptive` misses a target, or breaks a promise in any part but the last.
"""

import itertools
import os
import random
import sys
from concurrent.futures import Future, ProcessPoolExecutor

import msgspec

from benchmarks import yardstick
from benchmarks.common import ROOT, add_parts, make_parser
from ebbtide.lab.simulate.job import Charges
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
# Fitted to the run on 984 one-core hosts: overhead of 2.3% at the median and 11% at p99, pauses of 70 ms and 0.9 s.
NOISY = Charges(
    iteration_s=0.0035,
    worker_s=0.00011,
    block_s=0.00013,
    exchange_s=0.00006,
    pause_s=0.035,
    save_every_s=40,
    machine_sigma=0.8,
    iteration_sigma=0.5,
    pause_sigma=0.8,
)
NOISY_RUNS = 4
PROCESSES_A_RUN = 3
Options = dict[str, float]


def plain(value: object) -> dict:
    return msgspec.json.decode(msgspec.json.encode(value))


def run_fleet(workload: Workload, policy: str, options: Options, charges: Charges | None) -> dict:
    return plain(simulate(workload, policy, options, processes=PROCESSES_A_RUN, charges=charges))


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


def noisy(bench: Bench, fleet: Workload, first_seed: int) -> None:
    seeds = range(first_seed, first_seed + NOISY_RUNS)
    workloads = [msgspec.structs.replace(fleet, name=f"fleet-{seed}", seed=seed) for seed in seeds]
    for workload in workloads:
        bench.start(workload)
    heading("`adaptive` on noisy hosts", "workload and seed")
    for workload in workloads:
        row(workload.name, bench.score(workload))


def main() -> None:
    parser = make_parser("policies", __doc__)
    add_parts(parser, ["table", "split", "rivals", "generated", "hopeless", "noisy"])
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the generated workloads")
    parser.add_argument("--jobs", type=int, default=100, help="in each generated workload")
    args = parser.parse_args()
    parts = args.parts
    samples = {name: load(WORKLOADS / f"{name}.json") for name in SAMPLES}
    fresh = {family: generate(family, args.seed, args.jobs) for family in FAMILIES if "generated" in parts}
    wanted = {
        "table": [(workload, "adaptive", {}) for workload in samples.values()],
        "split": [(workload, *step) for workload in samples.values() for step in STEPS],
        "rivals": [(samples["swings"], *rival) for rival in RIVALS],
        "generated": [(workload, "adaptive", {}) for workload in fresh.values()],
    }
    with ProcessPoolExecutor(max(args.processes // PROCESSES_A_RUN, 1)) as pool:
        bench, misses = Bench(pool), []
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
        if "noisy" in parts:
            noisy(Bench(pool, NOISY), samples["fleet"], args.seed)
    sys.exit("\n".join(f"missed: {miss}" for miss in misses) or None)


if __name__ == "__main__":
    main()
