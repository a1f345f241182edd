"""The stand-ins on real sockets, for the shell's tests and the controller's benchmark."""

import asyncio
import random
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from ebbtide.cloud.provider import Instance
from ebbtide.cloud.spec import SimulatedSpec
from ebbtide.control.settings import PoolSettings, Settings
from ebbtide.protocol.agent_settings import Bootstrap
from ebbtide.protocol.control import HEARTBEAT_S, Directive, Orders, TaskOrder
from ebbtide.store import marks, sqlite
from ebbtide.store.blobs import DirectorySpec
from ebbtide.transport.authority import Authority
from ebbtide.transport.identity import Identity
from ebbtide.transport.network import Network
from ebbtide.transport.sockets import address_of, listen
from ebbtide.transport.uplink import Uplink
from tests.control.standins import StandInAgent, StandInCloud, StandInCoordinator

TOKEN = "a-token"

Post = Callable[..., None]  # (subject, method, *arguments): calls a method of the crowd that hosts the subject
EVERY_CROWD = ""  # as a subject

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Orders | Directive).decode


def settings_for(folder: Path, count: int, pool: PoolSettings, link_host: str = "127.0.0.1") -> list[Settings]:
    """For `count` controllers on one SQLite store. The provider is a placeholder: pass `serve` a `CrowdProvider`."""
    (folder / "authority").write_bytes(Authority.create().dump())
    marks.mark_regardless(DirectorySpec(str(folder / "blobs")), "test")
    sockets = [listen(host) for _ in range(count) for host in ("127.0.0.1", link_host)]
    addresses = [address_of(socket) for socket in sockets]
    for socket in sockets:
        socket.close()
    return [
        Settings(
            name=f"controller-{n}",
            deployment="test",
            api=addresses[2 * n],
            link=addresses[2 * n + 1],
            controllers=addresses[1::2],
            authority=str(folder / "authority"),
            token=TOKEN,
            records=sqlite.create(folder / "records"),
            blobs=DirectorySpec(str(folder / "blobs")),
            provider=SimulatedSpec("", ""),
            pool=pool,
        )
        for n in range(count)
    ]


class CrowdProvider:
    def __init__(self, post: Post, boot_s: tuple[float, float]) -> None:
        self.cloud = StandInCloud()
        self.hangs = False
        self._post, self._boot_s = post, boot_s

    async def launch(self, token: str, count: int, bootstrap: Bootstrap) -> list[Instance]:
        await self._answer()
        repeated = token in self.cloud.by_token
        instances = self.cloud.launch(time.time(), token, count)
        for instance in [] if repeated else instances:
            asyncio.get_running_loop().call_later(random.uniform(*self._boot_s), self._boot, instance, bootstrap)
        return instances

    async def instances(self) -> list[Instance]:
        await self._answer()
        return list(self.cloud.live.values())

    async def terminate(self, ids: Sequence[str]) -> None:
        await self._answer()
        self.cloud.terminate(time.time(), ids)
        for machine in ids:
            self._post(machine, "stop", machine)

    async def ended_ago_s(self, ids: Sequence[str]) -> dict[str, float]:
        await self._answer()
        return {id: time.time() - self.cloud.ended_at[id] for id in ids if id in self.cloud.ended_at}

    async def why_ended(self, ids: Sequence[str]) -> dict[str, str]:
        return {}

    async def now(self) -> float:
        await self._answer()
        return time.time()

    async def close(self) -> None:
        pass

    def _boot(self, instance: Instance, bootstrap: Bootstrap) -> None:
        """Not at the launch: posting thousands at once would hold up the controller, whose process this shares."""
        if instance.id in self.cloud.live:
            self._post(instance.id, "boot", instance, bootstrap.identity, 0.0)

    async def _answer(self) -> None:
        while self.hangs:
            await asyncio.sleep(0.05)


