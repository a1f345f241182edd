"""Replays Python jobs and MPI programs on separate hosts of one core, through a stampede, a wave and a lost leader.

    python -m benchmarks.controller_scale.separate --cluster /var/lib/ebbtide --directory results

The cluster must be up and idle, with `history`, a simulated cloud of 16 slots a machine that sells spot machines, and
its leader on this host. Its quota sets the number of jobs: 400 for 975 machines. All jobs' work leaps at about the same
time. While it is high, some of the machines get two minutes' notice, and the leader is killed amid the moves.

One core stands in for sixteen, so compute is sleep, state is small, and an iteration takes seconds. The bill means
nothing. A Python job's sleeps take turns on the slots, and a program keeps a whole slot for each rank. So agents report
both as load, and the run checks that they do.

It prints its progress, then the summary as one line of JSON, and a verdict. It exits with 1 unless that is clean.

    late                by the yardstick: the iterations took over 1.10 times their stated costs, and 30 s for each hit
    late_by_own_clock   by Ebbtide's verdict, which also counts the start and the end, and excuses no fault
    load_over_stated    the busy slots that agents reported, over those that the jobs' sleeps stand for
"""

import argparse
import contextlib
import json
import math
import random
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from benchmarks import yardstick
from benchmarks.common import make_parser
from benchmarks.controller_scale import ring
from benchmarks.controller_scale.rig import Figures, ask_cloud, leaders_notes, parse_metrics
from ebbtide.client import ClientError
from ebbtide.cloud.simulated.messages import Reclaim
from ebbtide.cloud.spec import Wave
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
SERIAL_PARTS = 0.01, 0.15, 0.3, 0.45  # of a calm iteration
STAMPEDE, WAVE, STAMPEDE_END = 0.25, 0.45, 0.7  # as parts of the shortest job's time
LEADER_DIES_S = 10  # after the wave's notice
LEAST_LOAD = 0.9  # of the stated load, or the pool has looked idle
SHOW_EVERY_S, STATUS_EVERY_S = 15.0, 0.5
MOST_NAMED = 10


class Timetable(NamedTuple):
    """The workload's seconds at which things happen. All jobs run from `running_s` until the stampede is over."""

    running_s: float
    shortest_s: float

    def at(self, part: float) -> int:
        return round(self.running_s + part * self.shortest_s)


