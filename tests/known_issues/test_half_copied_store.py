"""See journal/bugs/half-copied-store-drops-a-removed-file.md."""

import pytest

from tests.control.world import World
from tests.known_issues.shown import Shown, expect


@pytest.mark.xfail(strict=True, raises=Shown, reason="that release counted only a stopped job's objects")
def test_an_earlier_releases_job_that_ran_at_a_crash_waits_until_its_removed_files_have_been_copied():
    job = (world := World()).start()
    world.until(lambda: world.status(job).saved)
    # Only an earlier release has written such an object.
    world.blobs.put(key := f"jobs/{job}/removed/1/5/nonce", [b"the only copy"])
    world.run(20)
    for task in world.tasks(job):
        world.kill_machine(task.machine)
    world.blobs.delete([key])
    world.take_over()
    world.core.store_arrived(world.now)
    world.run(200)
    assert world.status(job).term > 1
    expect(not world.tasks(job), "it runs again without the file")
