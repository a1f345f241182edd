"""A job whose ranks cannot be saved is never stopped unasked."""

import pytest

from ebbtide.control.core import records
from ebbtide.protocol.api import LimitsChange
from tests.control.world import World


@pytest.fixture
def job(world: World) -> str:
    job = world.start(2)
    world.until(lambda: world.status(job).saved)
    world.coordinator(job).unsavable = "rank 1 has a socket"
    world.run(3)
    return job


def test_its_status_says_why_and_what_a_stop_would_lose(world: World, job: str) -> None:
    status = world.status(job)
    lost = f"a stop would lose all its work since iteration {status.saved}"
    assert status.reason == status.unsavable == f"it cannot be saved (rank 1 has a socket), so {lost}"


def test_a_suspension_is_soon_called_off(world: World, job: str) -> None:
    world.commands.suspend(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "running", 15)
    assert world.status(job).term == 1


def test_a_shutdown_waits_for_it_until_told_not_to_save(world: World, job: str) -> None:
    world.commands.pool.tear_down(world.now, world.key())
    world.run(600)
    assert (world.status(job).state, world.status(job).workers) == ("suspending", 2)
    world.commands.pool.tear_down(world.now, world.key(), save=False)
    world.until(lambda: world.status(job).state == "suspended")


@pytest.mark.parametrize("steps", ["down, take over", "down, suspend", "suspend, down", "down, suspend, take over"])
def test_a_refused_shutdown_leads_to_no_loss(world: World, job: str, steps: str) -> None:
    for step in steps.split(", "):
        if step == "down":
            world.commands.pool.tear_down(world.now, world.key())
            world.run(400)
        elif step == "suspend":
            world.commands.suspend(world.now, world.key(), job)
            world.run(1)
        else:
            world.store[records.CLOCK] = records.encode(records.ClockRecord(world.now))
            world.take_over()
            world.silent |= world.agents.keys()
            world.run(2)
            world.silent.clear()
    world.run(30)
    assert (world.status(job).state, world.status(job).term) == ("suspending", 1)
    world.coordinator(job).unsavable = None
    world.until(lambda: world.status(job).state == "suspended")
    assert world.status(job).saved > 400


def test_its_limits_hold_after_a_refused_shutdown(world: World, job: str) -> None:
    world.commands.change_limits(world.now, world.key(), job, LimitsChange(max_time_s=100))
    world.commands.pool.tear_down(world.now, world.key())
    world.until(lambda: world.status(job).state == "suspended", 410)
    assert world.status(job).stop_cause == "limit"


def test_once_its_ranks_have_refused_to_move_no_machine_boots_for_it_until_they_may(world: World, job: str) -> None:
    coordinator = world.coordinator(job)
    coordinator.decline = "its ranks cannot move: rank 1 has a socket"
    world.scale(job, 8)
    world.until(lambda: coordinator.declined, 300)
    coordinator.is_immovable = True
    world.run(300)
    before = len(world.noted("assignment")), len(world.noted("launched"))
    world.run(900)
    assert (len(world.noted("assignment")), len(world.noted("launched"))) == before and before[1]
    assert len(world.core.ledger.reachable) == 1
    coordinator.decline, coordinator.unsavable, coordinator.is_immovable = None, None, False
    world.until(lambda: world.status(job).workers == 8, 300)


def test_after_a_refusal_its_other_ranks_still_leave_a_preempted_machine(world: World, job: str) -> None:
    """A move captures only the ranks that move, so the one that refused need not be in the way."""
    world.coordinator(job).is_immovable = True
    world.run(3)
    machine = world.tasks(job)[-1].machine
    world.agents[machine].preempted = True
    world.until(lambda: machine not in world.cloud.live, 110)
    assert (world.status(job).term, world.status(job).workers) == (1, 2)
