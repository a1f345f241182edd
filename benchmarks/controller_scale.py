"""The controller's load under a whole fleet: `python -m benchmarks.controller_scale [--times 10]`, from the checkout.

One real controller process, on SQLite, serves stand-ins for agents and coordinators over real TLS sockets. 400 jobs
start at 40 workers, all ask for 120 in the same moment, and then run on: 48,000 workers on 1,000 machines.

With `--share`, the jobs start at 120 workers and are left to their policy. They all begin to share cores at once, widen
to about 240 workers, and spread over twenty machines or more each.
"""

import argparse
import asyncio
import contextlib
import functools
import json
import multiprocessing
import os
import random
import signal
import statistics
import tempfile
import threading
import time
import zlib
from collections.abc import AsyncIterator, Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import aiohttp
import msgspec
import uvloop
from prometheus_client.parser import text_string_to_metric_families

from ebbtide.control.settings import PoolSettings, Settings
from ebbtide.control.shell.server import serve
from ebbtide.net.sockets import raise_file_limit
from ebbtide.protocol import api
from ebbtide.protocol.jobs import JobSpec, Limits
from tests.control.crowd import TOKEN, Crowd, CrowdProvider, Post, settings_for

JOBS, MACHINES, SLOTS, USUAL, MOST = 400, 1000, 48, 40, 120
CORES_IN_USE = 100.0  # by a job that shares
BOOT_S = (3.0, 9.0)  # a tenth of real boots, so machines arrive ten times as fast
SAVE_EVERY = 15
PATIENCE_S = 300.0
SPREADING_S = 60.0  # a billing period, in which the machines that sharing frees are emptied
VERDICTS_S = 20.0  # by then a new leader has blamed whoever it is going to

T = TypeVar("T")


def poster(queues: list[Any]) -> Post:
    return lambda subject, *call: queues[zlib.crc32(subject.encode()) % len(queues)].put(call)


def run_controller(settings: Settings, queues: list[Any]) -> None:
    async def lead() -> None:
        """SIGUSR1 ends it, and starts another from the records. The stand-in cloud lives on."""
        provider = CrowdProvider(poster(queues), BOOT_S)
        while True:
            serving = asyncio.create_task(serve(settings, lambda *_: provider))
            asyncio.get_running_loop().add_signal_handler(signal.SIGUSR1, serving.cancel)
            with contextlib.suppress(asyncio.CancelledError):
                await serving

    uvloop.run(lead())


def run_crowd(settings: Settings, queues: list[Any], index: int, share: bool) -> None:
    async def host() -> None:
        crowd, loop = Crowd(settings.controllers, SLOTS, poster(queues), SAVE_EVERY), asyncio.get_running_loop()
        crowd.tell({"cores": CORES_IN_USE, "calibrating": True} if share else {})

        def relay() -> None:
            for method, *arguments in iter(queues[index].get, None):
                loop.call_soon_threadsafe(getattr(crowd, method), *arguments)

        threading.Thread(target=relay, daemon=True).start()
        await asyncio.Future()

    uvloop.run(host())


class Driver:
    def __init__(self, session: aiohttp.ClientSession) -> None:
        self._session = session

    async def ask(self, path: str, body: object = None, key: str = "") -> bytes:
        method, data = ("GET", None) if body is None else ("POST", msgspec.json.encode(body))
        while True:
            async with self._session.request(method, path, data=data, headers={api.KEY_HEADER: key}) as reply:
                if reply.status != 503:
                    reply.raise_for_status()
                    return await reply.read()
            await asyncio.sleep(0.2)  # as a client does; the wait counts in the latency

    async def metrics(self) -> dict[str, float]:
        families = text_string_to_metric_families((await self.ask("/metrics")).decode())
        return {sample.name: sample.value for family in families for sample in family.samples}

    async def start(self, jobs: int, size: int) -> list[str]:
        async def submit(name: str) -> str:
            spec = JobSpec(name, "job.py:Job", {}, 960, Limits(size, size, max(MOST, 2 * size)), "adaptive")
            job = json.loads(await self.ask("/v1/jobs", api.Submission(spec, b"zip"), name))["id"]
            if size < MOST:
                await self.ask(f"/v1/jobs/{job}/scale", api.Scale(size), f"pin-{name}")
            return str(job)

        while await self._leader() is None:
            await asyncio.sleep(0.1)
        ids = await asyncio.gather(*(submit(f"job-{n}") for n in range(jobs)))
        await self.all_at(size)
        return ids

    async def stampede(self, ids: list[str]) -> None:
        await asyncio.gather(*(self.ask(f"/v1/jobs/{job}/scale", api.Scale(MOST), f"grow-{job}") for job in ids))
        await self.all_at(MOST)

    async def share(self, ids: list[str]) -> None:
        await self.all_at(MOST + 1, lambda job: job.claim is not None)
        await asyncio.sleep(SPREADING_S)

    async def all_at(self, workers: int, also: Callable[[api.JobSummary], bool] = lambda job: True) -> None:
        async with asyncio.timeout(PATIENCE_S):
            while True:
                jobs = msgspec.json.decode(await self.ask("/v1/jobs"), type=list[api.JobSummary])
                if all(job.workers >= workers and also(job) for job in jobs):
                    return
                await asyncio.sleep(2)

    async def take_over(self, pid: int) -> None:
        before, began = await self._leader(), time.monotonic()
        os.kill(pid, signal.SIGUSR1)
        async with asyncio.timeout(PATIENCE_S):
            while await self._leader() in (None, before):
                await asyncio.sleep(0.1)
        led_s = time.monotonic() - began
        await self.all_at(MOST, lambda job: job.load is not None)
        heard_s = time.monotonic() - began
        await asyncio.sleep(VERDICTS_S)
        after = await self.metrics()
        figures = {"phase": "takeover", "leads_s": round(led_s, 1), "all_jobs_heard_s": round(heard_s, 1)}
        counts = {name: int(after[f"ebbtide_{name}"]) for name in ("rollbacks", "machines_launched_total")}
        print(json.dumps(figures | counts), flush=True)

    async def _leader(self) -> object:
        try:
            return json.loads(await self.ask("/health"))["leader"]
        except aiohttp.ClientError:
            return None


