"""A job of the fleet, cut down to a few workers and a third of its steps. It runs beside copies of the fleet's files.

As an MPI program: `mpiexec -n WORKERS python small_fleet.py JOB ITERATIONS WORKERS`.
"""

import sys
from dataclasses import replace

from jobs import JOBS, WORKERS
from solvers import Messages

import ebbtide


def cut_down(name, workers):
    job = JOBS[name]
    return replace(job, tiles=job.tiles * workers // WORKERS, steps=job.steps // 3, serial=job.serial // 3)


class Solve(ebbtide.Job):
    def __init__(self, name, workers, iterations, blocks):
        self.job, self.iterations, self.blocks = cut_down(name, workers), iterations, blocks

    def cache(self, block):
        return self.job.solver(self.job, block.index, self.blocks)

    def setup(self, block):
        return block.cache.setup()

    def step(self, block, state):
        block.cache.iterate(Messages(block), state, block.iteration)
        return block.iteration + 1 == self.iterations

    def result(self, block, state):
        return state["answer"]


if __name__ == "__main__":
    from mpi4py.MPI import COMM_WORLD

    job = cut_down(sys.argv[1], int(sys.argv[3]))
    solver = job.solver(job, COMM_WORLD.rank, COMM_WORLD.size)
    state = solver.setup()
    for iteration in range(int(sys.argv[2])):
        solver.iterate(Messages(COMM_WORLD), state, iteration)
