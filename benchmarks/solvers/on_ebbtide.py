"""A solver as an Ebbtide job."""

from kernels import SOLVERS, answer

import ebbtide


class Solve(ebbtide.Job):
    """Runs one of the solvers as an Ebbtide job."""

    def __init__(self, solver, workers, blocks, iterations, scale=1.0):
        self.kind, self.workers, self.scale = SOLVERS[solver], workers, scale
        self.blocks, self.iterations = blocks, iterations

    def cache(self, block):
        return self.kind(block.index, self.blocks, self.workers, self.scale, ebbtide.scratch)

    def setup(self, block):
        return block.cache.setup()

    def step(self, block, state):
        block.cache.step(block, state)
        return block.iteration + 1 == self.iterations

    def result(self, block, state):
        return answer(block, block.cache, state)
