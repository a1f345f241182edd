"""Known issues of programs that wait for a long time."""

import pytest

from tests.runtime.test_programs import six_ranks


@pytest.mark.xfail(reason="a wait cannot be told from a hang", raises=AssertionError, strict=True)
def test_a_program_that_falls_quiet_is_saved_once():
    stage = six_ranks("program")
    stage.habits.cost_s = lambda shell, rank, step: 1e6 if (rank, step) == (2, 10) else 0.1
    stage.run(25)
    assert len(stage.saves) == 1
    stage.run(200)
    assert len(stage.saves) == 1 and stage.report.iteration == stage.saved.iteration
