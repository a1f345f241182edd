"""Runs a mix through a real controller, on simulated machines that divide this host's cores."""

import asyncio
import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor
from statistics import fmean

from benchmarks.bill.cases import Case
from benchmarks.bill.programs import Reference
from benchmarks.bill.records import FleetRun, JobRun
from benchmarks.bill.usage import Usage
from benchmarks.fleet.run import read_statement
from ebbtide.client import Client
from ebbtide.cluster import Cluster
from ebbtide.protocol import api

POLL_S, LOOK_S, SHOW_S = 0.25, 1.0, 20.0
LONGEST_RUN, GRACE_S = 2.0, 180.0  # times the planned one, and so much more
SETTLE_S = 180.0  # on the cloud's clock, after the last job, for the machines to go


class Watch:
    """What is seen of one job from outside. Times are Unix times."""

    def __init__(self) -> None:
        self.placed_at: float | None = None
        self.ended_at: float | None = None
        self.slownesses: list[float] = []  # of its workers' machines, at each look
        self.spreads: list[int] = []

    def note(self, job: api.JobSummary, now: float) -> None:
        if job.state != "queued":
            self.placed_at = self.placed_at or now
        if job.has_stopped:
            self.ended_at = self.ended_at or now

    def note_workers(self, workers: list[api.TaskView], slowness: dict[int, float]) -> None:
        with contextlib.suppress(ProcessLookupError):
            if factors := [slowness.get(min(os.sched_getaffinity(worker.pid)), 1) for worker in workers]:
                self.slownesses.append(fmean(factors))
                self.spreads.append(len({worker.machine for worker in workers}))


def describe(client: Client, case: Case, watch: Watch, right: Reference, speed: float) -> JobRun:
    job, now = client.job(case.name), time.time()
    changes = client.resizes(job.id)
    placed_at, ended_at = watch.placed_at or now, watch.ended_at or now
    began_at, finished_at = job.started_at or ended_at, job.finished_at or ended_at
    return JobRun(
        name=case.name,
        kind=case.entry.kind,
        size=case.entry.size,
        faults=case.faults(client, right.printed) if job.state == "completed" else [f"{job.state}: {job.reason}"],
        queued_s=placed_at - job.submitted_at,
        start_s=began_at - placed_at,
        iterating_s=finished_at - began_at,
        end_s=ended_at - finished_at,
        estimate_s=job.shadow_s / speed,
        slowness=fmean(watch.slownesses or [1]),
        machines=fmean(watch.spreads or [0]),
        handoffs=len(changes),
        paused_s=sum(change.pause_s for change in changes),
        rollbacks=job.rollbacks,
    )


def run_fleet(
    cluster: Cluster,
    cases: list[Case],
    rights: dict[str, Reference],
    seconds: float,
    slowness: dict[int, float],
    policy: str | None,
) -> FleetRun:
    """The cluster must be new, so that every boot is paid."""
    watches, usage = {case.name: Watch() for case in cases}, Usage(cluster.config.directory)
    began = looked_at = shown_at = working_at = time.time()
    empty_s, held = 0.0, []
    configs = {case.name: case.config(slowness, policy) for case in cases}

    def submit(case: Case) -> None:
        time.sleep(case.entry.begins * seconds)
        with cluster.client() as own:
            own.submit_config(configs[case.name])

    with cluster.client() as client, ThreadPoolExecutor(len(cases)) as threads:
        speed, submissions = client.fleet().speed, [threads.submit(submit, case) for case in cases]
        while (now := time.time()) < began + LONGEST_RUN * seconds + GRACE_S:
            for submission in filter(lambda one: one.done(), submissions):
                submission.result()
            for job in (jobs := client.jobs()):
                watches[job.name].note(job, now)
            if now >= looked_at + LOOK_S:
                tasks = {job.name: [one for one in client.seats(job.id) if one.pid] for job in jobs}
                for name, own in tasks.items():
                    members = [task for task in own if task.role == "worker" and task.state == "member"]
                    watches[name].note_workers(members, slowness)
                usage.look({task.pid: task.role for own in tasks.values() for task in own})
                machines = [one for one in asyncio.run(read_statement(cluster)).machines if one.ended_s is None]
                used = {task.machine for own in tasks.values() for task in own if task.role == "worker"}
                empty_s += (now - looked_at) * sum(one.up_s is not None and one.id not in used for one in machines)
                looked_at = now
                held.append(len(machines))
                if not all(watch.ended_at for watch in watches.values()):
                    working_at = now
                elif not machines or now > working_at + SETTLE_S / speed:
                    break
            if now >= shown_at + SHOW_S:
                shown_at, states = now, ", ".join(f"{job.name} {job.workers}" for job in jobs if not job.has_stopped)
                print(f"{now - began:4.0f} s: {held[-1]} machines; workers: {states}", flush=True)
            time.sleep(POLL_S)
        statement = asyncio.run(read_statement(cluster))
        ends = {one.id: one.ended_s or statement.now_s for one in statement.machines}
        return FleetRun(
            machine_minutes=sum(one.minutes(statement.now_s) for one in statement.machines),
            held_s=sum(ends[one.id] - one.requested_s for one in statement.machines) / speed,
            booting_s=sum((one.up_s or ends[one.id]) - one.requested_s for one in statement.machines) / speed,
            empty_s=empty_s,
            launches=len(statement.machines),
            held=held,
            core_seconds=usage.core_seconds(),
            jobs=[describe(client, case, watches[case.name], rights[case.name], speed) for case in cases],
            money=60 * sum(one.money(statement.now_s) for one in statement.machines),
            reclaimed=sum(one.is_reclaimed for one in statement.machines),
        )
