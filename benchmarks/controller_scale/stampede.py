"""Every job asks to grow at once, and the leader is killed.

The controllers (three, on etcd), the clients and the simulated cloud, with its rate limits, boots and bill, are real.
Agents and coordinators are stand-ins on real TLS sockets, and workers exist only in their reports.

400 jobs of 40 workers ask for 120. That takes 667 more machines: 300 are spare, 266 may be launched, and the rest come
free only when served jobs end. The cloud loses its reply to the first launch, and the leader is killed while that
launch is in doubt. The checks use only what clients, machines and the cloud recorded. It exits with 1 if any fails.
"""

import contextlib
import math
import os
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from benchmarks.common import WAIT_S, percentiles, until
from benchmarks.controller_scale.hosts import Observations, stand_in_cluster
from benchmarks.controller_scale.rig import (
    BOOT_S,
    MOST,
    SLOTS,
    USUAL,
    ask_cloud,
    child_process,
    run_watcher,
    slowest_pass_ms,
)
from ebbtide.cloud.simulated import messages as m
from ebbtide.cluster import Cluster
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import api

LEAK_S = 120.0  # the longest that promise 4 lets a machine go unclaimed


@dataclass(frozen=True)
class Scenario:
    """The settings of one run."""

    jobs: int = 400
    speed: float = 1.0
    kill: bool = True

    @property
    def spare(self) -> int:
        return self.jobs * 3 // 4

    @property
    def cap(self) -> int:
        return self.jobs * 9 // 4


@dataclass
class ClientRecord:
    """What the clients asked and were told. Times are Unix times."""

    asked_at: float = 0.0
    sent_at: list[float] = field(default_factory=list)
    answers: dict[str, list[tuple[float, api.ScaleStatus]]] = field(default_factory=dict)  # by job, in order
    excessive: list[api.ScaleStatus] = field(default_factory=list)  # the answers to requests beyond a job's limits
    cancelled_at: dict[str, float] = field(default_factory=dict)
    killed_at: float = math.inf
    led_at: float = math.inf

    def granted_at(self, job: str) -> float:
        return next((at for at, answer in self.answers[job] if answer.state == "granted"), math.inf)

    def outcomes(self, by: float) -> dict[str, int]:
        told = ([answer.state for at, answer in answers if at <= by] for answers in self.answers.values())
        return dict(Counter(states[-1] if states else "unanswered" for states in told))


def cpu_s(cluster: Cluster) -> dict[str, float]:
    stats = {c.name: Path(f"/proc/{c.pid}/stat").read_text() for c in cluster.services("controller") if c.running}
    ticks = {name: stat.rpartition(")")[2].split()[11:13] for name, stat in stats.items()}
    return {name: sum(map(int, both)) / os.sysconf("SC_CLK_TCK") for name, both in ticks.items()}


def start_jobs(cluster: Cluster, scenario: Scenario) -> list[str]:
    """With quick boots, since nothing is measured yet."""
    client = cluster.client()

    def submit(number: int) -> str:
        spec = JobSpec(f"job-{number}", "job.py:Job", {}, 960, Limits(USUAL, USUAL, MOST), "adaptive")
        job = client.send(api.Submission(spec, b"no code")).id
        client.scale(job, USUAL)
        return job

    def ready() -> bool:
        fleet = client.fleet()
        slots = scenario.jobs * USUAL + scenario.spare * SLOTS
        return fleet.slots >= slots and all(job.workers == USUAL and job.saved for job in fleet.jobs)

    ask_cloud(cluster, lambda cloud: cloud.set_terms(m.Terms((0.0, 10.0), [(0.0, 2 * scenario.cap)], 0)))
    with ThreadPoolExecutor(16) as threads:
        jobs = list(threads.map(submit, range(scenario.jobs)))
    client.set_pool(spare_machines=scenario.spare)
    until("the jobs to run and the spare machines to come up", ready)
    ask_cloud(cluster, lambda cloud: cloud.set_terms(m.Terms(BOOT_S, [(0.0, 2 * scenario.cap)], 0)))
    return jobs


def stampede(cluster: Cluster, scenario: Scenario, jobs: list[str], threads: ThreadPoolExecutor) -> ClientRecord:
    """Returns once every request has its last answer."""
    client, seen, start = cluster.client(), ClientRecord(answers={job: [] for job in jobs}), threading.Event()
    leader = cluster.leader()

    def grow(job: str) -> None:
        start.wait()
        seen.sent_at.append(time.time())
        answer = client.scale(job, MOST, key=f"grow-{job}")
        seen.answers[job].append((time.time(), answer))
        while answer.state == "queued" and time.time() < seen.asked_at + 3 * WAIT_S:
            answer = client.wait_scaled(job, answer.key, 10.0)
            seen.answers[job].append((time.time(), answer))

    def cloud_bill() -> m.Statement:
        return ask_cloud(cluster, lambda cloud: cloud.statement())

    def all_up() -> bool:
        return sum(machine.up_s is not None for machine in cloud_bill().machines) >= scenario.cap

    growing = [threads.submit(grow, job) for job in jobs]
    ask_cloud(cluster, lambda cloud: cloud.strike(m.LoseReply()))
    seen.asked_at = time.time()
    start.set()
    if scenario.kill:
        until("a launch", lambda: not cloud_bill().replies_to_lose, 0.01)
        until("half the answers", lambda: 2 * sum(map(bool, seen.answers.values())) >= len(jobs), 0.001)
        seen.killed_at = time.time()
        leader.kill()
        cluster.leader()
        seen.led_at = time.time()
        leader.start()
    seen.excessive = [client.scale(job, MOST + 1) for job in jobs[::40]]
    until("the pool to reach its cap", all_up)

    def end_a_served_job() -> bool:
        if served := [job for job in jobs if job not in seen.cancelled_at and seen.granted_at(job) < time.time() - 1]:
            seen.cancelled_at[served[0]] = time.time()
            client.cancel(served[0])
        return all(future.done() for future in growing)

    time.sleep(3)
    until("every job to be served", end_a_served_job, 200 / max(scenario.jobs, 400))
    for future in growing:
        future.result()
    return seen


