"""Every job asks to grow at once, and the controller is killed: `python -m benchmarks.stampede`, from the checkout.

The controllers (three, on etcd), the clients and the simulated cloud, with its rate limits, boots and books, are real.
Agents and coordinators are stand-ins on real TLS sockets, and workers exist only in their reports.

400 jobs of 40 workers ask for 120. That takes 667 more machines: 300 are spare, 266 may be launched, and the rest come
free only when served jobs end. The cloud loses its reply to the first launch, and the leader is killed while that is in
doubt. The verdict rests on what clients, machines and the cloud recorded. It exits with 1 if anything is broken.
"""

import argparse
import asyncio
import contextlib
import json
import math
import multiprocessing
import os
import random
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from benchmarks.stampede_host import Witness, run_host
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.simulated.settings import HostSettings
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster import CloudConfig, Cluster, ClusterConfig, ControllersConfig, attach, up
from ebbtide.cluster.config import PoolConfig
from ebbtide.cluster.services import SETTINGS
from ebbtide.control.settings import Settings
from ebbtide.net.sockets import raise_file_limit
from ebbtide.protocol import api
from ebbtide.protocol.jobs import JobSpec, Limits

SLOTS, USUAL, MOST = 48, 40, 120
BOOT_S = (30.0, 90.0)
CLAIM_S = 120.0  # promise 4
PATIENCE_S = 240.0  # for any one stage
STATUS_EVERY_S = 0.05

T = TypeVar("T")


@dataclass(frozen=True)
class Scene:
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
class Evidence:
    """Times are Unix times."""

    asked_at: float = 0.0
    sent_at: list[float] = field(default_factory=list)
    answers: dict[str, list[tuple[float, api.ScaleStatus]]] = field(default_factory=dict)  # by job, in order
    excessive: list[api.ScaleStatus] = field(default_factory=list)  # the answers to requests beyond a job's limits
    cancelled_at: dict[str, float] = field(default_factory=dict)
    killed_at: float = math.inf
    led_at: float = math.inf

    def granted_at(self, job: str) -> float:
        return next((at for at, answer in self.answers[job] if answer.state == "granted"), math.inf)

    def fates(self, by: float) -> dict[str, int]:
        told = ([answer.state for at, answer in answers if at <= by] for answers in self.answers.values())
        return dict(Counter(states[-1] if states else "unanswered" for states in told))


def until(what: str, ready: Callable[[], object], every_s: float = 0.5) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not ready():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {PATIENCE_S:g} s for {what}")
        time.sleep(every_s)


def ask_cloud(cluster: Cluster, call: Callable[[SimulatedProvider], Awaitable[T]]) -> T:
    async def once() -> T:
        assert isinstance(cluster.provider, SimulatedSpec)
        cloud = SimulatedProvider(cluster.provider, cluster.name)
        try:
            return await call(cloud)
        finally:
            await cloud.close()

    return asyncio.run(once())


@contextlib.contextmanager
def helper(target: Callable[..., None], *arguments: object) -> Iterator[Callable[..., Any]]:
    """Runs `target` in a process of its own, and gives a function that fetches what it has seen so far."""
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    process = context.Process(target=target, args=(*arguments, theirs), daemon=True)
    process.start()
    theirs.close()

    def fetch(message: object = None) -> Any:
        ours.send(message)
        return ours.recv()

    try:
        fetch()
        yield fetch
    finally:
        process.kill()
        process.join()


def run_watcher(directory: Path, jobs: list[str], pipe: Connection) -> None:
    """Asks for `status` on a timetable that does not wait for answers. It sees when each call began and ended."""
    client, calls = attach(directory).client(), []

    def status() -> None:
        began = time.time()
        client.job(random.choice(jobs))
        calls.append((began, time.time()))

    while True:
        threading.Thread(target=status, daemon=True).start()
        if pipe.poll(STATUS_EVERY_S):
            pipe.recv()
            pipe.send(list(calls))


def cpu_s(cluster: Cluster) -> dict[str, float]:
    stats = {c.name: Path(f"/proc/{c.pid}/stat").read_text() for c in cluster.services("controller") if c.running}
    ticks = {name: stat.rpartition(")")[2].split()[11:13] for name, stat in stats.items()}
    return {name: sum(map(int, both)) / os.sysconf("SC_CLK_TCK") for name, both in ticks.items()}


