import pytest

from ebbtide.runtime.coordinator import copies
from tests.sim.test_copies import Story
from tests.sim.world import World


@pytest.mark.xfail(reason="only an attempt can save a copy, and the job has none", raises=AssertionError, strict=True)
def test_a_job_that_waits_for_machines_keeps_its_copy_through_a_drain(monkeypatch):
    monkeypatch.setattr(copies, "LARGE_STATE_BYTES", 0)
    story = Story(world := World(0, speed=1, slots=2, step_s=0.5), 4, 5.0, 0.25, 100, 4)
    copy, (lost, drained) = story.await_copies(3), story.machines
    machines = world.records.holder.core.machines
    machines.set_limits(1, None)
    world.faults.crash_machine(lost)
    world.run(20)
    world.client.ask("drain", drained)
    world.run(150)
    machines.set_limits(6, None)
    assert story.await_recovery() == copy.ref.iteration
