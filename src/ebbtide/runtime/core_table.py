"""A machine's core scheduler: a table in shared memory of who holds each core and who waits for one.

There is no scheduler process. Whoever changes the table then hands the free cores to the best waiters, in the order
that `policy.priority` defines. A holder normally gives way between two blocks. One that stays in a block for over
`TURN_S` while a better worker waits is suspended with SIGSTOP, and continued when it is the best waiter again.
See journal/core-scheduler.md.

The lock is a byte of the table's file, so the kernel frees it if its owner dies. If its owner is stopped, the others
move on to the next byte. No result depends on the table: at worst, two workers share a core until their blocks end.
"""

import contextlib
import fcntl
import mmap
import os
import signal
import socket
import time
from collections.abc import Iterator

import numpy as np
from msgspec import Struct

from ebbtide import linux
from ebbtide.history import History

WORKERS_PER_CORE = 32  # the most that a machine runs
TURN_S = 0.05
MARGIN_S = 0.01  # a core is taken from its holder only for a deadline that is this much nearer
LOCK_PATIENCE_S = 1.0
NOBODY = 0  # places are numbered from 1
WHOLE = -1e12  # the deadline of a worker that keeps a whole core
_INELIGIBLE_S = 1e9  # is added to the deadline of a worker that has used up its job's claim
_COLUMNS = 14


class Cores(Struct, frozen=True):
    """A machine's cores, and where its processes find their table."""

    path: str
    count: int
    cpus: list[int] | None  # one or more for each core, if they are this machine's alone

    @classmethod
    def create(cls, count: int, cpus: list[int] | None) -> "Cores":
        """The table lasts as long as this process."""
        file = linux.memfd_create("ebbtide-cores")
        os.ftruncate(file, 8 * _COLUMNS * (count * WORKERS_PER_CORE + 1))
        return cls(f"/proc/{os.getpid()}/fd/{file}", count, cpus if cpus and len(cpus) >= count else None)


