"""Routes that take in a new job: its code, its large files, and the state of a job that it starts from."""

import asyncio
import mmap
import secrets
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace

from aiohttp import web
from aiohttp.http import HttpProcessingError

from ebbtide.base.job_ids import full_id, plain_id
from ebbtide.base.text import size_text
from ebbtide.control.core import records
from ebbtide.control.core.callers import Right
from ebbtide.control.core.job import Job
from ebbtide.control.core.requests.refusals import (
    ConflictError,
    InvalidError,
    NoSuchUploadError,
    TooLargeError,
    UnknownError,
)
from ebbtide.control.core.requests.specs import MAX_NAME_CHARS
from ebbtide.control.core.requests.submissions import vet_after
from ebbtide.control.shell.call import Call
from ebbtide.control.shell.routes.listings import store_use
from ebbtide.control.shell.routes.objects import checked_key, hold_checkpoint, store_folder
from ebbtide.control.shell.routes.transfers import slot, while_moving
from ebbtide.job import values
from ebbtide.job.params import same_params
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol import api
from ebbtide.protocol.api import job_id
from ebbtide.protocol.data import RENEW_HOLD_S, Upload, UploadRequest
from ebbtide.store import environments
from ebbtide.store.bundle import FILES_SUFFIX, copy_large_files
from ebbtide.store.chunks import CHUNK_BYTES
from ebbtide.store.origin import OlderJobError, copy_states, size_of_copy
from ebbtide.store.redundancy import DamagedError, put_twice

_SUBMISSION_BYTES = api.MAX_CODE_BYTES * 4 // 3 + 16 * api.MAX_SPEC_BYTES
_NAMED_IN_A_REFUSAL = 5
_TURN_POLL_S = 0.25
_spare_buffers: list[mmap.mmap] = []  # reused, since fresh pages cost more than filling them


async def submit(call: Call) -> api.JobStatus:
    """Submits `{spec, code}`, with any of `after`, `from_job`, `files_from`, `upload` and `upload_of`."""
    id, submission = job_id(call.key), await call.body(api.Submission, _SUBMISSION_BYTES)
    if len(submission.code) > api.MAX_CODE_BYTES:
        raise TooLargeError(f"the code takes {len(submission.code)} bytes, over the limit of {api.MAX_CODE_BYTES}")
    async with call.leader.submitting.setdefault(id, asyncio.Lock()):  # so that only the first copy stores anything
        return await _submit(call, id, submission)


async def _submit(call: Call, id: str, submission: api.Submission) -> api.JobStatus:
    key, commands, spec = call.key, call.commands, submission.spec
    checksum, start = values.checksum([submission.code]), None
    files_from = None
    if (named := submission.from_job) is not None:
        start = records.Start(named, submission.from_as_given or named, submission.keep_iterating)
        if len(start.as_given) > MAX_NAME_CHARS:
            raise UnknownError(f"there is no job with the id or name {start.as_given!r:.200}")

    written = submission.after_as_given or submission.after
    if submission.files_from is not None:
        written = [*written, f"files from {submission.files_as_given or submission.files_from}"]

    def vet(now: float) -> api.JobStatus | None:
        job = commands.submissions.vet(key, spec, checksum, start, submission.environment, written)
        if job and submission.upload:
            call.core.uploads.abandon(submission.upload, call.caller.name)  # which does nothing if it is the job's own
        return call.status(job) if job else None

    if repeated := await call.apply([id], vet):
        return repeated
    source = None if submission.from_job is None else await replace(call, right=Right.READ).find(submission.from_job)
    if source:
        commands.submissions.vet_source(spec, source)
    if len(submission.after) > api.MAX_AFTER:
        raise InvalidError(f"a job may start after at most {api.MAX_AFTER} others, not {len(submission.after)}")
    after = [await replace(call, right=Right.SEE).find(name) for name in submission.after]
    if (named := submission.files_from) is not None:
        after.append(files_from := await replace(call, right=Right.READ).find(named))
        commands.submissions.vet_files_from(spec, files_from, source)
    vet_after(call.core, after, source)
    twin, twins_bytes = await _twin(call, submission, checksum) if submission.upload_of is not None else (None, 0)
    await check_room(
        call, 2 * len(submission.code) + twins_bytes + (await _origin_bytes(call, source) if source else 0)
    )
    upload, owner = await _upload_for(call, submission)
    await call.leader.committed()
    code_key = records.code_key(owner, upload)
    if twin:
        await _fill_upload(call, upload, f"job {twin.id}", copy_large_files, twin.code_key, checksum, code_key)
    await call.stored(lambda: put_twice(call.leader.resources.blobs, code_key, [submission.code]))
    if spec.environment:
        arguments = owner, call.caller.name, spec.environment.sha256, code_key
        await _fill_upload(call, upload, "its environment", environments.attach, *arguments)
    origin, damage = await _copy_origin(call, submission, source, owner, upload) if source else (None, None)

    def add(now: float) -> api.JobStatus:
        if source:  # it may have been unshared, and have saved again, while its state was being copied
            replace(call, right=Right.READ).commands.check(source.id, source)
        job = commands.submissions.submit(
            now, key, spec, checksum, upload, source, origin, start, submission.environment, after, written, files_from
        )
        if source and (names := _changed_variables(source.submitted.environment, submission.environment)):
            job.log.event(now, "start", f"these variables differ from those of {source.id}: {', '.join(names):.2000}")
        if damage:
            job.log.event(now, "start", f"it starts from an older checkpoint, since the newest is damaged: {damage}")
        return call.status(job)

    return await call.apply([id], add)


