"""Finds the part of a rank's time that it would spend under `mpiexec` too, but that its message library cannot see.

The library counts the processor time of the thread that calls it, and only at each call. The worker adds the program's
sleeps, its waits for files, its other threads and processes, and whatever it has done since its last call. All else
that may have delayed the rank is taken off in full, so this errs on the low side. See journal/fixed-size-clock.md.
"""

from collections.abc import Mapping
from contextlib import suppress
from os import getpid, sysconf
from time import perf_counter, process_time
from typing import NamedTuple

from ebbtide.base import linux
from ebbtide.fabric.events import Counters
from ebbtide.launcher.resident import Resident

LOOK_EVERY_S = 0.1
LATE_S = 0.1  # a timer that is later than this shows that the worker, and perhaps its machine, has stood still
LONGEST_NAP_S = 0.1  # a waiting rank's counters are at most this far behind
LEAST_UNWATCHED_SHARE = 0.05  # of a rank's time; the library's own thread takes less


class Delays:
    """The time for which a worker may have held up its ranks, and which could pass for their own sleep.

    The worker traces them and takes their output, so they wait whenever it is busy, queued, stopped or full.
    """

    def __init__(self, residents: Mapping[int, Resident]) -> None:
        self._residents, self._stood_s = residents, 0.0
        self._taken_s, self._looked_at = self._total_s(), perf_counter()

    def take_s(self) -> float:
        """Since the last call."""
        self.look()
        before_s, self._taken_s = self._taken_s, self._total_s()
        return self._taken_s - before_s

    def _total_s(self) -> float:
        return process_time() + linux.queued_s(getpid()) + self._stood_s

    def look(self) -> None:
        """Call this every `LOOK_EVERY_S`."""
        before, self._looked_at = self._looked_at, perf_counter()
        is_full = any(resident.hooks and resident.hooks.is_throttled for resident in self._residents.values())
        if is_full or self._looked_at - before > LOOK_EVERY_S + LATE_S:
            self._stood_s += self._looked_at - before


class Spent(NamedTuple):
    """A rank's time in one round."""

    computed_s: float  # the processor time of all its processes, outside the message library
    children_s: float  # the part of that which is not its first process's
    uncounted_s: float  # of its own time, in this round or before, which is not yet on its clock


class OwnTime:
    """One rank's own time on this worker."""

    def __init__(self, resident: Resident) -> None:
        self._resident = resident
        self._active_s = self._cpu_s = self._children_s = 0.0  # up to the last round
        self._scheduled_s: dict[int, tuple[float, float]] = {}
        self._uncounted_s = 0.0

    def end_round(self, before: Counters, now: Counters, delayed_s: float) -> Spent:
        """Also lets the rank put its uncounted time on its clock, where its messages will carry it to the others."""
        resident, work_s = self._resident, now.work_s - before.work_s
        self._active_s += (active_s := resident.active_s() - self._active_s)
        if not resident.is_alive:  # the kernel's accounts have gone with it
            self._uncounted_s = max(self._uncounted_s - work_s, 0.0)
            return Spent(min(work_s, active_s), 0.0, self._uncounted_s)
        (cpu_s, children_s), (watched_s, queued_s) = self._read_cpu_s(), self._read_scheduled_s()
        library_s = now.library_s - before.library_s
        own_s = computed_s = max(cpu_s - library_s - (now.wait_cpu_s - before.wait_cpu_s), 0.0)
        # Further threads and ended children have waited for cores too, for who knows how long.
        if cpu_s - watched_s <= LEAST_UNWATCHED_SHARE * active_s:
            own_s = active_s - queued_s - delayed_s - library_s - (now.wait_s - before.wait_s)
        self._uncounted_s = max(self._uncounted_s + own_s - work_s, -LONGEST_NAP_S)
        if resident.hooks and resident.hooks.has_slept:  # the worker times these sleeps, which also wait for a core
            self._uncounted_s = 0.0
        resident.ports.fabric.allow_work(now.work_s + self._uncounted_s)
        return Spent(computed_s, children_s, max(self._uncounted_s, 0.0))

    def _read_cpu_s(self) -> tuple[float, float]:
        """What all of the rank's processes have used since the last round, and all but its first."""
        assert self._resident.process
        first_s = all_s = 0.0
        for pid in self._resident.pids():
            with suppress(OSError):
                cpu_s, reaped_ticks = linux.process_cpu_s(pid), sum(map(int, linux.status_fields(pid)[13:15]))
                first_s += cpu_s if pid == self._resident.process.pid else 0.0
                all_s += cpu_s + reaped_ticks / sysconf("SC_CLK_TCK")
        gains_s = max(all_s - self._cpu_s, 0.0), max(all_s - first_s - self._children_s, 0.0)
        self._cpu_s, self._children_s = all_s, all_s - first_s
        return gains_s

    def _read_scheduled_s(self) -> tuple[float, float]:
        """For how long the first threads of the rank's processes have run since the last round, and waited to."""
        before, self._scheduled_s = self._scheduled_s, {pid: linux.scheduled_s(pid) for pid in self._resident.pids()}
        ran_s, queued_s = (
            sum(now[part] - before.get(pid, (0.0, 0.0))[part] for pid, now in self._scheduled_s.items())
            for part in (0, 1)
        )
        return ran_s, queued_s
