"""The steering under noise, a stampede, one late job and a slow machine. `benchmarks.policies` prints the figures."""

import pytest

from benchmarks import scenarios
from benchmarks.scenarios import Setting

FULL_SIZE = pytest.param(400, 1, marks=pytest.mark.long)
SIZES = pytest.mark.parametrize(("jobs", "seed"), [(12, 1), (12, 2), (12, 3), FULL_SIZE])


@SIZES
def test_noise_alone_never_reverses_the_pool(jobs, seed):
    assert scenarios.thrash(Setting(jobs, seed)).misses == []


@SIZES
def test_a_stampede_takes_few_handoffs_and_starves_no_job(jobs, seed):
    assert scenarios.stampede(Setting(jobs, seed)).misses == []


@pytest.mark.parametrize(("jobs", "seed"), [(40, 1), FULL_SIZE])
def test_one_late_job_does_not_grow_the_pool(jobs, seed):
    assert scenarios.one_late(Setting(jobs, seed)).misses == []


@SIZES
def test_a_slow_machine_is_the_first_to_go(jobs, seed):
    assert scenarios.slow_machine(Setting(jobs, seed)).misses == []


def test_a_reversal_is_a_change_of_direction():
    assert [scenarios.reversals(sizes) for sizes in ([9], [9, 8, 7], [9, 8, 9], [9, 10, 9, 8, 9])] == [0, 0, 1, 2]
