"""Dealing blocks to workers: evenly, with few moves, and with neighbours together."""

import heapq

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from ebbtide.model.scaling import busiest_shares, padded
from ebbtide.partition.assignment import NOBODY, Neighbours, even_layout, partition, shared_clocks

ROWS, COLUMNS = 36, 40


def grid():
    neighbours = Neighbours(ROWS * COLUMNS)
    for row, column in np.ndindex(ROWS, COLUMNS):
        around = [(row - 1, column), (row + 1, column), (row, column - 1), (row, column + 1)]
        inside = [r * COLUMNS + c for r, c in around if 0 <= r < ROWS and 0 <= c < COLUMNS]
        neighbours.update({row * COLUMNS + column: inside})
    return neighbours


def resized(weights, owners, workers, neighbours=None):
    start = np.where(owners < workers, owners, NOBODY).astype(np.int32)
    return partition(weights, np.ones(workers), start, neighbours or Neighbours(len(weights)))


def heaviest_first(weights, workers):
    loads = [0.0] * workers
    for weight in sorted(weights, reverse=True):
        heapq.heapreplace(loads, loads[0] + weight)
    return max(loads)


def hot(blocks, count, factor):
    return np.where(np.arange(blocks) < count, float(factor), 1.0)


@settings(max_examples=150, deadline=None, derandomize=True)
@given(st.lists(st.floats(1e-3, 1e3), min_size=1, max_size=60), st.data())
def test_every_block_has_a_worker_and_every_worker_a_block(weights, data):
    weights = np.array(weights)
    workers = data.draw(st.integers(1, len(weights)))
    start = data.draw(st.lists(st.integers(NOBODY, workers - 1), min_size=len(weights), max_size=len(weights)))
    slowness = np.array(data.draw(st.lists(st.floats(1, 10), min_size=workers, max_size=workers)))
    owners = partition(weights, slowness, np.array(start, dtype=np.int32), Neighbours(len(weights)))
    assert set(owners.tolist()) == set(range(workers))


def test_newcomers_get_blocks_though_one_block_outweighs_all_the_rest():
    assert len(set(resized(hot(240, 1, 1e4), even_layout(240, 8), 120).tolist())) == 120


@pytest.mark.parametrize(("before", "after"), [(96, 120), (120, 96), (8, 120), (120, 8), (47, 48), (103, 90)])
def test_equal_blocks_are_dealt_evenly_with_the_fewest_moves(before, after):
    old = even_layout(1440, before)
    new = resized(np.ones(1440), old, after)
    counts, had = np.bincount(new), np.bincount(old, minlength=after)[:after]
    assert counts.max() == -(-1440 // after)
    assert (
        (new != old).sum() == np.maximum(counts - had, 0).sum() <= 1440 * abs(after - before) / max(after, before) + 60
    )


@pytest.mark.parametrize(
    "weights",
    [
        hot(1440, 72, 4),
        hot(720, 14, 3),
        hot(480, 72, 5),
        hot(600, 1, 30),
        np.random.default_rng(0).lognormal(0, 1, 960),
    ],
)
def test_unequal_blocks_are_dealt_about_as_well_as_heaviest_first(weights):
    owners = even_layout(len(weights), 80)
    for workers in [80, 60, 47, 95, 120, 33, 104, 12, 75]:
        owners = resized(weights, owners, workers)
        assert np.bincount(owners, weights).max() <= 1.035 * heaviest_first(weights, workers)


def test_a_good_map_is_left_alone():
    weights = hot(480, 24, 3)
    owners = resized(weights, even_layout(480, 20), 20)
    assert np.array_equal(resized(weights, owners, 20), owners)


def test_a_slow_worker_gets_less():
    owners = partition(np.ones(100), np.array([3.0, 1, 1, 1]), even_layout(100, 4), Neighbours(100))
    assert np.bincount(owners).tolist() == [10, 30, 30, 30]


def test_neighbours_stay_together_through_many_resizes():
    neighbours, draw = grid(), np.random.default_rng(1)
    sources, targets = neighbours.edges()
    rows, columns = np.divmod(np.arange(ROWS * COLUMNS), COLUMNS)
    weights = 1 + 5 * np.exp(-((rows - 12) ** 2 + (columns - 15) ** 2) / 120)
    owners = strips = even_layout(len(weights), 60)
    for workers in [*draw.integers(40, 90, 30).tolist(), 60]:
        owners = resized(weights, owners, workers, neighbours)
    assert (owners[sources] != owners[targets]).mean() < (strips[sources] != strips[targets]).mean()


def test_the_curve_knows_that_blocks_are_indivisible():
    shares = busiest_shares(np.ones(720), 0.0, np.array([90, 102, 103, 119, 120]))
    assert shares * 720 == pytest.approx([8, 8, 7, 7, 6], rel=1e-5)


def test_the_curve_foretells_a_noisy_partition():
    weights, draw = hot(960, 48, 3), np.random.default_rng(0)
    for workers in (12, 50, 110):
        owners = resized(padded(weights, 0.2, workers), even_layout(960, workers), workers)
        slowest = [np.bincount(owners, weights * draw.lognormal(-0.02, 0.2, 960)).max() for _ in range(300)]
        predicted = busiest_shares(weights, 0.2, np.array([workers]))[0] * weights.sum()
        assert predicted == pytest.approx(np.mean(slowest), rel=0.04)


@pytest.mark.parametrize(
    ("machines", "workers", "groups"),
    [
        ("aaabbbaaa", 3, "xxxyyyzzz"),
        ("abbbbbaab", 3, "xyyzzzxxy"),
        ("ababaabab", 3, "xyxyxzyzw"),
        ("abab", 4, "wxyz"),
    ],
)
def test_blocks_that_would_share_a_core_share_a_clock_and_parted_ones_regroup_on_their_machine(
    machines, workers, groups
):
    clocks = shared_clocks(list(machines), workers)
    assert [[one == other for other in groups] for one in groups] == (clocks[:, None] == clocks).tolist()
