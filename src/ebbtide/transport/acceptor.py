"""Takes connections off a listening socket, several in each turn of the event loop.

uvloop's own server takes one a turn, so a busy loop reaches the end of a queue of callers after they have given up.
"""

import asyncio
import logging
import math
import socket
import ssl
from collections.abc import Callable
from time import monotonic

from ebbtide.transport.sockets import BACKLOG

ACCEPTS_A_TURN = 64
_RETRY_S = 0.2
_FULL_S = 0.005
_MOST_WAITING = 32  # further callers wait in the kernel
_ENTRIES_A_TURN = 8
_LONGEST_SERVING_S = 0.01
_CROWDED_AFTER_S = 1.0
_LULL_S = 0.5

log = logging.getLogger(__name__)


class HandshakeQueue:
    """Where callers wait for their handshake, at a listener that has other things to do.

    Handshakes get all of an idle loop and a third of a busy one, and at least one is served in each turn.
    A caller that hangs up while it waits costs next to nothing.
    """

    def __init__(self) -> None:
        self._waiting: dict[Callable[[], None], None] = {}
        self._serving = False
        self._queue_since, self._queue_at = math.inf, -math.inf

    @property
    def crowded(self) -> bool:
        """Whether the kernel's queue has long had callers in it, even if most of them have since hung up."""
        return monotonic() - self._queue_at < _LULL_S and self._queue_at - self._queue_since >= _CROWDED_AFTER_S

    def room(self) -> int:
        """How many callers may be accepted in this turn. Call it only when callers wait in the kernel's queue."""
        self._queue_at = monotonic()
        self._queue_since = min(self._queue_since, self._queue_at)
        return min(_MOST_WAITING - len(self._waiting), _ENTRIES_A_TURN)

    def queue_emptied(self) -> None:
        self._queue_since = math.inf

    def enter(self, serve: Callable[[], None]) -> None:
        self._waiting[serve] = None
        self._schedule()

    def leave(self, serve: Callable[[], None]) -> None:
        self._waiting.pop(serve, None)

    def _schedule(self) -> None:
        if self._waiting and not self._serving:
            self._serving = True
            asyncio.get_running_loop().call_soon(self._serve_some, monotonic())

    def _serve_some(self, waited_since: float) -> None:
        ends_at = monotonic() + min((monotonic() - waited_since) / 2, _LONGEST_SERVING_S)
        try:
            while serve := next(iter(self._waiting), None):
                self.leave(serve)
                serve()
                if monotonic() >= ends_at:
                    break
        finally:
            self._serving = False
            self._schedule()


class Acceptor:
    """Gives each new connection to a protocol of its own. Create it on the running loop.

    Closing it closes the listener, and leaves established connections open.
    """

    def __init__(
        self,
        listener: socket.socket,
        protocol: Callable[[], asyncio.BaseProtocol],
        tls: ssl.SSLContext | None = None,
        handshake_queue: HandshakeQueue | None = None,
    ) -> None:
        """With a `handshake_queue`, callers that it has no room for are left in the kernel's queue, at no cost."""
        self._listener, self._protocol, self._tls, self._queue = listener, protocol, tls, handshake_queue
        self._loop = asyncio.get_running_loop()
        self._adopting: set[asyncio.Task[None]] = set()
        listener.setblocking(False)
        listener.listen(BACKLOG)
        self._listen()

    def close(self) -> None:
        if self._listener.fileno() >= 0:
            self._loop.remove_reader(self._listener.fileno())
            self._listener.close()
        for task in self._adopting:
            task.cancel()

    def _listen(self) -> None:
        if self._listener.fileno() >= 0:
            self._loop.add_reader(self._listener.fileno(), self._accept)

    def _accept(self) -> None:
        if (room := self._queue.room() if self._queue else ACCEPTS_A_TURN) <= 0:
            self._pause(_FULL_S)
        for _ in range(room):
            try:
                connection, _ = self._listener.accept()
            except BlockingIOError:
                if self._queue:
                    self._queue.queue_emptied()
                return
            except ConnectionAbortedError:
                return
            except OSError as error:
                log.warning("cannot accept connections just now: %s", error)
                self._pause(_RETRY_S)
                return
            task = self._loop.create_task(self._adopt(connection))
            self._adopting.add(task)
            task.add_done_callback(self._adopting.discard)

    def _pause(self, seconds: float) -> None:
        self._loop.remove_reader(self._listener.fileno())
        self._loop.call_later(seconds, self._listen)

    async def _adopt(self, connection: socket.socket) -> None:
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(self._protocol, connection, ssl=self._tls)
        except OSError:
            connection.close()
