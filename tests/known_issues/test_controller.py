"""Open bugs of the controller. The README's known issues describe them."""

from contextlib import suppress

import pytest

from ebbtide.control.core.commands import Refusal
from ebbtide.store.blobs import Space
from tests.control.test_archive import archive, objects
from tests.control.test_lost_catalogue import lose_catalogue, take_away
from tests.control.world import World

MIB = 1 << 20


@pytest.mark.xfail(reason="a job that has been accepted starts whatever room the checkpoint store has", strict=True)
def test_a_burst_of_large_jobs_leaves_the_stores_reserve_to_the_jobs_that_run():
    world = World(max_machines=1)
    first, second = world.start(), world.submit()
    world.coordinator(first).size_bytes = 100 * MIB
    world.until(lambda: world.status(first).saved)
    world.core.store_space(world.now, Space(150 * MIB, 400 * MIB))
    world.core.machines.set_limits(2, None)
    world.run(30)
    assert world.status(second).state == "queued"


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
