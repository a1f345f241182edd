"""The HTTP server: who may ask, how a refusal looks, and that no answer leaves before what it rests on is recorded."""

import hmac
import os
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST

from ebbtide.control.core import views
from ebbtide.control.core.commands import BusyError, ConflictError, InvalidError, Refusal, UnknownError
from ebbtide.control.settings import Settings
from ebbtide.control.shell import metrics
from ebbtide.control.shell.call import Call, TooLargeError
from ebbtide.control.shell.routes import ROUTES
from ebbtide.control.shell.spell import Spell
from ebbtide.control.shell.turns import in_slices
from ebbtide.protocol import api
from ebbtide.web import routes as page

_STATUS = {InvalidError: 400, UnknownError: 404, ConflictError: 409, TooLargeError: 413, BusyError: 503}


@dataclass
class Office:
    settings: Settings
    timings: metrics.Timings
    spell: Spell | None = None  # while this controller leads
    trouble: str | None = None  # why this controller cannot lead, if it is more than a standby
    warnings: list[str] = field(default_factory=list)  # what the operator must mend, such as a full disk


def application(office: Office) -> web.Application:
    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        is_open = request.path == "/health" or request.path in page.PUBLIC_PATHS
        if not is_open and not _bears(request, office.settings.token):
            response = _problem(401, "the token is missing or wrong: send `Authorization: Bearer TOKEN`")
            response.headers["WWW-Authenticate"] = "Bearer"
            return response
        try:
            return await handler(request)
        except Refusal as refusal:
            if request.writer.output_size and request.transport:  # a streamed answer must not pass for a whole one
                request.transport.abort()
            return _problem(_STATUS.get(type(refusal), 500), str(refusal))
        except web.HTTPException as error:
            return _problem(error.status, f"{error.reason}: {request.method} {request.path[:200]}")

    async def health(request: web.Request) -> web.Response:
        spell = office.spell
        return _json(
            api.Health(
                office.settings.name,
                spell is not None,
                spell.core.outbox.leader if spell else None,
                os.getpid(),
                office.warnings,
            )
        )

    async def measure(request: web.Request) -> web.Response:
        spell = office.spell
        state = (
            (spell.core, await in_slices(views.fleet(spell.core, spell.now())), spell.switchboard.reports)
            if spell
            else ()
        )
        return web.Response(body=metrics.render(office.timings, *state), headers={"Content-Type": CONTENT_TYPE_LATEST})

    def led(route: Callable[[Call], Awaitable[object]]) -> Handler:
        async def handle(request: web.Request) -> web.StreamResponse:
            spell = office.spell
            if spell is None:
                raise BusyError("; ".join([office.trouble or f"{office.settings.name} is a standby", *office.warnings]))
            try:
                call = Call(request, spell)
                if request.method != "POST" and "job" in request.match_info:
                    call.found = await call.find(call.name)
                answer = await route(call)
            except (UnknownError, ConflictError):
                await spell.committed()  # these tell of the state too
                raise
            response = answer if isinstance(answer, web.StreamResponse) else _json(answer)
            if not response.prepared:  # a route that streams has waited for the commit itself
                await spell.committed(
                    answer.id if isinstance(answer, api.JobStatus) and request.method == "GET" else None
                )
            return response

        return handle

    app = web.Application(middlewares=[guard])
    app.add_routes([web.route(method, f"/v1{path}", led(route)) for method, path, route in ROUTES])
    app.add_routes([web.get("/health", health), web.get("/metrics", measure)])
    page.add_routes(app)
    return app


def _bears(request: web.Request, token: str | None) -> bool:
    given = request.headers.get("Authorization", "").encode(errors="replace")
    return token is None or hmac.compare_digest(given, f"Bearer {token}".encode())


def _json(body: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def _problem(status: int, text: str) -> web.Response:
    return _json(api.Problem(text.encode(errors="replace").decode()), status)
