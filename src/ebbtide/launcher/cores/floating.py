"""Ranks that share cores *float*: the kernel runs them on any CPU that no worker keeps whole. Their worker steers it.

On a dedicated machine, each worker gives its ranks a real-time priority by its job's claim and slack, and by how
busy they are. Elsewhere the kernel shares the CPUs out fairly, and a worker that is beyond its claim pauses its ranks
while one that is within its claim goes short. See journal/cores-through-the-kernel.md.
"""

import math
from typing import NamedTuple

import numpy as np

from ebbtide.base import real_time
from ebbtide.launcher.cores.table import NOBODY, CoreTable

LOOK_EVERY_S = 0.1
# Priorities are coarse, since ranks of one priority never preempt each other, and so keep their caches.
LEVELS = 2  # between an idle rank and one that always computes, and for each factor of e in a job's slack
LEVEL_AT_NO_SLACK = 30
MEMORY_S = 0.4  # of the average that says how busy a rank is
SHORT_SHARE = 0.25  # a worker goes short if it waits for this much of the time in which it could compute,
LEAST_WAIT_S = 0.005  # and for this long between two looks
SHORT_FOR_S = 0.5  # others make way for it for this long


class Reading(NamedTuple):
    """One rank's totals so far."""

    cpu_s: float
    queued_s: float


class Placing(NamedTuple):
    """Where and how the kernel is to run a worker's ranks."""

    cpus: frozenset[int]
    priority: int = real_time.ORDINARY


class Floating:
    """One worker's part in that. It has no clock or timer."""

    def __init__(self, table: CoreTable, place: int) -> None:
        self._table, self._place = table, place
        self.slack_s = 0.0  # of the job
        self._readings: dict[int, Reading] = {}
        self._busy: dict[int, float] = {}  # by rank
        self._looked_at = 0.0

    def begin(self, now: float, readings: dict[int, Reading]) -> None:
        self._looked_at, self._readings = now, readings

    def observe(self, now: float, readings: dict[int, Reading]) -> float:
        """Charges the ranks' use since the last look. Returns how much less a core of their own would have taken."""
        table, place, passed_s = self._table, self._place, max(now - self._looked_at, 1e-6)
        kept, used_s, longest_s, busy = math.exp(-passed_s / MEMORY_S), 0.0, 0.0, {}
        for rank, reading in readings.items():
            before = self._readings.get(rank, reading)
            cpu_s, queued_s = reading.cpu_s - before.cpu_s, max(reading.queued_s - before.queued_s, 0.0)
            used_s, longest_s = used_s + cpu_s, max(longest_s, cpu_s + queued_s)
            busy[rank] = kept * self._busy.get(rank, 0.0) + (1 - kept) * min(cpu_s / passed_s, 1.0)
        self._looked_at, self._readings, self._busy = now, readings, busy
        uncharged = min((now - table.charged_at[place]) / passed_s, 1.0)  # each new priority settles all earlier use
        table.charged_until[place] += uncharged * used_s / table.share[place]
        if (waited_s := max(longest_s - used_s, 0.0)) > max(SHORT_SHARE * longest_s, LEAST_WAIT_S):
            table.short_until[place] = now + SHORT_FOR_S
        return waited_s

    def placing(self, now: float) -> Placing:
        table = self._table
        if not (cpus := table.shared_cpus()):  # whole cores have filled the machine, and the job is about to leave
            return Placing(frozenset(table.floating_cpus))
        if not table.is_real_time:
            return Placing(cpus)
        busy = max(self._busy.values(), default=0.0)
        if not table.is_eligible(self._place, now):
            return Placing(cpus, real_time.LOWEST_RANK + round(LEVELS * busy))
        level = LEVEL_AT_NO_SLACK + round(LEVELS * (busy - math.asinh(self.slack_s)))
        return Placing(cpus, min(max(level, real_time.LOWEST_RANK + LEVELS + 1), real_time.HIGHEST_RANK))

    def must_pause(self, now: float) -> bool:
        table, place = self._table, self._place
        if table.is_eligible(place, now):
            return False
        if NOBODY not in table.holder:
            return True
        if table.is_real_time:
            return False
        are_short = (np.asarray(table.short_until) > now) & (np.asarray(table.job) != table.job[place])
        return any(table.is_eligible(other, now) for other in are_short.nonzero()[0])
