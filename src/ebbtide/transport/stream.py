"""One blocking connection of the bulk channel, which carries payloads: a header and a body, behind their sizes.

Within a host, a payload takes one system call at each end, however large it is. Between hosts, TLS covers only the
handshake, and payloads travel in the large records of `encryption.py`.
"""

import contextlib
import ctypes
import mmap
import os
import socket
import ssl
import struct
from collections.abc import Sequence

from ebbtide.base.memory import bytes_to_receive, in_groups
from ebbtide.transport.encryption import RECORD_BYTES, RECORD_SPACE, TAG_BYTES, Decrypter, Encrypter
from ebbtide.transport.framing import LENGTH
from ebbtide.transport.handshake import MAX_GREETING_BYTES, Answering, Dialling, RefusedError, only
from ebbtide.transport.identity import Identity, client_context, server_context, tls_name
from ebbtide.transport.sockets import plain_route

MAX_HEADER_BYTES = 1 << 26
MAX_BODY_BYTES = 1 << 36
ALIGNMENT = 64

_RECORD_BYTES = 256 << 10  # so that a record stays in the core's cache between the cipher and the socket
_SIZES = struct.Struct("<IQ")  # of a payload's header and body
_MAX_PARTS_A_CALL = os.sysconf("SC_IOV_MAX")


def framed(header: bytes, parts: Sequence[bytes | bytearray | memoryview]) -> list[memoryview]:
    """A payload as `Stream.write` takes it. The parts of its body are not copied."""
    views = [memoryview(part).cast("B") for part in parts if len(part)]
    size = sum(map(len, views))
    _check_sizes(len(header), size, ValueError)
    return [memoryview(_SIZES.pack(len(header), size) + header), *views]


class _Records:
    """Encrypts what one stream sends, and decrypts what it receives."""

    def __init__(self, connection: socket.socket, keys: tuple[bytes, bytes]) -> None:
        self._socket, self._encrypter, self._decrypter = connection, Encrypter(keys[0]), Decrypter(keys[1])
        self._space, self._plain = (memoryview(mmap.mmap(-1, RECORD_SPACE, mmap.MAP_PRIVATE)) for _ in range(2))
        self._unread = memoryview(b"")

    def write(self, views: list[memoryview]) -> None:
        for group in in_groups(views, _RECORD_BYTES):
            plain = group[0] if len(group) == 1 else memoryview(b"".join(group))
            self._socket.sendall(self._encrypter.wrap_into(plain, self._space))

    def read_into(self, view: memoryview) -> None:
        while view:
            if self._unread:
                count = min(len(view), len(self._unread))
                view[:count], self._unread = self._unread[:count], self._unread[count:]
            else:
                count = self._read_record(view)
            view = view[count:]

    def _read_record(self, view: memoryview) -> int:
        """Decrypts straight into the view if the record fits. Returns how much of the view that has filled."""
        _fill(self._socket, self._space[: LENGTH.size])
        size: int = LENGTH.unpack_from(self._space)[0] - TAG_BYTES
        if not 0 < size <= RECORD_BYTES:
            raise ConnectionError(f"a record claims to hold {size} bytes")
        _fill(self._socket, record := self._space[: size + TAG_BYTES])
        if size > len(view):
            self._unread = self._plain[:size]
        self._decrypter.unwrap_into(record, self._unread or view[:size])
        return 0 if self._unread else size


