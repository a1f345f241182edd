"""The simulated cloud's service: it runs the inventory and the placement on a real clock, and instructs the hosts."""

import asyncio
import contextlib
import hashlib
import itertools
import secrets
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NoReturn

import msgspec

from ebbtide.base.history import History
from ebbtide.cloud.provider import CloudError, Instance, NoneLeftError
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.inventory import CloudMachine, Inventory
from ebbtide.cloud.simulated.placement import Placement
from ebbtide.cloud.simulated.settings import Settings
from ebbtide.cloud.spec import Wave
from ebbtide.protocol.agent_settings import Bootstrap
from ebbtide.store import disk
from ebbtide.transport.handshake import VERSION

LOCAL = "(local)"  # no host can sign up under this name
STRIKE_TIMEOUT_S = 10.0
FETCH_TIMEOUT_S = 150.0
STOP_TIMEOUT_S = 5.0
_AWAKE_EVERY_S = 1.0
_NAMED_HOSTS = 5

SendToHost = Callable[[m.ToHost], None]


class _UsedTokens:
    """An empty file for each launch token, so that a restarted cloud does not honour a token twice."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._ours: set[str] = set()

    def claim(self, deployment: str, token: str) -> None:
        """Refuses a token that an earlier run has seen. Whatever it bought died with that run."""
        name = hashlib.sha256(msgspec.json.encode((deployment, token))).hexdigest()
        if name in self._ours:
            return
        try:
            if (self._folder / name).exists():
                raise NoneLeftError(f"token {token} was used before the cloud restarted")
            disk.make_folder(self._folder)
            disk.replace(self._folder / name, b"")
        except OSError as error:
            raise NoneLeftError(f"the cloud cannot record a launch: {error}") from error
        self._ours.add(name)


class Cloud:
    """Answers the calls of clients and the reports of hosts. `server.py` connects it to HTTP."""

    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        # Ids differ from run to run, so that a controller's old records never name a restarted cloud's machine.
        prefix = f"m{secrets.token_hex(3)}"
        self._inventory = Inventory(settings.boot_s, settings.capacity, settings.seed, prefix, settings.offers)
        self._waves: set[asyncio.Task[None]] = set()
        self._used_tokens = _UsedTokens(Path(settings.directory, "receipts"))
        self._placement = Placement()
        self._boots: dict[str, m.Boot] = {}
        self._senders: dict[str, SendToHost] = {}
        self._frozen: dict[str, list[str]] = {}  # as each connected host last reported
        self._asked: dict[tuple[str, int], asyncio.Future[m.Answer]] = {}
        self._other_release: set[str] = set()  # connected hosts
        self._requests = itertools.count()
        self._origin, self._monotonic_origin = time.time(), time.monotonic()
        self._history = History("cloud", settings.history, speed=settings.speed, slots=settings.slots_per_machine)

    @property
    def now(self) -> float:
        return (time.monotonic() - self._monotonic_origin) * self.settings.speed

    @property
    def warning(self) -> str | None:
        if not (hosts := sorted(self._other_release)):
            return None
        names = ", ".join(hosts[:_NAMED_HOSTS]) + (", ..." if hosts[_NAMED_HOSTS:] else "")
        return f"these hosts run another release of Ebbtide, and get no machines: {names}"

    async def note_pauses(self) -> NoReturn:
        """Tells the audit when this process did not run, and so could not see a machine end."""
        while True:
            slept_at = time.monotonic()
            await asyncio.sleep(_AWAKE_EVERY_S)
            if (paused_s := time.monotonic() - slept_at - _AWAKE_EVERY_S) > _AWAKE_EVERY_S:
                self._history.note("was_paused", for_s=paused_s)

    def start_waves(self) -> None:
        def strike_all(wave: Wave) -> None:
            self._after(wave.every_s, lambda: strike_all(wave))
            for deployment in list(self._inventory.accounts):
                self._reclaim(deployment, wave)

        if wave := self.settings.waves:
            self._after(wave.every_s / 2, lambda: strike_all(wave))

    def _reclaim(self, deployment: str, wave: Wave) -> bool:
        async def take_back(machine: str) -> None:
            if wave.warning_s:
                await self.strike(deployment, m.Warn(machine))
                await asyncio.sleep(wave.warning_s / self.settings.speed)
            await self.strike(deployment, m.Preempt(machine, wave.notice_s))

        struck = self._inventory.reclaim(self.now, deployment, wave)
        self._waves = {task for task in self._waves if not task.done()}
        self._waves.update(asyncio.create_task(take_back(machine.id)) for machine in struck)
        return bool(struck)

    def _after(self, delay_s: float, action: Callable[[], None]) -> None:
        asyncio.get_running_loop().call_later(delay_s / self.settings.speed, action)

    # What clients ask.

    def launch(self, deployment: str, call: m.Launch) -> list[Instance]:
        asked = {"deployment": deployment, "token": call.token, "count": call.count}
        try:
            self._used_tokens.claim(deployment, call.token)
            machines, fresh = self._inventory.launch(
                self.now, deployment, call.token, call.count, self._placement.ceiling()
            )
        except CloudError as error:
            self._history.note("launch", **asked, machines=[], refused=str(error))
            if isinstance(error, NoneLeftError) and self.warning:
                raise NoneLeftError(f"{error}; {self.warning}") from None
            raise
        self._history.note("launch", **asked, machines=[machine.id for machine in machines], repeat=not fresh)
        if fresh:
            self._placement.pass_over(call.last)
            for machine in machines:
                self._request(machine, call.bootstrap)
        return [self._instance(machine, machine.up_s is not None) for machine in machines]

    def _request(self, machine: CloudMachine, bootstrap: Bootstrap) -> None:
        fails = machine.boots_s is None
        self._history.note(
            "requested", machine=machine.id, deployment=machine.deployment, token=machine.token, fails=fails
        )

        def booted() -> None:
            if machine.ended_s is None:
                # The agent works out its machine's age by the wall clock, which may have stepped since `_origin`.
                launched_at = time.time() - (self.now - machine.requested_s) / self.settings.speed
                slots = machine.offer.slots or self.settings.slots_per_machine
                self._boots[machine.id] = m.Boot(machine.id, slots, launched_at, bootstrap)
                self._placement.boot(machine.id)
                self._send_wanted(())

        if machine.boots_s is not None:
            self._after(machine.boots_s - machine.requested_s, booted)

    def instances(self, deployment: str) -> list[Instance]:
        return [self._instance(machine, up) for machine, up in self._inventory.listing(self.now, deployment)]

    def frozen(self, deployment: str) -> list[str]:
        return [machine.id for machine in self._inventory.running(deployment, itertools.chain(*self._frozen.values()))]

    def _instance(self, machine: CloudMachine, up: bool) -> Instance:
        return Instance(machine.id, machine.token, self._launched_at(machine), up)

    def _launched_at(self, machine: CloudMachine) -> float:
        return self._origin + machine.requested_s / self.settings.speed

    def terminate(self, deployment: str, call: m.Terminate) -> None:
        self._history.note("terminate", deployment=deployment, machines=call.ids)
        self._end({machine.id: "terminated" for machine in self._inventory.running(deployment, call.ids)})

    def loses_reply(self, deployment: str) -> bool:
        lost = self._inventory.loses_reply(deployment)
        if lost:
            self._history.note("reply_lost", deployment=deployment)
        return lost

    def set_terms(self, terms: m.Terms) -> m.Status:
        self._history.note("terms", **msgspec.structs.asdict(terms))
        self._inventory.set_terms(self.now, terms.boot_s, terms.capacity, terms.seed)
        return self.status()

    def status(self) -> m.Status:
        now, settings = self.now, self.settings
        hosts = [
            m.HostView(name, host.room, len(host.wanted), host.connected)
            for name, host in self._placement.hosts.items()
            if name != LOCAL
        ]
        capacity = min(self._inventory.capacity(now), self._placement.ceiling())
        return m.Status(
            now,
            self._origin,
            settings.speed,
            settings.slots_per_machine,
            capacity,
            self._inventory.held,
            hosts,
            self.warning,
        )

    def statement(self, deployment: str) -> m.Statement:
        account = self._inventory.accounts[deployment]
        return m.Statement(
            self.now, self._inventory.statement(deployment), account.boots_to_fail, account.replies_to_lose
        )

    async def strike(self, deployment: str, fault: m.Fault) -> bool:
        self._history.note("fault", deployment=deployment, **msgspec.to_builtins(fault))
        match fault:
            case m.FailBoot():
                self._inventory.accounts[deployment].boots_to_fail += fault.count
            case m.LoseReply():
                self._inventory.accounts[deployment].replies_to_lose += fault.count
            case m.SetCapacity():
                self._inventory.set_capacity(self.now, fault.machines)
            case m.Reclaim():
                return self._reclaim(deployment, fault.wave)
            case _:
                return await self._strike_machine(deployment, fault)
        return True

    async def _strike_machine(self, deployment: str, fault: m.MachineFault) -> bool:
        if not self._inventory.running(deployment, [fault.machine]):
            return False
        host = self._placement.homes.get(fault.machine)
        if isinstance(fault, m.Preempt):
            self._after(fault.notice_s, lambda: self._end({fault.machine: "preempted"}))
        if host is None:
            # It is still booting, so there is no process to strike.
            if isinstance(fault, m.KillMachine):
                self._end({fault.machine: "killed"})
            return isinstance(fault, m.KillMachine | m.Preempt)
        answer = await self._ask(host, m.Strike(next(self._requests), fault, self.settings.speed), STRIKE_TIMEOUT_S)
        return answer.done

    async def fetch_history(self, host: str, offset: int) -> m.Answer:
        return await self._ask(host, m.Fetch(next(self._requests), offset), FETCH_TIMEOUT_S)

    async def _ask(self, host: str, question: m.Strike | m.Fetch, timeout_s: float) -> m.Answer:
        if host in self._senders:
            answer = self._asked[host, question.request] = asyncio.Future[m.Answer]()
            try:
                self._senders[host](question)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(timeout_s):
                        return await answer
            finally:
                del self._asked[host, question.request]
        return m.Answer(question.request, done=False)

    async def stop(self) -> None:
        """End every machine, and give the hosts a moment to say that they are gone."""
        self._inventory.set_terms(self.now, self.settings.boot_s, [(0, 0)], 0)
        self._end(dict.fromkeys(self._inventory.machines, "the cloud stopped"))
        deadline = time.monotonic() + STOP_TIMEOUT_S
        hosts = self._placement.hosts.values()
        while any(host.connected and host.ending for host in hosts) and time.monotonic() < deadline:
            await asyncio.sleep(0.02)

    # What hosts say.

    def sign_up(self, name: str, incarnation: str, room: int, send: SendToHost, link_version: int = VERSION) -> None:
        """A host of another release gets no machines, since no controller would let their agents in."""
        self._other_release.discard(name)
        if link_version != VERSION:
            self._other_release.add(name)
            room = 0
        self._history.note("host_joined", host=name, incarnation=incarnation, room=room)
        self._senders[name] = send
        self._end(dict.fromkeys(self._placement.sign_up(name, incarnation, room), "its host restarted"), also={name})

    def disconnect(self, name: str) -> None:
        self._history.note("host_left", host=name)
        del self._senders[name]
        self._other_release.discard(name)
        self._frozen.pop(name, None)
        self._placement.disconnect(name)

    def on_host_message(self, name: str, message: m.FromHost) -> None:
        if isinstance(message, m.Answer):
            answer = self._asked.get((name, message.request))
            if answer and not answer.done():
                answer.set_result(message)
            return
        wanted = self._placement.hosts[name].wanted
        self._frozen[name] = sorted(wanted.intersection(message.frozen))
        for id in wanted.intersection(message.up):
            if self._inventory.come_up(self.now, id):
                self._history.note("up", machine=id, host=name)
        self._placement.on_report(name, set(message.present))
        self._end({id: why for id, why in message.ended.items() if id in wanted})

    def _end(self, reasons: dict[str, str], also: Iterable[str] = ()) -> None:
        hosts = set(also)
        for id, why in reasons.items():
            if self._inventory.end(self.now, id, why):
                self._history.note("ended", machine=id, why=why, minutes=self._inventory.machines[id].minutes(self.now))
                self._boots.pop(id, None)
                if host := self._placement.end(id):
                    hosts.add(host)
        self._send_wanted(hosts)

    def _send_wanted(self, hosts: Iterable[str]) -> None:
        for name in self._placement.assign().union(hosts):
            if name in self._senders:
                self._senders[name](m.Wanted([self._boots[id] for id in sorted(self._placement.hosts[name].wanted)]))
