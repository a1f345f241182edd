"""Collectives give the same result however the blocks are divided, and name mismatched calls."""

import math
import random

import msgspec
import numpy as np
import pytest

from ebbtide import JobError
from ebbtide.job.engine import collective_calls
from ebbtide.job.engine.collectives import WORLD, Call, Collector
from ebbtide.job.engine.fiber import Fiber
from ebbtide.job.engine.local_group import LocalGroup
from ebbtide.job.reductions import operand
from ebbtide.job.values import dumps
from tests.job.rig import assert_same_bits_anywhere, each_block, job_of


def over_the_wire(message):
    return msgspec.msgpack.decode(msgspec.msgpack.encode(message), type=type(message))


def contribute(blocks, call, values, iteration=0):
    """The contribution of a worker whose blocks pass these values."""
    local_group = LocalGroup(WORLD, range(blocks), values)
    for block, value in values.items():
        local_group.offer(block, Call(call), value)
    return local_group.contribute(iteration, 0.0)


def pairwise_sum(items):
    while len(items) > 1:
        items = [items[i] + items[i + 1] if i + 1 < len(items) else items[i] for i in range(0, len(items), 2)]
    return items[0]


@pytest.mark.parametrize("blocks", [1, 2, 3, 5, 8, 13, 120, 129, 960])
@pytest.mark.parametrize("shape", [None, (3,)])
def test_a_sum_is_the_same_for_any_layout_and_order_of_arrival(blocks, shape):
    numbers, chance = np.random.default_rng(blocks), random.Random(blocks)
    items = [numbers.normal(size=shape) * 10.0 ** chance.randint(-8, 8) for _ in range(blocks)]
    collector = Collector(blocks)
    for workers in (1, 2, 7, 120):
        shares = {}
        for block in chance.sample(range(blocks), blocks):
            shares.setdefault(chance.randrange(workers), []).append(block)
        *early, last = [
            collector.add(over_the_wire(contribute(blocks, "sum", {i: items[i] for i in own})))
            for own in shares.values()
        ]
        assert not any(early)
        assert dumps(over_the_wire(last).reduced()) == dumps(pairwise_sum(items))


def test_a_worker_sends_one_number_for_a_whole_subtree():
    contribution = contribute(960, "sum", dict.fromkeys(range(16, 24), 1.0))
    assert contribution.values == [8.0]


@pytest.mark.parametrize(
    ("op", "value", "expected"),
    [
        ("sum", lambda i: i, 10),
        ("sum", lambda i: 2**70, 5 * 2**70),
        ("sum", lambda i: 1j, 5j),
        ("sum", lambda i: 0.5, 2.5),
        ("sum", lambda i: np.float64(1) if i == 3 else 1.0, np.float64(5)),
        ("sum", lambda i: np.float32(0.5), np.float32(2.5)),
        ("sum", lambda i: np.array([True, i == 0]), np.array([5, 1])),
        ("sum", lambda i: (1, {"a": [0.5]}), (5, {"a": [2.5]})),
        ("prod", lambda i: i + 1, 120),
        ("min", lambda i: np.array([i, -i], "i2"), np.array([0, -4], "i2")),
        ("max", lambda i: float(i), 4.0),
        ("max", lambda i: math.nan if i == 1 else 1.0, math.nan),
        ("min", lambda i: math.nan if i == 2 else 1.0, math.nan),
        ("all", lambda i: i < 4, False),
        ("any", lambda i: i == 4, True),
    ],
)
def test_reductions_give_the_expected_value_and_type(op, value, expected):
    for got in each_block(5, lambda block: block.allreduce(value(block.index), op)):
        assert dumps(got) == dumps(expected)


def test_broadcast_gather_and_allgather_deliver_every_value():
    def calls(block):
        return block.broadcast((block.index,), root=2), block.gather([block.index], root=1), block.allgather(None)

    everyone = [None] * 3
    assert each_block(3, calls) == [((2,), None, everyone), ((2,), [[0], [1], [2]], everyone), ((2,), None, everyone)]


def test_mixed_types_and_layouts_reduce_alike_anywhere():
    def step(block, state):
        mixed = [0.1, np.float32(0.1), np.float64(0.1), 3, np.int8(3), True][(block.index + block.iteration) % 6]
        grid = np.arange(12.0).reshape(3, 4) / (1 + block.index)
        for op in ("sum", "prod", "min", "max", "any"):
            block.emit([block.allreduce(mixed, op), block.allreduce(grid.T if block.index else grid.T.copy(), op)])
        return block.iteration == 6

    assert_same_bits_anywhere(lambda: job_of(11, step), seeds=range(4), sizes=(1, 2, 5, 11))


@pytest.mark.parametrize(
    ("value", "message"),
    [
        (lambda i: np.zeros(1 + i), r"iteration 0: one block gave an array of shape \(1,\), and another .* \(2,\)"),
        (lambda i: np.zeros(3) if i else 0.0, "a number, and another an array"),
        (lambda i: (1,) * (i + 1), "a tuple of 1, and another a tuple of 2"),
        (lambda i: {i: 1}, "a dict with keys"),
        (lambda i: 10**400 if i else 1.0, "too large"),
    ],
)
def test_operands_that_do_not_match_fail_with_the_cause(value, message):
    with pytest.raises(JobError, match=message):
        each_block(2, lambda block: block.allreduce(value(block.index)))


def test_only_numbers_can_be_reduced():
    for value in ("a", b"a", None, np.array(["a"])):
        with pytest.raises(JobError, match="allreduce takes numbers"):
            operand(value, "sum")


def test_workers_in_different_calls_are_named():
    collector = Collector(2)
    collector.add(contribute(2, "sum", {0: 1.0}, 4))
    with pytest.raises(JobError, match=r'iteration 4: block 0 called allreduce\("sum"\), but block 1 called gather'):
        collector.add(contribute(2, "gather", {1: dumps(1)}, 4))


@pytest.mark.parametrize("layout", ["C", "F", "strided", "shifted"])
def test_large_arrays_go_in_pieces_and_arrive_as_if_whole(layout, monkeypatch):
    def arrays(block):
        whole = np.random.default_rng(block.index).random((31, 40))
        given = {"C": whole, "F": whole.T, "strided": whole[:, ::2], "shifted": whole[:-1]}[layout]
        summed = whole[1:] if layout == "shifted" else np.zeros_like(given)
        shared = given.copy("K") if layout != "strided" else whole.copy()[:, ::2]
        block.Allreduce(given, summed)
        block.Bcast(shared, 2)
        return summed.tolist(), shared.tolist()

    as_one, sizes, collect = each_block(3, arrays), [], Fiber.collect

    def noting_size(fiber, group, call, offer=None):
        sizes.append(np.size(offer) * 8 if call.name == "sum" else len(offer or b"") * (call.name == "Bcast"))
        return collect(fiber, group, call, offer)

    monkeypatch.setattr(collective_calls, "PIECE_BYTES", 1000)
    monkeypatch.setattr(Fiber, "collect", noting_size)
    assert each_block(3, arrays) == as_one and 1000 <= max(sizes) < 1500