def find_problems(
    scenario: Scenario, seen: ClientRecord, observed: Observations, cloud_bill: m.Statement, origin: float
) -> list[str]:
    broken = [f"a request beyond the limits got {a}" for a in seen.excessive if a.state != "refused" or not a.reason]
    for job, answers in seen.answers.items():
        if answers[-1][1].state != "granted" or not all(answer.reason for _, answer in answers):
            broken.append(f"{job} was not served, or was given no reason: {answers[-1][1]}")
        if observed.sizes.get(job) != [USUAL, MOST]:
            broken.append(f"{job} ran at sizes {observed.sizes.get(job)}")
        if observed.terms.get(job) != 1 or any(began < seen.cancelled_at[job] for began, _ in observed.outages[job]):
            broken.append(f"{job} stopped or rolled back")
    broken += [f"{machine} was given more workers than it has slots" for machine in observed.overfull]
    # The cloud has room for twice the cap, and nothing is released until all are served, so a double launch shows.
    if len(cloud_bill.machines) != scenario.cap:
        broken.append(f"{len(cloud_bill.machines)} machines were launched for a cap of {scenario.cap}")
    for machine in cloud_bill.machines:
        up_at = origin + (machine.up_s or 0.0) / scenario.speed
        if observed.claimed_at.get(machine.id, math.inf) > up_at + LEAK_S:
            broken.append(f"{machine.id} was claimed by no controller")
        if machine.why != "terminated":
            broken.append(f"{machine.id} was not released once idle: {machine.why or 'it still runs'}")
    return broken


def run(scenario: Scenario, folder: Path) -> dict[str, Any]:
    with stand_in_cluster(folder, scenario.cap, scenario.speed) as (cluster, fetch_observed):

        def cloud_bill() -> m.Statement:
            return ask_cloud(cluster, lambda cloud: cloud.statement())

        with ThreadPoolExecutor(scenario.jobs) as threads:
            client, jobs = cluster.client(), start_jobs(cluster, scenario)
            with child_process(run_watcher, cluster.directory, jobs) as fetch_calls:
                before_s = cpu_s(cluster)
                seen = stampede(cluster, scenario, jobs, threads)
                calls, after_s, served_at = fetch_calls(), cpu_s(cluster), time.time()
            leader = cluster.leader().name
            fetch_observed()  # so that it has seen the last job at its full size
            client.set_pool(spare_machines=0)
            for job in jobs:
                seen.cancelled_at.setdefault(job, time.time())
            list(threads.map(client.cancel, jobs))
            with contextlib.suppress(TimeoutError):  # `find_problems` names any that are left
                until("idle machines to go", lambda: all(machine.why for machine in cloud_bill().machines))
            origin = ask_cloud(cluster, lambda cloud: cloud.status()).origin
            statement = cloud_bill()
            broken = find_problems(scenario, seen, fetch_observed(), statement, origin)

    led = [
        ended - began for began, ended in calls if seen.asked_at <= began and not _overlaps_takeover(seen, began, ended)
    ]
    leading_s = served_at - (seen.led_at if scenario.kill else seen.asked_at)
    return {
        "jobs": scenario.jobs,
        "machines": len(statement.machines),
        "launch_calls": len({machine.token for machine in statement.machines}),
        "asked_within_s": round(max(seen.sent_at) - seen.asked_at, 2),
        "killed_after_s": round(seen.killed_at - seen.asked_at, 2) if scenario.kill else None,
        "at_the_kill": seen.outcomes(seen.killed_at) if scenario.kill else None,
        "takeover_s": round(seen.led_at - seen.killed_at, 1) if scenario.kill else None,
        "before_any_boot": seen.outcomes(seen.asked_at + BOOT_S[0] / scenario.speed),
        "before_any_job_ended": seen.outcomes(min(seen.cancelled_at.values())),
        "all_served_s": round(max(map(seen.granted_at, jobs)) - seen.asked_at, 1),
        "slowest_pass_ms": slowest_pass_ms(folder),
        "leader_cores": round((after_s[leader] - before_s[leader]) / leading_s, 2),
        "status_ms": percentiles(led),
        "broken": broken,
    }


def _overlaps_takeover(seen: ClientRecord, began: float, ended: float) -> bool:
    """Whether a call waited for the takeover, which is reported apart."""
    return ended > seen.killed_at and began < seen.led_at
