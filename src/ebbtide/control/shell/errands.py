"""Calls to the cloud and to the checkpoint store. Each runs apart, so one that hangs holds up nothing else."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from ebbtide.cloud.provider import CloudError, Enlistment, Provider
from ebbtide.control.background import perform
from ebbtide.control.core.chores import Failed
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.outbox import Batch, Chore
from ebbtide.control.settings import Settings
from ebbtide.history import History
from ebbtide.net.authority import Authority
from ebbtide.net.lobby import Lobby
from ebbtide.pool.machines import Launch
from ebbtide.store.blobs import Blobs, BlobsError

_CALL_S = 60.0  # the ledger tries again much sooner; this only keeps hung calls from piling up
_SPACE_EVERY_S = 5.0

T = TypeVar("T")
Apply = Callable[[Callable[[float], None]], Awaitable[None]]
log = logging.getLogger(__name__)


@dataclass(frozen=True)
class Outside:
    """What outlasts a spell of leadership."""

    settings: Settings
    authority: Authority
    provider: Provider
    blobs: Blobs
    history: History
    lobby: Lobby


class Errands:
    def __init__(self, outside: Outside, core: Controller, apply: Apply) -> None:
        self._outside = outside
        self._core = core
        self._apply = apply
        self._tasks: set[asyncio.Task[None]] = set()

    def start(self, batch: Batch) -> None:
        for launch in batch.launch:
            self._spawn(self._launch(launch))
        if batch.terminate:
            self._spawn(self._terminate(batch.terminate))
        if batch.list_now:
            self._spawn(self._list())
        for chore in batch.chores:
            self._spawn(self._chore(chore))

    def watch_space(self) -> None:
        self._spawn(self._poll_space())

    def cancel(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _spawn(self, errand: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(errand)
        self._tasks.add(task)
        task.add_done_callback(self._finished)

    def _finished(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            log.error("an errand failed", exc_info=task.exception())

    async def _launch(self, launch: Launch) -> None:
        outside, settings = self._outside, self._outside.settings
        enlistment = Enlistment(
            settings.controllers, outside.authority.issue(f"launch-{launch.token}"), settings.speed, settings.kernels
        )
        outside.history.note("launch", token=launch.token, count=launch.count)
        reply = await _ask(outside.provider.launch(launch.token, launch.count, enlistment))
        await self._apply(lambda now: self._core.machines.launched(now, launch.token, reply))

    async def _terminate(self, ids: list[str]) -> None:
        self._outside.history.note("terminate", machines=ids)
        error = await _ask(self._outside.provider.terminate(ids))
        await self._apply(lambda now: self._core.machines.terminated(now, ids, error))

    async def _list(self) -> None:
        reply = await _ask(self._outside.provider.instances())
        await self._apply(lambda now: self._core.machines.listed(now, reply))

    async def _poll_space(self) -> None:
        """While the store is down nothing can be saved, so its last answer may stand."""
        while True:
            await asyncio.sleep(_SPACE_EVERY_S)
            with contextlib.suppress(BlobsError):
                if self._core.active and (space := await asyncio.to_thread(self._outside.blobs.space)):
                    await self._apply(partial(self._core.store_space, space=space))

    async def _chore(self, chore: Chore) -> None:
        outcome = await asyncio.to_thread(perform, self._outside.blobs, chore)
        if isinstance(outcome, Failed):
            log.warning("%s failed in the checkpoint store: %s", type(chore).__name__, outcome.error)
        await self._apply(lambda now: self._core.chore_done(now, chore, outcome))


async def _ask(call: Awaitable[T]) -> T | CloudError:
    try:
        async with asyncio.timeout(_CALL_S):
            return await call
    except CloudError as error:
        log.warning("the cloud: %r", error)
        return error
    except Exception as error:
        log.exception("a call to the cloud failed")
        return CloudError(repr(error))
