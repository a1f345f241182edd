"""See journal/bugs/small-errors-in-bills.md."""

from unittest.mock import Mock

import pytest

from ebbtide.control.core.records import TasksRecord
from ebbtide.control.core.tasks import TaskSet
from ebbtide.control.shell import metrics
from ebbtide.control.shell.clock import ClusterClock
from tests.control.test_clock import BILLED, HOUR_S, clocks  # noqa: F401
from tests.control.world import SLOTS, World
from tests.known_issues.shown import Shown, expect

pytestmark = pytest.mark.xfail(strict=True, raises=Shown, reason="what the figure would need is not recorded")


async def test_a_step_of_the_clock_between_leaders_is_not_charged_while_the_cloud_is_silent(clocks):  # noqa: F811
    records = BILLED | ClusterClock(await clocks.start_controller(), {}).reading()
    clocks.wall_error_s, clocks.cloud_answers = HOUR_S, False
    expect(ClusterClock(await clocks.start_controller(), records).now() == clocks.true, "an hour is added")


def test_each_period_of_a_very_long_job_has_its_own_cost():
    tasks = TaskSet("job", 1, TasksRecord(), Mock(), Mock(), Mock(), lambda at: (int(at), int(at) + 1))
    tasks.charge_borrowed(1000, 0.0)
    tasks.slots = 1
    tasks.charge_borrowed(26_000, 0.0)
    expect(max(tasks.record.slot_s.values()) == 1, "one period has the cost of several")


def test_the_bills_metric_takes_back_the_minute_that_a_dead_machine_never_began(monkeypatch):
    monkeypatch.setattr(metrics, "generate_latest", lambda _: b"")
    (world := World()).start()
    timings, (machine,) = metrics.Timings(), world.cloud.live.values()
    world.run(machine.launched_at + 58 - world.now)
    world.cloud.capacity = 0
    world.kill_machine(machine.id, closing=False)
    world.run(3)
    metrics.render(timings, Mock(), world.core, world.core.fleet_sample(world.now))
    expect(timings.billed_s == 60, f"it can never fall below {timings.billed_s} s")


def test_jobs_that_took_turns_under_an_earlier_release_save_no_boots():
    world = World(max_machines=1)
    for job in [world.submit(workers=SLOTS) for _ in range(4)]:
        world.until(lambda job=job: world.status(job).state == "running")
        world.coordinator(job).ends_at, world.core.jobs[job].record.found_machines_up = 125, False
        world.until(lambda job=job: world.status(job).state == "completed", 200)
    world.run(120)
    expect(world.report().fixed_machine_minutes < world.report().machine_minutes + 1, "each seems to save a boot")
