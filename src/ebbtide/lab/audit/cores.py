"""Promise 5: blocks compute only on a core, and a machine's workers never hold more cores than it has.

Floating ranks hold no core, so their processor clocks are judged instead, by the readings that their workers take.

Times here are readings of one machine's monotonic clock, so no two clocks are compared.
"""

from array import array
from collections import defaultdict
from itertools import pairwise

import numpy as np

from .checks import Checks
from .reading import Event

ROUNDING_S = 1e-4
WINDOW_S = 5.0  # over which floating ranks' use is added up
LAG_S = 0.01  # of another process's clock: a tick, at the longest


class CoreUse:
    """Collects the intervals in which each worker held a core, at 16 bytes an interval, and checks their overlap."""

    def __init__(self, checks: Checks) -> None:
        self._checks = checks
        self._cores: dict[str, int] = {}
        self._intervals: defaultdict[str, defaultdict[int, array[float]]] = defaultdict(lambda: defaultdict(_floats))
        self._floated_s: defaultdict[tuple[str, int], float] = defaultdict(float)  # by machine and window
        self._taken_at: defaultdict[tuple[str, int], list[float]] = defaultdict(list)

    def read(self, head: Event, events: list[Event]) -> None:
        """Reads a worker's or an agent's file. Either process may have taken a worker's core."""
        machine, intervals = head["machine"], None
        for event in events:
            if (kind := event["e"]) == "computed" and intervals is not None:
                for interval in event["spans"]:
                    intervals.extend(interval)
                held_s, work_s = sum(end - start for start, end in event["spans"]), event["work_s"]
                self._checks["on-a-core"].expect(
                    work_s <= held_s * (1 + ROUNDING_S) + ROUNDING_S,
                    "task %d of job %s computed for %.4f s in iteration %d, and had a core for %.4f s",
                    *(head["seat"], head["job"], work_s, event["iteration"], held_s),
                )
            elif kind == "shares_cores":
                self._cores[machine], intervals = event["cores"], self._intervals[machine][event["pid"]]
            elif kind == "core_taken":
                self._taken_at[machine, event["pid"]].append(event["at"])
        for before, after in pairwise(event for event in events if event["e"] == "floats"):
            if (
                before["runs"]
                and after["runs"]
                and (window := before["read"][0] // WINDOW_S) == after["read"][1] // WINDOW_S
            ):
                self._floated_s[machine, window] += max(after["cpu_s"] - before["cpu_s"] - LAG_S, 0.0)

    def judge(self) -> None:
        for (machine, _), used_s in self._floated_s.items():
            self._checks["cores-fit"].expect(
                used_s <= self._cores[machine] * WINDOW_S, "floating ranks used %.1f of the %d cores of %s",
                *(used_s / WINDOW_S, self._cores[machine], machine),
            )  # fmt: skip
        for machine, workers in self._intervals.items():
            intervals = np.concatenate([self._held(machine, pid, intervals) for pid, intervals in workers.items()])
            starts, ends = np.sort(intervals[:, 0]), np.sort(intervals[:, 1])
            most = int((np.arange(1, len(starts) + 1) - ends.searchsorted(starts, "right")).max(initial=0))
            self._checks["cores-fit"].expect(
                most <= self._cores[machine], "%d workers computed at once on the %d cores of %s",
                *(most, self._cores[machine], machine),
            )  # fmt: skip

    def _held(self, machine: str, pid: int, times: "array[float]") -> np.ndarray:
        """The worker's intervals, without the parts in which its core had been taken from it."""
        intervals = np.array(times).reshape(-1, 2)
        # A pid may have been another worker's too, in another file.
        intervals = intervals[intervals[:, 0].argsort(kind="stable")]
        taken_at = self._taken_at.get((machine, pid), [])
        for at, place in zip(taken_at, intervals[:, 0].searchsorted(taken_at, "right") - 1, strict=True):
            if place >= 0:
                intervals[place, 1] = min(intervals[place, 1], at)
        return intervals


def _floats() -> "array[float]":
    return array("d")