class CoreTable:
    """One process's view of the table.

    Each worker has a place, which indexes the columns. Times are those of `time.perf_counter`, which on Linux is the
    same clock in every process.
    """

    def __init__(self, cores: Cores, history: History) -> None:
        self.cpus, self._history = cores.cpus, history
        self._file = os.open(cores.path, os.O_RDWR)
        words = np.frombuffer(mmap.mmap(self._file, 0), np.float64).reshape(_COLUMNS, -1)
        self._arrays = list(words)
        columns: list[memoryview[float]] = [column.data.cast("B").cast("d") for column in words]
        # The worker writes these without the lock.
        self.waiting, self.due_at, self.eligible_at, self.charged_until, self.share, self.seen_at = columns[:6]
        self.pid, self.job, self.bell, self.suspended_at, self.suspended_s = columns[6:11]
        self.holder = columns[11][: cores.count]  # by core
        self.best_waiter, self.crowded, self._lock_byte = (columns[12][word : word + 1] for word in range(3))
        self.progress = columns[13]  # orders the workers of one job: the iteration, and then the time computed in it
        self.socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self._to_wake: list[int] = []

    def join(self, job: int) -> int:
        """Returns this process's place. From now on, `socket` becomes readable when it should look at the table."""
        self.socket.bind("")  # the kernel picks a name of five hex digits, with no file
        self._history.note("shares_cores", pid=os.getpid(), cores=len(self.holder))
        with self.changing():
            place = self.pid.tolist().index(0, 1)
            self.pid[place], self.job[place] = os.getpid(), job
            self.bell[place], self.suspended_s[place] = int(self.socket.getsockname()[1:], 16), 0.0
        return place

    def remove(self, pid: int) -> None:
        """Frees the place and the core of a process that has ended."""
        if pid and pid in (pids := self.pid.tolist()):
            with self.changing():
                self.release(place := pids.index(pid))
                self.pid[place] = self.suspended_at[place] = 0.0

    def suspended(self) -> set[int]:
        """The pids of the workers that the scheduler has stopped."""
        return {int(pid) for pid, since in zip(self.pid, self.suspended_at, strict=True) if since}

    def core_of(self, place: int) -> int | None:
        holders = self.holder.tolist()
        return holders.index(place) if place in holders else None

    def rank(self, place: int, now: float) -> float:
        """The lowest goes first."""
        ineligible = self.eligible_at[place] > now or self.charged_until[place] > now
        return self.due_at[place] + _INELIGIBLE_S * ineligible

    def outranks(self, place: int, holder: int, now: float) -> bool:
        return self.job[place] != self.job[holder] and self.rank(place, now) < self.rank(holder, now) - MARGIN_S

    def lags(self, place: int, holder: int, by_s: float) -> bool:
        """Whether a waiter of the holder's own job is this far behind it. Taking turns, the two finish together."""
        return self.job[place] == self.job[holder] and self.progress[place] + by_s < self.progress[holder]

    def charge(self, place: int, now: float) -> None:
        """Counts the time since the holder was last seen against its share, and marks it as seen."""
        self.charged_until[place] += (now - self.seen_at[place]) / self.share[place]
        self.progress[place] += now - self.seen_at[place]
        self.seen_at[place] = now

    def release(self, place: int) -> None:
        """Within `changing`: the worker neither holds a core nor waits for one."""
        self.waiting[place] = 0.0
        while (core := self.core_of(place)) is not None:
            self.holder[core] = NOBODY

    def review(self) -> None:
        """Acts on what time alone has changed: who is eligible, and whose turn is over."""
        with self.changing():
            pass

    @contextlib.contextmanager
    def changing(self) -> Iterator[None]:
        """Locks the table for a change, and then hands out the cores."""
        byte = self._lock()
        try:
            yield
            self._hand_out(time.perf_counter())
        finally:
            fcntl.lockf(self._file, fcntl.LOCK_UN, 1, byte)
        while self._to_wake:  # after unlocking, since a worker that wakes may take our CPU
            with contextlib.suppress(OSError):  # it has ended, or has not yet read earlier wake-ups
                self.socket.sendto(b"!", b"\0%05x" % int(self.bell[self._to_wake.pop()]))

    def _lock(self) -> int:
        first, pauses = int(self._lock_byte[0]), 0
        while True:
            byte = int(self._lock_byte[0])
            try:
                fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, byte)
                return byte
            except BlockingIOError:
                pauses += 1  # counted, not timed, so that a pause of the whole machine breaks no lock
                if pauses > LOCK_PATIENCE_S / 1e-4 and byte == first:
                    self._lock_byte[0] = byte + 1
                time.sleep(5e-5)

    def _hand_out(self, now: float) -> None:
        holder, best = self.holder, self._find_best_waiter(now)
        while best and (core := self._free_core_for(best, now)) is not None:
            self._grant(core, best, now)
            best = self._find_best_waiter(now)
        # If whole cores leave none for a waiter, their holders must lend too, or two jobs could wait for each other.
        crowded = bool(best) and all(self.due_at[int(place)] == WHOLE for place in holder)
        if crowded:
            self._to_wake += map(int, holder)
        self.best_waiter[0], self.crowded[0] = best, crowded

    def _find_best_waiter(self, now: float) -> int:
        waiting, due_at, eligible_at, charged_until = self._arrays[:4]
        places = waiting.nonzero()[0]
        if len(places) <= 1:
            return int(places[0]) if len(places) else NOBODY
        ranks = due_at + _INELIGIBLE_S * (np.maximum(eligible_at, charged_until) > now)
        job, progress = self._arrays[7][places], self._arrays[13][places]
        return int(places[np.where(job == job[ranks[places].argmin()], progress, np.inf).argmin()])

    def _free_core_for(self, waiter: int, now: float) -> int | None:
        """A core that is free, or else that of the worst holder whose turn is over and whom the waiter outranks."""
        holders = [int(place) for place in self.holder]
        if NOBODY in holders:
            usual = waiter % len(holders)
            return usual if holders[usual] == NOBODY else holders.index(NOBODY)
        overdue = [place for place in holders if now - self.seen_at[place] > TURN_S and self.due_at[place] != WHOLE]
        for place in overdue:
            self.charged_until[place] += max(now - self.seen_at[place] - TURN_S, 0.0) / self.share[place]
            self.seen_at[place] = now - TURN_S
        worst = max(overdue, key=lambda place: self.rank(place, now), default=NOBODY)
        if not worst or not self.outranks(waiter, worst, now):
            return None
        pid = int(self.pid[worst])
        self._history.note("core_taken", pid=pid, at=now)
        if linux.is_running(pid):  # a process that someone else has stopped is not ours to continue
            self.charge(worst, now)
            self.suspended_at[worst], self.waiting[worst] = now, 1.0
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGSTOP)
        return holders.index(worst)

    def _grant(self, core: int, place: int, now: float) -> None:
        pid, since = int(self.pid[place]), self.suspended_at[place]
        with contextlib.suppress(ProcessLookupError):  # the agent will remove it
            if since:
                self._history.note("core_returned", pid=pid, at=now)
                self.suspended_s[place] += now - since
            elif self.cpus:
                os.sched_setaffinity(pid, [self.cpus[core]])  # the worker undoes this once it runs there
        self.holder[core], self.waiting[place], self.seen_at[place] = place, 0.0, now
        if since:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
            self.suspended_at[place] = 0.0
        elif pid != os.getpid():
            self._to_wake.append(place)
