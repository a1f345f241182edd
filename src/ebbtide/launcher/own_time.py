"""Finds the part of a rank's time that it would spend under `mpiexec` too, but that its message library cannot see.

The library counts the processor time of the thread that calls it, and only at each call. The worker adds that of the
rank's other threads and processes, and of whatever it has done since its last call. The kernel keeps no account of
sleeps and of waits for files, so the worker samples those. See journal/fixed-size-clock.md.
"""

import os
from contextlib import suppress
from typing import NamedTuple

from ebbtide.base import linux
from ebbtide.fabric.events import Counters
from ebbtide.launcher.resident import Resident

LAUNCH_S = 0.2  # the least that `mpiexec` takes to start and end a program, beyond the ranks' own loading


class Spent(NamedTuple):
    """A rank's time in one round."""

    computed_s: float  # the processor time of all its processes, outside the message library
    children_s: float  # the part of that which is not its first process's
    clock_s: float  # its critical-path clock, with the part of its own time that is not yet on that


class OwnTime:
    """One rank's own time on this worker."""

    def __init__(self, resident: Resident, threads: int = 1) -> None:
        self._resident, self._threads = resident, threads
        self._active_s = self._cpu_s = self._children_s = self._clock_s = 0.0  # up to the last round
        self._uncounted_s = 0.0
        self._unexplained_s = 0.0  # all of its time that the library has not counted, which bounds the samples' luck

    def sample(self, interval_s: float) -> bool:
        """Whether the rank is asleep by its own choice, and not queued or stopped. If so, the interval is counted."""
        resident = self._resident
        if resident.ports.fabric.fence or (resident.hooks and resident.hooks.is_throttled):
            return False
        if not (resident.is_computing and all(map(linux.is_asleep, resident.pids()))):
            return False
        if resident.hooks:
            resident.hooks.read()  # a rank that has just ended its step sleeps until its next order
        is_own = resident.is_computing  # it may also have begun a wait in MPI meanwhile
        self._uncounted_s += interval_s * is_own
        return is_own

    def end_round(self, before: Counters, now: Counters, charged_s: float) -> Spent:
        """Also lets the rank put its uncounted time on its clock, where its messages will carry it to the others.

        `charged_s` is all the processor time of the round, with that of processes that have exited.
        """
        resident, work_s, library_s = self._resident, now.work_s - before.work_s, now.library_s - before.library_s
        self._active_s += (active_s := resident.active_s() - self._active_s)
        is_restored = bool(before.work_s) and not self._cpu_s
        cpu_s, children_s = self._read_cpu_s()
        computed_s = cpu_s - library_s - (now.wait_cpu_s - before.wait_cpu_s)
        if self._threads > 1:  # each has a core, so the round took at least their mean, and at least the first one's
            computed_s = max(computed_s / self._threads, min(work_s, computed_s))
        if is_restored or not resident.is_alive:  # the kernel's accounts include the restore, or are gone
            computed_s = min(work_s, active_s)
        self._uncounted_s += computed_s - work_s
        self._unexplained_s += active_s - library_s - (now.wait_s - before.wait_s) - work_s
        uncounted_s = max(min(self._uncounted_s, self._unexplained_s), 0.0)
        resident.ports.fabric.allow_work(now.work_s + uncounted_s)
        # A message may have brought the same stretch of time already, so the addition must not outrun the wall.
        most_s = max(self._clock_s, before.clock_s) + active_s
        self._clock_s = max(min(now.clock_s + uncounted_s, most_s), now.clock_s)
        if not resident.is_alive:  # the library's count of work includes sleeps
            computed_s = min(computed_s, charged_s)
        return Spent(max(computed_s, 0.0), children_s, self._clock_s + (0.0 if resident.hooks else LAUNCH_S))

    def _read_cpu_s(self) -> tuple[float, float]:
        """What all of the rank's processes have used since the last round, and all but its first."""
        first_s, all_s, process = 0.0, 0.0, self._resident.process
        for pid in self._resident.pids():
            with suppress(OSError):
                cpu_s, reaped_ticks = linux.process_cpu_s(pid), sum(map(int, linux.status_fields(pid)[13:15]))
                first_s += cpu_s if process and pid == process.pid else 0.0
                all_s += cpu_s + reaped_ticks / os.sysconf("SC_CLK_TCK")
        gains_s = max(all_s - self._cpu_s, 0.0), max(all_s - first_s - self._children_s, 0.0)
        self._cpu_s, self._children_s = all_s, all_s - first_s
        return gains_s
