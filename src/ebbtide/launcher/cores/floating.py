"""Ranks that share cores *float*: the kernel runs them on any CPU that no worker keeps whole.

Their worker looks at them now and then, and posts in the machine's table what they take and how urgent their job is.
"""

from typing import NamedTuple

from ebbtide.launcher.cores.table import CoreTable

LOOK_EVERY_S = 0.25


class Reading(NamedTuple):
    """One rank's totals so far."""

    cpu_s: float
    queued_s: float
    spun_s: float = 0.0  # the part of `cpu_s` in which it only waited


class Floating:
    """One worker's accounts of its floating ranks. It has no clock or timer."""

    def __init__(self, table: CoreTable, place: int) -> None:
        self._table, self._place = table, place
        self._readings: dict[int, Reading] = {}
        self.hindered_s = 0.0  # how much sooner the ranks would have got this far on a core of their own

    def begin(self, readings: dict[int, Reading]) -> None:
        self._readings = readings

    def observe(self, readings: dict[int, Reading], serving_s: float = 0.0) -> None:
        """Counts the ranks' use since the last look, and the worker's own `serving_s`.

        The job's slack falls as its ranks wait, so a job that is starved in a long iteration soon weighs more.
        """
        used_s = spun_s = longest_s = 0.0
        for rank, reading in readings.items():
            before = self._readings.get(rank, reading)
            cpu_s, queued_s = reading.cpu_s - before.cpu_s, max(reading.queued_s - before.queued_s, 0.0)
            used_s, longest_s = used_s + cpu_s, max(longest_s, cpu_s + queued_s)
            # A rank that had to queue was not spinning on a CPU that nobody wanted.
            spun_s += min(max(reading.spun_s - before.spun_s - queued_s, 0.0), cpu_s)
        table, place, hindered_s = self._table, self._place, max(longest_s - used_s, 0.0)
        self._readings, self.hindered_s = readings, self.hindered_s + hindered_s
        table.taken_s[place] += used_s + serving_s - spun_s
        table.spun_s[place] += spun_s
        table.slack_s[place] -= hindered_s
