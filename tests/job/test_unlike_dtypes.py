"""Where blocks' dtypes differ, their values are joined exactly, or the job fails."""

from itertools import product

import numpy as np
import pytest
import scipy.sparse

import ebbtide
from ebbtide import JobError
from ebbtide.job import graph, grid
from ebbtide.job.casting import fits
from ebbtide.job.numerics import describe_dtype
from ebbtide.job.output import Placement
from ebbtide.job.tiles import TiledArray, bytes_reader
from tests.job.rig import assert_same_bits_anywhere, each_block, job_of

BIG = 2**53 + 1
JOINED = [([0, 0], [0.25, 0.5]), ([1.0, 2.0], [1j, 2j]), (["a", "b"], ["long", "longer"]), ([True, False], [3, 4])]
REFUSED = [([0.5, 0.5], [BIG, 1]), ([BIG, 1], [0.5, 0.5]), ([1, 2], ["a", "b"])]


def gatherers():
    cells, nodes = ebbtide.Grid((4,), 2), ebbtide.Graph(4, 2)
    return [lambda block, own: cells.gather(block, cells.pad(block, own)), nodes.gather]


@pytest.fixture(params=[1, 1 << 20], ids=["in rounds", "at once"])
def gathered(request):
    round_cells = request.param

    def in_block(gather, parts, block):
        grid.ROUND_CELLS = graph.ROUND_CELLS = round_cells
        return gather(block, parts[block.index])

    return in_block


def test_a_gather_holds_every_blocks_values(gathered):
    cases = list(product(gatherers(), JOINED))
    found = each_block(2, lambda block: [gathered(*case, block) for case in cases])[0]
    assert [whole.tolist() for whole in found] == [[*parts[0], *parts[1]] for _, parts in cases]


@pytest.mark.parametrize(("parts", "gather"), list(product(REFUSED, gatherers())))
def test_a_gather_that_would_change_a_value_fails(gathered, parts, gather):
    with pytest.raises(JobError, match="same dtype"):
        each_block(2, lambda block: gathered(gather, parts, block))


def test_a_ghost_cell_takes_a_neighbours_value_only_exactly():
    cells = ebbtide.Grid((4,), 2)

    def exchanged(block, theirs):
        cells.exchange(block, u := cells.pad(block, theirs if block.index else 1))
        return u.tolist()

    assert each_block(2, lambda block: exchanged(block, 2.0)) == [[0, 1, 1, 2], [1, 2, 2, 0]]
    with pytest.raises(JobError, match="float64 would be changed in an array of int64"):
        each_block(2, lambda block: exchanged(block, 0.5))


def test_a_graphs_ghosts_are_not_rounded():
    nodes, rows = ebbtide.Graph(2, 2), scipy.sparse.csr_array(np.ones((1, 2)))
    with pytest.raises(JobError, match="same dtype"):
        each_block(
            2, lambda block: nodes.exchange(block, nodes.split(block, rows), np.array([(BIG, 0.5)[block.index]]))
        )


@pytest.mark.parametrize("wrap", [lambda value: value, lambda value: (value,), lambda value: {"a": value}])
def test_one_float32_does_not_round_the_sum_of_float64_values(wrap):
    def step(block, state):
        state["sum"] = block.allreduce(wrap(np.float32(0) if block.index == 2 else np.float64(1e100)))
        return True

    assert assert_same_bits_anywhere(lambda: job_of(4, step)).states[0]["sum"] == wrap(1e100 + 1e100 + 1e100)


@pytest.mark.parametrize("other", [np.zeros(1), np.zeros(1, np.uint64)])
def test_a_reduction_that_would_round_integers_fails(other):
    assert each_block(2, lambda block: block.allreduce(other if block.index else np.array([5])))[0] == 5
    with pytest.raises(JobError, match="integers would be rounded"):
        each_block(2, lambda block: block.allreduce(other if block.index else np.array([BIG]), "max"))


def written(*parts):
    ends = np.cumsum([0, *map(len, parts)]).tolist()
    placed = [
        (
            Placement("a", (ends[-1],), (start,), (stop,), describe_dtype(part.dtype)),
            bytes_reader(part.tobytes()),
            part.nbytes,
        )
        for part, start, stop in zip(map(np.asarray, parts), ends, ends[1:], strict=False)
    ]
    return TiledArray.from_parts(0, placed)


def test_an_empty_part_has_no_say_in_the_dtype_of_a_written_array():
    assert written([], [BIG, BIG + 2], [])[...].tolist() == [BIG, BIG + 2]


def test_a_written_array_is_never_rounded_and_each_part_can_be_read():
    array = written([0.5], [BIG], [3])
    with pytest.raises(JobError, match="same dtype"):
        array[...]
    assert (array[0], array[1:].tolist(), array[::2].tolist()) == (0.5, [BIG, 3], [0.5, 3])


def test_fits_agrees_with_pythons_exact_comparison():
    numbers = [0, 1, -1, 255, 256, 2**24 + 1, 2**53, BIG, 2**63 - 1, -(2**63), 2**64 - 1, 0.5, 0.1, 1e300, 1j, np.inf]
    for number, code in product(numbers, "?bBiIlLefdFD"):
        array = np.array([number])
        with np.errstate(all="ignore"):
            cast = (array if code in "FD" else array.real).astype(code)
        assert fits(array, np.dtype(code)) == (cast.item() == number), (number, code)
    assert fits(np.array([np.nan]), np.dtype("f")) and not fits(np.array([np.nan]), np.dtype("l"))


def test_a_python_complex_is_not_rounded_and_an_integer_that_loses_a_minimum_need_not_fit():
    assert each_block(2, lambda block: block.allreduce((np.complex64(0), 0.1 + 1e100j)[block.index]))[0] == 0.1 + 1e100j
    assert each_block(2, lambda block: block.allreduce((np.float32(0.5), 2**63 - 1)[block.index], "min"))[0] == 0.5
