"""The one way into a route: it runs only if its caller has the right that it states, and only while that lasts."""

import asyncio
from dataclasses import replace

from aiohttp import web

from ebbtide.control.core.requests.refusals import BusyError, ForbiddenError, Refusal
from ebbtide.control.shell.call import Call
from ebbtide.control.shell.leader import LeaderTerm
from ebbtide.control.shell.routes import Route
from ebbtide.control.shell.tokens import CLUSTERS_OWN, Token


async def run_if_allowed(route: Route, request: web.Request, leader: LeaderTerm, token: Token) -> object:
    """Returns the route's answer. A request that waits or streams is cut short as soon as it loses its right."""
    caller = token.holder(leader.core.users)
    if not caller.has(route.right):
        raise ForbiddenError(f"{caller.name} is a {caller.role}, and may not {route.right.value}")
    call = Call(request, leader, caller, route.right)
    lost: Refusal | None = None

    def check_again(cause: web.Request | None) -> None:
        nonlocal lost
        if lost or cause is request:  # operators who revoke themselves still get their answer
            return
        try:
            _check_unchanged(call, token)
        except Refusal as refusal:
            lost = refusal
            deadline.reschedule(0)

    try:
        async with asyncio.timeout(None) as deadline:
            if token != CLUSTERS_OWN:
                leader.open_calls.add(check_again)
            if route.method == "GET" and "job" in request.match_info:
                call = replace(call, found=await call.find(call.name))
                _check_job(call)
            return await route.answer(call)
    except TimeoutError:
        if lost:
            raise lost from None
        raise
    finally:
        leader.open_calls.discard(check_again)


def _check_unchanged(call: Call, token: Token) -> None:
    if not call.leader.is_certain:  # a successor may have revoked the token
        raise BusyError("this controller no longer leads")
    if token.holder(call.core.users) != call.caller:
        raise BusyError("your role has just changed")
    _check_job(call)


def _check_job(call: Call) -> None:
    """An archived job whose shares change is in memory again, so the archive need not be read."""
    if call.found and (job := call.core.jobs.get(call.found.id)):
        call.commands.check(call.name, job)
