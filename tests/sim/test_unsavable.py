"""A job that must stop, and cannot be saved, keeps its files and output beside its last checkpoint."""

# ruff: noqa: F811

import pytest

from ebbtide.protocol.api import CANCEL_S, LimitsChange
from tests.sim.owners import NO_LIMIT
from tests.sim.test_copies import tell  # noqa: F401

MODELS = ["python", "program"]


def unsavable(tell, model, iterations=80):
    """The job has saved, and has then run on for 20 s with a socket."""
    story = tell(upload_s=0.1, cpu_s=0.005, iterations=iterations, is_large=False, model=model)
    story.world.until(lambda: story.times("saved"))
    refuse(story, "rank 1 has a socket")
    story.world.run(20)
    return story, story.record.saved


def refuse(story, cause):
    for task in story.world.tasks():
        if task.order.role == "worker":
            task.ranks.habits.refusal = lambda *_: cause


def check_and_resume(story, saved, reached):
    work = story.world.records.holder.core.jobs[story.job].work
    assert work.readable[0].iteration >= reached > saved
    assert (work.restorable[0].iteration, work.exit_status, story.record.error) == (saved, None, None)
    story.world.ground.watchers.append(lambda *_: refuse(story, None))
    story.world.client.ask("resume", story.job, NO_LIMIT)
    story.world.until(lambda: story.record.saved > saved)
    assert story.record.restore.iteration == saved and story.record.failed_ending is None


def reached(story):
    return story.world.told("iteration")[-1]["iteration"]


@pytest.mark.parametrize("model", MODELS)
def test_a_cancellation_stores_the_files_and_keeps_the_last_checkpoint(model, tell):
    story, saved = unsavable(tell, model)
    before = reached(story)
    story.world.client.ask("cancel", story.job)
    story.world.until(lambda: story.record.state == "cancelled", within_s=CANCEL_S)
    check_and_resume(story, saved, before)
    story.finish_promptly()


@pytest.mark.parametrize("model", MODELS)
@pytest.mark.parametrize("has_controller", [True, False])
def test_so_does_a_limit(model, has_controller, tell):
    story, saved = unsavable(tell, model, iterations=10_000)
    before, world = reached(story), story.world
    world.client.ask("change_limits", story.job, LimitsChange(max_time_s=70))
    world.run(3)
    if not has_controller:
        world.faults.lose_every_controller(200)
    world.until(lambda: story.record.state == "suspended", within_s=400)
    assert story.record.stop_cause == "limit"
    check_and_resume(story, saved, before)


def test_a_job_that_can_be_saved_again_in_time_is_not_killed(tell):
    story, saved = unsavable(tell, "python")
    story.world.client.ask("cancel", story.job)
    story.world.run(1)
    refuse(story, None)
    story.world.until(lambda: story.record.state == "cancelled", within_s=CANCEL_S)
    assert story.record.saved > saved and story.record.failed_ending is None


def test_a_cancellation_waits_for_files_that_are_being_stored(tell):
    story, _ = unsavable(tell, "program")
    for worker in (task for task in story.world.tasks() if task.order.role == "worker"):
        worker._store = lambda part, worker=worker, store=worker._store: worker.after(100, store, part)
    story.world.client.ask("cancel", story.job)
    story.world.until(lambda: story.record.state == "cancelled", within_s=120)
    assert story.record.failed_ending


@pytest.mark.parametrize("model", MODELS)
def test_a_stop_that_is_called_off_after_the_ranks_were_killed_is_a_rollback(model, tell):
    story, saved = unsavable(tell, model)
    world = story.world
    for worker in (task for task in world.tasks() if task.order.role == "worker"):
        worker._store = lambda part, worker=worker, store=worker._store: worker.after(3, store, part)
    world.client.ask("cancel", story.job)
    world.until(lambda: story.times("finishing"), within_s=CANCEL_S)
    world.client.ask("resume", story.job)
    world.ground.watchers.append(lambda *_: refuse(story, None))
    for task in world.tasks():
        world.faults._excuse_task(task, 60)
    assert story.await_recovery() == saved
    story.finish_promptly()
