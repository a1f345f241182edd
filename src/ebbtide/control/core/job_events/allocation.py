"""What a job asks of the allocator, and what it does with the answer."""

import math

from ebbtide.base.job_ids import plain_id
from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import stops
from ebbtide.control.core.lifecycle import Event
from ebbtide.protocol.api import JobState
from ebbtide.scheduler.plan import Demand, Grant, Ground, Stage, Wait, demand_of
from ebbtide.store.trees import SavedTree

_GROUNDS = {
    Ground.SPARE: "the jobs ahead of it will not need its cores",
    Ground.TIME_LIMIT: "its time limit ends before those that the next job waits for",
    Ground.PREEMPTIBLE: "it is preempted when a job ahead of it can use its cores",
}


def demand(job: Job, now: float) -> Demand | None:
    """What the job asks of the allocator's next pass. None if it has no part of the quota."""
    record, tasks = job.record, job.tasks
    if record.state == "suspended" or record.awaits or job.lacks_files_of or job.room.wait or job.work.owes_search:
        return None
    pinned = record.granted_pin if record.pin_waits and (record.only_saves or not job.has_tasks) else record.pinned
    pinned = pinned and max(pinned, job.limits_within_memory.min_workers)
    coordinator, others, members, busy = None, [], job.restarts.former_slots, False
    stage = Stage.NEW if record.state == "queued" else Stage.RECOVERING
    if record.only_saves:  # it goes on asking for machines, and takes them at once unless it is to stop
        others = [*tasks.machines(), *(job.work.copy.holders if job.work.copy else ())]
        busy = bool(record.failing or record.stop_cause or job.attempt.broken) or not job.search.is_current(now)
    elif job.has_tasks:
        stage = Stage.RUNNING
        members = tasks.assigned if tasks.in_flight else tasks.member_slots or tasks.held
        in_charge = tasks.record.in_charge
        coordinator = tasks.by_number[in_charge].machine
        others = [tasks.by_number[number].machine for number in tasks.coordinators if number != in_charge]
        unsteady = record.state != "running" or job.attempt.phase != "running" or job.attempt.broken is not None
        busy = unsteady or tasks.in_flight or bool(others) or now < job.sizing.retry_at
    # A job whose ranks cannot move wants what it has, so that no machine boots in vain.
    stays = stage is Stage.RUNNING and job.sizing.is_immovable and not tasks.in_flight
    # But those on a preempted machine may be able to, and their loss would cost all the job's unsaved work.
    stays = stays and not any(map(job.context.is_preempted, tasks.held))
    demand = demand_of(
        job.id,
        job.limits_within_memory,
        stage,
        job.submitted.submitted_at * job.context.speed,
        None if stays else job.sizing.recommendation,
        members,
        {} if record.only_saves else tasks.held,
        coordinator,
        other_coordinators=others,
        busy=busy or stays,
        size=None if stays and pinned != job.size else pinned,
        anchored=not job.sizing.policy.rebalances,
        memory_floor=record.memory_floor,
        need=tasks.record.need,
    )
    if (width := job.width) > 1:  # it may have shared cores in an attempt on machines with more memory
        demand.width, demand.sharing, demand.need = width, None, None
    demand.immovable = stays
    demand.iteration_s = job.sizing.load.iteration_s if job.sizing.load else 0.0
    demand.ships_environment = job.spec.environment is not None
    demand.granted_pin = record.granted_pin or 0
    demand.awaits_store = job.awaits_store(now)
    advised = job.sizing.recommendation.size if job.sizing.recommendation else record.limits.workers
    demand.regains = min(record.granted_pin or min(advised, record.limits.workers), demand.size)
    if job.sizing.resize_reason and not record.pinned:
        demand.reason = job.sizing.resize_reason
    if pinned != record.granted_pin or not pinned:
        # Workers that its memory calls for are growth like any other, as far as it has run without them.
        last = tasks.record.assignment
        ran_on = math.ceil(tasks.record.need or len(last.workers)) if last else 0
        own = max(record.granted_pin or record.limits.workers, job.limits_within_memory.min_workers)
        demand.size_before_pin = max(own, min(record.memory_floor, ran_on))
    demand.suspects, demand.barred = job.restarts.suspects.rank(now)
    demand.may_be_at_fault = bool(record.fruitless or record.kills)
    has_published = record.saved is not None and (record.kept_output or not record.set_aside)
    if job.has_tasks or job.work.newest or has_published:  # otherwise any machine will do
        demand.arithmetic = record.arithmetic
    # A running Python job's workers must all be alike, since they may import a library at any time.
    if stage is not Stage.RUNNING or job.spec.program:
        demand.unused_libraries = job.work.unused_libraries
    awaits_store = job.restarts.awaits_upload or job.restarts.awaits_checkpoint or job.awaits_outside_objects
    awaits_store |= job.context.store.differs and not job.has_tasks
    return demand.backing_off() if now < job.restarts.retry_at or awaits_store else demand