async def measure(name: str, driver: Driver, ids: list[str], phase: Callable[[], Awaitable[object]]) -> None:
    """`status` is asked 20 times a second, on a timetable that does not wait for answers."""
    latencies: list[float] = []

    async def status() -> None:
        began = time.perf_counter()
        await driver.ask(f"/v1/jobs/{random.choice(ids)}")
        latencies.append(time.perf_counter() - began)

    before, began = await driver.metrics(), time.monotonic()
    async with asyncio.TaskGroup() as group:
        work = asyncio.ensure_future(phase())
        while not work.done():
            group.create_task(status())
            await asyncio.sleep(0.05)
        await work
    after, took_s = await driver.metrics(), time.monotonic() - began
    spread = [len(json.loads(await driver.ask(f"/v1/jobs/{job}"))["machines"]) for job in ids[::20]]
    rise = {name: value - before[name] for name, value in after.items()}
    figures = {
        "phase": name,
        "seconds": round(took_s, 1),
        "workers": int(after["ebbtide_workers"]),
        "claimed": int(after["ebbtide_slots_used"]),
        "machines": int(after["ebbtide_slots"]) // SLOTS,
        "machines_a_job": round(statistics.mean(spread), 1),
        "cores": round(rise["process_cpu_seconds_total"] / took_s, 3),
        "memory_mib": round(after["process_resident_memory_bytes"] / 2**20),
        "reports_per_s": round(rise["ebbtide_reports_total"] / took_s),
        "status_ms_p50": round(statistics.median(latencies) * 1e3, 1),
        "status_ms_p99": round(statistics.quantiles(latencies, n=100, method="inclusive")[98] * 1e3, 1),
        "status_ms_max": round(max(latencies) * 1e3, 1),
        "pass_ms_mean": round(rise["ebbtide_plan_seconds_sum"] / max(rise["ebbtide_plan_seconds_count"], 1) * 1e3, 1),
        "rollbacks": int(after["ebbtide_rollbacks"]),
        "errors": int(after["ebbtide_errors_total"]),
    }
    print(json.dumps(figures), flush=True)


@contextlib.asynccontextmanager
async def driving(settings: Settings, at_once: int) -> AsyncIterator[Driver]:
    """As with the real client, each request makes a connection of its own."""
    connector, headers = aiohttp.TCPConnector(limit=at_once, force_close=True), {"Authorization": f"Bearer {TOKEN}"}
    async with aiohttp.ClientSession(f"http://{settings.api}", connector=connector, headers=headers) as session:
        yield Driver(session)


def run_users(settings: Settings, act: Callable[..., Awaitable[T]], *arguments: object) -> T:
    async def users() -> T:
        async with driving(settings, JOBS) as driver:
            return await act(driver, *arguments)

    return uvloop.run(users())


async def drive(
    settings: Settings, queues: list[Any], jobs: int, share: bool, steady_s: float, to_replace: int | None
) -> None:
    # The users have a process of their own, so that the watcher never waits behind them on the clients' side.
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as users:
        apart = functools.partial(asyncio.get_running_loop().run_in_executor, users, run_users, settings)
        async with driving(settings, 0) as watcher:
            ids = await apart(Driver.start, jobs, MOST if share else USUAL)
            for queue in queues if share else ():
                queue.put(("tell", {"calibrating": False}))
            change = Driver.share if share else Driver.stampede
            await measure(change.__name__, watcher, ids, lambda: apart(change, ids))
            await measure("steady", watcher, ids, lambda: asyncio.sleep(steady_s))
            if to_replace is not None:
                await watcher.take_over(to_replace)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--times", type=float, default=1.0, help="multiplies the jobs and the machines")
    parser.add_argument("--steady", type=float, default=20.0, help="seconds")
    parser.add_argument("--takeover", action="store_true", help="at the end, a new leader starts from the records")
    parser.add_argument("--share", action="store_true", help="jobs share cores, instead of growing")
    arguments = parser.parse_args()
    raise_file_limit()
    context = multiprocessing.get_context("fork")
    queues = [context.Queue() for _ in range(min(max(1, round(arguments.times / 2)), os.cpu_count() or 1))]
    with tempfile.TemporaryDirectory() as folder:
        pool = PoolSettings(SLOTS, round(MACHINES * arguments.times), boot_s=90.0)
        # A second loopback address counts as another host, so the links use TLS.
        (settings,) = settings_for(Path(folder), 1, pool, link_host="127.0.0.2")
        processes = [context.Process(target=run_controller, args=(settings, queues))]
        crowds = [(settings, queues, index, arguments.share) for index in range(len(queues))]
        processes += [context.Process(target=run_crowd, args=crowd) for crowd in crowds]
        for process in processes:
            process.start()
        try:
            to_replace = processes[0].pid if arguments.takeover else None
            uvloop.run(
                drive(settings, queues, round(JOBS * arguments.times), arguments.share, arguments.steady, to_replace)
            )
        finally:
            for process in processes:
                process.kill()
                process.join()


if __name__ == "__main__":
    main()
