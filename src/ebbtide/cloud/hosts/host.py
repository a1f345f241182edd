"""The service on each host, which `ebbtide join` runs. It starts an agent when claimed, and ends it when released.

It keeps nothing on disk that it needs again. Its machine runs on while no roster can be reached, and ends with it.
"""

import asyncio
import contextlib
import fcntl
import itertools
import logging
import os
import random
import secrets
import time
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import msgspec

from ebbtide.base.history import History
from ebbtide.base.mounts import network_file_system
from ebbtide.base.service import ServiceError
from ebbtide.cloud.agent_process import AgentProcess, Site
from ebbtide.cloud.hosts import messages as m
from ebbtide.cloud.hosts import survey
from ebbtide.cloud.hosts.provider import open_session
from ebbtide.protocol.agent_settings import USUAL_NOTICE_S, Settings
from ebbtide.transport.sockets import is_loopback

REDIAL_S = 1.5  # at the most, which a new roster waits out
NAME_TAKEN_S = 2 * m.SILENT_S  # a host that has restarted has its name back sooner
MACHINES_REMEMBERED = 3
GOODBYE_S = 1.0

log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Terms:
    """How the host's owner offers it."""

    name: str
    address: str | None = None  # on which its machines listen; by default, the one from which it reaches a roster
    dedicated: bool = False
    notice_s: float = USUAL_NOTICE_S  # from the request to leave until the host may be killed
    join_file: str | None = None  # which ordinary users' jobs must not read


@dataclass
class _Held:
    """A machine of this host, from its claim on."""

    start: m.Start
    process: AgentProcess
    claimed_at: float = field(default_factory=time.monotonic)
    ended_at: float | None = None
    why_ended: str = ""

    def describe(self) -> m.Machine:
        start, process, now = self.start, self.process, time.monotonic()
        ago_s = None if self.ended_at is None else now - self.ended_at
        facts = process.enlisted, process.frozen and ago_s is None, ago_s, self.why_ended
        return m.Machine(start.machine, start.deployment, start.token, now - self.claimed_at, *facts)


@dataclass(eq=False)
class _Link:
    """The state of the connection to one roster."""

    has_news: asyncio.Event = field(default_factory=asyncio.Event)
    answers: int = 0
    refused_since: float = 0.0  # this and the next span an unbroken run of `NameTaken`
    refused_at: float = 0.0


