"""A job's failures. An attempt is marked as broken, its machines answer a roll call, and then it is rolled back."""

from collections.abc import Iterable, Mapping

from msgspec import structs

from ebbtide.control.core import backoff, store_reach
from ebbtide.control.core.job import TEXT_CHARS, Job
from ebbtide.control.core.job_events import allocation, edits, reports, stops
from ebbtide.control.core.lifecycle import Event
from ebbtide.control.core.outbox import Adopt
from ebbtide.control.core.store_requests import Failed
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.api import JobState
from ebbtide.protocol.control import Blame, Broken, CopyRef, Loss, TaskStatus
from ebbtide.store.needs import Lack, Needs

_ERROR_CHARS = 16_000  # so that the job's record fits one write
# A program's rounds end by the clock, so even a hung one ends a few more in each attempt. Those are no progress.
_IDLE_ROUNDS = 10
_UNRECORDED_ATTEMPTS = 1000


def lose_task(job: Job, number: int, why: str, blame: Blame) -> bool:
    """Returns whether the loss is news. Whether the attempt survives it is for the runtime to say."""
    if (task := job.tasks.lose(number, why, blame)) is None:
        return False
    _suspect(job, [task.machine])
    job.attempt.loading.pop(number, None)
    if blame == "job" and job.attempt.crash is None and why != task.lost:
        job.attempt.crash = why
    job.outbox.note("lost", job=job.id, term=job.record.term, seat=number, machine=task.machine, why=why)
    return True


def pass_over(job: Job, tasks: Iterable[int]) -> None:
    """The machines of these tasks cannot serve the job, or cannot reach each other. The last is the likeliest."""
    known, assignment = job.tasks.by_number, job.tasks.record.assignment
    if assignment and (machines := [known[number].machine for number in tasks if number in known]):
        job.restarts.suspects.shun(assignment.number, machines)
        job.context.request_pass()


def move_declined(job: Job, assignment: int) -> None:
    """Whatever the error, moves that are declined one after the other count against the machines that they add."""
    tasks, asked = job.tasks, job.tasks.record.assignment
    if asked and asked.number == assignment and tasks.in_flight and job.sizing.declined is not None:
        pass_over(job, [number for number, task in tasks.by_number.items() if task.machine not in tasks.member_slots])


def update_task(job: Job, status: TaskStatus, cut_off_s: float) -> None:
    """`cut_off_s` is how long the task's calls to the store have failed while the controller's have not.

    Leaving its machine costs the unsaved work, and may not help, so the job waits twice as long each time.
    """
    if status.ended is not None and status.blame == "machine":
        job.attempt.was_refused = True
        pass_over(job, [] if status.pid else [status.task])
    job.attempt.loading.pop(status.task, None)
    if status.loading:
        job.attempt.loading[status.task] = status.store_trouble
    if job.attempt.broken is None and cut_off_s > store_reach.PATIENCE_S * 2**job.restarts.left_for_store:
        job.restarts.left_for_store += 1
        pass_over(job, [status.task])
        cause = f"{job.tasks.by_number[status.task].machine} cannot reach the checkpoint store"
        job.attempt.mark_broken(Broken(f"{cause}, though the controller can: {status.store_trouble}"))


def report_failure(job: Job, now: float, error: str, loss: Loss | None, lacks_upload: bool) -> None:
    """Fails the job, unless the `loss` is that of an older release's checkpoint. Then the job starts again."""
    record = job.record
    if lacks_upload:
        _await_upload(job, now, error)
        return
    if loss is None or record.restore == job.submitted.origin:
        if job.has_unsaved_copy and job.attempt.phase == "starting" and not record.only_saves:  # so it had no rescue
            _fail_after_saving_copy(job, now, "it has failed", error, error[:TEXT_CHARS])
        else:
            fail(job, now, record.failing or error)
        return
    record.rollbacks += 1
    job.work.keep_output(loss.iteration, loss.output)
    job.set_checkpoints_aside("older_release")
    job.log.drop_older_output(now)
    _try_again(job, now, f"it starts again, because {loss.what[:TEXT_CHARS]}")


def is_breaking(job: Job) -> bool:
    """Whether the job's roll call is likely to begin in a moment: it awaits its runtime's verdict, or the store's."""
    return job.search.is_under_way or (job.attempt.broken is None and bool(job.tasks.lost()))