def start_jobs(cluster: Cluster, scene: Scene) -> list[str]:
    """With quick boots, since nothing is measured yet."""
    client = cluster.client()

    def submit(number: int) -> str:
        spec = JobSpec(f"job-{number}", "job.py:Job", {}, 960, Limits(USUAL, USUAL, MOST), "adaptive")
        job = client.send(api.Submission(spec, b"no code")).id
        client.scale(job, USUAL)
        return job

    def ready() -> bool:
        fleet = client.fleet()
        slots = scene.jobs * USUAL + scene.spare * SLOTS
        return fleet.slots >= slots and all(job.workers == USUAL and job.saved for job in fleet.jobs)

    ask_cloud(cluster, lambda cloud: cloud.set_terms(m.Terms((0.0, 10.0), [(0.0, 2 * scene.cap)], 0)))
    with ThreadPoolExecutor(16) as threads:
        jobs = list(threads.map(submit, range(scene.jobs)))
    client.set_pool(spare_machines=scene.spare)
    until("the jobs to run and the spare machines to come up", ready)
    ask_cloud(cluster, lambda cloud: cloud.set_terms(m.Terms(BOOT_S, [(0.0, 2 * scene.cap)], 0)))
    return jobs


def stampede(cluster: Cluster, scene: Scene, jobs: list[str], threads: ThreadPoolExecutor) -> Evidence:
    """Returns once every request has its last answer."""
    client, seen, start = cluster.client(), Evidence(answers={job: [] for job in jobs}), threading.Event()
    leader = cluster.leader()

    def grow(job: str) -> None:
        start.wait()
        seen.sent_at.append(time.time())
        answer = client.scale(job, MOST, key=f"grow-{job}")
        seen.answers[job].append((time.time(), answer))
        while answer.state == "queued" and time.time() < seen.asked_at + 3 * PATIENCE_S:
            answer = client.wait_scaled(job, answer.key, 10.0)
            seen.answers[job].append((time.time(), answer))

    def books() -> m.Statement:
        return ask_cloud(cluster, lambda cloud: cloud.statement())

    def all_up() -> bool:
        return sum(machine.up_s is not None for machine in books().machines) >= scene.cap

    growing = [threads.submit(grow, job) for job in jobs]
    ask_cloud(cluster, lambda cloud: cloud.strike(m.LoseReply()))
    seen.asked_at = time.time()
    start.set()
    if scene.kill:
        until("a launch", lambda: not books().replies_to_lose, 0.01)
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
    until("every job to be served", end_a_served_job, 200 / max(scene.jobs, 400))
    for future in growing:
        future.result()
    return seen


def judge(scene: Scene, seen: Evidence, witness: Witness, books: m.Statement, origin: float) -> list[str]:
    broken = [f"a request beyond the limits got {a}" for a in seen.excessive if a.state != "refused" or not a.reason]
    for job, answers in seen.answers.items():
        if answers[-1][1].state != "granted" or not all(answer.reason for _, answer in answers):
            broken.append(f"{job} was not served, or was given no reason: {answers[-1][1]}")
        if witness.sizes.get(job) != [USUAL, MOST]:
            broken.append(f"{job} ran at sizes {witness.sizes.get(job)}")
        if witness.terms.get(job) != 1 or any(began < seen.cancelled_at[job] for began, _ in witness.outages[job]):
            broken.append(f"{job} stopped or rolled back")
    broken += [f"{machine} was given more workers than it has slots" for machine in witness.overfull]
    # The cloud has room for twice the cap, and nothing is released until all are served, so a double launch shows.
    if len(books.machines) != scene.cap:
        broken.append(f"{len(books.machines)} machines were launched for a cap of {scene.cap}")
    for machine in books.machines:
        up_at = origin + (machine.up_s or 0.0) / scene.speed
        if witness.claimed_at.get(machine.id, math.inf) > up_at + CLAIM_S:
            broken.append(f"{machine.id} was claimed by no controller")
        if machine.why != "terminated":
            broken.append(f"{machine.id} was not released once idle: {machine.why or 'it still runs'}")
    return broken


