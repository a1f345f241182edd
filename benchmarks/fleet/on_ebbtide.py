"""A job of the fleet, for Ebbtide. Each block has the same number of tiles."""

from dataclasses import replace

from jobs import JOBS
from solvers import Messages

import ebbtide


class Solve(ebbtide.Job):
    """Runs one of the fleet's jobs. With `tiles`, the problem has that many, and each is a block."""

    def __init__(self, name, iterations, tiles=0):
        self.name, self.iterations = name, iterations
        self.tiles, self.blocks = tiles or JOBS[name].tiles, tiles or JOBS[name].blocks

    def cache(self, block):
        job = replace(JOBS[self.name], tiles=self.tiles)
        return job.solver(job, block.index, self.blocks)

    def setup(self, block):
        return block.cache.setup()

    def step(self, block, state):
        block.cache.iterate(Messages(block), state, block.iteration)
        return block.iteration + 1 == self.iterations

    def result(self, block, state):
        return state["answer"]
