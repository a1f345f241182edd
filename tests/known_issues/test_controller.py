"""Known issues of the controller."""

import pytest

from tests.control.test_outages import crash
from tests.control.world import World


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
