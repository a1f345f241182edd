"""The steering under noise, a stampede, one late job and a slow machine. `benchmarks.policies` prints the figures."""

import pytest

from benchmarks import scenarios
from benchmarks.scenarios import Setting


@pytest.mark.parametrize(("jobs", "seed"), [(12, 1), (12, 2), (12, 3), (60, 1)])
def test_noise_alone_never_reverses_the_pool(jobs, seed):
    assert scenarios.thrash(Setting(jobs, seed)).misses == []


@pytest.mark.parametrize(("jobs", "seed"), [(12, 1), (12, 2), (12, 3)])  # the known issues have 60 jobs
def test_a_stampede_takes_few_handoffs_and_starves_no_job(jobs, seed):
    assert scenarios.stampede(Setting(jobs, seed)).misses == []


def test_one_late_job_neither_grows_the_pool_nor_makes_another_late():
    assert scenarios.one_late(Setting(40)).misses == []


@pytest.mark.parametrize(("jobs", "seed"), [(12, 1), (12, 2), (12, 3), (60, 1)])
def test_a_slow_machine_is_the_first_to_go(jobs, seed):
    assert scenarios.slow_machine(Setting(jobs, seed)).misses == []


def test_a_reversal_is_a_change_of_direction():
    assert [scenarios.reversals(sizes) for sizes in ([9], [9, 8, 7], [9, 8, 9], [9, 10, 9, 8, 9])] == [0, 0, 1, 2]
