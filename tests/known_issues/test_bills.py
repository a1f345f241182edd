"""See journal/bugs/small-errors-in-bills.md."""

import asyncio
import os
import signal
import time
from unittest.mock import Mock

import pytest

from ebbtide.control.core.records import TasksRecord
from ebbtide.control.core.tasks import TaskSet
from ebbtide.control.shell.clock import ClusterClock
from tests.cloud.test_simulated import bench  # noqa: F401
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


def test_jobs_that_took_turns_under_an_earlier_release_save_no_boots():
    world = World(max_machines=1)
    for job in [world.submit(workers=SLOTS) for _ in range(4)]:
        world.until(lambda job=job: world.status(job).state == "running")
        world.coordinator(job).ends_at, world.core.jobs[job].record.found_machines_up = 125, False
        world.until(lambda job=job: world.status(job).state == "completed", 200)
    world.run(120)
    expect(world.report().fixed_machine_minutes < world.report().machine_minutes + 1, "each seems to save a boot")


async def test_a_paused_simulated_cloud_does_not_bill_a_machine_that_has_ended(bench):  # noqa: F811
    status = await (await bench.start(speed=100)).status()
    (machine,) = await bench.boot("t", 1)
    os.kill(bench.process.pid, signal.SIGSTOP)
    try:
        os.killpg(bench.agent(machine), signal.SIGKILL)
        killed_at = time.time()
        await asyncio.sleep(2)
    finally:
        os.kill(bench.process.pid, signal.SIGCONT)
    late_s = await bench.entry(machine, "ended_s") - (killed_at - status.origin) * status.speed
    expect(late_s < 60, f"it is billed for {late_s:.0f} s after its end")
