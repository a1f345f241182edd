"""Known issues of the allocator, the baseline and the simulator."""

from pathlib import Path

import pytest

from ebbtide.job.spec import Limits
from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload.format import load
from tests.autoscale.rig import Solver, Steered
from tests.autoscale.test_real_cores import baseline_over_truth, with_growing_work
from tests.scheduler.rig import ROUNDING, SLOTS, Pool
from tests.scheduler.test_quota import place, pool_of, resized


@pytest.mark.xfail(reason="cores are never taken back from a running job", strict=True)
def test_a_new_job_starts_in_time_though_another_has_grown_to_the_whole_quota():
    pool = Pool(quota=1)
    resized(pool, pool.start("grown", 2), SLOTS)
    new = pool.submit("new", 2)
    pool.until(lambda: new.size == 2, within_s=100)


@pytest.mark.xfail(reason="a worker's share of a claim cannot be split between two machines", strict=True)
def test_a_job_starts_at_the_quota_though_no_worker_fits_in_any_free_fraction():
    pool, machines = pool_of(4, slots=1)
    place(pool, "sharer", dict.fromkeys(machines, 1), claim=2.4).limits = Limits(3, 1, 4)
    new = pool.submit("new", 1)
    pool.until(lambda: new.size == 1, within_s=200)


@pytest.mark.xfail(reason="the two halves of a swap are separate handoffs", strict=True)
def test_claims_fit_their_machine_when_half_of_a_swap_is_declined():
    pool, machines = pool_of(2, SLOTS)
    jobs = [place(pool, f"job-{machine}", {machine: SLOTS}, claim=SLOTS) for machine in machines]
    for job in jobs:
        job.share(SLOTS)
    jobs[0].declines = 1
    for _ in range(10):
        pool.tick()
        assert max(sum(job.members.get(machine, 0) for job in jobs) for machine in machines) <= SLOTS + ROUNDING


@pytest.mark.xfail(reason="no run in small blocks shows what large ones would have taken", strict=True)
@pytest.mark.parametrize("small_blocks_take", [1.43, 0.5])
def test_the_baseline_is_the_time_of_the_mpi_program_with_one_large_block_a_rank(small_blocks_take):
    solver = Solver(serial_s=0.0, contention=lambda _: small_blocks_take, computes=True)
    assert solver.run(50).baseline_s == pytest.approx(solver.fixed_s, rel=0.03)


@pytest.mark.xfail(reason="until a block moves, heavier work on one machine looks like a busy memory bus", strict=True)
def test_the_baseline_of_a_memory_bound_job_that_never_moves_follows_work_that_grows_on_one_machine():
    assert baseline_over_truth(with_growing_work(block_bytes=32 << 20)) == pytest.approx(1, abs=0.03)


@pytest.mark.xfail(reason="more workers do not make up for the time that messages cost", strict=True)
def test_a_job_whose_messages_cost_a_quarter_more_than_under_mpi_ends_within_its_stretch():
    solver = Solver(overhead_s=lambda size: 0.3 * size / 32, serial_s=0.6, work_s=lambda _: 19.2)
    Steered(solver).run(600)
    assert solver.now <= solver.limits.stretch * solver.fixed_s


@pytest.mark.xfail(reason="the simulator has no model of a host that is short of CPU", strict=True)
def test_the_simulated_bill_is_within_3_percent_of_that_measured_on_an_overloaded_host():
    """journal/simulating-shared-cores.md has the replay."""
    report = simulate(load(Path(__file__).parents[2] / "workloads/desk.json"), processes=1)
    assert report.machine_minutes == pytest.approx(352, rel=0.03)
