"""Heat in a plate. All ranks append each frame to one compressed dataset of a parallel HDF5 file, which stays open."""

import h5py
import numpy as np
from mpi4py import MPI

ROWS, COLUMNS = 128, 256

world = MPI.COMM_WORLD
up, down = (world.rank - 1) % world.size, (world.rank + 1) % world.size
u = np.random.default_rng(world.rank).random((ROWS + 2, COLUMNS))
with h5py.File("frames.h5", "w", driver="mpio", comm=world) as file:
    plate = (ROWS * world.size, COLUMNS)
    frames = file.create_dataset("u", (0, *plate), "f4", maxshape=(None, *plate), chunks=(1, 96, 96), compression=4)
    for frame in range(60):
        for _ in range(100):
            world.Sendrecv(u[1], up, recvbuf=u[-1], source=down)
            world.Sendrecv(u[-2], down, recvbuf=u[0], source=up)
            for _ in range(30):
                u[1:-1] += 1e-3 * (u[2:] + u[:-2] - 2 * u[1:-1])
        frames.resize(frame + 1, axis=0)
        with frames.collective:
            frames[frame, ROWS * world.rank : ROWS * (world.rank + 1)] = u[1:-1].astype("f4")
        print(frame, world.allreduce(float(u.std())).hex())
