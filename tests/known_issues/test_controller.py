"""Open bugs of the controller. The README's known issues describe them."""

import pytest

from ebbtide.store.blobs import Space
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
