"""Authenticated connections that carry frames, in order, on the running event loop.

A frame is handed to the kernel within `send`, so it travels while the sender goes on to compute. Links within one host
are plain, and all others use TLS; those that ask for `large_records` switch to them after the handshake. Until a
peer has proved itself, it may send `MAX_GREETING_BYTES` at a time.
"""

import asyncio
import contextlib
import errno
import logging
import math
import socket
import ssl
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol, cast

from ebbtide.transport.acceptor import Acceptor, HandshakeQueue
from ebbtide.transport.encryption import Decrypter, Encrypter, Tunnel
from ebbtide.transport.framing import LENGTH, Framer, FramingError
from ebbtide.transport.handshake import MAX_GREETING_BYTES, Answering, Dialling, RefusedError, SecretFor, VersionError
from ebbtide.transport.identity import Identity, client_context, server_context, tls_name
from ebbtide.transport.sockets import is_unanswered, keep_alive, least_round_trip_s, plain_route, split_address

MAX_FRAME_BYTES = 1 << 30
HANDSHAKE_S = 60.0
MAX_HANDSHAKES = 4096  # under way at one listener; beyond that the oldest is dropped
FLUSH_S = 30.0  # a closed link goes on delivering what was sent, until none of it has left for this long

_JOIN_BELOW_BYTES = 1 << 19  # copying a smaller frame behind its length costs less than a second write
_HANDSHAKE_TICKS = 20
_MOST_EARLY_BYTES = 1 << 15  # from a caller that waits in the handshake queue

log = logging.getLogger(__name__)
_pack = LENGTH.pack


def _ignore(_: object) -> None:
    pass


class LinkNetwork(Protocol):
    """What links need of a `network.Network`."""

    async def dial_link(self, link: "Link", host: str, port: int) -> None: ...

    def accept_link(self, link: "Link") -> asyncio.Protocol: ...


