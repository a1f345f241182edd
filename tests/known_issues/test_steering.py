"""See journal/bugs/steering-misses-in-simulation.md."""

import pytest

from benchmarks import scenarios
from benchmarks.scenarios import Setting


@pytest.mark.xfail(reason="no whole number of machines holds the jobs' slack still", strict=True)
def test_noise_alone_never_reverses_a_small_pool():
    assert scenarios.thrash(Setting(12, 2)).misses == []


@pytest.mark.long
@pytest.mark.timeout(900)
@pytest.mark.xfail(reason="jobs with slack run only in idle time, and a stampede leaves none", strict=True)
def test_a_stampede_of_400_jobs_takes_few_handoffs_and_starves_no_job():
    assert scenarios.stampede(Setting(400, 1)).misses == []
