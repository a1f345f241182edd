"""Replays Python jobs and MPI programs, with faults, on a cluster whose machines are separate hosts of one core.

    python -m benchmarks.controller_scale.separate --cluster /var/lib/ebbtide --directory results

The cluster must be up and idle, with `history`, a simulated cloud of 16 slots a machine, and its leader on this host.
Its quota sets the number of jobs: 400 for 975 machines. One core stands in for sixteen, so compute is sleep, state is
small, an iteration takes seconds, and a worker has at most four ranks. A program keeps a whole slot for each rank.

It prints its progress, then the summary as one line of JSON, and exits with 1 if the summary lists anything as broken.

    late                by the yardstick: the iterations took over 1.10 times their stated costs, and 30 s for each hit
    late_by_own_clock   by Ebbtide's verdict, which also counts the start and the end, and excuses no fault
"""

import contextlib
import json
import math
import random
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import msgspec
import numpy as np

from benchmarks import yardstick
from benchmarks.common import make_parser
from benchmarks.controller_scale import ring
from benchmarks.controller_scale.rig import Figures, parse_metrics
from ebbtide.client import ClientError
from ebbtide.cluster import Cluster, ClusterError, attach
from ebbtide.lab.replay.driver import Progress
from ebbtide.lab.replay.run import replay
from ebbtide.lab.workload.format import Cloud, Fault, Hot, Job, Noise, Workload, save
from ebbtide.lab.workload.report import WorkloadReport, write
from ebbtide.protocol.api import ENDED, JobSummary

SLOTS, SMALLEST, LARGEST, MOST_RANKS_A_WORKER = 16, 8, 120, 4
JOBS_A_MACHINE = 400 / 975
SKEW = 1.3  # towards small jobs, so that the fixed sizes fill nine tenths of the quota
ARRIVALS_S = 60.0  # at 400 jobs
SHOW_EVERY_S = 15.0
MOST_NAMED = 10


