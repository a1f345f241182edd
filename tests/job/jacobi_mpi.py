"""The solver of docs/jobs.md, as an ordinary mpi4py program."""

import numpy as np
from mpi4py import MPI

size, tolerance = 32, 1e-3
comm = MPI.COMM_WORLD
rank, ranks = comm.Get_rank(), comm.Get_size()

rows = (rank + 1) * size // ranks - rank * size // ranks
u = np.zeros((rows + 2, size + 2))
if rank == 0:
    u[0] = 1.0  # the top edge is hot

while True:
    up = rank - 1 if rank > 0 else MPI.PROC_NULL
    down = rank + 1 if rank < ranks - 1 else MPI.PROC_NULL
    comm.Sendrecv(u[1], up, recvbuf=u[-1], source=down)
    comm.Sendrecv(u[-2], down, recvbuf=u[0], source=up)

    new = (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]) / 4
    change = np.abs(new - u[1:-1, 1:-1]).max()
    u[1:-1, 1:-1] = new

    if comm.allreduce(change, MPI.MAX) < tolerance:
        break

strips = comm.gather(u[1:-1, 1:-1], root=0)
if rank == 0:
    np.save("plate.npy", np.vstack(strips))
