"""The order in which jobs deserve cores: by priority, then by fair share among owners, and then by age.

A job's *share* is in cores. It is its owner's recent use, plus the fixed sizes of that owner's earlier jobs:
those that have started in their turn, and those that wait ahead of it. The lowest share goes first. So owners take
turns, and a start changes nobody's place. Running jobs have places too, which say for whom they may be preempted.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping

from ebbtide.base.work import Work
from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import USE, UseRecord
from ebbtide.protocol.api import Place
from ebbtide.scheduler.plan import Cause, Turn

CALM_S = 60.0  # a preempted job borrows no cores for this long, and once it has resumed it runs for this long
_RECORD_EVERY_S = 30.0
_FORGOTTEN_CORES = 1e-9


class RecentUse:
    """The mean of the cores that each owner has held or needed, in which the past counts half for each half-life."""

    def __init__(self, outbox: Outbox, record: UseRecord, half_life_s: float) -> None:
        self._outbox, self._record, self._half_life_s = outbox, record, half_life_s
        self._written_at = record.at
        self._holders: set[str] = set()

    @property
    def cores(self) -> Mapping[str, float]:
        return self._record.cores

    def update(self, now: float, jobs: Iterable[Job]) -> None:
        """Of a long time without a leader only the end is charged, since nobody knows what ran in the rest."""
        record, held = self._record, defaultdict[str, float](float)
        for job in jobs:
            if job.has_tasks:
                held[job.owner] += job.tasks.slots
        passed_s = max(0.0, now - record.at)
        kept = 0.5 ** (passed_s / self._half_life_s)
        added = 1 - 0.5 ** (min(passed_s, 2 * _RECORD_EVERY_S) / self._half_life_s)
        cores = {owner: kept * use for owner, use in record.cores.items() if use > _FORGOTTEN_CORES}
        cores |= {owner: cores.get(owner, 0.0) + added * slots for owner, slots in held.items()}
        record.cores, record.at = cores, now
        if held.keys() != self._holders or (held and now - self._written_at >= _RECORD_EVERY_S):
            self._written_at, self._holders = now, set(held)
            self._outbox.write(USE, USE, record)


def in_order(jobs: Iterable[Job], use: Mapping[str, float]) -> Work[list[Job]]:
    """The jobs that hold or want cores, the most deserving first."""
    wanting = [job for job in jobs if job.record.state != "suspended" and not (job.record.awaits or job.lacks_files_of)]
    wanting.sort(key=_owners_order)
    yield
    shares, keys = defaultdict[str, float](float, use), {}
    for job in wanting:
        limits, submitted = job.record.limits, job.submitted
        keys[job] = (-limits.priority, shares[submitted.owner], submitted.submitted_at)
        if not _is_passed_over(job):
            shares[submitted.owner] += job.fixed_cores
        yield
    return sorted(wanting, key=keys.__getitem__)


def tell_places(queued: list[Job], use: Mapping[str, float]) -> Work[None]:
    """`queued` is in order."""
    priority, higher, own = None, 0, Counter[str]()
    for ahead, job in enumerate(queued):
        owner = job.submitted.owner
        if job.record.limits.priority != priority:
            priority, higher, own = job.record.limits.priority, ahead, Counter()
        job.place = Place(ahead + 1, len(queued), higher, own[owner], use.get(owner, 0.0))
        own[owner] += 1
        yield


def awaits_cores(job: Job) -> bool:
    """Whether it waits for the pool's quota, and not for its owner's."""
    is_owners = job.sizing.wait is not None and job.sizing.wait.cause is Cause.OWNER_ADMISSION
    return job.record.state == "queued" and not (is_owners or _is_passed_over(job))


def turn_of(now: float, job: Job, place: int) -> Turn:
    record, limits = job.record, job.record.limits
    is_calm = record.preempted_at is None or now - record.preempted_at >= CALM_S
    return Turn(
        place=place,
        priority=limits.priority,
        limit_s=max(0.0, limits.max_time_s - job.tasks.run_seconds(now)) if limits.max_time_s else math.inf,
        stopping_s=job.context.tuning.suspend_s,
        is_preemptible=limits.preemptible,
        may_borrow=limits.preemptible and is_calm,
        yields_to=_yields_to(now, job) if limits.preemptible else None,
        is_stopping=record.state == "suspending" and not job.attempt.unsavable,
        is_backfilled=record.backfill is not None,
    )


def _yields_to(now: float, job: Job) -> int | None:
    """Only a job that iterates and can save is preempted. A recovering one would lose its fast copy."""
    record, turn_s = job.record, job.context.tuning.turn_s
    is_sound = record.state == "running" and not (
        job.attempt.broken or job.attempt.unsavable or job.attempt.save_trouble
    )
    if not is_sound or job.attempt.phase in (None, "finishing") or now < record.spared_until:
        return None
    ran_s = now - (record.term_began_at or now)
    if record.backfill or ran_s >= turn_s:
        return record.limits.priority
    return record.limits.priority + 1 if record.preempted_at is None or ran_s >= CALM_S else None


def _owners_order(job: Job) -> tuple[bool, int, float]:
    record = job.record
    return record.state == "queued" or record.backfill is not None, -record.limits.priority, job.submitted.submitted_at


def _is_passed_over(job: Job) -> bool:
    """Whether it could not start even if its turn had come."""
    wait = job.sizing.wait if job.record.state == "queued" else None  # any other job waits only to grow
    return bool(job.room.wait) or (wait is not None and wait.cause in (Cause.TOO_LARGE, Cause.OWNER_QUOTA))
