"""Jobs that are to start after others have completed.

A job's record lists those that it still awaits, so it needs nothing of them once they are archived or deleted.
"""

from collections import defaultdict
from collections.abc import Mapping

from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import allocation
from ebbtide.control.core.outbox import Outbox

MOST_DEPENDENCIES = 50_000  # in a cluster. Each costs a write of a job's record


class Dependencies:
    """Tells waiting jobs how those that they await have ended."""

    def __init__(self, outbox: Outbox, jobs: Mapping[str, Job]) -> None:
        self._outbox, self._jobs = outbox, jobs
        self._waiting = defaultdict[str, set[str]](set)  # by the job that they await

    @property
    def count(self) -> int:
        return sum(map(len, self._waiting.values()))

    @property
    def awaited(self) -> list[str]:
        return list(self._waiting)

    def add(self, job: Job) -> None:
        for other in job.record.awaits:
            self._waiting[other].add(job.id)

    def settle(self, now: float, ids: list[str]) -> list[Job]:
        """Acts on those of these jobs that have ended. Returns all that this cancels, down each chain."""
        cancelled, ids = list[Job](), list(ids)
        while ids:
            other = self._jobs.get(id := ids.pop())
            if id not in self._waiting or (other and not other.ended):
                continue
            self._outbox.seal()  # the end is recorded before whatever follows from it
            for job in map(self._jobs.get, sorted(self._waiting.pop(id))):
                if job and not job.ended and id in job.record.awaits:
                    allocation.awaited_ended(job, now, id, other.record.state if other else None)
                    if job.ended:
                        cancelled.append(job)
                        ids.append(job.id)
        return cancelled
