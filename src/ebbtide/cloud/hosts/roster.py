"""`python -m ebbtide.cloud.hosts.roster SETTINGS.json`: lists the hosts that report to it, and passes orders to them.

It stores nothing, and decides nothing. After a restart it learns everything again from the hosts.
"""

import asyncio
import contextlib
import hmac
import itertools
import logging
import time
from dataclasses import dataclass, field
from importlib import metadata

import msgspec
from aiohttp import WSMsgType, web
from aiohttp.typedefs import Handler
from msgspec import Struct, structs

from ebbtide.base.service import run_service
from ebbtide.cloud.hosts import messages as m
from ebbtide.cloud.hosts.choice import usual_kind
from ebbtide.transport import handshake
from ebbtide.transport.identity import Identity, server_context

ANSWER_S = 3.0  # how long a host has to answer an order
FORGET_AFTER_S = 86400.0
LONGEST_SETTLING_S = 30.0
_MOST_REQUEST_BYTES = 64 << 20  # the orders for a launch carry credentials for each host
_MOST_REPORT_BYTES = 64 << 10

log = logging.getLogger(__name__)


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    """The whole settings file."""

    host: str
    port: int
    token: str  # of the controllers and the reaper
    host_token: str
    identity: Identity | None = None  # with it, the roster speaks HTTPS alone
    settle_s: float = 3.0  # a new roster lists nothing until no further host has dialled in for this long


@dataclass
class _Host:
    report: m.Report
    heard_at: float
    link: web.WebSocketResponse | None
    reported: asyncio.Event = field(default_factory=asyncio.Event)


class Roster:
    """The routes of the provider, and those of the hosts, which begin with /join."""

    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        self._hosts: dict[str, _Host] = {}
        self._numbers = itertools.count(1)
        self._began_at = time.monotonic()
        self._settled_at = self._began_at + settings.settle_s
        self._release = metadata.version("ebbtide")

    def application(self) -> web.Application:
        app = web.Application(middlewares=[self._guard], client_max_size=_MOST_REQUEST_BYTES)
        app.router.add_get("/hosts", self._list)
        app.router.add_post("/orders", self._pass_on)
        app.router.add_get("/join/outline", self._outline)
        app.router.add_get("/join/link", self._link)
        return app

    @web.middleware
    async def _guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        is_host = request.path.startswith("/join/")
        expected = f"Bearer {self._settings.host_token if is_host else self._settings.token}"
        offered = request.headers.get("Authorization", "")
        if not hmac.compare_digest(offered.encode(errors="replace"), expected.encode()):
            raise web.HTTPUnauthorized(text="the roster does not accept this token")
        if not is_host and time.monotonic() < self._settled_at:  # or machines that run would seem to be gone
            raise web.HTTPTooManyRequests(text="the roster has just started, and hosts are still dialling in")
        return await handler(request)

    async def _list(self, request: web.Request) -> web.Response:
        now = time.monotonic()
        self._hosts = {name: host for name, host in self._hosts.items() if now - host.heard_at < FORGET_AFTER_S}
        return _json(list(map(_entry, self._hosts.values())))

    async def _outline(self, request: web.Request) -> web.Response:
        others = [_entry(host) for name, host in self._hosts.items() if name != request.query.get("name")]
        return _json(m.Outline(self._release, handshake.VERSION, *usual_kind(others)))

    async def _pass_on(self, request: web.Request) -> web.Response:
        """Answers with the entries of those hosts that have dealt with their orders in time."""
        orders = msgspec.json.decode(await request.read(), type=list[m.Order])
        return _json(list(filter(None, await asyncio.gather(*map(self._order, orders)))))

    async def _order(self, order: m.Order) -> m.Entry | None:
        if (host := self._hosts.get(m.host_of(order.machine))) is None:
            return None
        if host.link is not None and (isinstance(order, m.End) or _entry(host).is_heard):
            number = next(self._numbers)
            with contextlib.suppress(TimeoutError, ConnectionError):
                async with asyncio.timeout(ANSWER_S):
                    await host.link.send_bytes(msgspec.json.encode(m.Numbered(number, order)))
                    while host.report.answers < number and _entry(host).is_heard:
                        host.reported.clear()
                        await host.reported.wait()
            if host.report.answers >= number:
                return _entry(host)
        if isinstance(order, m.End):
            _write_off(host, order)
        return None

    async def _link(self, request: web.Request) -> web.WebSocketResponse:
        link = web.WebSocketResponse(heartbeat=2 * m.SILENT_S, compress=False, max_msg_size=_MOST_REPORT_BYTES)
        await link.prepare(request)
        host = None
        try:
            async for frame in link:
                if frame.type is not WSMsgType.BINARY:
                    break
                if (heard := self._hear(msgspec.json.decode(frame.data, type=m.Report), link)) is None:
                    await link.send_bytes(msgspec.json.encode(m.NameTaken()))
                host = heard or host
        except (msgspec.DecodeError, ConnectionError) as error:
            log.warning("dropped the host at %s: %s", request.remote, error)
        finally:
            if host and host.link is link:
                host.link = None
                host.reported.set()
        return link

    def _hear(self, report: m.Report, link: web.WebSocketResponse) -> _Host | None:
        """None if another host has that name. One that has restarted gets it back once its old self is silent.

        A host that runs a machine had the name first, so it takes it from an idle one that reached a new roster sooner.
        """
        now, host = time.monotonic(), self._hosts.get(report.name)
        if host is None or host.report.incarnation != report.incarnation:
            if host and _entry(host).is_heard and (host.report.running or not report.running):
                return None
            log.info("%s has joined from %s", report.name, report.address)
            if now < self._settled_at:
                self._settled_at = min(now + self._settings.settle_s, self._began_at + LONGEST_SETTLING_S)
            host = self._hosts[report.name] = _Host(report, now, link)
        elif report.serial > host.report.serial:  # an abandoned link may deliver older ones, after a partition
            host.report, host.heard_at, host.link = report, now, link
            host.reported.set()
        return host


def _write_off(host: _Host, order: m.End) -> None:
    """A released machine whose host is silent is no longer listed, or billed. If the host returns with it, it is."""
    running = host.report.running
    if running and m.End(running.id, running.deployment) == order:
        ended = structs.replace(running, ended_ago_s=0.0, why_ended="its host fell silent")
        host.report = structs.replace(host.report, machines=[*host.report.machines[:-1], ended])


def _entry(host: _Host) -> m.Entry:
    return m.Entry(host.report, time.monotonic() - host.heard_at, host.link is not None)


def _json(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


async def serve(settings: Settings) -> None:
    """Until it is cancelled."""
    runner = web.AppRunner(Roster(settings).application(), access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        tls = server_context(settings.identity) if settings.identity else None
        await web.TCPSite(runner, settings.host, settings.port, ssl_context=tls, backlog=2048).start()
        await asyncio.Event().wait()
    finally:
        await runner.cleanup()


if __name__ == "__main__":
    run_service(Settings, serve)
