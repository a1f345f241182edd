"""The part of a submission that copies the saved state of the job that it starts from."""

from contextlib import suppress

from ebbtide.control.core.commands import ConflictError
from ebbtide.control.core.job import Job
from ebbtide.control.shell.call import Call
from ebbtide.protocol.api import Submission
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.store.checkpoint import DamagedError
from ebbtide.store.origin import copy_states, size_of_copy


async def origin_bytes(call: Call, source: Job) -> int:
    """About how much room the copy needs in the checkpoint store."""

    def measure() -> int:
        for ref in source.restorable:
            with suppress(DamagedError):
                return size_of_copy(call.spell.outside.blobs, ref)
        return 0

    return await call.stored(measure)


async def copy_origin(
    call: Call, submission: Submission, source: Job, job: str, upload: str
) -> tuple[CheckpointRef, str | None]:
    """Copies the source's newest intact checkpoint. Returns the copy, and the damage to a newer one if there was any.

    Copies take turns, which bounds the controller's memory.
    """

    def copy() -> tuple[CheckpointRef, str | None]:
        # From an older checkpoint, a job that takes no step would compute the result of another iteration.
        candidates = source.restorable[: 1 if submission.keep_iterating is False else None]
        damage = None
        for ref in candidates:
            stopped = _goes_straight_to_result(submission, source, ref)
            try:
                return copy_states(call.spell.outside.blobs, ref, job, upload, stopped), damage
            except DamagedError as error:
                if ref not in source.restorable:
                    raise ConflictError(
                        f"job {source.id} saves faster than it can be copied; suspend it first"
                    ) from None
                damage = str(error)
        has_older = len(source.restorable) > len(candidates)
        advice = "; without --result-only the new job would start from an older checkpoint" if has_older else ""
        raise ConflictError(f"the saved state of job {source.id} is damaged or has been deleted: {damage}{advice}")

    return await call.stored(copy, call.spell.copies)


def _goes_straight_to_result(submission: Submission, source: Job, ref: CheckpointRef) -> bool:
    """A step changes the state before it votes, so the new code cannot be asked whether it would have stopped too.

    If the source had stopped, one more step would change the answer. So the new job iterates only when told to, or
    when the source has its result already and the parameters are new, as for a run that is being extended.
    """
    if submission.keep_iterating is not None:
        return not submission.keep_iterating
    if ref.final:
        return submission.spec.params == source.spec.params
    return ref.stopped
