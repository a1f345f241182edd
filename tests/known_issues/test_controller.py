"""Open bugs of the controller. The README's known issues describe them."""

import pytest

from tests.control.standins import StandInCoordinator
from tests.control.test_store_room import MIB, burst, read_space, states
from tests.control.world import World


@pytest.mark.xfail(reason="a job that has run for long is not put back in the queue", strict=True)
def test_of_two_large_jobs_with_long_setups_only_one_fills_the_store(monkeypatch):
    world, iterate = World(), StandInCoordinator._iterate
    monkeypatch.setattr(StandInCoordinator, "_iterate", lambda *_: None)
    jobs = burst(world, monkeypatch, free_mib=300)
    world.run(400)
    monkeypatch.setattr(StandInCoordinator, "_iterate", iterate)
    world.run(20)
    assert states(world, jobs) == ["running", "queued"]


@pytest.mark.xfail(reason="a job that has saved is not put back in the queue", raises=AssertionError, strict=True)
def test_of_two_jobs_whose_states_grow_later_only_one_fills_the_store():
    world = World()
    jobs = [world.start(1), world.start(1)]
    for job in jobs:
        world.coordinator(job).size_bytes = 72 * MIB
    world.until(lambda: all(world.status(job).saved for job in jobs))
    read_space(world, 300 - 2 * 72)
    world.run(20)
    assert states(world, jobs).count("running") == 1
