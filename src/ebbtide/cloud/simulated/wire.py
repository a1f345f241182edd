"""The sending half of the WebSocket between the cloud and a host."""

import asyncio
import contextlib

import msgspec
from aiohttp import ClientWebSocketResponse, web


class Outbox:
    """Sends in order, and never makes its caller wait: a stalled host must not hold up the cloud."""

    def __init__(self, socket: web.WebSocketResponse | ClientWebSocketResponse) -> None:
        self._socket = socket
        self._queue: asyncio.Queue[bytes] = asyncio.Queue()  # bounded in time, by the heartbeat

    def put(self, message: object) -> None:
        self._queue.put_nowait(msgspec.msgpack.encode(message))

    async def __aenter__(self) -> "Outbox":
        self._sender = asyncio.create_task(self._send())
        return self

    async def __aexit__(self, *_: object) -> None:
        self._sender.cancel()

    async def _send(self) -> None:
        with contextlib.suppress(ConnectionError):  # the reader sees it too, and ends the link
            while True:
                await self._socket.send_bytes(await self._queue.get())