def roll_back(job: Job, now: float) -> None:
    """Ends a broken attempt, unless the store must first be searched for checkpoints that were never reported."""
    record, broken = job.record, job.attempt.broken
    assert broken is not None
    if not job.search.may_end_attempt(now, record.term, job.work.resume_point):
        return
    if job.attempt.saves_elsewhere and record.copy:  # which may link to output that is not in the store
        _lose_copy(job, record.copy)
    if record.failing:
        fail(job, now, record.failing)
        return
    is_saving_copy = record.state == "suspending" and stops.awaits_copy(job)
    # With no controller, a limit ends the job's machines.
    if not (broken.damaged or is_saving_copy) and (limit := job.limit_reached(now)):
        job.log.event(now, "limit", f"it has reached {limit}, and attempt {record.term} has ended: {broken.cause}")
        stops.stop(job, now, "limit", save=(is_saving_copy := stops.awaits_copy(job)))
        if not is_saving_copy:
            return
    lost = sorted(job.tasks.lost().items(), key=lambda item: item[1].blame != "job")
    losses: dict[tuple[str, str | None], str] = {}  # one for each machine and cause
    for number, task in lost:
        losses.setdefault((task.machine, task.lost), f"task {number} on {task.machine}: {task.lost}")
    cause = "; ".join([broken.cause, *list(losses.values())[:3]])
    if broken.is_missing and record.first_files and record.restore is None:
        _await_upload(job, now, cause)
        return
    if broken.is_missing and record.restore in record.checkpoints and job.may_be_half_copied:
        record.last_failure = cause[:TEXT_CHARS]
        _count_failure(job, now, "machine")
        _try_again(job, now, cause)
        job.restarts.awaits_checkpoint = record.stop_cause is None and not job.ended
        return
    if broken.damaged and record.restore in record.checkpoints:
        job.work.give_up(record.restore, broken)
        job.outbox.note("damaged", job=job.id, key=record.restore.key)
    elif broken.damaged and record.restore is not None and record.restore.is_origin:
        fail(job, now, f"its copy of the state of job {job.submitted.from_job} is damaged: {cause}")
        return
    elif broken.lost_copy and record.copy and record.copy == record.restore_copy:
        _lose_copy(job, record.copy)
        _try_again(job, now, f"its fast copy is lost: {cause}")  # this is still the same rollback
        return
    elif record.only_saves or job.attempt.saves_copy:
        _try_again(job, now, cause)
        return
    else:
        _count_failure(job, now, blame := backoff.most_to_blame((task.blame for _, task in lost), broken.blame))
        record.breakdowns += blame == "machine" and all(map(job.context.detector.trusts, job.tasks.machines()))
        if not lost:  # a stall or a broken link names no machine
            _suspect(job, job.tasks.machines())
            if broken.blame == "machine" and not broken.unrestored and record.setbacks >= backoff.SUSPECT_AFTER:
                tasks = list(job.tasks.by_number)
                turn = record.setbacks % max(len(tasks), 1)  # so each is left in its turn, however far apart they fail
                pass_over(job, tasks[turn:] + tasks[:turn])
    record.last_failure = cause[:TEXT_CHARS]
    record.rollbacks += record.term_began_at is not None  # an attempt that never iterated has lost no work
    if broken.unrestored:
        _count_failed_restore(job, now, broken)
    if reason := backoff.reason_to_give_up(record, job.context.tuning.max_rollbacks):
        error = f"{reason}; the last: {cause}" + (f"\n{job.attempt.crash}" if job.attempt.crash else "")
        if job.has_unsaved_copy:
            _fail_after_saving_copy(job, now, reason, error, cause)
        else:
            fail(job, now, error)
        return
    _try_again(job, now, cause)


def fail(job: Job, now: float, error: str) -> None:
    if len(error) > _ERROR_CHARS:
        error = f"{error[: _ERROR_CHARS // 2]}\n...\n{error[-_ERROR_CHARS // 2 :]}"
    job.end(now, Event.FAIL, error)


def end_wait(job: Job) -> None:
    job.restarts.awaits_upload = job.restarts.awaits_checkpoint = False
    job.context.request_pass()


def lack_sought(job: Job, now: float, needs: Needs, lack: Lack | None) -> None:
    """The store has been asked for what the job needs: for all of it, or for all but its checkpoint."""
    is_for_all = needs.checkpoint in job.record.checkpoints or needs.checkpoint == job.work.resume_point
    if is_for_all and job.is_older_than_store:
        job.restarts.is_copied = lack is None
    if job.restarts.awaits_upload and needs.checkpoint is None:
        job.restarts.lack, forgone, job.restarts.forgone_edit = lack, job.restarts.forgone_edit, None
        if lack is None:
            end_wait(job)
        elif forgone and lack.edit == forgone:
            edits.give_up(job, now, forgone)


def found_without_records(job: Job, now: float, ended: Mapping[str, JobState]) -> None:
    """The job is as it was when it was suspended. It may have been resumed since, and no attempt's number may recur."""
    job.record.term += _UNRECORDED_ATTEMPTS
    job.log.event(now, "adopt", "its records were lost, and have been taken from the checkpoint store")
    job.save()
    for other in job.record.awaits:
        if other in ended and not job.ended:
            allocation.awaited_ended(job, now, other, ended[other])


def found_again(job: Job, now: float, ref: CheckpointRef) -> None:
    """Goes forward to a checkpoint that was given up as missing, and is back in the store."""
    if job.restarts.awaits_checkpoint:
        end_wait(job)
    if ref != job.wanted_back:
        return
    cause = f"the checkpoint of iteration {ref.iteration} is back in the store"
    job.work.return_to(ref)
    job.outbox.note("found_again", job=job.id, **structs.asdict(ref))
    job.log.event(now, "adopt", cause)
    job.next_attempt(now, Event.ROLL_BACK, cause)
    job.context.request_pass()


