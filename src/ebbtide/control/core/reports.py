"""What a coordinator's report does to its job."""

from ebbtide.control.core import timekeeping
from ebbtide.control.core.diary import RESIZES_A_PAGE
from ebbtide.control.core.job import Job
from ebbtide.control.core.sizing import DECIDE_EVERY_S
from ebbtide.policy.base import Situation
from ebbtide.protocol.api import Resize
from ebbtide.protocol.control import BEAT_S, Change, JobReport
from ebbtide.store.blobs import means_full


def hear(job: Job, now: float, report: JobReport) -> bool:
    """False if the sender is no coordinator of this term, and so has no say."""
    seat = job.seating.seats.get(report.seat)
    if report.term != job.record.term or seat is None or seat.role != "coordinator":
        return False
    if report.serial <= job.serials.get(report.seat, -1):
        return True
    job.serials[report.seat] = report.serial
    # Successors have higher numbers, so a lower one is a predecessor's report that was late.
    in_charge = report.phase not in ("waiting", "succeeded") and report.seat >= job.seating.record.in_charge
    job.adoption.heard(now, BEAT_S * job.around.beats.jobs, report.has_newer if in_charge else None)
    if in_charge:
        _hear_in_charge(job, now, report)
    if report.broken and job.record.term == report.term and not job.ended:
        job.break_term(report.broken)
    return True


def _hear_in_charge(job: Job, now: float, report: JobReport) -> None:
    record, seating = job.record, job.seating
    was_in_flight = seating.in_flight
    job.stirred |= seating.take_word(now, report)
    job.around.hearing.expect_job(job.id, now + job.around.tuning.coordinator_s)
    if was_in_flight and not seating.in_flight:
        _settle(job, now, report)
    if report.phase != job.phase:
        job.phase, job.trouble_since = report.phase, job.trouble_since and now
        job.stirred |= report.phase == "running" and job.wanted != job.size
    if (report.seen, report.phase) != job.handoff:
        job.handoff = (report.seen, report.phase)
        if report.phase in ("preparing", "switching"):
            job.around.outbox.batch.handoffs.append(job.id)
    _hear_of_saving(job, now, report.save_trouble)
    if means_full(job.save_trouble) and len(record.checkpoints) > 1 and report.offer is None:
        del record.checkpoints[0]
        job.diary.remark(now, "saving", "its older checkpoint is given up, to make room for the next")
        job.save()
    record.iteration = max(record.iteration, report.iteration)
    if report.running_s is not None and record.term_began_at is None:
        _begin(job, now - report.running_s)
    for change in report.changes[-RESIZES_A_PAGE:]:
        if (report.term, change.epoch) > record.last_change:
            _resized(job, now, change)
    if report.load is not None:
        record.shadow_s = report.load.shadow_s
    if report.offer is not None:
        began_at, running_s = record.term_began_at, report.running_s
        finished_at = None if began_at is None or running_s is None else min(now, began_at + running_s)
        job.record_checkpoint(now, report.offer, finished_at)
    if report.failed is not None and record.term == report.term and not job.ended:
        job.end(now, "failed", report.failed)
    if report.load and record.state == "completed":
        timekeeping.record_verdict(job, now, report.load)
    if report.load and record.state == "running" and seating.members:
        _weigh(job, now, report)


def _hear_of_saving(job: Job, now: float, trouble: str | None) -> None:
    """Each retry names another object, so the log takes only a change in the kind of trouble."""
    if (bool(trouble), means_full(trouble)) != (bool(job.save_trouble), means_full(job.save_trouble)):
        job.diary.remark(now, "saving", f"saving is delayed: {trouble}" if trouble else "saving works again")
    job.save_trouble, job.trouble_since = trouble, (job.trouble_since or now) if trouble else None


def _settle(job: Job, now: float, report: JobReport) -> None:
    job.sizing.settle(now, report.declined)
    job.stirred = True
    job.around.outbox.note(
        "settled", job=job.id, number=report.settled, declined=report.declined, workers=len(report.members)
    )
    if report.declined is not None:
        job.diary.decide(now, "declined", f"assignment {report.settled} was declined: {report.declined}")


def _begin(job: Job, at: float) -> None:
    record = job.record
    record.term_began_at, job.stirred = at, True
    if record.state != "suspending":
        record.state = "running"
    if record.started_at is None:
        record.started_at = at
    if record.suspended_at is not None:
        record.suspended_s += max(0.0, at - record.suspended_at)
    record.suspended_at = None
    job.save()


def _resized(job: Job, now: float, change: Change) -> None:
    record = job.record
    reason = "to even out the load" if change.assignment is None else job.seating.record.reason
    sizes = (change.from_workers, change.to_workers)
    resize = Resize(
        now, record.term, change.epoch, change.iteration, *sizes, change.moved_blocks, change.pause_s, reason
    )
    job.diary.resized(record.resizes, resize)
    blocks = "1 block" if change.moved_blocks == 1 else f"{change.moved_blocks} blocks"
    what = f"{sizes[0]} -> {sizes[1]} workers at iteration {change.iteration}, moving {blocks}"
    job.diary.decide(now, "move" if sizes[0] == sizes[1] else "resize", f"{what} in {change.pause_s * 1e3:.0f} ms")
    record.resizes += 1
    record.last_change = (record.term, change.epoch)
    job.save()


def _weigh(job: Job, now: float, report: JobReport) -> None:
    record, sizing, around = job.record, job.sizing, job.around
    idle_s = now - sizing.decided_at
    # A report between beats repeats the last load. Set against a later clock, it would understate the slack.
    if idle_s * around.speed < DECIDE_EVERY_S or (
        idle_s < 1.5 * BEAT_S * around.beats.jobs and report.load == sizing.load
    ):
        return
    assert report.load is not None
    before = job.wanted
    situation = Situation(
        now=now * around.speed,
        elapsed_s=job.time_s(now) * around.speed,
        limits=record.limits,
        size=job.size,
        asked=before,
        boot_s=around.boot_s(),
        slot_memory_bytes=around.agents.slot_memory_bytes,
        claim=job.seating.record.claim,
    )
    if situation.claim is not None:
        job.seating.charge_borrowed(now, report.load.used_s / around.speed)
    record.memory_floor = situation.memory_floor(report.load)
    sizing.decide(now, report.load, situation, None if record.pinned else job.diary)
    job.stirred |= job.wanted != before
    if report.load.iterations and job.diary.sample_due(now, around.speed, report.load.work_s):
        job.sample(now)
