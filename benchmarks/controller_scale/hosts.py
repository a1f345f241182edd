"""Hosts of the simulated cloud whose machines are stand-ins, and what those machines observe."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec
import uvloop
from msgspec import Struct

from benchmarks.controller_scale.rig import SLOTS, child_process, machineless_cluster
from ebbtide.base.job_ids import plain_id
from ebbtide.base.linux import raise_file_limit
from ebbtide.cloud.provider import Instance
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.client import open_session
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.cluster import Cluster
from ebbtide.transport.handshake import VERSION
from tests.control.crowd import Crowd

LOOK_EVERY_S = 0.25
SAVE_EVERY = 10
MACHINES_A_HOST = 100  # the cloud restates all of a host's machines whenever one boots


class Observations(Struct):
    """What the stand-in machines and coordinators saw, as opposed to what the controller says. Times are Unix times."""

    sizes: dict[str, list[int]] = {}  # each job's, in order
    terms: dict[str, int] = {}  # the highest that had a coordinator
    outages: dict[str, list[list[float]]] = {}  # from when until when a job lacked a member or its coordinator
    resized_at: dict[str, float] = {}  # when a job first ran at a second size
    claimed_at: dict[str, float] = {}  # when a machine first had orders
    overfull: set[str] = set()  # machines that were ordered to run more whole-core workers than they have cores

    def record(self, crowd: Crowd) -> None:
        now, tasks = time.time(), set[tuple[str, int]]()
        for machine, agent in crowd.agents.items():
            tasks.update(agent.tasks)
            if agent.claimed:
                self.claimed_at.setdefault(machine, now)
            if not crowd.traits and sum(order.role == "worker" for order in agent.tasks.values()) > agent.slots:
                self.overfull.add(machine)
        whole = set()
        for (full_id, task), coordinator in crowd.coordinators.items():
            job = plain_id(full_id)
            self.terms[job] = max(self.terms.get(job, 0), coordinator.order.term)
            if coordinator.in_charge and coordinator.members:
                sizes = self.sizes.setdefault(job, [])
                if sizes[-1:] != [len(coordinator.members)]:
                    sizes.append(len(coordinator.members))
                if len(sizes) > 1:
                    self.resized_at.setdefault(job, now)
                if not coordinator.broken and all((full_id, n) in tasks for n in (task, *coordinator.members)):
                    whole.add(job)
        for job in self.sizes:
            outages = self.outages.setdefault(job, [])
            was_out = bool(outages) and outages[-1][1] == math.inf
            if was_out and job in whole:
                outages[-1][1] = now
            elif not was_out and job not in whole:
                outages.append([now, math.inf])


@contextlib.contextmanager
def stand_in_cluster(
    folder: Path, cap: int, speed: float, slots: int = SLOTS
) -> Iterator[tuple[Cluster, Callable[..., Observations]]]:
    """A replicated cluster whose machines are stand-ins, and the `fetch` of their host."""
    with (
        machineless_cluster(folder, cap, speed, slots) as (cluster, cloud, controllers),
        child_process(run_host, cloud, controllers, slots, 2 * cap) as fetch_observed,
    ):
        yield cluster, fetch_observed


def run_host(cloud: SimulatedSpec, controllers: list[str], slots: int, room: int, pipe: Connection) -> None:
    """Answers each message on `pipe` with its `Observations`. A message may hold traits for `Crowd.tell`."""

    async def host() -> None:
        crowd, observed = Crowd(controllers, slots, save_every=SAVE_EVERY), Observations()
        async with asyncio.TaskGroup() as group:
            for number in range(math.ceil(room / MACHINES_A_HOST)):
                group.create_task(follow(cloud, f"stand-ins-{number}", crowd))
            while True:
                await asyncio.sleep(LOOK_EVERY_S)
                observed.record(crowd)
                if pipe.poll():
                    crowd.tell(pipe.recv() or {})
                    pipe.send(observed)

    raise_file_limit()
    uvloop.run(host())


async def follow(cloud: SimulatedSpec, name: str, crowd: Crowd) -> None:
    """Runs the machines that the cloud wants on one host. The only fault that it expects is `KillMachine`."""
    running, killed = set[str](), dict[str, str]()
    async with open_session(cloud) as session, session.ws_connect("/link") as link:
        await link.send_bytes(msgspec.msgpack.encode(m.SignUp(name, "only", MACHINES_A_HOST, VERSION)))
        async for frame in link:
            match msgspec.msgpack.decode(frame.data, type=m.Wanted | m.Strike):
                case m.Strike(request, fault):
                    killed[fault.machine] = "killed"
                    await link.send_bytes(msgspec.msgpack.encode(m.Answer(request, True)))
                case m.Wanted(machines):
                    wanted = {boot.id: boot for boot in machines}
            alive = wanted.keys() - killed.keys()
            for id in running - alive:
                crowd.stop(id)
            for id in alive - running:
                identity = wanted[id].bootstrap.identity
                crowd.boot(Instance(id, identity.name.removeprefix("launch-"), wanted[id].launched_at), identity, 0.0)
            running, ended = alive, {id: why for id, why in killed.items() if id in wanted}
            await link.send_bytes(msgspec.msgpack.encode(m.Running(list(alive), list(alive), ended)))