class _Caller:
    """Reports on every change and every heartbeat."""

    def __init__(
        self, controllers: list[str], identity: Identity, hear: Callable[..., bool], report: Callable[[], object]
    ) -> None:
        self._hear, self._report = hear, report
        self._uplink = Uplink(controllers, identity, Network(), "", self._receive, self.send)
        self._timer = asyncio.get_running_loop().call_later(random.uniform(0, HEARTBEAT_S), self._heartbeat)

    def send(self) -> None:
        self._uplink.send(_encode(self._report()))

    def close(self) -> None:
        self._timer.cancel()
        self._uplink.close()

    def _receive(self, frame: bytes) -> None:
        message = _decode(frame)
        self._uplink.report_every = message.report_every
        if self._hear(message):
            self.send()

    def _heartbeat(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(HEARTBEAT_S * self._uplink.report_every, self._heartbeat)
        self.send()


class Crowd:
    def __init__(self, controllers: list[str], slots: int, post: Post | None = None, save_every: int = 5) -> None:
        self.post: Post = post or (lambda _, method, *arguments: getattr(self, method)(*arguments))
        self.agents: dict[str, StandInAgent] = {}
        self.coordinators: dict[tuple[str, int], StandInCoordinator] = {}
        self.traits: dict[str, object] = {}  # attributes that every coordinator is given
        self._uses: dict[str, float] = {}  # of all crowds' jobs that share
        self._slowdowns: dict[str, dict[str, float]] = defaultdict(dict)  # of its own jobs, by machine
        self._slowing: dict[str, dict[str, float]] = {}  # what each of its machines has last posted, by job
        self._controllers, self._slots, self._save_every = controllers, slots, save_every
        self._callers: dict[object, _Caller | asyncio.TimerHandle] = {}

    def tell(self, traits: dict[str, object]) -> None:
        self.traits |= traits

    def note_use(self, job: str, use: float | None) -> None:
        if use is None:
            self._uses.pop(job, None)
        else:
            self._uses[job] = use

    def note_slowdown(self, job: str, machine: str, slowdown: float) -> None:
        self._slowdowns[job][machine] = slowdown

    def boot(self, instance: Instance, identity: Identity, boot_s: float) -> None:
        self._callers[instance.id] = asyncio.get_running_loop().call_later(boot_s, self._enlist, instance, identity)

    def coordinate(self, order: TaskOrder, identity: Identity) -> None:
        key = order.job, order.task
        coordinator = self.coordinators[key] = StandInCoordinator(order, self.coordinators, self._save_every)
        coordinator.slowdowns = self._slowdowns[order.job]

        def hear(directive: Directive) -> bool:
            vars(coordinator).update(self.traits)
            coordinator.obey(time.time(), directive)
            return coordinator.changed

        def report() -> object:
            coordinator.advance(time.time())
            if coordinator.in_charge and coordinator.use != self._uses.get(order.job):
                self.post(EVERY_CROWD, "note_use", order.job, coordinator.use)
            return coordinator.report(time.time())

        self._callers[key] = _Caller(self._controllers, identity, hear, report)

    def stop(self, key: str | tuple[str, int]) -> None:
        gone = (self.agents if isinstance(key, str) else self.coordinators).pop(key, None)
        if isinstance(key, str):
            self._post_slowdowns(key, {})
        for task, order in gone.tasks.items() if isinstance(gone, StandInAgent) else ():
            if order.role == "coordinator":
                self.post(order.job, "stop", task)
        caller = self._callers.pop(key, None)
        if caller is not None:
            caller.close() if isinstance(caller, _Caller) else caller.cancel()

    def close(self) -> None:
        for key in list(self._callers):
            self.stop(key)

    def _enlist(self, instance: Instance, identity: Identity) -> None:
        agent = self.agents[instance.id] = StandInAgent(instance.id, instance.token, self._slots)
        identities: dict[str, Identity] = {}

        def hear(orders: Orders) -> bool:
            before = agent.tasks
            identities.update((job, launch_spec.identity) for job, launch_spec in orders.launch_specs.items())
            for order in agent.obey(orders):
                if order.role == "coordinator":
                    self.post(order.job, "coordinate", order, identities[order.job])
            for key in before.keys() - agent.tasks.keys() if agent.changed else ():
                if before[key].role == "coordinator":
                    self.post(key[0], "stop", key)
            return agent.changed

        def report() -> object:
            self._post_slowdowns(instance.id, agent.measure(time.time(), self._uses))
            return agent.report()

        self._callers[instance.id] = _Caller(self._controllers, identity, hear, report)

    def _post_slowdowns(self, machine: str, slowdowns: dict[str, float]) -> None:
        before, self._slowing[machine] = self._slowing.get(machine, {}), slowdowns
        for job in before.keys() | slowdowns.keys():
            if before.get(job, 1.0) != slowdowns.get(job, 1.0):
                self.post(job, "note_slowdown", job, machine, slowdowns.get(job, 1.0))
