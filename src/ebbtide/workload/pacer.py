"""Sleeps out the costs of a replayed job."""

import time

from ebbtide.cloud.simulated import slowdown
from ebbtide.job.position import tracker

# A longer delay is a freeze, not an oversleep. Catching up on it would hide what a paused machine costs.
MOST_CARRIED_S = 0.25


class Pacer:
    """Makes one process's time in the job's code add up to the stated costs.

    Whatever a sleep runs over, and whatever arithmetic follows it, comes off the next sleep.
    """

    def __init__(self, speed: float) -> None:
        self._speed = speed
        self._slowdown = slowdown.watch()
        self._owed_s = 0.0

    def spend(self, cost_s: float, since: float) -> None:
        """Counts the real time from `since`, and sleeps what is then left of `cost_s`."""
        self._owed_s = max(self._owed_s, -MOST_CARRIED_S) + cost_s * self._slowdown[0] / self._speed
        # The worker's clock stands still while the core scheduler has it suspended, and a sleep does not.
        while cost_s and (left_s := self._owed_s - (tracker.clock() - since)) > 0:
            time.sleep(left_s)
        self._owed_s -= tracker.clock() - since
