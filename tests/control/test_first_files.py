"""The leader's copy of another job's files ends the job that waits for it, and never the leader."""

import pytest

from ebbtide.control.shell import first_files
from ebbtide.control.shell.first_files import FirstFiles
from ebbtide.job.spec import JobSpec, Limits


async def copy_for_a_follower(world, source):
    async def apply(change):
        return change(world.now)

    spec = JobSpec("job", "job.py:Job", {}, 64, Limits(1, 1, 16), "fixed")
    job = world.commands.submissions.submit(world.now, world.key(), spec, "sum", files_from=world.core.jobs[source])
    await FirstFiles(world.core, world.blobs, apply, None)._copy(job)
    return world.status(job.id)


@pytest.mark.parametrize("has_saved", [True, False])
async def test_no_files_are_taken_from_a_job_that_has_not_completed(world, has_saved):
    source = world.start() if has_saved else world.submit()
    world.until(lambda: bool(world.status(source).saved) == has_saved)
    follower = await copy_for_a_follower(world, source)
    assert follower.state == "cancelled" and follower.reason.endswith("it has not completed")


@pytest.mark.parametrize(("is_copied", "state"), [(True, "queued"), (False, "cancelled")])
async def test_missing_files_are_awaited_if_the_store_may_be_half_copied(world, is_copied, state):
    world.coordinator(source := world.start()).ends_at = 8
    world.until(lambda: world.status(source).state == "completed")
    world.core.store_arrived(world.now + 1 if is_copied else 0.0)
    follower = await copy_for_a_follower(world, source)
    assert follower.state == state and "is missing" in follower.reason
    assert (follower.id in (world.core.warning or "")) == is_copied


async def test_an_unforeseen_error_ends_only_that_job(world, monkeypatch):
    world.coordinator(source := world.start()).ends_at = 8
    world.until(lambda: world.status(source).state == "completed")
    monkeypatch.setattr(first_files, "size_of_files", lambda *_: [][0])
    follower = await copy_for_a_follower(world, source)
    assert follower.state == "cancelled" and "IndexError" in follower.reason
