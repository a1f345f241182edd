"""The helpers that cut a problem into blocks."""

from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import scipy.sparse

from ebbtide import Graph, Grid, JobError, Sweep
from ebbtide.job.output import array_part
from tests.job.rig import each_block, job_of, run_plainly


@pytest.mark.parametrize("corners", [False, True])
@pytest.mark.parametrize(
    ("shape", "blocks", "ghosts", "periodic"),
    [
        ((9,), 4, 2, (False,)),
        ((5,), 1, 1, (True,)),
        ((7, 9), 6, 1, (False, False)),
        ((7, 9), (2, 1), 2, (True, True)),
        ((6, 7, 8), (2, 3, 2), 2, (True, False, True)),
    ],
)
def test_ghost_cells_match_the_padded_whole(shape, blocks, ghosts, periodic, corners):
    grid = Grid(shape, blocks, ghosts, corners, periodic)
    whole = 1.0 + np.arange(np.prod(shape)).reshape(shape)
    padded = whole
    for axis, wraps in enumerate(periodic):
        widths = [(ghosts * (axis == other),) * 2 for other in range(len(shape))]
        padded = np.pad(padded, widths, "wrap" if wraps else "constant")

    def exchange(block):
        cells = whole[grid.indices(block)]
        scalar, vector = grid.pad(block, cells), grid.pad(block, np.stack([cells, -cells], axis=-1), np.int32)
        alone = scalar.copy()
        grid.exchange(block, scalar, vector)
        grid.exchange(block, alone)
        return scalar, vector, alone, grid.gather(block, vector)

    results = each_block(grid.blocks, exchange)
    assert np.array_equal(results[0][3][..., 0], whole)
    for index, (scalar, vector, alone, _) in enumerate(results):
        expected = padded[tuple(slice(span.start, span.stop + 2 * ghosts) for span in grid.region(index))].copy()
        outside = sum(
            (i < ghosts) | (i >= n - ghosts) for i, n in zip(np.indices(scalar.shape), scalar.shape, strict=True)
        )
        if not corners:
            expected[outside > 1] = 0
        assert np.array_equal(scalar, expected) and np.array_equal(alone, expected)
        assert np.array_equal(vector[..., 1], -expected)


def test_a_grid_is_cut_where_the_least_crosses():
    assert Grid((100, 100), 16).parts == (4, 4)
    assert Grid((1000, 10), 8).parts == (8, 1)
    with pytest.raises(ValueError, match="cannot be cut into 7 blocks"):
        Grid((6, 6), 7)
    with pytest.raises(JobError, match=r"shape \(4,\) with ghost cells, not \(2,\)"):
        each_block(2, lambda block: Grid((4,), 2).exchange(block, np.zeros(2)))


def multiply(matrix, blocks, vector, symmetric):
    graph = Graph(len(vector), blocks)

    def constant(block):
        region = graph.region(block)
        return graph.split(block, matrix[region], None if symmetric else matrix.T.tocsr()[region])

    def setup(block):
        return block.constant.matrix @ graph.exchange(block, block.constant, vector[graph.nodes(block)])

    return run_plainly(job_of(blocks, lambda block, state: True, setup, constant=constant, result=graph.gather)).result


@pytest.mark.parametrize("symmetric", [True, False])
@pytest.mark.parametrize("blocks", [1, 7, 40])
def test_a_graph_multiplies_like_the_whole_matrix(blocks, symmetric):
    chance = np.random.default_rng(blocks)
    dense = chance.normal(size=(40, 40)) * (chance.random((40, 40)) < 0.05)
    matrix, vector = scipy.sparse.csr_array(dense + dense.T * symmetric), chance.normal(size=(40, 2))
    np.testing.assert_allclose(multiply(matrix, blocks, vector, symmetric), matrix @ vector, atol=1e-13)


def test_a_graph_wrongly_taken_for_symmetric_is_caught():
    matrix = scipy.sparse.csr_array(
        ([1.0, 1.0], ([0, 3], [2, 1])), shape=(4, 4)
    )  # one value each way, but the wrong one
    with pytest.raises(JobError, match="not symmetric"):
        multiply(matrix, 2, np.arange(4.0), symmetric=True)


def test_a_pattern_that_is_not_symmetric_is_refused_at_any_iteration():
    """A job that starts from another makes its first exchange at a later one."""
    matrix, graph = scipy.sparse.csr_array(([1.0, 1.0], ([0, 3], [2, 1])), shape=(4, 4)), Graph(4, 2)

    def exchange_later(block):
        block.iteration = 7
        return graph.exchange(block, graph.split(block, matrix[graph.region(block)]), np.ones(2))

    with pytest.raises(JobError, match="not symmetric"):
        each_block(2, exchange_later)


def test_a_sweep_returns_results_in_the_order_of_its_cases():
    sweep = Sweep.product(4, a=[1, 2, 3], b=[10, 20])
    results = each_block(4, lambda block: sweep.gather(block, [case["a"] + case["b"] for case in sweep.share(block)]))
    assert results == [[11, 21, 12, 22, 13, 23], None, None, None]
    with pytest.raises(TypeError, match="sorted"):
        Sweep({"a", "b"}, 2)
    with pytest.raises(TypeError, match=r"sorted\(scheme\)"):
        Sweep.product(2, size=[1, 2], scheme={"a", "b"})


@pytest.mark.parametrize(
    "use",
    [
        lambda block: Grid((8,), 4).gather(block, np.ones(4)),
        lambda block: Grid((8,), 4).pad(block),
        lambda block: Graph(8, 4).gather(block, np.ones(2)),
        lambda block: Sweep(range(8), 4).share(block),
        lambda block: Sweep(range(8), 1).share(block),
    ],
)
def test_a_helper_that_is_cut_for_another_number_of_blocks_is_refused(use):
    with pytest.raises(ValueError, match="was given block 1 of 2"):
        use(SimpleNamespace(index=1, count=2))


def test_hidden_cells_are_never_taken_for_data():
    block, roots = SimpleNamespace(index=0, count=1), np.ma.sqrt([4, -9])
    for use in partial(Grid((2,), 1).pad, block), lambda values: array_part("a", values, slice(0, 2), 2):
        for values in roots, list(roots):
            with pytest.raises(JobError, match="mask"):
                use(values)
        use(np.ma.sqrt([4, 9]))
