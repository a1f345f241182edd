"""The owner's own fixed-size time, for a job that is part done. An iteration's estimate is 1.2 s."""

import pytest
from msgspec import structs

from ebbtide.model.lateness import Times, cautious_slack_s, lateness
from ebbtide.model.reference import with_reference
from tests.autoscale.rig import Solver


def judged(is_complete=False, **reference):
    """The slack and the verdict after 100 iterations, which took 120 s."""
    solver = Solver()
    load = with_reference(solver.run(100), structs.replace(solver.limits, **reference), 1.0, is_complete)
    verdict = lateness(load, Times(120.0, 0.0, 0.0), 1.1, is_complete, can_speed_up=True)
    return cautious_slack_s(load, 1.1, 120.0), verdict and verdict[:10]


def test_the_time_of_the_whole_job_earns_no_slack_before_the_job_is_complete():
    assert judged(reference_s=1000) == judged()
    assert judged(reference_s=1000, is_complete=True) == (pytest.approx(980), None)


def test_a_job_that_has_outlasted_its_whole_time_is_late_whatever_the_estimate():
    assert judged(reference_s=60) == (pytest.approx(-54), "late: 1.98")


@pytest.mark.parametrize(("reference_s", "slack_s", "verdict"), [(20, 100, None), (10, -10, "late: 1.19")])
def test_each_iteration_earns_its_part_of_a_time_for_several(reference_s, slack_s, verdict):
    assert judged(reference_s=reference_s, reference_iterations=10) == (pytest.approx(slack_s), verdict)
