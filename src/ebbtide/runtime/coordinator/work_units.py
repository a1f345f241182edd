"""Cuts a program's rounds into units of equal work, which the performance model takes for iterations.

A round lasts a second however many cores the ranks have. On half the cores each rank does half as much in it, which the
model would read as a lighter load, and the policy would shrink the job again. So a *unit* ends instead when the busiest
rank has computed for `UNIT_S`. A unit then takes twice as long on half the cores, as a true iteration would. A round is
shared out among units without remainder, so the sums of time and cores stay exact. See journal/rounds-of-a-program.md.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.model.performance import Usage

UNIT_S = 0.5  # real seconds
LONGEST_UNIT_S = 30.0  # of wall time, for a program that hardly computes


class Timed(NamedTuple):
    """The arguments of `PerformanceModel.observe`."""

    wall_s: float
    timings: NDArray[np.float32]
    disturbed: bool
    messages_s: float
    usage: Usage

    def times(self, share: float) -> "Timed":
        used_s, core_wait_s, turns, sent_bytes, memory_bytes = self.usage
        usage = Usage(
            used_s * share, core_wait_s * share, round(turns * share), round(sent_bytes * share), memory_bytes
        )
        timings = self.timings * np.float32(share)
        return Timed(self.wall_s * share, timings, self.disturbed, self.messages_s * share, usage)

    def plus(self, later: "Timed") -> "Timed":
        one, other = self.usage, later.usage
        usage = Usage(
            one.used_s + other.used_s,
            one.core_wait_s + other.core_wait_s,
            one.turns + other.turns,
            one.sent_bytes + other.sent_bytes,
            other.memory_bytes or one.memory_bytes,
        )
        disturbed, messages_s = self.disturbed or later.disturbed, self.messages_s + later.messages_s
        return Timed(self.wall_s + later.wall_s, self.timings + later.timings, disturbed, messages_s, usage)


class WorkUnits:
    """Keeps what the rounds so far have left over of a unit. Its times are policy seconds."""

    def __init__(self, speed: float) -> None:
        self._unit_s, self._longest_s = UNIT_S * speed, LONGEST_UNIT_S * speed
        self._begun: Timed | None = None

    def add(self, timed: Timed) -> list[Timed]:
        """Takes a round, and returns the units that it completes."""
        whole = self._begun.plus(timed) if self._begun else timed
        units = max(float(whole.timings.max()) / self._unit_s, whole.wall_s / self._longest_s)
        if units < 1:
            self._begun = whole
            return []
        # A pause comes at the start of its round, so the remainder counts as undisturbed.
        self._begun = whole.times(1 - int(units) / units)._replace(disturbed=False)
        return [whole.times(1 / units)] * int(units)
