"""Requests and their keys, the accounts, and what is kept for how long."""

import math

import pytest
from msgspec import structs

from ebbtide.base.work import finish
from ebbtide.control.core import views
from ebbtide.control.core.job_log import LOG_CHARS, lines_after
from ebbtide.control.core.requests.refusals import BusyError, ConflictError, DeletedError, InvalidError
from ebbtide.control.core.time_series import SAMPLES
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol.api import LimitsChange, PoolChange
from ebbtide.protocol.control import LogChunk
from tests.control.world import World

SPEC = JobSpec("job", "job.py:Job", {}, 64, Limits(4, 1, 16), "fixed")


def test_a_retried_submission_makes_one_job_whoever_hears_it(world: World) -> None:
    first = world.commands.submissions.submit(world.now, "once", SPEC, "sum")
    world.flush()
    world.take_over()
    assert world.commands.submissions.submit(world.now, "once", SPEC, "sum").id == first.id
    with pytest.raises(ConflictError, match="different job"):
        world.commands.submissions.submit(world.now, "once", SPEC, "other code")
    assert len(world.core.jobs) == 1


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"name": ""}, "name"),
        ({"name": "a\x1b[2J"}, "name"),
        ({"blocks": 8}, "number of blocks"),
        ({"limits": Limits(4, 5, 16)}, "must lie from min_workers"),
        ({"limits": Limits(4, 1, 16, 0.9)}, "stretch"),
        ({"limits": Limits(100, 1, 100), "blocks": 100}, "cannot fit in the cap"),
        ({"policy": "psychic"}, "unknown policy"),
        ({"params": {"mesh": "x" * 100_000}}, "ship a file"),
        ({"params": {"seed": 1 << 70}}, "64 bits"),
    ],
)
def test_a_bad_submission_names_its_cause(world: World, change: dict[str, object], cause: str) -> None:
    with pytest.raises(InvalidError, match=cause):
        world.commands.submissions.submit(world.now, "key", structs.replace(SPEC, **change), "sum")
    assert not world.core.jobs


def test_a_scaling_request_takes_effect_at_most_once(world: World) -> None:
    job = world.start()
    for key, workers in (("a", 6), ("b", 3)):
        assert world.scale(job, workers, key).state == "queued"
        world.until(lambda: world.status(job).request.state == "granted")
    world.take_over()
    assert world.scale(job, 6, "a").state == "granted"
    world.run(20)
    assert (world.status(job).workers, world.status(job).resizes) == (3, 2)
    with pytest.raises(ConflictError, match="different request"):
        world.scale(job, 7, "a")


def test_every_request_ends_granted_queued_or_refused_with_a_reason(world: World) -> None:
    job = world.start()
    world.cloud.capacity = 2
    assert "limits of 1 to 16" in world.scale(job, 17).reason
    world.scale(job, 15, "replaced")
    world.scale(job, 16, "starved")
    world.run(30)
    assert "replaced" in world.scale(job, 15, "replaced").reason
    status = world.status(job)
    assert (status.request.state, status.workers, status.term) == ("queued", 4, 1)
    assert "the cloud refused" in status.request.reason
    assert "the cloud refused" in views.explanation(world.core, world.now, world.core.jobs[job], []).not_growing
    world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "cancelled", 6)
    assert world.scale(job, 16, "starved").state == "refused"
    assert "has ended" in world.scale(job, 2).reason


def test_a_flood_of_requests_is_told_to_wait_so_that_each_stays_atomic(world: World) -> None:
    job = world.start()
    with pytest.raises(BusyError):
        for _ in range(100):
            world.scale(job, 3)
    world.flush()
    assert world.scale(job, 3).state == "queued"


def test_the_policy_sizes_a_job_unless_it_is_pinned(world: World) -> None:
    job = world.start(4, policy="static")
    world.scale(job, 4)
    world.coordinator(job).busy = 0.99
    world.run(200)
    assert world.status(job).resizes == 0
    world.commands.unpin(world.now, world.key(), job)
    world.until(lambda: world.status(job).workers > 4, 300)
    world.commands.change_limits(world.now, world.key(), job, LimitsChange(max_workers=4))
    world.until(lambda: world.status(job).workers == 4)
    assert world.coordinator(job).directive.limits.max_workers == 4
    assert "maximum of 4" in views.explanation(world.core, world.now, world.core.jobs[job], []).not_growing


def test_a_suspension_saves_first_and_a_resumption_loses_nothing(world: World) -> None:
    job = world.start()
    world.until(lambda: world.status(job).iteration == 7)
    world.commands.suspend(world.now, "pause", job)
    world.until(lambda: world.status(job).state == "suspended")
    world.until(lambda: not world.cloud.live, 60)
    world.take_over()
    world.commands.resume(world.now, world.key(), job)
    world.commands.suspend(world.now, "pause", job)
    world.until(lambda: world.status(job).state == "running")
    assert (world.coordinator(job).directive.restore.iteration, world.status(job).rollbacks) == (8, 0)
    assert world.core.jobs[job].record.suspended_s > 40