@contextlib.contextmanager
def stand_in_fleet(folder: Path, cap: int, speed: float) -> Iterator[tuple[Cluster, Callable[..., Witness]]]:
    """A replicated cluster whose machines are stand-ins, and the `fetch` of their host."""
    config = ClusterConfig(
        directory=str(folder / "cluster"),
        history=str(folder / "history"),
        replicated=True,
        speed=speed,
        pool=PoolConfig(max_machines=cap),
        cloud=CloudConfig(slots_per_machine=SLOTS, quota=2 * cap, boot_s=BOOT_S, local_machines=False),
        controllers=ControllersConfig(3, ["127.0.0.2"]),  # another address counts as another host, so links use TLS
    )
    with up(config) as cluster:

        def settings(service: str, kind: type[T]) -> T:
            return msgspec.json.decode((cluster.service(service).folder / SETTINGS).read_bytes(), type=kind)

        addresses = settings("cloud-host", HostSettings).cloud, settings("controller-0", Settings).controllers
        with helper(run_host, *addresses, SLOTS, 2 * cap) as fetch_witness:
            yield cluster, fetch_witness


def slowest_pass_ms(folder: Path) -> int:
    """By the wall, with its grants and all that ran between its slices."""
    lines = (line for path in (folder / "history").glob("controller-*") for line in path.read_bytes().splitlines())
    return round(1e3 * max(json.loads(line)["wall_s"] for line in lines if b'"slowest_pass"' in line))


def run(scene: Scene, folder: Path) -> dict[str, Any]:
    with stand_in_fleet(folder, scene.cap, scene.speed) as (cluster, fetch_witness):

        def books() -> m.Statement:
            return ask_cloud(cluster, lambda cloud: cloud.statement())

        with ThreadPoolExecutor(scene.jobs) as threads:
            client, jobs = cluster.client(), start_jobs(cluster, scene)
            with helper(run_watcher, cluster.directory, jobs) as fetch_calls:
                before_s = cpu_s(cluster)
                seen = stampede(cluster, scene, jobs, threads)
                calls, after_s, served_at = fetch_calls(), cpu_s(cluster), time.time()
            leader = cluster.leader().name
            fetch_witness()  # so that it has seen the last job at its full size
            client.set_pool(spare_machines=0)
            for job in jobs:
                seen.cancelled_at.setdefault(job, time.time())
            list(threads.map(client.cancel, jobs))
            with contextlib.suppress(TimeoutError):  # the verdict names any that are left
                until("idle machines to go", lambda: all(machine.why for machine in books().machines))
            origin = ask_cloud(cluster, lambda cloud: cloud.status()).origin
            statement = books()
            broken = judge(scene, seen, fetch_witness(), statement, origin)

    led = [ended - began for began, ended in calls if seen.asked_at <= began and not _spans(seen, began, ended)]
    leading_s = served_at - (seen.led_at if scene.kill else seen.asked_at)
    return {
        "jobs": scene.jobs,
        "machines": len(statement.machines),
        "launch_calls": len({machine.token for machine in statement.machines}),
        "asked_within_s": round(max(seen.sent_at) - seen.asked_at, 2),
        "killed_after_s": round(seen.killed_at - seen.asked_at, 2) if scene.kill else None,
        "at_the_kill": seen.fates(seen.killed_at) if scene.kill else None,
        "takeover_s": round(seen.led_at - seen.killed_at, 1) if scene.kill else None,
        "before_any_boot": seen.fates(seen.asked_at + BOOT_S[0] / scene.speed),
        "before_any_job_ended": seen.fates(min(seen.cancelled_at.values())),
        "all_served_s": round(max(map(seen.granted_at, jobs)) - seen.asked_at, 1),
        "slowest_pass_ms": slowest_pass_ms(folder),
        "leader_cores": round((after_s[leader] - before_s[leader]) / leading_s, 2),
        "status_ms_p50": round(statistics.median(led) * 1e3, 1),
        "status_ms_p99": round(statistics.quantiles(led, n=100, method="inclusive")[98] * 1e3, 1),
        "status_ms_max": round(max(led) * 1e3, 1),
        "broken": broken,
    }


def _spans(seen: Evidence, began: float, ended: float) -> bool:
    """Whether a call waited for the takeover, which is reported apart."""
    return ended > seen.killed_at and began < seen.led_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--jobs", type=int, default=Scene.jobs, help="the machines follow in proportion")
    parser.add_argument("--speed", type=float, default=Scene.speed, help="shortens boots and billing minutes")
    parser.add_argument("--no-kill", action="store_true")
    parser.add_argument("--directory", type=Path, help="keeps the logs and the history there")
    arguments = parser.parse_args()
    raise_file_limit()
    with tempfile.TemporaryDirectory() as folder:
        figures = run(
            Scene(arguments.jobs, arguments.speed, not arguments.no_kill), arguments.directory or Path(folder)
        )
    print(json.dumps(figures))
    sys.exit(bool(figures["broken"]))


if __name__ == "__main__":
    main()
