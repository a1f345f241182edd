"""Spends the costs of a replayed job on real computing. A second of cost is a fixed amount of work, and is never timed.

The amounts take about a second on one core of a recent server. The results are thrown away.
"""

import functools
import itertools
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from ebbtide.cloud.simulated import slowdown
from ebbtide.workload.format import Kind

UNITS_A_SECOND = 100_000
SINES_A_UNIT = 750
BYTES_A_UNIT = 100_000  # each is read and written
STREAMED_BYTES = 64 << 20  # by each process, which is more than its share of any cache

_ANGLES = np.linspace(0, 6, SINES_A_UNIT)


@functools.cache
def _chunks() -> Iterator[NDArray[np.float64]]:
    return itertools.cycle(np.ones((STREAMED_BYTES // BYTES_A_UNIT, BYTES_A_UNIT // 8)))


def stream_memory() -> None:
    chunk = next(_chunks())
    np.negative(chunk, out=chunk)


def do_arithmetic() -> None:
    np.sin(_ANGLES)


class Computer:
    """Takes the place of a `Pacer`. A stencil's costs are memory traffic, and any other job's are arithmetic."""

    def __init__(self, speed: float, kind: Kind) -> None:
        self._speed, self._slowdown = speed, slowdown.watch()
        self._unit: Callable[[], None] = stream_memory if kind == "stencil" else do_arithmetic

    def spend(self, cost_s: float, since: float) -> None:
        for _ in range(round(cost_s * self._slowdown[0] / self._speed * UNITS_A_SECOND)):
            self._unit()
