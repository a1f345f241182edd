"""However a job is stopped, and however slow its store, the work that was shown as copied is saved.

`python -m tests.sim.test_slow_stops FIRST_SEED END_SEED` draws more stories.
"""

# ruff: noqa: F811

import random
import sys
from unittest.mock import patch

import pytest

from ebbtide.base.trouble import Trouble
from ebbtide.launcher import interface as ranks
from ebbtide.protocol.api import CANCEL_S, LimitsChange
from ebbtide.runtime.coordinator import copies
from tests.sim.test_copies import Story, crash_coordinator, fail_in_a_step, tell  # noqa: F401
from tests.sim.world import World

STOPS = ["suspend", "cancel", "down", "limit", "failure"]
FAULTS = ["none", "failed write", "outage", "takeover", "dead worker", "dead coordinator"]


def workers(story):
    return [task for task in story.world.tasks() if task.order.role == "worker" and task.alive]


def stop(story, how, model="python"):
    client = story.world.client
    if how == "down":
        client.ask("tear_down")
    elif how == "limit":
        client.ask("change_limits", story.job, LimitsChange(max_time_s=1))
    elif how == "failure" and model == "program":
        story.world.judge.jobs[story.job].asked.add("bug")
        workers(story)[0].ranks._tell(ranks.Aborted(5, "a bug"))
    elif how == "failure":
        fail_in_a_step(story)
    else:
        client.ask(how, story.job)


def strike(story, fault):
    world = story.world
    if fault == "failed write":
        worker = workers(story)[-1]
        worker.handle(worker.on_store_delayed, Trouble("status 500"))
    elif fault == "outage":
        world.faults.stop_store(60)
    elif fault == "takeover":
        world.faults.lose_every_controller(3)
    elif fault == "dead worker":
        world.faults.crash_task(workers(story)[-1])
    elif fault == "dead coordinator":
        crash_coordinator(story)


def has_stopped(story):
    return story.record.state in ("suspended", "cancelled", "failed")


def job_of(story):
    return story.world.records.holder.core.jobs[story.job]


def logged(story):
    return "".join(line.text for _, line in job_of(story).log.lines)


def runs_on(story, how, fault):
    """A failure that was never reported is lost with its task. And model ranks refuse a capture now and then, which
    calls a suspension off if their steps are too long for a second try.
    """
    if how == "suspend" and story.world.records.holder and story.record.state == "running":
        return "called off, since it cannot be saved" in logged(story)
    return how == "failure" and fault in ("dead coordinator", "dead worker") and story.record.term > 1


def check_drawn_stop(seed):
    draw = random.Random(seed)
    how, fault = STOPS[seed % len(STOPS)], FAULTS[seed // len(STOPS) % len(FAULTS)]
    model, upload_s = draw.choice(["python", "state only", "program"]), draw.choice([25, 70, 130, 250])
    world = World(seed, speed=1, models=(model,), step_s=2.0, slots=2, suspend_s=draw.choice([80, 100]))
    with world.running(), patch.object(copies, "LARGE_STATE_BYTES", 0):
        story = Story(world, 4, upload_s, 0.25, 100_000, None)
        story.await_copies(1)
        world.run(draw.uniform(0, 1.2 * upload_s))
        copied = max(facts["iteration"] for facts in world.told("copy"))
        stop(story, how, model)
        world.run(draw.uniform(2, upload_s))
        if not has_stopped(story):
            strike(story, fault)
        world.until(lambda: has_stopped(story) or runs_on(story, how, fault), within_s=5 * upload_s + 200)
        kept = (story.record.saved or 0) if has_stopped(story) else job_of(story).work.newest.iteration
        assert kept >= copied, (how, fault, model, upload_s)


@pytest.mark.parametrize("seed", range(3 * len(STOPS) * len(FAULTS)))
def test_a_drawn_stop_saves_what_was_copied(seed):
    check_drawn_stop(seed)


@pytest.mark.parametrize("how", ["cancel", "down", "limit"])
def test_a_job_whose_step_does_not_end_saves_its_copy(how, tell):
    story = tell(iterations=10_000)
    copy, world = story.await_copies(3), story.world
    for worker in workers(story):
        worker.speed = 1e-4
    world.run(3)
    stop(story, how)
    world.until(lambda: has_stopped(story), within_s=400)
    assert story.record.saved >= copy.ref.iteration and story.record.rollbacks == 0


@pytest.mark.parametrize("how", ["cancel", "down", "limit"])
def test_a_stop_ends_though_the_store_stays_full_and_says_what_it_drops(how, tell):
    story = tell(iterations=10_000)
    copy, world = story.await_copies(3), story.world
    world.ground.blobs.capacity = 0
    stop(story, how)
    world.until(lambda: has_stopped(story), within_s=400)
    assert f"its fast copy of iteration {copy.ref.iteration} is dropped" in logged(story)


@pytest.mark.parametrize("how", ["suspend", "cancel"])
def test_one_passing_refusal_after_a_long_wait_for_an_older_save_costs_nothing(how, tell):
    story = tell(iterations=10_000, upload_s=100)
    story.await_copies(2)
    stop(story, how)
    story.world.run(20)
    refusals = ["a child is ending"]
    workers(story)[0].ranks.habits.refusal = lambda *_: refusals.pop() if refusals else None
    story.world.until(lambda: has_stopped(story), within_s=250)
    assert not refusals and story.record.failed_ending is None


def test_cancel_now_gives_up_a_save_that_advances(tell):
    story = tell(iterations=10_000, upload_s=200)
    story.await_copies(2)
    story.world.client.ask("cancel", story.job)
    story.world.run(2 * CANCEL_S)
    assert story.record.state == "suspending"
    story.world.client.ask("cancel", story.job, False)
    story.world.until(lambda: story.record.state == "cancelled", within_s=5)


def test_trouble_ends_when_the_failed_write_succeeds_and_not_with_the_save(tell):
    story = tell(iterations=10_000, upload_s=200)
    story.await_copies(1)
    strike(story, "failed write")
    story.world.until(lambda: job_of(story).attempt.save_trouble, within_s=1)
    story.world.until(lambda: not job_of(story).attempt.save_trouble, within_s=20)


def test_a_failure_keeps_the_save_that_was_under_way_though_its_copy_is_spoiled(tell):
    story = tell(iterations=10_000, upload_s=100)
    copy = story.await_copies(3)
    for machine in copy.holders:
        story.spoil(machine, "flipped")
    fail_in_a_step(story)
    story.world.until(lambda: story.record.state == "failed", within_s=250)
    assert story.record.saved == story.world.told("copied")[0]["iteration"]


@pytest.mark.parametrize("why", ["failure", "limit", "end"])
def test_machines_stay_on_with_no_controller_while_the_last_save_advances(why, tell):
    story = tell(iterations=60 if why == "end" else 10_000)
    copy, world = story.await_copies(2), story.world
    story.upload_s = 500
    if why == "limit":
        world.client.ask(
            "change_limits", story.job, LimitsChange(max_time_s=job_of(story).attempt_s(world.kernel.now) + 20)
        )
        world.run(2)
    world.faults.lose_every_controller(1200)
    if why == "failure":
        fail_in_a_step(story)
    world.until(lambda: any(offer["iteration"] >= copy.ref.iteration for offer in world.told("offer")), within_s=1100)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        try:
            check_drawn_stop(seed)
        except AssertionError as error:
            print(seed, error)
