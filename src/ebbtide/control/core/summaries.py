"""A job's summary, which is its line in a list of jobs: its figures, and the reason for its size or its wait."""

from msgspec import structs

from ebbtide.base.continuing import resume_command
from ebbtide.base.job_ids import plain_id
from ebbtide.base.text import size_text
from ebbtide.control.core import backoff
from ebbtide.control.core.accounts import Accounts
from ebbtide.control.core.job import Job
from ebbtide.control.core.storage import Storage
from ebbtide.protocol import api
from ebbtide.store.needs import Lack


def summary(accounts: Accounts, storage: Storage, now: float, job: Job) -> api.JobSummary:
    record, advice = job.record, None if job.is_stopped else job.sizing.recommendation
    resumes_from = job.work.saved_iteration if job.work.resume_point else None
    at_limit = job.is_stopped and job.limit_reached(now) is not None
    how = _how_to_resume(job.id, record.state, resumes_from, at_limit, job.spec.program is not None)
    if how and f"`{resume_command(job.id)} --" in (record.error or ""):  # a plain resume would only fail again
        how = f"{_saved_text(resumes_from)}; its error gives the command that continues it"
    summary = api.JobSummary(
        id=job.id,
        name=job.spec.name,
        owner=job.owner,
        shared_with=job.shared_with,
        state=record.state,
        reason=_reason(job),
        policy=job.spec.policy,
        limits=record.limits,
        workers=workers(job),
        wanted=0 if job.is_stopped else job.wanted,
        pinned=record.pinned,
        iteration=record.iteration,
        saved=job.work.saved,
        load=advice.load if advice else None,
        upper=advice.upper if advice else None,
        lower=advice.lower if advice else None,
        slack_s=job.slack_s(now),
        resizes=record.resizes,
        rollbacks=record.rollbacks,
        machine_minutes=accounts.minutes(now, job),
        stored_bytes=storage.bytes_of(job),
        submitted_at=job.submitted.submitted_at,
        started_at=record.started_at,
        finished_at=record.finished_at,
        run_s=job.tasks.run_seconds(now),
        stop_cause=record.stop_cause,
        time_s=job.time_s(now) * job.context.speed,
        late=job.lateness(now),
        claim=job.tasks.record.need if job.has_tasks else None,
        width=job.tasks.record.width if job.ended else job.width,
        how_to_resume=None if job.work.is_final else how,
        exit_status=job.work.exit_status,
        unsavable=_unsavable(job),
        place=job.place,
        preemptions=record.preemptions,
        awaits=len(record.awaits),
    )
    if job.attempt.broken and job.is_rollback_overdue(now) and record.state != "suspending":
        reason = f"attempt {record.term} has broken ({job.attempt.broken.cause:.300})"
        if job.search.is_under_way:
            reason += f", and waits for the checkpoint store{_store_trouble(job)}"
        return structs.replace(summary, state="recovering", workers=0, reason=reason)
    return summary


def workers(job: Job) -> int:
    return len(job.tasks.members) or (job.size if job.record.state == "running" else 0)


def archived_summary(job: api.JobSummary) -> api.JobSummary:
    """An archived summary as `summary` would give it. Release 0.3.0 kept the last load, and not how to resume."""
    how = job.how_to_resume
    if not (how or job.exit_status):
        how = _how_to_resume(job.id, job.state, job.saved, at_limit=False)
    return structs.replace(job, load=None, upper=None, lower=None, slack_s=None, how_to_resume=how)


def _how_to_resume(
    id: str, state: api.JobState, saved: int | None, at_limit: bool, is_program: bool = False
) -> str | None:
    if state not in ("suspended", "failed", "cancelled"):
        return None
    resume = f"`{resume_command(id)}`" + (" and a higher limit" if at_limit else "")
    if saved is None:
        return f"{_saved_text(saved)}; start it again with {resume}"
    otherwise = "" if is_program else f", or with other code or parameters: `ebbtide submit --from {id} ...`"
    return f"{_saved_text(saved)}; go on with {resume}{otherwise}"


def _saved_text(saved: int | None) -> str:
    return "nothing is saved" if saved is None else "1 iteration saved" if saved == 1 else f"{saved} iterations saved"


def _unsavable(job: Job) -> str | None:
    since = f"since iteration {job.work.saved_iteration}" if job.work.resume_point else "so far"
    cause = job.attempt.unsavable
    return cause and f"it cannot be saved ({cause}), so a stop would lose all its work {since}"


def _reason(job: Job) -> str:
    if job.ended:
        lines = (job.record.error or "").strip().splitlines()
        # A traceback begins with the place and ends with the cause.
        return " ".join(line[:150] for line in (lines[0], lines[-1])) if len(lines) > 1 else "".join(lines)[:300]
    return obstacle(job) or size_reason(job)


def size_reason(job: Job) -> str:
    """The words of the allocator or the policy, which hold nothing that the job has said or touched."""
    record, advice = job.record, job.sizing.recommendation
    if job.sizing.wait:
        return job.sizing.wait.reason
    if record.pinned:
        return f"pinned at {record.pinned} workers"
    return advice.reason if advice else job.tasks.record.reason


