"""Idempotency keys, and the fate of each scaling request. A key is written atomically with its request's effect."""

from typing import Literal

from msgspec import structs

from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, KeyRecord
from ebbtide.control.settings import Tuning
from ebbtide.protocol.api import ScaleStatus

KEPT_S = 7 * 86400.0  # or `retain_s`, if that is shorter. A submission's key counts for as long as its job exists
_EXPIRED_A_TICK = 100


class Keys:
    """Remembers each request's key and outcome, so that a repeated request takes effect at most once."""

    def __init__(self, outbox: Outbox, tuning: Tuning, records: dict[str, KeyRecord]) -> None:
        self._outbox = outbox
        self._tuning = tuning
        self.known = dict(sorted(records.items(), key=lambda item: item[1].at))

    def add(self, key: str, record: KeyRecord) -> None:
        self.known[key] = record
        self._save(key, record)
        self._outbox.note("request", key=key, action=record.action, job=record.job)

    def request_of(self, job: Job) -> ScaleStatus | None:
        record = self.known.get(job.record.request or "")
        return record.scale if record else None

    def settle(self, now: float, job: Job) -> None:
        """Concludes the job's queued scaling request, if the job has reached that size or has ended."""
        request = self.request_of(job)
        if request is None or request.state != "queued":
            return
        if job.ended:
            self.conclude(now, job, "refused", f"the job ended first ({job.record.state})")
        elif len(job.tasks.members) == request.workers and not job.tasks.in_flight:
            self.conclude(now, job, "granted", f"running on {request.workers} workers")

    def conclude(self, now: float, job: Job, state: Literal["granted", "refused"], reason: str) -> None:
        """Does nothing unless the job has a queued request."""
        request = self.request_of(job)
        if request is None or request.state != "queued":
            return
        record = self.known[request.key]
        record.scale = structs.replace(request, state=state, reason=reason)
        self._save(request.key, record)
        self._outbox.note("concluded", key=request.key, job=job.id, state=state, reason=reason)
        self._outbox.mark_changed(job.id)
        job.log.decision(now, "request", f"the request for {request.workers} workers was {state}: {reason}")

    def expire(self, now: float) -> None:
        kept_s = min(self._tuning.retain_s or KEPT_S, KEPT_S)
        for _ in range(min(_EXPIRED_A_TICK, len(self.known))):
            key, record = next(iter(self.known.items()))
            if now - record.at < kept_s and len(self.known) <= self._tuning.max_keys:
                return
            del self.known[key]
            if record.scale and record.scale.state == "queued":
                record.at, self.known[key] = now, record
            else:
                self._outbox.write_last(f"keys/{key}", None)

    def _save(self, key: str, record: KeyRecord) -> None:
        self._outbox.write(record.job or CLUSTER, f"keys/{key}", record)
