"""Known false verdicts of the audit."""

import pytest

from ebbtide.lab.audit.attempts import Attempt
from ebbtide.lab.audit.capacity import judge_attempt
from ebbtide.lab.audit.checks import new_checks
from ebbtide.lab.audit.records import JobRecord


@pytest.mark.xfail(reason="only a final checkpoint ends the iterations", raises=AssertionError, strict=True)
def test_a_job_may_wait_for_its_checkpoints_after_its_last_iteration():
    lines = [{"e": "iteration", "iteration": number, "t": float(number), "wall_s": 1.0} for number in range(5)]
    # A real offer does not yet say `stopped`, without which this would look like a true stall.
    lines.append({"e": "offer", "iteration": 5, "t": 20.0, "stopped": True, "final": False})
    attempt, checks = Attempt("job", 1), new_checks(skip=())
    attempt.coordinators[0] = {}, lines
    judge_attempt(checks, attempt, JobRecord(), refused=[10.0], injected=[], end=44.0)
    assert checks["keeps-running"].examples == []