def make_job(name: str, workers: int, given: argparse.Namespace, times: Timetable, draw: random.Random) -> Job:
    """Its work leaps for the stampede. It has spare ranks if those would not be too many."""
    ranks = workers * max(1, min(given.ranks_per_worker, LARGEST // workers))
    hot = Hot(0.1, 2) if draw.random() < 0.25 else None
    # The parallel seconds of the busiest worker, which a hot spot makes longer than the mean.
    busiest = hot.factor / (1 + hot.fraction * (hot.factor - 1)) if hot else 1
    (calm_s, heavy_s), boot_s = given.iteration_s, given.boot_s[1]
    submit_s, serial_s = draw.uniform(0, times.running_s - boot_s), draw.choice(SERIAL_PARTS) * calm_s
    steps_s = np.array([times.at(STAMPEDE), times.at(STAMPEDE_END)]) - submit_s - boot_s
    work_s, iterations = [], 0
    for lasts_s, step_s in zip(
        np.diff([0, *steps_s, draw.uniform(*given.job_s)]), [calm_s, heavy_s, calm_s], strict=True
    ):
        first, iterations = iterations, iterations + max(math.ceil(lasts_s / step_s), 1)
        work_s += [(at, round((step_s - serial_s) * workers / busiest, 3)) for at in (first, iterations - 1)]
    return Job(
        name=name,
        kind=draw.choice(["stencil", "relaxation", "sweep"]),
        submit_s=round(submit_s, 1),
        workers=workers,
        min_workers=math.ceil(ranks / MOST_RANKS_A_WORKER),
        max_workers=ranks,
        iterations=iterations,
        blocks=ranks,
        block_bytes=4096,
        work_s=work_s,
        serial_s=round(serial_s, 3),
        hot=hot,
        noise=Noise(draw.choice([0, 0.03, 0.1]), 0.8, draw.choice([0, 0.05])),
    )


def make_workload(cloud: Cloud, given: argparse.Namespace, times: Timetable) -> Workload:
    draw, jobs, count = random.Random(given.seed), given.jobs, math.ceil(cloud.quota / 200)
    sizes = [round(SMALLEST * (LARGEST / SMALLEST) ** (((at + 0.5) / jobs) ** SKEW)) for at in range(jobs)]
    draw.shuffle(sizes)
    most = cloud.quota * SLOTS // 2
    made = [make_job(f"job-{number}", min(size, most), given, times, draw) for number, size in enumerate(sizes)]
    faults = [Fault(times.at(WAVE) + LEADER_DIES_S, "kill_controller", for_s=60)]
    if given.crashes:
        faults += [
            Fault(times.at(0.1), "kill_worker", count),
            Fault(faults[0].at_s + 20, "kill_machine", count),
            Fault(times.at(STAMPEDE_END), "isolate_machine", math.ceil(count / 3), for_s=30),
        ]
    return Workload("separate", given.seed, cloud, made, faults)


class Watcher:
    """Prints what the leader says of the jobs, starts the wave, and cancels jobs that outlast the time limit."""

    def __init__(self, cluster: Cluster, limit_s: float, spares: int, wave: Wave, wave_s: float) -> None:
        self.busy_s = 0.0  # the slot-seconds that agents have reported as busy
        self._cluster, self._wave, self._wave_s, self._looked_s = cluster, wave, wave_s, 0.0
        self.progress = Progress("running", 0, 0, 0, 0, 0, 0, 0, 0, 0)
        self.most_running = self.most_machines = 0
        self.status_s: list[float] = []
        self.mean_pass_s: list[float] = []  # of each leader so far, at each look
        self._client, self._limit_s = cluster.client(10.0), limit_s
        self._named: set[str] = set()  # the late jobs whose cause has been printed
        self._earlier = {job.id for job in self._client.jobs()}
        self._spares = self._client.set_pool(spare_machines=spares).spare_machines
        self._ids: list[str] = []
        for work in self._watch, self._ask_status:
            threading.Thread(target=work, daemon=True).start()

    def note(self, progress: Progress) -> None:
        if progress.phase != self.progress.phase:
            print(f"{progress.now_s:4.0f} s {progress.phase}", flush=True)
        if progress.now_s >= self._wave_s:
            print(f"{progress.now_s:4.0f} s the wave", flush=True)
            self._wave_s, reclaim = math.inf, Reclaim(self._wave)
            threading.Thread(target=ask_cloud, args=(self._cluster, lambda cloud: cloud.strike(reclaim))).start()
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

    def _ask_status(self) -> None:
        """A call that falls in the takeover waits for the next leader, and counts with that wait."""
        client = self._cluster.client(120.0)
        while self.progress.phase == "running":
            time.sleep(STATUS_EVERY_S)
            if self._ids:
                began = time.monotonic()
                with contextlib.suppress(ClientError):
                    client.job(random.choice(self._ids))
                self.status_s.append(time.monotonic() - began)

    def _look(self, progress: Progress) -> None:
        jobs, metrics, fleet = self.jobs(), parse_metrics(self._client.metrics()), self._client.fleet(limit=0)
        self.busy_s += fleet.slots_busy * (progress.now_s - self._looked_s)
        self._looked_s = progress.now_s
        self._ids = [job.id for job in jobs]
        if passes := metrics.get("ebbtide_plan_seconds_count"):
            self.mean_pass_s.append(metrics["ebbtide_plan_seconds_sum"] / passes)
        if job := next((job for job in jobs if job.late and not job.rollbacks and job.id not in self._named), None):
            self._named.add(job.id)
            print(f"       {job.name}: {job.late}")
        counts = Counter(job.state for job in jobs) | Counter(
            machines=progress.machines,
            draining=fleet.draining,
            workers=progress.workers,
            busy_slots=round(fleet.slots_busy),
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


def summarise(
    workload: Workload, report: WorkloadReport, jobs: list[JobSummary], watcher: Watcher, reclaimed: int
) -> Figures:
    stated, outcome = json.loads(msgspec.json.encode(workload)), json.loads(msgspec.json.encode(report))
    references = {job["name"]: yardstick.reference(job, workload.seed) for job in stated["jobs"]}
    bills, audit = yardstick.bills(stated, references), report.details["audit"]
    score = yardstick.score(stated, outcome, references, bills)
    done = [job for job in report.jobs if job.finished_s is not None]
    stretches = {job.name: (job.finished_s - job.started_s) / references[job.name].fixed_s for job in done}
    hit, late = {job.name for job in report.jobs if job.faults_hit}, [job for job in jobs if job.late]
    slowest_s = [note["wall_s"] for note in leaders_notes(Path(report.details["history"]), "slowest_pass")]
    load = watcher.busy_s / sum(reference.busy_s for reference in references.values())
    amiss = {
        "late_by_own_clock": len(late),
        "audit": 0 if report.audit_ok else len(audit["complaints"]) or 1,
        "hosts_without_history": len(report.details["hosts_without_history"]),
        "no_wave": not reclaimed,
        "looked_idle": load < LEAST_LOAD,
    }
    figures = {
        "jobs": len(report.jobs),
        "programs": sum(job.details.get("program", False) for job in report.jobs),
        "ranks": sum(job.details.get("ranks", 0) for job in report.jobs),
        "most_running": watcher.most_running,
        "most_machines": watcher.most_machines,
        "right": sum(job.answer_ok is True for job in report.jobs),
        "broken": score["broken"] | {what: int(count) for what, count in amiss.items() if count},
        "late": score["broken"].get("late", 0),
        "late_by_own_clock": len(late),
        "late_by_own_clock_and_not_hit": sum(job.name not in hit for job in late),
        "stretch_p50_p99_max": _spread(list(stretches.values())),
        "stretch_if_not_hit_p50_p99_max": _spread([value for name, value in stretches.items() if name not in hit]),
        "whole_time_over_stated_p50_p99_max": _spread([job.time_s / references[job.name].fixed_s for job in jobs]),
        "faults": Counter(fault["what"] for fault in report.details["faults"]),
        "reclaimed": reclaimed,
        "load_over_stated": round(load, 2),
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
    parser.add_argument("--iteration-s", type=float, nargs=2, default=[2.5, 5], help="when calm, and in the stampede")
    parser.add_argument("--ranks-per-worker", type=int, choices=range(1, MOST_RANKS_A_WORKER + 1), default=2)
    parser.add_argument("--programs", type=float, default=0.5, help="the share of the jobs that are MPI programs")
    parser.add_argument("--ring", type=Path, help="ring.c, built elsewhere for a host with no compiler")
    parser.add_argument(
        "--limit-s", type=float, default=math.inf, help="jobs that have not ended by then are cancelled"
    )
    parser.add_argument("--spares", type=int, help="machines, until a job ends; by default, as many as will be lost")
    parser.add_argument("--wave", type=float, default=0.05, help="the share of the spot machines that get notice")
    parser.add_argument("--crashes", action="store_true", help="also kill workers and machines, and cut machines off")
    parser.add_argument("--seed", type=int, default=1)
    given = parser.parse_args()
    with contextlib.suppress(KeyboardInterrupt):
        cluster = attach(given.cluster)
        terms = cluster.config.cloud
        if not any(offer.spot for offer in terms.offers):
            raise ClusterError("a wave needs spot machines: give the cluster's file `cloud.offers` with `spot = true`")
        count = given.jobs = given.jobs or math.ceil(terms.quota * JOBS_A_MACHINE - 0.5)
        given.boot_s, times = terms.boot_s, Timetable(ARRIVALS_S * count / 400 + terms.boot_s[1], given.job_s[0])
        workload = make_workload(Cloud(SLOTS, terms.boot_s, [(0, terms.quota)]), given, times)
        given.directory.mkdir(parents=True, exist_ok=True)
        save(workload, given.directory / "workload.json")
        lost = sum(fault.count for fault in workload.faults if fault.what.endswith("_machine"))
        spares = lost if given.spares is None else given.spares
        print(f"{count} jobs, of {sum(job.workers for job in workload.jobs)} workers; {spares} spares", flush=True)
        watcher = Watcher(cluster, given.limit_s, spares, Wave(share=given.wave), times.at(WAVE))
        forms = {"programs": given.programs, "ranks_per_worker": given.ranks_per_worker}
        forms["sleeper"] = ring.Ring(given.ring or ring.build(given.directory), given.seed)
        report = replay(workload, "adaptive", cluster=cluster, on_progress=watcher.note, **forms)
        write(report, given.directory / "report.json")
        jobs = watcher.jobs()
        with cluster.client(60.0) as client:
            explained = [client.explain(job.id) for job in jobs]
        (given.directory / "jobs.json").write_bytes(msgspec.json.encode(explained))
        machines = ask_cloud(cluster, lambda cloud: cloud.statement()).machines[-report.details["machines"] :]
        figures = summarise(workload, report, jobs, watcher, sum(machine.is_reclaimed for machine in machines))
        (given.directory / "summary.json").write_text(json.dumps(figures, indent=1))
        print(json.dumps(figures), flush=True)
        print(
            f"NOT CLEAN: {figures['broken']}" if figures["broken"] else "CLEAN: none late or leaked, and a clean audit"
        )
        sys.exit(bool(figures["broken"]))
    sys.exit("interrupted; the jobs were cancelled")


if __name__ == "__main__":
    try:
        main()
    except ClusterError as error:
        sys.exit(str(error))
