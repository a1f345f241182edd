"""The simulated cloud's HTTP routes. Each but `/health` wants a bearer token, checked before the body is read.

GET  /health
GET  /status                          Status
PUT  /terms                           Terms -> Status
POST /deployments/{name}/launch       Launch -> list[Instance]; 429 if throttled, 409 without capacity
GET  /deployments/{name}/instances    list[Instance]
POST /deployments/{name}/terminate    Terminate
GET  /deployments/{name}/statement    Statement
POST /deployments/{name}/faults       Fault -> whether it struck
GET  /hosts/{name}/history/{offset}   a chunk of a gzipped tar archive
GET  /link                            a host's WebSocket, with the hosts' token
"""

import asyncio
import contextlib
import functools
import hmac
import logging
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import WSCloseCode, WSMsgType, web
from aiohttp.typedefs import Handler

from ebbtide.cloud.provider import NoCapacityError, ThrottledError
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.cloud import LOCAL, Cloud
from ebbtide.cloud.simulated.messages import Outbox
from ebbtide.cloud.simulated.rack import Rack, divide_cpus
from ebbtide.cloud.simulated.settings import Settings, host_token
from ebbtide.net.identity import server_context

log = logging.getLogger(__name__)

LOCAL_ROOM = 100_000  # only `capacity` limits the cloud's own host
MAX_REQUEST_BYTES = 1 << 20
LOST_REPLY_SILENCE_S = 5.0  # the workload's seconds


