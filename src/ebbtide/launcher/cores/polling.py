"""For how long a waiting rank polls before it sleeps. See journal/polling-and-sleeping.md."""

from ebbtide.launcher.cores.floating import Reading, use_between
from ebbtide.launcher.cores.worker_core import WorkerCore

# A virtual CPU that goes idle can come back beside the one that woke it, and share its caches. So on a CPU that nobody
# else wants, a rank polls until it would count as blocked.
ALONE_SPIN_S = 0.5
# On a CPU that others use too; on cores that its job has pooled; on a shared core; and when the job's costs are sleeps,
# so that its ranks far outnumber the real processors.
OWN_SPIN_S, POOLED_SPIN_S, SHARED_SPIN_S, REPLAY_SPIN_S = 0.02, 0.0003, 30e-6, 0.0
WINDOW_S = 3.0
WANTED_SHARE = 0.25  # of a window, for which others had the CPU. Sending a fast copy takes less


class Polling:
    """One worker's choice. It is told the time."""

    def __init__(self) -> None:
        self.due_at = self._looked_at = 0.0
        self._readings: dict[int, Reading] = {}
        self._is_alone = False

    def look(self, now: float, readings: dict[int, Reading]) -> None:
        """Ends a window."""
        hindered_s = use_between(self._readings, readings).hindered_s
        is_known = len(readings) == 1 and readings.keys() == self._readings.keys()
        self._is_alone = is_known and hindered_s < WANTED_SHARE * (now - self._looked_at)
        self._looked_at, self._readings, self.due_at = now, readings, now + WINDOW_S

    def spin_s(self, core: WorkerCore) -> float:
        if core.only_sleeps:
            return REPLAY_SPIN_S
        if not core.has_own_cpu:
            return SHARED_SPIN_S
        if core.may_pool and not core.is_pinned:
            return POOLED_SPIN_S
        return ALONE_SPIN_S if self._is_alone else OWN_SPIN_S