def test_a_suspension_that_cannot_save_is_called_off() -> None:
    world = World(suspend_s=10)
    job = world.start()
    world.coordinator(job).saves = False
    world.commands.suspend(world.now, world.key(), job)
    world.run(9)
    assert world.status(job).state == "suspending"
    world.run(2)
    assert (world.status(job).state, world.status(job).term) == ("running", 1)


def test_the_cap_and_the_floor_are_durable(world: World) -> None:
    world.commands.pool.change_pool(world.now, world.key(), PoolChange(max_machines=3, spare_machines=2))
    world.flush()
    world.take_over()
    world.run(130)
    assert finish(views.fleet(world.core, world.now)).spare == len(world.cloud.ever) == 2
    world.start(8)
    world.run(20)
    assert len(world.cloud.live) == 3
    with pytest.raises(InvalidError, match="spare_machines"):
        world.commands.pool.change_pool(world.now, world.key(), PoolChange(spare_machines=4))


def test_teardown_leaves_no_machine_even_if_a_standby_finishes_it(world: World) -> None:
    world.commands.pool.change_pool(world.now, world.key(), PoolChange(spare_machines=1))
    kept, running = world.start(), world.start()
    world.commands.suspend(world.now, world.key(), kept)
    world.until(lambda: world.status(kept).state == "suspended")
    queued = world.submit(16)
    world.run(1.5)
    world.cloud_hangs = True
    assert world.commands.pool.tear_down(world.now, "down") == [running, queued]
    world.run(1)
    assert set(views.machines_left(world.core)) == set(world.cloud.live) != set()
    world.cloud_hangs = False
    world.take_over()
    world.until(lambda: not views.machines_left(world.core))
    world.run(20)
    assert not world.cloud.live
    world.commands.resume(world.now, world.key(), kept)
    world.until(lambda: world.status(kept).state == "running")


def test_costs_add_up_to_the_clouds_bill_across_a_takeover() -> None:
    world = World(cost_period_s=60)
    small, large = world.start(2, name="small"), world.start(6, name="large")
    world.run(100)
    world.running = False
    world.run(20)
    world.take_over()
    for job in (small, large):
        world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: not world.core.ledger.machines, 120)
    cost = world.report()
    bill = sum(math.ceil((world.cloud.ended_at[m.id] - m.launched_at) / 60) for m in world.cloud.ever)
    assert cost.machine_minutes == bill
    lines = {line.name: line.machine_minutes for line in cost.lines}
    assert lines == pytest.approx({"large": 3, "small": 1, "(spare)": bill - 4}, abs=0.1)
    periods = world.report(60)
    assert len({line.period_at for line in periods.lines}) >= 3
    assert periods.machine_minutes == bill


def test_a_long_jobs_log_stays_bounded_and_outlives_its_controller(world: World) -> None:
    job = world.start()
    agent, log = world.agents[world.tasks(job)[0].machine], world.core.jobs[job].log
    world.scale(job, 3)
    for second in range(700):
        report = structs.replace(agent.report(), logs=[LogChunk(job, 1, f"{second:>999}\n", second)])
        world.core.machine_report(world.now, agent.name, report)
        world.run(1)
    before = log.snapshot()
    assert sum(len(line.text) for _, line in before.lines) <= LOG_CHARS
    assert SAMPLES // 2 <= len(before.samples) <= SAMPLES
    assert before.samples[0].iteration < 5 and before.samples[-1].iteration > 690
    world.take_over()
    log = world.core.jobs[job].log
    after = log.snapshot()
    assert (after.resizes, after.decisions) == (before.resizes, before.decisions)
    assert after.samples[-1].iteration > 630 and int(after.lines[-1][1].text) > 630
    log.append(world.now, 1, "new\n")
    assert [line.text for _, line in lines_after(log.lines, before.lines[-1][0])] == ["new\n"]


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


def test_a_cancel_that_a_resume_has_overtaken_keeps_that_answer_after_a_deletion():
    job = (world := World()).start()
    world.until(lambda: world.status(job).saved)
    world.commands.cancel(world.now, "cancel", job)
    world.commands.resume(world.now, "resume", job)
    first = world.status(job).state
    world.commands.cancel(world.now, "cancel again", job)
    world.until(lambda: world.status(job).state == "cancelled")
    world.commands.delete(world.now, "delete", job)
    world.run(1)
    with pytest.raises(DeletedError) as repeat:
        world.commands.cancel(world.now, "cancel", job)
    assert repeat.value.answer.state == first == "running"
