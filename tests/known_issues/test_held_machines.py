"""Machines that are billed though no job gains by them."""

from types import SimpleNamespace

import pytest

from ebbtide.launcher.interface import Activity
from ebbtide.runtime.worker.core import Worker
from tests.scheduler.rig import SLOTS, Pool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a part of a request is kept until the rest comes")
def test_machines_are_given_back_while_the_cloud_has_too_few_for_the_only_job():
    pool = Pool(capacity=[(0, 3)])
    pool.submit("job", 4 * SLOTS)
    pool.run(3600)
    assert pool.minutes < 60


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any processor time outside MPI passes for progress")
@pytest.mark.parametrize("share", [0.0005, 1.0])
def test_a_program_that_only_naps_or_spins_for_ten_minutes_is_not_taken_to_make_progress(share):
    readings = (Activity(5, 5, second * share, [], 40) for second in range(600))
    worker = SimpleNamespace(_readings=SimpleNamespace(activity=readings.__next__), _activity=None)
    for _ in range(600):
        worker._has_progressed = False
        Worker._read_activity(worker)
    assert not worker._has_progressed
