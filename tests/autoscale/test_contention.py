"""Blocks whose cost changes with the job's size, in ways that the speed probe does not feel."""

import numpy as np
import pytest

from ebbtide.model.state import ModelState
from tests.autoscale.rig import Solver


@pytest.mark.parametrize(("exponent", "sizes"), [(-0.1, (24, 16, 11)), (0.6, (40, 56, 80)), (0.5, (24, 16, 11))])
def test_blocks_that_run_differently_at_another_size_are_corrected_for(exponent, sizes):
    solver = Solver(noise=0.03, jitter=0.005, contention=lambda size: (size / 32) ** exponent)
    solver.run(60)
    for size in sizes:
        solver.resize(size)
        load = solver.run(60)
    assert load.baseline_s == pytest.approx(solver.fixed_s, rel=0.015)
    assert load.baseline_s - load.doubt_s < solver.fixed_s


@pytest.mark.parametrize("seed", range(4))
def test_growth_onto_a_busy_memory_bus_that_the_probe_does_not_feel_makes_no_slack(seed):
    solver = Solver(jitter=0.2, contention=lambda size: (size / 32) ** 0.3, block_bytes=16 << 20, seed=seed)
    solver.computes, solver.per_machine = True, 48
    solver.run(60)
    solver.resize(48)
    load = solver.run(300)
    assert 0.85 * solver.fixed_s < load.baseline_s - load.doubt_s < solver.fixed_s


@pytest.mark.parametrize("luck", [0.7, 1.4])
def test_growing_onto_machines_of_another_speed_is_not_taken_for_an_effect_of_the_size(luck):
    solver = Solver(noise=0.03, jitter=0.005, computes=True)
    solver.run(60)
    solver.slow = {f"other{number}": luck for number in range(8)}
    solver.move_to({task: f"other{task // 8}" for task in range(64)})
    solver.run(60)
    assert ModelState.decode(solver.model.snapshot(), solver.blocks).contention.exponents == pytest.approx(
        (0, 0), abs=0.01
    )


def test_the_policy_is_told_that_growth_gains_less():
    solver = Solver(noise=0.03, jitter=0.005, contention=lambda size: (size / 32) ** 0.5)
    solver.run(60)
    solver.resize(64)
    load = solver.run(60)
    sizes, shares = np.frombuffer(load.curve.sizes, "<u2"), np.frombuffer(load.curve.shares, "<f4")
    assert load.work_s == pytest.approx(32, rel=0.02)
    assert (load.share, *shares[sizes == 64]) == pytest.approx([2**0.5 / 64] * 2, rel=0.05)
