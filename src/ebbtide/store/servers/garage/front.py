"""A proxy in front of Garage's S3 port.

It adds TLS, confirms a write only once that is on disk, and passes on no absence that may be false.
Garage fails each read of an object whose data no node has, which would pass for an outage. The proxy calls it missing.
"""

import asyncio
import contextlib
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from typing import Protocol
from xml.sax.saxutils import escape

import aiohttp
import msgspec
from aiohttp import web
from yarl import URL

from ebbtide.store.blobs import MARKS, SPACE_KEY, Space
from ebbtide.store.servers.garage import evidence, listing
from ebbtide.store.servers.garage.admin import GarageError
from ebbtide.store.servers.garage.disk_state import ObjectRow
from ebbtide.store.servers.garage.evidence import NodeState
from ebbtide.store.servers.garage.layout import Layout

SILENCE_S = 60.0
UPLOADS_AT_ONCE = 24  # Garage holds most of each in memory. The rest wait in their senders
SMALL_BYTES = 256 << 10  # an upload of at most this size needs no turn
SLOW_SENDER_S = 3.0  # an upload gives up its turn, but goes on, once its sender has been awaited for this long in all
_FAILED_READS = 1000
_HOP_BY_HOP = {"connection", "keep-alive", "transfer-encoding", "expect"}


class NoRoomError(Exception):
    """This node takes no new objects until there is more room."""


class Nodes(Protocol):
    """What the proxy needs from the node's launcher. The calls raise `GarageError` when they fail."""

    def check_answering(self) -> None: ...

    async def check_room(self) -> None:
        """Raises `NoRoomError`."""

    async def space(self) -> Space: ...

    async def observe_nodes(self) -> Mapping[str, NodeState]: ...

    async def current_rows(self, prefix: str, start: str) -> Sequence[Sequence[ObjectRow]]:
        """The next rows of two current nodes, or of as many as answer."""

    async def has_lost(self, key: str) -> bool:
        """Whether all nodes say that they lack one of the object's blocks."""

    def layout(self) -> Layout: ...

    async def flush_all(self, layout: Layout, key: str | None) -> None: ...


