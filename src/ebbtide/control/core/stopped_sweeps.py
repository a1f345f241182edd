"""Deletes what a stopped job no longer needs. The save that stops a job leaves no coordinator to sweep behind it.

The archiver does so for an ended job, and `SuspendedSweeps` for a suspended one.
"""

from collections.abc import Mapping

from ebbtide.base.job_ids import plain_id
from ebbtide.control.core.garbage import GarbageCollector
from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.storage import Storage
from ebbtide.control.core.store_requests import ListUnneeded

_AFTER_S = 5.0  # a job that is resumed sooner sweeps when its attempt begins


def unneeded_of(job: Job) -> ListUnneeded:
    record, work = job.record, job.work
    return ListUnneeded(
        job.full_id,
        record.keep_from,
        imageless=tuple(work.restorable) if work.is_final else (),
        attempt=record.term,
        oldest=work.oldest,
        own_files_only=work.keeps_later_data,
        has_ended=job.ended,
    )


class SuspendedSweeps:
    """Sweeps once for each suspension, and again under a new leader."""

    def __init__(self, outbox: Outbox, jobs: Mapping[str, Job], storage: Storage) -> None:
        self.queue = GarbageCollector(outbox, self._swept)
        self._jobs, self._storage = jobs, storage
        self._due_at: dict[str, float] = {}  # by the full id of each suspended job that has been queued

    def follow(self, now: float, job: Job) -> None:
        """Call it when the job's state or its readers may have changed."""
        if job.record.state != "suspended" or not job.work.oldest:
            if self._due_at.pop(job.full_id, None) is not None:
                self.queue.drop(job.full_id)
            return
        held_until = job.readers.held_until(job.record.keep_from)
        if job.full_id not in self._due_at or held_until > self._due_at[job.full_id]:
            self._due_at[job.full_id] = due_at = max(now + _AFTER_S, held_until)
            self.queue.add(unneeded_of(job), due_at)

    def _swept(self, now: float, full_id: str, kept_bytes: int) -> None:
        self._storage.set_bytes(self._jobs[plain_id(full_id)], kept_bytes)
