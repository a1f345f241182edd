"""Copies a worker's blocks into bytes for a checkpoint, while the blocks that are already copied compute."""

import ctypes
import mmap
import threading
import time
import weakref
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import cast

import msgspec
import numpy as np
from numpy.typing import NDArray

from ebbtide.job import values
from ebbtide.job.api import JobError
from ebbtide.job.engine.core import HeldBlock
from ebbtide.protocol.peer import SaveOrder
from ebbtide.runtime.actions import Copy
from ebbtide.store.blobs import Buffer
from ebbtide.store.checkpoint import Kind, Piece
from ebbtide.transport.bulk import fresh_bytes
from ebbtide.transport.stream import Allocate

JOIN_BELOW_BYTES = 1 << 18  # a smaller state is copied at once, into ordinary bytes
LEAST_BUFFER_BYTES = 1 << 20  # no memory is reserved for a smaller state
MARGIN_BYTES = 4096  # for a state whose small values vary in length
STEP_BYTES = 4 << 20  # pages are requested this many at a time, since meanwhile no thread can map or unmap memory
PAUSE_S, SPREAD_S = 0.02, 1.0  # after each step, and in all; or a host's workers would take all its cores at once
MADV_POPULATE_WRITE = 23

Bytes = NDArray[np.uint8]

# `mmap.madvise` would hold the GIL. A kernel that does not know the advice just maps the pages on first use.
_madvise = ctypes.CDLL(None).madvise
_madvise.argtypes = ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int


@dataclass
class Snapshot:
    """A worker's part of a checkpoint, while its pieces are being collected."""

    iteration: int
    order: SaveOrder
    pieces: list[Piece]
    awaited: int  # the pieces that its `Copy` has yet to yield; or 1 for the job's result


def size_of(parts: Sequence[Buffer]) -> int:
    return sum(map(len, parts))


def dump_block(block: int, state: object) -> Sequence[Buffer]:
    try:
        return values.dump_state(state)
    except JobError as error:
        raise JobError(f"block {block}: {error}") from error


def order_copy(held: Mapping[int, HeldBlock], blocks: Sequence[int], constants: bool, state_bytes: int) -> Copy:
    """Lists what to copy. A block cannot run until its state is copied, so all constants come last."""
    originals: deque[tuple[Kind, int, object]] = deque()
    cpu_s = 0.0
    for block in blocks:
        # The CPU time spaces later checkpoints. A block's first save costs up to ten times theirs, so it is left out.
        began, is_typical = time.thread_time(), held[block].was_saved
        if variables := held[block].save_variables():
            cpu_s += time.thread_time() - began if is_typical else 0.0
            originals.append(("variables", block, variables))
            state_bytes += size_of(variables)
        originals.append(("state", block, held[block].readable_state))
    if constants:
        originals += (("constant", block, one.constant) for block, one in held.items() if one.constant is not None)
    return Copy(originals, bulk=state_bytes >= JOIN_BELOW_BYTES * len(blocks), cpu_s=cpu_s)


def carry_out(copy: Copy, allocate: Allocate = fresh_bytes) -> Iterator[tuple[Piece, float]]:
    """Yields each piece with the CPU time that it took, which is its cost to a job with no core to spare."""
    while copy.originals:  # emptied, so that a block that has moved away is not kept until the last is copied
        kind, block, value = copy.originals.popleft()
        began = time.thread_time()
        if kind == "state":
            data = _joined(dump_block(block, value), allocate)
        else:
            data = _joined(cast(values.Parts, value) if kind == "variables" else values.dump_parts(value), fresh_bytes)
        yield Piece(kind, block, data), time.thread_time() - began


def take_outputs(held: Mapping[int, HeldBlock]) -> list[Piece]:
    """Removes the values that the blocks have emitted since the last checkpoint, and returns them as a piece."""
    emitted = [record for one in held.values() for record in one.outputs]
    for one in held.values():
        one.outputs.clear()
    return [Piece("output", emitted[0].block, memoryview(msgspec.msgpack.encode(emitted)))] if emitted else []


def _joined(parts: Sequence[Buffer], allocate: Allocate) -> memoryview:
    size = size_of(parts)
    if size < JOIN_BELOW_BYTES:
        return memoryview(b"".join(parts))
    return np.concatenate([np.frombuffer(part, np.uint8) for part in parts], out=allocate(size)).data


class CopyBuffers:
    """Memory for the copies of large states, which is kept from one checkpoint to the next.

    Getting fresh pages from the kernel can cost many times as much as filling them, so a thread does it while the job
    iterates. That changes no byte, so a buffer can be used before the thread has reached it.
    """

    def __init__(self) -> None:
        self._sizes: list[int] = []
        self._free: list[Bytes] = []
        self._lock = threading.Lock()

    def reserve(self, sizes: Sequence[int]) -> None:
        """Replaces the last reservation, reusing the buffers that fit."""
        sizes = [size for size in sizes if size >= LEAST_BUFFER_BYTES]
        if sizes == self._sizes:
            return
        with self._lock:
            self._sizes = sizes
            wanted = [_mapped(size + MARGIN_BYTES) if (kept := self._pop(size)) is None else kept for size in sizes]
            self._free = wanted[:]
        threading.Thread(target=self._populate, args=(sizes, wanted), name="buffers", daemon=True).start()

    def allocate(self, size: int) -> Bytes:
        """Returns uninitialised memory, which is reused once nothing refers to it. Any thread may call this."""
        with self._lock:
            buffer = self._pop(size)
        if buffer is None:
            return fresh_bytes(size)
        view = np.frombuffer(buffer.data, np.uint8, size)  # not a slice, whose own views would refer past it
        weakref.finalize(view, self._put_back, buffer)
        return view

    def _put_back(self, buffer: Bytes) -> None:
        # This takes no lock, since garbage collection can bring any thread here at any moment.
        if len(self._free) < len(self._sizes):
            _madvise(buffer.ctypes.data, len(buffer), mmap.MADV_FREE)  # the kernel may have it if memory runs short
            self._free.append(buffer)

    def _pop(self, size: int) -> Bytes | None:
        for at, buffer in enumerate(self._free):
            if 0 <= len(buffer) - size <= 2 * MARGIN_BYTES:
                return self._free.pop(at)
        return None

    def _populate(self, sizes: list[int], buffers: list[Bytes]) -> None:
        steps = [buffer[at : at + STEP_BYTES] for buffer in buffers for at in range(0, len(buffer), STEP_BYTES)]
        for step in steps:
            if self._sizes is not sizes:
                break
            _madvise(step.ctypes.data, len(step), MADV_POPULATE_WRITE)
            time.sleep(min(PAUSE_S, SPREAD_S / len(steps)))


def _mapped(size: int) -> Bytes:
    # Memory from malloc would stay with the process after the block has moved away.
    buffer = np.frombuffer(mmap.mmap(-1, size, mmap.MAP_PRIVATE), np.uint8)
    _madvise(buffer.ctypes.data, size, mmap.MADV_HUGEPAGE)
    return buffer