class Stream:
    """The dialling end first calls `introduce`, and the listening end `admit`. One thread uses it at a time."""

    def __init__(self, connection: socket.socket, crosses_machines: bool = False) -> None:
        self._socket = connection
        self.crosses_machines = crosses_machines  # a listener learns this from the dialler's hello
        self._records: _Records | None = None

    def introduce(self, identity: Identity, target: str, stall_s: float) -> None:
        """The dialler's side of the handshake. From now on, a call that makes no progress for `stall_s` fails."""
        self.limit_stalls(stall_s)
        route = plain_route(self._socket.getsockname(), self._socket.getpeername())
        if route is None:
            self._secure(client_context(identity.ca_pem), tls_name(identity.name))
        else:
            self._keep_in_cache()
        handshake = Dialling(identity, target, route, "bulk", not self.crosses_machines)
        self.greet(handshake.hello)
        self.greet(handshake.seal(self._read_greeting()))
        if route is None:
            self._read_greeting()  # the listener has read all that was sent inside TLS
            self._leave_tls(handshake.record_keys(), stall_s)

    def admit(self, identity: Identity, target: str, stall_s: float) -> None:
        """The listener's side of the handshake. Raises OSError unless the dialler holds the same identity."""
        self.limit_stalls(stall_s)
        route = plain_route(self._socket.getpeername(), self._socket.getsockname())
        if route is None:
            self._secure(server_context(identity), None)
        else:
            self._keep_in_cache()
        handshake = Answering(self._read_greeting(), only(identity), target, route)
        self.crosses_machines = not handshake.hello.machine_local
        self.greet(handshake.welcome)
        handshake.accept(self._read_greeting())
        if route is None:
            self.greet(b"")
            self._leave_tls(handshake.record_keys(), stall_s)

    def limit_stalls(self, seconds: float | None) -> None:
        # Python's own timeouts make a socket non-blocking, and it would then come back for the GIL at each bufferful.
        self._socket.settimeout(None)
        self._stall_s = seconds
        limit = struct.pack("ll", *divmod(int((seconds or 0) * 1e6), 1_000_000))
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, limit)
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, limit)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def _keep_in_cache(self) -> None:
        """Within a host, small buffers take a third less processor time than those that the kernel would grow."""
        for option in (socket.SO_SNDBUF, socket.SO_RCVBUF):
            self._socket.setsockopt(socket.SOL_SOCKET, option, _RECORD_BYTES)

    def _secure(self, context: ssl.SSLContext, server_name: str | None) -> None:
        self._socket.settimeout(self._stall_s)
        self._socket = context.wrap_socket(
            self._socket, server_side=server_name is None, server_hostname=server_name, do_handshake_on_connect=False
        )
        self._socket.do_handshake()

    def _leave_tls(self, keys: tuple[bytes, bytes], stall_s: float) -> None:
        self._socket = socket.socket(fileno=self._socket.detach())
        self._records = _Records(self._socket, keys)
        self.limit_stalls(stall_s)

    def greet(self, frame: bytes) -> None:
        self._socket.sendall(LENGTH.pack(len(frame)) + frame)

    def _read_greeting(self) -> bytes:
        (size,) = LENGTH.unpack(self._read(LENGTH.size))
        if size > MAX_GREETING_BYTES:
            raise RefusedError("not an Ebbtide greeting")
        return self._read(size)

    def write(self, views: list[memoryview]) -> None:
        if self._records:
            self._records.write(views)
            return
        done = 0
        while done < len(views):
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
        space = bytes_to_receive(header_size + body_size + ALIGNMENT)
        start = -(ctypes.addressof(ctypes.c_char.from_buffer(space)) + header_size) % ALIGNMENT
        payload = space[start : start + header_size + body_size]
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
        if self._records:
            self._records.read_into(view)
        else:
            _fill(self._socket, view)


def _fill(connection: socket.socket, view: memoryview) -> None:
    flags = 0 if isinstance(connection, ssl.SSLSocket) else socket.MSG_WAITALL
    while view:
        count = connection.recv_into(view, min(len(view), 1 << 30), flags)
        if not count:
            raise ConnectionError("closed by the other end")
        view = view[count:]


def _check_sizes(header: int, body: int, error: type[Exception]) -> None:
    if header > MAX_HEADER_BYTES or body > MAX_BODY_BYTES:
        raise error(f"a payload of {header} + {body} bytes is over the limit of {MAX_HEADER_BYTES} + {MAX_BODY_BYTES}")
