"""Routes that return a job's result, emitted values or block states, for clients that cannot decode checkpoints.

Each response is streamed. If damage is found after a response has begun, the connection is aborted, so that the client
cannot mistake a partial response for a whole one.
"""

import base64
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress

from aiohttp import web

from ebbtide.control.core.requests.refusals import ConflictError, Refusal, TooLargeError
from ebbtide.control.shell.call import Call, LostError
from ebbtide.control.shell.routes.transfers import slot, while_moving
from ebbtide.job.spec import CheckpointRef
from ebbtide.store.blobs import Buffer
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.published import Published, StoredValue
from ebbtide.store.redundancy import DamagedError

PIECE_BYTES = 3 << 20  # a multiple of 3, so that pieces can be turned into base64 one by one
BATCH_BYTES = 128 << 20  # the limit on one checkpoint's inline output, which is read into memory at once
_Body = Callable[[Published], Iterable[Buffer]]


async def result(call: Call) -> web.StreamResponse:
    """Gives a completed job's result and digest."""

    def body(published: Published) -> Iterator[Buffer]:
        value, manifest = published.result(), published.manifest
        yield f'{{"digest":"{manifest.digest}","iterations":{manifest.iteration},"value":"'.encode()
        yield from map(base64.b64encode, _pieces(value))
        yield b'"}'

    if call.job.record.state != "completed":
        raise ConflictError(f"job {call.job.id} has no result: it is {call.job.record.state}")
    return await _stream(call, {"Content-Type": "application/json"}, body)


async def outputs(call: Call) -> web.StreamResponse:
    """Streams what the job has emitted and saved."""

    def body(published: Published) -> Iterator[Buffer]:
        if any(sum(one.length for one in batch.extents) > BATCH_BYTES for batch in published.batches()):
            raise TooLargeError("this job's output is too large for this route; use `ebbtide result --outputs`")
        yield b"["
        for number, record in enumerate(published.emitted()):
            yield f'{"," if number else ""}{{"iteration":{record.iteration},"block":{record.block},"value":"'.encode()
            yield from map(base64.b64encode, _pieces(record.value))
            yield b'"}'
        if published.losses:
            raise DamagedError(f"{next(iter(published.losses))}; `ebbtide result --outputs` gives the rest")
        yield b"]"

    return await _stream(call, {"Content-Type": "application/json"}, body)


async def block(call: Call) -> web.StreamResponse:
    """Gives a block's saved state, as bytes for `ebbtide.job.values.loads`."""
    headers = {"Content-Type": "application/octet-stream"}

    def body(published: Published) -> Iterator[Buffer]:
        state = published.state(int(call.request.match_info["block"]))
        headers["Content-Length"] = str(state.size)  # unlike JSON, these bytes would not show that they were cut short
        return _pieces(state)

    if not call.job.work.restorable:
        raise ConflictError(f"job {call.job.id} has saved nothing: it is {call.job.record.state}")
    return await _stream(call, headers, body)


def _pieces(value: StoredValue) -> Iterator[Buffer]:
    return (value.read(start, min(PIECE_BYTES, value.size - start)) for start in range(0, value.size, PIECE_BYTES))


async def _stream(call: Call, headers: dict[str, str], body: _Body) -> web.StreamResponse:
    ref = next(iter(call.job.work.restorable), None)
    try:
        return await _stream_from(call, ref, headers, body)
    except LostError:
        if ref is None or ref in call.job.work.restorable:
            raise
        raise ConflictError(f"job {call.job.id} saves faster than it can be read; suspend it first") from None


async def _stream_from(
    call: Call, ref: CheckpointRef | None, headers: dict[str, str], body: _Body
) -> web.StreamResponse:
    reader = CheckpointReader(call.leader.resources.blobs)
    kept = dict(call.job.record.kept_output)
    pieces = iter(await call.stored(lambda: body(Published(reader, reader.manifest(ref) if ref else None, kept))))
    response = web.StreamResponse(headers=headers)

    def take() -> bytearray:
        taken = bytearray()
        while len(taken) < PIECE_BYTES and (piece := next(pieces, None)) is not None:
            taken += piece
        return taken

    async def send_some() -> bool:
        taken = await call.stored(take)
        async with while_moving(call.request):
            await response.prepare(call.request)
            await (response.write(taken) if taken else response.write_eof())
        return bool(taken)

    await call.leader.committed()
    with suppress(ConnectionError):  # the client has gone
        try:
            while True:
                async with slot("piece"):
                    if not await send_some():
                        break
        except Refusal:
            if not response.prepared:
                raise
            if call.request.transport:
                call.request.transport.abort()
    return response
