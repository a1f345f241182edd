"""What hides the moving and the copying of large state."""

from itertools import pairwise

import numpy as np
import pytest

from ebbtide.runtime.coordinator import waves
from ebbtide.runtime.coordinator.saving import Saving
from ebbtide.runtime.worker.buffers import Buffers

BLOCKS, COST_S = 64, 0.03
FEW = np.arange(BLOCKS, dtype=np.int32) // 16 * 2
MANY = np.arange(BLOCKS, dtype=np.int32) // 8


def course(owners, target, block_bytes, hosts):
    roads, maps = waves.Roads(), [owners]
    while (maps[-1] != target).any():
        assert len(maps) <= BLOCKS
        maps.append(roads.wave(maps[-1], target, np.full(BLOCKS, block_bytes), np.full(BLOCKS, COST_S), hosts)[0])
    return maps[1:]


@pytest.mark.parametrize(("owners", "target"), [(FEW, MANY), (MANY, FEW)])
def test_small_state_moves_at_one_boundary(owners, target):
    assert len(course(owners, target, 4096, {seat: f"host{seat}" for seat in range(8)})) == 1


def test_a_newcomer_is_not_the_busiest_while_it_waits_for_its_first_blocks():
    first, *_ = course(FEW, MANY, 8 << 20, dict.fromkeys(range(8), "host"))
    counts = np.bincount(first)
    travel_s = counts[1::2] * (8 << 20) / waves.LOCAL_BYTES_PER_S
    assert counts.min() > 1
    assert (counts[1::2] * COST_S + travel_s).max() <= counts.max() * COST_S


def test_a_link_carries_several_blocks_a_wave_and_leaves_time_for_each_and_a_neighbour():
    maps = [FEW, *course(FEW, MANY, 8 << 20, {seat: f"host{seat % 2}" for seat in range(8)})]
    for before, after in pairwise(maps):
        busy_s = (before != after).sum() * (8 << 20) / waves.REMOTE_BYTES_PER_S
        assert busy_s + 2 * COST_S <= np.bincount(after).max() * COST_S
    assert len(maps) - 1 < (FEW != MANY).sum() / 2


def test_workers_that_are_slow_to_answer_do_not_make_a_road_slow():
    roads = waves.Roads()
    roads.learn(0.01, 0.2, stretch_s=0.1)
    assert roads.slowness == 1
    roads.learn(0.01, 0.5, stretch_s=0.1)
    assert roads.slowness > 1


def test_only_a_large_checkpoint_gives_way_to_a_resize_and_only_for_one_interval():
    saving = Saving(1, 1.0)
    assert saving.due(0, resizing=True, worker_bytes=1 << 20)
    assert saving.due(0, resizing=False, worker_bytes=1 << 28)
    assert not saving.due(saving.interval_s - 1, resizing=True, worker_bytes=1 << 28)
    assert saving.due(saving.interval_s, resizing=True, worker_bytes=1 << 28)


def test_reserved_memory_is_handed_out_once_and_dropped_if_unused():
    buffers, size = Buffers(), 3 << 20
    buffers.reserve(5, [size, size])
    reserved, other = buffers.take(size + 100), buffers.take(size)
    reserved[:] = 7
    assert reserved.base is not None and other.base is not None and buffers.take(size).base is None
    assert (len(reserved), len(other)) == (size + 100, size)
    assert (reserved == 7).all() and not np.shares_memory(reserved, other)
    buffers.reserve(6, [size])
    buffers.reserve(8, [])
    assert buffers.take(size).base is None
