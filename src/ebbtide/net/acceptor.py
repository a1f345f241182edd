"""Takes connections off a listening socket, several in each turn of the event loop.

uvloop's own server takes one a turn, so a busy loop reaches the end of a queue of callers after they have given up.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable

from ebbtide.net.sockets import BACKLOG

ACCEPTS_A_TURN = 64
_MORE_A_SECOND = 100  # while callers are left waiting, so that however long the turns, none waits until it gives up
_MOST_A_TURN = 512
_RETRY_S = 0.2

log = logging.getLogger(__name__)


class Acceptor:
    """Create it on the running loop. Closing it closes the listener, and leaves finished connections open."""

    def __init__(
        self,
        listener: socket.socket,
        protocol: Callable[[], asyncio.BaseProtocol],
        tls: ssl.SSLContext | None = None,
        accepts_a_turn: int = ACCEPTS_A_TURN,
    ) -> None:
        self._listener, self._protocol, self._tls, self._accepts_a_turn = listener, protocol, tls, accepts_a_turn
        self._loop = asyncio.get_running_loop()
        self._adopting: set[asyncio.Task[None]] = set()
        self._behind_since: float | None = None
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
        now = self._loop.time()
        since, self._behind_since = self._behind_since or now, None
        for _ in range(min(self._accepts_a_turn + int((now - since) * _MORE_A_SECOND), _MOST_A_TURN)):
            try:
                connection, _ = self._listener.accept()
            except (BlockingIOError, ConnectionAbortedError):
                return
            except OSError as error:
                log.warning("cannot accept connections just now: %s", error)
                self._loop.remove_reader(self._listener.fileno())
                self._loop.call_later(_RETRY_S, self._listen)
                return
            task = self._loop.create_task(self._adopt(connection))
            self._adopting.add(task)
            task.add_done_callback(self._adopting.discard)
        self._behind_since = since

    async def _adopt(self, connection: socket.socket) -> None:
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(self._protocol, connection, ssl=self._tls)
        except OSError:
            connection.close()
