"""A job that shares its machines' cores with other jobs."""

import numpy as np
import pytest
from msgspec.structs import asdict

from ebbtide.job.spec import Limits
from ebbtide.model.performance import PerformanceModel
from ebbtide.model.speeds import WANDER
from tests.autoscale.rig import Solver, tasks
from tests.autoscale.test_real_cores import baseline_over_truth


@pytest.mark.parametrize("work_s", [32.0, 1.0])
def test_waiting_for_a_core_changes_nothing_but_the_wall_time(work_s):
    alone = Solver(work_s=lambda _: work_s, serial_s=work_s / 200, noise=0.05).run(200)
    shared = Solver(work_s=lambda _: work_s, serial_s=work_s / 200, noise=0.05, core_wait_s=lambda _: 2.0).run(200)
    waited = {"wall_s": alone.wall_s + 400, "core_wait_s": 400, "iteration_s": alone.iteration_s + 2}
    expected = {name: value for name, value in asdict(alone).items() if isinstance(value, int | float)} | waited
    assert {name: getattr(shared, name) for name in expected} == pytest.approx(expected)


def test_what_the_job_takes_of_its_machines_is_reported():
    load = Solver().run(10)
    assert (load.used_s, load.turn_s) == pytest.approx((322, 32.2 / 64))
    assert (load.serial_machine, load.sent_bytes, load.worker_bytes) == ("m00", 1000, 1 << 26)


@pytest.mark.parametrize(
    ("block_bytes", "computes", "bound"), [(1 << 20, True, False), (32 << 20, False, False), (32 << 20, True, True)]
)
def test_a_job_is_memory_bound_if_it_goes_through_a_large_state_quickly(block_bytes, computes, bound):
    assert Solver(block_bytes=block_bytes, computes=computes).run(10).memory_bound == bound


