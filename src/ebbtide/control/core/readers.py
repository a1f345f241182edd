"""Keeps the checkpoints that clients are reading, which a running job would otherwise replace and delete."""

import math
from collections.abc import Sequence

from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.data import HOLD_S

MOST_HELD = 4  # of one job, since each takes room in the store


class Readers:
    """One job's held checkpoints. They are not recorded, so after a failover a slow reader has to begin again."""

    def __init__(self) -> None:
        self._until: dict[CheckpointRef, float] = {}
        self.followed_until = -math.inf  # a client that waits for the job may be expected to ask again by then

    @property
    def held(self) -> list[CheckpointRef]:
        return list(self._until)

    def held_until(self, keep_from: int) -> float:
        """When the last hold ends on a checkpoint of an iteration before `keep_from`."""
        return max((until for ref, until in self._until.items() if ref.iteration < keep_from), default=0.0)

    def hold(self, now: float, iteration: int, kept: Sequence[CheckpointRef]) -> None:
        """Begins or renews a hold, unless that checkpoint is neither `kept` nor held any longer."""
        self._until |= {ref: now + HOLD_S for ref in (*kept, *self._until) if ref.iteration == iteration}
        self._until = dict(sorted(self._until.items(), key=lambda hold: hold[1])[-MOST_HELD:])

    def expire(self, now: float) -> None:
        self._until = {ref: until for ref, until in self._until.items() if now < until}
