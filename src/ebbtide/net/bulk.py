"""Large parcels on blocking sockets, in threads, so that they flow while user code computes.

A thread that wants the GIL back from a busy solver waits a whole switch interval for it. So a plain parcel is one
system call at each end, however large. Under TLS, Python moves 16 KiB a call, so the interval is shortened while such a
parcel moves. Connections authenticate as links do, among the holders of one identity.
"""

import contextlib
import logging
import os
import queue
import socket
import ssl
import struct
import sys
import threading
from collections.abc import Callable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from ebbtide.net import cable
from ebbtide.net.framing import LENGTH
from ebbtide.net.handshake import MAX_GREETING_BYTES, Answering, Dialling, RefusedError, only
from ebbtide.net.identity import Identity, client_context, server_context, tls_name
from ebbtide.net.sockets import listen, plain_route, split_address

STALL_S = 30.0
MAX_HEADER_BYTES = 1 << 26
MAX_BODY_BYTES = 1 << 36
MAX_HANDSHAKES = 256  # under way at one listener; beyond that the oldest is dropped
ALIGNMENT = 64
TLS_SWITCH_INTERVAL_S = 1e-5

_SIZES = struct.Struct("<IQ")  # of a parcel's header and body
_MAX_PARTS_A_CALL = os.sysconf("SC_IOV_MAX")

Part = bytes | bytearray | memoryview
Allocate = Callable[[int], NDArray[np.uint8]]

log = logging.getLogger(__name__)


def fresh_bytes(size: int) -> NDArray[np.uint8]:
    """NumPy spends no time zeroing them, and asks for huge pages, which are several times cheaper to fill."""
    return np.empty(size, np.uint8)


class BulkListener:
    """Calls `on_parcel(header, body)` in the connection's thread. The body is writable, aligned and the callee's."""

    def __init__(
        self,
        host: str,
        identity: Identity,
        target: str,
        on_parcel: Callable[[bytes, memoryview], None],
        allocate: Allocate = fresh_bytes,
    ) -> None:
        self._allocate = allocate
        self._identity, self._target, self._on_parcel = identity, target, on_parcel
        self._listener = listen(host)
        self.port: int = self._listener.getsockname()[1]
        self._lock = threading.Lock()
        self._strangers: dict[_Stream, None] = {}  # oldest first
        self._admitted: set[_Stream] = set()
        self._closed = threading.Event()
        threading.Thread(target=self._accept, name="bulk-listener", daemon=True).start()

    def close(self) -> None:
        self._closed.set()
        with contextlib.suppress(OSError):
            self._listener.shutdown(socket.SHUT_RDWR)
        with self._lock:
            for stream in [*self._strangers, *self._admitted]:
                stream.interrupt()

    def _accept(self) -> None:
        with self._listener:
            while not self._closed.is_set():
                try:
                    stream = _Stream(self._listener.accept()[0])
                except OSError:  # closed, or out of descriptors for now
                    self._closed.wait(0.1)
                    continue
                with self._lock:
                    if len(self._strangers) >= MAX_HANDSHAKES:
                        oldest = next(iter(self._strangers))
                        del self._strangers[oldest]
                        oldest.interrupt()
                    self._strangers[stream] = None
                threading.Thread(target=self._serve, args=(stream,), name="bulk-in", daemon=True).start()

    def _serve(self, stream: "_Stream") -> None:
        try:
            machine_local = self._admit(stream)
            while True:
                header, body = stream.read_parcel(self._allocate)
                cable.wait(machine_local)
                if self._closed.is_set():
                    return
                self._on_parcel(header, body)
                del body  # the callee alone decides how long it lives
        except OSError as error:  # it is the sender that reports a broken connection
            log.debug("bulk connection ended: %s", error)
        finally:
            with self._lock:
                self._strangers.pop(stream, None)
                self._admitted.discard(stream)
            stream.close()

    def _admit(self, stream: "_Stream") -> bool:
        stream.limit_stalls(STALL_S)
        route = plain_route(stream.socket.getpeername(), stream.socket.getsockname())
        if route is None:
            stream.secure(server_context(self._identity), None)
        handshake = Answering(stream.read_greeting(), only(self._identity), self._target, route)
        cable.wait(handshake.hello.machine_local)
        stream.greet(handshake.welcome)
        handshake.accept(stream.read_greeting())
        stream.limit_stalls(None)  # an idle sender is no fault
        with self._lock:
            self._strangers.pop(stream, None)
            self._admitted.add(stream)
        return handshake.hello.machine_local


