"""A job of the fleet, for Ebbtide. Each block is one tile."""

from dataclasses import replace

from jobs import JOBS
from solvers import Messages

import ebbtide


class Solve(ebbtide.Job):
    """Runs one of the fleet's jobs, with a block for each tile."""

    def __init__(self, name, iterations, tiles=0):
        self.name, self.iterations, self.blocks = name, iterations, tiles or JOBS[name].tiles

    def cache(self, block):
        job = replace(JOBS[self.name], tiles=self.blocks)
        return job.solver(job, block.index, self.blocks)

    def setup(self, block):
        return block.cache.setup()

    def step(self, block, state):
        block.cache.iterate(Messages(block), state, block.iteration)
        return block.iteration + 1 == self.iterations

    def result(self, block, state):
        return state["answer"]