async def _twin(call: Call, submission: api.Submission, checksum: str) -> tuple[Job, int]:
    """The job whose large files the submission shares, and about how much room a copy of them needs."""
    if submission.upload is not None:
        raise InvalidError("give `upload` or `upload_of`, not both")
    with suppress(UnknownError):
        job = await replace(call, right=Right.SEE).find(submission.upload_of or "")
        if call.caller.owns(job.owner) and job.submitted.code_checksum == checksum:
            sizes = await call.stored(lambda: call.leader.resources.blobs.sizes(job.code_key + FILES_SUFFIX))
            return job, sum(sizes.values())
    raise NoSuchUploadError(f"you have no job {submission.upload_of!r:.100} with this `code`; upload the files")


async def _fill_upload(call: Call, upload: str, what: str, fill: Callable[..., None], *arguments: str) -> None:
    """`fill` takes the store and the arguments. If what it needs is lost, the upload is given up."""

    def attempt() -> str | None:
        try:
            fill(call.leader.resources.blobs, *arguments)
        except DamagedError as error:
            return str(error)
        return None

    if damage := await call.stored(attempt, call.leader.copies):
        await call.leader.apply(lambda _: call.core.uploads.abandon(upload, call.caller.name))
        raise NoSuchUploadError(f"the files of {what} are damaged or deleted: {damage}; upload them again")


def _changed_variables(old: api.Environment | None, new: api.Environment) -> list[str]:
    return sorted({name for name, _ in old.variables.items() ^ new.variables.items()}) if old else []


async def begin_upload(call: Call) -> Upload:
    """Opens an upload for a job's large files. The upload has no name if the job has been submitted already.

    It waits while another copy of the submission is uploading, since that one will probably make the job.
    The marker is an empty object. A client that can see it in the store's folder writes there directly.
    """
    job, request = job_id(call.key), await call.body(UploadRequest, 16 * api.MAX_SPEC_BYTES)

    def is_new(_: float) -> bool:
        return job not in call.core.jobs and not call.commands.submissions.vet(call.key, request.spec, "")

    def must_wait(now: float) -> bool:
        return job in call.core.jobs or (now < waits_until and call.core.uploads.is_under_way(now, job))

    def begin(now: float) -> str | None:
        return None if must_wait(now) else call.core.uploads.begin(now, job, call.caller.name)

    def bytes_to_ship() -> int:
        return (
            shipped.size_bytes if shipped and not environments.is_stored(blobs, call.caller.name, shipped.sha256) else 0
        )

    waits_until, shipped, blobs = call.now + api.COPY_S / 2, request.spec.environment, call.leader.resources.blobs
    while True:
        if not await call.apply([job], is_new):
            return Upload(None)
        if not must_wait(call.now):
            lacking_bytes = await call.stored(bytes_to_ship)
            await check_room(call, request.size + 2 * lacking_bytes)  # which are copied out of the upload
            if name := await call.leader.apply(begin):
                break
        await asyncio.sleep(_TURN_POLL_S)
    await call.leader.committed()
    marker = f"{records.code_key(full_id(job, name), name)}{FILES_SUFFIX}begun-{secrets.token_hex(8)}"
    await call.stored(lambda: blobs.put(marker, []))
    return Upload(name, store_folder(call), marker, wants_environment=bool(lacking_bytes))


async def write_object(call: Call) -> None:
    """Stores up to 8 MiB of an upload."""
    upload, name = call.request.match_info["upload"], call.request.match_info["name"]
    await store_chunk(call, checked_key(records.code_key(await _keep_open(call, upload), upload) + FILES_SUFFIX + name))


async def store_chunk(call: Call, key: str) -> None:
    """Stores the request's body as one object."""
    request = call.request
    if request.content_length is None or request.content_length > CHUNK_BYTES:
        raise TooLargeError(f"an object needs a Content-Length, of at most {CHUNK_BYTES} bytes")
    async with slot("chunk"):
        buffer = _spare_buffers.pop() if _spare_buffers else mmap.mmap(-1, CHUNK_BYTES, mmap.MAP_PRIVATE)
        async with while_moving(request):
            size = await _receive(request, buffer)
        await call.stored(lambda: call.leader.resources.blobs.put(key, [memoryview(buffer)[:size]]))
        _spare_buffers.append(buffer)  # not in a `finally`: a cancelled request's thread may still read it


async def abandon_upload(call: Call) -> None:
    """Deletes an upload."""
    await call.leader.apply(lambda _: call.core.uploads.abandon(call.request.match_info["upload"], call.caller.name))


