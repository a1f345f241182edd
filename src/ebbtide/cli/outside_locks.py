"""Tells whoever follows a job that a lock of its own keeps it from being saved, which its owner would not expect."""

from collections.abc import Callable

from ebbtide.protocol import api
from ebbtide.snapshot.table import Refusal


class LockWarning:
    """Speaks once, at the first save that is refused for such a lock. Most other refusals pass in a moment."""

    def __init__(self, say: Callable[[str], None]) -> None:
        self._say, self._has_spoken = say, False

    def follow(self, job: api.JobStatus) -> None:
        if job.unsavable and Refusal.OUTSIDE_LOCK.value in job.unsavable and not self._has_spoken:
            self._say(f"{job.id}: {job.unsavable}. If it keeps that lock for long, take the lock outside the job")
            self._has_spoken = True
