"""Runs jobs' iterations on the simulated machines' cores and links. The loop is in `cores.c`, compiled on first use.

It is C because eight hours of 400 jobs are over a billion events. It decides nothing but who computes when.
"""

import ctypes
import functools
import struct
import subprocess
import tempfile
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from ebbtide.autoscale.priority import BURST_S, HOPELESS_S

WORKER = np.dtype([("machine", "i4"), ("work_s", "f4"), ("block_s", "f4"), ("link_s", "f4")])
# The job, its attempt, its workers, and which has the serial phase; that phase's time; the latency; the job's deadline.
HEADER = struct.Struct("iiiiddd")
BATCH = 4096


class NoCompilerError(RuntimeError):
    """The simulator's inner loop cannot be built."""


@functools.cache
def _library() -> ctypes.CDLL:
    with tempfile.TemporaryDirectory() as folder:
        built = f"{folder}/cores.so"
        try:
            source = Path(__file__).with_suffix(".c")
            subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", built, source, "-lm"], check=True)
        except (OSError, subprocess.CalledProcessError) as error:
            raise NoCompilerError(f"the simulator needs a C compiler named cc: {error}") from None
        library = ctypes.CDLL(built)
    library.create.restype = ctypes.c_void_p
    return library


class Cores:
    """Machines and jobs are numbered from 0. Each job runs the iterations that are pushed for it, back to back."""

    def __init__(self, machines: int, cores: int, jobs: int) -> None:
        self._c = _library()
        self._world = ctypes.c_void_p(
            self._c.create(machines, cores, jobs, *map(ctypes.c_double, (BURST_S, HOPELESS_S)))
        )
        self._results = np.empty((BATCH, 3))

    def restart(self, job: int, attempt: int) -> None:
        """Drops all that the job is doing. From now on it takes only iterations of this attempt."""
        self._c.restart(self._world, job, attempt)

    def set_claim(self, job: int, claim: float | None) -> None:
        self._c.set_claim(self._world, job, ctypes.c_double(claim or 0.0))

    def stall(self, job: int, seconds: float) -> None:
        self._c.stall(self._world, job, ctypes.c_double(seconds))

    def push(self, iterations: bytes) -> None:
        """Each is a `HEADER`, and then a `WORKER` for each worker, with those of one machine side by side."""
        self._c.push(self._world, iterations, ctypes.c_long(len(iterations)))

    def run(self, until: float) -> NDArray[np.float64]:
        """A row for each iteration that ends by then: its job, when it began, and when it ended."""
        batches: list[NDArray[np.float64]] = []
        while not batches or len(batches[-1]) == BATCH:
            results = ctypes.c_void_p(self._results.ctypes.data)
            batches.append(self._results[: self._c.run(self._world, ctypes.c_double(until), results, BATCH)].copy())
        return np.concatenate(batches)

    def close(self) -> None:
        self._c.destroy(self._world)
