"""Heat spreads over a plate from a burner that widens and narrows in every period: a stencil with stiff chemistry.

    mpiexec -n 4 python flame.py ITERATIONS PERIOD

Each rank has a strip of rows. Burning cells need many small steps, so the work swings between the first rank alone
and all of them. The final temperatures are saved in answer.npy.
"""

import sys

import numpy as np
from mpi4py import MPI

ROWS, COLUMNS = 64, 256  # of each rank
CHEMISTRY_STEPS = 2000


def main(iterations: int, period: int) -> None:
    world = MPI.COMM_WORLD
    up = world.rank - 1 if world.rank > 0 else MPI.PROC_NULL
    down = world.rank + 1 if world.rank < world.size - 1 else MPI.PROC_NULL
    u = np.ones((ROWS + 2, COLUMNS + 2))
    for iteration in range(iterations):
        world.Sendrecv(u[1], up, recvbuf=u[-1], source=down)
        world.Sendrecv(u[-2], down, recvbuf=u[0], source=up)
        u[1:-1, 1:-1] += 0.2 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * u[1:-1, 1:-1])

        burner_rows = round(ROWS * world.size ** (np.sin(np.pi * iteration / period) ** 4))
        burning = u[1:-1, 1:-1][: max(burner_rows - ROWS * world.rank, 0)]
        if burning.size:
            for _ in range(CHEMISTRY_STEPS):
                burning += (3 - burning) * np.exp(-2 / burning) / CHEMISTRY_STEPS
        peak = world.allreduce(u.max(), MPI.MAX)
    if strips := world.gather(u[1:-1, 1:-1]):
        np.save("answer.npy", np.vstack(strips))
        print(f"The peak temperature is {peak}.")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
