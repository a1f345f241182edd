"""Sends large emitted values and long printed output to the store, so that they do not pile up until a checkpoint.

What a checkpoint then carries is a reference to the stored bytes. A record keeps its own bytes until they are durable,
so a checkpoint or a move may take it at any moment, and never has to wait for the spool.
"""

import threading
from collections.abc import Callable

from ebbtide.job.output import Emitted
from ebbtide.job.printed import Printout
from ebbtide.protocol.control import TaskOrder
from ebbtide.runtime.store_io import BackgroundStore
from ebbtide.runtime.transcript import Transcript, weight
from ebbtide.store.checkpoint import CheckpointStore, output_key
from ebbtide.store.chunks import CHUNK_BYTES, INLINE_VALUE_BYTES, TRANSFERS_AT_ONCE, Span, as_reference, put_chunked
from ebbtide.store.printed import spool

MOST_STORING_BYTES = 128 << 20  # while more than this is on its way to the store, the worker's ranks wait


class Spool:
    def __init__(self, order: TaskOrder, store_io: BackgroundStore, throttle: Callable[[bool], None]) -> None:
        self.is_full = False
        self._order, self._store_io, self._throttle = order, store_io, throttle
        self._waiting: list[Emitted] = []  # until they fill a chunk
        self._storing_bytes = 0
        self._turns = threading.Semaphore(TRANSFERS_AT_ONCE)  # one chunk's parity takes as much memory again

    def add(self, record: Emitted) -> None:
        if len(record.value) < INLINE_VALUE_BYTES:
            return
        self._waiting.append(record)
        parts = [one.value for one in self._waiting]
        if (size := sum(map(len, parts))) < CHUNK_BYTES:
            return
        records, self._waiting, io = self._waiting, [], self._store_io
        key = output_key(self._order.job, record.iteration + 1, self._order.term)

        def store(_: CheckpointStore) -> None:
            with self._turns:
                io.answer(self._on_stored, records, put_chunked(io.retrying_store(), key, parts))

        io.start(store)
        self._count(size)

    def add_printed(self, transcript: Transcript, iteration: int) -> None:
        if not (taken := transcript.take_for_spool()):
            return
        io, size = self._store_io, sum(map(weight, taken))
        key = output_key(self._order.job, iteration + 1, self._order.term)

        def on_stored(references: list[Printout]) -> None:
            transcript.on_spooled(taken, references)
            self._count(-size)

        io.start(lambda _: io.answer(on_stored, spool(io.retrying_store(), key, taken)))
        self._count(size)

    def forget_waiting(self) -> None:
        """A checkpoint has taken every record as it was."""
        self._waiting = []

    def _on_stored(self, records: list[Emitted], span: Span) -> None:
        offset = 0
        for record in records:
            length = len(record.value)
            record.value, offset = as_reference(span.part(offset, length)), offset + length
        self._count(-offset)

    def _count(self, more_bytes: int) -> None:
        self._storing_bytes += more_bytes
        was_full, self.is_full = self.is_full, self._storing_bytes > MOST_STORING_BYTES
        if was_full or self.is_full:  # a rank may have arrived since the others were told
            self._throttle(self.is_full)
