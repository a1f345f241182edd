"""A task's messages to its agent. A thread sends them, so the task never waits for an agent that is busy."""

import contextlib
import socket
import threading
from collections import deque

from msgspec import Struct

from ebbtide.agent.channel import MAX_MESSAGE_BYTES, Printed, tell
from ebbtide.agent.logs import MACHINE_BYTES, RECORD_BYTES
from ebbtide.job.printed import Printout

MOST_WAITING_BYTES = 4 << 20  # of output. The agent passes on far less in a heartbeat, and also keeps only the newest
_BATCH_BYTES = MAX_MESSAGE_BYTES // 2


class Outbox:
    """Of each kind of news, only the newest waits. News goes before output, which thus cannot hold up a lease."""

    def __init__(self, channel: socket.socket) -> None:
        self._news: dict[type[Struct], Struct] = {}
        self._printouts: deque[Printout] = deque()
        self._waiting_bytes = 0
        self._changed = threading.Condition()
        threading.Thread(target=self._send_all, args=(channel,), name="outbox", daemon=True).start()

    def tell(self, message: Struct) -> None:
        with self._changed:
            self._news[type(message)] = message
            self._changed.notify()

    def show(self, printout: Printout) -> None:
        with self._changed:
            for start in range(max(printout.offset, printout.end - MACHINE_BYTES), printout.end, _BATCH_BYTES):
                self._printouts.append(printout.between(start, start + _BATCH_BYTES))
                self._waiting_bytes += _weight(self._printouts[-1])
            while self._waiting_bytes > MOST_WAITING_BYTES:
                self._take_printout()
            self._changed.notify()

    def _send_all(self, channel: socket.socket) -> None:
        with contextlib.suppress(OSError):  # the agent has ended, and the task is about to
            while True:
                tell(channel, self._next_message())

    def _next_message(self) -> Struct:
        with self._changed:
            self._changed.wait_for(lambda: self._news or self._printouts)
            if self._news:
                return self._news.pop(next(iter(self._news)))
            batch = [self._take_printout()]
            size = _weight(batch[0])
            while self._printouts and (size := size + _weight(self._printouts[0])) <= _BATCH_BYTES:
                batch.append(self._take_printout())
            return Printed(batch)

    def _take_printout(self) -> Printout:
        self._waiting_bytes -= _weight(self._printouts[0])
        return self._printouts.popleft()


def _weight(printout: Printout) -> int:
    return len(printout.data) + RECORD_BYTES
