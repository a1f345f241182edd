"""Stories of jobs whose saves take minutes, while their machines are preempted. The judge watches each of them."""

# ruff: noqa: F811

import pytest

from ebbtide.control.core import views
from tests.sim.test_copies import gaps, tell  # noqa: F401


def coordinator_of(story):
    return next(task for task in story.world.tasks() if task.order.role == "coordinator" and task.core.attempt.live)


def copy_trouble(story):
    core = story.world.records.holder.core
    return views.status(core, story.world.kernel.now, core.jobs[story.job]).copy_trouble


@pytest.mark.parametrize("model", ["python", "program"])
def test_copies_go_on_after_the_coordinators_machine_is_preempted(model, tell):
    story = tell(workers=6, upload_s=300, iterations=10_000, model=model)
    story.await_copies(1)
    story.world.faults.preempt(coordinator_of(story).host)
    story.world.run(200)
    assert story.times("succeeded") and not story.times("saved") and story.record.term == 1
    assert max(gaps([*story.times("copy"), story.world.kernel.now])) < 30


def test_a_small_job_makes_copies_while_its_very_first_save_is_slow(tell):
    story = tell(upload_s=200, cpu_s=0.005, iterations=200, is_large=False)
    copy = story.await_copies(2)
    assert story.times("copy")[0] < story.times("copied")[0] + 35 and not story.times("saved")
    story.world.faults.crash_machine(story.machines[0])
    assert story.await_recovery() == copy.ref.iteration
    story.upload_s = 1
    story.finish_promptly()


def test_copies_go_on_while_a_suspension_that_was_called_off_is_still_saving(tell):
    story = tell(upload_s=1, iterations=10_000)
    story.await_copies()
    story.upload_s, world = 200, story.world
    world.client.ask("suspend", story.job)
    world.run(10)
    world.client.ask("resume", story.job)
    saves = len(story.times("saved"))
    story.await_copies(3)
    assert len(story.times("saved")) == saves


def test_notice_on_two_machines_costs_no_rollback(tell):
    story = tell(workers=6, upload_s=300, iterations=10_000)
    story.await_copies(1)
    world, first = story.world, coordinator_of(story).host
    world.records.holder.core.machines.set_limits(10, 3)
    world.run(60)
    story.world.faults.preempt(first, 60)
    world.run(4)
    story.world.faults.preempt(next(machine for machine in story.machines if machine != first), 52)
    world.until(lambda: story.times("saved"), within_s=300)
    assert story.record.term == 1 and story.record.saved == world.told("copied")[0]["iteration"]


@pytest.mark.parametrize("model", ["python", "state only", "program"])
def test_a_job_saves_though_it_is_preempted_more_often_than_it_can_store_a_checkpoint(model, tell):
    story = tell(workers=2, upload_s=200.0, cpu_s=0.005, iterations=10_000, is_large=False, model=model)
    story.world.until(lambda: story.times("copied"))
    for _ in range(5):
        story.world.faults.preempt()
        story.world.run(150)
    assert story.record.term == 1 and not story.times("gave_up_save")
    assert story.times("saved")[0] < story.times("copied")[0] + 250


@pytest.mark.parametrize("model", ["python", "state only", "program"])
def test_a_save_that_other_workers_have_finished_is_restored_to_the_right_answer(model, tell):
    story = tell(upload_s=200.0, iterations=300, model=model)
    world = story.world
    world.until(lambda: story.times("storing_ranks"))
    for machine in (first := story.machines):
        world.client.ask("drain", machine)
    world.until(lambda: set(first).isdisjoint(story.machines), within_s=150)
    assert len(story.times("ranks_taken")) >= 4 and not story.times("saved")
    world.until(lambda: story.times("saved"))
    story.upload_s = 1
    world.faults.lose_every_copy()
    assert story.await_recovery() == world.told("copied")[0]["iteration"]
    story.finish_promptly()


@pytest.mark.parametrize("why", ["no second machine", "is full"])
def test_status_says_why_a_job_that_needs_copies_has_none(why, tell):
    story = tell(workers=2 if why == "no second machine" else 4, iterations=10_000)
    world = story.world
    world.until(lambda: story.times("iteration"))
    room = world.cloud.agents[story.machines[0]].room
    room.most_bytes, most_bytes = 0, room.most_bytes
    world.run(60)
    assert why in copy_trouble(story)
    room.most_bytes = most_bytes
    world.records.holder.core.machines.set_limits(10, 1)
    story.await_copies()
    assert copy_trouble(story) is None


def test_a_keeper_that_was_dismissed_just_before_it_was_wanted_again_is_started_anew(tell):
    """The later order crosses the agent's report, and so lacks the identity that a new keeper needs."""
    story = tell(iterations=10_000)
    story.await_copies(1)
    story.world.records.holder.core.agents.resend_all()
    story.world.run(3)
    story.world.cloud.agents[story.machines[0]]._keep([], {})
    story.world.until(lambda: len(story.times("copy")) > 2, within_s=90)
