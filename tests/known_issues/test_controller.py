"""Open bugs of the controller. The README's known issues describe them."""

from contextlib import suppress

import pytest

from ebbtide.control.core.commands import Refusal
from tests.control.standins import StandInCoordinator
from tests.control.test_archive import archive, objects
from tests.control.test_lost_catalogue import lose_catalogue, take_away
from tests.control.test_store_room import burst, states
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


@pytest.mark.xfail(reason="the catalogue knows only how many jobs are missing, and not which", strict=True)
def test_the_submission_id_of_an_old_job_that_is_missing_from_the_store_makes_no_second_job():
    world = World()
    world.commands.cancel(world.now, world.key(), job := world.submit_uploaded("nightly"))
    archive(world, job)
    world.core.keys.expire(world.now + 8 * 86400)
    take_away(world, objects(world, job))
    lose_catalogue(world)
    world.until(lambda: world.core.archiver.warning)
    with suppress(Refusal), world.restoring(job):
        world.submit_uploaded("nightly")
    assert job not in world.core.jobs
