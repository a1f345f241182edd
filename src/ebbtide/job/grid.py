"""Cuts an N-dimensional grid into blocks, and keeps their ghost cells filled."""

import math
from collections.abc import Callable, Iterator, Sequence
from itertools import product
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ebbtide.job.api import Block
from ebbtide.job.casting import cast_exactly, common_dtype
from ebbtide.job.cuts import index_among, unmasked

# `gather_regions` moves at most this many cells in a round. It counts cells, not bytes, so that all blocks agree.
ROUND_CELLS = 4 << 20

Region = tuple[slice, ...]
_Routes = dict[int, list[Region]]  # by partner, which a periodic grid may have on several sides


def _factorings(blocks: int, shape: tuple[int, ...], least: int) -> Iterator[tuple[int, ...]]:
    """Every way to cut `shape` into this many blocks, none of them thinner than `least`."""
    if not shape:
        if blocks == 1:
            yield ()
        return
    for parts in range(min(blocks, shape[0] // least), 0, -1):
        if blocks % parts == 0:
            yield from ((parts, *rest) for rest in _factorings(blocks // parts, shape[1:], least))


class Grid:
    """A grid of `shape` cells, in blocks that are numbered in row-major order.

    `blocks` is a count, which is cut so that the least crosses between blocks, or the number of parts on each axis.
    A block's arrays have `ghosts` extra cells on every side, and may have further axes after the grid's.
    """

    def __init__(
        self,
        shape: Sequence[int],
        blocks: int | Sequence[int],
        ghosts: int = 1,
        corners: bool = False,
        periodic: bool | Sequence[bool] = False,
    ) -> None:
        self.shape = tuple(map(int, shape))
        self.ghosts, self.corners = ghosts, corners
        self.periodic = (periodic,) * len(self.shape) if isinstance(periodic, bool) else tuple(periodic)
        if ghosts < 1 or not self.shape or len(self.periodic) != len(self.shape):
            raise ValueError("a grid needs at least one axis and one ghost cell, and a `periodic` for every axis")
        self.blocks = int(math.prod(blocks) if isinstance(blocks, Sequence) else blocks)
        cuts = list(_factorings(self.blocks, self.shape, ghosts))
        if isinstance(blocks, Sequence):
            cuts = [cut for cut in cuts if cut == tuple(blocks)]
        if not cuts:
            raise ValueError(f"a grid of {self.shape} cannot be cut into {blocks} blocks at least {ghosts} thick")
        self.parts = min(cuts, key=lambda cut: sum(n / length for n, length in zip(cut, self.shape, strict=True)))
        self.interior: Region = (slice(ghosts, -ghosts),) * len(self.shape)  # a block's own cells in its arrays
        self._plans: dict[int, tuple[tuple[int, ...], _Routes, _Routes]] = {}

    def region(self, block: Block | int) -> Region:
        """The block's cells within the whole grid."""
        place = np.unravel_index(index_among(self.blocks, block) if isinstance(block, Block) else block, self.parts)
        return tuple(
            slice(int(i) * length // parts, (int(i) + 1) * length // parts)
            for i, length, parts in zip(place, self.shape, self.parts, strict=True)
        )

    def indices(self, block: Block) -> tuple[NDArray[np.int64], ...]:
        """The whole-grid indices of the block's cells: an array for each axis, shaped to broadcast together."""
        return np.ix_(*(np.arange(span.start, span.stop) for span in self.region(block)))

    def pad(self, block: Block, values: Any = 0.0, dtype: DTypeLike | None = None) -> NDArray[Any]:
        """A new array for the block, with `values` in its own cells and zero in its ghost cells."""
        values = np.asarray(unmasked(values), dtype)
        array = np.zeros(self._plan(index_among(self.blocks, block))[0] + values.shape[len(self.shape) :], values.dtype)
        array[self.interior] = values
        return array

    def exchange(self, block: Block, *arrays: NDArray[Any]) -> None:
        """Fill the arrays' ghost cells from the neighbours. Those outside the grid are left as they are."""
        shape, edges, ghosts = self._plan(index_among(self.blocks, block))
        for array in arrays:
            if array.shape[: len(shape)] != shape:
                raise ValueError(f"block {block.index}'s arrays have shape {shape} with ghost cells, not {array.shape}")
        outgoing = {}
        for partner, regions in edges.items():
            pieces = [array[region] for region in regions for array in arrays]
            outgoing[partner] = pieces[0] if len(pieces) == 1 else pieces  # a lone array is the quickest to send
        for partner, received in block.exchange(outgoing).items():
            pieces = received if type(received) is list else [received]
            for (region, array), piece in zip(product(ghosts[partner], arrays), pieces, strict=True):
                _fill(array[region], piece)

    def gather(self, block: Block, array: NDArray[Any], root: int = 0) -> NDArray[Any] | None:
        """The whole grid, without ghost cells, in block `root`; None in the others."""
        index_among(self.blocks, block)
        shape = self.shape + array.shape[len(self.shape) :]
        return gather_regions(block, array[self.interior], shape, self.region, root)

    def write(self, block: Block, name: str, array: NDArray[Any]) -> None:
        """Publish the block's own cells as its part of the whole grid, which no process has to hold."""
        block.write(name, array[self.interior], self.region(block), self.shape)

    def _plan(self, index: int) -> tuple[tuple[int, ...], _Routes, _Routes]:
        if index not in self._plans:
            g = self.ghosts
            edge = {-1: slice(g, 2 * g), 0: slice(g, -g), 1: slice(-2 * g, -g)}
            ghost = {-1: slice(None, g), 0: slice(g, -g), 1: slice(-g, None)}
            edges: _Routes = {}
            ghosts: _Routes = {}
            for direction, partner in self._neighbours(index):
                edges.setdefault(partner, []).append(tuple(edge[step] for step in direction))
                # The partner sees each direction negated, which reverses their order.
                ghosts.setdefault(partner, []).insert(0, tuple(ghost[step] for step in direction))
            self._plans[index] = tuple(span.stop - span.start + 2 * g for span in self.region(index)), edges, ghosts
        return self._plans[index]

    def _neighbours(self, index: int) -> Iterator[tuple[tuple[int, ...], int]]:
        place = np.array(np.unravel_index(index, self.parts))
        for direction in product((-1, 0, 1), repeat=len(self.shape)):
            axes = len(direction) - direction.count(0)
            if axes == 1 or (axes and self.corners):
                there = place + direction
                if all((there == there % self.parts) | self.periodic):
                    yield direction, int(np.ravel_multi_index(tuple(there), self.parts, mode="wrap"))


def gather_regions(
    block: Block, own: NDArray[Any], shape: Sequence[int], region_of: Callable[[int], Region], root: int
) -> NDArray[Any] | None:
    """Returns to block `root` an array of `shape`, with each block's `own` values in that block's region.

    The values travel in rounds, so that no process on the way holds much of the array. Its dtype holds all blocks'.
    """
    rounds = max(1, -(-math.prod(shape) // ROUND_CELLS))
    whole = np.zeros(shape, own.dtype) if block.index == root else None
    for number in range(rounds):
        pieces = block.gather(_part_for_round(own, number, rounds), root)
        if whole is not None and pieces is not None:
            whole = cast_exactly(whole, common_dtype([whole.dtype, *(piece.dtype for piece in pieces)]))
            for index, piece in enumerate(pieces):
                _fill(_part_for_round(whole[region_of(index)], number, rounds), piece)
    return whole


def _fill(cells: NDArray[Any], piece: NDArray[Any]) -> None:
    """Unlike an assignment, this neither rounds another block's values nor repeats them along an axis."""
    if piece.shape != cells.shape:
        raise ValueError(f"blocks' arrays differ in their further axes: {piece.shape} cannot fill {cells.shape}")
    cells[...] = cast_exactly(piece, cells.dtype)


def _part_for_round(array: NDArray[Any], number: int, rounds: int) -> NDArray[Any]:
    """A view of the cells that go in one round. It cuts the first axis that is long enough, or the longest."""
    axis = int(np.argmax(np.minimum(array.shape, rounds)))
    length = array.shape[axis]
    return array[(slice(None),) * axis + (slice(length * number // rounds, length * (number + 1) // rounds),)]
