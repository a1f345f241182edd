"""Generated workloads."""

import numpy as np
import pytest

from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.generate import generate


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
