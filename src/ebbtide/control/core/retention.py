"""What becomes of ended jobs: first tidied, which moves their diaries out of memory and the records; then forgotten."""

import math
from itertools import islice

from ebbtide.control.core.diary import Diary
from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Erase, Outbox, Tidy
from ebbtide.control.core.records import encode
from ebbtide.control.settings import Tuning

LINGER_S = 5.0  # for the last of a job's printed lines to come in, and its processes to go
_RETRY_S = 30.0
_AT_ONCE = 4


class Retention:
    def __init__(self, outbox: Outbox, tuning: Tuning) -> None:
        self._outbox = outbox
        self._tuning = tuning
        self._untidy: dict[str, Job] = {}  # both in order of ending
        self._tidy: dict[str, Job] = {}
        self._under_way: set[str] = set()
        self._retry_at: dict[str, float] = {}

    def keep(self, job: Job) -> None:
        (self._tidy if job.record.archive else self._untidy)[job.id] = job

    def reopen(self, job: Job) -> None:
        self._untidy.pop(job.id, None)
        self._tidy.pop(job.id, None)
        job.record.archive = None

    def tick(self, now: float) -> None:
        # Looking past those that are held back keeps one job's trouble from stopping the rest.
        window = _AT_ONCE + len(self._retry_at)
        for job in islice(self._untidy.values(), window):
            if self._may_start(now, job, LINGER_S):
                key = f"jobs/{job.id}/diary-{self._outbox.leader}-{self._outbox.serial()}"
                self._start(Tidy(job.id, key, encode(job.diary.archive()), job.record.keep_from))
        excess = len(self._tidy) - (self._tuning.max_ended_jobs or math.inf)
        for place, job in enumerate(islice(self._tidy.values(), window)):
            if self._may_start(now, job, 0.0 if place < excess else self._tuning.retain_s or math.inf):
                self._start(Erase(job.id))

    def done(self, now: float, chore: Tidy | Erase, error: str | None) -> Job | None:
        """Returns the job, if it is now forgotten."""
        self._under_way.discard(chore.job)
        if error is not None:
            self._retry_at[chore.job] = now + _RETRY_S
            return None
        self._retry_at.pop(chore.job, None)
        if isinstance(chore, Erase):
            for folder in ("specs", "jobs", "seats"):
                self._outbox.write(chore.job, f"{folder}/{chore.job}", None)
            return self._tidy.pop(chore.job)
        if chore.job not in self._untidy:
            return None  # it has been resumed meanwhile
        job = self._tidy[chore.job] = self._untidy.pop(chore.job)
        job.record.archive = chore.key
        job.diary.erase()
        job.diary = Diary(job.id, self._outbox)
        job.save()
        return None

    def _may_start(self, now: float, job: Job, age_s: float) -> bool:
        free = len(self._under_way) < _AT_ONCE and job.id not in self._under_way
        return free and now >= max((job.record.ended_at or now) + age_s, self._retry_at.get(job.id, 0.0))

    def _start(self, chore: Tidy | Erase) -> None:
        self._under_way.add(chore.job)
        self._outbox.batch.chores.append(chore)
