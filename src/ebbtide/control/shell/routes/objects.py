"""Routes that let a client read a job's checkpoints and files from the checkpoint store, through the controller.

The controller does not decode the data. Each request carries at most one chunk, and only a few requests may hold a
chunk at once, which bounds the controller's memory.
"""

import os
import re
from collections.abc import Mapping, Sequence
from contextlib import suppress

import msgspec
from aiohttp import web

from ebbtide.base.job_ids import plain_id
from ebbtide.control.archive.formats import Entry
from ebbtide.control.core.callers import Right
from ebbtide.control.core.job import Job
from ebbtide.control.core.requests.refusals import BusyError, ConflictError, InvalidError, UnknownError, no_such_job
from ebbtide.control.shell.call import Call
from ebbtide.control.shell.routes.transfers import SMALL_BYTES, slot, while_moving
from ebbtide.protocol import api
from ebbtide.protocol.data import (
    INPUT_PIECE_BYTES,
    MISSING_STATUS,
    UNREADABLE_STATUS,
    InputPiece,
    SavedCheckpoint,
    SavedPrintouts,
)
from ebbtide.store.blobs import BlobsError, Buffer, DirectorySpec, MissingBlobError, StoreFullError, check_key
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import CHUNK_BYTES
from ebbtide.store.legacy.files import StoredFiles, list_files
from ebbtide.store.legacy.outside_files import removed_to_fetch
from ebbtide.store.marks import check_mark
from ebbtide.store.printed import find_unsaved
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.streamed_input import mark_cut, store_piece
from ebbtide.store.trees import SavedTree, files_to_fetch

_MOST_OFFSET = 1 << 50
_READABLE = re.compile(r"jobs/[^/]+/(state|constant|output|origin|files|written|removed-contents)/.+")


async def checkpoint(call: Call) -> web.Response:
    """Gives the newest checkpoint's manifest. Takes `back`, and `trees=1` for the listings of files."""
    job, back = call.job, int(call.number("back", 0))
    state, kept, with_trees = job.record.state, dict(job.record.kept_output), call.number("trees", 0)
    refs = job.work.readable if with_trees else job.work.restorable
    ref, has_others_work = refs[back] if back < len(refs) else None, job.provenance.has_others_work

    def describe() -> bytes:
        try:
            manifest, damage = CheckpointReader(call.leader.resources.blobs).manifest(ref) if ref else None, None
        except DamagedError as error:
            manifest, damage = None, str(error)
        # The files have a route of their own.
        trees = manifest.trees if manifest and with_trees else []
        manifest = manifest and msgspec.structs.replace(manifest, files=[], trees=trees, trees_before_result=None)
        saved = SavedCheckpoint(job.id, state, ref, manifest, damage, store_folder(call), kept, has_others_work)
        return msgspec.json.encode(saved)

    return web.Response(body=await call.stored(describe), content_type="application/json")


async def hold(call: Call) -> None:
    """Keeps the checkpoint of `iteration` for 15 s more, while you read it."""
    await hold_checkpoint(call, await call.find(call.name), int(call.number("iteration", 0)))


async def hold_checkpoint(call: Call, job: Job, iteration: int) -> None:
    await call.leader.apply(lambda now: call.core.hold_checkpoint(now, job, iteration))


async def files(call: Call) -> web.Response:
    """Lists the files that the job wrote."""
    job, refs, blobs = call.job.full_id, call.job.work.readable, call.leader.resources.blobs

    has_stopped_early = call.job.record.state in ("suspended", "failed", "cancelled")

    def with_removed(found: StoredFiles, trees: Sequence[SavedTree]) -> StoredFiles:
        removed = removed_to_fetch(blobs, job, trees) if has_stopped_early else []
        return msgspec.structs.replace(found, files=[*found.files, *removed])

    def newest() -> tuple[StoredFiles, Sequence[SavedTree]]:
        losses: list[str] = []
        for ref in refs:
            try:
                manifest = (reader := CheckpointReader(blobs)).manifest(ref)
                if manifest.trees:
                    return StoredFiles(files_to_fetch(reader.chunks, manifest.trees), losses), manifest.trees
                return list_files(blobs, job, manifest.files, losses), ()
            except DamagedError as error:
                losses.append(f"the list of files as of iteration {ref.iteration}: {error}")
        return list_files(blobs, job, [], losses), ()

    body = await call.stored(lambda: msgspec.json.encode(with_removed(*newest())))
    return web.Response(body=body, content_type="application/json")


