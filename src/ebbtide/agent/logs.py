"""Buffers what tasks print until it can be reported, at a limited rate. Beyond the limit, the newest output is kept."""

import codecs
import itertools
from collections import deque
from dataclasses import dataclass, field

from ebbtide.protocol.control import LogChunk

TASK_BYTES = 16 << 10  # the most from one task in a heartbeat, and at its end
MACHINE_BYTES = 64 << 10  # the most from all running tasks in a heartbeat
MAX_TASKS = 256  # the most tasks with buffered output; beyond that the oldest is dropped
UNSENT_CHARS = 2 << 20  # the most that waits for a controller; beyond it each task keeps only its newest `TASK_BYTES`
RESENT_HEARTBEATS = 6  # a controller that stops may not have recorded what it was sent this recently


@dataclass
class _Tail:
    data: bytes = b""
    dropped: int = 0
    ended: bool = False
    # A character may be split between two chunks.
    decoder: codecs.IncrementalDecoder = field(default_factory=lambda: codecs.getincrementaldecoder("utf-8")("replace"))

    def trim(self, limit: int) -> None:
        self.dropped += max(len(self.data) - limit, 0)
        self.data = self.data[-limit:]

    def take(self) -> str:
        text = self.decoder.decode(self.data, final=self.ended)
        if self.dropped:
            text = f"[{self.dropped} bytes of output dropped]\n{text}"
        self.data, self.dropped = b"", 0
        return text


class Logs:
    """The unreported output of a machine's tasks, and the recently reported output that may need resending."""

    def __init__(self) -> None:
        self._tails: dict[tuple[str, int], _Tail] = {}
        self._numbers = itertools.count(1)
        self._unsent: list[LogChunk] = []
        self._sent: deque[list[LogChunk]] = deque([[]], RESENT_HEARTBEATS)  # by heartbeat

    def add(self, job: str, task: int, data: bytes) -> None:
        tail = self._tails.get((job, task))
        if tail is None:
            if len(self._tails) >= MAX_TASKS:
                del self._tails[next(iter(self._tails))]
            tail = self._tails[job, task] = _Tail()
        tail.data += data
        tail.trim(TASK_BYTES)

    def end(self, job: str, task: int) -> None:
        if tail := self._tails.get((job, task)):
            tail.ended = True

    def resend(self) -> None:
        """Queues the recently sent chunks again. Call it for each new link to a controller."""
        self._unsent[:0] = itertools.chain.from_iterable(self._sent)
        self._sent = deque([[]], RESENT_HEARTBEATS)

    def take(self, heartbeat: bool, connected: bool = True) -> list[LogChunk]:
        """The chunks for one report. While no controller is `connected`, they are kept for later."""
        if connected or sum(len(chunk.text) for chunk in self._unsent) < UNSENT_CHARS:
            self._unsent += self._cut_chunks(heartbeat)
        if not connected:
            return []
        if heartbeat:
            self._sent.append([])
        chunks, self._unsent = self._unsent, []
        self._sent[-1] += chunks
        return chunks

    def _cut_chunks(self, heartbeat: bool) -> list[LogChunk]:
        """Takes the remaining output of tasks that have ended and, at a heartbeat, that of the others."""
        running = [tail for tail in self._tails.values() if tail.data and not tail.ended] if heartbeat else []
        for tail in running:
            tail.trim(MACHINE_BYTES // len(running))
        due = [(key, tail) for key, tail in self._tails.items() if tail.ended or heartbeat]
        self._tails = {key: tail for key, tail in self._tails.items() if not tail.ended}
        return [LogChunk(*key, text, next(self._numbers)) for key, tail in due if (text := tail.take())]
