"""Open bugs of the controller. The README's known issues describe them."""

import pytest

from ebbtide.protocol.api import LimitsChange
from tests.control.standins import StandInCoordinator
from tests.control.test_logs import LINES, printed, send
from tests.control.test_outages import crash
from tests.control.test_store_room import MIB, burst, read_space, states
from tests.control.world import World
from tests.sim import test_scenarios as scenarios


@pytest.mark.xfail(reason="a job that has run for long is not put back in the queue", strict=True)
def test_of_two_large_jobs_with_long_setups_only_one_fills_the_store(monkeypatch):
    world, iterate = World(), StandInCoordinator._iterate
    monkeypatch.setattr(StandInCoordinator, "_iterate", lambda *_: None)
    jobs = burst(world, monkeypatch, free_mib=300)
    world.run(400)
    monkeypatch.setattr(StandInCoordinator, "_iterate", iterate)
    world.run(20)
    assert states(world, jobs) == ["running", "queued"]


@pytest.mark.xfail(reason="a job that has saved is not put back in the queue", raises=AssertionError, strict=True)
def test_of_two_jobs_whose_states_grow_later_only_one_fills_the_store():
    world = World()
    jobs = [world.start(1), world.start(1)]
    for job in jobs:
        world.coordinator(job).size_bytes = 72 * MIB
    world.until(lambda: all(world.status(job).saved for job in jobs))
    read_space(world, 300 - 2 * 72)
    world.run(20)
    assert states(world, jobs).count("running") == 1


@pytest.mark.xfail(reason="a whole log is recorded once a minute, and only if there is room", strict=True)
@pytest.mark.parametrize("disk_is_full", [False, True])
def test_a_crash_of_the_leader_loses_no_line_of_a_log(disk_is_full):
    job = (world := World()).start()
    send(world, world.agents[world.tasks(job)[0].machine], job, range(100))
    if disk_is_full:
        world.core.outbox.spare_bytes = 0
        world.core.jobs[job].log.save_lines()
    world.flush()
    world.take_over()
    world.run(1)
    assert len(printed(world, job)) == len(LINES)


@pytest.mark.xfail(reason="the job only stops renewing its machines' leases", raises=AssertionError, strict=True)
def test_with_no_controller_a_job_gives_up_its_machines_at_its_limit():
    with scenarios.World(0, slots=2, speed=1).running() as world:
        world.client.ask("change_limits", scenarios.start(world, 4, 6000), LimitsChange(max_time_s=60))
        world.run(10)
        world.faults.lose_every_controller(200)
        world.run(110)
        assert world.cloud.inventory.held == 0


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