async def _receive(request: web.Request, buffer: mmap.mmap) -> int:
    size = 0
    try:
        async for part, _ in request.content.iter_chunks():
            if size + len(part) > len(buffer):  # a compressed body can exceed its Content-Length
                raise TooLargeError(f"an object takes at most {len(buffer)} bytes")
            buffer[size : size + len(part)] = part
            size += len(part)
    except (web.RequestPayloadError, HttpProcessingError, ConnectionError) as error:
        raise InvalidError(f"the body cannot be read: {str(error)[:200]}") from None
    return size


async def _upload_for(call: Call, submission: api.Submission) -> tuple[str, str]:
    """The upload that holds the submission's large files, or else a new one; and the full id that its job will have."""
    job = job_id(call.key)
    if submission.upload is None:
        upload = await call.leader.apply(lambda now: call.core.uploads.begin(now, job, call.caller.name))
        return upload, full_id(job, upload)
    if plain_id(owner := await _keep_open(call, submission.upload)) != job:
        raise InvalidError(f"upload {submission.upload} was begun with another {api.KEY_HEADER}")
    return submission.upload, owner


async def _keep_open(call: Call, upload: str) -> str:
    """Renews the upload, and returns the full id of the job that it is for."""
    job = await call.leader.apply(lambda now: call.core.uploads.renew(now, upload, call.caller.name))
    if job is None:
        raise UnknownError(
            f"there is no upload {upload!r:.100}: it was idle for an hour, or an earlier job with this submission id "
            "was deleted meanwhile. Submit the job again"
        )
    return job


async def check_room(call: Call, incoming_bytes: int, what: str = "this job") -> None:
    """Refuses new data that would use the space that is reserved for running jobs' checkpoints."""
    use = await store_use(call, 0)
    if use.free_bytes is None or use.free_bytes - incoming_bytes >= use.reserved_bytes:
        return
    largest = (await store_use(call, _NAMED_IN_A_REFUSAL)).largest
    jobs = ", ".join(f"{job.id} ({job.name}, {size_text(job.stored_bytes)})" for job in largest)
    advice = f"`ebbtide delete` frees what ended jobs store. The largest: {jobs}" if jobs else "No job has ended"
    raise ConflictError(
        f"the checkpoint store is nearly full: {size_text(use.free_bytes)} is free, of which "
        f"{size_text(use.reserved_bytes)} is kept for running jobs, and {what} needs {size_text(incoming_bytes)} "
        f"to begin. {advice}"
    )


async def _origin_bytes(call: Call, source: Job) -> int:
    """About how much room the copy needs in the checkpoint store."""

    def measure() -> int:
        for ref in source.work.restorable:
            with suppress(DamagedError):
                return size_of_copy(call.leader.resources.blobs, ref)
        return 0

    return await call.stored(measure)


async def _copy_origin(
    call: Call, submission: api.Submission, source: Job, job: str, upload: str
) -> tuple[CheckpointRef, str | None]:
    """Copies the source's newest intact checkpoint. Returns the copy, and a description of any damaged newer one.

    Only a few copies run at once, which bounds the controller's memory.
    """

    # From an older checkpoint, a job that takes no step would compute the result of another iteration.
    candidates = source.work.restorable[: 1 if submission.keep_iterating is False else None]

    def copy() -> tuple[CheckpointRef, str | None]:
        damage = None
        for ref in candidates:
            stopped = _goes_straight_to_result(submission, source, ref)
            try:
                blobs, variables = call.leader.resources.blobs, submission.spec.variables
                return copy_states(blobs, ref, job, upload, stopped, variables), damage
            except OlderJobError as error:
                raise ConflictError(str(error)) from None
            except DamagedError as error:
                if ref not in source.work.restorable:
                    raise ConflictError(
                        f"job {source.id} saves faster than it can be copied; suspend it first"
                    ) from None
                if error.is_missing and source.may_be_half_copied and ref != candidates[-1]:
                    raise ConflictError(
                        f"the newest checkpoint of job {source.id} may still be on its way into the checkpoint store: "
                        f"{error}. If it is lost, see `ebbtide serve --help` for --accept-loss"
                    ) from None
                damage = str(error)
        has_older = len(source.work.restorable) > len(candidates)
        advice = "; without --result-only the new job would start from an older checkpoint" if has_older else ""
        raise ConflictError(f"the saved state of job {source.id} is damaged or has been deleted: {damage}{advice}")

    async def keep_holding() -> None:
        while candidates:
            await hold_checkpoint(call, source, candidates[0].iteration)
            await asyncio.sleep(RENEW_HOLD_S)

    holder = asyncio.create_task(keep_holding())
    try:
        return await call.stored(copy, call.leader.copies)
    finally:
        holder.cancel()


def _goes_straight_to_result(submission: api.Submission, source: Job, ref: CheckpointRef) -> bool:
    """A step changes the state before it votes, so the new code cannot be asked whether it would have stopped too.

    If the source had stopped, one more step would change the answer. So the new job iterates only when told to, or
    when the source has its result already and the parameters are new, as for a run that is being extended.
    """
    if submission.keep_iterating is not None:
        return not submission.keep_iterating
    if ref.final:
        return same_params(submission.spec, source.spec)
    return ref.stopped
