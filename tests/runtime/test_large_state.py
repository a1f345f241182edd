"""What hides the moving and the copying of large state."""

import queue
from functools import partial
from itertools import pairwise

import numpy as np
import pytest

from ebbtide.job import values
from ebbtide.job.engine import Engine
from ebbtide.job.fiber import Alone
from ebbtide.protocol.peer import Go, Prepare, Stock
from ebbtide.runtime.actions import Reserve, Send
from ebbtide.runtime.coordinator import waves
from ebbtide.runtime.coordinator.saving import Saving
from ebbtide.runtime.worker.buffers import Buffers
from ebbtide.runtime.worker.cargo import Cargo
from tests.runtime.stage import Stage
from tests.sim.tangle import Tangle

BLOCKS, COST_S = 64, 0.03
FEW = np.arange(BLOCKS, dtype=np.int32) // 16 * 2
MANY = np.arange(BLOCKS, dtype=np.int32) // 8


def course(owners, target, block_bytes, hosts):
    roads, maps = waves.Roads(tried=True), [owners]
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


@pytest.mark.parametrize(("owners", "target"), [(FEW, MANY), (MANY, FEW)])
def test_a_link_carries_several_blocks_a_wave_and_leaves_time_for_each_and_a_neighbour(owners, target):
    maps = [owners, *course(owners, target, 8 << 20, {seat: f"host{seat % 2}" for seat in range(8)})]
    for before, after in pairwise(maps):
        busy_s = (before != after).sum() * (8 << 20) / waves.REMOTE_BYTES_PER_S
        assert busy_s + 2 * COST_S <= np.bincount(after).max() * COST_S
    assert len(maps) - 1 < (FEW != MANY).sum() / 2


@pytest.mark.parametrize("slowness", [1.0, 0.2])
def test_the_workers_of_one_host_share_its_bandwidth(slowness):
    few, many = np.arange(512, dtype=np.int32) // 16 * 2, np.arange(512, dtype=np.int32) // 8
    hosts = dict.fromkeys(range(64), "host")
    first, _ = waves.Roads(slowness).wave(few, many, np.full(512, 16 << 20), np.full(512, COST_S), hosts)
    busy_s = (first != few).sum() * (16 << 20) / waves.HOST_BYTES_PER_S
    assert 0.5 < busy_s / (waves.WAVE_SHARE * 16 * COST_S) <= 1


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


def test_a_checkpoint_that_has_given_way_is_announced_once_the_resize_is_over():
    saving, large = Saving(1, 1.0), 1 << 28
    assert not saving.due(1, True, large) and not saving.near(1)
    assert not saving.due(2, False, large) and saving.near(2)
    assert saving.due(5, False, large)


def test_reserved_memory_is_handed_out_once_and_dropped_if_unused():
    buffers, size = Buffers(), 3 << 20
    buffers.reserve([size, size])
    reserved, other = buffers.take(size + 100), buffers.take(size)
    reserved[:] = 7
    assert reserved.base is not None and other.base is not None and buffers.take(size).base is None
    assert (len(reserved), len(other)) == (size + 100, size)
    assert (reserved == 7).all() and not np.shares_memory(reserved, other)
    buffers.reserve([size])
    buffers.reserve([])
    assert buffers.take(size).base is None


def test_a_reservation_is_answered_even_if_it_is_repeated_or_replaced():
    buffers, answers = Buffers(), queue.SimpleQueue()
    for number, sizes in enumerate([[64 << 20], [64 << 20], [2 << 20]]):
        buffers.reserve(sizes, partial(answers.put, number))
    assert {answers.get(timeout=60) for _ in range(3)} == {0, 1, 2}


def test_no_block_moves_until_its_new_owner_has_memory_for_it():
    stage = Stage(Tangle(padding=2 << 20, iterations=60), 2)
    stage.run_to(1)
    (newcomer,) = stage.resize(3)
    answer, plans = newcomer.core.on_reserved, []
    newcomer.core.on_reserved = plans.append
    stage.run_to(15)
    assert len(plans) == 1 and not stage.notes("gave")
    newcomer.after(0, answer, *plans)
    stage.settle()
    assert len(stage.report.members) == 3
    stage.finish_right()


def test_a_worker_that_swaps_blocks_reserves_only_what_it_grows_by():
    engine, out, size = Engine(Tangle(), float), [], 2 << 20
    cargo = Cargo(engine, out, float, pytest.fail)
    cargo.sizes, engine.held[0] = {0: size}, engine.build(0, 1.0)
    cargo.prepare(9, Prepare(1, {}, [], gives={0: 5}, takes=[1, 2, 3]))
    for block in (1, 2, 3):
        constant = Tangle().constant(Alone(block, engine.blocks, None))
        cargo.stock(Stock(1, block, size), memoryview(values.dumps(constant)))
    assert out[-1] == Reserve(1, [size, size])


def test_workers_are_told_ahead_of_a_copy_and_when_a_handoff_is_over():
    stage, named = Stage(Tangle(iterations=200), 2), []
    stage.ground.watchers.append(
        lambda _, action: isinstance(action, Send) and isinstance(action.message, Go) and named.append(action.message)
    )
    stage.run_to(2)
    stage.resize(3)
    stage.finish_right()
    saves = [at for at, go in enumerate(named) if go.save]
    assert saves and all(named[at - 2].save_soon and not named[at].save_soon for at in saves)
    assert all(go.moving for go in named[1:] if go.new) and not named[-1].moving
