"""Where a seat's process begins."""

import asyncio
from functools import partial
from typing import Any

import uvloop

from ebbtide.history import History
from ebbtide.job.position import tracker
from ebbtide.protocol import peer
from ebbtide.runtime.coordinator.shell import CoordinatorShell
from ebbtide.runtime.mesh import Mesh
from ebbtide.runtime.seat import Seat
from ebbtide.runtime.worker.shell import WorkerShell


def run(seat: Seat) -> None:
    """Serves until the agent ends the process. An error of our own ends it too: a new term is always safe."""
    loop = uvloop.new_event_loop()
    ended: asyncio.Future[None] = loop.create_future()

    def crash(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if not ended.done():
            ended.set_exception(context.get("exception") or RuntimeError(context["message"]))

    # The job's code runs on this loop, but must not see it: `asyncio.run` in a step refuses to start within another.
    tracker.on_enter = partial(asyncio._set_running_loop, None)
    tracker.on_leave = partial(asyncio._set_running_loop, loop)
    loop.set_exception_handler(crash)
    loop.run_until_complete(_serve(seat, ended))


async def _serve(seat: Seat, ended: asyncio.Future[None]) -> None:
    order = seat.order
    history = History(order.role, job=order.job, term=order.term, seat=order.seat, machine=seat.machine)
    if order.role == "coordinator" or seat.ranks is None:
        mesh = CoordinatorShell(seat, history).mesh
    elif isinstance(seat.ranks, str):
        mesh = _refusing(seat, seat.ranks)
    else:
        mesh = WorkerShell(seat, seat.ranks, history).mesh
    await mesh.listen()
    await ended


def _refusing(seat: Seat, cause: str) -> Mesh:
    """A worker on whose machine the job would not load can only say why."""

    def refuse(sender: int, messages: list[peer.PeerMessage]) -> None:
        if any(isinstance(message, peer.Prepare) for message in messages):
            mesh.post([sender], peer.Failed(cause))
            mesh.flush()

    mesh = Mesh(seat, refuse, lambda _: None, lambda _, __: None)
    return mesh
