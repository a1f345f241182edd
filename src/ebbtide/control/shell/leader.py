"""One leader term: step the core, commit the writes of the resulting batch, and only then act on the rest of it.

This order is what guarantees that a decision is recorded before any machine, cloud or client learns of it. Every event
reaches the core through one inbox, which is held back while a step is under way. Reads of the core need not wait.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Coroutine, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from ebbtide.base.work import Work
from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import views
from ebbtide.control.core.controller import Controller, Setup
from ebbtide.control.core.failure_detector import TICK_S
from ebbtide.control.core.outages import PULSE_S
from ebbtide.control.core.outbox import Batch
from ebbtide.control.core.requests.refusals import BusyError
from ebbtide.control.shell.background import BackgroundIO, Resources
from ebbtide.control.shell.clock import ClusterClock
from ebbtide.control.shell.connections import PeerConnections
from ebbtide.control.shell.first_files import FirstFiles
from ebbtide.control.shell.long_logs import LongLogs
from ebbtide.control.shell.metrics import Timings
from ebbtide.control.shell.slicing import Inbox, in_slices
from ebbtide.control.shell.stopped_jobs import StoppedJobs
from ebbtide.control.shell.upload_sizes import UploadSizes
from ebbtide.directory.shared_folder import SharedFolder
from ebbtide.protocol.api import HandoffView
from ebbtide.store.records import Leadership, SqliteSpec

_COMMIT_PATIENCE_S = 10.0  # how long an API request waits for a commit; its client then tries another controller
_STOPPING_S = 8.0  # for saving logs and then storing stopped jobs. A service is killed 10 s after it is told to stop
_SAVE_LOGS_S = 5.0  # how long a stopping controller tries to save logs; agents resend lines this recent
_GATHER_S_A_LINK = 5e-6  # the pause between batches for each link, so that a large fleet has fewer, larger ones
_LONGEST_GATHER_S = 0.03
_SWEEP_S = 10.0  # between searches for idle connections
_COPIES_AT_ONCE = 2  # of the states that new jobs start from
_SCANS_AT_ONCE = 2  # of the catalogue of ended jobs.
_KEPT_FREE_BYTES = 32 << 20  # of the records' disk, below which whole logs are not recorded
_COPIES_STORED = 4  # of a record: two in the database, and as many in its log
_ALIVE_S = 1.0  # between "alive" lines in the history, from which an audit tells when there was no leader
_LOGGED = frozenset({"term", "ended", "pool", "paused", "save_interval"})

T = TypeVar("T")
log = logging.getLogger(__name__)


class LeaderTerm:
    """Builds a core from the records, and drives it until this controller is deposed or stopped."""

    def __init__(
        self, resources: Resources, leadership: Leadership, records: Mapping[str, bytes], timings: Timings
    ) -> None:
        settings = resources.settings
        self.resources = resources
        self._leadership = leadership
        self._timings = timings
        self._clock = ClusterClock(resources.cloud_clock, records)
        self.now = self._clock.now
        shared = SharedFolder(settings.shared) if settings.shared else None
        setup = Setup(
            resources.authority.issue,
            settings.blobs,
            settings.pool,
            settings.tuning,
            settings.speed,
            shared=shared,
            unsaved=settings.unsaved,
            isolation=settings.whole_isolation,
            cloud=settings.provider,
        )
        self.core = Controller(setup, leadership.number, secrets.token_hex(6), records, self.now())
        self.catalogue = Catalogue(resources.blobs)
        self.scans = ThreadPoolExecutor(_SCANS_AT_ONCE, "catalogue")
        self.copies = ThreadPoolExecutor(_COPIES_AT_ONCE, "origin")
        self.long_logs = LongLogs(self.core, resources.blobs, self.apply)
        self.upload_sizes = UploadSizes(resources.blobs)
        self.submitting: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()  # by job id
        self.open_calls: set[Callable[[Any], None]] = set()  # for each user's request under way, its check; see `gate`
        self._woken = asyncio.Event()
        self._inbox = Inbox(self.now)
        self.connections = PeerConnections(self.core, self.now, self._woken.set, self._inbox.post)
        self._background = BackgroundIO(resources, self.core, self.apply, lambda: self.is_certain)
        self._applying: set[asyncio.Future[Any]] = set()
        self._next_commit: list[asyncio.Future[None]] = []
        self._this_commit: list[asyncio.Future[None]] = []
        self._watchers: dict[str, set[asyncio.Future[None]]] = defaultdict(set)
        self._handoff_watchers: dict[asyncio.Future[HandoffView], Callable[[HandoffView], bool]] = {}
        self.stepping_at = math.inf  # the time of the step that is under way
        self._slowest_pass_s = 0.0
        self._over = False

    @property
    def is_certain(self) -> bool:
        """Whether no successor can have begun, so that what the core holds is the newest that any client was told."""
        return not self._over and self._leadership.is_certain

    async def run(self, *beside: Coroutine[None, None, None]) -> None:
        """Returns once this controller is deposed, and raises any other error that ends the term."""
        stopped_jobs = StoppedJobs(self.core, Catalogue(self.resources.blobs), self.now)
        parts = (self._commit(), self._tick(), self._stay_awake(), self._inbox.run(), self._leadership.deposed())
        tasks = [asyncio.create_task(part) for part in (*parts, stopped_jobs.run(), self.long_logs.run(), *beside)]
        tasks.append(asyncio.create_task(FirstFiles(self.core, self.resources.blobs, self.apply, self.copies).run()))
        self._background.watch_space()
        self._background.tidy_shared_folder()
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                task.result()
        except asyncio.CancelledError:
            await self._save_logs(stopped_jobs)
            raise
        finally:
            self._over = True
            self.check_open_calls()
            self.upload_sizes.close()
            for task in tasks:
                task.cancel()
            self._background.cancel()
            self.connections.close()
            watchers: list[asyncio.Future[Any]] = [future for futures in self._watchers.values() for future in futures]
            watchers += [*self._next_commit, *self._this_commit, *self._applying]
            for waiter in (*watchers, *self._handoff_watchers):
                _abandon(waiter)

    async def apply(self, change: Callable[[float], T]) -> T:
        """Queues a change to the core, and returns its result. `change` is given the time at which it runs.

        This is the only way for routes and background calls to change the core. It does not wait for the commit.
        """
        self._check_leading()
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()

        def make() -> None:
            if not future.done():
                self._woken.set()
                try:
                    future.set_result(change(self.now()))
                except Exception as error:
                    future.set_exception(error)

        self._inbox.post(make, is_request=True)
        self._applying.add(future)
        try:
            return await future
        finally:
            self._applying.remove(future)

    def check_open_calls(self, cause: object = None) -> None:
        """Ends the requests that have lost their rights. `cause` is the request that has just changed some."""
        for check in self.open_calls:
            check(cause)

    def turned_away(self, why: str) -> None:
        self._inbox.post(lambda: self.core.machines.turned_away(self.now(), why))

    async def committed(self, job: str | None = None) -> None:
        """Returns once everything that the core now holds, or all that it holds of one job, is in the records."""
        if not self.is_certain:
            raise BusyError("this controller no longer leads, or cannot reach the record store")
        now = self.now()
        if job is not None and self.core.is_recorded(now, job):
            return
        future = asyncio.get_running_loop().create_future()
        if job is None:
            self._next_commit.append(future)
        else:  # at the front, so that a status request is not answered after a whole burst of commands
            (self._this_commit if self.core.is_being_recorded(now, job) else self._next_commit).insert(0, future)
        self._woken.set()
        try:
            async with asyncio.timeout(_COMMIT_PATIENCE_S):
                await future
        except TimeoutError:
            raise BusyError("the record store is not answering") from None

    async def until(self, job: str, ready: Callable[[], bool], wait_s: float, every_s: float = math.inf) -> None:
        """Waits for a condition on one job. It is tested when the job changes, and after `every_s` without a change."""
        deadline = self.now() + wait_s
        while not ready() and (left_s := deadline - self.now()) > 0:
            self._check_leading()
            future = asyncio.get_running_loop().create_future()
            self._watchers[job].add(future)
            try:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(min(left_s, every_s)):
                        await future
            finally:
                self._watchers[job].discard(future)
                if not self._watchers[job]:
                    del self._watchers[job]

    async def next_handoff(self, wanted: Callable[[HandoffView], bool], wait_s: float) -> HandoffView | None:
        self._check_leading()
        future: asyncio.Future[HandoffView] = asyncio.get_running_loop().create_future()
        self._handoff_watchers[future] = wanted
        try:
            async with asyncio.timeout(wait_s):
                return await future
        except TimeoutError:
            return None
        finally:
            del self._handoff_watchers[future]

    async def _save_logs(self, stopped_jobs: StoppedJobs) -> None:
        deadline = time.monotonic() + _STOPPING_S
        try:
            async with asyncio.timeout(_SAVE_LOGS_S):
                self._measure_room()
                await self.apply(lambda _: self.core.save_logs())
                await self.committed()
            with contextlib.suppress(TimeoutError):  # a stop must not wait long for a store that is down
                async with asyncio.timeout(deadline - time.monotonic()):
                    await stopped_jobs.store(with_ended=True)
                    await self.long_logs.store()
        except (TimeoutError, BusyError):
            log.warning("the jobs' logs could not be recorded within %g s; only their ends are kept", _SAVE_LOGS_S)

    def _measure_room(self) -> None:
        """On a full disk, logs must not use up the room that is reserved for the commits which free some."""
        if isinstance(spec := self.resources.settings.records, SqliteSpec):
            with contextlib.suppress(OSError):  # the next commit names the cause
                self.core.outbox.spare_bytes = (shutil.disk_usage(spec.path).free - _KEPT_FREE_BYTES) / _COPIES_STORED

    def _check_leading(self) -> None:
        if self._over:
            raise BusyError("this controller no longer leads")

    async def _tick(self) -> None:
        swept_at = noted_at = self.now()
        while True:
            self._measure_room()
            self._woken.set()
            await asyncio.sleep(self.core.tick_s)
            async with self._inbox.lock:
                self.core.tick(now := self.now(), self._inbox.waiting_since)
                if now - swept_at > _SWEEP_S:
                    swept_at = now
                    self.connections.drop_idle()
            if now - noted_at >= _ALIVE_S:
                noted_at = now
                self.resources.history.note("alive", leader=self._leadership.number)

    async def _stay_awake(self) -> None:
        """Tells the failure detector that the process is running, so that a long step is not taken for a pause."""
        while True:
            await asyncio.sleep(TICK_S)
            if not self.is_certain:
                self.check_open_calls()
            self.core.detector.awake(self.now())
            if self.resources.handshake_queue.crowded:
                self.core.detector.crowded(self.now())

    async def _commit(self) -> None:
        """The main loop: step, commit, release."""
        recorded_at = self.now()
        while True:
            await self._woken.wait()
            async with self._inbox.lock:
                self._woken.clear()
                self._this_commit, self._next_commit = self._next_commit, []
                batch = await self._step()
                handoffs = self._describe(batch.handoffs)
            if not batch.steps and self.core.ledger.machines and self.now() - recorded_at >= PULSE_S:
                batch.steps = [{}]  # for the clock alone, which tells the next leader when an outage began
            if batch.steps:
                recorded_at = self.now()
                batch.steps[0] |= self._clock.reading()  # last in its step, so that a full step is still atomic
                self._inbox.gives_way = True
                with self._timings.commit.time():
                    await self._leadership.commit(*batch.steps)
                self._inbox.gives_way = False
                self._timings.written.inc(sum(len(value or b"") for step in batch.steps for value in step.values()))
            self.core.committed(recorded_at)
            await in_slices(self._release(batch, handoffs))
            if self.core.pending:
                self._woken.set()
            await asyncio.sleep(
                min(max(self._inbox.behind_s, len(self.connections) * _GATHER_S_A_LINK), _LONGEST_GATHER_S)
            )

    async def _step(self) -> Batch:
        planner = self.core.planner
        passes, began, now = planner.passes, time.thread_time(), self.now()
        self.stepping_at = now
        batch = await in_slices(self.core.stepping(now, self._inbox.waiting_since))
        self.stepping_at = math.inf
        if planner.passes != passes:
            took_s = time.thread_time() - began
            self._timings.plan.observe(took_s)
            planner.set_pass_time(took_s)
            if (wall_s := self.now() - now) > self._slowest_pass_s:
                self._slowest_pass_s = wall_s
                self.resources.history.note("slowest_pass", wall_s=wall_s, cpu_s=took_s)
        return batch

    def _describe(self, jobs: list[str]) -> list[HandoffView]:
        active = filter(None, map(self.core.active.get, jobs if self._handoff_watchers else ()))
        return list(filter(None, (views.handoff(self.core, job) for job in active)))

    def _release(self, batch: Batch, handoffs: list[HandoffView]) -> Work[None]:
        """Acts on a batch whose writes are committed: wakes waiting requests, sends messages and starts background
        calls.
        """
        for event, facts in batch.notes:
            self.resources.history.note(event, **{"leader": self._leadership.number, **facts})
        watchers = [future for job in batch.changed for future in self._watchers.get(job, ())]
        for waiter in (*self._this_commit, *watchers):
            if not waiter.done():
                waiter.set_result(None)
        yield from self.connections.publishing(batch.messages)
        self._background.start(batch)
        for event, facts in batch.notes:
            if event in _LOGGED:
                log.info("%s %s", event, " ".join(f"{name}={value!r:.300}" for name, value in facts.items()))
                yield
        for error in batch.errors:
            self._timings.errors.inc()
            log.error("%s", error)
        for watcher, wanted in self._handoff_watchers.items():
            if not watcher.done() and (handoff := next(filter(wanted, handoffs), None)):
                watcher.set_result(handoff)


def _abandon(waiter: "asyncio.Future[Any]") -> None:
    if not waiter.done():
        waiter.set_exception(BusyError("this controller no longer leads"))
