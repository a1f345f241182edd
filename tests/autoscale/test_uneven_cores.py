"""Rented machines, whose cores and whose speeds differ by luck, with made-up timings."""

import time
from itertools import count

import numpy as np
import pytest

from ebbtide.job.spec import Limits
from ebbtide.launcher.cores import probe
from ebbtide.model.core_losses import MOST_STOLEN
from tests.autoscale.rig import Solver
from tests.autoscale.test_real_cores import baseline_over_truth
from tests.autoscale.test_shared_cores import spread, started


def on_uneven_cores(core_spread, floats=True, blocks=72, shape=None, stolen=0.0, machine_cores=8, seed=0):
    """The baseline, as it is and less its doubt, over `mpiexec`'s time. The first 100 iterations are left out."""
    solver = Solver(blocks, Limits(8, 1, 8), lambda _: 8.0, shape, 0.0, computes=True, per_machine=machine_cores)
    solver.model.configure(solver.limits, rebalances=False)
    random, costs = np.random.default_rng(seed), shape(0) if shape else np.ones(blocks)
    loads, totals = 8 * costs.reshape(8, -1).sum(axis=1) / costs.sum(), [(0.0, 0.0, 0.0)]
    for _ in range(300):
        cores = random.lognormal(0, core_spread, 8)
        samples = {
            task: [(cpu, 1e-4 * cores[cpu] * random.lognormal(task / 50, 0.12), stolen) for cpu in cpus]
            for task, cpus in enumerate(random.integers(8, size=(8, 4)))
        }
        solver.model.sampled_cores(samples, floats)
        felt = np.full(blocks, cores.mean()) if floats and blocks > 8 else cores[solver.owners]
        solver.step(spoil=lambda timings, by=felt: np.multiply(timings, by, out=timings))
        load = solver.model.load()
        totals.append((load.baseline_s, load.doubt_s, totals[-1][2] + (loads * cores).max() * (1 + stolen)))
    baseline_s, doubt_s, true_s = np.subtract(totals[-1], totals[100])
    return baseline_s / true_s, (baseline_s - doubt_s) / true_s


@pytest.mark.parametrize("core_spread", [0.0, 0.1, 0.2])
@pytest.mark.parametrize("seed", range(2))
def test_ranks_that_float_earn_most_of_the_wait_for_the_slowest_core(core_spread, seed):
    baseline, cautious = on_uneven_cores(core_spread, seed=seed)
    wait = 1.42 * core_spread  # for the slowest of eight, which is that many standard deviations out
    assert (1 + 0.65 * wait) / (1 + wait) - 0.001 < baseline < 1.01 and cautious < 1


@pytest.mark.parametrize(
    "job", [{"floats": False}, {"blocks": 8}, {"shape": lambda _: np.where(np.arange(72) < 9, 3.0, 1.0)}]
)
def test_a_wait_that_the_timings_show_or_that_a_hot_spot_hides_is_not_added(job):
    assert on_uneven_cores(0.15, **job)[0] == pytest.approx(1, abs=0.02)


@pytest.mark.parametrize(("stolen", "machine_cores", "counted"), [(0.1, 8, 0.1), (0.1, 32, 0.025), (5, 8, MOST_STOLEN)])
def test_time_that_the_host_steals_counts_as_far_as_mpiexec_would_lose_it_too(stolen, machine_cores, counted):
    baseline, _ = on_uneven_cores(0.0, floats=False, stolen=stolen, machine_cores=machine_cores)
    assert baseline == pytest.approx((1 + counted) / (1 + stolen), rel=1e-3)


@pytest.mark.parametrize(("robbed", "counted"), [({"m00"}, 0.01), ({"m00", "m01", "m02"}, 0.2)])
def test_time_that_is_stolen_from_one_machine_of_several_earns_no_slack(robbed, counted):
    solver = spread(per_machine=8)
    samples = {task: [(0, 1e-4, 0.2 if name in robbed else 0.01)] * 60 for task, name in solver.workers.items()}
    solver.model.sampled_cores(samples, floats=True)
    assert baseline_over_truth(solver) == pytest.approx(1 + counted, rel=1e-3)


@pytest.mark.parametrize("first", [0.7, 1.0, 1.4])
def test_among_machines_that_differ_the_luck_of_the_first_does_not_set_the_baseline(first):
    solver = Solver(96, Limits(8, 1, 96), lambda _: 8.0, serial_s=0.0, computes=True)
    solver.slow = {"m00": first} | {f"full{number}": 1.05 * 1.2 ** (number - 2) for number in range(5)}
    solver.run(20)
    solver.has_neighbours = True
    solver.move_to({task: f"full{task % 5}" for task in range(15)})
    assert baseline_over_truth(solver) == pytest.approx(1.05 * np.mean(1.2 ** np.arange(-2, 3)), abs=0.01)


@pytest.mark.parametrize("wrong_by", [0.1, 10.0])
@pytest.mark.parametrize("at", [0, 1, 5, 30])
@pytest.mark.parametrize("job", [spread, lambda: started(has_neighbours=True)])
def test_one_wild_reading_neither_skews_the_baseline_nor_marks_a_machine(job, at, wrong_by):
    solver, readings = job(), count()
    probed = solver.model.probed

    def spoiled(probes_s, *rest):
        if next(readings) == at:
            wild = {task for task, name in solver.workers.items() if name == "m00"}
            probes_s = {task: tuple(np.multiply(probes_s[task], wrong_by ** (task in wild))) for task in probes_s}
        probed(probes_s, *rest)

    solver.model.probed = spoiled
    assert not any(solver.run(1).slow_machines for _ in range(40))
    assert baseline_over_truth(solver) == pytest.approx(1, abs=0.005)


def test_one_slow_core_under_the_serial_phase_is_not_a_slow_machine():
    solver = Solver(96, Limits(8, 1, 96), lambda _: 8.0, computes=True)
    solver.run(40)
    solver.serial_s, solver.work_s = 0.28, lambda _: 9.6
    assert baseline_over_truth(solver) == pytest.approx(1, abs=0.005)


def test_an_interrupted_sample_is_left_out_of_a_reading(monkeypatch):
    timer, times_s = probe.Probe(), iter([(2e-4, 1e-4), (2e-2, 1e-4), (2e-4, 1e-2), (2e-4, 1e-4)])
    monkeypatch.setattr(timer, "_times_s", lambda: next(times_s))
    for _ in range(probe.SAMPLES):
        timer.sample()
    assert timer.take_reading() == pytest.approx((2e-4, 1e-4))


def test_time_in_which_the_probe_gave_up_its_core_is_not_stolen(monkeypatch):
    timer = probe.Probe()
    monkeypatch.setattr(timer, "_times_s", lambda: time.sleep(0.005) or (2e-4, 1e-4))
    timer.sample()
    assert timer.take_core_samples() == []
