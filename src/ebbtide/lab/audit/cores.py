"""Promise 5: blocks compute only on a core, and a machine's workers never hold more cores than it has.

Times here are readings of one machine's monotonic clock, so no two clocks are compared.
"""

import math
from array import array
from collections import defaultdict

import numpy as np

from .checks import Checks
from .reading import Event

ROUNDING_S = 1e-4


class CoreUse:
    """Collects the intervals in which each worker held a core, at 16 bytes an interval, and checks their overlap."""

    def __init__(self, checks: Checks) -> None:
        self._checks = checks
        self._cores: dict[str, int] = {}
        self._intervals: defaultdict[str, defaultdict[int, array[float]]] = defaultdict(lambda: defaultdict(_floats))
        self._moves: defaultdict[tuple[str, int], list[tuple[float, str]]] = defaultdict(list)

    def read(self, head: Event, events: list[Event]) -> None:
        """Reads a worker's or an agent's file. Either process may have preempted a worker, or returned its core."""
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
            elif kind in ("core_taken", "core_returned"):
                self._moves[machine, event["pid"]].append((event["at"], kind))

    def judge(self) -> None:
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
        intervals, rests = np.array(times).reshape(-1, 2), []
        intervals = intervals[
            intervals[:, 0].argsort(kind="stable")
        ]  # a pid may have been another worker's too, in another file
        # A worker can lose one core and get another in the same instant, in that order.
        moves = sorted(self._moves.get((machine, pid), ()), key=lambda move: (move[0], move[1] == "core_returned"))
        places, cut = intervals[:, 0].searchsorted([at for at, _ in moves], "right") - 1, intervals.copy()
        taken_at = math.inf
        for (at, kind), place, (until, _) in zip(moves, places, [*moves[1:], (math.inf, "")], strict=False):
            if place >= 0 and at < intervals[place, 1]:
                # The signal takes a moment to land, in which the worker may have begun a new interval.
                lost_at = max(min(taken_at, at), intervals[place, 0]) if kind == "core_returned" else at
                cut[place, 1] = min(cut[place, 1], lost_at)
                if kind == "core_returned":
                    rests.append((at, min(until, intervals[place, 1])))
            taken_at = at if kind == "core_taken" else math.inf
        return np.concatenate([cut, np.reshape(rests, (-1, 2))])


def _floats() -> "array[float]":
    return array("d")
