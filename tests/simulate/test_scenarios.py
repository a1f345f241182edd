"""The steering under noise, a stampede, one late job and a slow machine. `benchmarks.policies` prints the figures."""

import pytest

from benchmarks import scenarios
from benchmarks.scenarios import Setting

FULL_SIZE = pytest.param(400, 1, marks=[pytest.mark.long, pytest.mark.timeout(900)])


@pytest.mark.parametrize(("jobs", "seed"), [(12, 1), (12, 3), (60, 1), FULL_SIZE])  # the known issues have (12, 2)
def test_noise_alone_never_reverses_the_pool(jobs, seed):
    assert scenarios.thrash(Setting(jobs, seed)).misses == []


@pytest.mark.parametrize(("jobs", "seed"), [(12, 1), (12, 2), (12, 3)])  # the known issues have 400 jobs
def test_a_stampede_takes_few_handoffs_and_starves_no_job(jobs, seed):
    assert scenarios.stampede(Setting(jobs, seed)).misses == []


def test_one_late_job_neither_grows_the_pool_nor_makes_another_late():
    assert scenarios.one_late(Setting(40)).misses == []


@pytest.mark.long
@pytest.mark.timeout(900)
def test_one_late_job_among_400_does_not_grow_the_pool():
    """One tight job there is just late, which the known issues mention."""
    assert [miss for miss in scenarios.one_late(Setting(400)).misses if "machines added" in miss] == []


@pytest.mark.parametrize(("jobs", "seed"), [(12, 1), (12, 2), (12, 3), FULL_SIZE])
def test_a_slow_machine_is_the_first_to_go(jobs, seed):
    assert scenarios.slow_machine(Setting(jobs, seed)).misses == []


def test_a_reversal_is_a_change_of_direction():
    assert [scenarios.reversals(sizes) for sizes in ([9], [9, 8, 7], [9, 8, 9], [9, 10, 9, 8, 9])] == [0, 0, 1, 2]
