"""Decides how long a waiting worker polls before it sleeps. See journal/polling-and-sleeping.md.

Waking an idle core costs as much as several reductions. On a virtual machine it costs far more: the hypervisor tends to
put a woken core beside the one that woke it, where the job's own code then runs slower. So a worker that computes polls
through its waits, as an MPI rank does. It sleeps instead if its steps sleep, or if other processes want its core.
"""

import math

# A worker earns this many seconds of polling for each second that it computes, and can save up to a limit.
EARNED, MOST_SAVED_S = 4.0, 2.0
# One that has saved nothing still polls briefly, once its blocks have waited a few times in an iteration.
FEW_WAITS, BRIEF_S = 4, 0.01
# What takes a polling worker's core may keep it for a whole time slice, whereas a sleeper that is woken gets it back at
# once. So a worker that has lost this much, with older losses fading, does not poll for a while.
CONTENDED_S, FADING_S, ABSTAIN_S = 0.01, 0.05, 0.25


class Polling:
    """One worker's account of polling. It is told the times, and reads no clock."""

    def __init__(self) -> None:
        self._saved_s = self._lost_s = self._lost_at = self._abstain_until = 0.0

    def account(self, wall_s: float, cpu_s: float, polled_s: float) -> None:
        """Takes a stretch in which the worker was awake. Its time off the core is set against its computing."""
        computed_s, off_core_s = cpu_s - polled_s, wall_s - cpu_s
        self._saved_s = min(max(self._saved_s + EARNED * (computed_s - off_core_s) - polled_s, 0.0), MOST_SAVED_S)

    def core_taken(self, now: float, for_s: float) -> None:
        self._lost_s = self._lost_s * math.exp((self._lost_at - now) / FADING_S) + for_s
        self._lost_at = now
        if self._lost_s > CONTENDED_S:
            self._abstain_until = now + ABSTAIN_S

    def goes_on(self, now: float, waited_s: float, waits: int) -> bool:
        """Whether to poll on, this long into a wait, and after this many waits in the iteration."""
        if now < self._abstain_until:
            return False
        return waited_s < self._saved_s or (waits >= FEW_WAITS and waited_s < BRIEF_S)
