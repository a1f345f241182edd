"""Deletes an ended job's objects in a way that a replaced leader cannot turn into harm.

The checkpoint store knows nothing of leaders, and a chore may be carried out arbitrarily late, when the job has been
resumed, or deleted and submitted again. So no chore deletes by prefix. The keys are listed first; then a write to the
records proves that this controller still leads; and only then are exactly those keys deleted. No key is used twice.
"""

import math
from collections.abc import Callable
from itertools import islice

from ebbtide.control.core.chores import DeleteKeys, ListUnneeded, Outcome, Unneeded
from ebbtide.control.core.outbox import Outbox

RETRY_S = 5.0
_AT_ONCE = 4


class Clearing:
    """A queue of jobs whose unneeded objects are to go. `cleared` is told the time, the job and the bytes left."""

    def __init__(self, outbox: Outbox, cleared: Callable[[float, str, int], None]) -> None:
        self._outbox = outbox
        self._cleared = cleared
        self._waiting: dict[str, tuple[float, int | None]] = {}  # when each is due, and its `keep_from`
        self._under_way: dict[str, ListUnneeded] = {}
        self._paused_until = -math.inf

    def add(self, job: str, keep_from: int | None, due_at: float) -> None:
        """Jobs are served in the order of adding."""
        self.drop(job)
        self._waiting[job] = (due_at, keep_from)

    def drop(self, job: str) -> None:
        self._waiting.pop(job, None)
        self._under_way.pop(job, None)

    def advance(self, now: float) -> None:
        for job, (due_at, keep_from) in list(islice(self._waiting.items(), _AT_ONCE - len(self._under_way))):
            if now >= max(due_at, self._paused_until):
                del self._waiting[job]
                self._under_way[job] = ListUnneeded(job, keep_from, self._outbox.serial())
                self._outbox.batch.chores.append(self._under_way[job])

    def done(self, now: float, chore: ListUnneeded | DeleteKeys, outcome: Outcome) -> None:
        """Ignores the chores of another queue, and of a job that was dropped meanwhile."""
        listing = chore if isinstance(chore, ListUnneeded) else chore.listing
        if listing is None or self._under_way.get(listing.job) != listing:
            return
        if isinstance(outcome, Unneeded) and outcome.keys:
            self._outbox.prove_leadership()
            self._outbox.batch.chores.append(DeleteKeys(outcome.keys, listing, outcome.kept_bytes))
            return
        del self._under_way[listing.job]
        if isinstance(outcome, Unneeded):
            self._cleared(now, listing.job, outcome.kept_bytes)
        elif isinstance(chore, DeleteKeys) and outcome is None:
            self._cleared(now, listing.job, chore.kept_bytes)
        else:
            self._paused_until = now + RETRY_S
            self.add(listing.job, listing.keep_from, now)