async def add_input(call: Call) -> None:
    """Adds `{offset, data}`, up to 1 MiB, to a program's standard input. Empty data ends the input."""
    key, piece, blobs = call.key, await call.body(InputPiece, 2 * INPUT_PIECE_BYTES), call.leader.resources.blobs
    if piece.offset < 0 or (piece.cut and piece.data):
        raise InvalidError("an offset is 0 or more, and a cut has no data")
    job = await call.apply([call.name], lambda now: call.commands.admit_input(now, key, call.name, piece))
    if piece.cut:
        await call.stored(lambda: mark_cut(blobs, job.full_id))
        return

    def store() -> None:
        try:
            if not store_piece(blobs, job.full_id, piece.offset, piece.data):
                raise ConflictError(f"job {job.id} already has other input at offset {piece.offset}")
        except StoreFullError as error:  # the pipe can wait for room, as the job does
            raise BusyError(str(error)) from None

    await call.stored(store)


async def printed(call: Call) -> SavedPrintouts:
    """Says where the ranks' output is stored. Takes `unsaved=1`."""
    job, refs, blobs = call.job.full_id, call.job.work.readable, call.leader.resources.blobs
    with_unsaved, folder = call.number("unsaved", 0), store_folder(call)
    copies = [copy.ref] if with_unsaved and (copy := call.job.record.copy) else []

    def find() -> SavedPrintouts:
        unsaved = find_unsaved(blobs, job) if with_unsaved else []
        for ref in copies:  # the workers have handed what was printed before a fast copy to that copy
            with suppress(DamagedError):
                return SavedPrintouts(ref, CheckpointReader(blobs).manifest(ref).printed, unsaved, [], folder)
        damage: list[str] = []
        for ref in refs:
            try:
                return SavedPrintouts(ref, CheckpointReader(blobs).manifest(ref).printed, unsaved, damage, folder)
            except DamagedError as error:
                damage.append(str(error))
        return SavedPrintouts(None, [], unsaved, damage, folder)

    found = await call.stored(find)
    if found.damage and refs != call.job.work.readable:
        raise BusyError("the job has replaced its checkpoint meanwhile")
    return found


async def read_object(call: Call) -> web.StreamResponse:
    """Gives up to 8 MiB of a stored object, by `offset` and `length`. Answers 410 if it is lost, or 424 if damaged."""
    key = checked_key(call.request.match_info["key"])
    offset, length = int(call.number("offset", 0)), int(call.number("length", -1))
    if not _READABLE.fullmatch(key):
        raise UnknownError(f"{key} is not part of a checkpoint")
    if not 0 <= length <= CHUNK_BYTES or offset > _MOST_OFFSET:
        raise InvalidError(f"give an offset within the object, and a length of at most {CHUNK_BYTES} bytes")
    if not call.caller.has(Right.OPERATE):  # an operator may read any job, and is spared the lookup
        await _check_folder(call, key.split("/")[1])

    resources = call.leader.resources

    def read() -> Buffer | MissingBlobError | BlobsError:
        try:
            return resources.blobs.get(key, offset, length)
        except MissingBlobError as error:
            return error
        except BlobsError as error:
            check_mark(resources.blobs, resources.settings.deployment)  # raises if the whole store is down
            return error

    async with slot("small" if length <= SMALL_BYTES else "chunk"):
        data = await call.stored(read)
        if isinstance(data, Exception):
            status = MISSING_STATUS if isinstance(data, MissingBlobError) else UNREADABLE_STATUS
            return web.json_response(msgspec.to_builtins(api.Problem(str(data))), status=status)
        response = web.StreamResponse(headers={"Content-Type": "application/octet-stream"})
        response.content_length = length
        with suppress(ConnectionError):  # the client has gone
            async with while_moving(call.request):
                await response.prepare(call.request)
                await response.write(data)
                await response.write_eof()
        return response


async def _check_folder(call: Call, full_id: str) -> None:
    """Refuses a caller who may not read the job that has this folder. Of an archived job it reads only the entry."""
    id = plain_id(full_id)

    def check(_: float, archived: Mapping[str, Entry]) -> None:
        job = archived.get(id) or call.commands.find(id)
        call.commands.check(id, job.summary if isinstance(job, Entry) else job)
        if job.full_id != full_id:  # the id has been found as the name of another job, or has passed to one
            raise no_such_job(id, call.caller)

    await call.resolve([id], check)


def store_folder(call: Call) -> str | None:
    """The checkpoint store's path if it is a folder, so that an operator on the same host can use it directly."""
    spec = call.leader.resources.settings.blobs
    return os.path.abspath(spec.path) if isinstance(spec, DirectorySpec) and call.caller.has(Right.OPERATE) else None


def checked_key(key: str) -> str:
    try:
        return check_key(key)
    except ValueError as error:
        raise InvalidError(str(error)) from None
