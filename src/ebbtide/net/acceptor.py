"""Takes connections off a listening socket, several in each turn of the event loop.

uvloop's own server takes one a turn, so a busy loop reaches the end of a queue of callers after they have given up.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import Callable

from ebbtide.net.lobby import Lobby
from ebbtide.net.sockets import BACKLOG

ACCEPTS_A_TURN = 64
_RETRY_S = 0.2
_FULL_S = 0.005

log = logging.getLogger(__name__)


class Acceptor:
    """Create it on the running loop. Closing it closes the listener, and leaves finished connections open."""

    def __init__(
        self,
        listener: socket.socket,
        protocol: Callable[[], asyncio.BaseProtocol],
        tls: ssl.SSLContext | None = None,
        lobby: Lobby | None = None,
    ) -> None:
        """With a `lobby`, only those that it has room for are taken. The others wait in the kernel, at no cost."""
        self._listener, self._protocol, self._tls, self._lobby = listener, protocol, tls, lobby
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
        if (room := self._lobby.room() if self._lobby else ACCEPTS_A_TURN) <= 0:
            self._rest(_FULL_S)
        for _ in range(room):
            try:
                connection, _ = self._listener.accept()
            except BlockingIOError:
                if self._lobby:
                    self._lobby.queue_emptied()
                return
            except ConnectionAbortedError:
                return
            except OSError as error:
                log.warning("cannot accept connections just now: %s", error)
                self._rest(_RETRY_S)
                return
            task = self._loop.create_task(self._adopt(connection))
            self._adopting.add(task)
            task.add_done_callback(self._adopting.discard)

    def _rest(self, seconds: float) -> None:
        self._loop.remove_reader(self._listener.fileno())
        self._loop.call_later(seconds, self._listen)

    async def _adopt(self, connection: socket.socket) -> None:
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            await self._loop.connect_accepted_socket(self._protocol, connection, ssl=self._tls)
        except OSError:
            connection.close()
