"""The entry point of a task's process."""

import asyncio
from typing import Any

import uvloop

from ebbtide.base.history import History
from ebbtide.base.trouble import Kind, Trouble
from ebbtide.protocol import peer
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.coordinator.shell import CoordinatorShell
from ebbtide.runtime.mesh import Mesh
from ebbtide.runtime.worker.shell import WorkerShell


def run(context: TaskContext) -> None:
    """Runs the task until the agent ends it. An internal error ends it too, since a new attempt is always safe."""
    loop = uvloop.new_event_loop()
    ended: asyncio.Future[None] = loop.create_future()

    def crash(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        if not ended.done():
            ended.set_exception(context.get("exception") or RuntimeError(context["message"]))

    loop.set_exception_handler(crash)
    loop.run_until_complete(_serve(context, ended))


async def _serve(context: TaskContext, ended: asyncio.Future[None]) -> None:
    order = context.order
    history = History(order.role, job=order.job, term=order.term, seat=order.task, machine=context.machine)
    if order.role == "coordinator":
        mesh = CoordinatorShell(context, history).mesh
    elif context.code_failure:
        mesh = _refusing(context, context.code_failure)
    else:
        mesh = WorkerShell(context, history).mesh
    await mesh.listen()
    await ended


def _refusing(context: TaskContext, cause: Trouble) -> Mesh:
    """Stands in for a worker that lacks the job's files. It answers each `Prepare` with the cause."""

    def refuse(sender: int, messages: list[peer.PeerMessage]) -> None:
        if any(isinstance(message, peer.Prepare) for message in messages):
            mesh.post([sender], peer.Failed(cause.text, lacks_upload=cause.kind is Kind.MISSING))
            mesh.flush()

    mesh = Mesh(context, refuse, lambda _: None, lambda _, __: None)
    return mesh
