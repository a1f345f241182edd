"""Watches a machine's TCP connections, for those that a slow link holds up. See journal/leaving-slow-links.md.

The kernel lists all of them to any user, through sock_diag(7), so ranks need not measure anything themselves.
"""

import socket
import struct
from collections import Counter, deque
from collections.abc import Iterator, Mapping
from contextlib import suppress
from typing import NamedTuple

SLOW_BYTES_PER_S = 6e6  # half of 100 Mbit/s
BACKLOG_BYTES = 32 << 10  # with less to send, a connection waits for answers rather than for the link
READINGS, STUCK_READINGS = 8, 3  # a peer counts once it has been stuck in three of the last eight

_NETLINK_SOCK_DIAG, _BY_FAMILY, _DUMP, _ESTABLISHED, _INFO = 4, 20, 0x301, 1 << 1, 2
_REQUEST = struct.Struct("=IHHII BBBxI48x")  # nlmsghdr, and inet_diag_req_v2
_HEAD = struct.Struct("=IH10x")  # of nlmsghdr: its length and type
_SOCKET = struct.Struct("=8x16s16s4xQ8xI8x")  # of inet_diag_msg: both addresses, the cookie and wqueue
_ATTRIBUTE = struct.Struct("=HH")
_TCP_INFO = struct.Struct("=112xQQQ32xQQ")  # max_pacing_rate, bytes_acked, bytes_received, busy_time, rwnd_limited
_UNPACED = (1 << 64) - 1


class Connection(NamedTuple):
    """The counts are running totals."""

    peer: str
    backlog_bytes: int
    sent_bytes: int
    received_bytes: int
    sending_s: float  # for which it had something to send, and the receiver had room for that


class Traffic:
    """Call `add` about once a second. It has no I/O and no clock."""

    def __init__(self) -> None:
        self._last: Mapping[int, Connection] = {}
        self._readings = deque[tuple[float, int, set[str]]](maxlen=READINGS)  # when, the bytes moved, the stuck peers

    @property
    def stuck_peers(self) -> list[str]:
        """The addresses to which this machine has lately had much to send, and has sent it slowly."""
        counts = Counter(peer for _, _, stuck in self._readings for peer in stuck)
        return sorted(peer for peer, count in counts.items() if count >= STUCK_READINGS)

    @property
    def is_light(self) -> bool:
        """Whether the machine moves so little in all that a sound link could not be full."""
        first, *later = self._readings or [(0.0, 0, set())]
        return bool(later) and sum(moved for _, moved, _ in later) < SLOW_BYTES_PER_S * (later[-1][0] - first[0])

    def add(self, now: float, connections: Mapping[int, Connection]) -> None:
        moved, sent, sending_s, backlogged = 0, Counter[str](), dict[str, float](), set[str]()
        for cookie, one in connections.items():
            before = self._last.get(cookie) or Connection(one.peer, 0, 0, 0, 0.0)
            moved += one.sent_bytes + one.received_bytes - before.sent_bytes - before.received_bytes
            sent[one.peer] += one.sent_bytes - before.sent_bytes
            if one.backlog_bytes >= BACKLOG_BYTES:
                backlogged.add(one.peer)
                sending_s[one.peer] = max(sending_s.get(one.peer, 0.0), one.sending_s - before.sending_s)
        stuck = {peer for peer in backlogged if 0 < sent[peer] < SLOW_BYTES_PER_S * sending_s[peer]}
        self._last = connections
        self._readings.append((now, moved, stuck))


def read_connections() -> dict[int, Connection]:
    """Those to other hosts, by the kernel's cookie. A kernel or a sandbox without sock_diag shows none."""
    found = {}
    with suppress(OSError, struct.error):
        for family, length in (socket.AF_INET, 4), (socket.AF_INET6, 16):
            for message in _dump(family):
                own, peer, cookie, backlog = _SOCKET.unpack_from(message)
                if own != peer:
                    pacing, sent, received, busy_us, refused_us = _TCP_INFO.unpack_from(_info(message[_SOCKET.size :]))
                    host, sending_s = socket.inet_ntop(family, peer[:length]), (busy_us - refused_us) / 1e6
                    # An upload to the store is slow on purpose; see pacing.py.
                    found[cookie] = Connection(host, backlog * (pacing == _UNPACED), sent, received, sending_s)
    return found


def _dump(family: int) -> Iterator[memoryview]:
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, _NETLINK_SOCK_DIAG) as kernel:
        wanted = family, socket.IPPROTO_TCP, 1 << (_INFO - 1), _ESTABLISHED
        kernel.send(_REQUEST.pack(_REQUEST.size, _BY_FAMILY, _DUMP, 0, 0, *wanted))
        while rest := memoryview(kernel.recv(1 << 16)):
            while rest:
                length, kind = _HEAD.unpack_from(rest)
                if kind != _BY_FAMILY:  # the end, or an error
                    return
                yield rest[_HEAD.size : length]
                rest = rest[_aligned(length) :]


def _info(attributes: memoryview) -> memoryview:
    length, kind = _ATTRIBUTE.unpack_from(attributes)
    return attributes[_ATTRIBUTE.size : length] if kind == _INFO else _info(attributes[_aligned(length) :])


def _aligned(length: int) -> int:
    return -(-length // 4) * 4
