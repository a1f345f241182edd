"""What a task tells an agent that is too busy to read."""

import pytest

from ebbtide.agent import channel
from ebbtide.agent.outbox import MOST_WAITING_BYTES, Outbox
from ebbtide.runtime.transcript import Transcript


@pytest.fixture
def ends():
    worker, agent = channel.pair()
    agent.settimeout(60)
    with worker, agent:
        yield Outbox(worker), agent


def read_to(agent, end):
    """Every message, until the output has reached this offset."""
    messages = []
    while not (messages and isinstance(messages[-1], channel.Printed) and messages[-1].printouts[-1].end == end):
        messages.append(channel.child_decoder.decode(agent.recv(channel.MAX_MESSAGE_BYTES)))
    return messages


def text_of(messages):
    return b"".join(one.data for message in messages for one in getattr(message, "printouts", ()))


def test_output_reaches_an_agent_that_was_too_busy_to_read(ends):
    (outbox, agent), transcript, lines = ends, Transcript(1, 1), [b"%d\n" % number for number in range(20_000)]
    for line in lines:
        outbox.show(last := transcript.add(0, 1, line, 0.0))
    assert text_of(read_to(agent, last.end)) == b"".join(lines)


def test_a_flood_of_output_takes_bounded_memory_and_does_not_hold_up_the_lease(ends):
    (outbox, agent), transcript = ends, Transcript(1, 1)
    for _ in range(2000):
        outbox.show(last := transcript.add(0, 1, bytes(10_000), 0.0))
    outbox.tell(channel.Serving())
    messages = read_to(agent, last.end)
    assert len(text_of(messages)) < 2 * MOST_WAITING_BYTES
    assert len(text_of(messages[messages.index(channel.Serving()) :])) > 0.9 * MOST_WAITING_BYTES
