"""Known gaps in the output of a running job."""

import pytest

from ebbtide.agent import channel, templates
from ebbtide.runtime.transcript import Transcript


@pytest.mark.xfail(reason="a worker drops what its agent's socket has no room for", raises=AssertionError, strict=True)
def test_output_reaches_an_agent_that_was_too_busy_to_read():
    (worker, agent), transcript, lines = channel.pair(), Transcript(1, 1), 20_000
    with worker, agent:
        for _ in range(lines):
            templates._show(worker, transcript.add(0, 1, b".\n", 0.0))
        worker.close()
        assert len(list(iter(lambda: agent.recv(channel.MAX_MESSAGE_BYTES), b""))) == lines
