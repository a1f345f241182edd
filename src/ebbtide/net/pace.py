"""How fast an upload may go without making anybody's messages wait.

TCP fills the queue before a slow link, and then every small message waits in it or is dropped. So an upload keeps below
the link's rate, which nobody has told us: it speeds up until its own round trips show a queue, and then falls back.
Every upload does so on its own, which also spares the other jobs on a machine.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal

Urgency = Literal["crawl", "yield", "hurry"]

# Bytes a second, for each connection. The least still carries a request to the store well within its time limit.
FIRST_RATE = 2e6
LEAST_RATE = 5e5
LONGEST_YIELD_S = 60.0  # somebody else may keep the link full for ever, and a machine's notice is two minutes
QUEUE_S = 0.002  # in every reading of a period: a shorter queue is the job's own burst
RESENT_SHARE = 0.02  # a link that drops without queueing shows only in this
FALL = 0.65
# The rate grows the faster, the longer it has met no queue: it lingers under a known limit, and soon finds a new one.
RISE = 0.0006
MOST_RISE = 0.15
USUAL_RATE = 5e6  # slower uploads rise by a larger share and faster ones by a smaller, so that they even out
KEPT_CALM = 0.25  # after a fall, so that one hiccup does not make a straggler of an upload


@dataclass(frozen=True)
class Reading:
    """What one connection has done since the last look at it."""

    acked_bytes: int
    resent_bytes: int
    busy_s: float  # with anything to send
    delay_s: float  # its recent round trips, above its shortest
    segment_bytes: int


class Pace:
    def __init__(self) -> None:
        self.urgency: Urgency = "hurry"
        self._rate, self._least_rate = FIRST_RATE, LEAST_RATE
        self._calm = MOST_RISE / RISE  # counts periods without a queue
        self._just_fell = False

    @property
    def rate(self) -> float | None:
        """None for no limit."""
        return {"crawl": LEAST_RATE, "yield": self._rate, "hurry": None}[self.urgency]

    def begin(self, connection_bytes: float) -> None:
        """An upload starts, with about this much for each connection."""
        self._least_rate = max(connection_bytes / LONGEST_YIELD_S, LEAST_RATE)
        self._rate = max(self._rate, self._least_rate)

    def learn(self, readings: Sequence[Reading]) -> None:
        """Takes one period of about a fifth of a second."""
        moving = [one for one in readings if one.acked_bytes and one.busy_s]
        if self.urgency != "yield" or not moving:
            return
        acked = sum(one.acked_bytes for one in moving)
        reached = acked / sum(one.busy_s for one in moving)
        # A receiver may hold its answer back until a second segment has come.
        queued = min(one.delay_s - one.segment_bytes / self._rate for one in moving) > QUEUE_S
        lossy = sum(one.resent_bytes for one in readings) > RESENT_SHARE * acked
        self._just_fell = (queued or lossy) and not self._just_fell  # the period after a fall shows the old queue
        if self._just_fell:
            self._rate = max(FALL * min(self._rate, reached), self._least_rate)
            self._calm *= KEPT_CALM
            return
        self._calm = min(self._calm + 1, MOST_RISE / RISE)
        if 2 * reached > self._rate:  # a limit that does not bind proves nothing
            self._rate += RISE * self._calm * math.sqrt(self._rate * USUAL_RATE)