async def serve(settings: Settings) -> None:
    """Until it is cancelled."""
    cloud = Cloud(settings)
    runner = web.AppRunner(application(cloud), access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    rack = None
    try:
        tls = server_context(settings.identity) if settings.identity else None
        await web.TCPSite(runner, settings.host, settings.port, ssl_context=tls, backlog=2048).start()
        if settings.local:
            # Only now that the port is ours: a second cloud started by mistake must not wipe the first one's disks.
            most = max((machines for _, machines in settings.capacity), default=LOCAL_ROOM)
            cpu_sets = divide_cpus(most, settings.slots_per_machine, settings.own_cores)
            history = Path(settings.history) if settings.history else None
            rack = Rack(Path(settings.directory), settings.machine_host, history, cpu_sets)
            rack.send = functools.partial(cloud.hear, LOCAL)
            cloud.sign_up(LOCAL, "", len(cpu_sets) if settings.own_cores else LOCAL_ROOM, rack.handle)
        await asyncio.Future()
    finally:
        await cloud.stop()
        if rack:
            await rack.close()
        await runner.cleanup()


def application(cloud: Cloud) -> web.Application:
    routes = Routes(cloud)
    app = web.Application(middlewares=[routes.guard], client_max_size=MAX_REQUEST_BYTES)
    app.add_routes(
        [
            web.get("/health", routes.health),
            web.get("/status", routes.status),
            web.put("/terms", routes.terms),
            web.post("/deployments/{name}/launch", routes.launch),
            web.get("/deployments/{name}/instances", routes.instances),
            web.get("/deployments/{name}/frozen", routes.frozen),
            web.post("/deployments/{name}/terminate", routes.terminate),
            web.get("/deployments/{name}/statement", routes.statement),
            web.post("/deployments/{name}/faults", routes.fault),
            web.get(r"/hosts/{name}/history/{offset:\d{1,15}}", routes.history),
            web.get("/link", routes.link),
        ]
    )
    app.on_shutdown.append(routes.close_links)
    return app


def _json(value: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type="application/json")


async def _body(request: web.Request, kind: Any) -> Any:
    return msgspec.json.decode(await request.read(), type=kind)


class Routes:
    def __init__(self, cloud: Cloud) -> None:
        self._cloud = cloud
        self._links: dict[str, web.WebSocketResponse] = {}
        self._incarnations: dict[str, str] = {}
        self._closing: set[asyncio.Task[bool]] = set()

    @web.middleware
    async def guard(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        token = self._cloud.settings.token
        expected = f"Bearer {host_token(token) if request.path == '/link' else token}"
        offered = request.headers.get("Authorization", "").encode(errors="replace")
        if request.path != "/health" and not hmac.compare_digest(offered, expected.encode()):
            raise web.HTTPUnauthorized(text="the cloud does not accept this token")
        try:
            return await handler(request)
        except ThrottledError as error:
            raise web.HTTPTooManyRequests(text=str(error)) from None
        except NoCapacityError as error:
            raise web.HTTPConflict(text=str(error)) from None
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from None

    async def health(self, request: web.Request) -> web.Response:
        return _json("ok")

    async def status(self, request: web.Request) -> web.Response:
        return _json(self._cloud.status())

    async def terms(self, request: web.Request) -> web.Response:
        self._cloud.set_terms(await _body(request, m.Terms))
        return _json(self._cloud.status())

    async def launch(self, request: web.Request) -> web.Response:
        granted = self._cloud.launch(request.match_info["name"], await _body(request, m.Launch))
        return await self._reply_or_lose(request, granted)

    async def instances(self, request: web.Request) -> web.Response:
        return _json(self._cloud.instances(request.match_info["name"]))

    async def frozen(self, request: web.Request) -> web.Response:
        return _json(self._cloud.frozen(request.match_info["name"]))

    async def terminate(self, request: web.Request) -> web.Response:
        self._cloud.terminate(request.match_info["name"], (await _body(request, m.Terminate)).ids)
        return await self._reply_or_lose(request, None)

    async def _reply_or_lose(self, request: web.Request, value: object) -> web.Response:
        if self._cloud.loses_reply(request.match_info["name"]):
            await asyncio.sleep(LOST_REPLY_SILENCE_S / self._cloud.settings.speed)
            if request.transport:
                request.transport.abort()
        return _json(value)

    async def statement(self, request: web.Request) -> web.Response:
        return _json(self._cloud.statement(request.match_info["name"]))

    async def fault(self, request: web.Request) -> web.Response:
        return _json(await self._cloud.strike(request.match_info["name"], await _body(request, m.Fault)))

    async def history(self, request: web.Request) -> web.Response:
        name = request.match_info["name"]
        answer = await self._cloud.fetch_history(name, int(request.match_info["offset"]))
        if not answer.done:
            raise web.HTTPBadGateway(text=f"host {name} did not send its history")
        return web.Response(body=answer.data)

    async def link(self, request: web.Request) -> web.WebSocketResponse:
        socket = web.WebSocketResponse(heartbeat=m.HEARTBEAT_S, compress=False, max_msg_size=4 * m.HISTORY_CHUNK_BYTES)
        await socket.prepare(request)
        try:
            first = await socket.receive(timeout=m.HEARTBEAT_S)
            if first.type is WSMsgType.BINARY:
                await self._serve_host(socket, msgspec.msgpack.decode(first.data, type=m.SignUp))
        except (msgspec.DecodeError, TimeoutError) as error:
            log.warning("dropped the host at %s: %r", request.remote, error)
        await socket.close()
        return socket

    async def _serve_host(self, socket: web.WebSocketResponse, host: m.SignUp) -> None:
        async with Outbox(socket) as outbox:
            if older := self._links.get(host.name):
                same = self._incarnations[host.name] == host.incarnation
                closing = asyncio.create_task(older.close(code=WSCloseCode.OK if same else m.REPLACED))
                self._closing.add(closing)
                closing.add_done_callback(self._closing.discard)
            self._links[host.name], self._incarnations[host.name] = socket, host.incarnation
            try:
                self._cloud.sign_up(host.name, host.incarnation, host.room, outbox.put)
                async for frame in socket:
                    if frame.type is not WSMsgType.BINARY or self._links.get(host.name) is not socket:
                        break
                    self._cloud.hear(host.name, msgspec.msgpack.decode(frame.data, type=m.FromHost))
            finally:
                if self._links.get(host.name) is socket:
                    del self._links[host.name]
                    self._cloud.hang_up(host.name)

    async def close_links(self, app: web.Application) -> None:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(asyncio.gather(*(socket.close() for socket in list(self._links.values()))), 1.0)
