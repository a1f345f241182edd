"""What work a job should expect: soon, and over the rest of its life. Both come from its own past alone."""

import math
from collections import deque

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.load import Load

MEMORIES = (0.2, 0.7, 3.0, 12.0)  # of the moving averages, in boots
SHORTEST_BOOT_S = 30.0  # where machines come at once, load must still be averaged over something
MARKS = 4  # in a boot
JUDGED_OVER = 30.0  # boots
LEVEL_STEP = 0.3  # levels of work are told apart in steps of this logarithm
HISTORY_S = 4 * 3600.0


class Outlook:
    """Several moving averages of the work. The one in use is the one that has best foretold the next two boots.

    That is when a size chosen now must earn its keep. Under slow swings and steps a short memory wins. Under
    noise, or waves no longer than a boot, a long one wins, and the job sits still.
    """

    def __init__(self) -> None:
        self._averages = [0.0] * len(MEMORIES)
        self._errors = [0.0] * len(MEMORIES)
        self._best = 1
        self._age_s = 0.0
        self._last: Load | None = None
        self._marks: deque[tuple[Load, list[float]]] = deque(maxlen=2 * MARKS + 1)
        self._history: dict[int, tuple[float, float]] = {}  # level to iterations and their work

    @property
    def work_s(self) -> float:
        return self._averages[self._best]

    def update(self, load: Load, boot_s: float) -> None:
        last, boot_s = self._last, max(boot_s, SHORTEST_BOOT_S)
        if last is None or load.samples < last.samples or load.worked_s < last.worked_s:  # new, or rolled back
            self._last = load
            self._marks.clear()
            if last is None:
                self._averages = [load.work_s] * len(MEMORIES)
            return
        fresh, span_s = load.samples - last.samples, load.wall_s - last.wall_s
        if not fresh or span_s <= 0 or load.worked_s == last.worked_s:
            return
        self._last = load
        self._age_s += span_s
        work_s = (load.worked_s - last.worked_s) / fresh
        for at, memory in enumerate(MEMORIES):
            gain = max(-math.expm1(-span_s / (memory * boot_s)), span_s / self._age_s)  # a plain mean at first
            self._averages[at] += (work_s - self._averages[at]) * gain
        if not self._marks or load.wall_s - self._marks[-1][0].wall_s >= boot_s / MARKS:
            self._mark(load)

    def levels(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """The levels of work seen so far, and how many iterations ran at each."""
        counts, works = np.array(list(self._history.values()) or [(1.0, self.work_s)]).T
        return works / counts, counts

    def _mark(self, load: Load) -> None:
        if self._marks:
            before = self._marks[-1][0]
            fading = math.exp((before.wall_s - load.wall_s) / HISTORY_S)
            self._history = {level: (n * fading, work * fading) for level, (n, work) in self._history.items()}
            level = round(math.log(self.work_s) / LEVEL_STEP)
            count, work_s = self._history.get(level, (0.0, 0.0))
            fresh = load.iterations - before.iterations
            self._history[level] = (count + fresh, work_s + fresh * self.work_s)
        self._marks.append((load, self._averages.copy()))
        if len(self._marks) == self._marks.maxlen:
            since, foretold = self._marks[1][0], self._marks[0][1]
            came_s = (load.worked_s - since.worked_s) / (load.samples - since.samples)
            for at, work_s in enumerate(foretold):
                self._errors[at] += (math.log(work_s / came_s) ** 2 - self._errors[at]) / (JUDGED_OVER * MARKS)
            self._best = self._errors.index(min(self._errors))
