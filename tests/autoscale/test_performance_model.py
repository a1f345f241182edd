"""The performance model's estimates of a job's times and of its baseline."""

import msgspec
import numpy as np
import pytest

from ebbtide.job.spec import Limits
from ebbtide.model.load import Load
from ebbtide.model.performance import PerformanceModel
from ebbtide.model.state import Pauses
from tests.autoscale.rig import Solver, tasks


def hot_spot(blocks=384, width=24, factor=4.0, drift=0.0):
    return lambda iteration: np.where((np.arange(blocks) - int(drift * iteration)) % blocks < width, factor, 1.0)


def test_a_job_starts_in_the_fixed_size_layout_with_a_machine_s_tasks_together():
    owners = PerformanceModel(10, Limits(4, 1, 8), None).plan({7: "b", 3: "a", 5: "b", 9: "a"})
    assert owners.tolist() == [3, 3, 9, 9, 9, 5, 5, 7, 7, 7]


def test_more_workers_than_blocks_are_refused():
    with pytest.raises(ValueError, match="cannot deal 3 blocks to 4 workers"):
        PerformanceModel(3, Limits(2, 1, 3), None).plan(tasks(4))


def test_the_baseline_estimate_is_the_fixed_size_time_at_any_size():
    solver = Solver(shape=hot_spot(drift=0.1), noise=0.15, jitter=0.1, work_s=lambda k: 20 + k % 70)
    for size in (32, 11, 90, 20, 47):
        solver.resize(size)
        load = solver.run(60)
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=1e-4)
    assert 0 < load.doubt_s < 0.02 * load.baseline_s
    assert load.serial_s == pytest.approx(0.2)


def test_each_phase_waits_for_its_own_slowest_worker():
    model = PerformanceModel(4, Limits(2, 1, 4), None)
    model.place(np.zeros(4, np.int32), tasks(1))
    model.observe(12.0, np.array([[2, 2, 1, 1], [1, 1, 2, 2]], np.float32), False)
    assert model.load().baseline_s == pytest.approx(4 + 4)


@pytest.mark.parametrize("overhead_s", [0.05, 0.5, 5.0])
def test_overhead_never_counts_towards_the_baseline(overhead_s):
    solver = Solver(overhead_s=lambda size: overhead_s)
    load = solver.run(200)
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=1e-4)
    assert load.lost_s == pytest.approx(200 * overhead_s, rel=1e-3)


def test_what_mpi_would_spend_on_messages_counts_at_any_size():
    solver = Solver(overhead_s=lambda size: 0.5, messages_s=0.3)
    solver.run(20)
    solver.resize(16)
    solver.messages_s = 0.45
    assert solver.run(30).baseline_s == pytest.approx(solver.fixed_s + 20 * 0.3 + 30 * 0.45, rel=1e-3)


@pytest.mark.parametrize("early", [0, 2])
def test_one_iteration_that_seemed_short_does_not_lower_the_baseline_for_good(early):
    solver = Solver()
    for iteration in range(5):
        solver.messages_s = -0.2 if iteration == early == 0 else 0.0
        solver.step(extra_s=-0.3 if iteration == early else 0.0)
    solver.resize(48)
    assert solver.run(100).baseline_s == pytest.approx(solver.fixed_s - 0.2 * (early == 0), rel=1e-4)


def test_communication_that_comes_with_growth_is_not_slack():
    solver = Solver(overhead_s=lambda size: 0.002 if size == 32 else 0.5)
    solver.run(20)
    solver.resize(64)
    assert solver.run(50).baseline_s == pytest.approx(solver.fixed_s, rel=1e-4)


@pytest.mark.parametrize("computes", [False, True])
@pytest.mark.parametrize(("per_machine", "factor"), [(8, 3.0), (16, 3.0), (32, 3.0), (8, 1.6)])
def test_a_slow_machine_is_not_slack_and_is_cleared_when_it_recovers(per_machine, factor, computes):
    solver = Solver(noise=0.15, jitter=0.05, per_machine=per_machine, computes=computes)
    solver.run(40)
    solver.slow = {"m00": factor}
    load = solver.run(40)
    assert load.slow_machines == ["m00"]
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=0.03)
    solver.slow = {}
    load = solver.run(40)
    assert load.slow_machines == []
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=0.03)


def test_blocks_dodge_a_slow_machine():
    solver = Solver(noise=0.05)
    solver.run(20)
    solver.slow = {"m01": 3.0}
    solver.run(10)
    assert solver.last_s < 1.6  # 1.2 s before, and 3.2 s with no move


def test_a_machine_that_was_slow_from_the_start_is_found_out():
    solver = Solver(noise=0.05)
    solver.slow = {"m01": 3.0}
    before, fixed_s = solver.run(30), solver.fixed_s
    load = solver.run(50)
    assert load.slow_machines == ["m01"]
    assert load.baseline_s - before.baseline_s == pytest.approx(solver.fixed_s - fixed_s, rel=0.03)


def test_a_machine_is_not_blamed_for_a_hot_spot_that_happens_to_cover_it():
    solver = Solver(noise=0.05, shape=lambda k: hot_spot(width=96 if k >= 30 else 0)(k))
    before, fixed_s = solver.run(60), solver.fixed_s
    load = solver.run(50)
    assert load.slow_machines == []
    assert before.baseline_s <= fixed_s * 1.001
    assert load.baseline_s - before.baseline_s == pytest.approx(solver.fixed_s - fixed_s, rel=0.01)


