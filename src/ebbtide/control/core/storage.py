"""How much each job stores, and how much of the checkpoint store is reserved for running jobs."""

import math
from collections.abc import Mapping
from weakref import WeakKeyDictionary

from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.store_requests import Measure, MeasureShared, Outcome, Usage
from ebbtide.store.blobs import Space
from ebbtide.store.shared_use import SharedUse

SPARE_CHECKPOINTS = 2  # of each job that holds or awaits machines, beyond what it stores already
SPARE_SHARE = 0.05  # of the store, for output, for jobs that have yet to save, and for the archive
MOST_SPARE_BYTES = 1 << 30
_ROUND_S = 5.0  # the least time between two rounds over the unfinished jobs
_REST = 4  # the pause after a listing is this many times its duration, so that measuring cannot keep the store busy
_SHARED_REST, _LEAST_SHARED_REST_S = 20, 1.0  # likewise for the shared packs, whose listing grows with the jobs


class _Total:
    """A sum over jobs. It is kept up to date, since every submission reads it."""

    def __init__(self) -> None:
        self.bytes = 0
        self._parts: dict[str, int] = {}

    def set(self, job: str, size: int) -> None:
        self.bytes += size - self._parts.pop(job, 0)
        if size:
            self._parts[job] = size


class SharedPacks:
    """Measures the libraries and environments that jobs share, whenever a job has taken up or left one."""

    def __init__(self, outbox: Outbox) -> None:
        self.use, self.is_stale = SharedUse(), False
        self._outbox = outbox
        self._began_at = self._next_at = -math.inf

    def may_have_shrunk(self) -> None:
        """A job that may have been the last user of a pack has let go of it."""
        self.is_stale |= self.use.total_bytes > 0 or self._next_at == math.inf

    def advance(self, now: float) -> None:
        if self.is_stale and now >= self._next_at:
            self.is_stale, self._began_at, self._next_at = False, now, math.inf
            self._outbox.request(MeasureShared())

    def done(self, now: float, outcome: Outcome) -> None:
        if isinstance(outcome, SharedUse):
            self.use, self._next_at = outcome, now + max(_SHARED_REST * (now - self._began_at), _LEAST_SHARED_REST_S)
        else:
            self.is_stale, self._next_at = True, now + _ROUND_S


class Storage:
    """Measures the jobs in memory by listing their objects: one job at a time, and only after it has saved again."""

    def __init__(self, outbox: Outbox, jobs: Mapping[str, Job], active: Mapping[str, Job]) -> None:
        self._bytes: WeakKeyDictionary[Job, int] = WeakKeyDictionary()
        self.shared = SharedPacks(outbox)
        self._packs: WeakKeyDictionary[Job, int] = WeakKeyDictionary()  # how many each used, when it was measured
        self._stored, self._round = _Total(), _Total()
        self._outbox = outbox
        self._jobs, self._active = jobs, active
        self._measured: WeakKeyDictionary[Job, tuple[object, ...]] = WeakKeyDictionary()
        self._queue: dict[str, None] = {}  # ids in order, so that a backlog keeps no archived job in memory
        self._in_flight: tuple[Job, float] | None = None
        self._next_at = self._next_round_at = -math.inf

    def bytes_of(self, job: Job) -> int | None:
        """None until the job has been measured."""
        return self._bytes.get(job)

    def set_bytes(self, job: Job, total_bytes: int) -> None:
        """For a size that is known without measuring."""
        self._bytes[job] = total_bytes
        if self._jobs.get(job.id) is job:
            self._stored.set(job.id, total_bytes)

    def total_bytes(self) -> int:
        return self._stored.bytes

    def recount(self, job: Job) -> None:
        """Call it when a job's state or checkpoints may have changed."""
        checkpoints = job.record.checkpoints
        self._round.set(job.id, checkpoints[-1].size_bytes if checkpoints and not job.is_stopped else 0)

    def forget(self, job: str) -> None:
        self._stored.set(job, 0)

    def measure_soon(self, job: Job) -> None:
        self._queue[job.id] = None

    def reserve_bytes(self, total_bytes: int) -> int:
        """The free space below which new jobs are refused, so that those already here can go on saving."""
        return SPARE_CHECKPOINTS * self.round_bytes() + margin_bytes(total_bytes)

    def round_bytes(self) -> int:
        """The size of one checkpoint of each job that holds or awaits machines."""
        return self._round.bytes

    def advance(self, now: float) -> None:
        self.shared.advance(now)
        if self._in_flight or now < self._next_at:
            return
        if now >= self._next_round_at:
            self._next_round_at = now + _ROUND_S
            self._queue |= {id: None for id, job in self._active.items() if self._measured.get(job) != _progress(job)}
        while self._queue and not self._in_flight:
            del self._queue[id := next(iter(self._queue))]
            if job := self._jobs.get(id):
                self._in_flight, self._measured[job] = (job, now), _progress(job)
                self._outbox.request(Measure(job.full_id))

    def done(self, now: float, outcome: Outcome) -> None:
        assert self._in_flight is not None
        (job, began_at), self._in_flight = self._in_flight, None
        self._next_at = now + min(_REST * (now - began_at), _ROUND_S)
        if isinstance(outcome, Usage):
            self.set_bytes(job, outcome.total_bytes)
            self.shared.is_stale |= outcome.packs != self._packs.get(job, 0)
            self._packs[job] = outcome.packs
        else:
            del self._measured[job]
            self._next_at = now + _ROUND_S


def margin_bytes(total_bytes: int) -> int:
    """The part of the reserve that is not for running jobs' checkpoints."""
    return min(int(total_bytes * SPARE_SHARE), MOST_SPARE_BYTES)


def tightest(reported: Space | None, capacity_gib: float | None, used_bytes: int) -> Space | None:
    """The space that the store reports, or what is left of the configured capacity: whichever has less free."""
    spaces = [reported] if reported else []
    if capacity_gib is not None:
        capacity = int(min(capacity_gib * 2**30, 2**62))
        spaces.append(Space(max(0, capacity - used_bytes), capacity))
    return min(spaces, key=lambda space: space.free_bytes, default=None)


def _progress(job: Job) -> tuple[object, ...]:
    record = job.record
    return record.state, record.term, record.saved, len(record.edits), record.first_files is None
