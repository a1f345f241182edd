"""Routes that put files into a job. An edit is stored first, and counts once the job's record lists it."""

import re
from functools import partial

import msgspec
from msgspec import structs

from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import edits
from ebbtide.control.core.requests.refusals import ConflictError, DeletedError, InvalidError, UnknownError
from ebbtide.control.shell.call import Call
from ebbtide.control.shell.routes.jobs import apply_to_job
from ebbtide.control.shell.routes.submission import check_room, store_chunk
from ebbtide.job import values
from ebbtide.protocol.api import EditStatus
from ebbtide.protocol.data import MAX_EDITED_FILES, NewEdit
from ebbtide.store.chunks import CHUNK_BYTES
from ebbtide.store.edits import EditedFile, store_edit, stream_key

_BODY_BYTES = 2 * CHUNK_BYTES
_STREAM = re.compile("[0-9a-f]{24}")  # an edit's own name is longer, so no client can replace that edit's stream
_CHUNK = re.compile(rf"{_STREAM.pattern}\.p?[0-9]{{1,9}}")
_PATH_BYTES, _NAME_BYTES = 1024, 255


async def put(call: Call) -> EditStatus:
    """Sends the job `{files: [{name, data, mode}]}`, of up to 16 MiB in all, and answers with the edit's number."""
    key, files = call.key, (await call.body(NewEdit, _BODY_BYTES)).files
    _check(files)
    # A repeated request may have stored its large files again, under another name.
    alike = [structs.replace(file, stored=file.stored and structs.replace(file.stored, key="")) for file in files]
    name = values.checksum([msgspec.msgpack.encode((key, alike))])
    described = files[0].name + (f" and {len(files) - 1} more" if files[1:] else "")

    async def ask(stored_for: str | None) -> Job:
        return await apply_to_job(call, lambda now: call.commands.put(now, key, call.name, name, described, stored_for))

    try:
        job = await ask(None)
        if edits.number_of(job, name) is None:
            await call.stored(partial(store_edit, call.leader.resources.blobs, job.full_id, name, files))
            job = await ask(job.full_id)
    except DeletedError as deleted:
        assert deleted.answer.edit
        return deleted.answer.edit
    number = edits.number_of(job, name)
    assert number
    return edits.status(job, number)


async def write_chunk(call: Call) -> None:
    """Stores one chunk of a larger file, which an edit then names as `stored`."""
    job, chunk = await call.find(call.name), call.request.match_info["chunk"]
    if not _CHUNK.fullmatch(chunk):
        raise InvalidError(f"{chunk!r:.100} does not name a chunk of a stream")
    if job.record.state == "completed":
        raise ConflictError(f"job {job.id} has ended (completed)")
    await check_room(call, CHUNK_BYTES, "this file")
    await store_chunk(call, stream_key(job.full_id, chunk))


async def status(call: Call) -> EditStatus:
    """Says whether the edit is `waiting`, `saving`, `unsaved`, `taken`, `missed` or `dropped`. Takes `wait`."""
    job, number = call.job, int(call.request.match_info["number"])
    if not 1 <= number <= len(job.record.edits):
        raise UnknownError(f"job {job.id} has no edit {number}")
    await call.leader.until(
        job.id, lambda: job.is_stopped or not edits.status(job, number).is_pending, call.wait_s, every_s=0.5
    )
    return edits.status(job, number)


def _check(files: list[EditedFile]) -> None:
    if not 1 <= len(files) <= MAX_EDITED_FILES:
        raise InvalidError(f"an edit has from 1 to {MAX_EDITED_FILES:,} files")
    for file in files:
        parts = file.name.encode().split(b"/")
        if "\0" in file.name or parts[-1] in (b"", b".", b"..") or b".." in parts:
            raise InvalidError(f"{file.name!r:.200} is not the name of a file, or has `..` in it")
        if len(file.name.encode()) > _PATH_BYTES or max(map(len, parts)) > _NAME_BYTES:
            raise InvalidError(f"the name {file.name!r:.200} is too long")
        if file.stored and (file.data or not _STREAM.fullmatch(file.stored.key) or not file.stored.is_well_formed):
            raise InvalidError(f"{file.name!r:.200} needs either `data`, or the span of a stream that was uploaded")
