"""The Allen-Cahn equation in a periodic cube, by mpi4py-fft, which also writes the snapshots."""

import numpy as np
from mpi4py import MPI
from mpi4py_fft import PFFT, newDistArray

SIZE = 64

# FFTW would otherwise time several plans, and the fastest decides the last bits.
fft = PFFT(MPI.COMM_WORLD, [SIZE] * 3, planner_effort="FFTW_ESTIMATE")
u = newDistArray(fft, False)
u[:] = np.random.default_rng(MPI.COMM_WORLD.rank).normal(0, 0.1, u.shape)
waves = np.meshgrid(*(np.fft.fftfreq(SIZE)[part] for part in fft.local_slice(True)), indexing="ij")
damping = 1 / (1 + sum(wave**2 for wave in waves))
for step in range(1200):
    for _ in range(40):
        u += 0.001 * (u - u * u * u)
    u[:] = fft.backward(fft.forward(u) * damping)
    if step % 100 == 0:
        u.write("snapshots.h5", "u", step)
        print(step, MPI.COMM_WORLD.allreduce(float(np.sum(u * u))).hex())
