"""A worker that goes to sleep misses no message in a ring, whichever side acts first.

The simulation cannot show this, since the coordinator's next probe wakes a worker that has missed one.
"""

from types import SimpleNamespace

import pytest

from ebbtide.protocol import peer
from ebbtide.runtime.worker import shared_memory

WRITER, READER = 0, 1
MESSAGES = peer.BlockMessages(0, 0, [])


@pytest.fixture
def pair(monkeypatch):
    """A writer and a reader that share a ring, and the list of what the writer sends on their link from then on."""
    monkeypatch.setattr(shared_memory, "WORTH_A_RING_BYTES", 1)
    posted, on_link = [], []
    mesh = SimpleNamespace(
        places=dict.fromkeys((WRITER, READER), SimpleNamespace(machine="host")),
        post=lambda tasks, message: posted.append((*tasks, message)),
        send_now=lambda task, data: on_link.append(data),
    )
    workers = [shared_memory.SharedMemoryTransport(mesh, "host") for _ in (WRITER, READER)]
    workers[WRITER].send([READER], MESSAGES)
    while posted:
        receiver, message = posted.pop(0)
        workers[receiver].on_message(1 - receiver, message)
    on_link.clear()
    return *workers, on_link


def test_a_message_that_comes_after_the_last_look_keeps_a_worker_awake(pair):
    writer, reader, on_link = pair
    assert not reader.poll()
    writer.send([READER], MESSAGES)
    assert not on_link and not reader.may_sleep()
    assert reader.poll() and reader.may_sleep()


def test_a_message_for_a_sleeping_worker_comes_with_a_wake_up(pair):
    writer, reader, on_link = pair
    assert reader.may_sleep()
    writer.send([READER], MESSAGES)
    assert len(on_link) == 1 and reader.poll()
