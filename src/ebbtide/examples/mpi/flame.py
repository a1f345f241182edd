"""Heat spreads over a plate from a burner that flares up half-way through the run: a stencil with stiff chemistry.

    mpiexec -n 4 python flame.py STRIPS ITERATIONS CHEMISTRY_STEPS

The ranks divide the plate's rows equally, and any number of them does the same arithmetic. Burning rows need many small
steps, so the work swings between the first strip alone and all of them. The final temperatures are saved in answer.npy.

In place of ITERATIONS, a time such as 90s makes the burner follow the clock. That run writes its schedule to
schedule.npy, and with this name in place of ITERATIONS another run repeats it exactly.
"""

import sys
import time
from collections.abc import Iterator
from typing import Any

import numpy as np

STRIP_ROWS, COLUMNS = 24, 2048


def burning_strips(strips: int, progress: float) -> float:
    return float(strips ** (np.sin(np.pi * progress) ** 24))


def burn(rows: Any, steps: int) -> None:
    for row in rows:
        for _ in range(steps):
            row += (3 - row) * np.exp(-2 / row) / (100 * steps)


def schedule(world: Any, length: str) -> Iterator[float]:
    """How far through the run each iteration is."""
    if length.endswith(".npy"):
        yield from np.load(length).tolist()
    elif length.endswith("s"):
        began, done = time.monotonic(), []
        while (progress := world.bcast((time.monotonic() - began) / float(length[:-1]))) < 1:
            done.append(progress)
            yield progress
        if world.rank == 0:
            np.save("schedule.npy", done)
    else:
        yield from (iteration / int(length) for iteration in range(int(length)))


def main(strips: int, length: str, chemistry_steps: int) -> None:
    from mpi4py import MPI

    world = MPI.COMM_WORLD
    up = world.rank - 1 if world.rank > 0 else MPI.PROC_NULL
    down = world.rank + 1 if world.rank < world.size - 1 else MPI.PROC_NULL
    first, end = (strips * STRIP_ROWS * rank // world.size for rank in (world.rank, world.rank + 1))
    u = np.ones((end - first + 2, COLUMNS + 2))
    for progress in schedule(world, length):
        world.Sendrecv(u[1], up, recvbuf=u[-1], source=down)
        world.Sendrecv(u[-2], down, recvbuf=u[0], source=up)
        u[1:-1, 1:-1] += 0.2 * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * u[1:-1, 1:-1])
        burner_rows = round(STRIP_ROWS * burning_strips(strips, progress))
        burn(u[1:-1, 1:-1][: max(burner_rows - first, 0)], chemistry_steps)
        peak = world.allreduce(u.max(), MPI.MAX)
    if parts := world.gather(u[1:-1, 1:-1]):
        np.save("answer.npy", np.vstack(parts))
        print(f"The peak temperature is {peak}.")


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
