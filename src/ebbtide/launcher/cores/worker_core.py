"""Keeps a worker's ranks on one core, and gives that core up when another worker has a better right to it.

The kernel schedules the ranks of a worker among themselves. The worker only decides which core they are on, and whether
they run at all. It cannot see a rank begin or end a wait, so while cores are in demand it looks every few milliseconds.
A rank that wakes between two looks runs on its last core until the next one, and that time counts as used too.
See journal/turn-of-a-sleep.md.
"""

import asyncio
from time import perf_counter
from typing import NamedTuple, Protocol

from ebbtide.autoscale.priority import Priority
from ebbtide.base import linux
from ebbtide.launcher.cores.sleeps import Sleeps
from ebbtide.launcher.cores.table import TURN_S, CoreTable
from ebbtide.launcher.cores.turns import Turns

LOOKS_A_ROUND = 100
LEAST_LOOK_GAP_S, MOST_LOOK_GAP_S = 0.002, TURN_S / 2
TIMER_S = 0.001  # the event loop runs a shorter timer at once
CROWDED_SHARE = 0.75  # ranks that get less of their processor than this may be sharing it with strangers


class Tenants(Protocol):
    """A worker's ranks, as its core sees them."""

    def are_computing(self) -> bool:
        """Whether any rank would use a core at this moment."""

    def cpu_s(self) -> float:
        """The processor time that ranks have used in this worker so far."""

    def pin(self, cpu: int) -> None: ...

    def follow_core(self) -> None:
        """`WorkerCore.is_paused` has changed."""

    def wake(self, rank: int, held_s: float) -> None:
        """The rank's sleep has ended, after this long on a core."""


class CoreUse(NamedTuple):
    """What a worker has had of the machine's cores in one round."""

    held_s: float
    slept_s: float  # the part of that which went to sleeps that have ended
    borrowed_s: float  # processor time that its ranks used while it held no core
    waited_s: float
    turns: int
    spans: list[tuple[float, float]]


class WorkerCore:
    """Takes turns on the machine's cores on behalf of one worker's ranks."""

    def __init__(self, table: CoreTable, job: str, speed: float, tenants: Tenants) -> None:
        self._table, self._tenants, self._loop = table, tenants, asyncio.get_running_loop()
        self._turns = Turns(table, job, speed, self._review)
        self._sleeps = Sleeps()
        self.only_sleeps = False  # the job's costs are sleeps, so its arithmetic needs no turn
        self.cpu: int | None = None
        self.is_paused = False  # the ranks must stand still, since the worker waits for a core
        self._paused_s = self._paused_at = 0.0  # the pauses that have ended, and when the last one began
        self._is_running = self._is_member = False
        self._sleeping_since: float | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._look_gap_s = LEAST_LOOK_GAP_S
        self._borrowed_s = self._slept_s = self._cpu_s = 0.0
        self._borrows_from_s: float | None = 0.0  # the ranks' processor time when the worker's last turn ended
        self._accounted_at = perf_counter()

    @property
    def is_whole(self) -> bool:
        return self._turns.whole

    def unpaused_s(self) -> float:
        """Reads a clock that stops while the ranks are paused. It shows 0 until their first pause."""
        return self._paused_at and (self._paused_at if self.is_paused else perf_counter()) - self._paused_s

    def prioritise(self, priority: Priority | None, share: float) -> None:
        self._turns.prioritise(priority, share)
        self._review()

    def follow(self, is_running: bool, is_member: bool) -> None:
        """Says whether any rank has been let run, and whether the worker has ranks at all."""
        if (is_running, is_member) != (self._is_running, self._is_member):
            self._is_running, self._is_member = is_running, is_member
            self._review()

    def spend(self, rank: int, seconds: float) -> None:
        """The rank sleeps until the worker has held a core for this long on its behalf."""
        self._pass_time(perf_counter())
        self._sleeps.add(rank, seconds)
        self.only_sleeps = True
        self._review()

    def account(self, iteration: int) -> CoreUse:
        self._review()  # a core that has been taken must not count for the next round
        held_s, waited_s, turns, spans = self._turns.account(iteration)
        now, cpu_s, borrowed_s = perf_counter(), self._tenants.cpu_s(), self._borrowed_s
        if self._borrows_from_s is not None:
            borrowed_s += cpu_s - self._borrows_from_s
            self._borrows_from_s = cpu_s
        # Simulated machines may share their host's processors. The kernel wakes the worker itself on an idle one.
        if not self._table.cpus and cpu_s - self._cpu_s < CROWDED_SHARE * held_s:
            self._pin(linux.current_cpu())
        self._look_gap_s = min(max((now - self._accounted_at) / LOOKS_A_ROUND, LEAST_LOOK_GAP_S), MOST_LOOK_GAP_S)
        self._accounted_at, self._cpu_s, self._borrowed_s = now, cpu_s, 0.0
        slept_s, self._slept_s = self._slept_s, 0.0
        return CoreUse(held_s, slept_s, borrowed_s, waited_s, turns, spans)

    @property
    def _is_undisputed(self) -> bool:
        return self._turns.whole and self._turns.core is not None and not self._table.crowded[0]

    def _wants_core(self) -> bool:
        if self.only_sleeps:
            return bool(self._sleeps)
        return self._is_running and (self._is_undisputed or self._tenants.are_computing())

    def _review(self) -> None:
        turns, now = self._turns, perf_counter()
        self._pass_time(now)
        wants = self._wants_core()
        holds = wants and turns.take(now)
        if not wants:
            turns.rest(now, self._is_member)
        if holds and self._table.cpus and turns.core is not None:
            self._pin(self._table.cpus[turns.core])
        elif holds and self.cpu is None:
            self._pin(linux.current_cpu())
        self._sleeping_since = perf_counter() if holds and self._sleeps else None  # a grant is later than `now`
        self._count_borrowing(now, holds)
        if self.is_paused != (must_wait := wants and not holds and not self.only_sleeps):
            self.is_paused = must_wait
            if must_wait:
                self._paused_at = now
            else:
                self._paused_s += now - self._paused_at
            self._tenants.follow_core()
        self._set_timer(holds)

    def _pass_time(self, now: float) -> None:
        if self._sleeping_since is not None:
            held_s, self._sleeping_since = now - self._sleeping_since, now
            for rank, slept_s in self._sleeps.advance(held_s):
                self._slept_s += slept_s
                self._tenants.wake(rank, slept_s)

    def _count_borrowing(self, now: float, holds: bool) -> None:
        if holds and self._borrows_from_s is not None:
            self._borrowed_s += self._tenants.cpu_s() - self._borrows_from_s
            self._borrows_from_s = None
        elif not holds and self._borrows_from_s is None:
            # The turn ended at `now`, and the ranks may have run ever since.
            self._borrows_from_s = self._tenants.cpu_s() - (perf_counter() - now)

    def _set_timer(self, holds: bool) -> None:
        """A worker that waits for a core needs none, since `Turns` wakes it."""
        if self._timer:
            self._timer.cancel()
        if holds and self._sleeps:
            gap_s = self._sleeps.next_s if self._turns.whole else min(self._sleeps.next_s, MOST_LOOK_GAP_S)
            self._timer = self._loop.call_later(max(gap_s, TIMER_S) if gap_s else 0.0, self._review)
        elif self._is_running and not (self.only_sleeps or self._is_undisputed or self.is_paused):
            self._timer = self._loop.call_later(self._look_gap_s, self._review)

    def _pin(self, cpu: int) -> None:
        if cpu != self.cpu:
            self.cpu = cpu
            self._tenants.pin(cpu)
