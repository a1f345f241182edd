"""A time in which no controller ran is charged only as far as jobs and machines are known to have run."""

import asyncio
import dataclasses
import math
from unittest import mock

import pytest
from msgspec import structs

from ebbtide.base.work import finish
from ebbtide.control.core import records, views
from ebbtide.control.core.outages import LONG_S, PULSE_S
from ebbtide.control.core.outbox import Adopt
from ebbtide.control.core.runtime import Runtime
from ebbtide.control.shell import leader
from ebbtide.control.shell.clock import ClusterClock
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.api import LimitsChange
from ebbtide.protocol.control import ABANDONED_S
from tests.control.world import SLOTS, World

OUTAGE_S = 5000


def crash(world: World) -> None:
    """The shell records its clock with each commit."""
    world.flush()
    world.store[records.CLOCK] = records.encode(records.ClockRecord(world.now))
    world.running = False


def outage_ends_everything(world: World) -> None:
    crash(world)
    for machine in list(world.cloud.live):
        world.kill_machine(machine)
    world.now += OUTAGE_S
    world.take_over()


@pytest.mark.parametrize("crashes_again", [False, True])
def test_an_outage_counts_towards_no_limit_and_no_bill(world, crashes_again):
    job = world.start()
    world.commands.change_limits(world.now, world.key(), job, LimitsChange(max_time_s=100, max_cost=2))
    world.run(20)
    before = world.status(job)
    outage_ends_everything(world)
    if crashes_again:
        world.run(1)
        crash(world)
        world.take_over()
    world.until(lambda: world.status(job).term == 2 and world.status(job).state == "running", 60)
    assert world.status(job).run_s == pytest.approx(before.run_s, abs=2)
    assert world.status(job).machine_minutes == pytest.approx(before.machine_minutes, abs=0.1)
    assert world.report().machine_minutes == math.ceil((20 + ABANDONED_S) / 60) + 1  # its lease, and the new machine


def test_a_job_that_runs_through_an_outage_is_charged_for_it(world):
    job = world.start()
    before = world.status(job).run_s
    crash(world)
    world.run(200)
    world.take_over()
    world.run(5)
    assert world.status(job).run_s == pytest.approx(before + 205)
    assert world.report().machine_minutes == 4


def test_a_job_that_ends_in_an_outage_is_charged_until_it_ended(world):
    job = world.start()
    world.run(10)
    world.hold = Adopt
    outage_ends_everything(world)
    world.until(lambda: world.held, 60)
    world.run(30)  # the machine is gone long before the store answers
    final = CheckpointRef(1000, 1, f"jobs/{job}/end", "sum", final=True, running_s=1000)
    world.core.store_request_done(world.now, world.held[0], final)
    status = world.status(job)
    assert status.state == "completed" and status.run_s == pytest.approx(1000, abs=2)
    assert world.core.jobs[job].time_s(world.now) == pytest.approx(1000, abs=2)
    world.run(30)
    replacements = len(world.cloud.ever) - 1
    assert world.report().machine_minutes == math.ceil((1000 + ABANDONED_S) / 60) + replacements
    assert world.cost()["job"] == pytest.approx(1000 / 60 * 4 / SLOTS, abs=0.1)


@pytest.mark.parametrize(("ran_on_s", "minutes"), [(600, 11), (-math.inf, 1)])
def test_the_clouds_word_on_a_machines_end_is_billed(world, ran_on_s, minutes):
    job = world.start()
    (machine,), ended_at = world.cloud.live, world.now + ran_on_s
    world.commands.pool.tear_down(world.now, world.key(), save=False)
    world.cloud_hangs = True
    world.run(5)
    outage_ends_everything(world)
    assert world.report().machine_minutes == 1
    world.core.machines.terminated(world.now, [machine], [], {machine: world.now - ended_at})
    assert (world.report().machine_minutes, world.status(job).state) == (minutes, "suspended")


@pytest.mark.parametrize(("is_known", "minutes"), [(True, 1), (False, 2)])
def test_a_dead_machine_is_billed_until_it_died_and_not_until_that_was_noticed(world, is_known, minutes):
    world.start()
    (id,), ledger = world.cloud.live, world.core.ledger
    machine = ledger.machines[id]
    world.run(machine.launched_at + 59 - world.now)
    died_at = world.now
    world.kill_machine(id, closing=False)
    world.until(lambda: machine.ended_at)
    assert ledger.may_have_ended(id)
    world.core.machines.terminated(world.now, [id], [], {id: world.now - died_at if is_known else math.inf})
    assert world.report().machine_minutes == minutes + len(world.cloud.ever) - 1


def test_the_cloud_is_not_asked_when_a_machine_ended_that_was_released_alive(world):
    job = world.start()
    (id,), ledger = world.cloud.live, world.core.ledger
    world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: ledger.machines[id].ended_at, 70)
    assert not ledger.may_have_ended(id)


