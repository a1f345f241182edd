"""A job that shares its machines' cores with other jobs."""

from statistics import fmean

import numpy as np
import pytest
from msgspec.structs import asdict

from ebbtide.job.spec import Limits
from ebbtide.model.performance import PerformanceModel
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
    assert (load.sent_bytes, load.worker_bytes) == (1000, 1 << 26)


def spread(fixed=8, **settings):
    """A job that computes, widened to twice its fixed size on four machines."""
    solver = Solver(96, Limits(fixed, 1, 96), lambda _: 8.0, serial_s=0.0, computes=True, **settings)
    solver.move_to(tasks(2 * fixed, fixed // 2))
    return solver


SLOWNESS = {"m00": 0.8, "m01": 1 / 1.1, "m02": 1.1, "m03": 1.25}
MEAN_SLOWNESS = fmean(SLOWNESS.values())


def test_a_spread_job_is_held_to_the_mean_of_its_machines_and_deals_its_blocks_by_speed():
    solver = spread(noise=0.03)
    solver.slow = SLOWNESS
    load = solver.run(100)
    assert load.baseline_s == pytest.approx(MEAN_SLOWNESS * solver.fixed_s, rel=0.002)
    assert load.doubt_s == pytest.approx(0.06 * load.baseline_s, rel=0.1)  # mostly since speeds differ by 15%
    assert solver.last_s < 0.58  # 0.5 s if blocks could be divided, and 0.63 s with equal shares


@pytest.mark.parametrize(
    ("machine_cores", "blocks", "slowness"),
    [(4, 16, 1.25), (8, 16, (1.25 * MEAN_SLOWNESS) ** 0.5), (4, 48, MEAN_SLOWNESS)],
)
def test_a_fixed_size_run_on_several_machines_waits_for_the_slowest_unless_it_has_spare_ranks(
    machine_cores, blocks, slowness
):
    solver = Solver(blocks, Limits(16, 1, 16), lambda _: 8.0, serial_s=0.0, computes=True, per_machine=machine_cores)
    solver.move_to(tasks(16, 4))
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


@pytest.mark.parametrize(("per_machine", "floats", "moves"), [(8, False, True), (8, True, False), (4, True, True)])
def test_ranks_that_float_on_whole_cores_move_only_to_even_out_machines(per_machine, floats, moves):
    solver = Solver(
        96, Limits(8, 1, 8), shape=lambda _: np.where(np.arange(96) < 24, 2.0, 1.0), per_machine=per_machine
    )
    solver.model.sampled_cores({}, floats)
    solver.run(40)
    assert bool(solver.rebalances) == moves


def test_a_hot_spot_on_one_machine_is_still_work():
    solver = spread(shape=lambda _: np.where(np.arange(96) < 24, 1.3, 1.0))
    assert solver.run(100).baseline_s == pytest.approx(solver.fixed_s, rel=0.001)


def test_a_sudden_slowing_of_every_machine_earns_no_slack():
    solver = spread(noise=0.03)
    solver.run(20)
    solver.slow = dict.fromkeys(SLOWNESS, 1.6)
    assert baseline_over_truth(solver) == pytest.approx(1, rel=0.02)


def started(**settings):
    """A job that has run for a while at its fixed size, on one machine."""
    solver = Solver(96, Limits(8, 1, 96), lambda _: 8.0, serial_s=0.0, computes=True, **settings)
    solver.run(20)
    return solver


@pytest.mark.parametrize("moves", [False, True])
def test_neighbours_that_take_the_memory_bus_earn_a_job_that_streams_no_slack(moves):
    solver = started(block_bytes=128 << 20, has_neighbours=True)
    solver.bus = lambda _: 1.4
    if moves:
        solver.move_to({task: f"full{task // 4}" for task in range(16)})
    assert baseline_over_truth(solver) == pytest.approx(1, abs=0.045)
    assert (load := solver.model.load()).baseline_s - load.doubt_s < solver.fixed_s


def test_a_job_that_begins_to_stream_does_not_blame_its_neighbours_for_the_bus():
    solver = started(has_neighbours=True)
    solver.model.describe({}, dict.fromkeys(range(96), 128 << 20))
    solver.bus, solver.contention = lambda _: 1.4, lambda _: 1 / 1.4
    assert baseline_over_truth(solver) == pytest.approx(1, abs=0.01)


@pytest.mark.parametrize("has_neighbours", [False, True])
@pytest.mark.parametrize("slowness", [0.8, 1.08, 1.3])
def test_a_machine_wanders_as_it_would_under_mpiexec(has_neighbours, slowness):
    solver = started()
    solver.slow, solver.has_neighbours = {"m00": slowness}, has_neighbours
    assert baseline_over_truth(solver) == pytest.approx(slowness, rel=0.005)


def test_a_job_that_began_on_a_fast_machine_is_not_held_to_it():
    solver = started()
    solver.slow = {f"usual{number}": 1.5 for number in range(4)}
    solver.move_to({task: f"usual{task // 4}" for task in range(16)})
    assert baseline_over_truth(solver) == pytest.approx(1.5, rel=0.01)


def test_a_busy_memory_bus_takes_little_from_a_job_that_stays_in_its_cache():
    solver = started(has_neighbours=True)
    solver.bus, solver.contention = lambda _: 1.5, lambda _: 1 / 1.5
    assert baseline_over_truth(solver) == pytest.approx(1, rel=0.025)


def test_neighbours_do_not_shorten_the_time_that_a_job_sleeps():
    solver = started(has_neighbours=True, overhead_s=lambda _: 1000.0, messages_s=1000.0)
    solver.slow = {"m00": 2.0}
    assert solver.run(80).baseline_s == pytest.approx(100 * 1001, rel=0.01)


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


def test_a_slowdown_of_the_jobs_only_machine_is_taken_out_of_its_serial_phase_too():
    solver = Solver(96, Limits(8, 1, 96), lambda _: 8.0, computes=True)
    solver.run(20)
    solver.slow = {"m00": 2.0}
    assert solver.run(200).baseline_s == pytest.approx(solver.fixed_s, rel=0.01)


def test_real_speeds_are_forgotten_once_the_blocks_sleep():
    solver = spread()
    for _ in range(10):
        solver.model.probed({task: (1e-6 * SLOWNESS[name],) * 2 for task, name in solver.workers.items()}, 8, False)
    solver.computes = False
    load = solver.run(30)
    assert (load.baseline_s, load.probes_s) == (pytest.approx(solver.fixed_s, rel=1e-4), {})


@pytest.mark.parametrize(
    ("job", "doubt"),
    [
        ({}, 0.003),
        ({"has_neighbours": True}, 0.019),
        ({"blocks": 24}, 0.019),
        ({"blocks": 24, "work_s": lambda _: 0.08}, 0.108),
    ],
)
def test_the_doubt_is_for_neighbours_and_for_taking_turns_and_not_for_uneven_work(job, doubt):
    settings = {"blocks": 8, "work_s": lambda _: 8.0, "serial_s": 0.0, "computes": True} | job
    load = Solver(limits=Limits(8, 1, 8), noise=0.3 * (not job), **settings).run(100)
    assert load.doubt_s / load.baseline_s == pytest.approx(doubt, rel=0.05)


def test_a_job_asks_for_its_fixed_size_only_at_its_start():
    solver = Solver()
    assert solver.run(2).calibrating and not solver.run(10).calibrating
    assert not PerformanceModel(solver.blocks, solver.limits, solver.model.snapshot()).load().calibrating
