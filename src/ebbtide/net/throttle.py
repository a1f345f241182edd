"""Holds connections that a library has opened to a `Pace`.

The S3 client keeps its sockets to itself, so they are found among the process's descriptors. The kernel does the
pacing, and no byte passes through here: a connection that is found late has only gone unpaced for a moment.
"""

import contextlib
import os
import socket
import struct
import threading
from collections.abc import Collection, Iterator

from ebbtide.net.pace import Pace, Reading
from ebbtide.net.sockets import plain_route

LOOK_S = 0.05
LOOKS_A_PERIOD = 4
FIRST_LOOKS_S = 0.002, 0.004, 0.008, 0.016, 0.032  # while an upload opens its connections

_SO_MAX_PACING_RATE = 47
_UNLIMITED = (1 << 64) - 1
# Of Linux's tcp_info: snd_mss, rtt, bytes_acked, min_rtt, busy_time and bytes_retrans. Times are in microseconds.
_TCP_INFO = struct.Struct("=16xI48xI48xQ20xI16xQ32xQ")


@contextlib.contextmanager
def throttled(ports: Collection[int], pace: Pace) -> Iterator[None]:
    """Meanwhile, paces what this process sends to these ports of any other host."""
    throttle, over = _Throttle(ports, pace), threading.Event()
    throttle.find()
    thread = threading.Thread(target=throttle.run, args=(over,), name="throttle", daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


class _Throttle:
    def __init__(self, ports: Collection[int], pace: Pace) -> None:
        self._ports, self._pace = ports, pace
        self._seen: set[str] = set()
        self._connections: list[_Connection] = []

    def run(self, over: threading.Event) -> None:
        try:
            for wait_s in FIRST_LOOKS_S:
                if not over.wait(wait_s):
                    self.find()
            while not over.is_set():
                readings = []
                for _ in range(LOOKS_A_PERIOD):
                    over.wait(LOOK_S)
                    readings += [connection.read() for connection in self._connections]
                    self._limit()
                self._pace.learn(readings)
                self.find()
        finally:
            for connection in self._connections:
                connection.limit(None)
                connection.socket.close()

    def find(self) -> None:
        for entry in os.listdir("/proc/self/fd"):
            with contextlib.suppress(OSError):  # closed meanwhile, or not connected yet
                name = os.readlink(f"/proc/self/fd/{entry}")
                if name.startswith("socket:") and name not in self._seen:
                    self._examine(os.dup(int(entry)), name)
        self._limit()

    def _examine(self, descriptor: int, name: str) -> None:
        """Works on a duplicate, since the owner may close its own at any moment and the number be used again."""
        with contextlib.ExitStack() as stack:
            stack.callback(os.close, descriptor)
            if os.readlink(f"/proc/self/fd/{descriptor}") != name:
                return
            # Said to be non-blocking, so that Python leaves the owner's flags alone whatever its default timeout is.
            found = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK, fileno=descriptor)
            stack.pop_all()
            stack.enter_context(found)
            if found.proto == socket.IPPROTO_TCP:
                peer = found.getpeername()
                if peer[1] in self._ports and plain_route(found.getsockname(), peer) is None:
                    self._connections.append(_Connection(found))
                    stack.pop_all()
            self._seen.add(name)

    def _limit(self) -> None:
        for connection in self._connections:
            connection.limit(self._pace.rate)


class _Connection:
    def __init__(self, found: socket.socket) -> None:
        self.socket = found
        self._totals = 0, 0, 0
        self.read()

    def limit(self, rate: float | None) -> None:
        value = _UNLIMITED if rate is None else int(rate)
        self.socket.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, struct.pack("=Q", value))

    def read(self) -> Reading:
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        segment, rtt, acked, least_rtt, busy, resent = _TCP_INFO.unpack(info)
        before, self._totals = self._totals, (acked, resent, busy)
        return Reading(
            acked - before[0], resent - before[1], (busy - before[2]) / 1e6, (rtt - least_rtt) / 1e6, segment
        )
