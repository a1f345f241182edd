"""Generated workloads, one job at a time in virtual time."""

import numpy as np
import pytest

from ebbtide.policy.registry import make_policy
from ebbtide.simulate.job import VirtualJob
from ebbtide.workload.costs import Costs
from ebbtide.workload.generate import FAMILIES, generate
from tests.policy.rig import BOOT_S, seats


def fixed_size_s(job, seed):
    costs, firsts = Costs(job, seed), np.arange(job.workers) * job.blocks // job.workers
    return sum(float(np.add.reduceat(costs.blocks(k), firsts).max()) + job.serial_s for k in range(job.iterations))


@pytest.mark.parametrize("family", FAMILIES)
def test_no_job_is_late_though_every_growth_takes_the_longest_boot(family):
    workload = generate(family, seed=11, jobs=4)
    for job in workload.jobs:
        run, asked, ready_s, now = VirtualJob(job, workload.seed, make_policy("adaptive")), job.workers, 0.0, 0.0
        while run.finished_s is None:
            if len(run.members) != asked and not run.changing and (now >= ready_s or asked < len(run.members)):
                run.assign(now, seats(asked))
            run.advance(now := run.next_s)
            before, asked = asked, run.decide(now, asked, BOOT_S).size
            ready_s = now + BOOT_S if asked > before else ready_s
        assert run.finished_s <= 1.10 * fixed_size_s(job, workload.seed), job


def test_a_seed_fixes_a_workload():
    assert generate("saw", 1, 3) == generate("saw", 1, 3) != generate("saw", 2, 3)
    with pytest.raises(ValueError, match="unknown family 'sow'"):
        generate("sow", 1)


def test_short_jobs_take_three_minutes_and_capped_ones_cannot_grow():
    assert all(150 < fixed_size_s(job, 5) < 260 for job in generate("short", 5, 10).jobs)
    assert all(job.max_workers == job.workers for job in generate("capped", 5, 10).jobs)


def test_a_crash_loses_the_iterations_since_the_checkpoint_and_their_shadow():
    job = generate("mixed", 3, 1).jobs[0]
    run = VirtualJob(job, 3, make_policy("adaptive"))
    run.assign(0, seats(job.workers))
    run.advance(100)
    run.advance(run.next_s)
    reached = run.iteration
    run.crash(105)
    assert (run.rollbacks, run.members) == (1, {})
    assert 0 < run.gauge.load().iterations == run.iteration <= reached
    assert run.decide(105, 17, BOOT_S).size == 17
    run.assign(106, seats(job.min_workers))
    run.advance(1e9)
    assert run.gauge.load().shadow_s == pytest.approx(fixed_size_s(job, 3), rel=1e-3)
