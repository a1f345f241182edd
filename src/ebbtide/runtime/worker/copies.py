"""Turns the blocks that a worker holds into bytes."""

from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from ebbtide.job import values
from ebbtide.job.api import JobError
from ebbtide.job.engine import Held
from ebbtide.net.bulk import Allocate, fresh_bytes
from ebbtide.store.blobs import Buffer
from ebbtide.store.checkpoint import Piece

JOIN_BELOW_BYTES = 1 << 18


def size_of(parts: Sequence[Buffer]) -> int:
    return sum(map(len, parts))


def dump_block(block: int, state: object) -> Sequence[Buffer]:
    try:
        return values.dump_state(state)
    except JobError as error:
        raise JobError(f"block {block}: {error}") from error


def copy_states(held: Mapping[int, Held], allocate: Allocate) -> list[Piece]:
    return [Piece("state", block, _joined(dump_block(block, one.state), allocate)) for block, one in held.items()]


def copy_constants(held: Mapping[int, Held]) -> list[Piece]:
    return [
        Piece("constant", block, _joined(values.dump_parts(one.constant), fresh_bytes))
        for block, one in held.items()
        if one.constant is not None
    ]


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
