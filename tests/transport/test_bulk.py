"""The bulk channel for large payloads, and whom it refuses."""

import os
import queue
import socket
import threading

import numpy as np
import pytest

from ebbtide.transport import bulk, sockets

WAIT_S = 30


@pytest.fixture
def ends(host, authority, network):
    """Gives a function that makes senders, the payloads that arrive and the senders' errors."""
    identity = authority.issue("job-1")
    payloads, errors, senders = queue.Queue(), queue.Queue(), []
    listener = bulk.BulkListener(host, identity, network, "task 1", lambda *payload: payloads.put(payload))

    def sender(identity=identity, target="task 1", port=listener.port, **options):
        senders.append(bulk.BulkSender(f"{host}:{port}", identity, network, target, errors.put, **options))
        return senders[-1]

    sender.listener = listener
    yield sender, payloads, errors
    for end in [listener, *senders]:
        end.close()


def test_payloads_arrive_in_order_aligned_and_writable_even_after_a_close(ends):
    connect, payloads, errors = ends
    grid = np.random.default_rng(1).random((1500, 1500))
    sent = [(b"grid", [b"abc", grid.data, b""]), (b"", []), (b"odd" * 7, [os.urandom(5) for _ in range(3000)])]
    sender = connect()
    for header, parts in sent:
        sender.send(header, parts)
    sender.close()
    for header, parts in sent:
        got_header, body = payloads.get(timeout=WAIT_S)
        assert (got_header, body.readonly) == (header, False)
        assert bytes(body) == b"".join(parts)
        assert not parts or np.frombuffer(body, np.uint8).ctypes.data % 64 == 0
    assert errors.empty()


def test_another_job_or_target_is_refused(ends, authority):
    connect, payloads, errors = ends
    for sender in (connect(identity=authority.issue("job-2")), connect(target="task 2")):
        sender.send(b"h", [b"x"])
        assert errors.get(timeout=WAIT_S)
    assert payloads.empty()


def test_a_receiver_that_never_answers_or_stops_reading_is_reported(ends, host, authority, network):
    connect, _, errors = ends
    with sockets.listen(host) as frozen:
        connect(port=frozen.getsockname()[1], stall_s=0.3)
        assert errors.get(timeout=WAIT_S) == "no progress for 0.3 s"

    release = threading.Event()
    stuck = bulk.BulkListener(host, authority.issue("job-1"), network, "task 1", lambda *_: release.wait())
    sender = connect(port=stuck.port, stall_s=1)
    sender.send(b"first", [])
    sender.send(b"second", [bytes(64 << 20)])
    assert errors.get(timeout=WAIT_S) == "no progress for 1 s"
    release.set()
    stuck.close()


def test_silent_strangers_do_not_keep_a_sender_out(ends, host, monkeypatch):
    connect, payloads, _ = ends
    monkeypatch.setattr(bulk, "MAX_HANDSHAKES", 2)
    strangers = [socket.create_connection((host, connect.listener.port), WAIT_S) for _ in range(4)]
    connect().send(b"h", [b"x"])
    assert payloads.get(timeout=WAIT_S)[0] == b"h"
    for stranger in strangers:
        stranger.close()


@pytest.mark.parametrize("network", ["simulated"], indirect=True)
def test_a_cut_cable_holds_payloads_except_within_the_machine(ends, network):
    connect, payloads, errors = ends
    network.cut(True)
    connect().send(b"far", [b"x"])
    connect(machine_local=True).send(b"near", [b"x"])
    assert payloads.get(timeout=WAIT_S)[0] == b"near"
    with pytest.raises(queue.Empty):
        payloads.get(timeout=0.2)
    network.cut(False)
    assert payloads.get(timeout=WAIT_S)[0] == b"far"
    assert errors.empty()
