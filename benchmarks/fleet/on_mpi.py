"""A job of the fleet, for MPI: `mpiexec -n 8 python on_mpi.py JOB MINUTES [TILES [OFFSET]]`.

After each minute's worth of iterations it prints a line of JSON: the Unix time, the core-seconds that all ranks have
spent outside calls of MPI, the seconds spent iterating, and the answer so far. With an offset it runs only a sample of
the iterations, and prints one line, whose answer means nothing.
"""

import json
import sys
import time
from dataclasses import replace

from jobs import JOBS
from mpi4py import MPI
from solvers import Messages, TimedMessages

comm, job = MPI.COMM_WORLD, JOBS[sys.argv[1]]
job = replace(job, tiles=int(sys.argv[3])) if sys.argv[3:] else job
iterations = range(round(float(sys.argv[2]) * job.iterations_a_minute))
solver, messages = job.solver(job, comm.rank, comm.size), TimedMessages(comm)
state = solver.setup()
if sys.argv[4:]:
    solver.iterate(Messages(comm), state, 0)  # it touches the memory for the first time, which the others need not
    iterations = job.sample(len(iterations), float(sys.argv[4]))
began = time.perf_counter()
for done, iteration in enumerate(iterations, 1):
    solver.iterate(messages, state, iteration)
    if done % job.iterations_a_minute == 0 or done == len(iterations):
        computing_s = comm.reduce(time.perf_counter() - began - messages.waited_s)
        if comm.rank == 0:
            print(json.dumps([time.time(), computing_s, time.perf_counter() - began, state["answer"]]), flush=True)
