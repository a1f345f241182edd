"""A problem as a Python job."""

from problems import make_solver
from solvers import Messages

import ebbtide


class Solve(ebbtide.Job):
    def __init__(self, problem, size, iterations, slowness, blocks):
        self.problem, self.iterations, self.blocks = (problem, size, iterations, slowness), iterations, blocks

    def cache(self, block):
        return make_solver(*self.problem, block.index, self.blocks)

    def setup(self, block):
        return block.cache.setup()

    def step(self, block, state):
        block.cache.iterate(Messages(block), state, block.iteration)
        return block.iteration + 1 == self.iterations

    def result(self, block, state):
        return state["answer"]
