"""Holds a job's time by the wall against its baseline, to tell its owner whether it is late and why."""

from ebbtide.control.core.job import Job
from ebbtide.policy.lateness import Times, lateness
from ebbtide.policy.load import Load


def lateness_of(job: Job, now: float) -> str | None:
    """None if the job is on time, and set to stay so."""
    sizing = job.sizing
    if job.ended:
        return job.record.late
    if sizing.load is None:
        return None
    # While a job iterates, its newest load is set against the time at which that load was reported.
    return _judge(job, sizing.decided_at if job.phase in ("running", "preparing", "switching") else now, sizing.load)


def record_verdict(job: Job, now: float, load: Load) -> None:
    """Keeps the verdict on a job that has just ended, since its load is not kept."""
    job.record.late = _judge(job, now, load)
    if job.record.late:
        job.diary.remark(now, "late", job.record.late)
        job.save()


def _judge(job: Job, now: float, load: Load) -> str | None:
    record, speed, wait = job.record, job.around.speed, job.sizing.wait
    starting_s = record.started_at - record.launched_at if record.started_at and record.launched_at else 0.0
    finishing_s = now - record.finished_at if record.finished_at else 0.0
    times = Times(job.time_s(now) * speed, starting_s * speed, finishing_s * speed, record.term > 1)
    free_to_grow = record.pinned is None and not (wait and wait.refused)
    can_speed_up = free_to_grow and job.size < max(record.limits.workers, job.wanted)
    return lateness(load, times, record.limits.stretch, job.ended, can_speed_up)
