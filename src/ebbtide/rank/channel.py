"""The rank's end of the channel to its worker. It imports nothing of MPI, so any process may ask `current`.

It uses only `send` and `recv`, since the worker's tracer stops a rank at every `write`.
"""

import os
import socket
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import NoReturn

import msgspec

from ebbtide.job.values import Buffer
from ebbtide.rank import messages
from ebbtide.rank.messages import HEADER, Answer, Order, Report, Request, Spend, Spent

_decode = msgspec.msgpack.Decoder(Order | Answer).decode


class Channel:
    """The main thread holds `lock` from each reply to the next order, so that no other thread sends at a boundary."""

    def __init__(self, descriptor: int) -> None:
        global _current
        self.socket = socket.socket(fileno=descriptor)
        self.socket.setblocking(True)
        self.socket.set_inheritable(False)
        self.lock = threading.RLock()
        self.on_spent: Callable[[float], None] = lambda seconds: None
        _current = self
        os.register_at_fork(after_in_child=self._disown)

    def _disown(self) -> None:
        global _current
        _current = None
        self.socket.close()

    def send(self, report: Report, payload: Sequence[Buffer] = ()) -> None:
        with self.lock:
            try:
                for piece in messages.frame(report, payload):
                    self.socket.sendall(piece, socket.MSG_NOSIGNAL)
            except ConnectionError:
                _end_without_worker()

    def receive(self) -> tuple[Order | Answer, bytearray]:
        _, message_bytes, payload_bytes = HEADER.unpack(self._read(HEADER.size))
        return _decode(self._read(message_bytes)), self._read(payload_bytes)

    def ask(self, request: Request) -> tuple[Order | Answer, bytearray]:
        with self.lock:
            self.send(request)
            return self.receive()

    def spend(self, seconds: float) -> Spent:
        """Sleeps as if it computed: no other rank of this worker does so meanwhile, and the time counts as work."""
        spent, _ = self.ask(Spend(seconds))
        assert isinstance(spent, Spent)
        self.on_spent(spent.seconds)
        return spent

    def _read(self, size: int) -> bytearray:
        data = bytearray(size)
        missing = memoryview(data)
        with suppress(ConnectionError):
            while missing and (count := self.socket.recv_into(missing)):
                missing = missing[count:]
        if missing:
            _end_without_worker()
        return data


def _end_without_worker() -> NoReturn:
    os._exit(1)  # the job's `atexit` must not run, or it could write a later attempt's files


_current: Channel | None = None


def current() -> Channel | None:
    """The channel of this process, if it is a rank."""
    return _current
