"""What every request goes through: the caller's rights, its idempotency key, and the limits of the cluster."""

import hashlib
from collections.abc import Callable

from ebbtide.control.core.callers import Caller, Owned, Right
from ebbtide.control.core.controller import Controller
from ebbtide.control.core.job import Job
from ebbtide.control.core.keys import SUBMIT
from ebbtide.control.core.needs import explain_width
from ebbtide.control.core.records import KeyRecord
from ebbtide.control.core.requests.refusals import (
    RECORDED_REFUSALS,
    BusyError,
    ConflictError,
    ForbiddenError,
    key_reused,
    no_such_job,
)
from ebbtide.job.spec import (
    JobSpec,
)
from ebbtide.protocol.api import (
    job_id,
)

_RECORDED = {kind.status: kind for kind in RECORDED_REFUSALS}
_RECORDED_CHARS = 500
_MAX_UNCOMMITTED = 24  # writes for one job, so that they always fit one atomic step


class Intake:
    """Takes in the requests of one caller, who needs `right` on any job that they name."""

    def __init__(self, core: Controller, caller: Caller, right: Right) -> None:
        self.core, self.caller, self._right = core, caller, right

    def find(self, name: str) -> Job:
        """The job with this id, or else the caller's newest with this name."""
        jobs, named = self.core.jobs, reversed(self.core.named.get(name, {}).values())
        own = (job for job in named if self.caller.owns(job.owner))
        job = jobs.get(name) or max(own, key=lambda job: job.submitted.submitted_at, default=None)
        if job is None:
            raise no_such_job(name, self.caller)
        self.check(name, job)
        return job

    def check(self, name: str, job: Owned) -> None:
        """Refuses a caller who lacks the right. A job that they may not even see is answered like a missing one."""
        if not self.caller.may(Right.SEE, job):
            raise no_such_job(name, self.caller)
        if not self.caller.may(self._right, job):
            can = "can" if self._right is Right.SHARE else "can allow that with `ebbtide share`"
            raise ForbiddenError(f"{self.caller.name} may not {self._right.value}; its owner, {job.owner}, {can}")

    def once(self, now: float, key: str, action: str, carry_out: Callable[[KeyRecord], None]) -> KeyRecord:
        """Gives a request its one outcome. `carry_out` either adds the record with its effect, or raises a refusal.

        A refusal is recorded too, or a late copy of the request could take effect once things have changed.
        """
        core, action = self.core, abridged(action)
        record, job = core.keys.known.get(key), core.jobs.get(job_id(key))
        if record is None and job and job.submitted.key == key:
            raise key_reused(key, SUBMIT)
        if record is None:
            try:
                carry_out(record := KeyRecord(action, now))
            except RECORDED_REFUSALS as refusal:
                core.keys.add(key, KeyRecord(action, now, refusal=abridged(str(refusal)), status=refusal.status))
                raise
        elif record.action != action:
            raise key_reused(key, record.action)
        else:
            core.outbox.note("repeat", key=key)
            if record.refusal:
                raise _RECORDED[record.status](record.refusal)
        return record

    def check_backlog(self, group: str) -> None:
        if self.core.outbox.backlog(group) >= _MAX_UNCOMMITTED:
            raise BusyError("too many requests are waiting to be recorded")

    def check_open(self, now: float) -> None:
        if now < self.core.machines.closed_until:
            raise ConflictError("the cluster is being taken down; try again after the next `ebbtide up`")

    def check_room_for_a_job(self) -> None:
        if (count := len(self.core.active)) >= self.core.setup.tuning.max_jobs:
            raise ConflictError(f"there are {count} unfinished jobs already, which is the limit")

    def check_priority(self, priority: int, before: int = 0) -> None:
        """If anybody could go above the default, everybody would, and fair share would count for nothing."""
        if priority > (most := max(before, 0)) and not self.caller.has(Right.OPERATE):
            raise ForbiddenError(
                f"only an operator may raise a priority above {most}; to put a job ahead of your others, lower theirs"
            )

    def misfit(self, workers: int, owner: str, spec: JobSpec, width: int) -> str | None:
        wide = f"; {explain_width(spec, width)}" if width > 1 else ""
        if (quota := self.core.users.quota(owner)) and workers * width > quota.cores:
            return f"{workers} workers cannot fit in {quota}{wide}"
        cap, slots = self.core.machines.limits.max_machines, self.core.machines.ledger.chooser.largest
        # A cap of 0 only holds the pool shut for a while, so work may queue behind it. Larger hosts may yet join.
        if cap and workers > cap * (slots // width) and not self.core.setup.pool.own_hosts:
            return f"{workers} workers cannot fit in the cap of {cap} machines with {slots} slots each{wide}"
        return None


def abridged(text: str) -> str:
    """Bounds what a request can put in the records. Texts that differ stay different."""
    data = text.encode(errors="backslashreplace")
    if len(text) <= _RECORDED_CHARS:
        return data.decode()
    return f"{data.decode()[:_RECORDED_CHARS]}... ({hashlib.sha256(data).hexdigest()[:16]})"
