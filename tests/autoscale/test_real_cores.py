"""What real solvers on real cores did to the model, played back with made-up timings."""

import numpy as np
import pytest

from ebbtide.job.spec import Limits
from ebbtide.partition.assignment import even_layout
from tests.autoscale.rig import Solver


def solver_on(workers, **settings):
    limits = Limits(workers, 1, workers)
    return Solver(blocks=12 * workers, limits=limits, work_s=lambda _: 5.0 * workers, noise=0.03, **settings)


def at_home(solver):
    return np.array_equal(np.diff(solver.owners) != 0, np.diff(even_layout(solver.blocks, solver.size)) != 0)


@pytest.mark.parametrize("seed", range(3))
def test_cores_that_stay_slow_for_a_while_are_neither_chased_nor_blamed_on_a_machine(seed):
    solver = solver_on(24, serial_s=0.0, overhead_s=lambda _: 0.0, computes=True, seed=seed)
    random = np.random.default_rng(seed)
    moods, fixed_s = random.standard_normal(24), 0.0
    for _ in range(600):
        moods = 0.8 * moods + 0.6 * random.standard_normal(24)
        slowness = np.exp(0.15 * moods)
        fixed_s += 5.0 * slowness.max()
        solver.step(spoil=lambda timings, by=slowness: np.multiply(timings, by[solver.owners], out=timings))
    assert solver.rebalances <= 15
    assert solver.model.load().baseline_s == pytest.approx(fixed_s, rel=0.04)


def test_communication_that_a_rebalance_adds_is_not_slack():
    solver = solver_on(8, shape=lambda _: np.where(np.arange(96) < 12, 4.0, 1.0))
    solver.overhead_s = lambda _: 8.0 if at_home(solver) else 10.0
    solver.messages_s = 8.0
    load = solver.run(100)
    assert not at_home(solver), "it gains more than the communication costs"
    assert load.baseline_s == pytest.approx(solver.fixed_s + 8.0 * 100, rel=0.01)


def test_a_moment_s_work_after_a_reduction_says_nothing_of_a_machine_s_speed():
    solver = solver_on(8, serial_s=0.001)
    solver.run(40)
    solver.serial_s, solver.work_s = 0.002, lambda _: 80.0
    load = solver.run(40)
    assert load.slow_machines == []
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=0.01)


def test_workers_that_run_ahead_of_the_slowest_do_not_make_slack():
    solver = solver_on(8, overhead_s=lambda _: -0.4)
    assert solver.run(100).baseline_s == pytest.approx(solver.now, rel=0.01)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("exponent", [0.0, 0.3])
def test_growth_onto_a_busy_memory_bus_makes_no_slack_where_noise_hides_it(exponent, seed):
    solver = Solver(jitter=0.2, bus=lambda size: (size / 32) ** exponent, block_bytes=16 << 20, seed=seed)
    solver.computes, solver.per_machine = True, 48
    solver.run(60)
    solver.resize(48)
    load = solver.run(300)
    assert 0.85 * solver.fixed_s < load.baseline_s - load.doubt_s < solver.fixed_s


def test_cores_that_differ_from_the_start_are_not_taken_for_heavy_blocks():
    solver, slowness = solver_on(8, computes=True), np.linspace(0.8, 1.25, 8)
    for _ in range(8):
        solver.step(spoil=lambda timings: np.multiply(timings, slowness[solver.owners], out=timings))
    assert at_home(solver)


def heavier_on_one_machine(iteration):
    return np.where(np.arange(384) < 96, 3.0 if iteration >= 30 else 1.0, 1.0)


def never_moved(**settings):
    solver = Solver(noise=0.05, computes=True, **settings)
    solver.model.configure(solver.limits, rebalances=False)
    return solver


def baseline_over_truth(solver):
    """Of the iterations that follow once the model has had time to settle."""
    before, fixed_s = solver.run(100), solver.fixed_s
    return (solver.run(100).baseline_s - before.baseline_s) / (solver.fixed_s - fixed_s)


def with_growing_work(**settings):
    return never_moved(shape=heavier_on_one_machine, work_s=lambda k: heavier_on_one_machine(k).sum() / 12, **settings)


@pytest.mark.parametrize("block_bytes", [4096, 32 << 20])
def test_work_that_grows_on_one_machine_is_not_blamed_on_it(block_bytes):
    assert baseline_over_truth(with_growing_work(block_bytes=block_bytes)) == pytest.approx(1, abs=0.03)


@pytest.mark.parametrize("per_machine", [8, 16, 32])
def test_a_machine_that_the_probe_finds_slow_stays_blamed(per_machine):
    solver = never_moved(per_machine=per_machine)
    solver.run(30)
    solver.slow = {"m00": 3.0}
    solver.run(200)
    assert solver.model.load().slow_machines == ["m00"]


def test_a_cache_that_another_job_keeps_busy_and_that_the_probe_misses_is_not_taken_for_work():
    solver = never_moved(block_bytes=32 << 20, has_neighbours=True)
    for iteration in range(200):
        solver.step(spoil=lambda timings, k=iteration: np.multiply(timings, heavier_on_one_machine(k), out=timings))
    assert solver.model.load().baseline_s < solver.fixed_s * 1.03


def test_a_busy_cache_is_no_longer_blamed_once_its_neighbour_has_gone():
    solver = never_moved(block_bytes=32 << 20, has_neighbours=True)
    for iteration in range(60):
        solver.step(spoil=lambda timings, k=iteration: np.multiply(timings, heavier_on_one_machine(k), out=timings))
    solver.shape = lambda iteration: np.where(np.arange(384) < 96, 1.3 if iteration >= 100 else 1.0, 1.0)
    assert baseline_over_truth(solver) == pytest.approx(1, abs=0.01)


def test_work_that_grows_beside_neighbours_is_believed_if_the_job_stays_in_its_caches():
    assert baseline_over_truth(with_growing_work(has_neighbours=True)) == pytest.approx(1, abs=0.03)
