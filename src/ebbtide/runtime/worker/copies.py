"""A worker's part of a checkpoint, from the boundary until all of it is in bytes."""

import time
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import cast

import msgspec
import numpy as np

from ebbtide.job import values
from ebbtide.job.api import JobError
from ebbtide.job.engine import Held
from ebbtide.net.bulk import Allocate, fresh_bytes
from ebbtide.protocol.peer import SaveOrder
from ebbtide.runtime.actions import Copy
from ebbtide.store.blobs import Buffer
from ebbtide.store.checkpoint import Kind, Piece

JOIN_BELOW_BYTES = 1 << 18


@dataclass
class Snapshot:
    iteration: int
    order: SaveOrder
    pieces: list[Piece]
    awaited: int  # answers to its `Copy`; and one more for the result, if it is the job's last


def size_of(parts: Sequence[Buffer]) -> int:
    return sum(map(len, parts))


def dump_block(block: int, state: object) -> Sequence[Buffer]:
    try:
        return values.dump_state(state)
    except JobError as error:
        raise JobError(f"block {block}: {error}") from error


def order_copy(held: Mapping[int, Held], blocks: Sequence[int], constants: bool, state_bytes: int) -> Copy:
    """A block waits for its state, so that comes straight after its variables, and before any constant."""
    originals: deque[tuple[Kind, int, object]] = deque()
    cpu_s = 0.0
    for block in blocks:
        began = time.thread_time()
        if variables := held[block].save_variables():
            cpu_s += time.thread_time() - began
            originals.append(("variables", block, variables))
            state_bytes += size_of(variables)
        originals.append(("state", block, held[block].state))
    if constants:
        originals += (("constant", block, one.constant) for block, one in held.items() if one.constant is not None)
    return Copy(originals, bulk=state_bytes >= JOIN_BELOW_BYTES * len(blocks), cpu_s=cpu_s)


def carry_out(copy: Copy, allocate: Allocate = fresh_bytes) -> Iterator[tuple[Piece, float]]:
    """Each piece, and this thread's CPU time for it: what it costs a job that has no core to spare."""
    while copy.originals:  # emptied, so that a block that has moved away is not kept until the last is copied
        kind, block, value = copy.originals.popleft()
        began = time.thread_time()
        if kind == "state":
            data = _joined(dump_block(block, value), allocate)
        else:
            data = _joined(cast(values.Parts, value) if kind == "variables" else values.dump_parts(value), fresh_bytes)
        yield Piece(kind, block, data), time.thread_time() - began


def take_outputs(held: Mapping[int, Held]) -> list[Piece]:
    emitted = [record for one in held.values() for record in one.outputs]
    for one in held.values():
        one.outputs.clear()
    return [Piece("output", emitted[0].block, memoryview(msgspec.msgpack.encode(emitted)))] if emitted else []


def _joined(parts: Sequence[Buffer], allocate: Allocate) -> memoryview:
    size = size_of(parts)
    if size < JOIN_BELOW_BYTES:
        return memoryview(b"".join(parts))
    return np.concatenate([np.frombuffer(part, np.uint8) for part in parts], out=allocate(size)).data
