"""A problem as an MPI program: `python as_program.py PROBLEM SIZE ITERATIONS SLOWNESS`. It prints the answer."""

import sys

from mpi4py import MPI
from problems import make_solver
from solvers import Messages

problem, size, iterations, slowness = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
comm = MPI.COMM_WORLD
solver, messages = make_solver(problem, size, iterations, slowness, comm.rank, comm.size), Messages(comm)
state = solver.setup()
for iteration in range(iterations):
    solver.iterate(messages, state, iteration)
if comm.rank == 0:
    print(repr(state["answer"]))
