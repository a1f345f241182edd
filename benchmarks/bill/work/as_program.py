"""A problem as an MPI program: `python as_program.py PROBLEM SIZE ITERATIONS SLOWNESS`. It prints the answer.

Like a rank under `waits.c`, each rank appends to $COMPUTED_FILE, if that is set, the seconds that it has computed.
"""

import os
import sys
import time

from mpi4py import MPI
from problems import make_solver
from solvers import TimedMessages

problem, size, iterations, slowness = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
comm, began = MPI.COMM_WORLD, time.perf_counter()
solver, messages = make_solver(problem, size, iterations, slowness, comm.rank, comm.size), TimedMessages(comm)
state = solver.setup()
for iteration in range(iterations):
    solver.iterate(messages, state, iteration)
if comm.rank == 0:
    print(repr(state["answer"]))
if "COMPUTED_FILE" in os.environ:
    with open(os.environ["COMPUTED_FILE"], "a") as file:
        print(time.perf_counter() - began - messages.waited_s, file=file)
