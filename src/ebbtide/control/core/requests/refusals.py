"""The ways in which a request is refused, each with its HTTP status."""

from ebbtide.control.core.callers import Caller
from ebbtide.protocol.api import (
    DIFFERENT_JOB,
    NO_SUCH_UPLOAD,
    JobStatus,
    plain_key,
)


class Refusal(Exception):
    """The request was not carried out, and the message says why."""

    status = 500  # in HTTP
    code: str | None = None  # as in `api.Problem`


class InvalidError(Refusal):
    """The request is malformed, or asks for something impossible."""

    status = 400


class TokenError(Refusal):
    """The request has no token that holds."""

    status = 401


class ForbiddenError(Refusal):
    """The caller lacks the right."""

    status = 403


class UnknownError(Refusal):
    """The request names something that does not exist."""

    status = 404


class ConflictError(Refusal):
    """The state of the job or the cluster forbids the request."""

    status = 409


class DifferentJobError(ConflictError):
    """A submission's key has made another job."""

    code = DIFFERENT_JOB


class NoSuchUploadError(ConflictError):
    """The job whose large files a submission would share does not have them, so they must be uploaded."""

    code = NO_SUCH_UPLOAD


class TooLargeError(Refusal):
    """The request, or the response that it asks for, is over a size limit."""

    status = 413


class BusyError(Refusal):
    """Trying again shortly may work."""

    status = 503


class DeletedError(UnknownError):
    """The request was carried out before, and its job has been deleted since."""

    def __init__(self, answer: JobStatus) -> None:
        super().__init__(f"job {answer.id} has been deleted")
        self.answer = answer  # that the request had then


RECORDED_REFUSALS = (InvalidError, ForbiddenError, UnknownError, ConflictError)


def no_such_job(name: str, caller: Caller) -> UnknownError:
    others = "another owner's job" if caller.sees_all else "a job that is shared with you"
    return UnknownError(
        f"there is no job with the id or name {name!r}; a name finds only your own jobs, "
        f"so for {others}, give the id that `ebbtide list` shows"
    )


def key_reused(key: str, action: str) -> ConflictError:
    return ConflictError(f"the key {plain_key(key)!r} was used for a different request: {action}")
