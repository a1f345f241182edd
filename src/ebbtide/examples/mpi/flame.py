"""Heat spreads over a plate from a burner that flares up at the start and once more: a stencil with stiff chemistry.

    mpiexec -n 4 python flame.py STRIPS ITERATIONS CHEMISTRY_STEPS

The ranks divide the plate's rows equally, and any number of them does the same arithmetic. Burning rows need many small
steps, so the work swings between the first strip alone and all of them. Each iteration begins with a wait for the
burner's sensor. The final temperatures are saved in answer.npy.
"""

import sys
import time
from typing import Any

import numpy as np

STRIP_ROWS, COLUMNS = 24, 2048
SENSOR_S = 0.05


def burning_strips(strips: int, progress: float) -> float:
    return float(strips ** (np.cos(1.5 * np.pi * progress) ** 16))


def read_sensor(strips: int, progress: float) -> int:
    """Returns how many rows burn. The sleep stands for any slow device, server or disk."""
    time.sleep(SENSOR_S)
    return round(STRIP_ROWS * burning_strips(strips, progress))


def burn(rows: Any, steps: int) -> None:
    for row in rows:
        for _ in range(steps):
            row += (3 - row) * np.exp(-2 / row) / (100 * steps)


def main(strips: int, iterations: int, chemistry_steps: int) -> None:
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    last = world.size - 1  # it has the least to burn, and so reads the sensor
    up = world.rank - 1 if world.rank > 0 else MPI.PROC_NULL
    down = world.rank + 1 if world.rank < last else MPI.PROC_NULL
    first, end = (strips * STRIP_ROWS * rank // world.size for rank in (world.rank, world.rank + 1))
    u = np.ones((end - first + 2, COLUMNS + 2))
    for iteration in range(iterations):
        burner_rows = world.bcast(read_sensor(strips, iteration / iterations) if world.rank == last else None, last)
        world.Sendrecv(u[1], up, recvbuf=u[-1], source=down)
        world.Sendrecv(u[-2], down, recvbuf=u[0], source=up)
        u[1:-1, 1:-1] += 0.2 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * u[1:-1, 1:-1])
        burn(u[1:-1, 1:-1][: max(burner_rows - first, 0)], chemistry_steps)
        peak = world.allreduce(u.max(), MPI.MAX)
    if parts := world.gather(u[1:-1, 1:-1]):
        np.save("answer.npy", np.vstack(parts))
        print(f"The peak temperature is {peak}.")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
