"""A solver as an MPI program: `mpiexec -n RANKS python on_mpi.py SOLVER ITERATIONS SCALE`.

It prints the answer, and the Unix times at which the first iteration began and the last one ended, as JSON.
"""

import json
import sys
import time

from kernels import SOLVERS, answer
from mpi4py import MPI

comm = MPI.COMM_WORLD
solver = SOLVERS[sys.argv[1]](comm.rank, comm.size, comm.size, float(sys.argv[3]))
state = solver.setup()
comm.Barrier()
started_at = time.time()
for _ in range(int(sys.argv[2])):
    solver.step(comm, state)
finished_at = time.time()
total = answer(comm, solver, state)
if comm.rank == 0:
    print(json.dumps([total, started_at, finished_at]))
