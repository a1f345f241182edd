"""The routes of `ebbtide.protocol.data`, by which clients reach the checkpoint store.

Bytes only pass through here. Each request carries one chunk at most, and only a few requests hold a chunk at once.
"""

import asyncio
import mmap
import os
import re
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress
from weakref import WeakKeyDictionary

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError

from ebbtide.control.core import records
from ebbtide.control.core.commands import BusyError, InvalidError, UnknownError
from ebbtide.control.shell import room
from ebbtide.control.shell.call import Call, TooLargeError
from ebbtide.protocol import api
from ebbtide.protocol.api import job_id
from ebbtide.protocol.data import MISSING_STATUS, SavedCheckpoint, Upload, UploadRequest
from ebbtide.store.blobs import Buffer, DirectorySpec, MissingBlobError, check_key
from ebbtide.store.checkpoint import CheckpointReader
from ebbtide.store.chunks import CHUNK_BYTES
from ebbtide.store.files import list_files
from ebbtide.store.redundancy import FILES_SUFFIX, DamagedError

CHUNKS_AT_ONCE = 8  # for all clients together
CHUNK_S = 120.0  # a client that takes longer over one chunk is dropped, so that it holds up no other
_MOST_OFFSET = 1 << 50
_READABLE = re.compile(r"jobs/[^/]+/(state|constant|output|origin|files)/.+")

_turns: WeakKeyDictionary[asyncio.AbstractEventLoop, asyncio.Semaphore] = WeakKeyDictionary()
_spare_buffers: list[mmap.mmap] = []  # reused, since fresh pages cost more than filling them


@asynccontextmanager
async def turn() -> AsyncIterator[None]:
    """Lets the caller hold one chunk."""
    async with _turns.setdefault(asyncio.get_running_loop(), asyncio.Semaphore(CHUNKS_AT_ONCE)):
        try:
            async with asyncio.timeout(CHUNK_S):
                yield
        except TimeoutError:
            raise BusyError(f"one chunk of data took over {CHUNK_S:g} s") from None


async def checkpoint(call: Call) -> web.Response:
    job, back = call.job, int(call.number("back", 0))
    state, refs, kept = job.record.state, job.restorable, dict(job.record.kept_output)
    ref = refs[back] if back < len(refs) else None

    def describe() -> bytes:
        try:
            manifest, damage = CheckpointReader(call.spell.outside.blobs).manifest(ref) if ref else None, None
        except DamagedError as error:
            manifest, damage = None, str(error)
        return msgspec.json.encode(SavedCheckpoint(job.id, state, ref, manifest, damage, _folder(call), kept))

    return web.Response(body=await call.stored(describe), content_type="application/json")


async def files(call: Call) -> web.Response:
    job, blobs = call.job.id, call.spell.outside.blobs
    body = await call.stored(lambda: msgspec.json.encode(list_files(blobs, job)))
    return web.Response(body=body, content_type="application/json")


async def read_object(call: Call) -> web.StreamResponse:
    key = _checked(call.request.match_info["key"])
    offset, length = int(call.number("offset", 0)), int(call.number("length", -1))
    if not _READABLE.fullmatch(key):
        raise UnknownError(f"{key} is not part of a checkpoint")
    if not 0 <= length <= CHUNK_BYTES or offset > _MOST_OFFSET:
        raise InvalidError(f"give an offset within the object, and a length of at most {CHUNK_BYTES} bytes")

    def read() -> Buffer | MissingBlobError:
        try:
            return call.spell.outside.blobs.get(key, offset, length)
        except MissingBlobError as error:
            return error

    async with turn():
        data = await call.stored(read)
        if isinstance(data, MissingBlobError):
            return web.json_response(msgspec.to_builtins(api.Problem(str(data))), status=MISSING_STATUS)
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        response.content_length = length
        with suppress(ConnectionError):  # the client has gone
            await response.prepare(call.request)
            await response.write(data)
            await response.write_eof()
        return response


async def begin_upload(call: Call) -> Upload:
    job, request = job_id(call.key), await call.body(UploadRequest, 16 * api.MAX_SPEC_BYTES)

    def is_new(_: float) -> bool:
        return job not in call.core.jobs and not call.spell.commands.vet(call.key, request.spec, "")

    if not await call.apply([job], is_new):
        return Upload(None)
    await room.check(call, request.size)
    name = await call.spell.apply(lambda now: call.core.uploads.begin(now, job))
    await call.spell.committed()
    marker = f"{records.code_key(job, name)}{FILES_SUFFIX}begun-{secrets.token_hex(8)}"
    await call.stored(lambda: call.spell.outside.blobs.put(marker, []))
    return Upload(name, _folder(call), marker)


async def write_object(call: Call) -> None:
    request, upload = call.request, call.request.match_info["upload"]
    if request.content_length is None or request.content_length > CHUNK_BYTES:
        raise TooLargeError(f"an object needs a Content-Length, of at most {CHUNK_BYTES} bytes")
    key = _checked(records.code_key(await _keep_open(call, upload), upload) + FILES_SUFFIX + request.match_info["name"])

    async with turn():
        buffer = _spare_buffers.pop() if _spare_buffers else mmap.mmap(-1, CHUNK_BYTES, mmap.MAP_PRIVATE)
        size = await _receive(request, buffer)
        await call.stored(lambda: call.spell.outside.blobs.put(key, [memoryview(buffer)[:size]]))
        _spare_buffers.append(buffer)  # only now, since the thread of a request that was cancelled may still read it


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


async def abandon_upload(call: Call) -> None:
    await call.spell.apply(lambda _: call.core.uploads.abandon(call.request.match_info["upload"]))


async def upload_for(call: Call, submission: api.Submission) -> str:
    """The upload under which to store the submission's code: the one that holds its large files, or else a new one."""
    job = job_id(call.key)
    if submission.upload is None:
        return await call.spell.apply(lambda now: call.core.uploads.begin(now, job))
    if await _keep_open(call, submission.upload) != job:
        raise InvalidError(f"upload {submission.upload} was begun with another {api.KEY_HEADER}")
    return submission.upload


async def _keep_open(call: Call, upload: str) -> str:
    """Returns the id of the job that the upload is for."""
    job = await call.spell.apply(lambda now: call.core.uploads.renew(now, upload))
    if job is None:
        raise UnknownError(
            f"there is no upload {upload!r:.100}: it was idle for an hour, or an earlier job with this submission id "
            "was deleted meanwhile. Submit the job again"
        )
    return job


def _folder(call: Call) -> str | None:
    spec = call.spell.outside.settings.blobs
    return os.path.abspath(spec.path) if isinstance(spec, DirectorySpec) else None


def _checked(key: str) -> str:
    try:
        return check_key(key)
    except ValueError as error:
        raise InvalidError(str(error)) from None


ROUTES: list[tuple[str, str, Callable[[Call], Awaitable[object]]]] = [
    ("GET", "/jobs/{job}/checkpoint", checkpoint),
    ("GET", "/jobs/{job}/files", files),
    ("GET", "/objects/{key:.+}", read_object),
    ("POST", "/uploads", begin_upload),
    ("PUT", "/uploads/{upload}/{name}", write_object),
    ("POST", "/uploads/{upload}/abandon", abandon_upload),
]
