"""A job with a mistake in its code fails promptly, with the cause."""

import pytest

from ebbtide.launcher import interface as ranks
from tests.runtime.stage import Stage
from tests.sim.ring import Ring


@pytest.mark.parametrize(
    ("fate", "cause"),
    [(ranks.Failed("ZeroDivisionError"), "ZeroDivisionError"), ("hang", "deadlock in iteration 3")],
)
def test_a_faulty_job_fails_promptly_with_the_cause(fate, cause):
    stage = Stage(Ring(6, 41), 3)
    stage.habits.fate = lambda shell, rank, step: fate if (rank, step) == (4, 3) else None
    assert stage.run(12)
    assert cause in stage.report.failed


def test_a_slow_worker_is_no_deadlock():
    stage = Stage(Ring(6, 41), 3)
    stage.run_to(3)
    slow = stage.tasks[stage.report.members[1]]
    slow.pause()
    assert not stage.run(120)
    slow.resume()
    stage.finish_right()
    assert stage.term == 1
