"""Paces a checkpoint's upload, so that the job's messages do not queue behind it.

TCP fills the queue before a slow link, and then every small message waits in that queue or is dropped. So an upload
stays below the link's rate. Nobody states that rate, so `UploadRate` finds it as delay-based congestion control does:
it speeds up until its own round trips show a queue, and then falls back. A fixed rate limit works only on the link that
it was chosen for (journal/slow-links.md).

`paced` hands the rate to the kernel. The S3 client does not expose its sockets, so they are found among the process's
descriptors. No byte passes through this module, and a connection that is found late has only gone unpaced for a moment.
"""

import contextlib
import math
import socket
import struct
import threading
import time
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass
from typing import Literal

from ebbtide.base.beat import until_beat
from ebbtide.transport.sockets import plain_route
from ebbtide.transport.uploads import find_connections

# How much of the network an upload may take.
#   minimal     blocks are moving between workers, and need the whole link
#   background  as much as it can take without making a queue
#   full        the job is waiting for this checkpoint
UploadPriority = Literal["minimal", "background", "full"]

# Bytes a second, for each connection.
FIRST_RATE = 2e6
LEAST_RATE = 5e5
LONGEST_UPLOAD_S = 60.0  # others may keep the link full for ever, and a preemption notice is only two minutes
QUEUE_S = 0.002  # a queue counts if every reading of a period shows this much; a briefer one is the job's own burst
RESENT_SHARE = 0.02  # a link that drops without queueing shows only in this
FALL = 0.65  # what the rate is multiplied by on meeting a queue
# The longer the rate has met no queue, the faster it rises. So it lingers under a known limit, yet finds a new one.
RISE = 0.0006
MOST_RISE = 0.15
USUAL_RATE = 5e6  # slower uploads rise by a larger share and faster ones by a smaller, so that they even out
KEPT_CALM = 0.25  # the share of that speed of rise that survives a fall, so that one hiccup delays little

LOOK_S = 0.05
LOOKS_A_PERIOD = 4
FIRST_LOOKS_S = 0.002, 0.004, 0.008, 0.016, 0.032  # while an upload opens its connections

_SO_MAX_PACING_RATE = 47
_UNLIMITED = (1 << 64) - 1
# Of Linux's tcp_info: snd_mss, rtt, bytes_acked, min_rtt, busy_time and bytes_retrans. Times are in microseconds.
_TCP_INFO = struct.Struct("=16xI48xI48xQ20xI16xQ32xQ")


@dataclass(frozen=True)
class Reading:
    """What one connection has done since the last look at it."""

    acked_bytes: int
    resent_bytes: int
    busy_s: float  # with anything to send
    delay_s: float  # its recent round trips, above its shortest
    segment_bytes: int


class UploadRate:
    """The rate limit for each connection of one worker's uploads. It has no I/O and no clock."""

    def __init__(self) -> None:
        self.priority: UploadPriority = "full"
        self._rate, self._least_rate = FIRST_RATE, LEAST_RATE
        self._calm = MOST_RISE / RISE  # counts periods without a queue
        self._just_fell = False

    @property
    def rate(self) -> float | None:
        """None for no limit."""
        return {"minimal": LEAST_RATE, "background": self._rate, "full": None}[self.priority]

    def begin(self, connection_bytes: float) -> None:
        """An upload starts, with about this much for each connection."""
        self._least_rate = max(connection_bytes / LONGEST_UPLOAD_S, LEAST_RATE)
        self._rate = max(self._rate, self._least_rate)

    def learn(self, readings: Sequence[Reading]) -> None:
        """Adjusts the rate after one period, of about a fifth of a second."""
        moving = [one for one in readings if one.acked_bytes and one.busy_s]
        if self.priority != "background" or not moving:
            return
        acked = sum(one.acked_bytes for one in moving)
        reached = acked / sum(one.busy_s for one in moving)
        # A receiver may hold its answer back until a second segment has come.
        queued = min(one.delay_s - one.segment_bytes / self._rate for one in moving) > QUEUE_S
        lossy = sum(one.resent_bytes for one in readings) > RESENT_SHARE * acked
        self._just_fell = (queued or lossy) and not self._just_fell  # the period after a fall shows the old queue
        if self._just_fell:
            self._rate = max(FALL * min(self._rate, reached), self._least_rate)
            self._calm *= KEPT_CALM
            return
        self._calm = min(self._calm + 1, MOST_RISE / RISE)
        if 2 * reached > self._rate:  # a limit that does not bind proves nothing
            self._rate += RISE * self._calm * math.sqrt(self._rate * USUAL_RATE)


@contextlib.contextmanager
def paced(ports: Collection[int], rate: UploadRate) -> Iterator[None]:
    """While the block runs, limits what this process sends to these ports of any other host."""
    pacer, over = _Pacer(ports, rate), threading.Event()
    pacer.find()
    thread = threading.Thread(target=pacer.run, args=(over,), name="pacer", daemon=True)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


class _Pacer:
    """Finds the connections to the store, measures them and limits them."""

    def __init__(self, ports: Collection[int], rate: UploadRate) -> None:
        self._ports, self._rate = ports, rate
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
                    over.wait(until_beat(time.monotonic(), LOOK_S))
                    readings += [connection.read() for connection in self._connections]
                    self._limit()
                self._rate.learn(readings)
                self.find()
        finally:
            for connection in self._connections:
                connection.limit(None)
                connection.socket.close()

    def find(self) -> None:
        for found in find_connections(self._ports, self._seen):
            with contextlib.ExitStack() as stack, contextlib.suppress(OSError):  # it has been reset meanwhile
                stack.enter_context(found)
                if plain_route(found.getsockname(), found.getpeername()) is None:
                    self._connections.append(_Connection(found))
                    stack.pop_all()
        self._limit()

    def _limit(self) -> None:
        for connection in self._connections:
            connection.limit(self._rate.rate)


class _Connection:
    """A duplicate of one of the S3 client's sockets."""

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
