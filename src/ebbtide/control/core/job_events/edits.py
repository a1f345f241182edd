"""Numbers the edits that `ebbtide put` sends to a job, and keeps the boundary at which the job took each."""

from collections.abc import Mapping

from msgspec import structs

from ebbtide.control.core.job import Job
from ebbtide.protocol.api import EditStatus
from ebbtide.protocol.control import Edit, Taken
from ebbtide.protocol.peer import SETUP

MAX_EDITS = 1000  # of one job. Like the next, it keeps the job's record within one write
_TEXT_CHARS = 200


def number_of(job: Job, name: str) -> int | None:
    return next((number for number, edit in enumerate(job.record.edits, 1) if edit.name == name), None)


def add(job: Job, now: float, name: str, files: str) -> None:
    """A rollback must not let the edit reach iterations that had run before it was sent."""
    not_before = (job.record.iteration if job.has_tasks else 0) or SETUP
    job.record.edits += (Edit(name, files[:_TEXT_CHARS], now, not_before),)
    job.log.event(now, "request", f"edit {len(job.record.edits)} is stored: {files}")


def record_taken(job: Job, now: float, reported: Mapping[int, Taken]) -> None:
    for number, taken in sorted(reported.items()):
        edits = job.record.edits
        if not 1 <= number <= len(edits):
            continue
        if (before := edits[number - 1].taken) and (before.attempt, before.is_dropped) >= (
            taken.attempt,
            taken.is_dropped,
        ):
            continue
        job.record.edits = (*edits[: number - 1], structs.replace(edits[number - 1], taken=taken), *edits[number:])
        if not taken.is_dropped:  # or else the job's error says so
            again = " again" if before else ""
            job.log.event(now, "request", f"took edit {number}{again}, after {max(taken.iteration, 0)} iterations")
        job.save()


def give_up(job: Job, now: float, number: int) -> None:
    """The store lacks the edit, and the job's owner has said not to wait for it."""
    record_taken(job, now, {number: Taken(job.record.term, job.record.iteration, is_dropped=True)})
    job.log.event(now, "resume", f"its owner lets it go on without edit {number}, which is missing")


def status(job: Job, number: int) -> EditStatus:
    edit = job.record.edits[number - 1]
    if job.record.state == "completed" and number in job.missed_edits:
        return EditStatus(number, edit.files, edit.put_at, "missed")
    if edit.taken is None:
        return EditStatus(number, edit.files, edit.put_at, "waiting")
    if edit.taken.is_dropped:
        return EditStatus(number, edit.files, edit.put_at, "dropped")
    iteration, is_program = max(edit.taken.iteration, 0), job.spec.program is not None
    if is_program and job.record.state != "completed" and iteration > job.work.saved_iteration:
        if job.is_stopped:  # it will go on from before the edit
            return EditStatus(number, edit.files, edit.put_at, "waiting")
        cannot_save = job.attempt.unsavable or job.attempt.save_trouble
        return EditStatus(number, edit.files, edit.put_at, "unsaved" if cannot_save else "saving", iteration)
    return EditStatus(number, edit.files, edit.put_at, "taken", iteration, is_program and iteration < edit.not_before)
