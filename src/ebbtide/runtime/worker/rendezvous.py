"""Rendezvous sends: how a large message gets from one worker's memory to another's, with no buffer in between.

The sender first sends only a `peer.Large`, and keeps its buffer unchanged. A receiver on the same machine reads the
bytes straight from the sender's memory, and then says so. To any other receiver they are streamed in fragments.
"""

from collections import defaultdict
from collections.abc import Callable, Iterator

from ebbtide.job.engine.rendezvous import OnRead, RendezvousMessage, Spans, SpanWriter, ZeroCopySend
from ebbtide.protocol import peer

FRAGMENT_BYTES = 256 << 10  # small enough to stay in the processor's cache while it is encoded and encrypted


# Fills the start of some spans from a table of spans in another worker's memory. Raises OSError if that worker is gone.
ReadMemory = Callable[[int, bytes, Spans, int], None]


def count_fragments(nbytes: int) -> int:
    return -(-nbytes // FRAGMENT_BYTES)


def fragments(iteration: int, number: int, message: ZeroCopySend) -> Iterator[peer.Fragment]:
    """Cuts the message up, and releases the sender's buffer after the last fragment."""
    pieces: list[memoryview] = []
    room = FRAGMENT_BYTES
    for view in message.spans.views():
        while len(view) >= room:
            yield peer.Fragment(iteration, number, [*pieces, view[:room]])
            pieces, view, room = [], view[room:], FRAGMENT_BYTES
        if view:
            pieces.append(view)
            room -= len(view)
    if pieces:
        yield peer.Fragment(iteration, number, pieces)
    message.release()


class StreamedMessage(RendezvousMessage):
    """A large message that comes in fragments. Those that come before the receive has started are kept."""

    def __init__(self, nbytes: int, clock: Callable[[], float]) -> None:
        self.nbytes = self.missing = nbytes
        self._clock, self._copy_s = clock, 0.0
        self._kept: list[memoryview] = []
        self._reader: tuple[SpanWriter, OnRead] | None = None

    def add(self, pieces: list[memoryview]) -> None:
        self.missing -= sum(map(len, pieces))
        self._kept += pieces
        self._pass_on()

    def read_into(self, target: Spans, then: OnRead) -> None:
        self._reader = SpanWriter(target), then
        self._pass_on()

    def _pass_on(self) -> None:
        if self._reader:
            (filler, then), began = self._reader, self._clock()
            for piece in self._kept:
                filler.write(piece)
            self._kept.clear()
            self._copy_s += self._clock() - began
            if not self.missing:
                then(self._copy_s)


class RemoteMessage(RendezvousMessage):
    """A large message that lies in another worker's memory."""

    def __init__(self, reads: "PendingReads", task: int, large: peer.Large) -> None:
        self._reads, self.task, self.large, self.nbytes = reads, task, large, large.nbytes

    def read_into(self, target: Spans, then: OnRead) -> None:
        self._reads.due.append((self, target, then))


class PendingReads:
    """Messages to read from other workers' memory. They wait until this worker has sent, so both copy at once."""

    def __init__(self, clock: Callable[[], float], on_lost: Callable[[int, str], None]) -> None:
        self.due: list[tuple[RemoteMessage, Spans, OnRead]] = []
        self._clock, self._on_lost = clock, on_lost

    def carry_out(self, read_memory: ReadMemory) -> dict[int, list[int]]:
        """Reads the messages, and returns their numbers by sender."""
        read, due = defaultdict(list), self.due[:]
        self.due.clear()
        for message, target, then in due:
            began = self._clock()
            try:
                read_memory(message.task, message.large.table, target, message.nbytes)
            except OSError as error:  # the receive never ends, so no block sees what was half read
                self._on_lost(message.task, f"reading a message from its memory failed: {error}")
                continue
            read[message.task].append(message.large.number)
            then(self._clock() - began)
        return read
