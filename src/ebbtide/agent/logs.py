"""Buffers what tasks print until it can be reported, at a limited rate. Beyond the limit, the newest output is kept.

This is only the live view of what ranks print. All of that also reaches the checkpoint store: see `store/printed.py`.
"""

import codecs
import itertools
from collections import deque
from dataclasses import dataclass, field

from msgspec import structs

from ebbtide.job.printed import Printout
from ebbtide.protocol.control import LogChunk

TASK_BYTES = 16 << 10  # the most from one task in a heartbeat, and at its end
MACHINE_BYTES = 64 << 10  # the most from all running tasks in a heartbeat
MAX_TASKS = 256  # the most tasks with buffered output; beyond that the oldest is dropped
UNSENT_CHARS = 2 << 20  # the most that waits for a controller; beyond it each task keeps only its newest `TASK_BYTES`
RESENT_HEARTBEATS = 90  # a leader records a log within a minute, so one that stops may lack what it was sent since
RECORD_BYTES = 64  # about what a `Printout` costs, beside its data


@dataclass
class _Tail:
    data: bytes = b""
    dropped: int = 0
    ended: bool = False
    has_reported: bool = False
    printouts: deque[Printout] = field(default_factory=deque)
    printout_bytes: int = 0
    # A character may be split between two chunks.
    decoder: codecs.IncrementalDecoder = field(default_factory=lambda: codecs.getincrementaldecoder("utf-8")("replace"))

    def trim(self, limit: int) -> None:
        if (excess := len(self.data) - limit) > 0:
            # The rest of a line would pass for a whole one.
            excess = self.data.find(b"\n", excess - 1, -1) + 1 or excess
            self.dropped, self.data = self.dropped + excess, self.data[excess:]

    def add_printout(self, printout: Printout) -> None:
        """Joins it to the one before if it can, since a rank often writes a line at a time."""
        self.printout_bytes += len(printout.data)
        last = self.printouts[-1] if self.printouts else None
        if last and (last.rank, last.stream, last.end) == (printout.rank, printout.stream, printout.offset):
            self.printouts[-1] = structs.replace(last, data=last.data + printout.data)
        else:
            self.printouts.append(printout)
        self.trim_printouts(MACHINE_BYTES)

    def trim_printouts(self, limit: int) -> None:
        """Their offsets show a reader what is gone."""
        while (excess := self.printout_bytes + RECORD_BYTES * len(self.printouts) - limit) > 0:
            oldest = self.printouts.popleft()
            self.printout_bytes -= min(excess, len(oldest.data))
            if excess < len(oldest.data):
                self.printouts.appendleft(oldest.between(oldest.offset + excess, oldest.end))

    def take(self) -> tuple[str, list[Printout]]:
        text, printouts = self.decoder.decode(self.data, final=self.ended), list(self.printouts)
        if self.dropped:
            text = f"ebbtide: {self.dropped} bytes of output dropped\n{text}"
        self.data, self.dropped, self.printouts, self.printout_bytes = b"", 0, deque(), 0
        return text, printouts


class Logs:
    """The unreported output of a machine's tasks, and the recently reported output that may need resending."""

    def __init__(self) -> None:
        self._tails: dict[tuple[str, int], _Tail] = {}
        self._numbers = itertools.count(1)
        self._unsent: list[LogChunk] = []
        self._sent: deque[list[LogChunk]] = deque([[]], RESENT_HEARTBEATS)  # by heartbeat

    def add(self, job: str, task: int, data: bytes) -> None:
        """Takes what the task's own process has printed."""
        tail = self._tail(job, task)
        tail.data += data
        tail.trim(TASK_BYTES)

    def add_printout(self, job: str, task: int, printout: Printout) -> None:
        self._tail(job, task).add_printout(printout)

    def end(self, job: str, task: int) -> None:
        if tail := self._tails.get((job, task)):
            tail.ended = True

    def resend(self) -> None:
        """Queues the recently sent chunks again. Call it for each new link to a controller."""
        self._unsent[:0] = itertools.chain.from_iterable(self._sent)
        self._sent = deque([[]], RESENT_HEARTBEATS)

    def take(self, heartbeat: bool, connected: bool = True) -> list[LogChunk]:
        """The chunks for one report. While no controller is `connected`, they are kept for later."""
        if connected or _size(self._unsent) < UNSENT_CHARS:
            self._unsent += self._cut_chunks(heartbeat)
        if not connected:
            return []
        if heartbeat:
            self._sent.append([])
        chunks, self._unsent = self._unsent, []
        self._sent[-1] += chunks
        kept = sum(map(_size, self._sent)) if chunks else 0
        while kept > UNSENT_CHARS and len(self._sent) > 1:
            kept -= _size(self._sent.popleft())
        return chunks

    def _tail(self, job: str, task: int) -> _Tail:
        if (job, task) not in self._tails:
            if len(self._tails) >= MAX_TASKS:
                del self._tails[next(iter(self._tails))]
            self._tails[job, task] = _Tail()
        return self._tails[job, task]

    def _cut_chunks(self, heartbeat: bool) -> list[LogChunk]:
        """Takes the remaining output of tasks that have ended and, at a heartbeat, that of the others."""
        due = [(key, tail) for key, tail in self._tails.items() if tail.ended or heartbeat]
        self._tails = {key: tail for key, tail in self._tails.items() if not tail.ended}
        running = sum(bool(tail.data or tail.printouts) and not tail.ended for _, tail in due)
        chunks = []
        for key, tail in due:
            limit = TASK_BYTES if tail.ended else MACHINE_BYTES // max(running, 1)
            tail.trim(limit)
            tail.trim_printouts(limit)
            text, printouts = tail.take()
            if text or printouts or (tail.ended and tail.has_reported):
                tail.has_reported = True
                chunks.append(LogChunk(*key, text, next(self._numbers), printouts, tail.ended))
        return chunks


def _size(chunks: list[LogChunk]) -> int:
    return sum(len(chunk.text) + sum(len(one.data) + RECORD_BYTES for one in chunk.printouts) for chunk in chunks)
