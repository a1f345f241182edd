"""One blocking connection of the bulk channel, which carries payloads: a header and a body, behind their sizes.

A thread that wants the GIL back from a busy solver waits a whole switch interval for it. So an unencrypted payload
takes one system call at each end, however large it is. Under TLS, Python moves 16 KiB in each call, so the switch
interval is shortened while a payload moves.
"""

import contextlib
import ctypes
import os
import socket
import ssl
import struct
import sys
import threading
from collections.abc import Callable, Iterator, Sequence

from ebbtide.base.memory import fresh_bytes
from ebbtide.transport.framing import LENGTH
from ebbtide.transport.handshake import MAX_GREETING_BYTES, Answering, Dialling, RefusedError, only
from ebbtide.transport.identity import Identity, client_context, server_context, tls_name
from ebbtide.transport.sockets import plain_route

MAX_HEADER_BYTES = 1 << 26
MAX_BODY_BYTES = 1 << 36
ALIGNMENT = 64
TLS_SWITCH_INTERVAL_S = 1e-5

_SIZES = struct.Struct("<IQ")  # of a payload's header and body
_MAX_PARTS_A_CALL = os.sysconf("SC_IOV_MAX")


def framed(header: bytes, parts: Sequence[bytes | bytearray | memoryview]) -> list[memoryview]:
    """A payload as `Stream.write` takes it. The parts of its body are not copied."""
    views = [memoryview(part).cast("B") for part in parts if len(part)]
    size = sum(map(len, views))
    _check_sizes(len(header), size, ValueError)
    return [memoryview(_SIZES.pack(len(header), size) + header), *views]


class _ShortSwitchInterval:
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


_short_switch_interval = _ShortSwitchInterval()


class Stream:
    """The dialling end calls `introduce` and then `write`. The listening end calls `admit` and then `read_payload`."""

    def __init__(self, connection: socket.socket, crosses_machines: bool = False) -> None:
        self._socket = connection
        self.crosses_machines = crosses_machines  # a listener learns this from the dialler's hello
        self._moving: Callable[[], contextlib.AbstractContextManager[None]] = contextlib.nullcontext

    def introduce(self, identity: Identity, target: str, stall_s: float) -> None:
        """The dialler's side of the handshake. From now on, a call that makes no progress for `stall_s` fails."""
        self.limit_stalls(stall_s)
        route = plain_route(self._socket.getsockname(), self._socket.getpeername())
        if route is None:
            self._secure(client_context(identity.ca_pem), tls_name(identity.name))
        handshake = Dialling(identity, target, route, "bulk", not self.crosses_machines)
        self.greet(handshake.hello)
        self.greet(handshake.seal(self._read_greeting()))

    def admit(self, identity: Identity, target: str, stall_s: float) -> None:
        """The listener's side of the handshake. Raises OSError unless the dialler holds the same identity."""
        self.limit_stalls(stall_s)
        route = plain_route(self._socket.getpeername(), self._socket.getsockname())
        if route is None:
            self._secure(server_context(identity), None)
        handshake = Answering(self._read_greeting(), only(identity), target, route)
        self.crosses_machines = not handshake.hello.machine_local
        self.greet(handshake.welcome)
        handshake.accept(self._read_greeting())

    def limit_stalls(self, seconds: float | None) -> None:
        if isinstance(self._socket, ssl.SSLSocket):
            self._socket.settimeout(seconds)
            return
        # Python's own timeouts make a socket non-blocking, and it would then come back for the GIL at each bufferful.
        self._socket.settimeout(None)
        self._stall_s = seconds
        limit = struct.pack("ll", *divmod(int((seconds or 0) * 1e6), 1_000_000))
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, limit)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, limit)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def _secure(self, context: ssl.SSLContext, server_name: str | None) -> None:
        self._socket.settimeout(self._stall_s)
        self._socket = context.wrap_socket(
            self._socket, server_side=server_name is None, server_hostname=server_name, do_handshake_on_connect=False
        )
        self._moving = _short_switch_interval
        self._socket.do_handshake()

    def greet(self, frame: bytes) -> None:
        self._socket.sendall(LENGTH.pack(len(frame)) + frame)

    def _read_greeting(self) -> bytes:
        (size,) = LENGTH.unpack(self._read(LENGTH.size))
        if size > MAX_GREETING_BYTES:
            raise RefusedError("not an Ebbtide greeting")
        return self._read(size)

    def write(self, views: list[memoryview]) -> None:
        done = 0
        with self._moving():
            while done < len(views):
                if isinstance(self._socket, ssl.SSLSocket):
                    sent = self._socket.send(views[done])
                else:
                    sent = self._socket.sendmsg(views[done : done + _MAX_PARTS_A_CALL])
                while done < len(views) and sent >= len(views[done]):
                    sent -= len(views[done])
                    done += 1
                if sent:
                    views[done] = views[done][sent:]

    def read_payload(self) -> tuple[bytes, memoryview]:
        header_size, body_size = _SIZES.unpack(self._read(_SIZES.size))
        _check_sizes(header_size, body_size, ConnectionError)
        # One buffer and one read for both, placed so that the body is aligned.
        space = fresh_bytes(header_size + body_size + ALIGNMENT)
        start = -(ctypes.addressof(ctypes.c_char.from_buffer(space)) + header_size) % ALIGNMENT
        payload = space[start : start + header_size + body_size]
        with self._moving():
            self.read_into(payload)
        return bytes(payload[:header_size]), payload[header_size:]

    def interrupt(self) -> None:
        """Wakes the thread that is blocked on this stream."""
        with contextlib.suppress(OSError):
            socket.socket.shutdown(self._socket, socket.SHUT_RDWR)

    def close(self) -> None:
        self._socket.close()

    def _read(self, size: int) -> bytes:
        data = bytearray(size)
        self.read_into(memoryview(data))
        return bytes(data)

    def read_into(self, view: memoryview) -> None:
        flags = 0 if isinstance(self._socket, ssl.SSLSocket) else socket.MSG_WAITALL
        while view:
            count = self._socket.recv_into(view, min(len(view), 1 << 30), flags)
            if not count:
                raise ConnectionError("closed by the other end")
            view = view[count:]


def _check_sizes(header: int, body: int, error: type[Exception]) -> None:
    if header > MAX_HEADER_BYTES or body > MAX_BODY_BYTES:
        raise error(f"a payload of {header} + {body} bytes is over the limit of {MAX_HEADER_BYTES} + {MAX_BODY_BYTES}")