class Host:
    """Reports to every roster, and carries out the orders of any."""

    def __init__(self, invitation: m.Invitation, terms: Terms, traits: m.Traits, site: Site) -> None:
        self.is_leaving = False
        self._invitation, self._terms, self._traits, self._site = invitation, terms, traits, site
        self._addresses: dict[str, str] = {}  # this host's own, on its way to each roster
        self._incarnation, self._serials = secrets.token_hex(8), itertools.count()
        self._offer = self._draw_id()
        self._lack = survey.missing_folder(invitation.folders)
        self._machines: deque[_Held] = deque(maxlen=MACHINES_REMEMBERED)
        self._running: _Held | None = None
        self._links: set[_Link] = set()
        self._tasks = asyncio.TaskGroup()
        self._has_left = asyncio.Event()
        try:
            self._history = History("host", invitation.history, host=terms.name)
        except OSError as error:
            raise ServiceError(f"cannot write the cluster's `history`, {invitation.history}: {error}") from None

    async def run(self) -> None:
        """Returns once the host has left."""
        async with open_session(self._invitation.token, self._invitation.ca_pem) as session, self._tasks as tasks:
            links = [tasks.create_task(self._keep_link(session, roster)) for roster in self._invitation.addresses]
            watching = tasks.create_task(self._watch_folders())
            await self._has_left.wait()
            await asyncio.wait(links, timeout=GOODBYE_S)
            for task in (*links, watching):
                task.cancel()
        self._history.close()

    def leave(self, at_once: bool = False) -> None:
        """Takes no more work. The machine gets a notice, as of a preemption, so its jobs move away or else save."""
        if self._running and at_once:
            self._running.process.cut_power("its host was stopped")
        elif self._running and not self.is_leaving:
            log.info("leaving once the jobs have moved off this host; another Ctrl-C, or SIGKILL, rolls them back")
        self.is_leaving = True
        self._changed()

    def _changed(self) -> None:
        if self.is_leaving and self._running is None:
            self._has_left.set()
        elif self.is_leaving and self._running:
            self._pass_on_notice(self._running.process)
        for link in self._links:
            link.has_news.set()

    def _pass_on_notice(self, process: AgentProcess) -> None:
        if not process.enlisted:  # it has been given no work
            return process.cut_power("its host was stopped")
        try:
            process.give_notice(self._terms.notice_s)
        except OSError as error:
            log.error("cannot tell the agent to drain: %s. Run `ebbtide cordon %s`", error, self._terms.name)

    def _draw_id(self) -> str:
        return m.machine_id(self._terms.name, secrets.token_hex(4))

    @property
    def _address(self) -> str:
        return self._terms.address or min(self._addresses.values(), key=is_loopback, default="")

    @property
    def _obstacle(self) -> str:
        if self._invitation.ca_pem and not self._terms.address and is_loopback(self._address):
            return "it reaches the cluster over loopback, which other hosts cannot; give `ebbtide join` an --address"
        return self._lack

    def _report(self, link: _Link) -> m.Report:
        return m.Report(
            name=self._terms.name,
            incarnation=self._incarnation,
            serial=next(self._serials),
            traits=self._traits,
            address=self._address,
            offer=self._offer if self._is_free else None,
            machines=[machine.describe() for machine in self._machines],
            leaving=self.is_leaving,
            obstacle=self._obstacle,
            answers=link.answers,
        )

    @property
    def _is_free(self) -> bool:
        return not (self._running or self.is_leaving or self._obstacle)

    def _carry_out(self, order: m.Order) -> None:
        held = self._running
        if isinstance(order, m.Start) and self._is_free and order.machine == self._offer:
            self._offer = self._draw_id()
            self._running = held = _Held(order, AgentProcess(self._site, self._agent_settings(order)))
            self._machines.append(held)
            self._tasks.create_task(self._run_machine(held))
        elif held and order == m.End(held.start.machine, held.start.deployment):
            held.process.cut_power("it was released")
            held.ended_at, held.why_ended = held.ended_at or time.monotonic(), "it was released"
        self._changed()

    def _agent_settings(self, start: m.Start) -> Settings:
        return Settings(
            machine=start.machine,
            host=self._address,
            slots=self._traits.slots,
            directory=self._site.disk_of(start.machine),
            bootstrap=start.bootstrap,
            memory_bytes=self._traits.memory_bytes,
            cpus=survey.own_cpus(self._traits.slots, self._terms.dedicated),
            history=self._invitation.history,
            hidden=[self._terms.join_file] if self._terms.join_file else [],
        )

    async def _run_machine(self, held: _Held) -> None:
        log.info("claimed, as machine %s", held.start.machine)
        noting = self._tasks.create_task(self._keep_noting(held.start.machine))
        held.why_ended = await held.process.run(self._changed)
        noting.cancel()
        log.info("machine %s has ended: %s", held.start.machine, held.why_ended)
        held.ended_at, self._running = held.ended_at or time.monotonic(), None
        self._changed()

    async def _keep_noting(self, machine: str) -> None:
        """No cloud bills the machine, so these lines tell the audit how long it ran, even if the host is killed."""
        while True:
            self._history.note("holding", machine=machine)
            await asyncio.sleep(m.REPORT_EVERY_S)

    async def _watch_folders(self) -> None:
        while True:
            await asyncio.sleep(m.REPORT_EVERY_S)
            missing = await asyncio.to_thread(survey.missing_folder, self._invitation.folders)  # NFS may hang
            if missing != self._lack:
                log.warning("%s", f"this host takes no work, since {missing}" if missing else "its folders are there")
                self._lack = missing

    async def _keep_link(self, session: aiohttp.ClientSession, roster: str) -> None:
        logged: type[Exception] | None = None  # a lasting error is logged once
        while not self._has_left.is_set():
            try:
                async with session.ws_connect(f"{roster}/join/link", heartbeat=m.SILENT_S) as socket:
                    log.info("joined %s as %s", roster, self._terms.name)
                    logged = None
                    await self._serve(socket, roster)
            except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
                if logged is not type(error):
                    log.warning("cannot reach %s, and will keep trying: %s", roster, str(error) or "timed out")
                logged = type(error)
            if not self._has_left.is_set():
                await asyncio.sleep(REDIAL_S * random.uniform(0.2, 1.0))  # or all hosts would dial at once

    async def _serve(self, socket: aiohttp.ClientWebSocketResponse, roster: str) -> None:
        if (own := socket.get_extra_info("sockname")) is None:
            return  # it has closed already
        self._addresses[roster], link = own[0], _Link()
        self._links.add(link)
        reporting = self._tasks.create_task(self._keep_reporting(socket, link))
        try:
            async for frame in socket:
                if frame.type is not aiohttp.WSMsgType.BINARY:
                    break
                match msgspec.json.decode(frame.data, type=m.Numbered | m.NameTaken):
                    case m.Numbered(number, order):
                        link.answers = number
                        self._carry_out(order)
                    case m.NameTaken():
                        self._refused(link)
        finally:
            reporting.cancel()
            self._links.remove(link)

    async def _keep_reporting(self, socket: aiohttp.ClientWebSocketResponse, link: _Link) -> None:
        with contextlib.suppress(ConnectionError):
            is_last = False
            while not is_last:
                link.has_news.clear()
                is_last = self._has_left.is_set()
                await socket.send_bytes(msgspec.json.encode(self._report(link)))
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(0 if is_last else m.REPORT_EVERY_S):
                        await link.has_news.wait()
        await socket.close()

    def _refused(self, link: _Link) -> None:
        now = time.monotonic()
        if now - link.refused_at > m.SILENT_S:
            link.refused_since = now
        link.refused_at = now
        if now - link.refused_since > NAME_TAKEN_S and not self._running:
            raise ServiceError(f"another host has joined as {self._terms.name}; give this one its own --name")