class Link(asyncio.Protocol):
    """One end of a connection.

    `name` is the other end's proven name, and `label` is whatever the dialler chose to say of itself. The link's owner
    may replace `on_frame` and `on_close` at any time. Neither is called after the owner's own `close`.
    """

    def __init__(self, name: str, label: str) -> None:
        self.name = name
        self.label = label
        self.crosses_machines = False  # a listener learns this from the dialler's hello
        self.is_unreachable = False  # it has closed because the network has parted its ends
        self.on_frame: Callable[[bytes], None] = _ignore
        self.on_close: Callable[[str], None] = _ignore
        self.on_room: Callable[[], None] | None = None  # called when the `backlog` may have gone
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._tunnel: Tunnel | None = None
        self._open = self._closed = False
        self._queued: list[bytes] = []  # frames sent before the handshake ended
        self._queued_bytes = 0
        self._framer = Framer(MAX_GREETING_BYTES)
        self._encrypter: Encrypter | None = None  # with large records, these two take the tunnel's place
        self._decrypter: Decrypter | None = None

    @property
    def backlog(self) -> int:
        """Bytes that the kernel has not yet taken. `send` never refuses, so a sender that can skip should look."""
        if not self._open:
            return 0 if self._closed else self._queued_bytes
        return self._transport.get_write_buffer_size() if self._transport else 0

    @property
    def round_trip_s(self) -> float | None:
        """The shortest that the kernel has seen. None unless the link is open."""
        if self._transport is None or self._transport.is_closing():
            return None
        return least_round_trip_s(self._transport.get_extra_info("socket"))

    def resume_writing(self) -> None:
        if self.on_room:
            self.on_room()

    def send(self, frame: bytes) -> None:
        """Does nothing once the link is closed."""
        size = len(frame)
        if size > MAX_FRAME_BYTES:
            raise ValueError(f"a frame of {size} bytes is over the limit of {MAX_FRAME_BYTES}")
        if not self._open:
            if not self._closed:
                self._queued.append(frame)
                self._queued_bytes += size
        elif size < _JOIN_BELOW_BYTES:
            self._write(_pack(size) + frame)
        else:
            self._write(_pack(size))
            self._write(frame)

    def close(self) -> None:
        """Frames sent while the link was open are still delivered."""
        if self._closed:
            return
        self._open, self._closed = False, True
        self._queued, self.on_room = [], None
        self.on_frame = self.on_close = _ignore  # they often refer to this link, and a cycle would keep its buffers
        if self._transport is not None:
            self._abort_once_stuck(math.inf)
            self._transport.close()

    def give_way_to(self, other: "Link") -> None:
        """Closes this link, which is not open yet, and sends on the other what was queued for it."""
        for frame in self._queued:
            other.send(frame)
        self.close()

    def check_answered(self, within_s: float, had_to_connect: bool) -> None:
        """Closes the link if the other host has not answered `within_s`, or if it `had_to_connect` and has not."""
        if self._transport is None:
            if had_to_connect:
                self._fail_as_unreachable()
        elif not self._transport.is_closing() and is_unanswered(self._transport.get_extra_info("socket"), within_s):
            self._fail_as_unreachable()

    def _abort_once_stuck(self, unsent_before: float) -> None:
        if self._transport is not None and (unsent := self._transport.get_write_buffer_size()):
            if unsent < unsent_before:
                self._loop.call_later(FLUSH_S, self._abort_once_stuck, unsent)
            else:
                self._transport.abort()

    def data_received(self, data: bytes) -> None:
        self._receive(data)

    def eof_received(self) -> bool:
        self._fail("closed by the other end" if self._open else "refused by the other end")
        return True

    def connection_lost(self, exc: Exception | None) -> None:
        self._transport = None
        self._fail_with("connection lost", exc)

    def _greeted(self, frame: bytes) -> None:
        """Takes the next frame of the handshake, or raises RefusedError."""
        raise NotImplementedError

    def _secured(self) -> None:
        """TLS is established."""

    def _attach(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        with contextlib.suppress(OSError):  # it has been reset already
            keep_alive(transport.get_extra_info("socket"))
        self._transport.set_write_buffer_limits(0)  # or uvloop gathers small writes until the loop's next turn

    def _opened(self, max_frame: int, keys: tuple[bytes, bytes] | None) -> None:
        self._open = True
        self._framer.set_limit(max_frame)
        if keys and self._tunnel:
            self._encrypter, self._decrypter, self._tunnel = Encrypter(keys[0]), Decrypter(keys[1]), None
        queued, self._queued = self._queued, []
        for frame in queued:
            self.send(frame)
        self.resume_writing()

    def _write(self, data: bytes) -> None:
        if self._tunnel is not None:
            data = self._tunnel.wrap(data)
        elif self._encrypter is not None:
            data = self._encrypter.wrap(data)
        self._transmit(data)

    def _transmit(self, data: bytes) -> None:
        if self._transport is not None and not self._transport.is_closing():
            self._transport.write(data)

    def _greet(self, frame: bytes) -> None:
        self._write(_pack(len(frame)) + frame)

    def _receive(self, data: bytes) -> None:
        if self._closed:
            return
        try:
            if self._tunnel is not None:
                self._through_tunnel(self._tunnel, data)
            elif self._decrypter is not None:
                for record in self._decrypter.unwrap(data):
                    self._take(record)
            else:
                self._take(data)
        except FramingError as error:
            self._fail(str(error))

    def _take(self, plain: bytes) -> None:
        for frame in self._framer.split(plain):
            if self._closed:
                return
            if self._open:
                self.on_frame(bytes(frame))
            else:
                try:
                    self._greeted(bytes(frame))
                except RefusedError as error:
                    self._fail(f"refused: {error}")

    def _through_tunnel(self, tunnel: Tunnel, data: bytes) -> None:
        records, was_established = tunnel.unwrap(data), tunnel.established
        while not self._closed:
            try:
                record = next(records, None)
            except ssl.SSLError as error:
                self._fail(f"TLS failed: {error}")
                return
            if not was_established:
                self._write(b"")
                if was_established := tunnel.established:
                    self._secured()
            if record is None:
                return
            self._take(record)
            if self._tunnel is None:  # that was the end of the handshake, and large records follow
                self._receive(tunnel.unread())
                return

    def _fail_with(self, event: str, error: Exception | None) -> None:
        if isinstance(error, OSError) and error.errno in (errno.ETIMEDOUT, errno.EHOSTUNREACH, errno.ENETUNREACH):
            self._fail_as_unreachable(f": {error}")
        else:
            self._fail(f"{event}: {error}")

    def _fail_as_unreachable(self, detail: str = "") -> None:
        self.is_unreachable = True
        self._fail(f"its machine does not answer{detail}")

    def _fail(self, reason: str) -> None:
        if not self._closed:
            on_close = self.on_close
            self.close()
            on_close(reason)


class DialledLink(Link):
    """The dialling end of a link. The constructor returns at once, and runs no callback.

    Frames that are sent before the handshake ends are queued. The link waits as long as TCP does, since a busy worker
    answers late, so a caller with a deadline must close it.

    `server` is the name on the listener's certificate. `machine_local` says that both ends are on one machine. The
    listener must agree on `large_records`.
    """

    def __init__(
        self,
        address: str,
        identity: Identity,
        network: LinkNetwork,
        *,
        server: str,
        target: str,
        label: str,
        on_frame: Callable[[bytes], None],
        on_close: Callable[[str], None],
        on_open: Callable[[], None] | None = None,
        machine_local: bool = False,
        large_records: bool = False,
    ) -> None:
        super().__init__(server, label)
        self.on_frame, self.on_close, self._large_records = on_frame, on_close, large_records
        self._identity, self._target, self._on_open = identity, target, on_open
        self.crosses_machines = not machine_local
        self._connecting = self._loop.create_task(self._connect(network, *split_address(address)))

    def close(self) -> None:
        if self._transport is None:
            self._connecting.cancel()
        super().close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._attach(transport)
        ends = transport.get_extra_info("sockname"), transport.get_extra_info("peername")
        if self._closed or None in ends:  # a connection that is already reset has no peer
            transport.close()
            return
        route = plain_route(*ends)
        self._handshake = Dialling(self._identity, self._target, route, self.label, not self.crosses_machines)
        if route is None:
            self._tunnel = Tunnel(client_context(self._identity.ca_pem), tls_name(self.name))
            self._through_tunnel(self._tunnel, b"")
        else:
            self._secured()

    async def _connect(self, network: LinkNetwork, host: str, port: int) -> None:
        try:
            await network.dial_link(self, host, port)
        except OSError as error:
            self._fail_with("cannot connect", error)

    def _secured(self) -> None:
        self._greet(self._handshake.hello)

    def _greeted(self, frame: bytes) -> None:
        self._greet(self._handshake.seal(frame))
        self._opened(MAX_FRAME_BYTES, self._handshake.record_keys() if self._large_records else None)
        if self._on_open is not None:
            self._on_open()


class _Accepted(Link):
    """The listening end of a link."""

    def __init__(self, server: "Server") -> None:
        super().__init__("", "")
        self._server = server
        self._handshake: Answering | None = None
        self._handshake_queue, self._early = server.handshake_queue, b""
        self.on_close = self._turned_away

    def data_received(self, data: bytes) -> None:
        if self._handshake_queue is None:
            super().data_received(data)
        elif len(self._early) + len(data) > _MOST_EARLY_BYTES:
            self._fail("it sent too much before it was answered")
        else:
            self._early += data
            self._handshake_queue.enter(self._begin_handshake)

    def close(self) -> None:
        self._server.unwatch(self)
        if self._handshake_queue is not None:
            self._handshake_queue.leave(self._begin_handshake)
        super().close()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._attach(transport)
        self._peer = transport.get_extra_info("peername")
        if self._peer is None or not self._server.admitting():
            self.close()
            return
        self._route = plain_route(self._peer, transport.get_extra_info("sockname"))
        if self._route is None:
            self._tunnel = Tunnel(server_context(self._server.identity), None)
        self._server.watch(self)

    def _greeted(self, frame: bytes) -> None:
        server = self._server
        if self._handshake is None:
            try:
                self._handshake = Answering(frame, server.secret_for, server.target, self._route)
            except VersionError as error:
                server.warn_of_other_release(self._peer, error)
                raise
            self.crosses_machines = not self._handshake.hello.machine_local
            self._greet(self._handshake.welcome)
            return
        self._handshake.accept(frame)
        self.name, self.label = self._handshake.hello.name, self._handshake.hello.label
        server.unwatch(self)
        self.on_close = _ignore
        self._opened(server.max_frame, self._handshake.record_keys() if server.large_records else None)
        server.on_link(self)

    def _begin_handshake(self) -> None:
        self._handshake_queue, data, self._early = None, self._early, b""
        self.data_received(data)

    def _turned_away(self, reason: str) -> None:
        log.debug("turned %s away: %s", self._peer, reason)


@dataclass(eq=False)
class Server:
    """Hands each link whose dialler has proved its name to `on_link`, which sets its `on_frame` and `on_close`.

    Create it on the running loop. Closing it leaves the links that it has handed over open.
    """

    listener: socket.socket
    identity: Identity
    network: LinkNetwork
    target: str
    secret_for: SecretFor  # gives the secret of a name that may come in, or None
    on_link: Callable[[Link], None]
    admitting: Callable[[], bool] = lambda: True  # while false, connections are closed before any work is spent on them
    max_frame: int = MAX_FRAME_BYTES
    handshake_s: float = HANDSHAKE_S
    handshake_queue: HandshakeQueue | None = None
    large_records: bool = False
    on_other_release: Callable[[str], None] = lambda why: None

    def __post_init__(self) -> None:
        self._warned = False
        self.handshakes: dict[Link, int] = {}  # oldest first, with the tick at which each began
        self._tick_s = self.handshake_s / _HANDSHAKE_TICKS
        self._ticks = 0
        self._timer: asyncio.TimerHandle | None = None
        self._acceptor = Acceptor(
            self.listener, lambda: self.network.accept_link(_Accepted(self)), handshake_queue=self.handshake_queue
        )

    def watch(self, link: Link) -> None:
        """Closes the link unless its handshake ends in time."""
        if len(self.handshakes) >= MAX_HANDSHAKES:
            next(iter(self.handshakes)).close()
        self.handshakes[link] = self._ticks
        if self._timer is None:
            self._timer = asyncio.get_running_loop().call_later(self._tick_s, self._tick)

    def unwatch(self, link: Link) -> None:
        self.handshakes.pop(link, None)

    def warn_of_other_release(self, peer: object, error: VersionError) -> None:
        if not self._warned:  # only once, since the peer will keep dialling
            log.warning("turned %s away: it %s. Run one release on every host", peer, error)
        self._warned = True
        self.on_other_release(f"it runs another release of Ebbtide, which {error}. Run one release on every host")

    def close(self) -> None:
        self._acceptor.close()
        for link in list(self.handshakes):
            link.close()

    def _tick(self) -> None:
        # Ticks, not the clock: time for which this process was itself busy or frozen is not the dialler's fault.
        self._ticks += 1
        for link in [link for link, began in self.handshakes.items() if self._ticks - began > _HANDSHAKE_TICKS]:
            link.close()
        self._timer = asyncio.get_running_loop().call_later(self._tick_s, self._tick) if self.handshakes else None
