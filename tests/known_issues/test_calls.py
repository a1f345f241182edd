"""Known issues of the calls between blocks."""

import numpy as np
import pytest

from ebbtide import JobError
from tests.job.rig import each_block


@pytest.mark.xfail(reason="the weak reference that finds shared arrays stops NumPy", raises=JobError, strict=True)
def test_an_array_that_a_call_has_filled_can_be_resized_in_the_same_hook():
    def grown(block):
        array, other = np.zeros(2), 1 - block.index
        block.Sendrecv(np.ones(2), other, recvbuf=array, source=other)
        array.resize(3, refcheck=False)
        return array.tolist()

    assert each_block(2, grown) == [[1, 1, 0]] * 2
