"""Open bugs of the controller. The README's known issues describe them."""

import pytest

from tests.control.test_logs import LINES, printed, send
from tests.control.test_outages import crash
from tests.control.world import World


@pytest.mark.xfail(reason="a whole log is recorded only if there is room", strict=True)
def test_a_crash_of_the_leader_on_a_full_disk_loses_no_line_that_workers_printed():
    job = (world := World()).start()
    send(world, world.agents[world.tasks(job)[0].machine], job, range(100))
    world.core.outbox.spare_bytes = 0
    world.core.jobs[job].log.save_lines()
    world.flush()
    world.take_over()
    world.run(1)
    assert len(printed(world, job)) == len(LINES)


@pytest.mark.xfail(reason="nothing shows how long it ran after its last checkpoint", raises=AssertionError, strict=True)
def test_a_job_that_dies_with_no_controller_is_charged_until_then():
    job = (world := World()).start()
    crash(world)
    world.run(60)
    for machine in list(world.cloud.live):
        world.kill_machine(machine)
    world.take_over()
    world.until(lambda: world.status(job).term == 2 and world.status(job).state == "running", 60)
    assert world.status(job).run_s >= 60
