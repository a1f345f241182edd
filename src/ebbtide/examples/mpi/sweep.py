"""The sweep of integrals in integrate.py, as an MPI program. It borrows only that file's quadrature.

    mpiexec -n 4 python sweep.py ITERATIONS PERIOD

Each rank has a few batches of decay rates. The first eighth of all batches stays at the highest frequency, while the
others swing from easy to hard in every period. The sums of the integrals are saved in answer.npy.
"""

import sys
from functools import partial

import numpy as np

from ebbtide.examples.integrate import damped_wave, integrate

BATCHES_PER_RANK = 4
CASES_PER_BATCH = 16
FREQUENCY, SWING, HOT, TOLERANCE = 2, 10_000, 0.125, 1e-8


def main(iterations: int, period: int) -> None:
    from mpi4py.MPI import COMM_WORLD as world

    batches = BATCHES_PER_RANK * world.size
    rates = np.linspace(0.5, 4, batches * CASES_PER_BATCH)
    sums = np.zeros((BATCHES_PER_RANK, CASES_PER_BATCH))
    for iteration in range(iterations):
        for batch, row in enumerate(sums, start=BATCHES_PER_RANK * world.rank):
            level = 1 if batch < HOT * batches else np.sin(np.pi * iteration / period) ** 2
            w = float(FREQUENCY * SWING**level)
            waves = int(w / (2 * np.pi)) + 1
            row += [integrate(partial(damped_wave, rate, w), TOLERANCE, waves)[0] for rate in rates[batch::batches]]
        all_sums = world.allgather(sums)
    if world.rank == 0:
        np.save("answer.npy", np.vstack(all_sums))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
