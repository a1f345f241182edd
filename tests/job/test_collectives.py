"""Collectives give the same result however the blocks are divided, and name mismatched calls."""

import math
import random

import numpy as np
import pytest

from ebbtide import JobError
from ebbtide.job import reductions
from ebbtide.job.reductions import operand
from ebbtide.job.values import dumps
from tests.job.meanings import OPS
from tests.job.rig import assert_same_bits_anywhere, each_block, job_of


def pairwise_sum(items):
    while len(items) > 1:
        items = [items[i] + items[i + 1] if i + 1 < len(items) else items[i] for i in range(0, len(items), 2)]
    return items[0]


@pytest.mark.parametrize("blocks", [1, 2, 3, 5, 8, 13, 120, 129, 960])
@pytest.mark.parametrize("shape", [None, (3,)])
def test_a_sum_adds_neighbours_in_pairs(blocks, shape):
    numbers, chance = np.random.default_rng(blocks), random.Random(blocks)
    items = [numbers.normal(size=shape) * 10.0 ** chance.randint(-8, 8) for _ in range(blocks)]
    assert dumps(reductions.reduce_all("sum", [operand(item, "sum") for item in items])) == dumps(pairwise_sum(items))


def operands(index):
    x = float(np.sin(index + 1) * 10.0 ** (index % 7))
    zero = (-0.0, 0.0)[index % 3 == 1]
    return [x, zero, np.float32(x), index, (x, index), {"a": np.full(3, x)}, index % 5 > 0, np.arange(9000) * x]


@pytest.mark.parametrize("blocks", [1, 9, 67])
def test_reductions_follow_one_binary_tree(blocks):
    found = each_block(blocks, lambda block: [block.allreduce(x, op) for op in OPS for x in operands(block.index)])
    by_kind = list(zip(*map(operands, range(blocks)), strict=True))
    right = [reductions.reduce_all(op, [reductions.operand(x, op) for x in kind]) for op in OPS for kind in by_kind]
    assert {dumps(one) for one in found} == {dumps(right)}


REDUCTIONS = [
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
]


def test_reductions_give_the_expected_value_and_type():
    for found in each_block(5, lambda block: [block.allreduce(value(block.index), op) for op, value, _ in REDUCTIONS]):
        assert list(map(dumps, found)) == [dumps(expected) for *_, expected in REDUCTIONS]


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

    assert_same_bits_anywhere(lambda: job_of(11, step))


@pytest.mark.parametrize(
    ("value", "message"),
    [
        (lambda i: np.zeros(1 + i), r"iteration 0: one block gave an array of shape \(1,\), and another .* \(2,\)"),
        (lambda i: np.zeros(3) if i else 0.0, "a number, and another an array"),
        (lambda i: (1,) * (i + 1), "a tuple of 1, and another a tuple of 2"),
        (lambda i: {i: 1}, "a dict with keys"),
        (lambda i: 10**400 if i else 1.0, "too large"),
        (lambda i: 2**53 + 1 if i else np.sum([]), "would be rounded"),
        (lambda i: (1, 2**53 + 1) if i else (1, 0.0), "would be rounded"),
        (lambda i: [2**53 + 1] if i else [0j], "would be rounded"),
    ],
)
def test_operands_that_do_not_match_fail_with_the_cause(value, message):
    with pytest.raises(JobError, match=message):
        each_block(2, lambda block: block.allreduce(value(block.index)))


def test_any_and_all_give_booleans_in_a_group_of_one():
    given = [2, 0.5, np.float64(3), np.array([2, 0]), (0, {"a": 1j})]
    right = [True, True, np.True_, np.array([True, False]), (False, {"a": True})]
    (found,) = each_block(1, lambda block: [[block.allreduce(one, op) for one in given] for op in ("any", "all")])
    assert dumps(found) == dumps([right, right])


def test_only_numbers_can_be_reduced():
    for value in ("a", b"a", None, np.array(["a"])):
        with pytest.raises(JobError, match="allreduce takes numbers"):
            operand(value, "sum")


@pytest.mark.parametrize("layout", ["C", "F", "strided", "shifted"])
def test_large_arrays_go_in_pieces_and_arrive_as_if_whole(layout):
    def arrays_of(index):
        whole = np.random.default_rng(index).random((311, 400))
        return whole, {"C": whole, "F": whole.T, "strided": whole[:, ::2], "shifted": whole[:-1]}[layout]

    def calls(block):
        whole, given = arrays_of(block.index)
        summed = whole[1:] if layout == "shifted" else np.zeros_like(given)
        shared = given.copy("K") if layout != "strided" else whole.copy()[:, ::2]
        block.Allreduce(given, summed)
        block.Bcast(shared, 2)
        return summed.copy(), shared.copy()

    given = [arrays_of(index)[1] for index in range(3)]
    for summed, shared in each_block(3, calls):
        assert np.array_equal(summed, pairwise_sum(given)) and np.array_equal(shared, given[2])