def grant(job: Job, now: float, grant: Grant, backfill: Ground | None = None) -> None:
    """Assigns tasks for a grant. For a job with tasks that begins a resize, and for one with none an attempt."""
    if job.record.only_saves and job.has_tasks:  # a restore is quicker than the upload, and makes a new copy
        job.next_attempt(now, Event.ROLL_BACK, "its machines have come")
    record, had_tasks, before = job.record, job.has_tasks, job.size
    record.only_saves |= bool(record.failing)
    assignment = job.tasks.assign(now, record.term, grant, job.provenance.is_isolated)
    job.log.listen_to(job.tasks.machines())
    job.outbox.note(
        "assignment",
        job=job.id,
        term=record.term,
        number=assignment.number,
        workers=assignment.workers,
        coordinator=assignment.coordinator,
        coordinator_machine=grant.coordinator,
        request=record.request if record.pinned == grant.size and not record.only_saves else None,
        reason=grant.reason,
        before=before,
        wanted=job.wanted,
        need=grant.need,
        only_saves=record.only_saves,
    )
    if record.arithmetic != grant.arithmetic:
        record.arithmetic = grant.arithmetic
        job.save()
    if had_tasks:
        job.log.decision(now, "grant", grant.reason)
        return
    job.begin_attempt(now)
    if record.ran_untraced:
        record.ran_untraced = False
        job.log.event(now, "files", "what its untraced ranks changed outside its directory has not been undone")
    if backfill:
        record.backfill = backfill
        job.log.decision(now, "backfill", f"it starts ahead of its turn, since {_GROUNDS[backfill]}")
    if record.launched_at is None and record.started_at is None:
        record.launched_at, record.suspended_at = now, None
    elif record.suspended_at is not None:
        record.suspended_s, record.suspended_at = record.suspended_s + max(0.0, now - record.suspended_at), None
    begins = f"iteration {record.restore.iteration}" if record.restore else "setup"
    if record.restore_copy:
        begins = f"the fast copy of iteration {record.restore_copy.ref.iteration}"
    record.copy = record.restore_copy  # a released one belongs to a history that this attempt replaces
    what = f"only saves {begins}" if record.only_saves else f"begins from {begins} on {grant.size} workers"
    job.log.event(now, "start", f"attempt {record.term} {what}")


def save_copy(job: Job, now: float, holder: str) -> None:
    """Begins an attempt whose one worker runs no rank. So it needs no free slot, and may use a machine that drains."""
    job.record.only_saves = True
    job.copies.saving_attempts += 1
    grant(
        job, now, Grant(job.id, {holder: 1}, holder, "it saves its fast copy", job.record.arithmetic, None, job.width)
    )


def set_need(job: Job, now: float, need: float | None) -> None:
    """Records the shared cores that the job needs, or that it has whole ones. Its workers stay where they are."""
    advice, had_whole = job.sizing.recommendation, job.tasks.record.need is None
    job.tasks.set_need(now, need)
    if had_whole != (need is None):
        job.outbox.note("need", job=job.id, term=job.record.term, need=need)
        what = "has a whole core for each worker" if need is None else "shares cores"
        job.log.decision(now, "cores", f"it now {what}" + (f": {advice.reason}" if advice else ""))


def set_wait(job: Job, now: float, wait: Wait | None) -> None:
    """Takes the allocator's reason for not meeting the job's demand, if it has one."""
    job.sizing.set_wait(wait)
    if wait is not None:
        job.log.decision(now, f"wait: {wait.cause.value}", wait.reason)
    cannot_start = wait and wait.refused and not job.has_tasks
    if cannot_start and job.asks_to_grow and not job.record.pin_waits:
        job.record.pin_waits = True  # so it starts at its own size
        job.save()


def end_backfill(job: Job) -> None:
    """No job waits ahead of this one any more."""
    job.record.backfill = None
    job.save()


def preempt(job: Job, now: float, other: str) -> None:
    """Saves the job and puts it back in the queue. If it cannot be saved, it runs on."""
    job.log.event(now, "preempt", f"it is preemptible, and {other} is ahead of it and needs its cores")
    stops.stop(job, now, "preempt")


def awaited_ended(job: Job, now: float, other: str, state: JobState | None) -> None:
    """A job that this one is to start after has ended. It has no state if it has been deleted since.

    `other` is its name in the job's `awaits`.
    """
    if state == "completed":
        job.record.awaits = tuple(id for id in job.record.awaits if id != other)
        job.log.decision(now, "after", f"{plain_id(other)} has completed")
        job.save()
        job.context.request_pass()
    else:
        fate = "failed" if state == "failed" else f"was {state or 'deleted'}"
        job.end(now, Event.CANCEL, f"it was to start after {plain_id(other)}, which {fate}")


def take_files(job: Job, now: float, other: str, copy: SavedTree | str) -> None:
    if isinstance(copy, str):
        return job.end(
            now, Event.CANCEL, f"it was to start from the files of {other}, which cannot be had: {copy:.1000}"
        )
    job.record.first_files = copy
    job.log.decision(now, "after", f"it starts from the files of {other}")
    job.save()
    return job.context.request_pass()


def may_wait_for_room(job: Job, now: float) -> bool:
    """Whether the job is queued, or could go back to the queue at little cost."""
    record = job.record
    if (
        (record.ran_untraced and job.has_tasks)
        or job.room.is_ignored
        or (job.is_attempt_inherited and job.room.saved_at is None)
    ):
        return False
    unsaved_s = min(job.attempt_s(now), now - (job.room.saved_at or 0.0))
    loses_little = unsaved_s < job.context.tuning.suspend_s and job.attempt.phase != "finishing"
    may_go_back = record.state == "running" and loses_little and not job.has_unsaved_copy and job.search.is_current(now)
    return record.state == "queued" or (may_go_back and job.checkpoint_bytes > 0)


def wait_for_room(job: Job, now: float, reason: str | None) -> None:
    """Keeps the job queued, or with None lets it start. A job that runs gives up its attempt."""
    if reason and job.has_tasks:
        job.move(Event.STOP)
        job.requeue(now, reason)
        job.record.suspended_at = now
    if bool(reason) != bool(job.room.wait):
        job.log.event(now, "room", reason or "the checkpoint store has room for it")
        job.outbox.mark_changed(job.id)
        job.context.request_pass()
    job.room.wait = reason
    if not reason and job.record.admitted_bytes != job.checkpoint_bytes:
        job.record.admitted_bytes = job.checkpoint_bytes
        job.save()
