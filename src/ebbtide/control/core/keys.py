"""Idempotency keys, and the fate of each scaling request. A key is written atomically with its request's effect."""

import re
from collections import defaultdict
from collections.abc import Callable
from itertools import islice
from typing import Literal

import msgspec
from msgspec import structs

from ebbtide.control.core.ages import Ages
from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import steering
from ebbtide.control.core.needs import explain_least
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, ClusterRecord, KeyRecord
from ebbtide.control.settings import Tuning
from ebbtide.protocol.api import JobStatus, JobSummary, ScaleStatus, plain_key

KEPT_S = 7 * 86400.0  # or `retain_s`, if that is shorter. A submission's key counts for as long as its job exists
SUBMIT = "submit"  # the action of every submission. Its job holds the rest of the request
_CANCEL = "cancel "  # begins the action of every cancellation
_DRAWN = re.compile("[0-9a-f]{24}")  # by a client, for the tries of one call
_EXPIRED_A_TICK = 100


class Keys:
    """Remembers each request's key and outcome, so that a repeated request takes effect at most once."""

    def __init__(
        self, outbox: Outbox, tuning: Tuning, ages: Ages, cluster: ClusterRecord, records: dict[str, KeyRecord]
    ) -> None:
        self._ages, self._cluster = ages, cluster
        self._outbox = outbox
        self._tuning = tuning
        self.known = dict(sorted(records.items(), key=lambda item: item[1].at))
        self._submitted: dict[str, None] = {}  # the expired keys that users chose for submissions, oldest first
        self._cancelling = defaultdict[str | None, list[str]](list)  # by job, the cancellations that wait for a save
        for key, record in self.known.items():
            if _is_cancelling(record):
                self._cancelling[record.job].append(key)

    def has_made_job(self, key: str) -> bool:
        """Known even if the job is missing from the archive."""
        return self.known[key].action == SUBMIT if key in self.known else key in self._submitted

    def may_be_forgotten(self, key: str) -> bool:
        """Whether it may have made a job all the same. Earlier releases, and `max_keys`, have dropped such keys."""
        return not (self._cluster.has_all_keys or _DRAWN.match(plain_key(key)))

    def set_complete(self, is_complete: bool) -> None:
        if is_complete != self._cluster.has_all_keys:
            self._cluster.has_all_keys = is_complete
            self._outbox.write(CLUSTER, CLUSTER, self._cluster)

    def add(self, key: str, record: KeyRecord, group: str | None = None, about: Job | None = None) -> None:
        """`group` is the write group of the request's effect, if it has one."""
        if about:
            record.job, record.incarnation = about.id, about.submitted.incarnation
        if about and not about.ended and record.action.startswith(_CANCEL):
            self._cancelling[about.id].append(key)
        self.known[key] = record
        self._write(group or f"keys/{key}", key, record)
        self._outbox.note("request", key=key, action=record.action, job=record.job)

    def reserve(self, now: float, key: str, job: Job) -> None:
        """Keeps a submission's key from other requests, which do not look for its job in the archive."""
        self.known.pop(key, None)  # so that the oldest stays first
        self.known[key] = KeyRecord(SUBMIT, now)
        self._outbox.write(job.id, f"keys/{key}", self.known[key])

    def request_of(self, job: Job) -> ScaleStatus | None:
        record = self.known.get(job.record.request or "")
        return record.scale if record and record.job == job.id else None  # an expired key may have been used again

    def settle(self, now: float, job: Job) -> None:
        """Concludes the job's queued scaling request, if the job has that size on whole cores, or has ended."""
        request, tasks = self.request_of(job), job.tasks
        if request is None or request.state != "queued":
            steering.settle_pin(job, granted=request is None or request.state == "granted")  # format 1 left that undone
        elif job.ended:
            self.conclude(now, job, "refused", f"the job ended first ({job.record.state})")
        elif job.has_tasks and request.workers < (least := job.limits_within_memory.min_workers):
            self.conclude(now, job, "refused", explain_least(least))  # no machine had told its memory when it was made
        elif job.record.only_saves:
            return
        elif len(tasks.members) == request.workers and tasks.record.need is None and not tasks.in_flight:
            self.conclude(now, job, "granted", f"running on {request.workers} workers")

    def conclude(self, now: float, job: Job, state: Literal["granted", "refused"], reason: str) -> None:
        """Does nothing unless the job has a queued request."""
        request = self.request_of(job)
        if request is None or request.state != "queued":
            return
        record = self.known[request.key]
        record.scale = structs.replace(request, state=state, reason=reason)
        self._write(job.id, request.key, record)
        steering.settle_pin(job, granted=state == "granted")
        self._outbox.note("concluded", key=request.key, job=job.id, state=state, reason=reason)
        self._outbox.mark_changed(job.id)
        job.log.decision(now, "request", f"the request for {request.workers} workers was {state}: {reason}")

    def answer_cancellations(self, job: Job, summarise: Callable[[], JobSummary]) -> None:
        """A cancellation is answered once its job has ended or was resumed, so that is the answer for a repeat."""
        for key in self._cancelling.pop(job.id, ()):
            if (record := self.known.get(key)) and record.job == job.id and _is_cancelling(record):
                answer = msgspec.msgpack.decode(record.answer, type=JobStatus)
                record.answer = msgspec.msgpack.encode(structs.replace(answer, **structs.asdict(summarise())))
                self._outbox.write_last(f"keys/{key}", record)

    def expire(self, now: float) -> None:
        kept_s = min(self._tuning.retain_s or KEPT_S, KEPT_S)
        for key in list(
            islice(self._submitted, max(len(self._submitted) + len(self.known) - self._tuning.max_keys, 0))
        ):
            self._submitted.pop(key)
            self.set_complete(False)
            if key not in self.known:
                self._outbox.write_last(f"keys/{key}", None)
        for _ in range(min(_EXPIRED_A_TICK, len(self.known))):
            key, record = next(iter(self.known.items()))
            if self._ages.age_s(now, record.at) < kept_s and len(self.known) <= self._tuning.max_keys:
                return
            del self.known[key]
            if record.scale and record.scale.state == "queued":
                record.at, self.known[key] = now, record
            elif (is_chosen := record.action == SUBMIT and not _DRAWN.fullmatch(plain_key(key))) and kept_s == KEPT_S:
                self._submitted[key] = None
            else:
                self.set_complete(self._cluster.has_all_keys and not is_chosen)
                self._outbox.write_last(f"keys/{key}", None)

    def _write(self, group: str, key: str, record: KeyRecord) -> None:
        self._outbox.write(group, f"keys/{key}", record)
        self._outbox.forget_earlier(group)  # a job's status shows its request, which a copy of the job does not hold


def _is_cancelling(record: KeyRecord) -> bool:
    is_cancellation = record.action.startswith(_CANCEL) and bool(record.answer)
    return is_cancellation and msgspec.msgpack.decode(record.answer)["state"] == "suspending"
