"""Runs the fleet on a cluster that is up, and keeps what the cluster and its cloud say about it."""

import asyncio
import itertools
import time
from collections import defaultdict
from pathlib import Path
from statistics import fmean

from msgspec import Struct

from benchmarks.fleet.jobs import JOBS, WORKERS
from ebbtide.client import Client
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.simulated.messages import Statement
from ebbtide.cluster import Cluster
from ebbtide.protocol import api

TARGET = f"{Path(__file__).with_name('on_ebbtide.py')}:Solve"
POLL_S, SHOW_S = 2.0, 30.0
SETTLE_S = 120.0  # after the last job, for the machines to go


class JobRun(Struct):
    """What was measured of one job."""

    name: str
    minutes: int
    state: str
    answer: float | None
    time_s: float  # from its first workers until its result is stored
    baseline_s: float
    stretch_limit: float
    computing_s: float  # core-seconds, as the workers timed them
    charged_s: float  # machine-seconds
    worker_s: dict[str, float]  # by host
    machines: float  # that it was spread over, on average
    handoffs: int
    paused_s: float  # for those
    rollbacks: int


class FleetRun(Struct):
    """What was measured of the whole fleet under one policy."""

    policy: str
    machine_minutes: int
    booting_minutes: float
    empty_minutes: float  # up, with no worker
    held: list[int]  # machines, at even intervals
    launches: int
    machines_left: int
    jobs: list[JobRun]


async def read_statement(cluster: Cluster) -> Statement:
    cloud = SimulatedProvider(cluster.provider, cluster.name)
    try:
        return await cloud.statement()
    finally:
        await cloud.close()


def show(elapsed_s: float, jobs: list[api.JobStatus], machines: list[api.MachineView], billed: int) -> None:
    print(f"\n{elapsed_s / 60:.1f} min: {len(machines)} machines held, {billed} machine-minutes billed")
    for job in jobs:
        need = "own" if job.claim is None else f"{job.claim:.1f}"
        print(
            f"  {job.name:12} {job.state:10} iteration {job.iteration:4}/{job.spec.params['iterations']:<4} "
            f"{job.workers:2} workers on {len(job.machines)}  needs {need:>4}  "
            f"slack {job.slack_s or 0:4.0f} s  time {job.time_s:4.0f} s  baseline {job.shadow_s:4.0f} s  "
            f"{job.resizes} resizes  {job.error or job.late or job.save_trouble or ''}",
            flush=True,
        )


class Whereabouts:
    """Where one job's workers have been."""

    def __init__(self) -> None:
        self.worker_s = defaultdict[str, float](float)  # by host
        self.spreads: list[int] = []

    def note(self, job: api.JobStatus, machines: list[api.MachineView], passed_s: float) -> None:
        if hosts := {one.host: one.jobs[job.id] for one in machines if one.host and one.jobs.get(job.id)}:
            self.spreads.append(len(hosts))
            for host, workers in hosts.items():
                self.worker_s[host] += workers * passed_s


def describe(client: Client, status: api.JobStatus, minutes: int, where: Whereabouts) -> JobRun:
    changes, samples = client.resizes(status.id), client.series(status.id).samples
    timed = [(b.iteration - a.iteration, b) for a, b in itertools.pairwise(samples) if b.work_s is not None]
    computing_s = sum(count * (sample.work_s + (sample.serial_s or 0)) for count, sample in timed)
    return JobRun(
        name=status.name,
        minutes=minutes,
        state=status.state,
        answer=client.result(status.id) if status.state == "completed" else None,
        time_s=status.time_s,
        baseline_s=status.shadow_s,
        stretch_limit=status.limits.stretch,
        computing_s=computing_s * status.iteration / max(1, sum(count for count, _ in timed)),
        charged_s=60 * status.machine_minutes,
        worker_s=dict(where.worker_s),
        machines=fmean(where.spreads or [0]),
        handoffs=len(changes),
        paused_s=sum(change.pause_s for change in changes),
        rollbacks=status.rollbacks,
    )


def run_fleet(cluster: Cluster, policy: str, minutes: dict[str, int]) -> FleetRun:
    """`minutes` has the length of each job to run. The cluster must hold no machine, so that every boot is paid."""
    earlier = asyncio.run(read_statement(cluster)).machines
    if any(machine.ended_s is None for machine in earlier):
        raise SystemExit("the cluster still holds machines; wait until `ebbtide machines` lists none")
    ids: dict[str, str] = {}
    began = looked_at = working_at = time.time()
    shown_at = empty_s = 0.0
    whereabouts, counts = defaultdict[str, Whereabouts](Whereabouts), []
    with cluster.client() as client:
        while True:
            for job in (JOBS[name] for name in minutes if name not in ids):
                if time.time() >= began + 60 * job.submit_minute:
                    params = {"name": job.name, "iterations": minutes[job.name] * job.iterations_a_minute}
                    ids[job.name] = client.submit(TARGET, params, name=job.name, policy=policy, workers=WORKERS).id
            jobs, statement = [client.job(id) for id in ids.values()], asyncio.run(read_statement(cluster))
            ours = statement.machines[len(earlier) :]
            held = {machine.id: machine for machine in ours if machine.ended_s is None}
            views = [view for view in client.machines() if view.id in held]
            used = {view.id for view in views if any(view.jobs.values())}
            now, billed = time.time(), sum(machine.minutes(statement.now_s) for machine in ours)
            empty_s += (now - looked_at) * sum(m.up_s is not None and id not in used for id, m in held.items())
            for status in jobs:
                whereabouts[status.name].note(status, views, now - looked_at)
            looked_at = now
            counts.append(len(held))
            if now >= shown_at + SHOW_S:
                show(now - began, jobs, views, billed)
                shown_at = now
            if len(ids) < len(minutes) or not all(job.has_stopped for job in jobs):
                working_at = now
            elif not held or now > working_at + SETTLE_S:
                break
            time.sleep(POLL_S)
        return FleetRun(
            policy=policy,
            machine_minutes=billed,
            booting_minutes=sum((m.up_s or m.ended_s or statement.now_s) - m.requested_s for m in ours) / 60,
            empty_minutes=empty_s / 60,
            held=counts,
            launches=len(ours),
            machines_left=len(held),
            jobs=[describe(client, job, minutes[job.name], whereabouts[job.name]) for job in jobs],
        )
