"""Measures how fast a core and its memory are running."""

import mmap
from statistics import geometric_mean
from time import thread_time

import numpy as np

SAMPLES = 4  # to a reading, at least: one alone is off by a quarter, as the core's other thread is busy or not


class Probe:
    """A fixed computation of about 0.2 ms, whose times show how fast the worker's core and its memory are running."""

    def __init__(self) -> None:
        self._large = np.frombuffer(mmap.mmap(-1, 1 << 19), np.float64)  # aligned alike in every process
        self._large[:] = 1.0
        self._small = self._large[:512]
        self._samples: list[tuple[float, float]] = []
        self._times_s()  # NumPy sets each operation up on its first use

    def sample(self) -> None:
        if all(times_s := self._times_s()):  # a sandbox's clock may be too coarse
            self._samples.append(times_s)

    def take_reading(self) -> tuple[float, float] | None:
        """The mean times since the last reading, if there are enough of them."""
        if len(self._samples) < SAMPLES:
            return None
        core_s, memory_s = map(geometric_mean, zip(*self._samples, strict=True))
        self._samples = []
        return core_s, memory_s

    def _times_s(self) -> tuple[float, float]:
        """The time to work in cache, call NumPy and compute; and the time to fetch what the ranks have evicted."""
        large, small = self._large, self._small
        np.multiply(small, 1.0, out=small)  # brings back the interpreter, which they have evicted too
        began = thread_time()
        np.multiply(large, 1.0, out=large)
        fetched = thread_time()
        for _ in range(4):
            np.multiply(large, 1.0, out=large)
        for _ in range(40):
            np.multiply(small, 1.0, out=small)
        for _ in range(6):
            np.sin(small)
        return thread_time() - fetched, fetched - began
