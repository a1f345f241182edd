"""Deletes what a deleted job's processes store after its erasure.

A machine counts as gone once the cloud has promised to end it, but one that is cut off may run on until its lease ends.
The job's folder is therefore emptied twice more. No later job has that folder, so its id is free meanwhile.
"""

import heapq

from ebbtide.control.archive.formats import ErasedRecord
from ebbtide.control.core.garbage import FindOlderJobs, GarbageCollector
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.store_requests import ListUnneeded

FIRST_LOOK_S = 240.0  # twice as long as a lease lasts


class LateWrites:
    """The erased jobs, by full id, that some process may have outlived."""

    def __init__(self, outbox: Outbox, erased: dict[str, ErasedRecord]) -> None:
        self.erasures = GarbageCollector(outbox, self._emptied)
        self._outbox, self._erased = outbox, erased
        self._due = sorted((record.looks_at[0], job) for job, record in erased.items())

    def add(self, now: float, job: str, until: float) -> None:
        """After `until`, nothing can be writing."""
        if now < until:
            self._schedule(job, sorted({min(now + FIRST_LOOK_S, until), until}))

    def advance(self, now: float, older: FindOlderJobs) -> None:
        while self._due and self._due[0][0] <= now:
            self.erasures.add(ListUnneeded(heapq.heappop(self._due)[1]), now)
        self.erasures.advance(now, older)

    def _emptied(self, now: float, job: str, kept_bytes: int) -> None:
        self._schedule(job, self._erased.pop(job).looks_at[1:])

    def _schedule(self, job: str, looks_at: list[float]) -> None:
        if looks_at:
            self._erased[job] = ErasedRecord(looks_at)
            heapq.heappush(self._due, (looks_at[0], job))
        self._outbox.write(job, f"erased/{job}", self._erased.get(job))
