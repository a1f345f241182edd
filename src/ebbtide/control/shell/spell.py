"""One spell as leader: step the core, commit its writes, and only then let the rest of the batch out.

Every event reaches the core through one inbox, which waits while a step is under way. Reads need not wait.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import views
from ebbtide.control.core.commands import BusyError, Commands
from ebbtide.control.core.controller import Controller, Setup
from ebbtide.control.core.hearing import TICK_S
from ebbtide.control.core.outbox import Batch
from ebbtide.control.shell.errands import Errands, Outside
from ebbtide.control.shell.metrics import Timings
from ebbtide.control.shell.switchboard import Switchboard
from ebbtide.control.shell.turns import Inbox, in_slices
from ebbtide.protocol.api import Handoff
from ebbtide.store.records import Leadership
from ebbtide.store.redundancy import Documents
from ebbtide.work import Work

_COMMIT_PATIENCE_S = 10.0  # of a caller of the API, who then tries another controller
_SAVE_LOGS_S = 5.0  # as the controller stops. Agents resend what they have sent in this time
_PLANNING_SHARE = 0.1  # of one core, for passes that no recovery waits for
_STRAINED_SHARE = 0.25  # if passes would otherwise come less often than once a second
_GATHER_S_A_LINK = 5e-6  # between batches: a large fleet, or a queue of events, makes them larger and fewer
_LONGEST_GATHER_S = 0.03
_SWEEP_S = 10.0
_COPIES_AT_ONCE = 2  # of the states that new jobs start from
_SCANS_AT_ONCE = 2  # of the catalogue of ended jobs. Its threads end when the spell is dropped
_ALIVE_S = 1.0  # between the history's signs of life, from which an audit tells when machines were in nobody's care
_LOGGED = frozenset({"term", "ended", "pool", "paused", "save_interval"})

T = TypeVar("T")
log = logging.getLogger(__name__)


class Spell:
    def __init__(
        self, outside: Outside, leadership: Leadership, records: Mapping[str, bytes], timings: Timings
    ) -> None:
        settings = outside.settings
        self.outside = outside
        self._leadership = leadership
        self._timings = timings
        # Unix time that cannot jump, so that setting the host's clock kills nobody.
        self._epoch = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
        setup = Setup(outside.authority.issue, settings.blobs, settings.pool, settings.tuning, settings.speed)
        self.core = Controller(setup, leadership.number, secrets.token_hex(6), records, self.now())
        self.commands = Commands(self.core)
        self.catalogue = Catalogue(Documents(outside.blobs))
        self.scans = ThreadPoolExecutor(_SCANS_AT_ONCE, "catalogue")
        self.copies = ThreadPoolExecutor(_COPIES_AT_ONCE, "origin")
        self._woken = asyncio.Event()
        self._inbox = Inbox(self.now)
        self.switchboard = Switchboard(self.core, self.now, self._woken.set, self._inbox.post)
        self._errands = Errands(outside, self.core, self.apply)
        self._applying: set[asyncio.Future[Any]] = set()
        self._next_commit: list[asyncio.Future[None]] = []
        self._this_commit: list[asyncio.Future[None]] = []
        self._watchers: dict[str, set[asyncio.Future[None]]] = defaultdict(set)
        self._handoff_watchers: dict[asyncio.Future[Handoff], Callable[[Handoff], bool]] = {}
        self._slowest_pass_s = 0.0
        self._over = False

    def now(self) -> float:
        return self._epoch + time.clock_gettime(time.CLOCK_BOOTTIME)

    async def run(self) -> None:
        """Returns once deposed, and raises whatever else ends the spell."""
        parts = (self._commit(), self._tick(), self._stay_awake(), self._inbox.run(), self._leadership.deposed())
        tasks = [asyncio.create_task(part) for part in parts]
        self._errands.watch_space()
        try:
            done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                task.result()
        except asyncio.CancelledError:
            await self._save_logs()
            raise
        finally:
            self._over = True
            for task in tasks:
                task.cancel()
            self._errands.cancel()
            self.switchboard.close()
            watchers: list[asyncio.Future[Any]] = [future for futures in self._watchers.values() for future in futures]
            watchers += [*self._next_commit, *self._this_commit, *self._applying]
            for waiter in (*watchers, *self._handoff_watchers):
                _abandon(waiter)

    async def apply(self, change: Callable[[float], T]) -> T:
        """The only way to change the core from outside. `change` is given the time, when its turn comes."""
        self._check()
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()

        def make() -> None:
            if not future.done():
                self._woken.set()
                try:
                    future.set_result(change(self.now()))
                except Exception as error:
                    future.set_exception(error)

        self._inbox.post(make)
        self._applying.add(future)
        try:
            return await future
        finally:
            self._applying.remove(future)

    async def committed(self, job: str | None = None) -> None:
        """Returns once everything that the core now holds, or all that it holds of one job, is in the records."""
        self._check()
        now = self.now()
        if job is not None and self.core.is_recorded(now, job):
            return
        future = asyncio.get_running_loop().create_future()
        if job is None:
            self._next_commit.append(future)
        else:  # first in line, so that it is not answered after a whole burst of commands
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
            self._check()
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

    async def next_handoff(self, wanted: Callable[[Handoff], bool], wait_s: float) -> Handoff | None:
        self._check()
        future: asyncio.Future[Handoff] = asyncio.get_running_loop().create_future()
        self._handoff_watchers[future] = wanted
        try:
            async with asyncio.timeout(wait_s):
                return await future
        except TimeoutError:
            return None
        finally:
            del self._handoff_watchers[future]

    async def _save_logs(self) -> None:
        try:
            async with asyncio.timeout(_SAVE_LOGS_S):
                await self.apply(lambda _: self.core.save_logs())
                await self.committed()
        except TimeoutError:
            log.warning("the jobs' logs could not be recorded within %g s; only their ends are kept", _SAVE_LOGS_S)

    def _check(self) -> None:
        if self._over:
            raise BusyError("this controller no longer leads")

    async def _tick(self) -> None:
        swept_at = noted_at = self.now()
        while True:
            self._woken.set()
            await asyncio.sleep(self.core.tick_s)
            async with self._inbox.lock:
                self.core.hearing.unread_since = self._inbox.waiting_since
                self.core.tick(now := self.now())
                if now - swept_at > _SWEEP_S:
                    swept_at = now
                    self.switchboard.drop_idle()
            if now - noted_at >= _ALIVE_S:
                noted_at = now
                self.outside.history.note("alive", leader=self._leadership.number)

    async def _stay_awake(self) -> None:
        """A tick waits for a step to end, which is no pause."""
        while True:
            await asyncio.sleep(TICK_S)
            self.core.hearing.awake(self.now())
            if self.outside.lobby.crowded:
                self.core.hearing.crowded(self.now())

    async def _commit(self) -> None:
        while True:
            await self._woken.wait()
            async with self._inbox.lock:
                self._woken.clear()
                self._this_commit, self._next_commit = self._next_commit, []
                batch = await self._step()
                handoffs = self._describe(batch.handoffs)
            if batch.steps:
                with self._timings.commit.time():
                    await self._leadership.commit(*batch.steps)
                self._timings.written.inc(sum(len(value or b"") for step in batch.steps for value in step.values()))
            self.core.outbox.committed()
            await in_slices(self._release(batch, handoffs))
            if self.core.pending:
                self._woken.set()
            await asyncio.sleep(
                min(max(self._inbox.behind_s, len(self.switchboard) * _GATHER_S_A_LINK), _LONGEST_GATHER_S)
            )

    async def _step(self) -> Batch:
        planner = self.core.planner
        passes, began, now = planner.passes, time.thread_time(), self.now()
        self.core.hearing.unread_since = self._inbox.waiting_since
        batch = await in_slices(self.core.stepping(now))
        if planner.passes != passes:
            took_s = time.thread_time() - began
            self._timings.plan.observe(took_s)
            planner.pace_s = min(took_s / _PLANNING_SHARE, max(1.0, took_s / _STRAINED_SHARE))
            if (wall_s := self.now() - now) > self._slowest_pass_s:
                self._slowest_pass_s = wall_s
                self.outside.history.note("slowest_pass", wall_s=wall_s, cpu_s=took_s)
        return batch

    def _describe(self, jobs: list[str]) -> list[Handoff]:
        active = filter(None, map(self.core.active.get, jobs if self._handoff_watchers else ()))
        return list(filter(None, (views.handoff(self.core, job) for job in active)))

    def _release(self, batch: Batch, handoffs: list[Handoff]) -> Work[None]:
        for event, facts in batch.notes:
            self.outside.history.note(event, **{"leader": self._leadership.number, **facts})
        watchers = [future for job in batch.changed for future in self._watchers.get(job, ())]
        for waiter in (*self._this_commit, *watchers):
            if not waiter.done():
                waiter.set_result(None)
        yield from self.switchboard.publishing(batch.messages)
        self._errands.start(batch)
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
