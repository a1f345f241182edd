"""Known issues of the allocator, the baseline and the simulator."""

from pathlib import Path

import numpy as np
import pytest

from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload.format import load
from tests.autoscale.rig import Solver, Steered
from tests.autoscale.test_dear_sharing import worst_stretch_where_fixed_is_on_time
from tests.autoscale.test_real_cores import heavier_on_one_machine, never_moved
from tests.known_issues.shown import Shown, expect
from tests.scheduler.rig import SLOTS, Pool
from tests.scheduler.test_admit_load import GAINING
from tests.scheduler.test_quota import SEEDS_THAT_WAIT, resized, start_the_last_job_that_fits
from tests.scheduler.test_sizes import Hosts


@pytest.mark.xfail(reason="cores are never taken back from a running job", strict=True)
def test_a_new_job_starts_in_time_though_another_has_grown_to_the_whole_quota():
    pool = Pool(quota=1)
    resized(pool, pool.start("grown", 2), SLOTS)
    new = pool.submit("new", 2)
    pool.until(lambda: new.size == 2, within_s=100)


@pytest.mark.xfail(reason="no run in small blocks shows what large ones would have taken", strict=True)
@pytest.mark.parametrize("small_blocks_take", [1.43, 0.5])
def test_the_baseline_is_the_time_of_the_mpi_program_with_one_large_block_a_rank(small_blocks_take):
    solver = Solver(serial_s=0.0, contention=lambda _: small_blocks_take, computes=True)
    assert solver.run(50).baseline_s == pytest.approx(solver.fixed_s, rel=0.03)


@pytest.mark.xfail(reason="a process of no job that slows the blocks and not the probe looks like work", strict=True)
def test_a_busy_cache_that_the_probe_misses_is_not_taken_for_work():
    solver = never_moved(block_bytes=32 << 20)
    for iteration in range(200):
        solver.step(spoil=lambda timings, k=iteration: np.multiply(timings, heavier_on_one_machine(k), out=timings))
    assert solver.model.load().baseline_s < solver.fixed_s * 1.03


@pytest.mark.xfail(reason="more workers do not make up for the time that messages cost", strict=True)
def test_a_job_whose_messages_cost_a_quarter_more_than_under_mpi_ends_within_its_stretch():
    solver = Solver(overhead_s=lambda size: 0.3 * size / 32, serial_s=0.6, work_s=lambda _: 19.2)
    Steered(solver).run(600)
    assert solver.now <= solver.limits.stretch * solver.fixed_s


@pytest.mark.xfail(reason="a job that more workers should speed up tries sharing before it has slack", strict=True)
def test_a_widened_job_is_on_time_whenever_it_would_be_under_fixed_though_its_first_shared_cores_are_slow():
    assert worst_stretch_where_fixed_is_on_time(True, 0.04, 0.4) <= 1.10


@pytest.mark.xfail(reason="the simulator has no model of a host that is short of CPU", strict=True)
def test_the_simulated_bill_is_within_3_percent_of_that_measured_on_an_overloaded_host():
    """journal/simulating-shared-cores.md has the replay."""
    report = simulate(load(Path(__file__).parents[2] / "workloads/desk.json"))
    assert report.machine_minutes == pytest.approx(352, rel=0.03)


@pytest.mark.xfail(reason="no worker fits in any free fraction, and no job is made to give one up", strict=True)
@pytest.mark.parametrize("seed", SEEDS_THAT_WAIT)
def test_the_last_job_that_fits_the_quota_starts_though_the_free_cores_are_in_small_fractions(seed):
    start_the_last_job_that_fits(seed)


@pytest.mark.xfail(
    reason="a job that shares keeps its room, and a new one needs whole cores", strict=True, raises=Shown
)
def test_admission_by_load_starts_a_second_job_as_large_as_the_host_beside_one_that_needs_little():
    pool = Hosts([4], admit_by_load=True)
    first = pool.start("first", 4)
    first.share(1.1, **GAINING)
    pool.until(lambda: first.need)
    second = pool.submit("second", 4)
    pool.run(600)
    expect(second.size, "it waits for the first to end")


@pytest.mark.xfail(reason="workers that make way may squeeze those that share cores", strict=True, raises=Shown)
def test_a_job_that_shares_cores_keeps_its_room_when_another_starts_at_the_quota():
    pool = start_the_last_job_that_fits(4)
    fullest = max(cores / pool.slots_of(machine) for machine, cores in pool.planned().items())
    expect(fullest < 1.05, f"its jobs need {fullest:.2f} times the cores of one machine")
