"""Measures how fast a core and its memory are running."""

import math
import mmap
import resource
from statistics import geometric_mean, median_low
from time import perf_counter, thread_time

import numpy as np

from ebbtide.base import linux

SAMPLES = 4  # to a reading, at least: one alone is off by a quarter, as the core's other thread is busy or not
INTERRUPTED = 1.8  # times a reading's median: more than that other thread can cause
MOST_CORE_SAMPLES = 12  # of a round
LONGEST_THEFT_S = 0.02  # a host's time slice; after that, the machine has stood still


class Probe:
    """A fixed computation of about 0.2 ms, whose times show how fast the worker's core and its memory are running."""

    def __init__(self) -> None:
        self._large = np.frombuffer(mmap.mmap(-1, 1 << 19), np.float64)  # aligned alike in every process
        self._large[:] = 1.0
        self._small = self._large[:512]
        self._samples: list[tuple[float, float]] = []
        self._core_samples: list[tuple[int, float, float]] = []
        self._times_s()  # NumPy sets each operation up on its first use

    def sample(self) -> None:
        """Time that passes while the thread keeps its core, and is not on its processor clock, has been stolen."""
        switches, cpu, began_s, began_at = _switches(), linux.current_cpu(), thread_time(), perf_counter()
        times_s = self._times_s()
        passed_s, used_s = perf_counter() - began_at, thread_time() - began_s
        if all(times_s):  # a sandbox's clock may be too coarse
            self._samples.append(times_s)
            if _switches() == switches:
                stolen_s = min(max(passed_s - used_s, 0.0), LONGEST_THEFT_S)
                self._core_samples.append((cpu, times_s[0], stolen_s / used_s))

    def take_core_samples(self) -> list[tuple[int, float, float]]:
        """Samples since the last call, evenly thinned, as `model.core_losses` takes them."""
        samples, self._core_samples = self._core_samples, []
        return samples[:: math.ceil(len(samples) / MOST_CORE_SAMPLES) or 1]

    def take_reading(self) -> tuple[float, float] | None:
        """The mean times since the last reading, if there are enough of them."""
        if len(self._samples) < SAMPLES:
            return None
        core_s, memory_s = map(_typical_s, zip(*self._samples, strict=True))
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


def _typical_s(times_s: tuple[float, ...]) -> float:
    most_s = INTERRUPTED * median_low(times_s)
    return geometric_mean(time_s for time_s in times_s if time_s <= most_s)


def _switches() -> int:
    usage = resource.getrusage(resource.RUSAGE_THREAD)
    return usage.ru_nvcsw + usage.ru_nivcsw
