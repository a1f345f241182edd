"""What a job does about a notice of preemption, and about a limit while no controller is there."""

import pytest

from ebbtide.runtime.actions import StorePart
from tests.runtime.stage import KINDS, six_ranks
from tests.runtime.test_notices import NOTICE_S, give_notice

pytestmark = pytest.mark.parametrize("kind", KINDS)


def running(kind):
    stage = six_ranks(kind, iterations=1000)
    stage.run_to(2)
    return stage, stage.tasks[stage.report.task].core


def test_a_job_that_cannot_move_saves_during_the_notice(kind):
    stage, coordinator = running(kind)
    coordinator.attempt.checkpointer.due_at += 600
    noticed_at = coordinator.attempt.rounds.iteration
    give_notice(stage, stage.report.members[:1])
    stage.run(NOTICE_S)
    assert stage.saved.iteration > noticed_at


def test_an_upload_that_outlasts_the_notice_costs_no_rollback_and_no_output(kind):
    stage, _ = running(kind)
    worker, held = stage.members[0], []
    carry_out = worker.carry_out
    worker.carry_out = lambda action: (
        held.append(action) if type(action) is StorePart and not held else carry_out(action)
    )
    assert stage.run(until=lambda: held)
    ending = [stage.report.task, *stage.report.members]
    give_notice(stage, ending, 3 * NOTICE_S)
    stage.resize(3, keep=0, move_coordinator=True)
    stage.run(3 * NOTICE_S)
    assert stage.notes("gave_up_save") and not any(stage.tasks[task].alive for task in ending)
    stage.finish_right()
    assert stage.term == 1


def test_at_its_limit_a_job_saves_and_stands_still_until_a_controller_lets_it_go_on(kind):
    stage, coordinator = running(kind)
    stage.limit_s = 8.0
    stage.direct()
    direct, stage.direct = stage.direct, lambda: None
    stage.run(15)
    stood_at = coordinator.attempt.rounds.iteration
    stage.run(60)
    assert coordinator.attempt.rounds.iteration == stood_at and coordinator.attempt.checkpointer.has_stored(stood_at)
    assert coordinator.attempt.phase == "running" and not coordinator.serving
    stage.limit_s, stage.direct = None, direct
    stage.finish_right()
    assert stage.term == 1
