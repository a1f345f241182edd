"""Red-black relaxation of a screened Poisson equation, whose source crosses the grid, swelling and shrinking.

A block whose cells already satisfy the equation rests, so the work is uneven, moves about, and swings widely.
The source moves for `moves` iterations, in which it swells `waves` times; a higher `sharpness` makes each swell
briefer. The job then runs on until it converges.
"""

from typing import Any

import numpy as np

from ebbtide import Block, Grid, Job

DIAGONAL = 4.5  # the equation in each cell: DIAGONAL * u - (the sum of its four neighbours) = source


class Relax(Job):
    """Relaxes the grid while the source moves, and then until it converges."""

    def __init__(
        self,
        size: int = 512,
        blocks: int = 128,
        moves: int = 60,
        waves: int = 1,
        sweeps: int = 8,
        tolerance: float = 1e-6,
        sharpness: int = 1,
    ) -> None:
        if min(moves, sweeps, sharpness) < 1 or tolerance < 1e-13:
            raise ValueError("moves, sweeps and sharpness must be at least 1, and tolerance at least 1e-13")
        self.grid = Grid((size, size), blocks)
        self.size, self.blocks, self.moves, self.waves = size, blocks, moves, waves
        self.sweeps, self.tolerance, self.sharpness = sweeps, tolerance, sharpness

    def source(self, rows: Any, columns: Any, iteration: int) -> Any:
        progress = min(iteration / self.moves, 1.0)
        centre = 0.25 + 0.5 * progress
        radius = 0.08 + 0.6 * np.sin(np.pi * self.waves * progress) ** (2 * self.sharpness)
        distance2 = ((rows + 0.5) / self.size - centre) ** 2 + ((columns + 0.5) / self.size - centre) ** 2
        return np.maximum(1 - distance2 / radius**2, 0) ** 2

    def setup(self, block: Block) -> Any:
        return {"u": self.grid.pad(block), "residual": 0.0, "active": 0}

    def step(self, block: Block, state: Any) -> bool:
        u = state["u"]
        rows, columns = self.grid.indices(block)
        source = self.source(rows, columns, block.iteration)
        self.grid.exchange(block, u)
        neighbours = u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]
        residual = float(np.abs(source + neighbours - DIAGONAL * u[1:-1, 1:-1]).max())
        active = residual > self.tolerance
        for half in range(2 * self.sweeps):
            if half:
                self.grid.exchange(block, u)
            if active:
                relax(u, source, (half + rows[0, 0] + columns[0, 0]) % 2)
        state["active"] += active
        state["residual"] = block.allreduce(residual, "max")
        return block.iteration >= self.moves and not active

    def result(self, block: Block, state: Any) -> Any:
        u = state["u"][1:-1, 1:-1]
        total, active = block.allreduce((float(u.sum()), state["active"]))
        return {
            "total": total,
            "peak": block.allreduce(float(u.max()), "max"),
            "residual": state["residual"],
            "active_share": active / (block.count * block.iteration),
        }


def relax(u: Any, source: Any, colour: int) -> None:
    """Solve for every cell of one colour, given its neighbours, which all have the other."""
    for i in (0, 1):
        j = (i + colour) % 2
        rows, columns = slice(i + 1, -1, 2), slice(j + 1, -1, 2)
        neighbours = u[i:-2:2, columns] + u[i + 2 :: 2, columns] + u[rows, j:-2:2] + u[rows, j + 2 :: 2]
        u[rows, columns] = (source[i::2, j::2] + neighbours) / DIAGONAL
