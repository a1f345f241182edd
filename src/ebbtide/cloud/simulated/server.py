"""The simulated cloud's HTTP routes. Each but `/health` wants a bearer token, checked before the body is read."""

import asyncio
import contextlib
import functools
import hmac
import logging
from collections.abc import Callable
from pathlib import Path
from typing import Any

import msgspec
from aiohttp import WSCloseCode, WSMsgType, web
from aiohttp.typedefs import Handler

from ebbtide.cloud.provider import NoneLeftError, ThrottledError
from ebbtide.cloud.simulated import messages as m
from ebbtide.cloud.simulated.cloud import LOCAL, Cloud
from ebbtide.cloud.simulated.messages import Outbox
from ebbtide.cloud.simulated.runner import MachineRunner, divide_cpus
from ebbtide.cloud.simulated.settings import Settings, host_token
from ebbtide.transport.identity import server_context

log = logging.getLogger(__name__)

LOCAL_ROOM = 100_000  # only `capacity` limits the cloud's own host
MAX_REQUEST_BYTES = 1 << 20
LOST_REPLY_SILENCE_S = 5.0  # the workload's seconds


async def serve(settings: Settings) -> None:
    """Until it is cancelled."""
    cloud = Cloud(settings)
    web_runner = web.AppRunner(application(cloud), access_log=None, shutdown_timeout=1.0)
    await web_runner.setup()
    runner = None
    try:
        tls = server_context(settings.identity) if settings.identity else None
        await web.TCPSite(web_runner, settings.host, settings.port, ssl_context=tls, backlog=2048).start()
        if settings.local:
            # Only now that the port is ours: a second cloud started by mistake must not wipe the first one's disks.
            most = max((machines for _, machines in settings.capacity), default=LOCAL_ROOM)
            cpu_sets = divide_cpus(most, settings.slots_per_machine, settings.own_cores)
            history = Path(settings.history) if settings.history else None
            runner = MachineRunner(Path(settings.directory), settings.machine_host, history, cpu_sets)
            runner.report_to(functools.partial(cloud.on_host_message, LOCAL))
            cloud.sign_up(LOCAL, "", len(cpu_sets) if settings.own_cores else LOCAL_ROOM, runner.handle)
        cloud.start_waves()
        await cloud.note_pauses()
    finally:
        await cloud.stop()
        if runner:
            await runner.close()
        await web_runner.cleanup()


def application(cloud: Cloud) -> web.Application:
    routes, account = Routes(cloud), "/deployments/{name}"
    app = web.Application(middlewares=[routes.guard], client_max_size=MAX_REQUEST_BYTES)
    app.add_routes(
        [
            web.get("/health", routes.calling(lambda: "ok")),
            web.get("/status", routes.calling(cloud.status)),
            web.put("/terms", routes.calling(cloud.set_terms, m.Terms)),
            web.post(f"{account}/launch", routes.calling(cloud.launch, m.Launch, reply_may_be_lost=True)),
            web.get(f"{account}/instances", routes.calling(cloud.instances)),
            web.get(f"{account}/frozen", routes.calling(cloud.frozen)),
            web.post(f"{account}/terminate", routes.calling(cloud.terminate, m.Terminate, reply_may_be_lost=True)),
            web.get(f"{account}/statement", routes.calling(cloud.statement)),
            web.post(f"{account}/faults", routes.calling(cloud.strike, m.Fault)),
            web.get(r"/hosts/{name}/history/{offset:\d{1,15}}", routes.history),  # a chunk of a gzipped tar archive
            web.get("/link", routes.link),  # a host's WebSocket, with the hosts' token
        ]
    )
    app.on_shutdown.append(routes.close_links)
    return app


class Routes:
    """The HTTP handlers, and the WebSocket of each host that has signed up."""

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
        except NoneLeftError as error:
            raise web.HTTPConflict(text=str(error)) from None
        except msgspec.DecodeError as error:
            raise web.HTTPBadRequest(text=str(error)) from None

    def calling(self, call: Callable[..., object], body: Any = None, reply_may_be_lost: bool = False) -> Handler:
        """Passes `call` the path's deployment and the request's `body`, where there are any. It answers in JSON."""

        async def handle(request: web.Request) -> web.Response:
            arguments = list(request.match_info.values())
            if body:
                arguments.append(msgspec.json.decode(await request.read(), type=body))
            if asyncio.iscoroutine(answer := call(*arguments)):
                answer = await answer
            if reply_may_be_lost and self._cloud.loses_reply(request.match_info["name"]):
                await asyncio.sleep(LOST_REPLY_SILENCE_S / self._cloud.settings.speed)
                if request.transport:
                    request.transport.abort()
            return web.Response(body=msgspec.json.encode(answer), content_type="application/json")

        return handle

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
                self._cloud.sign_up(host.name, host.incarnation, host.room, outbox.put, host.link_version)
                async for frame in socket:
                    if frame.type is not WSMsgType.BINARY or self._links.get(host.name) is not socket:
                        break
                    self._cloud.on_host_message(host.name, msgspec.msgpack.decode(frame.data, type=m.FromHost))
            finally:
                if self._links.get(host.name) is socket:
                    del self._links[host.name]
                    self._cloud.disconnect(host.name)

    async def close_links(self, app: web.Application) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(1.0):
                await asyncio.gather(*(socket.close() for socket in list(self._links.values())))
