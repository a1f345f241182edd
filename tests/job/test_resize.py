"""An array that a call has used can be resized in place."""

import numpy as np
import pytest

from tests.job.rig import each_block

CALLS = {
    "Sendrecv": lambda block, a, b: block.Sendrecv(a, 1 - block.index, recvbuf=b, source=1 - block.index),
    "Irecv": lambda block, a, b: (block.Isend(a, 1 - block.index).Wait(), block.Irecv(b, 1 - block.index).Wait()),
    "Allreduce": lambda block, a, b: block.Allreduce(a, b, "max"),
}


@pytest.mark.parametrize("size", [2, 100_000])
@pytest.mark.parametrize("call", CALLS)
def test_an_array_that_a_call_has_used_can_be_resized_in_the_same_hook(call, size):
    def grown(block):
        sent, received = np.ones(size), np.zeros(size)
        CALLS[call](block, sent, received)
        sent.resize(1)
        received.resize(size + 1)
        return received[-2:].tolist()

    assert each_block(2, grown) == [[1, 0]] * 2
