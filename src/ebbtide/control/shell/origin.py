"""The part of a submission that copies the saved state of the job that it starts from."""

from ebbtide.control.core.commands import ConflictError, Refusal
from ebbtide.control.core.job import Job
from ebbtide.control.shell.call import Call
from ebbtide.protocol.api import Submission
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.store.checkpoint import DamagedError
from ebbtide.store.origin import copy_states


async def copy_origin(call: Call, submission: Submission, source: Job, job: str, upload: str) -> CheckpointRef:
    """Copies the source's newest checkpoint. A source that is running may replace it meanwhile."""
    ref, blobs = source.resume_point, call.spell.outside.blobs
    assert ref is not None, "the submission has been vetted"
    stopped = _goes_straight_to_result(submission, source, ref)

    def copy() -> CheckpointRef:
        try:
            return copy_states(blobs, source.id, ref, job, upload, stopped)
        except DamagedError as error:
            if ref != source.resume_point:
                raise ConflictError(f"job {source.id} saves faster than it can be copied; suspend it first") from None
            raise Refusal(f"the saved state of job {source.id} is damaged: {error}") from None

    return await call.stored(copy)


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
