"""What each allowed size would mean for a job: its pace, and the slack that it must keep in hand."""

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.base import Situation
from ebbtide.policy.load import Load

Floats = NDArray[np.float64]

NOTICE_S = 5.0  # for a report to reach the policy, and its wish the cloud
LEAD_ITERATIONS = 4  # one to see a cliff, and three from a grant to the first iteration under it
LONG_ITERATION_S = 5.0  # a cliff is taken to make a fixed-size iteration this long, if none has been longer
HOME_LOAD = 0.97  # under 1 by the doubt that overhead adds to the shadow clock where no worker waits for a core
WAITING_HOME_LOAD = 0.99  # where they do wait, the load counts that doubt already
PEAK_MEMORY = 2.2  # times the state, while it is copied for a checkpoint


class Sizes:
    """Arrays with one entry for each size on the job's curve."""

    def __init__(self, load: Load, situation: Situation) -> None:
        self._load, self._stretch = load, situation.limits.stretch
        self.workers: Floats = np.frombuffer(load.curve.sizes, "<u2").astype(np.float64)
        self.shares: Floats = np.frombuffer(load.curve.shares, "<f4").astype(np.float64) * load.miss
        # More workers are assumed to communicate more, but fewer are not trusted to communicate less.
        self.overheads_s: Floats = load.overhead_s * np.sqrt(np.maximum(self.workers / load.size, 1))
        self.fixed = self.index(situation.limits.workers)
        self.allowed = (self.workers >= smallest_size(load, situation)) & (self.workers <= situation.limits.max_workers)

        # At worst, parallel work dwarfs all else, and the imbalance that slows the fixed-size run ends.
        self.worst_loads: Floats = self.shares / (self._stretch * min(load.fixed_share, self.shares[self.fixed]))
        lead_s = LEAD_ITERATIONS * max(load.longest_s, LONG_ITERATION_S) / load.fixed_share * self.shares
        self.waits_s: Floats = lead_s + (situation.boot_s + NOTICE_S)
        self.reserves_s: Floats = self.waits_s * np.maximum(1 - 1 / self.worst_loads, 0)

    def index(self, size: int) -> int:
        return min(int(self.workers.searchsorted(size)), len(self.workers) - 1)

    def home(self, loads: Floats) -> int:
        """The index to fall back on: the fixed size's, or the first above it that makes up for its communication."""
        if self._load.lenient:
            return self.fixed
        counted = self._load.waited_s / self._load.iteration_s if self._load.iteration_s else 0.0
        most = min(HOME_LOAD + counted, WAITING_HOME_LOAD)
        keeps_pace = np.flatnonzero((loads[self.fixed :] <= most) & self.allowed[self.fixed :])
        return self.fixed + int(keeps_pace[0] if len(keeps_pace) else 0)

    def safe_from(self, size: int) -> int:
        """The smallest size such that none from it up to `size` needs a reserve; `size` if that one does."""
        at = self.index(size)
        unsafe = np.flatnonzero((self.reserves_s[: at + 1] > 0) | ~self.allowed[: at + 1])
        return min(int(self.workers[min(unsafe[-1] + 1 if len(unsafe) else 0, at)]), size)

    def times_s(self, work_s: float | Floats) -> Floats:
        """An iteration's predicted time."""
        return self.overheads_s + self._load.serial_s + work_s * self.shares

    def allowed_s(self, work_s: float | Floats) -> float | Floats:
        """The time that an iteration may take. A wait for a core is timed as work, but earns no slack."""
        load = self._load
        fixed_s = load.serial_s + load.credit_s + work_s * load.fixed_share
        # The wait is an average of its own, and may outlast the long iterations that it was measured in.
        return self._stretch * np.maximum(fixed_s - load.waited_s, fixed_s / 2)


def smallest_size(load: Load, situation: Situation) -> int:
    """The fewest workers whose memory holds the state. The owner vouches for the fixed size, if it fits at all."""
    slots = load.state_bytes / situation.slot_memory_bytes if situation.slot_memory_bytes else 0.0
    return situation.clamp(int(np.ceil(max(slots, min(PEAK_MEMORY * slots, situation.limits.workers)))))
