"""A job of the fleet, for MPI: `mpiexec -n 8 python on_mpi.py JOB MINUTES [TILES [FIRST_MINUTE]]`.

After each minute's worth of iterations it prints a line of JSON: the Unix time, the core-seconds that all ranks have
spent outside calls of MPI, the seconds spent iterating, and the answer so far. A run that skips the first minutes
does the same work in the others, but has another answer.
"""

import json
import sys
import time
from dataclasses import replace

from jobs import JOBS
from mpi4py import MPI
from solvers import TimedMessages

comm, job = MPI.COMM_WORLD, JOBS[sys.argv[1]]
job = replace(job, tiles=int(sys.argv[3])) if sys.argv[3:] else job
iterations = round(float(sys.argv[2]) * job.iterations_a_minute)
skipped = int(sys.argv[4]) * job.iterations_a_minute if sys.argv[4:] else 0
solver, messages = job.solver(job, comm.rank, comm.size), TimedMessages(comm)
state, began = solver.setup(), time.perf_counter()
for iteration in range(iterations):
    solver.iterate(messages, state, skipped + iteration)
    if (iteration + 1) % job.iterations_a_minute == 0 or iteration + 1 == iterations:
        computing_s = comm.reduce(time.perf_counter() - began - messages.waited_s)
        if comm.rank == 0:
            print(json.dumps([time.time(), computing_s, time.perf_counter() - began, state["answer"]]), flush=True)
