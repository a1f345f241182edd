"""See journal/bugs/steering-misses-in-simulation.md."""

import pytest

from benchmarks import scenarios
from benchmarks.scenarios import Setting
from tests.autoscale.rig import LIGHT_RANKS
from tests.autoscale.test_adaptive_fleets import stretches_in_a_drought
from tests.scheduler.test_level import evicted_to_a_slower_machine


@pytest.mark.xfail(reason="jobs with slack run only in idle time, and a stampede leaves none", strict=True)
def test_a_stampede_of_60_jobs_takes_few_handoffs_and_starves_no_job():
    for seed in 1, 2, 3:
        assert scenarios.stampede(Setting(60, seed)).misses == []


@pytest.mark.xfail(reason="jobs spend their slack down to about half a minute, with or without a drought", strict=True)
def test_in_a_drought_the_neighbours_of_a_job_that_leaps_keep_4_percent_of_their_time_as_slack():
    for world in (4, LIGHT_RANKS, 1500), (4,):
        assert max(stretches_in_a_drought(*world)[1].values()) < 1.06


@pytest.mark.xfail(reason="no room is made on a fast machine, and none is bought", strict=True)
def test_a_late_job_leaves_a_slower_machine_though_the_fast_ones_are_full():
    pool, job, slower = evicted_to_a_slower_machine(free_on_fast=0)
    pool.run(300)
    assert slower not in job.members
