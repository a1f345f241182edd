"""See journal/bugs/steering-misses-in-simulation.md."""

import pytest

from benchmarks import scenarios
from benchmarks.scenarios import Setting


@pytest.mark.xfail(reason="jobs with slack run only in idle time, and a stampede leaves none", strict=True)
def test_a_stampede_of_60_jobs_takes_few_handoffs_and_starves_no_job():
    assert scenarios.stampede(Setting(60, 1)).misses == []
