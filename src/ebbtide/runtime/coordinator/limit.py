"""Keeps a job to its limit on time or cost while no controller is there to suspend it.

At the limit the job saves, and then stands still. A machine stays on for `ABANDONED_S` after the last renewal of its
lease, so the job stops renewing leases that long before it expects to have saved. A save that takes longer renews
them again, for as long as it advances.
"""

import math
from dataclasses import dataclass

from ebbtide.protocol.control import ABANDONED_S, LAST_TRIES_S

SAVE_S = 20.0  # allowed for the last checkpoint, besides its iterations and twice the time that the one before took


@dataclass
class Limit:
    """How near the job is to its limit. A controller that is heard enforces the limit itself."""

    owes_checkpoint: bool = False  # of the work up to the limit
    renews_leases: bool = True
    _left_s: float = math.inf

    @property
    def holds_job(self) -> bool:
        return self._left_s <= 0 and not self.owes_checkpoint

    @property
    def is_overrun(self) -> bool:
        """Whether the job has tried in vain to save at its limit, and its machines will soon power off."""
        return self.owes_checkpoint and self.is_long_past

    @property
    def is_long_past(self) -> bool:
        """Whether a save that is still under way has outlasted the time that was allowed for it, or soon will."""
        return self._left_s < -LAST_TRIES_S

    def update(self, left_s: float, iteration_s: float, store_s: float) -> None:
        """`left_s` is infinite if there is no limit, or there is a controller."""
        self.owes_checkpoint |= left_s <= 0 < self._left_s
        self._left_s = left_s
        self.renews_leases = left_s > max(ABANDONED_S - SAVE_S - 3 * iteration_s - 2 * store_s, 0)
