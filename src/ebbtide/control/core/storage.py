"""How much each job stores, and whether the checkpoint store has room for another job."""

import math
from collections import deque
from collections.abc import Mapping
from weakref import WeakKeyDictionary

from ebbtide.control.core.chores import Measure, Outcome, Usage
from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.store.blobs import Space

SPARE_CHECKPOINTS = 2  # of each job that holds or awaits machines, beyond what it stores already
SPARE_SHARE = 0.05  # of the store, for output, for jobs that have yet to save, and for the archive
MOST_SPARE_BYTES = 1 << 30
_ROUND_S = 5.0  # the least time between two rounds over the unfinished jobs
_REST = 4  # times as long as a listing took, so that measuring cannot keep the store busy


class Storage:
    """Measures the jobs in memory by listing their objects: one at a time, and only those that have saved since."""

    def __init__(self, outbox: Outbox, active: Mapping[str, Job]) -> None:
        self.usage: WeakKeyDictionary[Job, Usage] = WeakKeyDictionary()
        self._outbox = outbox
        self._active = active
        self._measured: WeakKeyDictionary[Job, tuple[object, ...]] = WeakKeyDictionary()
        self._queue: deque[Job] = deque()
        self._under_way: tuple[Job, float] | None = None
        self._next_at = self._next_round_at = -math.inf

    def bytes_of(self, job: Job) -> int | None:
        """None until the job has been measured."""
        usage = self.usage.get(job)
        return usage.total_bytes if usage else None

    def measure_next(self, job: Job) -> None:
        self._queue.appendleft(job)

    def reserve_bytes(self, total_bytes: int) -> int:
        """The free space below which new jobs are refused, so that those already here can go on saving."""
        return SPARE_CHECKPOINTS * self.round_bytes() + min(int(total_bytes * SPARE_SHARE), MOST_SPARE_BYTES)

    def round_bytes(self) -> int:
        """The size of one checkpoint of each job that holds or awaits machines."""
        running = (job.record for job in self._active.values() if job.record.state != "suspended")
        return sum(ref.size_bytes for record in running for ref in record.checkpoints[-1:])

    def advance(self, now: float) -> None:
        if self._under_way or now < self._next_at:
            return
        if not self._queue and now >= self._next_round_at:
            self._next_round_at = now + _ROUND_S
            self._queue.extend(job for job in self._active.values() if self._measured.get(job) != _progress(job))
        if self._queue:
            job = self._queue.popleft()
            self._under_way, self._measured[job] = (job, now), _progress(job)
            self._outbox.batch.chores.append(Measure(job.id))

    def done(self, now: float, outcome: Outcome) -> None:
        assert self._under_way is not None
        (job, began_at), self._under_way = self._under_way, None
        self._next_at = now + min(_REST * (now - began_at), _ROUND_S)
        if isinstance(outcome, Usage):
            self.usage[job] = outcome
        else:
            del self._measured[job]
            self._next_at = now + _ROUND_S


def tightest(reported: Space | None, capacity_gib: float | None, used_bytes: int) -> Space | None:
    """What the store says of itself, or what is left of a stated capacity: whichever leaves less."""
    spaces = [reported] if reported else []
    if capacity_gib is not None:
        capacity = int(min(capacity_gib * 2**30, 2**62))
        spaces.append(Space(max(0, capacity - used_bytes), capacity))
    return min(spaces, key=lambda space: space.free_bytes, default=None)


def _progress(job: Job) -> tuple[object, ...]:
    return job.record.state, job.record.term, job.record.saved
