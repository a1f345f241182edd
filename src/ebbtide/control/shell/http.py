"""The HTTP application: authentication, the status codes of refusals, and the wrapper round every leader's route.

The wrapper holds each response until the state that it shows has been committed to the record store. A client therefore
never sees something that a crash of the controller could undo.
"""

import os
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST

from ebbtide.control.core import views
from ebbtide.control.core.requests.refusals import RECORDED_REFUSALS, BusyError, Refusal, TokenError
from ebbtide.control.settings import Settings
from ebbtide.control.shell import metrics
from ebbtide.control.shell.gate import run_if_allowed
from ebbtide.control.shell.health import Health
from ebbtide.control.shell.leader import LeaderTerm
from ebbtide.control.shell.routes import ROUTES, Route, jobs
from ebbtide.control.shell.slicing import in_slices
from ebbtide.control.shell.tokens import CLUSTERS_OWN, Token, read_token
from ebbtide.protocol import api
from ebbtide.transport import handshake
from ebbtide.transport.authority import Authority
from ebbtide.web import routes as page

_Handle = Callable[[web.BaseRequest], Awaitable[web.StreamResponse]]
_FINAL_REFUSALS = (*RECORDED_REFUSALS, TokenError)


def application(
    settings: Settings,
    authority: Authority,
    health: Health,
    timings: metrics.Timings,
    current_leader: Callable[[], LeaderTerm | None],
) -> web.Application:
    """`current_leader` returns None while this controller is a standby."""

    def token_of(request: web.Request) -> Token:
        return read_token(request.headers.get("Authorization", ""), settings.token, authority)

    def certain_leader() -> LeaderTerm:
        if (leader := current_leader()) is None:
            raise BusyError(health.why_not_leading())
        return leader

    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        try:
            if request.path != "/health" and request.path not in page.PUBLIC_PATHS:
                token_of(request)
            return await handler(request)
        except Refusal as refusal:
            if request.writer.output_size and request.transport:  # a partly streamed response must not look complete
                request.transport.abort()
            return _problem(refusal.status, str(refusal), refusal.code)
        except web.HTTPException as error:
            return _problem(error.status, f"{error.reason}: {request.method} {request.path[:200]}")

    async def get_health(request: web.Request) -> web.Response:
        leader = current_leader()
        if "machines" in request.query:
            health.heard_reaper()
        number = leader.core.outbox.leader if leader else None
        machines = leader.core.machines.lately_up(leader.now()) if leader and "machines" in request.query else []
        came_up = list(map(api.machine_digest, machines))
        facts = os.getpid(), health.warnings, came_up, handshake.VERSION, health.unusable_records
        return _json(api.Health(settings.name, leader is not None, number, *facts))

    async def get_metrics(request: web.Request) -> web.Response:
        if (token := token_of(request)) != CLUSTERS_OWN:  # a standby cannot know whether it has been revoked
            token.holder(certain_leader().core.users)
        leader = current_leader()
        shown = (
            (leader.core, await in_slices(views.started_fleet(leader.core, leader.now())), leader.connections.reports)
            if leader
            else ()
        )
        return web.Response(body=metrics.render(timings, health, *shown), headers={"Content-Type": CONTENT_TYPE_LATEST})

    def as_leader(route: Route) -> Handler:
        async def handle(request: web.Request) -> web.StreamResponse:
            leader = certain_leader()
            try:
                answer = await run_if_allowed(route, request, leader, token_of(request))
            except _FINAL_REFUSALS:
                await leader.committed()  # these refusals reveal state, and most are recorded with their keys
                raise
            response = answer if isinstance(answer, web.StreamResponse) else _json(answer)
            if not (response.prepared or route.answer is jobs.status):  # these see to the commit themselves
                await leader.committed()
            return response

        return handle

    app = web.Application(middlewares=[guard])
    app.add_routes([web.route(route.method, f"/v1{route.path}", as_leader(route)) for route in ROUTES])
    app.add_routes([web.get("/health", get_health), web.get("/metrics", get_metrics)])
    page.add_routes(app)
    return app


def refusing_odd_expectations(handle: _Handle) -> _Handle:
    """aiohttp answers an `Expect` header before any middleware runs, and fails on one that it cannot encode."""

    async def checked(request: web.BaseRequest) -> web.StreamResponse:
        if request.headers.get("Expect", "").lower() not in ("", "100-continue"):
            return _problem(400, "the only Expect header that is understood is 100-continue")
        return await handle(request)

    return checked


def _json(body: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def _problem(status: int, text: str, code: str | None = None) -> web.Response:
    response = _json(api.Problem(text.encode(errors="replace").decode(), code), status)
    if status == TokenError.status:
        response.headers["WWW-Authenticate"] = "Bearer"
    return response
