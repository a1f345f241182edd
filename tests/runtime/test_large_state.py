"""What hides the moving and the copying of large state."""

from itertools import pairwise

import numpy as np
import pytest

from ebbtide.protocol.peer import Go
from ebbtide.runtime.actions import Send
from ebbtide.runtime.coordinator import waves
from ebbtide.runtime.coordinator.checkpointer import Checkpointer
from tests.runtime.stage import Stage
from tests.sim.ring import Ring

BLOCKS, COST_S = 64, 0.03
FEW = np.arange(BLOCKS, dtype=np.int32) // 16 * 2
MANY = np.arange(BLOCKS, dtype=np.int32) // 8


def course(owners, target, block_bytes, hosts):
    bandwidth, maps = waves.BandwidthModel(tried=True), [owners]
    while (maps[-1] != target).any():
        assert len(maps) <= BLOCKS
        maps.append(bandwidth.wave(maps[-1], target, np.full(BLOCKS, block_bytes), np.full(BLOCKS, COST_S), hosts)[0])
    return maps[1:]


@pytest.mark.parametrize(("owners", "target"), [(FEW, MANY), (MANY, FEW)])
def test_small_state_moves_at_one_boundary(owners, target):
    assert len(course(owners, target, 4096, {task: f"host{task}" for task in range(8)})) == 1


def test_a_newcomer_is_not_the_busiest_while_it_waits_for_its_first_blocks():
    first, *_ = course(FEW, MANY, 8 << 20, dict.fromkeys(range(8), "host"))
    counts = np.bincount(first)
    travel_s = counts[1::2] * (8 << 20) / waves.LOCAL_BYTES_PER_S
    assert counts.min() > 1
    assert (counts[1::2] * COST_S + travel_s).max() <= counts.max() * COST_S


@pytest.mark.parametrize(("owners", "target"), [(FEW, MANY), (MANY, FEW)])
def test_a_link_carries_several_blocks_a_wave_and_leaves_time_for_each_and_a_neighbour(owners, target):
    maps = [owners, *course(owners, target, 8 << 20, {task: f"host{task % 2}" for task in range(8)})]
    for before, after in pairwise(maps):
        busy_s = (before != after).sum() * (8 << 20) / waves.REMOTE_BYTES_PER_S
        assert busy_s + 2 * COST_S <= np.bincount(after).max() * COST_S
    assert len(maps) - 1 < (FEW != MANY).sum() / 2


@pytest.mark.parametrize("slowness", [1.0, 0.2])
def test_the_workers_of_one_host_share_its_bandwidth(slowness):
    few, many = np.arange(512, dtype=np.int32) // 16 * 2, np.arange(512, dtype=np.int32) // 8
    hosts = dict.fromkeys(range(64), "host")
    first, _ = waves.BandwidthModel(slowness).wave(few, many, np.full(512, 16 << 20), np.full(512, COST_S), hosts)
    busy_s = (first != few).sum() * (16 << 20) / waves.HOST_BYTES_PER_S
    assert 0.5 < busy_s / (waves.WAVE_SHARE * 16 * COST_S) <= 1


def test_workers_that_are_slow_to_answer_do_not_make_a_link_seem_slow():
    bandwidth = waves.BandwidthModel()
    bandwidth.learn(0.01, 0.2, stretch_s=0.1)
    assert bandwidth.slowness == 1
    bandwidth.learn(0.01, 0.5, stretch_s=0.1)
    assert bandwidth.slowness > 1


def test_only_a_large_checkpoint_is_postponed_for_a_resize_and_only_for_one_interval():
    checkpointer = Checkpointer(1, 1.0)
    assert checkpointer.due(0, resizing=True, worker_bytes=1 << 20)
    assert checkpointer.due(0, resizing=False, worker_bytes=1 << 28)
    assert not checkpointer.due(checkpointer.interval_s - 1, resizing=True, worker_bytes=1 << 28)
    assert checkpointer.due(checkpointer.interval_s, resizing=True, worker_bytes=1 << 28)


def test_a_checkpoint_that_was_postponed_gives_notice_once_the_resize_is_over():
    checkpointer, large = Checkpointer(1, 1.0), 1 << 28
    assert not checkpointer.due(1, True, large) and not checkpointer.near(1)
    assert not checkpointer.due(2, False, large) and checkpointer.near(2)
    assert checkpointer.due(5, False, large)


def test_workers_are_told_ahead_of_a_copy():
    stage, named = Stage(Ring(iterations=200), 2), []
    stage.ground.watchers.append(
        lambda _, action: isinstance(action, Send) and isinstance(action.message, Go) and named.append(action.message)
    )
    stage.run_to(2)
    stage.resize(3)
    stage.finish_right()
    saves = [at for at, go in enumerate(named) if go.iteration in {ref.iteration for ref in stage.saves[:-1]}]
    assert saves and all(named[at - 2].save_soon and not named[at].save_soon for at in saves)
