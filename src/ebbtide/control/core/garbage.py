"""Fenced garbage collection: deletes an ended job's objects in a way that is safe even if a deposed leader does it.

The checkpoint store knows nothing of leaders, and a request may be carried out arbitrarily late, after the job has been
resumed, or deleted and submitted again. So no request deletes by prefix. First the keys are listed; then a commit to
the record store proves that this controller still leads; and only then are exactly those keys deleted. Keys are never
reused, so a late deletion cannot hit a newer object.
"""

import math
from collections.abc import Callable
from itertools import islice

from msgspec import structs

from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.store_requests import DeleteKeys, Failed, ListUnneeded, OlderJobs, Outcome, Unneeded

RETRY_S = 5.0
_AT_ONCE = 4

FindOlderJobs = Callable[[], OlderJobs | None]  # gives `ListUnneeded.older`


class GarbageCollector:
    """A queue of jobs with objects to delete. `collected` is called with the time, a job and the bytes it has left."""

    def __init__(self, outbox: Outbox, collected: Callable[[float, str, int], None]) -> None:
        self._outbox = outbox
        self._collected = collected
        self._waiting: dict[str, tuple[float, ListUnneeded]] = {}  # with when each is due
        self._in_flight: dict[str, ListUnneeded] = {}
        self._paused_until = -math.inf
        self.denial: str | None = None  # why the store did not allow the last deletion

    def add(self, listing: ListUnneeded, due_at: float) -> None:
        """Queues the objects that `ListUnneeded` finds."""
        self.drop(listing.job)
        self._waiting[listing.job] = due_at, structs.replace(listing, serial=self._outbox.serial())

    def drop(self, job: str) -> None:
        self._waiting.pop(job, None)
        self._in_flight.pop(job, None)

    def advance(self, now: float, older: FindOlderJobs) -> None:
        if now < self._paused_until:
            return
        due = (listing for due_at, listing in self._waiting.values() if now >= due_at)
        for listing in list(islice(due, _AT_ONCE - len(self._in_flight))):
            del self._waiting[listing.job]
            self._in_flight[listing.job] = request = structs.replace(listing, older=older())
            self._outbox.request(request)

    def done(self, now: float, request: ListUnneeded | DeleteKeys, outcome: Outcome) -> None:
        """Ignores the store_requests of another queue, and of a job that was dropped meanwhile."""
        listing = request if isinstance(request, ListUnneeded) else request.listing
        if listing is None or self._in_flight.get(listing.job) != listing:
            return
        if isinstance(outcome, Unneeded) and outcome.keys:
            self._outbox.prove_leadership()
            self._outbox.request(DeleteKeys(outcome.keys, listing, outcome.kept_bytes))
            return
        del self._in_flight[listing.job]
        self.denial = outcome.error if isinstance(outcome, Failed) and outcome.is_denied else None
        if isinstance(outcome, Unneeded):
            self._collected(now, listing.job, outcome.kept_bytes)
        elif isinstance(request, DeleteKeys) and outcome is None:
            self._collected(now, listing.job, request.kept_bytes)
        else:
            self._paused_until = now + RETRY_S
            self.add(listing, now)
