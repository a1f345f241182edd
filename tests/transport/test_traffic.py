"""Connections that a slow link holds up are told from those that are quiet, quick, or not being read."""

import contextlib
import socket
import struct

import pytest

from ebbtide.transport.traffic import BACKLOG_BYTES, Connection, Traffic, read_connections


@pytest.mark.parametrize(
    ("backlog", "bytes_per_s", "sending_share", "readings", "is_stuck", "is_light"),
    [
        (1 << 20, 1.2e6, 1.0, 4, True, True),
        (1 << 20, 1.2e6, 1.0, 2, False, True),  # a passing loss
        (1 << 20, 1.2e6, 0.01, 8, False, True),  # the receiver is slow to read
        (100, 1e5, 1.0, 8, False, True),  # small messages, one at a time
        (1 << 20, 1e8, 1.0, 8, False, False),
    ],
)
def test_a_peer_is_stuck_if_a_backlog_leaves_slowly(backlog, bytes_per_s, sending_share, readings, is_stuck, is_light):
    traffic = Traffic()
    for second in range(1, readings + 1):
        traffic.add(second, {7: Connection("peer", backlog, int(second * bytes_per_s), 0, second * sending_share)})
    assert (traffic.stuck_peers, traffic.is_light) == (["peer"] * is_stuck, is_light)


@pytest.mark.parametrize("is_paced", [False, True])
def test_the_kernel_shows_a_connections_backlog_and_counts_unless_it_is_paced(is_paced):
    with socket.create_server(("127.0.0.9", 0)) as listener:
        sender = socket.create_connection(listener.getsockname(), source_address=("127.0.0.8", 0))
        with sender, listener.accept()[0] as receiver:
            receiver.sendall(bytes(1000))
            sender.recv(1000, socket.MSG_WAITALL)
            if is_paced:
                sender.setsockopt(socket.SOL_SOCKET, 47, struct.pack("=Q", 1 << 30))  # SO_MAX_PACING_RATE
            sender.setblocking(False)
            with contextlib.suppress(BlockingIOError):
                while True:
                    sender.send(bytes(1 << 16))
            (cookie,) = struct.unpack("=Q", sender.getsockopt(socket.SOL_SOCKET, 57, 8))  # SO_COOKIE
            seen = read_connections()[cookie]
    assert (seen.peer, seen.received_bytes, seen.backlog_bytes >= BACKLOG_BYTES) == ("127.0.0.9", 1000, not is_paced)
