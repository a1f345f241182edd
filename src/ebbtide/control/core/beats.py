"""How often machines and jobs with no news report. Each report costs the controller, so a large fleet sends fewer.

Jobs slow down first, since no quick verdict rests on their beat.
"""

from ebbtide.control.settings import Tuning
from ebbtide.protocol.control import BEAT_S

_SLOW = 2
_JOBS_SLOW_FROM = 3000  # machines and jobs together
_MACHINES_SLOW_FROM = 6000
_QUICK_AGAIN = 0.8  # of those, so that a fleet at the edge is not told afresh at every tick


class Beats:
    def __init__(self, tuning: Tuning) -> None:
        self._tuning = tuning
        self.machines = self.jobs = tuning.beats

    @property
    def slower_s(self) -> float:
        """How much later a machine's report is due than the settings reckon with. It may be as late as ever."""
        return (self.machines - self._tuning.beats) * BEAT_S

    def follow(self, peers: int) -> None:
        self.jobs = self._choose(self.jobs, peers / _JOBS_SLOW_FROM)
        self.machines = self._choose(self.machines, peers / _MACHINES_SLOW_FROM)

    def _choose(self, beats: int, crowding: float) -> int:
        slow = crowding >= (_QUICK_AGAIN if beats >= _SLOW else 1) and self._tuning.bears(_SLOW)
        return max(_SLOW if slow else 1, self._tuning.beats)
