"""Stops a running job without losing its work: on request, at one of its limits, for a shutdown, or to cancel it.

The job is `suspending` until it has saved. Then it is suspended, or cancelled. A suspension on request is called off
if nothing can be saved in time. Every other stop then goes ahead, from the last checkpoint.
"""

from ebbtide.control.core.job import Job
from ebbtide.protocol.api import CANCEL_S, StopCause
from ebbtide.protocol.jobs import Limits
from ebbtide.store.blobs import means_full

_PURPOSES: dict[StopCause, str] = {
    "request": "in order to suspend",
    "limit": "because it has reached a limit",
    "shutdown": "because the cluster is shutting down",
    "full_store": "because the checkpoint store is full",
    "cancel": "in order to be cancelled",
}


def begin(job: Job, now: float, cause: StopCause, save: bool = True) -> None:
    """A stop that is already under way keeps its cause, unless this one is a cancellation."""
    record = job.record
    if record.state not in ("suspending", "suspended") or cause == "cancel":
        record.stop_cause = cause
    elif record.state == "suspended" or save:
        return
    is_new = record.state != "suspending" and bool(job.seating.seats)
    if is_new:
        record.state, record.suspending_at, record.suspend_from = "suspending", now, record.iteration
    if not save:
        record.stop_by = now
    elif cause == "cancel" and record.stop_by is None:
        record.stop_by = now + CANCEL_S
    job.save()
    _advance(job, now)
    if is_new and record.state == "suspending":
        job.diary.remark(now, "suspend", f"saving, {_PURPOSES[cause]}")


def call_off(job: Job, now: float, why: str) -> None:
    """Lets a job that is suspending run on, or queues one that is suspended."""
    record = job.record
    if record.state == "suspending":
        record.state = "running" if record.term_began_at is not None else "starting"
    elif record.state == "suspended":
        record.state = "queued"
    else:
        return
    record.stop_cause = record.suspending_at = record.stop_by = None
    job.stirred = True
    if job.broken is None:
        job.adoption.forget_search()
    job.diary.remark(now, "resume", why)
    job.save()


def tick(job: Job, now: float) -> bool:
    """Returns whether the job is being stopped, and so may have changed."""
    if job.record.state == "suspending":
        _advance(job, now)
    elif job.seating.seats and (limit := limit_reached(job, now)):
        job.diary.remark(now, "limit", f"it has reached {limit}")
        begin(job, now, "limit")
    elif _cannot_finish(job, now):
        begin(job, now, "full_store", save=False)
    else:
        return False
    return True


def limit_reached(job: Job, now: float, limits: Limits | None = None) -> str | None:
    """Names the limit on its time or cost that the job has used up, and the option that raises it."""
    limits = limits or job.record.limits
    if limits.max_time_s is not None and job.seating.run_seconds(now) >= limits.max_time_s:
        return f"its time limit of {limits.max_time_s:g} s (--max-time)"
    if limits.max_cost is not None and job.around.machine_minutes(now, job) >= limits.max_cost:
        return f"its cost limit of {limits.max_cost:g} machine-minutes (--max-cost)"
    return None


def explain(job: Job) -> str | None:
    """Why the job is suspending or suspended, if it is."""
    record = job.record
    if record.state == "suspending":
        trouble = f": {job.save_trouble}" if job.save_trouble else ""
        return f"saving before it {'is cancelled' if record.stop_cause == 'cancel' else 'suspends'}{trouble}"
    if record.state != "suspended":
        return None
    where = f"suspended at iteration {record.iteration}"
    if record.stop_cause == "limit":
        limit = limit_reached(job, job.seating.record.metered_at)
        return f"{where}, because it reached {limit or 'a limit that has since been raised'}"
    if record.stop_cause == "full_store":
        return f"{where}, because the checkpoint store had no room for its end; make room, and resume it"
    return f"{where}, when the cluster was shut down" if record.stop_cause == "shutdown" else where


def _cannot_finish(job: Job, now: float) -> bool:
    """Whether the job has held its machines for long enough, only to wait for room for its last checkpoint."""
    waited_s = now - (job.trouble_since or now)
    return job.phase == "finishing" and means_full(job.save_trouble) and waited_s > job.around.tuning.suspend_s


def _advance(job: Job, now: float) -> None:
    """Ends the wait for a checkpoint, if there is nothing to save or the time is up."""
    record, patience_s = job.record, job.around.tuning.suspend_s
    on_request = record.stop_cause in (None, "request")
    has_unsaved = record.iteration > job.saved_iteration or job.has_unsaved_files
    is_saved = record.term_began_at is None or not (on_request or has_unsaved)
    is_overdue = now - (record.suspending_at or now) > patience_s
    if not job.seating.seats or (is_saved and job.adoption.is_current(now)):
        job.stop(now, "suspended")
    elif is_overdue and on_request and record.stop_by is None:
        call_off(job, now, f"the suspension is called off, since nothing was saved in {patience_s:g} s")
    elif (is_overdue or (record.stop_by is not None and now >= record.stop_by)) and job.may_end_term(now):
        job.stop(now, "suspended without saving again")
