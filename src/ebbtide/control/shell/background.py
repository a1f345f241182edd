"""Background I/O: calls to the cloud and the checkpoint store.

Each call runs as its own asyncio task, so one that hangs delays nothing else. Its result goes back to the core.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from functools import partial
from typing import Protocol, TypeVar

from ebbtide.base.history import History
from ebbtide.cloud.hosts.provider import HostsProvider
from ebbtide.cloud.provider import CloudError, Instance, Provider
from ebbtide.cloud.simulated.client import SimulatedProvider
from ebbtide.cloud.slurm.provider import SlurmProvider
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.outbox import Batch, StoreRequest
from ebbtide.control.core.store_requests import Failed
from ebbtide.control.settings import Settings
from ebbtide.control.shell.clock import CloudClock
from ebbtide.control.shell.job_directories import answer_trials, keep_tidy
from ebbtide.control.store_io import perform
from ebbtide.protocol.agent_settings import Bootstrap
from ebbtide.scheduler.ledger_records import Launch
from ebbtide.store.blobs import Blobs, BlobsError
from ebbtide.transport.acceptor import HandshakeQueue
from ebbtide.transport.authority import Authority

_CALL_S = 60.0  # the ledger retries much sooner; this timeout only keeps hung calls from piling up
_SPACE_EVERY_S = 5.0

T = TypeVar("T")
log = logging.getLogger(__name__)


class Apply(Protocol):
    """Makes a change to the core, which is given the time, and returns its result."""

    def __call__(self, change: Callable[[float], T], /) -> Awaitable[T]: ...


@dataclass(frozen=True)
class Resources:
    """What the controller process opens once, and every leader term uses."""

    settings: Settings
    authority: Authority
    provider: Provider
    cloud_clock: CloudClock
    blobs: Blobs
    history: History
    handshake_queue: HandshakeQueue


class BackgroundIO:
    """Starts the calls that a committed batch asks for, and passes their results to the core through `apply`."""

    def __init__(self, resources: Resources, core: Controller, apply: Apply, still_leads: Callable[[], bool]) -> None:
        self._resources = resources
        self._core = core
        self._apply = apply
        self._still_leads = still_leads
        self._tasks: set[asyncio.Task[None]] = set()

    def start(self, batch: Batch) -> None:
        for launch in batch.launch:
            self._spawn(self._launch(launch))
        if batch.terminate:
            self._spawn(self._terminate(batch.terminate))
        if batch.list_now:
            self._spawn(self._list())
        for request in batch.store_requests:
            self._spawn(self._store_request(request))

    def watch_space(self) -> None:
        self._spawn(self._poll_space())

    def tidy_shared_folder(self) -> None:
        if shared := self._core.setup.shared:
            self._spawn(keep_tidy(shared, self._core.jobs, self._resources.blobs, self._still_leads))
            self._spawn(answer_trials(shared))

    def cancel(self) -> None:
        for task in self._tasks:
            task.cancel()

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._finished)

    def _finished(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and task.exception():
            log.error("a background call failed", exc_info=task.exception())

    async def _launch(self, launch: Launch) -> None:
        resources, settings = self._resources, self._resources.settings
        bootstrap = Bootstrap(
            settings.controllers, resources.authority.issue(f"launch-{launch.token}"), settings.speed, settings.kernels
        )
        resources.history.note("launch", token=launch.token, count=launch.count)
        provider, call = resources.provider, resources.provider.launch
        if isinstance(provider, HostsProvider) and (hosts := self._core.machines.hosts):
            call = partial(provider.launch, barred=hosts.cordons, last=hosts.last)
        elif isinstance(provider, SlurmProvider | SimulatedProvider):
            call = partial(provider.launch, last=self._core.machines.passed_over)
        reply = await _call_cloud(call(launch.token, launch.count, bootstrap))
        await self._apply(lambda now: self._core.machines.launched(now, launch.token, reply))

    async def _terminate(self, ids: list[str]) -> None:
        self._resources.history.note("terminate", machines=ids)
        reply, ends = await asyncio.gather(_call_cloud(self._resources.provider.terminate(ids)), self._ends_of(ids))
        await self._apply(lambda now: self._core.machines.terminated(now, ids, reply, ends))

    async def _ends_of(self, ids: list[str]) -> dict[str, float]:
        doubtful = list(filter(self._core.ledger.may_have_ended, ids))
        reply = await _call_cloud(self._resources.provider.ended_ago_s(doubtful)) if doubtful else {}
        return {} if isinstance(reply, CloudError) else reply

    async def _instances(self) -> list[Instance]:
        if not isinstance(provider := self._resources.provider, HostsProvider):
            return await provider.instances()
        entries = await provider.hosts()
        await self._apply(lambda _: self._core.machines.hosts_listed(entries))
        return provider.instances_on(entries)

    async def _list(self) -> None:
        reply = await _call_cloud(self._instances())
        await self._apply(lambda now: self._core.machines.listed(now, reply))
        if not isinstance(reply, CloudError) and (missing := await self._apply(self._core.machines.missing_at_boot)):
            reasons = await _call_cloud(self._resources.provider.why_ended(missing))
            if not isinstance(reasons, CloudError):
                await self._apply(lambda now: self._core.machines.ended_at_boot(now, reasons))

    async def _poll_space(self) -> None:
        """Errors are ignored: while the store is down nothing is saved, so its last answer stays good enough."""
        while True:
            while not self._core.active:
                await asyncio.sleep(self._core.tick_s)
            with contextlib.suppress(BlobsError):
                space = await asyncio.to_thread(self._resources.blobs.space)
                await self._apply(partial(self._core.store_space, space=space))
            await asyncio.sleep(_SPACE_EVERY_S)

    async def _store_request(self, request: StoreRequest) -> None:
        outcome = await asyncio.to_thread(perform, self._resources.blobs, request, self._still_leads)
        if isinstance(outcome, Failed):
            log.warning("%s failed in the checkpoint store: %s", type(request).__name__, outcome.error)
        await self._apply(lambda now: self._core.store_request_done(now, request, outcome))


async def _call_cloud(call: Awaitable[T]) -> T | CloudError:
    """Returns the call's result, or the error in its place."""
    try:
        async with asyncio.timeout(_CALL_S):
            return await call
    except CloudError as error:
        log.warning("the cloud: %r", error)
        return error
    except Exception as error:
        log.exception("a call to the cloud failed")
        return CloudError(repr(error))
