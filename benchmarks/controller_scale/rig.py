"""What the scenarios share: a cluster of stand-in machines, a client that polls, and the leader's metrics."""

import asyncio
import contextlib
import json
import multiprocessing
import random
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, TypeVar

import msgspec
from prometheus_client.parser import text_string_to_metric_families

from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.simulated.settings import HostSettings
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster import CloudConfig, Cluster, ClusterConfig, ControllersConfig, attach, up
from ebbtide.cluster.config import PoolConfig
from ebbtide.cluster.services import SETTINGS, stop_all
from ebbtide.control.settings import Settings

SLOTS, USUAL, MOST = 48, 40, 120  # a machine's cores; a job's workers before and after it grows
BOOT_S = (30.0, 90.0)
STATUS_EVERY_S = 0.05
T = TypeVar("T")
Figures = dict[str, Any]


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
def child_process(target: Callable[..., None], *arguments: object) -> Iterator[Callable[..., Any]]:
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


@contextlib.contextmanager
def machineless_cluster(
    folder: Path, cap: int, speed: float, slots: int
) -> Iterator[tuple[Cluster, SimulatedSpec, list[str]]]:
    """A replicated cluster with no hosts, and the addresses of its cloud and controllers."""
    config = ClusterConfig(
        directory=str(folder / "cluster"),
        history=str(folder / "history"),
        replicated=True,
        speed=speed,
        pool=PoolConfig(max_machines=cap),
        cloud=CloudConfig(slots_per_machine=slots, quota=2 * cap, boot_s=BOOT_S, local_machines=False),
        controllers=ControllersConfig(3, ["127.0.0.2"]),  # another address counts as another host, so links use TLS
    )
    with up(config) as cluster:

        def settings(service: str, kind: type[T]) -> T:
            return msgspec.json.decode((cluster.service(service).folder / SETTINGS).read_bytes(), type=kind)

        try:
            yield cluster, settings("cloud-host", HostSettings).cloud, settings("controller-0", Settings).controllers
        finally:  # or `down` would wait for minutes for jobs whose stand-ins have gone
            stop_all(cluster.services("controller"))


def leaders_notes(history: Path, *events: str) -> Iterator[dict[str, Any]]:
    """The controllers' notes of these kinds."""
    starts = tuple(b'{"e":"%s"' % event.encode() for event in events)
    for path in history.glob("controller-*"):
        yield from (json.loads(line) for line in path.read_bytes().split(b"\n")[:-1] if line.startswith(starts))


def slowest_pass_ms(folder: Path) -> int:
    """By the wall, with its grants and all that ran between its slices."""
    return round(1e3 * max(note["wall_s"] for note in leaders_notes(folder / "history", "slowest_pass")))


def parse_metrics(text: str) -> dict[str, float]:
    return {sample.name: sample.value for family in text_string_to_metric_families(text) for sample in family.samples}


def leader_figures(before: dict[str, float], after: dict[str, float], took_s: float) -> Figures:
    """What the leader did between two readings of its metrics."""
    rise = {metric: value - before.get(metric, 0.0) for metric, value in after.items()}
    return {
        "seconds": round(took_s, 1),
        "cores_taken": int(after["ebbtide_slots_used"]),
        "leader_cores": round(rise["process_cpu_seconds_total"] / took_s, 2),
        "leader_mib": round(after["process_resident_memory_bytes"] / 2**20),
        "reports_per_s": round(rise["ebbtide_reports_total"] / took_s),
        "pass_ms_mean": round(rise["ebbtide_plan_seconds_sum"] / max(rise["ebbtide_plan_seconds_count"], 1) * 1e3, 1),
        "commits_per_s": round(rise["ebbtide_commit_seconds_count"] / took_s, 1),
        "records_kib_per_s": round(rise.get("ebbtide_commit_bytes_total", 0) / took_s / 1024),
        "resizes": int(rise["ebbtide_resizes"]),
        "errors": int(rise["ebbtide_errors_total"]),
    }
