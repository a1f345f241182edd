"""Conjugate gradients on a sparse matrix: steady diffusion through an uneven square of `size` by `size` nodes.

The matrix is constant data. Each CG step makes one exchange and two reductions, and an iteration is `inner` steps.
The right-hand side is made from a known solution, so the result can say how far off it is.
"""

from typing import Any

import numpy as np
import scipy.sparse

from ebbtide import Block, Graph, Job


class ConjugateGradients(Job):
    """Solves the system by conjugate gradients, with each block holding some rows of the matrix."""

    def __init__(
        self, size: int = 256, blocks: int = 128, inner: int = 5, tolerance: float = 1e-8, iterations: int = 100_000
    ) -> None:
        self.graph = Graph(size * size, blocks)
        self.size, self.blocks, self.inner, self.tolerance, self.iterations = size, blocks, inner, tolerance, iterations

    def rows(self, nodes: Any) -> Any:
        """These nodes' rows of the matrix, which is symmetric and positive definite."""
        n, (i, j) = self.size, np.divmod(nodes, self.size)
        row, diagonal, entries = np.arange(len(nodes)), np.zeros(len(nodes)), []
        for di, dj in ((-1, 0), (1, 0), (0, -1), (0, 1)):
            conductance = 2 + np.sin(9 * (i + di / 2) / n) * np.cos(7 * (j + dj / 2) / n)
            diagonal += conductance
            inside = (i + di >= 0) & (i + di < n) & (j + dj >= 0) & (j + dj < n)
            entries.append((-conductance[inside], row[inside], nodes[inside] + di * n + dj))
        data, row, column = map(np.concatenate, zip(*entries, (diagonal, row, nodes), strict=True))
        return scipy.sparse.csr_array((data, (row, column)), shape=(len(nodes), n * n))

    def exact(self, nodes: Any) -> Any:
        return 1 + np.cos(5 * (nodes // self.size) / self.size + 3 * (nodes % self.size) / self.size)

    def multiply(self, block: Block, vector: Any) -> Any:
        return block.constant.matrix @ self.graph.exchange(block, block.constant, vector)

    def constant(self, block: Block) -> Any:
        return self.graph.split(block, self.rows(self.graph.nodes(block)))

    def setup(self, block: Block) -> Any:
        b = self.multiply(block, self.exact(self.graph.nodes(block)))
        bb = block.allreduce(float(b @ b))
        return {"x": np.zeros_like(b), "r": b, "p": b.copy(), "rr": bb, "bb": bb, "steps": 0}

    def step(self, block: Block, state: Any) -> bool:
        x, r, p = state["x"], state["r"], state["p"]
        for _ in range(self.inner):
            q = self.multiply(block, p)
            alpha = state["rr"] / block.allreduce(float(p @ q))
            x += alpha * p
            r -= alpha * q
            rr = block.allreduce(float(r @ r))
            p *= rr / state["rr"]
            p += r
            state["rr"] = rr
            state["steps"] += 1
            if rr <= self.tolerance**2 * state["bb"]:
                return True
        return block.iteration + 1 >= self.iterations

    def result(self, block: Block, state: Any) -> Any:
        error = float(np.abs(state["x"] - self.exact(self.graph.nodes(block))).max())
        residual = (state["rr"] / state["bb"]) ** 0.5
        return {"steps": state["steps"], "residual": residual, "error": block.allreduce(error, "max")}
