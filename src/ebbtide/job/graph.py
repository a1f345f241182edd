"""Shares out the nodes of a sparse graph, or the rows of a sparse matrix, and fetches the values that they read."""

import math
import weakref
from types import SimpleNamespace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.api import Block
from ebbtide.job.casting import concatenate
from ebbtide.job.cuts import index_among, unmasked
from ebbtide.job.grid import ROUND_CELLS, gather_regions

# A pattern wrongly taken for symmetric could deliver the right number of values for the wrong nodes. So the first
# exchange of each piece in a process names the nodes that it sends. These are the `ghosts` of the pieces that have.
_introduced: weakref.WeakValueDictionary[int, NDArray[Any]] = weakref.WeakValueDictionary()


class Graph:
    """`size` nodes, dealt to blocks in consecutive runs. Number the nodes so that neighbours are close."""

    def __init__(self, size: int, blocks: int) -> None:
        if not 1 <= blocks <= size:
            raise ValueError(f"a graph of {size} nodes cannot be cut into {blocks} blocks")
        self.size, self.blocks = size, blocks
        self._starts = np.arange(blocks + 1) * size // blocks

    def region(self, block: Block | int) -> slice:
        """The block's nodes within the whole graph."""
        index = index_among(self.blocks, block) if isinstance(block, Block) else block
        return slice(int(self._starts[index]), int(self._starts[index + 1]))

    def nodes(self, block: Block) -> NDArray[np.int64]:
        region = self.region(block)
        return np.arange(region.start, region.stop)

    def split(self, block: Block, rows: Any, readers: Any = None) -> SimpleNamespace:
        """Prepare a block's piece, to be kept as constant data, from its rows of the SciPy sparse matrix.

        The piece's `matrix` is `rows` with the columns renumbered to match what `exchange` returns: the block's own
        nodes, and then `ghosts`, the other nodes that it reads. If the pattern is not symmetric, pass the same rows of
        the transpose as `readers`, so that the block knows who reads its nodes.
        """
        import scipy.sparse

        region = self.region(block)
        own = region.stop - region.start
        rows = scipy.sparse.csr_array(rows)
        readers = scipy.sparse.coo_array(rows if readers is None else readers)
        if not rows.shape == readers.shape == (own, self.size):
            raise ValueError(f"block {block.index} needs {own} rows of {self.size} columns, not {rows.shape}")
        foreign = (rows.indices < region.start) | (rows.indices >= region.stop)
        ghosts = np.unique(rows.indices[foreign]).astype(np.int64)
        columns = np.where(foreign, own + np.searchsorted(ghosts, rows.indices), rows.indices - region.start)
        matrix = scipy.sparse.csr_array(
            (rows.data, columns.astype(rows.indices.dtype), rows.indptr), shape=(own, own + len(ghosts)), copy=True
        )
        matrix.sum_duplicates()  # SciPy does this in place when it needs to, which a read-only matrix would refuse
        wanted_by, held_by = self._owners(readers.col), self._owners(ghosts)
        partners = [int(partner) for partner in np.unique(wanted_by) if partner != block.index]
        return SimpleNamespace(
            matrix=matrix,
            ghosts=ghosts,
            sends={partner: np.unique(readers.row[wanted_by == partner]).astype(np.intp) for partner in partners},
            sources=np.unique(held_by).tolist(),
        )

    def exchange(self, block: Block, piece: SimpleNamespace, values: NDArray[Any]) -> NDArray[Any]:
        """Given a value (or a row) for each of the block's nodes, return them followed by those of its ghosts."""
        if len(values) != piece.matrix.shape[0]:
            raise ValueError(f"block {block.index} has {piece.matrix.shape[0]} nodes, not {len(values)}")
        outgoing: dict[int, Any] = {partner: values[nodes] for partner, nodes in piece.sends.items()}
        if id(piece.ghosts) not in _introduced:
            _introduced[id(piece.ghosts)], first = piece.ghosts, self.region(block).start
            outgoing = {partner: (outgoing[partner], first + nodes) for partner, nodes in piece.sends.items()}
        received = block.exchange(outgoing, piece.sources)
        for source, message in received.items():
            if type(message) is tuple:
                received[source], nodes = message
                if not np.array_equal(nodes, piece.ghosts[self._owners(piece.ghosts) == source]):
                    raise ValueError(
                        "the graph is not symmetric: pass the rows of its transpose to split(), as `readers`"
                    )
        return concatenate([values, *received.values()])

    def gather(self, block: Block, values: NDArray[Any], root: int = 0) -> NDArray[Any] | None:
        """Every node's value, in block `root`; None in the others."""
        if block.index < self.blocks:
            index_among(self.blocks, block)
        values = np.asarray(unmasked(values))
        shape = self.size, *values.shape[1:]
        if math.prod(shape) > ROUND_CELLS and block.allreduce(len(values) == len(self.nodes(block)), "all"):
            return gather_regions(block, values, shape, lambda index: (self.region(index),), root)
        pieces = block.gather(values, root)
        return None if pieces is None else concatenate(pieces)

    def write(self, block: Block, name: str, values: NDArray[Any]) -> None:
        """Publish a value (or a row) for each of the block's nodes, as its part of an array of all nodes."""
        block.write(name, values, self.region(block), self.size)

    def _owners(self, nodes: NDArray[Any]) -> NDArray[np.intp]:
        return np.searchsorted(self._starts, nodes, side="right") - 1