class S3Proxy:
    """Streams requests and responses through without parsing their bodies. Garage itself checks the signatures."""

    def __init__(self, socket: str, nodes: Nodes) -> None:
        self._nodes = nodes
        self._turns = asyncio.Semaphore(UPLOADS_AT_ONCE)
        self._failed_reads: deque[str] = deque(maxlen=_FAILED_READS)
        self.session = aiohttp.ClientSession(
            connector=aiohttp.UnixConnector(socket, limit=0),
            timeout=aiohttp.ClientTimeout(sock_read=SILENCE_S),
            auto_decompress=False,
            skip_auto_headers=["Accept", "Accept-Encoding", "Content-Type", "User-Agent"],
            read_bufsize=1 << 20,
        )
        self.app = web.Application()
        self.app.router.add_route("*", "/{path:.*}", self._handle)

    async def _handle(self, request: web.Request) -> web.StreamResponse:
        try:
            self._nodes.check_answering()
            if request.method == "PUT" and not _key_of(request).startswith(MARKS):  # deleting needs the mark
                await self._nodes.check_room()
            if request.method not in ("GET", "HEAD"):
                return await self._write(request)
            if "/" in request.path.strip("/"):  # an object; anything else is a listing
                async with await self._forward(request) as answer:
                    if answer.status != 404:
                        return await self._relay_object(request, answer)
                if request.path.endswith(f"/{SPACE_KEY}"):  # Garage's 404 shows that the signature is good
                    return web.Response(body=msgspec.json.encode(await self._nodes.space()))
            return await self._read_and_confirm_absence(request)
        except NoRoomError as error:
            return _refusal(507, "InsufficientStorage", error)
        except (GarageError, aiohttp.ClientError, OSError) as error:
            return _refusal(503, "ServiceUnavailable", error)

    async def _relay_object(self, request: web.Request, answer: aiohttp.ClientResponse) -> web.StreamResponse:
        """Garage sends its status before it reads the data, so a loss beyond the first bytes shows at the next try."""
        key, first = _key_of(request), None
        with contextlib.suppress(aiohttp.ClientError):
            first = await answer.content.readany()
        has_failed = answer.status >= 500 or (answer.ok and (first is None or key in self._failed_reads))
        if has_failed and await self._nodes.has_lost(key):
            return _refusal(404, "NoSuchKey", GarageError(f"no node has the data of {key}"))
        response = await _relay(request, answer, first or b"")
        if answer.content.exception():
            self._failed_reads.append(key)
        return response

    async def _write(self, request: web.Request) -> web.StreamResponse:
        with contextlib.ExitStack() as turn:
            if is_large := (request.content_length or 0) > SMALL_BYTES:
                await self._turns.acquire()
                turn.callback(self._turns.release)
            layout = self._nodes.layout()
            async with await self._forward(request, _body(request, turn.close) if is_large else None) as answer:
                body = await answer.read()
        # A part is flushed along with the request that completes its upload.
        creates = "uploadId" in request.query if request.method == "POST" else "partNumber" not in request.query
        deletes = request.method == "DELETE" or "delete" in request.query
        if answer.ok and (creates or deletes):
            await self._nodes.flush_all(layout, None if deletes else _key_of(request))
        return web.Response(status=answer.status, headers=_end_to_end(answer.headers), body=body)

    async def _read_and_confirm_absence(self, request: web.Request) -> web.StreamResponse:
        before = await self._nodes.observe_nodes()
        async with await self._forward(request) as answer:
            if answer.status != 403 and (
                reason := evidence.why_absence_is_unproven(before, await self._nodes.observe_nodes())
            ):
                return await self._ask_current_nodes(request, answer, reason)
            return await _relay(request, answer)

    async def _ask_current_nodes(
        self, request: web.Request, answer: aiohttp.ClientResponse, reason: str
    ) -> web.StreamResponse:
        """Garage's answer may be false, but its status shows that the signature is good."""

        async def read(prefix: str, start: str) -> Sequence[Sequence[ObjectRow]]:
            if len(tables := await self._nodes.current_rows(prefix, start)) < 2:
                raise GarageError(reason)
            return tables

        if key := _key_of(request):
            if answer.status == 404 and all(row.key != key for row in await listing.live_objects(read, key, key, 1)):
                return await _relay(request, answer)
        elif answer.status == 200 and listing.can_answer(request.query):
            return web.Response(text=await listing.page(read, request.query), content_type="application/xml")
        raise GarageError(reason)

    async def _forward(self, request: web.Request, body: AsyncIterator[bytes] | None = None) -> aiohttp.ClientResponse:
        return await self.session.request(
            request.method,
            URL(f"http://localhost{request.rel_url.raw_path_qs}", encoded=True),  # as signed, byte for byte
            headers=_end_to_end(request.headers),
            data=(body or request.content) if request.body_exists else None,
            allow_redirects=False,
        )


async def _body(request: web.Request, if_slow: Callable[[], None]) -> AsyncIterator[bytes]:
    patience_s = SLOW_SENDER_S
    while not request.content.at_eof():
        began, timer = time.monotonic(), asyncio.get_running_loop().call_later(patience_s, if_slow)
        data = await request.content.readany()
        timer.cancel()
        patience_s -= time.monotonic() - began
        yield data


def _key_of(request: web.Request) -> str:
    return request.path.removeprefix("/").partition("/")[2]


def _refusal(status: int, code: str, error: Exception) -> web.Response:
    body = f"<Error><Code>{code}</Code><Message>{escape(str(error))}</Message></Error>"
    return web.Response(status=status, text=body, content_type="application/xml")


async def _relay(request: web.Request, answer: aiohttp.ClientResponse, first: bytes = b"") -> web.StreamResponse:
    response = web.StreamResponse(status=answer.status, headers=_end_to_end(answer.headers))
    try:
        await response.prepare(request)
        await response.write(first)
        async for chunk in answer.content.iter_any():
            await response.write(chunk)
    except (aiohttp.ClientError, OSError):
        if request.transport is not None:  # too late for a status: the client must see that the body is unfinished
            request.transport.abort()
    return response


def _end_to_end(headers: Mapping[str, str]) -> list[tuple[str, str]]:
    return [(name, value) for name, value in headers.items() if name.lower() not in _HOP_BY_HOP]
