"""Sends a worker's large output and result straight to the store, so that they do not pile up until a checkpoint.

What a checkpoint then carries is a reference to the stored bytes. A record keeps its own bytes until they are durable,
so a checkpoint or a move may take it at any moment, and never has to wait for the spool.
"""

import asyncio
import threading
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass, field
from typing import Any

from ebbtide.job import values
from ebbtide.job.engine.core import Engine
from ebbtide.job.output import Emitted
from ebbtide.runtime.context import TaskContext
from ebbtide.runtime.store_io import RetryingStore, store_waits
from ebbtide.store.blobs import Buffer
from ebbtide.store.checkpoint import output_key
from ebbtide.store.chunks import CHUNK_BYTES, INLINE_VALUE_BYTES, ChunkWriter, Span, as_reference, referenced

DIRECT_BYTES = 32 << 20  # a value this large is not copied: its block waits while it is stored
# A block waits before it emits more, while more than this is being stored.
BLOCK_BYTES, WORKER_BYTES = 16 << 20, 128 << 20


@dataclass(eq=False)
class _Write:
    """One upload in progress."""

    records: list[Emitted]  # whose values it holds
    stored: Future[Span] = field(default_factory=Future)
    ended_or_delayed: threading.Event = field(default_factory=threading.Event)
    paused: list[int] = field(default_factory=list)  # blocks that wait for it


class OutputSpool:
    """Stores large emitted values in the background. The engine calls `encode` for every value.

    `on_delayed` may be called on any thread. `on_runnable` is called on the event loop, when paused blocks can go on.
    """

    def __init__(
        self, context: TaskContext, engine: Engine, on_delayed: Callable[[str], None], on_runnable: Callable[[], None]
    ) -> None:
        self._order, self._engine, self._on_delayed, self._on_runnable = context.order, engine, on_delayed, on_runnable
        self._loop = asyncio.get_running_loop()
        self._store = RetryingStore(context.launch.blobs, context.network, self._note_trouble)
        self._writes: deque[_Write] = deque()
        # An upper bound on the output not yet being stored; a checkpoint or a move may have taken some.
        self._waiting_bytes = 0

    def encode(self, block: int, value: Any, name: str) -> bytes:
        parts = values.dump_parts(value, name)
        size = sum(map(len, parts))
        if size >= DIRECT_BYTES:
            return as_reference(self._wait(block, self._start([], parts)))
        if size >= INLINE_VALUE_BYTES:
            self._make_room(block)
            self._waiting_bytes += size
        return b"".join(parts)

    def _make_room(self, block: int) -> None:
        if self._waiting_bytes >= CHUNK_BYTES:
            taken = {id(record) for write in self._writes for record in write.records}
            held = (record for one in self._engine.held.values() for record in one.outputs if id(record) not in taken)
            records = [
                record for record in held if len(record.value) >= INLINE_VALUE_BYTES and not referenced(record.value)
            ]
            self._waiting_bytes = _size(records)
            if self._waiting_bytes >= CHUNK_BYTES:
                self._start(records, [record.value for record in records])
                self._waiting_bytes = 0
        while writes := [write for write in self._writes if not write.stored.done()]:
            records = [record for write in writes for record in write.records]
            if _size(records) <= WORKER_BYTES and _size(one for one in records if one.block == block) <= BLOCK_BYTES:
                break
            self._wait(block, writes[0])

    def _start(self, records: list[Emitted], parts: Sequence[Buffer]) -> _Write:
        write = _Write(records)
        key = output_key(self._order.job, self._engine.iteration + 1, self._order.term)
        self._writes.append(write)
        threading.Thread(target=self._run, args=(write, key, parts), name="spool", daemon=True).start()
        return write

    def _wait(self, block: int, write: _Write) -> Span:
        """Blocks the whole worker until the upload ends, since each of its other blocks would hold a large value too.

        If the store is not answering, only this block is paused, so that the event loop can report the delay.
        """
        store_waits.block_until(write.ended_or_delayed)
        if not write.stored.done():
            write.paused.append(block)
            store_waits.report_while(self._loop, lambda: not write.stored.done())
            self._engine.pause(block)
        return write.stored.result()

    def _run(self, write: _Write, key: str, parts: Sequence[Buffer]) -> None:
        try:
            with ChunkWriter(self._store, key) as writer:
                for part in parts:
                    writer.write(part)
            offset = 0
            for record in write.records:
                length = len(record.value)
                record.value = as_reference(writer.span.part(offset, length))
                offset += length
            write.stored.set_result(writer.span)
        except Exception as error:
            write.stored.set_exception(error)
        write.ended_or_delayed.set()
        self._loop.call_soon_threadsafe(self._finish, write)

    def _note_trouble(self, cause: str) -> None:
        for write in list(self._writes):
            write.ended_or_delayed.set()
        self._on_delayed(cause)

    def _finish(self, write: _Write) -> None:
        self._writes.remove(write)
        write.stored.result()  # an internal error ends the process
        for block in write.paused:
            self._engine.release(block)
        self._on_runnable()


def _size(records: Iterable[Emitted]) -> int:
    return sum(len(record.value) for record in records)
