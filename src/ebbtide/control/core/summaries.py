"""One job as a line of a list: its figures, and the reason for its size or its wait."""

from ebbtide.control.core import setbacks, stopping
from ebbtide.control.core.accounts import Accounts
from ebbtide.control.core.job import Job
from ebbtide.control.core.storage import Storage
from ebbtide.control.core.timekeeping import lateness_of
from ebbtide.protocol import api


def summary(accounts: Accounts, storage: Storage, now: float, job: Job) -> api.JobSummary:
    record, wish = job.record, job.sizing.wish
    return api.JobSummary(
        id=job.id,
        name=job.spec.name,
        state=record.state,
        reason=_reason(job),
        policy=job.spec.policy,
        limits=record.limits,
        workers=len(job.seating.members) or (job.size if record.state == "running" else 0),
        wanted=0 if job.ended or record.state == "suspended" else job.wanted,
        pinned=record.pinned,
        iteration=record.iteration,
        saved=record.saved,
        load=wish.load if wish else None,
        upper=wish.upper if wish else None,
        lower=wish.lower if wish else None,
        slack_s=wish.slack_s if wish else None,
        resizes=record.resizes,
        rollbacks=record.rollbacks,
        machine_minutes=accounts.minutes(now, job),
        stored_bytes=storage.bytes_of(job),
        submitted_at=job.submitted.submitted_at,
        started_at=record.started_at,
        finished_at=record.finished_at,
        run_s=job.seating.run_seconds(now),
        stop_cause=record.stop_cause,
        time_s=job.time_s(now) * job.around.speed,
        late=lateness_of(job, now),
        claim=job.seating.record.claim if job.seating.seats else None,
    )


def _reason(job: Job) -> str:
    record, wish = job.record, job.sizing.wish
    if job.ended:
        lines = (record.error or "").strip().splitlines()
        # A traceback begins with the place and ends with the cause.
        return " ".join(line[:150] for line in (lines[0], lines[-1])) if len(lines) > 1 else "".join(lines)[:300]
    if waiting := obstacle(job):
        return waiting
    if record.pinned:
        return f"pinned at {record.pinned} workers"
    return wish.reason if wish else job.seating.record.reason


def obstacle(job: Job) -> str | None:
    """What stands between the job and the size that it wants."""
    record, seating, sizing = job.record, job.seating, job.sizing
    if stopped := stopping.explain(job):
        return stopped
    if sizing.wait is not None:
        return sizing.wait.reason
    if not seating.seats and setbacks.delay_s(record):
        return f"{record.setbacks} terms in a row broke before they saved, so it pauses before each new one"
    if not seating.seats:
        return "waiting for the allocator's next pass"
    if record.state != "running":
        return f"term {record.term} is starting on {job.size} workers"
    if job.phase is None:
        return "its coordinator has not yet reported to this controller"
    if seating.in_flight:
        return f"changing: {seating.record.reason}"
    if sizing.declined is not None and job.wanted != job.size:
        return f"its last change was declined, and will be asked again: {sizing.declined}"
    return None