def spread(fixed=8, **settings):
    """A job that computes, widened to twice its fixed size on four machines."""
    solver = Solver(96, Limits(fixed, 1, 96), lambda _: 8.0, serial_s=0.0, computes=True, **settings)
    solver.move_to(tasks(2 * fixed, fixed // 2))
    return solver


SLOWNESS = {"m00": 0.8, "m01": 1 / 1.1, "m02": 1.1, "m03": 1.25}


def test_a_spread_job_is_held_to_its_median_machine_and_deals_its_blocks_by_speed():
    solver = spread(noise=0.03)
    solver.slow = SLOWNESS
    load = solver.run(100)
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=0.01)
    assert load.doubt_s < 0.01 * load.baseline_s
    assert solver.last_s < 0.58  # 0.5 s if blocks could be divided, and 0.63 s with equal shares


@pytest.mark.parametrize(("fixed", "slowness"), [(16, 1.25**0.5), (32, 1.25)])
def test_a_fixed_size_run_on_several_machines_would_wait_for_the_slowest_of_them(fixed, slowness):
    solver = spread(fixed)
    solver.slow = SLOWNESS
    assert solver.run(100).baseline_s == pytest.approx(slowness * solver.fixed_s, rel=0.01)


def test_each_machines_probed_speed_is_reported():
    solver = spread()
    solver.slow = SLOWNESS
    assert solver.run(10).probes_s == pytest.approx({name: 1e-4 * factor for name, factor in SLOWNESS.items()})


def test_a_sharing_job_moves_only_the_blocks_of_the_workers_that_the_controller_moves():
    solver = spread(shape=lambda k: np.where((np.arange(96) - k // 4) % 96 < 24, 2.0, 1.0), noise=0.1)
    solver.model.configure(solver.limits, rebalances=True, shares=True)
    solver.slow = SLOWNESS
    for leaver in range(8):
        solver.run(30)
        before = solver.owners
        solver.move_to({task: name for task, name in solver.workers.items() if task != leaver} | {16 + leaver: "m03"})
        assert np.array_equal(solver.owners, np.where(before == leaver, 16 + leaver, before))
    assert solver.rebalances == 0
    solver.model.configure(solver.limits, rebalances=True, shares=False)
    solver.run(30)
    assert solver.rebalances


def test_a_hot_spot_on_one_machine_is_still_work():
    solver = spread(shape=lambda _: np.where(np.arange(96) < 24, 1.3, 1.0))
    assert solver.run(100).baseline_s == pytest.approx(solver.fixed_s, rel=0.001)


def test_neighbours_that_slow_every_machine_earn_no_more_than_machines_wander():
    solver = spread(noise=0.03)
    solver.run(20)
    solver.slow = dict.fromkeys(SLOWNESS, 1.6)
    assert baseline_over_truth(solver) == pytest.approx(WANDER, rel=0.02)


def started(**settings):
    """A job that has run for a while at its fixed size, on one machine."""
    solver = Solver(96, Limits(8, 1, 96), lambda _: 8.0, serial_s=0.0, computes=True, **settings)
    solver.run(20)
    return solver


def test_neighbours_that_were_on_a_machine_before_the_job_earn_no_slack():
    solver = started()
    solver.slow = {f"full{number}": 1.11 for number in range(4)}
    solver.move_to({task: f"full{task // 4}" for task in range(16)})
    load = solver.run(100)
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=0.01)
    assert load.baseline_s - load.doubt_s < solver.fixed_s


@pytest.mark.parametrize(
    ("has_neighbours", "slowness", "believed"), [(False, 1.08, 1.08), (False, 1.6, 1.6), (True, 1.08, 1)]
)
def test_a_machine_wanders_as_it_would_under_mpiexec_only_while_it_has_no_other_job(has_neighbours, slowness, believed):
    solver = started()
    solver.slow, solver.has_neighbours = {"m00": slowness}, has_neighbours
    assert baseline_over_truth(solver) == pytest.approx(believed, rel=0.005)


def test_a_job_that_began_on_a_fast_machine_is_not_held_to_it():
    solver = started()
    solver.slow = {f"usual{number}": 1.5 for number in range(4)}
    solver.move_to({task: f"usual{task // 4}" for task in range(16)})
    assert baseline_over_truth(solver) == pytest.approx(1.5 / 1.14, rel=0.01)


def test_a_busy_memory_bus_takes_little_from_a_job_that_stays_in_its_cache():
    solver = started(has_neighbours=True)
    solver.bus, solver.contention = lambda _: 1.5, lambda _: 1 / 1.5
    assert baseline_over_truth(solver) == pytest.approx(1, rel=0.025)


def test_neighbours_do_not_shorten_the_time_that_a_job_sleeps():
    solver = started(has_neighbours=True, overhead_s=lambda _: 1000.0, messages_s=1000.0)
    solver.slow = {"m00": 2.0}
    assert solver.run(80).baseline_s == pytest.approx(100 * 1001, rel=0.01)


@pytest.mark.parametrize(("core_noise", "block_noise"), [(0.15, 0.02), (0.0, 0.2)])
def test_widening_does_not_hide_the_slowest_core_that_a_fixed_size_run_would_wait_for(core_noise, block_noise):
    solver, random = spread(noise=block_noise), np.random.default_rng(1)
    solver.model.configure(solver.limits, rebalances=False)
    for _ in range(400):
        slowness = random.lognormal(0, core_noise, 16)
        solver.step(spoil=lambda timings, by=slowness: np.multiply(timings, by[solver.owners], out=timings))
    slowest = random.lognormal(0, core_noise, (1000, 8)).max(axis=1).mean()
    assert solver.model.load().baseline_s == pytest.approx(slowest * solver.fixed_s, rel=0.02)


@pytest.mark.parametrize(
    ("blocks", "fixed", "size", "hot", "period"),
    [(16, 4, 4, range(2), 200), (16, 4, 3, range(2), 200), (96, 8, 12, range(1, 4), 100)],
)
def test_work_that_grows_around_a_hot_spot_is_not_taken_for_a_slow_core(blocks, fixed, size, hot, period):
    def costs(iteration):
        return np.where(np.isin(np.arange(blocks), hot), 1.0, 0.01 ** (np.cos(np.pi * iteration / period) ** 2))

    limits = Limits(fixed, 1, blocks)
    solver = Solver(blocks, limits, lambda k: costs(k).sum(), costs, 0.0, noise=0.08, computes=True, per_machine=32)
    solver.run(10)
    solver.resize(size)
    for _ in range(30):
        load = solver.run(10)
        assert 0.95 < load.baseline_s / solver.fixed_s < 1.02
        assert load.fixed_share < 1  # no worker has more than all of the work


def test_one_machine_that_slows_down_earns_no_slack():
    solver = spread(noise=0.03)
    solver.run(20)
    solver.slow = {"m01": 2.0}
    load = solver.run(200)
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=0.01)
    assert load.slow_machines == ["m01"]


def test_a_slowdown_that_both_the_probe_and_the_serial_phase_show_is_taken_out_once():
    solver = Solver(96, Limits(8, 1, 96), lambda _: 8.0, computes=True)
    solver.run(20)
    solver.slow = {"m00": 2.0}
    assert solver.run(200).baseline_s == pytest.approx(solver.fixed_s, rel=0.01)


def test_speeds_are_forgotten_once_the_blocks_sleep():
    solver = spread()
    solver.model.probed({task: (SLOWNESS[name],) * 2 for task, name in solver.workers.items()}, 8, False)
    solver.model.slept()
    solver.computes = False
    assert solver.run(30).baseline_s == pytest.approx(solver.fixed_s, rel=1e-4)


def test_a_memory_bound_job_that_is_spread_is_not_doubted_for_its_width():
    load = spread(noise=0.03, jitter=0.05, block_bytes=32 << 20).run(100)
    assert load.memory_bound and load.doubt_s < 0.01 * load.baseline_s


def test_a_job_asks_for_its_fixed_size_only_at_its_start():
    solver = Solver()
    assert solver.run(2).calibrating and not solver.run(10).calibrating
    assert not PerformanceModel(solver.blocks, solver.limits, solver.model.snapshot()).load().calibrating