@contextlib.contextmanager
def open_site(scratch: Path, name: str) -> Iterator[Site]:
    """The host's own folder in `scratch`, which other hosts and other users may share."""
    folder = scratch / f"ebbtide-{os.getuid()}-{name}"
    if kind := network_file_system(folder):
        log.warning("%s is on %s, which slows jobs; name a local disk with --scratch", scratch, kind)
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if folder.lstat().st_uid != os.getuid():
        raise ServiceError(f"{folder} belongs to another user; remove it, or name another folder with --scratch")
    with contextlib.ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(folder, os.O_RDONLY))
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)  # systemd-tmpfiles passes over a locked folder too
        except BlockingIOError:
            raise ServiceError(f"this host has already joined as {name}; stop that, or give another --name") from None
        yield stack.enter_context(contextlib.closing(Site(folder)))


async def fetch_outline(invitation: m.Invitation, name: str) -> m.Outline | None:
    """None if no roster can be reached. Raises `ServiceError` if the ones that answer belong to another cluster."""

    async def ask(roster: str) -> m.Outline | Exception:
        try:
            async with session.get(f"{roster}/join/outline", params={"name": name}, raise_for_status=True) as reply:
                return msgspec.json.decode(await reply.read(), type=m.Outline)
        except (aiohttp.ClientResponseError, aiohttp.ClientSSLError, msgspec.DecodeError) as error:
            return ServiceError(f"{roster} is not the cluster that wrote this join.json; copy it again ({error})")
        except (aiohttp.ClientError, TimeoutError) as error:
            return error

    refusal = None
    async with open_session(invitation.token, invitation.ca_pem) as session, asyncio.TaskGroup() as group:
        calls = [group.create_task(ask(roster)) for roster in invitation.addresses]
        for call in asyncio.as_completed(calls):
            if isinstance(answer := await call, m.Outline):
                for other in calls:
                    other.cancel()
                return answer
            refusal = answer if isinstance(answer, ServiceError) else refusal
    if refusal:
        raise refusal
    return None
