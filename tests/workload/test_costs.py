"""The costs of a workload's blocks, and their noise."""

import msgspec
import numpy as np
import pytest

from benchmarks import yardstick
from ebbtide.lab.workload.costs import Costs, iteration_noise
from ebbtide.lab.workload.format import Hot, Job, Noise

JOB = Job("a", "sweep", 0, 8, 8, 8, 900, 100, 0, [(10, 20), (500, 160)], 0.4, Hot(0.05, 4, 0.3), Noise(0.1, 0.8, 0.2))


def test_iteration_noise_is_the_yardsticks() -> None:
    assert np.array_equal(iteration_noise(JOB, 7), yardstick.iteration_noise(msgspec.to_builtins(JOB), 7))


@pytest.mark.parametrize("iteration", [0, 163, 323, 899])
def test_without_block_noise_each_block_costs_its_share(iteration: int) -> None:
    job = msgspec.structs.replace(JOB, noise=Noise(0.1, 0.8, 0))
    plain = msgspec.to_builtins(job)
    work_s = (yardstick.mean_work(plain) * yardstick.iteration_noise(plain, 7))[iteration]
    assert np.allclose(Costs(job, 7).blocks(iteration), work_s * yardstick.shares(plain, iteration), rtol=1e-6)


def test_block_noise_has_mean_one_and_the_stated_spread() -> None:
    costs = Costs(msgspec.structs.replace(JOB, hot=None), 7)
    factors = np.array([costs.blocks(k) * JOB.blocks / costs.work_s[k] for k in range(JOB.iterations)])
    assert factors.mean() == pytest.approx(1, abs=0.003)
    assert np.log(factors).std() == pytest.approx(0.2, abs=0.003)
    assert len(np.unique(factors, axis=0)) == JOB.iterations


def test_a_cost_depends_only_on_seed_job_iteration_and_block() -> None:
    costs = Costs(JOB, 7)
    forwards = [costs.blocks(k) for k in range(JOB.iterations)]
    assert all(np.array_equal(Costs(JOB, 7).blocks(k), forwards[k]) for k in (899, 0, 400))
    assert not np.array_equal(Costs(JOB, 8).blocks(0), forwards[0])
    assert not np.array_equal(Costs(msgspec.structs.replace(JOB, name="b"), 7).blocks(0), forwards[0])
