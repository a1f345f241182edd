"""A job saves before a preempted machine ends, and no slow upload holds it on one that it has left."""

import pytest

from ebbtide.runtime.coordinator import checkpointer
from tests.runtime.stage import Stage
from tests.sim.ring import Ring

NOTICE_S = 8.0


def give_notice(stage, tasks, left_s=NOTICE_S):
    stage.tasks[stage.report.task].on_notice(tasks, left_s)


def test_a_job_that_cannot_move_saves_early_in_the_notice_and_again_near_its_end():
    stage = Stage(Ring(iterations=150), 3)
    stage.run_to(3)
    stage.tasks[stage.report.task].core.attempt.checkpointer.due_at += 600
    give_notice(stage, stage.report.members[:1])
    stage.run(NOTICE_S / 2)
    halfway = stage.report.iteration
    assert len(stage.saves) == 1
    stage.run(NOTICE_S / 2)
    assert len(stage.saves) == 2 and stage.saved.iteration > halfway
    stage.finish_right()


def test_a_job_that_moves_at_once_takes_no_extra_checkpoint():
    stage = Stage(Ring(iterations=150), 3)
    stage.run_to(3)
    stage.tasks[stage.report.task].core.attempt.checkpointer.due_at += 600
    give_notice(stage, stage.report.members)
    stage.resize(3, keep=0)
    stage.run(NOTICE_S)
    assert stage.report.settled == stage.assignment.number and not stage.saves


@pytest.mark.parametrize("inline_bytes", [0, 3000], ids=["output is stored", "output is handed over"])
@pytest.mark.parametrize(("keep", "move_coordinator"), [(1, False), (1, True), (3, True)])
@pytest.mark.parametrize("slow", ["upload_s", "files_s"])
def test_an_upload_that_outlasts_the_notice_costs_no_rollback_and_no_output(
    monkeypatch, inline_bytes, keep, move_coordinator, slow
):
    monkeypatch.setattr(checkpointer, "INLINE_BYTES", inline_bytes)
    stage = Stage(Ring(iterations=200, padding=1000), 3)
    stage.run_to(3)
    before = {stage.report.task, *stage.report.members}
    slowed = stage.report.members[1:]
    for task in slowed:  # the other's part is stored in time
        setattr(stage.tasks[task], slow, 2 * NOTICE_S)
    assert stage.run(until=lambda: stage.notes("part"))
    stage.resize(3, keep, move_coordinator)
    ending = sorted(before - {stage.assignment.coordinator, *stage.assignment.workers})
    give_notice(stage, ending)
    stage.run(NOTICE_S)
    assert not any(stage.tasks[task].alive for task in ending)
    stage.finish_right()
    # Only files that are slow to leave a worker cost the checkpoint.
    is_lost = slow == "files_s" and not {*ending}.isdisjoint(slowed)
    assert (len(stage.notes("gave_up_save")), stage.term) == (is_lost, 1)
    assert is_lost or stage.saves[0].iteration == stage.notes("copied")[0]["iteration"]
