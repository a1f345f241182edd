"""What a job needs in memory holds across resumes, crashes and leaders, and whichever hosts have come and gone."""

import pytest

from ebbtide.job.spec import JobSpec, Limits
from ebbtide.scheduler.plan import OwnerQuota
from tests.control.test_needs import SLOT_BYTES, start
from tests.control.test_own_hosts import Rack
from tests.control.test_queue import ask, runs
from tests.control.world import World


def suspend(world, job):
    ask(world, "suspend", job)
    world.until(lambda: world.status(job).state == "suspended")


@pytest.mark.parametrize("crashes", [False, True])
def test_a_job_that_has_outgrown_its_memory_starts_again_within_its_owners_quota(crashes, monkeypatch):
    monkeypatch.setattr("ebbtide.autoscale.policy.Situation.memory_floor", lambda *_: 2)
    monkeypatch.setattr("ebbtide.control.core.users.Users.quota", lambda *_: OwnerQuota("ada", 2))
    world = World()
    spec = JobSpec("job", "job.py:Job", {}, 4, Limits(1, 1, 4), "adaptive", threads=2)  # so it shares no cores
    job = runs(world, world.commands.submissions.submit(world.now, world.key(), spec, "sum").id)
    world.run(8)
    if crashes:
        world.kill_task(job, world.tasks(job)[0])
        world.until(lambda: world.status(job).rollbacks)
    else:
        suspend(world, job)
        ask(world, "resume", job)
    assert world.status(runs(world, job)).workers == 1


def test_a_size_that_was_asked_for_before_any_machine_was_known_is_held_to_the_reserved_memory():
    world = World()
    spec = JobSpec("job", "job.py:Job", {}, 4, Limits(4, 1, 4), "fixed", rank_bytes=SLOT_BYTES // 3)
    job = world.commands.submissions.submit(world.now, world.key(), spec, "sum").id
    world.scale(job, 1, "early")
    assert world.status(runs(world, job)).workers == 4
    assert world.scale(job, 1, "early").state == "refused"


def test_the_cost_at_fixed_size_of_a_suspended_job_outlasts_the_leader_and_the_machines():
    world = World()
    job = start(world, 1, 1, rank_bytes=round(1.5 * SLOT_BYTES))
    world.run(20)
    suspend(world, job)
    world.until(lambda: not world.cloud.live, 200)
    before = [line.fixed_machine_minutes for line in world.report().lines if line.job == job]
    world.take_over()
    world.run(2)
    assert [line.fixed_machine_minutes for line in world.report().lines if line.job == job] == pytest.approx(before)


def test_a_host_that_has_left_no_longer_decides_how_wide_workers_are():
    rack = Rack(lean=64, roomy=1)
    ask(rack, "cancel", rack.start(1))
    rack.until(lambda: not rack.taken, 200)
    del rack._offers["lean"]
    rack.run(30)
    assert rack.status(start(rack, 1, 1, rank_bytes=4 << 30)).width == 1
