"""Known issues of `ebbtide put`."""

import pytest

from tests.known_issues.shown import Shown, expect
from tests.runtime.stage import six_ranks
from tests.runtime.test_edits import take


@pytest.mark.xfail(reason="no save holds the point at which the edit was put", raises=Shown, strict=True)
def test_an_edit_that_a_crash_overtakes_does_not_reach_an_earlier_point_of_a_program():
    stage = six_ranks("program", iterations=400)
    stage.run_to(5)
    stage.put()
    stage.begin_term(3)
    taken, put_at = take(stage, term=2), stage.edits[0].not_before
    expect(taken.iteration >= put_at, f"it was put in round {put_at}, and taken before round {taken.iteration}")


@pytest.mark.xfail(reason="the edit waits for an iteration that never comes again", raises=Shown, strict=True)
def test_a_python_job_that_ends_sooner_after_a_rollback_has_the_edit_that_it_had_taken():
    stage = six_ranks("python")
    stage.run_to(30)
    stage.put()
    taken = take(stage)
    stage.job.iterations = 15  # as if it ended by the clock
    stage.begin_term(3)
    assert stage.run() and stage.saved.final
    expect(stage.saved.iteration >= taken.iteration or stage.edits[0].taken.attempt == 2, "it has ended without it")
