"""The load on one controller, with up to ten times the usual fleet.

One real controller process, on SQLite, serves stand-ins for agents and coordinators over real TLS sockets. 400 jobs
start at 40 workers, all ask for 120 in the same moment, and then run on: 48,000 workers on 1,000 machines.

With `--share`, the jobs start at 120 workers and are left to their policy. They all begin to share cores at once, and
are spread over more machines.
"""

import asyncio
import contextlib
import functools
import json
import multiprocessing
import os
import random
import signal
import statistics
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

from benchmarks.common import percentiles
from benchmarks.controller_scale.rig import MOST, SLOTS, USUAL, leader_figures, parse_metrics
from ebbtide.control.settings import PoolSettings, Settings
from ebbtide.control.shell.server import serve
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import api
from tests.control.crowd import EVERY_CROWD, TOKEN, Crowd, CrowdProvider, Post, settings_for

JOBS, MACHINES = 400, 1000
CORES_IN_USE = 100.0  # by a job that shares
BOOT_S = (3.0, 9.0)  # a tenth of real boots, so machines arrive ten times as fast
SAVE_EVERY = 15
TIMEOUT_S = 300.0
SPREADING_S = 60.0  # a billing period, in which the machines that sharing frees are emptied
SETTLE_S = 20.0  # by then a new leader has declared dead every machine that it is going to

T = TypeVar("T")


def poster(queues: list[Any]) -> Post:
    def post(subject: str, *call: object) -> None:
        for queue in queues if subject == EVERY_CROWD else [queues[zlib.crc32(subject.encode()) % len(queues)]]:
            queue.put(call)

    return post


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
    """An asynchronous client, since thousands of calls are under way at once."""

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
        return parse_metrics((await self.ask("/metrics")).decode())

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
        await self.all_at(MOST, lambda job: job.claim is not None)
        await asyncio.sleep(SPREADING_S)

    async def all_at(self, workers: int, also: Callable[[api.JobSummary], bool] = lambda job: True) -> None:
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                jobs = msgspec.json.decode(await self.ask("/v1/jobs"), type=list[api.JobSummary])
                if all(job.workers >= workers and also(job) for job in jobs):
                    return
                await asyncio.sleep(2)

    async def take_over(self, pid: int) -> None:
        before, began = await self._leader(), time.monotonic()
        os.kill(pid, signal.SIGUSR1)
        async with asyncio.timeout(TIMEOUT_S):
            while await self._leader() in (None, before):
                await asyncio.sleep(0.1)
        led_s = time.monotonic() - began
        await self.all_at(MOST, lambda job: job.load is not None)
        heard_s = time.monotonic() - began
        await asyncio.sleep(SETTLE_S)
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
    figures = {"phase": name} | leader_figures(before, after, took_s)
    figures |= {
        "workers": int(after["ebbtide_workers"]),
        "machines": int(after["ebbtide_slots"]) // SLOTS,
        "machines_a_job": round(statistics.mean(spread), 1),
        "status_ms": percentiles(latencies),
        "rollbacks": int(after["ebbtide_rollbacks"]),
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


def run(folder: Path, times: float, share: bool, steady_s: float, takeover: bool) -> None:
    context = multiprocessing.get_context("fork")
    queues = [context.Queue() for _ in range(min(max(1, round(times / 2)), os.cpu_count() or 1))]
    pool = PoolSettings(SLOTS, round(MACHINES * times), boot_s=90.0)
    # A second loopback address counts as another host, so the links use TLS.
    (settings,) = settings_for(folder, 1, pool, link_host="127.0.0.2")
    processes = [context.Process(target=run_controller, args=(settings, queues))]
    crowds = [(settings, queues, index, share) for index in range(len(queues))]
    processes += [context.Process(target=run_crowd, args=crowd) for crowd in crowds]
    for process in processes:
        process.start()
    try:
        to_replace = processes[0].pid if takeover else None
        uvloop.run(drive(settings, queues, round(JOBS * times), share, steady_s, to_replace))
    finally:
        for process in processes:
            process.kill()
            process.join()
