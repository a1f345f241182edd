"""Open bugs of the controller. The README's known issues describe them."""

import pytest

from ebbtide.control.core import records
from ebbtide.control.core.commands import DeletedError
from ebbtide.control.core.outages import LONG_S, PULSE_S
from ebbtide.control.shell import clock
from ebbtide.protocol.api import LimitsChange
from tests.control.standins import StandInCoordinator
from tests.control.test_archive import ended, listed
from tests.control.test_clock import HOUR_S, Clocks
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


@pytest.mark.xfail(reason="the answer is kept before the job has stopped", raises=AssertionError, strict=True)
def test_a_cancel_that_is_repeated_after_a_deletion_gets_its_first_answer():
    job = (world := World()).start()
    world.until(lambda: world.status(job).saved)
    stopping = world.commands.cancel(world.now, "cancel", job)
    world.until(lambda: stopping.record.stop_cause != "cancel")  # as the API does before it answers
    first = world.status(job).state
    world.commands.delete(world.now, "delete", job)
    world.run(1)
    with pytest.raises(DeletedError) as repeat:
        world.commands.cancel(world.now, "cancel", job)
    assert repeat.value.answer.state == first


@pytest.mark.xfail(reason="a leader that cannot record its clock still answers", raises=AssertionError, strict=True)
def test_run_time_that_was_shown_as_the_record_store_failed_is_not_taken_back():
    job = (world := World()).start()
    world.run(5)
    world.store[records.CLOCK] = records.encode(records.ClockRecord(world.now))  # the last pulse
    world.store_down = True
    world.run(2 * PULSE_S)
    is_answered_without_a_commit = world.core.is_recorded(world.now, job)
    shown = world.status(job).run_s if is_answered_without_a_commit else 0
    world.now += LONG_S
    world.take_over()
    assert world.status(job).run_s >= shown


@pytest.mark.xfail(reason="the step looks like time that has passed", raises=AssertionError, strict=True)
async def test_a_clock_that_is_set_forward_while_the_cluster_is_off_expires_no_job(monkeypatch):
    ended(world := World(retain_s=HOUR_S))
    world.run(1)
    monkeypatch.setattr(clock, "time", clocks := Clocks())
    clocks.true, clocks.cloud_answers = world.now, False
    world.store |= clock.ClusterClock(await clocks.start_controller(), world.store).reading()
    clocks.wall_error_s = 2 * HOUR_S
    world.now = clock.ClusterClock(await clocks.start_controller(), world.store).now()
    world.take_over()
    world.run(120)
    assert listed(world)
