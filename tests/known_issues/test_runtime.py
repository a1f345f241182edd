"""Known issues of workers, coordinators and agents."""

import pytest

from tests.runtime.test_stall_leaks import machines_kept_s


@pytest.mark.xfail(reason="with no controller, a silent step of over 110 s cannot be told from a hang", strict=True)
def test_a_job_with_silent_steps_of_200_s_keeps_its_machines_with_no_controller():
    assert machines_kept_s({now: now == 200 for now in range(1, 201)}, iteration_s=200) > 200
