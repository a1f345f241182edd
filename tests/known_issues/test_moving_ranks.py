"""Known issues of moving ranks that are processes."""

import pytest

from tests.control.world import World


@pytest.mark.xfail(reason="the controller takes each refusal for a passing one", raises=AssertionError, strict=True)
def test_a_job_whose_ranks_cannot_move_ceases_to_get_newcomers():
    world = World()
    job = world.start(2)
    coordinator = world.coordinator(job)
    coordinator.unsavable = coordinator.decline = "rank 1 has a socket"
    world.scale(job, 16)
    world.run(200)
    declined = coordinator.settled
    world.run(130)
    assert coordinator.settled == declined