def obstacle(job: Job) -> str | None:
    """Why the job does not have the size that it wants, or None if nothing holds it up."""
    record, tasks, sizing = job.record, job.tasks, job.sizing
    if stopped := _stop_reason(job) or job.room.wait:
        return stopped
    if record.awaits:
        more = f" and {len(record.awaits) - 3} more" if len(record.awaits) > 3 else ""
        return f"it waits for {', '.join(map(plain_id, record.awaits[:3]))}{more} to complete"
    if job.lacks_files_of and (wait := job.room.files_wait):
        files = f"the files of {job.lacks_files_of}"
        if wait.missing:
            return f"it waits for {files} to be copied into the checkpoint store: {wait.missing}"
        needed = size_text(wait.needed_bytes)
        return f"its copy of {files} needs {needed} of the checkpoint store; `ebbtide delete` makes room"
    if job.lacks_files_of:
        return f"it waits while the files of {job.lacks_files_of} are copied in the checkpoint store"
    if job.context.store.differs and not job.has_tasks:
        return "it waits, since the records and the checkpoint store are of different times"
    if job.restarts.awaits_upload and (forgone := job.restarts.forgone_edit):
        return f"it goes on without edit {forgone}, unless the checkpoint store has that by now; if not, put it again"
    if job.restarts.awaits_upload:
        lack = job.restarts.lack or Lack("its code")
        way_out = f". If that is lost, `ebbtide resume {job.id}` goes on without it" if lack.edit else ""
        return f"it waits for {lack.what} to be back in the checkpoint store: {record.last_failure}{way_out}"
    if job.awaits_outside_objects:
        return (
            "it waits, since the checkpoint store has been copied, and may yet lack an earlier release's notes of what "
            f"it changed in files outside its directory. Once the copy is complete, run `ebbtide resume {job.id}`"
        )
    if job.restarts.awaits_checkpoint:
        return (
            f"it waits for its checkpoint to be copied into the store: {record.last_failure}. "
            f"If that is lost, `ebbtide resume {job.id}` goes on without it"
        )
    if job.work.owes_search:
        return f"it waits for the checkpoint store, which may hold later work of its last attempt{_store_trouble(job)}"
    if job.attempt.save_trouble:
        what = "it waits to save its end" if job.attempt.phase == "finishing" else "saving is delayed"
        return f"{what}: {job.attempt.save_trouble}"
    if unsavable := _unsavable(job):
        return unsavable
    if record.failed_restores:
        tries = f"{record.failed_restores} of {backoff.MOST_FAILED_RESTORES} tries"
        return f"it could not be restored in {tries}; the last: {record.last_failure}"
    if record.failed_starts > 1:
        return f"{record.failed_starts} attempts in a row could not start; the last: {record.last_failure}"
    if sizing.wait is not None:
        return sizing.wait.reason
    if not tasks.by_number and backoff.delay_s(record, job.context.speed):
        pause = f"{record.setbacks} attempts in a row failed before they saved, so it pauses before each new one"
        return f"{pause}; the last: {record.last_failure}"
    if not tasks.by_number:
        return "waiting for the allocator's next pass"
    if record.state != "running":
        trouble = next((f", and waits for the store: {cause}" for cause in job.attempt.loading.values() if cause), "")
        return f"attempt {record.term} is starting on {job.size} workers{trouble}"
    if job.attempt.phase is None:
        return "its coordinator has not yet reported to this controller"
    if tasks.in_flight:
        return f"changing: {tasks.record.reason}"
    if sizing.declined is not None and job.wanted != job.size:
        return f"its last change was declined, and will be asked again: {sizing.declined}"
    return None


def _store_trouble(job: Job) -> str:
    return f": {job.search.failed.error:.500}" if job.search.failed else ""


def _stop_reason(job: Job) -> str | None:
    """Why the job is suspending or suspended, if it is."""
    record = job.record
    if record.state == "suspending":
        trouble = f": {cause}" if (cause := job.attempt.save_trouble or _unsavable(job)) else ""
        doing = "it waits for the checkpoint store" if job.search.is_under_way else "saving"
        if not job.has_tasks:
            doing, trouble = "it needs workers to save its fast copy", f": {size_reason(job)}" * bool(job.sizing.wait)
        ends = {"cancel": "is cancelled", "preempt": "is preempted"}.get(record.stop_cause or "", "suspends")
        return f"{doing} before it {ends}{trouble}"
    if record.state != "suspended":
        return None
    where = f"suspended at iteration {record.iteration}"
    if record.stop_cause == "limit":
        limit = job.limit_reached(job.tasks.record.metered_at)
        return f"{where}, because it reached {limit or 'a limit that has since been raised'}"
    if record.stop_cause == "full_store":
        return f"{where}, because the checkpoint store had no room for its end; make room, and resume it"
    return f"{where}, when the cluster was shut down" if record.stop_cause == "shutdown" else where
