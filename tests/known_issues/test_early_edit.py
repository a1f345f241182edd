"""A known issue of `ebbtide put`."""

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