def make_workload(
    cloud: Cloud, jobs: int, job_s: list[float], iteration_s: list[float], ranks: int, seed: int
) -> Workload:
    """Each job's load steps up or down twice. The faults fall while all jobs run."""
    draw, arrivals_s = random.Random(seed), ARRIVALS_S * jobs / 400
    sizes = [round(SMALLEST * (LARGEST / SMALLEST) ** (((at + 0.5) / jobs) ** SKEW)) for at in range(jobs)]
    draw.shuffle(sizes)
    made = []
    for number, workers in enumerate(sizes):
        workers = min(workers, cloud.quota * SLOTS // 2)
        hot = Hot(0.1, 2) if draw.random() < 0.25 else None
        # The parallel seconds of the busiest worker, which a hot spot makes longer than the mean.
        busiest = hot.factor / (1 + hot.fraction * (hot.factor - 1)) if hot else 1
        length_s, serial_s = draw.uniform(*job_s), draw.choice([0.02, 0.05, 0.2, 0.45])
        work_s, iterations = [], 0
        for part in np.diff([0, draw.uniform(0.2, 0.45), draw.uniform(0.55, 0.8), 1]):
            step_s = draw.uniform(*iteration_s)
            first, iterations = iterations, iterations + math.ceil(part * length_s / step_s)
            work_s += [(at, round((step_s - serial_s) * workers / busiest, 3)) for at in (first, iterations - 1)]
        made.append(
            Job(
                name=f"job-{number}",
                kind=draw.choice(["stencil", "relaxation", "sweep"]),
                submit_s=round(draw.uniform(0, arrivals_s), 1),
                workers=workers,
                min_workers=math.ceil(workers * ranks / MOST_RANKS_A_WORKER),
                max_workers=min(workers * ranks, LARGEST),
                iterations=iterations,
                blocks=workers * ranks,
                block_bytes=4096,
                work_s=work_s,
                serial_s=serial_s,
                hot=hot,
                noise=Noise(draw.choice([0, 0.03, 0.1]), 0.8, draw.choice([0, 0.05])),
            )
        )
    running_s, count = arrivals_s + cloud.boot_s[1], math.ceil(cloud.quota / 200)
    faults = [
        Fault(round(running_s + 0.25 * job_s[0]), "kill_worker", count),
        Fault(round(running_s + 0.4 * job_s[0]), "kill_controller", for_s=60),
        Fault(round(running_s + 0.4 * job_s[0]) + 20, "kill_machine", count),
        Fault(round(running_s + 0.6 * job_s[0]), "isolate_machine", math.ceil(count / 3), for_s=30),
    ]
    return Workload("separate", seed, cloud, made, faults)


class Watcher:
    """Prints what the leader says of the jobs, and cancels those that outlast the time limit."""

    def __init__(self, cluster: Cluster, limit_s: float, spares: int) -> None:
        self.progress = Progress("running", 0, 0, 0, 0, 0, 0, 0, 0, 0)
        self.most_running = self.most_machines = 0
        self.status_s: list[float] = []
        self.mean_pass_s: list[float] = []  # of each leader so far, at each look
        self._client, self._limit_s = cluster.client(10.0), limit_s
        self._named: set[str] = set()  # the late jobs whose cause has been printed
        self._earlier = {job.id for job in self._client.jobs()}
        self._spares = self._client.set_pool(spare_machines=spares).spare_machines
        threading.Thread(target=self._watch, daemon=True).start()

    def note(self, progress: Progress) -> None:
        if progress.phase != self.progress.phase:
            print(f"{progress.now_s:4.0f} s {progress.phase}", flush=True)
        self.progress = progress
        self.most_running = max(self.most_running, progress.running)
        self.most_machines = max(self.most_machines, progress.machines)

    def jobs(self) -> list[JobSummary]:
        return [job for job in self._client.jobs() if job.id not in self._earlier]

    def _watch(self) -> None:
        while self.progress.phase in ("running", "settling"):
            time.sleep(SHOW_EVERY_S)
            try:
                self._look(self.progress)
            except ClientError as error:
                print(f"{self.progress.now_s:4.0f} s {error}", flush=True)

    def _look(self, progress: Progress) -> None:
        jobs, metrics = self.jobs(), parse_metrics(self._client.metrics())
        if jobs:
            began = time.monotonic()
            self._client.job(random.choice(jobs).id)
            self.status_s.append(time.monotonic() - began)
        if passes := metrics.get("ebbtide_plan_seconds_count"):
            self.mean_pass_s.append(metrics["ebbtide_plan_seconds_sum"] / passes)
        if job := next((job for job in jobs if job.late and not job.rollbacks and job.id not in self._named), None):
            self._named.add(job.id)
            print(f"       {job.name}: {job.late}")
        counts = Counter(job.state for job in jobs) | Counter(
            machines=progress.machines,
            workers=progress.workers,
            unsaved=sum(job.state == "running" and job.saved is None for job in jobs),
            sharing=sum(job.claim is not None for job in jobs),
            resizes=sum(job.resizes for job in jobs),
            faults=progress.faults_fired,
            rollbacks=sum(job.rollbacks for job in jobs),
            behind=sum(job.late is not None for job in jobs),
            stored_mib=sum(job.stored_bytes or 0 for job in jobs) >> 20,
        )
        print(f"{progress.now_s:4.0f} s", *(f"{name}={count}" for name, count in counts.items()), flush=True)
        if self._spares and progress.finished:
            self._spares = self._client.set_pool(spare_machines=0).spare_machines
        if progress.now_s > self._limit_s:
            for job in (job for job in jobs if job.state not in ENDED):
                print(f"cancelling {job.name}, which is {job.state}: {job.reason}", flush=True)
                self._client.cancel(job.id)


def summarise(workload: Workload, report: WorkloadReport, jobs: list[JobSummary], watcher: Watcher) -> Figures:
    stated, outcome = json.loads(msgspec.json.encode(workload)), json.loads(msgspec.json.encode(report))
    references = {job["name"]: yardstick.reference(job, workload.seed) for job in stated["jobs"]}
    bills, audit = yardstick.bills(stated, references), report.details["audit"]
    score = yardstick.score(stated, outcome, references, bills)
    done = [job for job in report.jobs if job.finished_s is not None]
    stretches = {job.name: (job.finished_s - job.started_s) / references[job.name].fixed_s for job in done}
    hit, late = {job.name for job in report.jobs if job.faults_hit}, [job for job in jobs if job.late]
    lines = (
        line for path in Path(report.details["history"]).glob("controller-*") for line in path.read_bytes().splitlines()
    )
    slowest_s = [json.loads(line)["wall_s"] for line in lines if b'"slowest_pass"' in line]
    figures = {
        "jobs": len(report.jobs),
        "programs": sum(job.details.get("program", False) for job in report.jobs),
        "ranks": sum(job.details.get("ranks", 0) for job in report.jobs),
        "most_running": watcher.most_running,
        "most_machines": watcher.most_machines,
        "right": sum(job.answer_ok is True for job in report.jobs),
        "broken": score["broken"] | ({} if report.audit_ok else {"audit": len(audit["complaints"])}),
        "late": score["broken"].get("late", 0),
        "late_by_own_clock": len(late),
        "late_by_own_clock_and_not_hit": sum(job.name not in hit for job in late),
        "stretch_p50_p99_max": _spread(list(stretches.values())),
        "stretch_if_not_hit_p50_p99_max": _spread([value for name, value in stretches.items() if name not in hit]),
        "whole_time_over_stated_p50_p99_max": _spread([job.time_s / references[job.name].fixed_s for job in jobs]),
        "faults": Counter(fault["what"] for fault in report.details["faults"]),
        "jobs_hit": len(hit),
        "rollbacks": sum(job.rollbacks for job in report.jobs),
        "resizes": sum(len(job.resizes) for job in report.jobs),
        "machines_left": report.machines_left,
        "longest_leak_s": report.longest_leak_s,
        "audit": {"ok": report.audit_ok, "lines": audit["lines"], "complaints": audit["complaints"][:MOST_NAMED]},
        "hosts_without_history": report.details["hosts_without_history"][:MOST_NAMED],
        "machine_minutes": report.machine_minutes,
        "over_dedicated": round(score["over_dedicated"], 3),
        "mean_pass_s": round(max(watcher.mean_pass_s, default=0), 4),
        "slowest_pass_s": round(max(slowest_s, default=0), 3),
        "status_s_p50_p99_max": _spread(watcher.status_s),
    }
    return figures


def _spread(values: list[float]) -> list[float]:
    return [round(float(figure), 3) for figure in np.percentile(values, [50, 99, 100])] if values else []


def main() -> None:
    parser = make_parser("controller_scale.separate", __doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="the directory of a cluster that is up")
    parser.add_argument("--directory", type=Path, required=True, help="for the workload, the report and the summary")
    parser.add_argument("--jobs", type=int, help="by default, in proportion to the quota")
    parser.add_argument("--job-s", type=float, nargs=2, default=[480, 560], help="the shortest and longest job")
    parser.add_argument("--iteration-s", type=float, nargs=2, default=[3, 5], help="the shortest and longest")
    parser.add_argument("--ranks-per-worker", type=int, choices=range(1, MOST_RANKS_A_WORKER + 1), default=1)
    parser.add_argument("--programs", type=float, default=0.5, help="the share of the jobs that are MPI programs")
    parser.add_argument("--ring", type=Path, help="ring.c, built elsewhere for a host with no compiler")
    parser.add_argument(
        "--limit-s", type=float, default=math.inf, help="jobs that have not ended by then are cancelled"
    )
    parser.add_argument("--spares", type=int, help="machines, until a job ends; by default, as many as will be lost")
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    with contextlib.suppress(KeyboardInterrupt):
        cluster = attach(given.cluster)
        terms = cluster.config.cloud
        cloud = Cloud(SLOTS, terms.boot_s, [(0, terms.quota)])
        count = given.jobs or math.ceil(terms.quota * JOBS_A_MACHINE - 0.5)
        workload = make_workload(cloud, count, given.job_s, given.iteration_s, given.ranks_per_worker, given.seed)
        given.directory.mkdir(parents=True, exist_ok=True)
        save(workload, given.directory / "workload.json")
        lost = sum(fault.count for fault in workload.faults if fault.what.endswith("_machine"))
        spares = lost if given.spares is None else given.spares
        print(f"{count} jobs, of {sum(job.workers for job in workload.jobs)} workers; {spares} spares", flush=True)
        watcher = Watcher(cluster, given.limit_s, spares)
        forms = {"programs": given.programs, "ranks_per_worker": given.ranks_per_worker}
        forms["sleeper"] = ring.Ring(given.ring or ring.build(given.directory), given.seed)
        report = replay(workload, "adaptive", cluster=cluster, on_progress=watcher.note, **forms)
        write(report, given.directory / "report.json")
        jobs = watcher.jobs()
        (given.directory / "jobs.json").write_bytes(msgspec.json.encode(jobs))
        figures = summarise(workload, report, jobs, watcher)
        (given.directory / "summary.json").write_text(json.dumps(figures, indent=1))
        print(json.dumps(figures), flush=True)
        sys.exit(bool(figures["broken"]))
    sys.exit("interrupted; the jobs were cancelled")


if __name__ == "__main__":
    try:
        main()
    except ClusterError as error:
        sys.exit(str(error))
