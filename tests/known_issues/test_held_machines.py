"""Machines that are billed though no job gains by them."""

from types import SimpleNamespace

import pytest

from ebbtide.launcher.interface import Activity
from ebbtide.runtime.worker.core import Worker
from tests.control.world import World
from tests.known_issues.shown import Shown, expect


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any processor time outside MPI passes for progress")
@pytest.mark.parametrize("share", [0.0005, 1.0])
def test_a_program_that_only_naps_or_spins_for_ten_minutes_is_not_taken_to_make_progress(share):
    readings = (Activity(5, 5, second * share, [], 40) for second in range(600))
    worker = SimpleNamespace(_readings=SimpleNamespace(activity=readings.__next__), _activity=())
    worker._disturbed_until, worker._clock = None, lambda: 0.0
    for _ in range(600):
        worker._has_progressed = False
        Worker._read_activity(worker)
    assert not worker._has_progressed


@pytest.mark.xfail(strict=True, raises=Shown, reason="only a try shows that ranks cannot move")
def test_no_machine_is_bought_for_a_job_whose_ranks_cannot_move():
    job = (world := World()).start(4)
    world.coordinator(job).decline = "a rank cannot leave its machine"
    world.scale(job, 8)
    world.until(lambda: world.coordinator(job).declined)
    expect(len(world.cloud.ever) == 1, "a machine has booted in vain")
