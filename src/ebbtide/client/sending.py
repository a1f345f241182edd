"""Posts a prepared submission, with due regard to what syncs have done, and will do, to its folder."""

import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec import structs

from ebbtide.client import upload
from ebbtide.client.errors import RefusedError
from ebbtide.client.older_repeats import older_forms
from ebbtide.client.sync import before_syncs
from ebbtide.client.sync.own_folder import start_notes
from ebbtide.client.transport import Transport
from ebbtide.client.upload import LargeFiles, Prepared, with_contents, with_files
from ebbtide.job.loading.whole_folder import HELD_PREFIX
from ebbtide.protocol import api
from ebbtide.protocol.data import SKIPPED_UPLOAD

Post = Callable[[api.Submission], api.JobStatus]
Find = Callable[[str | None], api.JobStatus | None]  # a job by its id or name


def send(transport: Transport, submission: api.Submission, key: str, post: Post, find: Find, id: str) -> api.JobStatus:
    """`id` is that of the job which `key` makes, or has made."""
    if not isinstance(submission, Prepared):
        return post(submission)
    awaited, posted = list(_chain(submission.files_from, find)), list[str]()
    inputs = submission.large.inputs if submission.large else ()

    def post_and_remember(rest: api.Submission) -> api.JobStatus:
        posted.append(rest.environment.contents)
        return post(rest)

    try:
        with _before_syncs(submission, awaited) as unsynced:
            job = upload.send(transport, unsynced, key, post_and_remember)
        before_syncs.remember(job, submission.plan, inputs, posted[-1])
    except RefusedError as refusal:
        if refusal.code != api.DIFFERENT_JOB:
            raise
        earlier = find(id)
        contents = before_syncs.contents_as_sent([earlier, *awaited], submission.plan, inputs) if earlier else None
        job = _find_repeated(submission, contents, post, refusal)
    start_notes(job)
    return job


def _chain(job: str | None, find: Find) -> Iterator[api.JobStatus]:
    """A job and those from whose files it starts, as far as they are still known."""
    seen = set[str]()  # since an id can recur
    with suppress(RefusedError):  # the submission itself meets any refusal that matters
        while (found := find(job)) and found.id not in seen:
            yield found
            seen.add(found.id)
            job = found.files_from


@contextmanager
def _before_syncs(submission: Prepared, awaited: list[api.JobStatus]) -> Iterator[api.Submission]:
    """Leaves out what the awaited jobs have brought so far, since they may yet change or remove that."""
    if not awaited:
        yield submission
        return
    with tempfile.TemporaryDirectory(prefix=HELD_PREFIX) as scratch:
        plan, large = submission.plan, submission.large or LargeFiles(None, ())
        for job in awaited:
            plan = before_syncs.without_syncs_of(job, plan, Path(scratch)) or plan
        yield (
            submission if plan is submission.plan else with_files(submission.bare(), plan, large.inputs, large.software)
        )


def _find_repeated(submission: Prepared, contents: str | None, post: Post, refusal: RefusedError) -> api.JobStatus:
    """None of these forms names an upload that exists, so each can only find the job that was made before."""
    if contents:
        with suppress(RefusedError):
            return post(with_contents(structs.replace(submission.bare(), code=b"", upload=SKIPPED_UPLOAD), contents))
    for older in older_forms(submission):
        with suppress(RefusedError):
            return post(older)
    raise refusal