def test_a_frozen_worker_is_not_slack_but_a_block_that_keeps_spiking_is_work():
    def freeze(timings):
        timings[0, 77] += 30

    solver = Solver(noise=0.05)
    solver.run(20)
    solver.step(spoil=freeze)
    before = solver.run(10)
    assert before.baseline_s == pytest.approx(solver.fixed_s, rel=0.01)
    assert solver.rebalances == 0
    solver.step(spoil=freeze)
    assert solver.model.load().baseline_s > before.baseline_s + 30


def test_work_that_suddenly_gathers_in_a_few_blocks_is_soon_believed():
    solver = Solver(noise=0.2, shape=lambda k: hot_spot(factor=30 if k >= 20 else 1)(k))
    load = solver.run(26)
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=0.15)
    assert solver.last_s < 2  # 10 s with no move


@pytest.mark.parametrize("computes", [False, True])
def test_ranks_that_would_each_have_a_core_take_the_time_of_their_clock_at_any_size(computes):
    solver = Solver(blocks=32, limits=Limits(32, 1, 32), overhead_s=lambda _: 0.5, computes=computes)
    for size, solver.messages_s in (32, 0.1), (16, 0.4), (5, 0.2):
        solver.resize(size)
        load = solver.run(20)
    assert load.baseline_s == pytest.approx(solver.fixed_s + 20 * 0.7, rel=1e-4)


def test_rebalancing_follows_a_moving_hot_spot():
    solver = Solver(shape=hot_spot(drift=0.05), noise=0.05, serial_s=0)
    solver.run(20)
    start_s = solver.now
    solver.run(600)
    assert (solver.now - start_s) / 600 < 1.15  # 1 s if blocks could be divided, and 3.4 s with no moves


@pytest.mark.parametrize("seed", range(3))
def test_rebalancing_does_not_chase_noise(seed):
    solver = Solver(blocks=720, limits=Limits(103, 8, 120), noise=0.3, jitter=0.3, work_s=lambda k: 130, seed=seed)
    solver.run(1000)
    assert solver.rebalances <= 2


def test_rebalancing_does_not_chase_the_scheduler_when_iterations_are_tiny():
    solver = Solver(work_s=lambda k: 0.128, serial_s=0, noise=0.1, overhead_s=lambda size: 0.0002)
    for iteration in range(1500):
        if iteration % 10 == 0:
            unlucky = solver.owners == solver.random.integers(32)
        solver.step(spoil=lambda timings, unlucky=unlucky: np.multiply(timings, 2, out=timings, where=unlucky))
    assert solver.rebalances < solver.now / 2  # judged iteration by iteration, it makes ten a second


def test_a_move_that_would_not_repay_its_pause_is_not_made():
    solver = Solver(shape=hot_spot(factor=1.2))
    solver.model.moved(100.0, 10)
    solver.run(100)
    assert solver.rebalances == 0


def test_a_policy_that_never_rebalances_gets_the_fixed_size_runs_back():
    solver = Solver(shape=hot_spot())
    solver.model.configure(solver.limits, rebalances=False)
    solver.run(30)
    solver.resize(24)
    solver.resize(32)
    assert solver.rebalances == 0
    assert (np.diff(solver.owners.reshape(32, 12)) == 0).all()
    assert len(set(solver.owners.tolist())) == 32


def test_a_rollback_does_not_count_work_twice_and_keeps_what_was_learned():
    solver = Solver(shape=hot_spot(), noise=0.05)
    saved_load, saved = solver.run(40), solver.model.snapshot()
    solver.run(20)
    restored = PerformanceModel(solver.blocks, solver.limits, saved)
    assert restored.load().baseline_s == pytest.approx(saved_load.baseline_s)
    weights = hot_spot()(0)
    assert np.bincount(restored.plan(tasks(20)), weights).max() < 1.07 * weights.sum() / 20
    with pytest.raises(ValueError, match="with 100 blocks"):
        PerformanceModel(100, solver.limits, saved)


def test_a_load_is_small_whatever_the_limits():
    load = Solver(blocks=4000, limits=Limits(100, 1, 4000)).run(10)
    encoded = msgspec.msgpack.encode(load)
    assert len(encoded) < 1300
    assert msgspec.msgpack.decode(encoded, type=Load) == load


@pytest.mark.parametrize("blocks", [1, 2, 50])
@pytest.mark.parametrize("wall_s", [0.0, 0.001, 1.0])
def test_idle_blocks_and_changing_phases_do_no_harm(blocks, wall_s):
    model, workers = (
        PerformanceModel(blocks, Limits(min(blocks, 4), 1, blocks), None),
        tasks(min(blocks, 4), per_machine=2),
    )
    model.place(model.plan(workers), workers)
    with np.errstate(all="raise", under="ignore"):
        for iteration in range(600):
            timings = np.zeros((1 + iteration % 3, blocks), np.float32)
            timings[0, 0] = wall_s * (iteration % 50 > 40)
            model.observe(wall_s, timings, False)
            model.rebalance()
    assert 0 <= model.load().baseline_s <= 600 * wall_s * 1.001
    assert len(set(model.plan(workers).tolist())) == len(workers)


def test_one_pause_that_a_fault_drew_out_is_discounted_but_two_are_believed() -> None:
    pauses = Pauses()
    for pause_s in (0.05, 0.05, 20.0):
        pauses.add(pause_s, 10)
    assert pauses.expected_s(10, 0.0, 4) < 0.25
    pauses.add(20.0, 10)
    assert pauses.expected_s(10, 0.0, 4) > 4
