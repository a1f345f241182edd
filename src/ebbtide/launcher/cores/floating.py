"""Ranks that share cores *float*: the kernel runs them on any CPU that no worker keeps whole.

Their worker looks at them now and then, and posts in the machine's table what they take and how urgent their job is.
"""

from typing import NamedTuple

from ebbtide.launcher.cores.table import CoreTable

# A look takes 0.5 ms with cold caches. So it is mostly made as a round ends, when the same clocks are read anyway.
SHORTEST_LOOK_GAP_S, LONGEST_LOOK_GAP_S = 0.7, 1.25


class Reading(NamedTuple):
    """One rank's totals so far."""

    cpu_s: float
    queued_s: float  # summed over its threads, if its job has asked for several
    spun_s: float = 0.0  # the part of `cpu_s` in which it only waited


class Use(NamedTuple):
    """A worker's ranks together, between two readings."""

    used_s: float
    spun_s: float  # the part of that in which they waited, on a CPU that nobody else wanted
    hindered_s: float  # how much sooner they would have got this far on one core of their own


def use_between(earlier: dict[int, Reading], later: dict[int, Reading]) -> Use:
    used_s = spun_s = longest_s = 0.0
    for rank, reading in later.items():
        before = earlier.get(rank, reading)
        cpu_s, queued_s = reading.cpu_s - before.cpu_s, max(reading.queued_s - before.queued_s, 0.0)
        used_s, longest_s = used_s + cpu_s, max(longest_s, cpu_s + queued_s)
        spun_s += min(max(reading.spun_s - before.spun_s - queued_s, 0.0), cpu_s)
    return Use(used_s, spun_s, max(longest_s - used_s, 0.0))


class Floating:
    """One worker's accounts of its floating ranks. It has no clock or timer."""

    def __init__(self, table: CoreTable, place: int, threads: int = 1) -> None:
        self._table, self._place, self._threads = table, place, threads
        self._readings: dict[int, Reading] = {}
        self.hindered_s = 0.0  # so far

    def begin(self, readings: dict[int, Reading]) -> None:
        self._readings = readings

    def observe(self, readings: dict[int, Reading], serving_s: float = 0.0) -> None:
        """Counts the ranks' use since the last look, and the worker's own `serving_s`.

        The job's slack falls as its ranks wait, so a job that is starved in a long iteration soon weighs more.
        """
        table, place = self._table, self._place
        used_s, spun_s, hindered_s = use_between(self._readings, readings)
        hindered_s /= self._threads
        self._readings, self.hindered_s = readings, self.hindered_s + hindered_s
        table.taken_s[place] += used_s + serving_s - spun_s
        table.spun_s[place] += spun_s
        table.slack_s[place] -= hindered_s
