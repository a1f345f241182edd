"""A host that wakes from a pause finds that its job has stopped, however that came about."""

import pytest

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core.outbox import Fence
from ebbtide.directory.errors import Fenced
from ebbtide.directory.notices import Notices


def may_write(world, full_id, attempt):
    try:
        Notices(world.blobs, full_id, attempt, 0.0, "").check_lease(has_other_fence=False)
    except Fenced:
        return False
    return True


@pytest.mark.parametrize("stop", ["cancel", "suspend"])
def test_a_stopped_job_is_fenced_though_the_request_of_the_leader_that_stopped_it_is_lost(world, stop):
    job, world.hold = world.core.jobs[world.start(8, least=8)], Fence
    attempt = job.record.term
    world.kill_machine(world.tasks(job.id)[-1].machine, closing=False, listed=True)
    world.until(lambda: job.record.term > attempt)
    getattr(world.commands, stop)(world.now, world.key(), job.id)
    world.until(lambda: job.is_stopped)
    world.run(1)
    world.held.clear()
    world.take_over()
    if stop == "cancel":
        world.until(lambda: job.id not in world.core.jobs, 600)
    else:
        Catalogue(world.blobs).store_stopped(world.core.archiver.as_stopped(world.now, world.core.jobs[job.id]))
    assert not may_write(world, job.full_id, attempt)
    assert may_write(world, job.full_id, job.record.term + job.ended)
