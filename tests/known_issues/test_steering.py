"""See journal/bugs/steering-misses-in-simulation.md."""

import pytest

from benchmarks import scenarios
from benchmarks.scenarios import Setting
from tests.autoscale.rig import LIGHT_RANKS
from tests.autoscale.test_adaptive_fleets import stretches_in_a_drought
from tests.scheduler.test_admit_load import ByLoadStorm


@pytest.mark.xfail(reason="jobs with slack run only in idle time, and a stampede leaves none", strict=True)
def test_a_stampede_of_60_jobs_takes_few_handoffs_and_starves_no_job():
    assert scenarios.stampede(Setting(60, 1)).misses == []


@pytest.mark.xfail(reason="a job that yields still goes before neighbours that have ample slack", strict=True)
def test_in_a_drought_the_neighbours_of_a_job_that_leaps_keep_4_percent_of_their_time_as_slack():
    assert max(stretches_in_a_drought(4, LIGHT_RANKS, 1500)[1].values()) < 1.06


@pytest.mark.xfail(reason="a worker is spread to a machine, and then relieved from it", strict=True)
def test_moves_end_in_a_pool_that_admits_by_load_and_is_at_its_quota():
    ByLoadStorm(50).play()
