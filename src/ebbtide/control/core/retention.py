"""Deletes ended jobs: when their owner asks, or under the limits `retain_s` and `max_ended_jobs`, if those are set.

A deletion is recorded first, and from then on the job is unknown to the API. Its objects are erased next, and its
catalogue entry when there is room to write a new catalogue. So deleting needs no free space in the checkpoint store.

The job's processes may outlive it and write more objects. So the objects are erased again once no machine holds a task
of the job, and only then may its id be used again. `LateWrites` deals with machines that only seem to be gone.
"""

import heapq
import math
from collections.abc import Callable, Sequence

from ebbtide.base.job_ids import full_id, incarnation_of, plain_id
from ebbtide.control.archive.formats import Entry, ErasedRecord, ErasingRecord
from ebbtide.control.core.accounts import Accounts
from ebbtide.control.core.agents import LingeringTasks
from ebbtide.control.core.ages import Ages
from ebbtide.control.core.archiver import LINGER_S, Archiver
from ebbtide.control.core.garbage import RETRY_S, FindOlderJobs, GarbageCollector
from ebbtide.control.core.job import Job
from ebbtide.control.core.late_writes import LateWrites
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.store_requests import Expired, Failed, FindExpired, ListUnneeded, Outcome
from ebbtide.control.core.uploads import Uploads
from ebbtide.control.settings import Tuning

_EXPIRED_AT_ONCE = 64
_CHECK_EVERY_S = 1.0
_LINGERING_S = 3600.0  # by then, even a machine that the cloud could not terminate has powered itself off


class Retention:
    """Carries out deletions, and finds the jobs that have expired."""

    def __init__(
        self,
        outbox: Outbox,
        tuning: Tuning,
        ages: Ages,
        archiver: Archiver,
        accounts: Accounts,
        lingering: LingeringTasks,
        uploads: Uploads,
        erasing: dict[str, ErasingRecord],
        erased: dict[str, ErasedRecord],
        is_needed: Callable[[str], object],
    ) -> None:
        self.erasing = erasing  # deleted jobs, whose ids cannot be used again yet
        self.erasures = GarbageCollector(outbox, self._erased)
        self.late_writes = LateWrites(outbox, erased)
        self._outbox = outbox
        self._tuning = tuning
        self._ages = ages
        self._archiver = archiver
        self._accounts = accounts
        self._lingering = lingering
        self._uploads = uploads
        self._is_needed = is_needed  # whether another job has yet to get its copy of this one's files
        self._emptied: dict[str, None] = {}  # erased once, and to be erased again when nothing can write any more
        self._last_pass: set[str] = set()  # being erased after nothing can write any more
        self._check_at = self._recheck_at = -math.inf
        for job in erasing:
            self.erasures.add(ListUnneeded(self._full_id(job)), -math.inf)

    def has_objects(self, job: str) -> bool:
        """Whether a deleted job still takes up its space."""
        return job in self.erasing and job not in self._emptied

    def delete(self, now: float, job: Job | Entry) -> None:
        """Pass an `Entry` only for a job that is in the archive and not in memory."""
        if isinstance(job, Job):
            self._accounts.forget(self._accounts.spending(now, job))
            self._archiver.remove(job)
            self._archiver.add_tombstone(job.id)
        else:
            self._accounts.forget(job.spending)
            self._archiver.add_tombstone(job.id, job.totals)
        self.erasing[job.id] = ErasingRecord(_ended_at(job) + LINGER_S, incarnation_of(job.full_id))
        self._outbox.write(job.id, f"erasing/{job.id}", self.erasing[job.id])
        self._outbox.note("forgotten", job=job.id)
        self._erase(now, job.id)

    def advance(self, now: float, older: FindOlderJobs) -> None:
        if self._emptied and now >= self._recheck_at:
            self._recheck_at = now + _CHECK_EVERY_S
            for job in [job for job in self._emptied if job not in self._last_pass and self._is_quiet(now, job)]:
                self._erase(now, job)
        self.erasures.advance(now, older)
        self.late_writes.advance(now, older)
        if now < self._check_at or not (self._tuning.retain_s or self._tuning.max_ended_jobs):
            return
        self._check_at = now + _CHECK_EVERY_S
        archiver, first_ended_at = self._archiver, self._archiver.record.first_ended_at
        if first_ended_at is not None and (self._excess() > 0 or self._is_old(now, first_ended_at)):
            self._check_at = math.inf
            self._outbox.request(FindExpired(archiver.view(), _EXPIRED_AT_ONCE))
        else:
            self._expire(now, [])

    def found(self, now: float, request: FindExpired, outcome: Outcome) -> None:
        view = self._archiver.view()
        if isinstance(outcome, Failed) and outcome.damaged:
            self._archiver.found_damaged(request.view.root)
        self._check_at = now + (_CHECK_EVERY_S if isinstance(outcome, Expired) else RETRY_S)
        if isinstance(outcome, Expired) and view.root == request.view.root:
            entries = [entry for entry in outcome.entries if entry.id not in view.hidden]
            if len(entries) == len(outcome.entries):  # otherwise a job in memory might expire before older ones
                self._expire(now, entries)

    def _expire(self, now: float, archived: Sequence[Entry]) -> None:
        excess = self._excess()
        jobs: list[Job | Entry] = [*archived, *self._archiver.ended.values()]
        for place, job in enumerate(heapq.nsmallest(_EXPIRED_AT_ONCE, jobs, key=_ended_at)):
            if (place < excess or self._is_old(now, _ended_at(job))) and not self._is_needed(job.id):
                self.delete(now, job)

    def _excess(self) -> float:
        return self._archiver.totals.jobs + len(self._archiver.ended) - (self._tuning.max_ended_jobs or math.inf)

    def _is_old(self, now: float, ended_at: float) -> bool:
        return self._ages.age_s(now, ended_at) >= (self._tuning.retain_s or math.inf)

    def _is_quiet(self, now: float, job: str) -> bool:
        """Whether nothing can write an object of this deleted job any more."""
        age_s = now - self.erasing[job].quiet_at
        return (
            age_s >= 0
            and not self._archiver.is_storing(job)
            and (age_s > _LINGERING_S or not self._lingering.remain(self._full_id(job)))
        )

    def _erase(self, now: float, job: str) -> None:
        if self._is_quiet(now, job):
            self._last_pass.add(job)
        self.erasures.add(ListUnneeded(self._full_id(job)), now)

    def _full_id(self, job: str) -> str:
        return full_id(job, self.erasing[job].incarnation)

    def _erased(self, now: float, erased: str, kept_bytes: int) -> None:
        job = plain_id(erased)
        self._emptied[job] = None
        self._outbox.mark_changed(job)
        if job in self._last_pass:
            self._last_pass.remove(job)
            self._uploads.abandon_all(job)
            if self.erasing[job].incarnation:  # or its folder may be another cluster's by then
                self.late_writes.add(now, erased, self.erasing[job].quiet_at + _LINGERING_S)
            del self._emptied[job], self.erasing[job]
            self._outbox.write(job, f"erasing/{job}", None)


def _ended_at(job: Job | Entry) -> float:
    return job.ended_at if isinstance(job, Entry) else job.record.ended_at or 0.0
