"""Spends the costs of a replayed job: by sleeping, or on real computing whose results are thrown away."""

import functools
import itertools
import time
from collections.abc import Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from ebbtide.cloud.simulated import slowdown
from ebbtide.job.process.position import tracker
from ebbtide.lab.workload.format import Kind

# A longer delay is a freeze, not an oversleep. Catching up on it would hide what a paused machine costs.
MAX_CARRIED_S = 0.25

# A second of cost is a fixed amount of computing, and is never timed. It takes about a second on a recent server.
UNITS_A_SECOND = 100_000
SINES_A_UNIT = 750
BYTES_A_UNIT = 100_000  # each is read and written
STREAMED_BYTES = 64 << 20  # by each process, which is more than its share of any cache

_ANGLES = np.linspace(0, 6, SINES_A_UNIT)


class SleepSpender:
    """Sleeps so that one process's time in the job's code adds up to the stated costs.

    Any oversleep, and the time of any arithmetic that follows a sleep, is subtracted from the next sleep.
    """

    def __init__(self, speed: float) -> None:
        self._speed = speed
        self._slowdown = slowdown.watch()
        self._owed_s = 0.0

    def spend(self, cost_s: float, since: float) -> None:
        """Counts the real time from `since`, and sleeps what is then left of `cost_s`."""
        self._owed_s = max(self._owed_s, -MAX_CARRIED_S) + cost_s * self._slowdown[0] / self._speed
        # The worker's clock stands still while the core scheduler has it suspended, and a sleep does not.
        while cost_s and (left_s := self._owed_s - (tracker.clock() - since)) > 0:
            time.sleep(left_s)
        self._owed_s -= tracker.clock() - since


@functools.cache
def _chunks() -> Iterator[NDArray[np.float64]]:
    return itertools.cycle(np.ones((STREAMED_BYTES // BYTES_A_UNIT, BYTES_A_UNIT // 8)))


def stream_memory() -> None:
    chunk = next(_chunks())
    np.negative(chunk, out=chunk)


def do_arithmetic() -> None:
    np.sin(_ANGLES)


class ComputeSpender:
    """Spends costs on real work: memory traffic for a stencil, and arithmetic for any other kind of job."""

    def __init__(self, speed: float, kind: Kind) -> None:
        self._speed, self._slowdown = speed, slowdown.watch()
        self._unit: Callable[[], None] = stream_memory if kind == "stencil" else do_arithmetic

    def spend(self, cost_s: float, since: float) -> None:
        for _ in range(round(cost_s * self._slowdown[0] / self._speed * UNITS_A_SECOND)):
            self._unit()


Pacer, Computer = SleepSpender, ComputeSpender  # as the files of stored jobs import them