def search_done(job: Job, now: float, search: Adopt, found: CheckpointRef | None, failed: Failed | None) -> None:
    was_under_way = job.search.is_under_way
    job.search.answered(now, search, failed, is_stopping=job.record.state == "suspending")
    if failed and was_under_way and not job.search.is_under_way:
        job.log.event(now, "adopt", f"the store could not be searched for later work: {failed.error[:TEXT_CHARS]}")
    if found is not None and found.term == job.work.saving_attempt:
        job.log.event(now, "adopt", f"iteration {found.iteration} was saved while no controller was listening")
        job.outbox.note("adopted", job=job.id, term=found.term, iteration=found.iteration)
        reports.record_checkpoint(job, now, found, found.running_s)
        if job.record.state == "completed":  # its time ended when it stored its result
            job.record.suspended_s += now - (job.record.finished_at or now)
        elif job.work.owes_search and job.work.resume_point != job.record.restore:
            job.requeue(now, "a later checkpoint was found")  # only a new attempt may change where it begins


def _fail_after_saving_copy(job: Job, now: float, reason: str, error: str, cause: str) -> None:
    job.record.failing = error[:_ERROR_CHARS]
    job.log.event(now, "saving", f"{reason}, but takes one more attempt to save its fast copy")
    _try_again(job, now, cause)


def _await_upload(job: Job, now: float, cause: str) -> None:
    """The store may be being copied back, so the job waits with no machines until `GivenUpSearch` finds it."""
    _count_failure(job, now, "machine")
    job.record.last_failure = cause[:TEXT_CHARS]
    job.record.rollbacks += job.record.term_began_at is not None
    _try_again(job, now, cause)
    job.restarts.awaits_upload, job.restarts.lack = job.record.stop_cause is None and not job.ended, None


def _count_failed_restore(job: Job, now: float, broken: Broken) -> None:
    """After a few, the job turns from its copy to its checkpoint, and then to its other one."""
    record = job.record
    record.failed_restores += 1
    if record.failed_restores >= backoff.MOST_FAILED_RESTORES and (newer := job.work.turn_back()):
        job.outbox.note("turned_to", job=job.id, **structs.asdict(newer))
    if record.failed_restores != backoff.RESTORE_TRIES:
        return
    tried = f"of iteration {record.iteration} could not be restored in {backoff.RESTORE_TRIES} attempts"
    if record.restore_copy:
        _lose_copy(job, record.restore_copy)
        record.failed_restores = 0
        job.log.event(now, "rollback", f"its fast copy {tried}, so it goes back to its saved work")
    elif other := job.work.turn_to_other(broken):
        job.outbox.note("turned_to", job=job.id, **structs.asdict(other))
        job.log.event(now, "rollback", f"its checkpoint {tried}, so it tries that of iteration {other.iteration}")


def _lose_copy(job: Job, copy: CopyRef) -> None:
    job.outbox.note("copy_lost", job=job.id, key=copy.ref.key)
    job.work.lose_copy()


def _try_again(job: Job, now: float, cause: str) -> None:
    record = job.record
    if record.ran_untraced and record.stop_cause in (None, "preempt"):
        why = "its ranks were not traced, so what they changed outside its directory cannot be undone"
        fail(job, now, f"{cause}; {why}. Put any such files back, and `ebbtide resume` runs it again")
        return
    if record.only_saves or job.attempt.saves_copy:
        job.log.event(now, "saving", f"attempt {record.term} has ended: {cause}")
    else:
        job.log.event(now, "rollback", f"attempt {record.term} broke near iteration {record.iteration}: {cause}")
    if record.stop_cause == "preempt":  # the job that waits should not count on these cores
        stops.call_off(job, now, "the preemption is called off until it has recovered")
    if record.state == "suspending" and not stops.awaits_copy(job):
        stops.finish(job, now, cause)
    else:
        job.next_attempt(now, Event.ROLL_BACK, cause)
        record.suspend_from = record.iteration
        job.restarts.retry_at = now + backoff.delay_s(record, job.context.speed)


def _count_failure(job: Job, now: float, blame: Blame) -> None:
    """An attempt that got further than any before it clears the count of crashes and kills."""
    record = job.record
    if record.iteration > record.furthest:
        record.furthest, record.fruitless, record.kills, record.fruitless_s = record.iteration, 0, 0, 0.0
        record.breakdowns = 0
    elif blame == "job":
        record.fruitless_s += job.attempt_s(now)
    if job.spec.program and blame == "job":
        record.furthest = max(record.furthest, record.iteration + _IDLE_ROUNDS)
    record.setbacks += 1
    record.fruitless += blame == "job"
    record.kills += blame == "kill"
    if blame == "machine" and record.term_began_at is None and job.attempt.was_refused:
        record.failed_starts += 1


def _suspect(job: Job, machines: list[str]) -> None:
    if assignment := job.tasks.record.assignment:
        job.restarts.suspects.blame(assignment.number, machines)