@pytest.mark.parametrize(("before_s", "after_s"), [(60, 86400), (86400, 60), (60, 90)])
def test_every_job_keeps_its_cost_when_the_period_is_changed(before_s, after_s):
    world, jobs = World(cost_period_s=before_s), {}
    for name in "before", "after":
        jobs[name] = world.start(name=name)
        world.run(150)
        if name == "before":
            world.setup = dataclasses.replace(
                world.setup, tuning=structs.replace(world.setup.tuning, cost_period_s=after_s)
            )
            world.flush()
            world.take_over()
    used = {name: world.status(job).machine_minutes for name, job in jobs.items()}
    assert {name: world.cost()[name] for name in jobs} == pytest.approx(used)
    recent = world.core.accounts.statement(world.now, world.core.jobs.values()).cost(world.now - 140, math.inf, None)
    assert sum(line.machine_minutes for line in recent.lines if line.name == "after") >= 140 / 60
    for job in jobs.values():
        world.commands.cancel(world.now, world.key(), job)
        world.until(lambda job=job: world.status(job).state == "cancelled")
        world.commands.delete(world.now, world.key(), job)
    assert world.cost()["(expired jobs)"] == pytest.approx(sum(used.values()), abs=0.2)


async def test_an_idle_leader_records_its_clock_while_machines_are_billed(rig, monkeypatch):
    monkeypatch.setattr(leader, "PULSE_S", 0.1)
    monkeypatch.setattr(
        ClusterClock, "reading", reading := mock.create_autospec(ClusterClock.reading, side_effect=ClusterClock.reading)
    )
    await rig.ok("POST", "/v1/pool", {"spare_machines": 1})
    async with asyncio.timeout(60):
        while reading.call_count < 30:
            await asyncio.sleep(0.05)


def test_a_machine_that_has_not_been_heard_since_an_outage_is_not_shown_as_sound(world):
    world.start()
    outage_ends_everything(world)
    assert ["may be gone" in machine.reason for machine in finish(views.machines(world.core))] == [True]


def test_a_broken_job_is_not_shown_as_running_while_the_store_is_away(world):
    job = world.start()
    world.blobs.down = True
    world.kill_machine(world.tasks(job)[0].machine)
    world.run(20)
    status = world.status(job)
    assert (status.state, status.workers) == ("recovering", 0) and "waits for the checkpoint store" in status.reason
    assert status.reason.endswith("the store is down")


def test_a_broken_job_is_not_shown_as_running_again_by_a_new_leader_or_as_the_store_returns(world):
    job = world.start()
    world.blobs.down = True
    world.kill_machine(world.tasks(job)[0].machine)
    world.run(20)
    crash(world)
    world.take_over()
    shown = set()

    def has_rolled_back():
        shown.add((status := world.status(job)).state)
        world.blobs.down = world.now < back_at
        return status.term == 2

    back_at = world.now + 5
    world.until(has_rolled_back)
    assert shown == {"recovering"}


def test_what_was_shown_between_two_pulses_is_not_taken_back(world):
    job = world.start()
    world.run(20)
    before = world.status(job)
    crash(world)
    world.store[records.CLOCK] = records.encode(records.ClockRecord(world.now - PULSE_S + 0.1))
    world.now += OUTAGE_S
    world.take_over()
    after = world.status(job)
    assert before.run_s <= after.run_s < before.run_s + 1 and before.machine_minutes <= after.machine_minutes


@pytest.mark.parametrize("crashes_again", [False, True])
def test_an_outage_does_not_call_off_a_suspension(world, crashes_again):
    job = world.start()
    world.run(3)
    world.commands.suspend(world.now, world.key(), job)
    outage_ends_everything(world)
    if crashes_again:
        crash(world)
        world.take_over()
    world.until(lambda: world.status(job).state != "suspending", 200)
    assert world.status(job).state == "suspended"


def test_a_job_hears_of_its_limit_before_it_iterates(world):
    job = world.submit()
    world.commands.change_limits(world.now, world.key(), job, LimitsChange(max_time_s=100))
    world.until(lambda: world.core.jobs[job].has_tasks)
    assert world.core.jobs[job].record.term_began_at is None
    (directive,) = Runtime(world.core.jobs[job]).directives().values()
    assert directive.limit_s == pytest.approx(100, abs=1)


def test_the_outage_of_a_release_that_recorded_no_clock_is_not_charged(world):
    job = world.start()
    world.run(130)
    before = world.status(job).run_s
    crash(world)
    del world.store[records.CLOCK]
    for machine in list(world.cloud.live):
        world.kill_machine(machine)
    world.now += OUTAGE_S
    world.take_over()
    world.until(lambda: world.status(job).term == 2 and world.status(job).state == "running", 60)
    assert before - 65 < world.status(job).run_s < before + 5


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
