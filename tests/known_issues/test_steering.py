"""See journal/bugs/steering-misses-in-simulation.md."""

import pytest

from benchmarks import scenarios
from benchmarks.scenarios import Setting
from tests.autoscale.rig import LIGHT_RANKS
from tests.autoscale.test_adaptive_fleets import stretches_in_a_drought


@pytest.mark.xfail(reason="jobs with slack run only in idle time, and a stampede leaves none", strict=True)
def test_a_stampede_of_60_jobs_takes_few_handoffs_and_starves_no_job():
    assert scenarios.stampede(Setting(60, 1)).misses == []


@pytest.mark.xfail(reason="jobs spend their slack down to about half a minute, with or without a drought", strict=True)
def test_in_a_drought_the_neighbours_of_a_job_that_leaps_keep_4_percent_of_their_time_as_slack():
    for world in (4, LIGHT_RANKS, 1500), (4,):
        assert max(stretches_in_a_drought(*world)[1].values()) < 1.06
