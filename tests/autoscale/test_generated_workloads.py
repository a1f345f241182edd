"""Generated workloads, one job at a time in virtual time."""

import numpy as np
import pytest

from ebbtide.autoscale.registry import make_policy
from ebbtide.lab.simulate.job import VirtualJob
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.generate import generate
from tests.autoscale.rig import BOOT_S, tasks
from tests.simulate.alone import Alone


def fixed_size_s(job, seed):
    costs, firsts = Costs(job, seed), np.arange(job.workers) * job.blocks // job.workers
    return sum(float(np.add.reduceat(costs.blocks(k), firsts).max()) + job.serial_s for k in range(job.iterations))


def test_a_seed_fixes_a_workload():
    assert generate("saw", 1, 3) == generate("saw", 1, 3) != generate("saw", 2, 3)
    with pytest.raises(ValueError, match="unknown family 'sow'"):
        generate("sow", 1)


def test_short_jobs_take_three_minutes_and_capped_ones_cannot_grow():
    assert all(150 < fixed_size_s(job, 5) < 260 for job in generate("short", 5, 10).jobs)
    assert all(job.max_workers == job.workers for job in generate("capped", 5, 10).jobs)


def test_a_crash_loses_the_iterations_since_the_checkpoint_and_their_baseline():
    job = generate("mixed", 3, 1).jobs[0]
    run = VirtualJob(job, 3, make_policy("adaptive"))
    alone = Alone(run)
    alone.assign(tasks(job.workers))
    alone.run(105)
    reached = run.iteration
    alone.crash()
    assert (run.rollbacks, run.size) == (1, 0)
    assert 0 < run.model.load().iterations == run.iteration <= reached
    assert run.decide(105, 17, BOOT_S, None).size == 17
    alone.assign(tasks(job.min_workers))
    alone.run(1e9)
    assert run.model.load().baseline_s == pytest.approx(fixed_size_s(job, 3), rel=1e-3)
