"""Heat leaves a square plate whose edges are held at zero: an explicit five-point stencil.

The work is steady. With a `size` in the thousands it is bound by memory; `substeps` lengthens an iteration.
"""

from typing import Any

import numpy as np

from ebbtide import Block, Grid, Job

RATE = 0.2  # time step over cell width squared; stable up to 0.25


class Heat(Job):
    """Steps the temperature of the plate, with each block holding one rectangle of it."""

    def __init__(self, size: int = 512, blocks: int = 128, iterations: int = 100, substeps: int = 1) -> None:
        self.grid = Grid((size, size), blocks)
        self.blocks, self.iterations, self.substeps, self.width = blocks, iterations, substeps, 1 / (size + 1)

    def exact(self, block: Block, time: float) -> Any:
        x, y = ((i + 1) * self.width for i in self.grid.indices(block))
        return np.exp(-2 * np.pi**2 * time) * np.sin(np.pi * x) * np.sin(np.pi * y)

    def setup(self, block: Block) -> Any:
        return {"u": self.grid.pad(block, self.exact(block, 0)), "peak": 1.0}

    def step(self, block: Block, state: Any) -> bool:
        u = state["u"]
        for _ in range(self.substeps):
            self.grid.exchange(block, u)
            u[1:-1, 1:-1] += RATE * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * u[1:-1, 1:-1])
        state["peak"] = block.allreduce(float(u[1:-1, 1:-1].max()), "max")
        return block.iteration + 1 >= self.iterations

    def result(self, block: Block, state: Any) -> Any:
        time = block.iteration * self.substeps * RATE * self.width**2
        error = float(np.abs(state["u"][1:-1, 1:-1] - self.exact(block, time)).max())
        return {"time": time, "peak": state["peak"], "error": block.allreduce(error, "max")}
