"""Jobs whose ranks need several threads or much memory, in the controller's core."""

import pytest

from ebbtide.control.core.requests.refusals import InvalidError
from ebbtide.job.spec import JobSpec, Limits
from tests.control.world import SLOTS, World

SLOT_BYTES = (1 << 36) // SLOTS


def start(world, ranks, workers, **needs):
    spec = JobSpec("job", "job.py:Job", {}, ranks, Limits(workers, 1, ranks), "fixed", **needs)
    job = world.commands.submissions.submit(world.now, world.key(), spec, "sum").id
    world.until(lambda: world.status(job).state == "running", 120)
    return job


def test_ranks_larger_than_a_slot_get_several_though_no_machine_was_known_at_submission():
    world = World()
    job = start(world, 4, 4, rank_bytes=round(1.5 * SLOT_BYTES))
    for _ in range(2):
        status = world.status(job)
        assert status.width == 4 and set(status.machines.values()) == {SLOTS // 4}
        world.take_over()
        world.run(20)
    world.kill_machine(next(iter(status.machines)))
    world.until(lambda: world.status(job).rollbacks and world.status(job).workers == 4, 120)
    assert set(world.status(job).machines.values()) == {SLOTS // 4}


def test_a_job_is_never_taken_below_the_workers_that_hold_its_memory():
    world = World()
    job = start(world, 8, 8, rank_bytes=SLOT_BYTES // 7)  # three fit, with their copies
    assert world.status(job).width == 1
    refused = world.scale(job, 2)
    assert refused.state == "refused" and "takes 3 workers" in refused.reason
    world.scale(job, 3)
    world.until(lambda: world.status(job).workers == 3)


def test_ranks_larger_than_a_machine_are_refused_once_one_is_known():
    world = World()
    start(world, 1, 1)
    with pytest.raises(InvalidError, match="copies in a checkpoint"):
        start(world, 1, 1, rank_bytes=SLOTS * SLOT_BYTES)


def test_a_job_pays_for_the_cores_of_its_threads_as_it_would_at_fixed_size():
    world = World()
    narrow, wide = start(world, 4, 4), start(world, 2, 2, threads=2)
    before = {line.job: line.machine_minutes for line in world.report().lines}
    world.run(120)
    lines = {line.job: line for line in world.report().lines}
    assert lines[wide].machine_minutes - before[wide] == pytest.approx(lines[narrow].machine_minutes - before[narrow])
    assert lines[wide].fixed_machine_minutes == pytest.approx(lines[narrow].fixed_machine_minutes, rel=0.1)
