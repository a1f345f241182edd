"""A worker looks at its rings most often while other workers may be waiting for it to."""

import numpy as np
import pytest

import ebbtide
from tests.runtime.stage import Stage


@pytest.mark.parametrize(("floats", "splits", "expected"), [(3, False, ""), (9000, False, "23"), (3, True, "23")])
def test_a_worker_expects_waiting_peers_after_a_rendezvous_send_or_a_split_until_an_iteration_has_neither(
    floats, splits, expected
):
    seen = []

    class Job(ebbtide.Job):
        blocks = 2

        def setup(self, block):
            return {}

        def step(self, block, state):
            if block.iteration == 2:
                block.Sendrecv(np.ones(floats), 1 - block.index, 0, np.empty(floats), 1 - block.index)
                if splits:
                    block.Split()
            if block.index == 0 and all(stage.tasks[task].core.engine.peers_waiting for task in owner_of_block_0()):
                seen.append(block.iteration)
            block.Barrier()
            return block.iteration == 5

    def owner_of_block_0():
        return [task for task in stage.assignment.workers if 0 in stage.tasks[task].core.engine.owned]

    stage = Stage(Job(), 2)
    assert stage.run() and not stage.report.failed
    assert "".join(map(str, seen)) == expected