class BulkSender:
    """Connects at once, and sends parcels in order. `on_error` is called at most once, in the sender's thread."""

    def __init__(
        self,
        address: str,
        identity: Identity,
        target: str,
        on_error: Callable[[str], None],
        machine_local: bool = False,
        stall_s: float = STALL_S,
    ) -> None:
        self._address, self._identity, self._target, self._on_error = split_address(address), identity, target, on_error
        self._machine_local, self._stall_s = machine_local, stall_s
        self._parcels: queue.SimpleQueue[list[memoryview] | None] = queue.SimpleQueue()
        self._closed = False
        threading.Thread(target=self._run, name="bulk-out", daemon=True).start()

    def send(self, header: bytes, parts: Sequence[Part]) -> None:
        """Queues the parts, uncopied: they must not change until the receiver has them."""
        views = [memoryview(part).cast("B") for part in parts if len(part)]
        size = sum(map(len, views))
        _check_sizes(len(header), size, ValueError)
        if not self._closed:
            self._parcels.put([memoryview(_SIZES.pack(len(header), size) + header), *views])

    def close(self) -> None:
        """Parcels already queued are still sent, but a failure is no longer reported."""
        self._closed = True
        self._parcels.put(None)

    def _run(self) -> None:
        try:
            cable.wait(self._machine_local)
            with contextlib.closing(_Stream(socket.create_connection(self._address, self._stall_s))) as stream:
                self._introduce(stream)
                while (views := self._parcels.get()) is not None:
                    cable.wait(self._machine_local)
                    with stream.moving():
                        stream.write(views)
                    del views
        except OSError as error:
            stalled = isinstance(error, BlockingIOError | TimeoutError)
            was_closed, self._closed = self._closed, True
            self._parcels = queue.SimpleQueue()
            if not was_closed:
                self._on_error(f"no progress for {self._stall_s:g} s" if stalled else str(error))

    def _introduce(self, stream: "_Stream") -> None:
        stream.limit_stalls(self._stall_s)
        route = plain_route(stream.socket.getsockname(), stream.socket.getpeername())
        if route is None:
            stream.secure(client_context(self._identity.ca_pem), tls_name(self._identity.name))
        handshake = Dialling(self._identity, self._target, route, "bulk", self._machine_local)
        stream.greet(handshake.hello)
        stream.greet(handshake.seal(stream.read_greeting()))


class _Haste:
    """Shortens the interpreter's switch interval while any thread is inside."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._threads = 0

    @contextlib.contextmanager
    def __call__(self) -> Iterator[None]:
        with self._lock:
            self._threads += 1
            if self._threads == 1:
                self._usual_s = sys.getswitchinterval()
                sys.setswitchinterval(TLS_SWITCH_INTERVAL_S)
        try:
            yield
        finally:
            with self._lock:
                self._threads -= 1
                if self._threads == 0:
                    sys.setswitchinterval(self._usual_s)


_haste = _Haste()


class _Stream:
    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        self.moving: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext

    def limit_stalls(self, seconds: float | None) -> None:
        if isinstance(self.socket, ssl.SSLSocket):
            self.socket.settimeout(seconds)
            return
        # Python's own timeouts make a socket non-blocking, and it would then come back for the GIL at each bufferful.
        self.socket.settimeout(None)
        self._stall_s = seconds
        limit = struct.pack("ll", *divmod(int((seconds or 0) * 1e6), 1_000_000))
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, limit)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, limit)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def secure(self, context: ssl.SSLContext, server_name: str | None) -> None:
        self.socket.settimeout(self._stall_s)
        self.socket = context.wrap_socket(
            self.socket, server_side=server_name is None, server_hostname=server_name, do_handshake_on_connect=False
        )
        self.moving = _haste
        self.socket.do_handshake()

    def greet(self, frame: bytes) -> None:
        self.socket.sendall(LENGTH.pack(len(frame)) + frame)

    def read_greeting(self) -> bytes:
        (size,) = LENGTH.unpack(self._read(LENGTH.size))
        if size > MAX_GREETING_BYTES:
            raise RefusedError("not an Ebbtide greeting")
        return self._read(size)

    def write(self, views: list[memoryview]) -> None:
        done = 0
        while done < len(views):
            if isinstance(self.socket, ssl.SSLSocket):
                sent = self.socket.send(views[done])
            else:
                sent = self.socket.sendmsg(views[done : done + _MAX_PARTS_A_CALL])
            while done < len(views) and sent >= len(views[done]):
                sent -= len(views[done])
                done += 1
            if sent:
                views[done] = views[done][sent:]

    def read_parcel(self, allocate: Allocate) -> tuple[bytes, memoryview]:
        header_size, body_size = _SIZES.unpack(self._read(_SIZES.size))
        _check_sizes(header_size, body_size, ConnectionError)
        # One buffer and one read for both, placed so that the body is aligned.
        space = allocate(header_size + body_size + ALIGNMENT)
        start = -(space.__array_interface__["data"][0] + header_size) % ALIGNMENT
        parcel = space.data[start : start + header_size + body_size]
        with self.moving():
            self._fill(parcel)
        return bytes(parcel[:header_size]), parcel[header_size:]

    def interrupt(self) -> None:
        """Wakes the thread that is blocked on this stream."""
        with contextlib.suppress(OSError):
            socket.socket.shutdown(self.socket, socket.SHUT_RDWR)

    def close(self) -> None:
        self.socket.close()

    def _read(self, size: int) -> bytes:
        data = bytearray(size)
        self._fill(memoryview(data))
        return bytes(data)

    def _fill(self, view: memoryview) -> None:
        flags = 0 if isinstance(self.socket, ssl.SSLSocket) else socket.MSG_WAITALL
        while view:
            count = self.socket.recv_into(view, min(len(view), 1 << 30), flags)
            if not count:
                raise ConnectionError("closed by the other end")
            view = view[count:]


def _check_sizes(header: int, body: int, error: type[Exception]) -> None:
    if header > MAX_HEADER_BYTES or body > MAX_BODY_BYTES:
        raise error(f"a parcel of {header} + {body} bytes is over the limit of {MAX_HEADER_BYTES} + {MAX_BODY_BYTES}")
