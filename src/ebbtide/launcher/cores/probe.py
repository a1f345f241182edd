"""Measures how fast a core is running."""

import mmap
from time import thread_time

import numpy as np

PROBE_EVERY_S = 0.2


class Probe:
    """A fixed computation, whose time shows how fast the worker's core is running.

    It takes about 0.1 ms, in equal parts of what solvers do: fetch memory, work in cache, call NumPy and compute.
    """

    def __init__(self) -> None:
        self._large = np.frombuffer(mmap.mmap(-1, 1 << 19), np.float64)  # aligned alike in every process
        self._large[:] = 1.0
        self._small = self._large[:512]
        self.time_s()  # NumPy sets each operation up on its first use

    def time_s(self) -> float:
        large, small, began = self._large, self._small, thread_time()
        for _ in range(5):
            np.multiply(large, 1.0, out=large)
        for _ in range(40):
            np.multiply(small, 1.0, out=small)
        for _ in range(6):
            np.sin(small)
        return thread_time() - began
