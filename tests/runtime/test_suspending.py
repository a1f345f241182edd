"""A job stands still while it is saved for a suspension, and goes on if none follows."""

import pytest

from ebbtide.runtime.coordinator.attempt import HOLD_S
from tests.runtime.stage import Stage
from tests.sim.ring import Ring


def ask(stage, save_now):
    stage.save_now = save_now
    stage.direct()


def stands(stage):
    return stage.report.offer and not stage.report.runs_on


def computed(stage):
    return 1 + max(note["iteration"] for note in stage.notes("computed"))


@pytest.mark.parametrize("seed", range(8))
def test_no_step_follows_the_checkpoint_until_the_controller_has_been_away_for_long(seed):
    stage = Stage(Ring(iterations=60), 3, seed, stall_s=5.0)
    stage.run_to(3)
    stage.resize(2, move_coordinator=bool(seed % 2))
    stage.run(seed / 4)
    ask(stage, True)
    assert stage.run(until=lambda: stage.notes("part"))
    direct, stage.direct = stage.direct, lambda: None
    stage.run(HOLD_S - 2)
    assert stands(stage) and computed(stage) == stage.saved.iteration
    stage.run(10)
    assert not stands(stage) and computed(stage) > stage.saves[0].iteration
    stage.direct = direct
    ask(stage, False)
    stage.finish_right()
    assert stage.term == 1


@pytest.mark.parametrize("seed", range(20))
def test_suspensions_that_are_called_off_at_any_moment_leave_right_checkpoints(seed):
    stage = Stage(Ring(iterations=40), 3, seed)
    draw = stage.kernel.random
    while not stage.run(draw.choice([0.002, 0.02, 0.2, 1.0]) * draw.random()):
        ask(stage, not stage.save_now)
        if stage.report and stage.report.phase == "running" and draw.random() < 0.1:
            stage.resize(draw.randint(1, 4), move_coordinator=draw.random() < 0.5)
        elif draw.random() < 0.02:
            stage.begin_term(3)
    stage.finish_right()


@pytest.mark.parametrize("hangs", [False, True])
def test_a_worker_that_hangs_in_its_copy_is_a_stall_and_a_slow_upload_is_not(hangs):
    stage = Stage(Ring(iterations=100_000), 3)
    stage.run_to(2)
    for worker in (workers := stage.members):
        worker.upload_s = 10_000.0
    ask(stage, True)
    assert stage.run(until=lambda: stage.notes("copied"))
    if hangs:
        workers[0].on_message = lambda *_: None
    assert stage.run(stage.spec.stall_s + 10, until=lambda: stage.term == 2) == hangs
    assert stage.notes("hold") and all("stall_s" in note["cause"] for note in stage.notes("broken"))


def test_a_job_whose_suspension_is_called_off_iterates_on_while_its_upload_waits():
    stage = Stage(Ring(iterations=100_000), 3)
    stage.run_to(2)
    for worker in stage.members:
        worker.upload_s = 10_000.0
    ask(stage, True)
    assert stage.run(until=lambda: stage.notes("copied"))
    stage.save_now = False
    stage.run_to(200)
    assert not stage.saves and stage.term == 1
