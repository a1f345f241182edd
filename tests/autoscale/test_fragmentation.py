"""What a partition map costs in messages, and when a fresh map replaces it."""

import numpy as np
import pytest

from ebbtide.job.spec import Limits
from ebbtide.lab.workload.synthetic import neighbours
from ebbtide.model.layout import PartitionMap
from ebbtide.partition.assignment import Neighbours, even_layout
from ebbtide.partition.fragmentation import REMOTE, fresh_map, messages
from tests.autoscale.rig import Solver

BLOCKS = 600
SIZES = 41, 25, 48, 33, 20, 44, 29, 37


def graph(kind="stencil"):
    found = Neighbours(BLOCKS)
    found.update(dict(enumerate(neighbours(kind, BLOCKS, 1))))
    return found


def resized(kind="stencil", **traits):
    """Returns the solver, the part of its blocks that each resize moved, and its messages over a fixed-size run's."""
    solver, edges, moved = Solver(BLOCKS, Limits(30, 4, 60), lambda _: 12.0, noise=0.05, **traits), graph(kind), []
    solver.model.describe(dict(enumerate(edges.of)), {})
    for size in SIZES:
        solver.run(20)
        before = solver.owners
        solver.resize(size)
        moved.append((before != solver.owners).mean())
    layout = PartitionMap(solver.owners, solver.workers)
    ours, fixed = (messages(one, layout.task_hosts, edges) for one in (layout.ranks, even_layout(BLOCKS, layout.size)))
    return solver, np.mean(moved), ours / fixed


def test_a_message_is_counted_once_for_each_pair_of_workers_and_is_dearer_between_machines():
    chain, hosts = Neighbours(6), np.array([0, 0, 1])
    assert messages(np.array([0, 0, 1, 1, 2, 2], np.int32), hosts, chain) == 2 + 2 * REMOTE
    assert messages(np.array([0, 1, 0, 1, 2, 2], np.int32), hosts, chain) == 2 + 2 * REMOTE
    assert messages(np.array([0, 2, 1, 1, 1, 1], np.int32), hosts, chain) == 4 * REMOTE


@pytest.mark.parametrize("kind", ["stencil", "relaxation"])
def test_a_job_whose_messages_are_dear_stays_compact_through_many_resizes(kind):
    solver, _, ratio = resized(kind, overhead_s=lambda _: 0.05)
    assert ratio < 1.3
    assert np.bincount(solver.owners).max() == -(-BLOCKS // solver.size)


@pytest.mark.parametrize(
    "traits", [{"overhead_s": lambda _: 0.002}, {"overhead_s": lambda _: 0.05, "block_bytes": 1 << 20}]
)
def test_cheap_messages_or_large_state_keep_the_small_moves(traits):
    _, moved, ratio = resized(**traits)
    assert moved < 0.45
    assert ratio > 1.5


def test_a_fresh_map_at_fixed_size_is_the_fixed_size_runs():
    fixed_map = even_layout(BLOCKS, 37)
    fragmented = fixed_map.copy()
    fragmented[[20, 100]] = fragmented[[100, 20]]
    assert np.array_equal(fresh_map(np.ones(BLOCKS), np.ones(37), fragmented, np.arange(37) // 16, graph()), fixed_map)


@pytest.mark.parametrize("seed", range(20))
def test_a_fresh_map_is_balanced_and_leaves_nobody_idle(seed):
    random = np.random.default_rng(seed)
    size = int(random.integers(1, 80))
    weights, slowness = random.lognormal(0, 1, BLOCKS), random.choice([1.0, 1.0, 2.0], size)
    before = random.permutation(even_layout(BLOCKS, size))
    fresh = fresh_map(weights, slowness, before, np.arange(size) // 8, graph())
    assert set(fresh.tolist()) == set(range(size))
    fair = weights.sum() / (1 / slowness).sum()
    assert (np.bincount(fresh, weights) * slowness).max() < 1.15 * max(fair, 2 * weights.max())
