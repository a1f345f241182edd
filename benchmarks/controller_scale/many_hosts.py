"""Stand-in machines in several processes, for a fleet that one process cannot play."""

import asyncio
import contextlib
import gc
import math
import multiprocessing
import random
import threading
import time
from collections.abc import Iterator, Sequence
from typing import Any

import uvloop

from benchmarks.controller_scale.hosts import LOOK_EVERY_S, MACHINES_A_HOST, SAVE_EVERY, follow
from benchmarks.controller_scale.load import poster
from ebbtide.base.job_ids import plain_id
from ebbtide.cloud.provider import Instance
from ebbtide.cloud.spec import SimulatedSpec
from tests.control.crowd import Crowd

PROCESSES = 4


class Hosts:
    """Passes each call to the process that plays its machine or job."""

    def __init__(self, context: Any) -> None:
        self.queues = [context.Queue() for _ in range(PROCESSES)]
        self.beginnings, self.answers = context.Queue(), context.Queue()
        self._began_at: dict[str, float] = {}

    def boot(self, instance: Instance, *more: object) -> None:
        poster(self.queues)(instance.id, "boot", instance, *more)

    def stop(self, machine: str) -> None:
        poster(self.queues)(machine, "stop", machine)

    def tell(self, traits: dict[str, object]) -> None:
        self._call_all("tell", traits)

    def give_notice(self, machines: set[str]) -> None:
        self._call_all("give_notice", set(machines))

    def jobs_on(self, machines: set[str]) -> set[str]:
        self._call_all("say_jobs_on", machines)
        return set().union(*(self.answers.get() for _ in self.queues))

    def begun_since(self, since: float) -> dict[str, float]:
        """When each job's newest attempt began to iterate, if that was after `since`."""
        while not self.beginnings.empty():
            job, self._began_at[job] = self.beginnings.get()
        return {job: at for job, at in self._began_at.items() if at > since}

    def _call_all(self, *call: object) -> None:
        for queue in self.queues:
            queue.put(call)


class _Part(Crowd):
    hosts: Hosts

    def give_notice(self, machines: set[str]) -> None:
        for machine in machines & self.agents.keys():
            self.agents[machine].preempted = True

    def say_jobs_on(self, machines: set[str]) -> None:
        agents = (self.agents[machine] for machine in machines & self.agents.keys())
        self.hosts.answers.put({plain_id(job) for agent in agents for job, _ in agent.tasks})


def _run_part(hosts: Hosts, index: int, controllers: list[str], slots: int, use: Sequence[float]) -> None:
    async def play() -> None:
        crowd, loop = _Part(controllers, slots, poster(hosts.queues), SAVE_EVERY), asyncio.get_running_loop()
        crowd.hosts, begun = hosts, set()
        crowd.tell({"calibrating": True})

        def relay() -> None:
            for method, *arguments in iter(hosts.queues[index].get, None):
                loop.call_soon_threadsafe(getattr(crowd, method), *arguments)

        threading.Thread(target=relay, daemon=True).start()
        while True:
            await asyncio.sleep(LOOK_EVERY_S)
            for (job, _), coordinator in crowd.coordinators.items():
                if coordinator.directive and coordinator.cores is None:
                    coordinator.cores = random.Random(job).uniform(*use) * coordinator.directive.limits.workers
                if coordinator.members and (job, coordinator.order.term) not in begun:
                    begun.add((job, coordinator.order.term))
                    hosts.beginnings.put((plain_id(job), time.time()))

    gc.set_threshold(50_000, 20, 1000)  # a long collection would silence hundreds of machines at once
    uvloop.run(play())


def _run_follower(hosts: Hosts, cloud: SimulatedSpec, room: int) -> None:
    async def follow_all() -> None:
        names = (f"stand-ins-{number}" for number in range(math.ceil(room / MACHINES_A_HOST)))
        await asyncio.gather(*(follow(cloud, name, hosts) for name in names))

    uvloop.run(follow_all())


@contextlib.contextmanager
def many_hosts(
    cloud: SimulatedSpec, controllers: list[str], slots: int, room: int, use: Sequence[float]
) -> Iterator[Hosts]:
    """Each job computes on a part of its fixed size, which is drawn from the range `use`."""
    context = multiprocessing.get_context("spawn")
    hosts = Hosts(context)
    processes = [context.Process(target=_run_part, args=(hosts, n, controllers, slots, use)) for n in range(PROCESSES)]
    processes.append(context.Process(target=_run_follower, args=(hosts, cloud, room)))
    for process in processes:
        process.start()
    try:
        yield hosts
    finally:
        for process in processes:
            process.kill()
            process.join()
