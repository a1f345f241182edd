"""Uploads that keep out of the way of messages."""

import fcntl
import os
import socket
import struct
import time

import pytest

from ebbtide.transport import pacing
from ebbtide.transport.pacing import Reading, UploadRate, paced

PERIOD_S = 0.2
SO_MAX_PACING_RATE = 47


def in_background():
    one = UploadRate()
    one.priority = "background"
    return one


def share_link(rates, link_rate, periods, most_queue_s=0.05):
    """Each period's share of the link that was used, and its queue. What the queue cannot hold is sent again."""
    queue_s, course = 0.0, []
    for _ in range(periods):
        offered = sum(one.rate for one in rates) / link_rate
        before, queue_s = queue_s, min(max(queue_s + (offered - 1) * PERIOD_S, 0.0), most_queue_s)
        for one in rates:
            acked = int(one.rate * PERIOD_S / max(offered, 1))
            resent = int(one.rate * PERIOD_S) - acked if queue_s == most_queue_s else 0
            one.learn([Reading(acked, resent, PERIOD_S, (before + 3 * queue_s) / 4, 1448)])
        course.append((min(offered, 1), queue_s))
    return course


@pytest.mark.parametrize("link_rate", [25e6, 125e6, 4e8])
@pytest.mark.parametrize("uploads", [1, 16])
@pytest.mark.parametrize("most_queue_s", [0.0, 0.05])
def test_uploads_find_most_of_any_link_and_seldom_fill_it(link_rate, uploads, most_queue_s):
    course = share_link([in_background() for _ in range(uploads)], link_rate, 1000, most_queue_s)[100:]
    assert sum(used for used, _ in course) > 0.7 * len(course)
    assert sum(used == 1 for used, _ in course) < 0.15 * len(course)


def test_uploads_that_share_a_link_even_out():
    early, late = in_background(), in_background()
    share_link([early], 50e6, 100)
    share_link([early, late], 50e6, 400)
    assert early.rate < 1.3 * late.rate


def test_a_burst_of_messages_does_not_slow_an_upload():
    one = in_background()
    one.learn([Reading(100_000, 0, 0.05, delay_s, 1448) for delay_s in (0.0, 0.03, 0.01, 0.0)])
    assert one.rate > pacing.FIRST_RATE


def test_an_upload_soon_recovers_from_one_hiccup():
    one = in_background()
    one.learn([Reading(400_000, 0, PERIOD_S, 0.04, 1448)])
    assert one.rate < pacing.FIRST_RATE
    share_link([one], 1e9, 15)
    assert one.rate > pacing.FIRST_RATE


@pytest.mark.parametrize("size", [1 << 20, 1 << 27])
def test_an_upload_is_allowed_to_end_in_a_minute_however_long_others_fill_the_link(size):
    one = in_background()
    one.begin(size)
    for _ in range(200):
        one.learn([Reading(1000, 0, PERIOD_S, 0.5, 1448)])
        assert one.rate >= max(pacing.LEAST_RATE, size / 60)


def test_a_slow_store_does_not_let_the_rate_run_away():
    one = in_background()
    for _ in range(200):
        one.learn([Reading(int(5e6 * PERIOD_S), 0, PERIOD_S, 0.0, 1448)])
    assert one.rate < 12e6


def test_the_queue_of_a_move_teaches_an_upload_at_minimal_priority_nothing():
    one = in_background()
    one.priority = "minimal"
    one.learn([Reading(1000, 0, PERIOD_S, 0.5, 1448)])
    assert one.rate == pacing.LEAST_RATE
    one.priority = "background"
    assert one.rate == pacing.FIRST_RATE


def limit_of(connection):
    (rate,) = struct.unpack("=q", connection.getsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 8))
    return None if rate == -1 else rate


def eventually(condition):
    deadline = time.monotonic() + 20
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


def test_only_connections_to_a_store_on_another_host_are_paced_and_only_meanwhile():
    def dial(listener, source):
        return socket.create_connection(listener.getsockname(), source_address=(source, 0))

    one = in_background()
    with (
        socket.create_server(("127.0.0.1", 0)) as store,
        socket.create_server(("127.0.0.1", 0)) as peer,
        dial(store, "127.0.0.2") as early,
        dial(store, "127.0.0.1") as local,
        dial(peer, "127.0.0.2") as link,
    ):
        descriptors = set(os.listdir("/proc/self/fd"))
        with paced({store.getsockname()[1]}, one):
            assert limit_of(early) == pacing.FIRST_RATE
            with dial(store, "127.0.0.2") as late:
                one.priority = "minimal"
                eventually(lambda: limit_of(early) == limit_of(late) == pacing.LEAST_RATE)
            assert limit_of(local) is None and limit_of(link) is None
        assert limit_of(early) is None
        assert not any(fcntl.fcntl(other, fcntl.F_GETFL) & os.O_NONBLOCK for other in (early, link))
        assert len(os.listdir("/proc/self/fd")) <= len(descriptors)


def test_the_kernels_counts_raise_the_rate_of_a_busy_connection():
    one = in_background()
    with socket.create_server(("127.0.0.1", 0)) as store:
        sender = socket.create_connection(store.getsockname(), source_address=("127.0.0.2", 0))
        with sender, store.accept()[0] as receiver, paced({store.getsockname()[1]}, one):
            sender.setblocking(False)

            def has_risen():
                for _ in range(8):
                    receiver.recv(sender.send(bytes(1 << 14)), socket.MSG_WAITALL)
                return one.rate > pacing.FIRST_RATE

            eventually(has_risen)
