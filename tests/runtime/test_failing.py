"""A job's failure and its end, on model ranks."""

import pytest

from ebbtide.launcher import interface as ranks
from ebbtide.protocol import peer
from ebbtide.runtime.actions import StorePart
from tests.runtime.stage import six_ranks


@pytest.mark.parametrize("workers", [2, 4])
@pytest.mark.parametrize("block", range(6))
def test_an_error_in_the_step_of_a_move_fails_the_job_at_once_with_its_own_cause(workers, block):
    stage = six_ranks("python", iterations=40)
    stage.run_to(2)
    stage.resize(workers)

    def raise_in_that_step(task, go):
        if go.new:
            error, at = ranks.Failed("a typo"), (block, go.iteration)
            stage.habits.fate = lambda shell, *where: error if where == at else None

    stage.before(peer.Go, None, when=raise_in_that_step)
    assert stage.run(9) and stage.report.failed == "a typo" and stage.term == 1


def test_a_failure_is_reported_though_a_worker_dies_before_it_has_stored_its_last_output():
    stage = six_ranks("python")
    stage.habits.fate = lambda shell, *where: ranks.Failed("a typo") if where == (5, 3) else None
    killed = stage.before(peer.KeepOutput, lambda _: stage.members[0].kill())
    assert stage.run(30) and killed and stage.report.failed == "a typo"


def test_the_final_files_are_stored_only_once_the_ranks_of_every_worker_have_ended():
    stage, order = six_ranks("python", iterations=5), []

    def note(task, what):
        if stage.notes("finishing"):
            order.append(type(what))

    stage.before(peer.Done | StorePart, None, when=note)
    stage.finish_right()
    assert order == [peer.Done] * 3 + [StorePart] * 3
