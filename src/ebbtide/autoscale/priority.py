"""A job's place in the queue for cores. Its coordinator works it out for each iteration, and sends it to every worker.

A waiting worker is *eligible* while its job has used no more than its claim. A free core goes to the eligible worker
with the nearest deadline, and to an ineligible one only if no eligible worker waits. The claims on a machine never add
up to more than its cores, so each job gets its claim however urgent its neighbours are, and borrows what they leave.

All workers of a job share one priority, so every machine prefers the same jobs, and a job's workers run together.
"""

from msgspec import Struct

BURST_S = 2.0  # a job can save up this many seconds of its claim
HOPELESS_S = 120.0  # a job is most urgent when it is this far behind


class Priority(Struct, frozen=True, array_like=True):
    """Seconds from when it was sent, so that machines need no common clock."""

    due_s: float  # until the job's deadline
    eligible_s: float  # until the job is within its claim again; 0 if it is now
    yields: bool = False  # the job lodges, and its ranks are to run only in idle time


class ClaimClock:
    """Charges a job's use of cores against its claim, as a virtual clock does. It is told the time."""

    def __init__(self, now: float) -> None:
        self._eligible_at = now

    def charge(self, now: float, used_s: float, claim: float) -> None:
        """Takes the core-seconds of an iteration that has just ended.

        A job that runs only while eligible owes one more iteration at most, since priorities are sent one iteration
        ahead. Any further debt is for cores that nobody else wanted, and is dropped.
        """
        cost_s = used_s / claim
        self._eligible_at = min(max(self._eligible_at, now - BURST_S - cost_s), now + cost_s) + cost_s

    def priority(self, now: float, slack_s: float) -> Priority:
        """A job that is far behind cannot be saved by going first, so it makes way for those that still can."""
        return Priority(max(slack_s, -slack_s - 2 * HOPELESS_S), max(self._eligible_at - now, 0.0))
