"""Spends the costs of a replayed job: by sleeping, or on real computing whose results are thrown away."""

import functools
import itertools
import time
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from ebbtide.lab.workload.format import Kind
from ebbtide.launcher.cores.sleeps import MAX_CARRIED_S
from ebbtide.rank import channel
from ebbtide.rank.messages import Spent

# A second of cost is a fixed amount of computing, and is never timed. It takes about a second on a recent server.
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


def compute(kind: Kind, seconds: float) -> None:
    """Does real work: memory traffic for a stencil, and arithmetic for any other kind of job."""
    unit = stream_memory if kind == "stencil" else do_arithmetic
    for _ in range(round(seconds * UNITS_A_SECOND)):
        unit()


def _ask_worker(seconds: float) -> Spent:
    to_worker = channel.current()
    assert to_worker, "only a block can spend costs"
    return to_worker.spend(seconds)


class SleepSpender:
    """Sleeps so that a rank's time in the job's code adds up to the stated costs.

    Plain sleeps of a worker's ranks would overlap, and shrinking would cost nothing. So the worker times them in turn.
    """

    def __init__(self, speed: float) -> None:
        self._speed = speed
        self._computed_s = 0.0  # arithmetic that is still to be taken off a sleep

    def spend(self, cost_s: float, since: float) -> None:
        """The arithmetic from `since` on, which is a reading of `time.thread_time`, counts towards the costs."""
        self._computed_s += max(0.0, time.thread_time() - since)
        if cost_s:
            counted_s = min(self._computed_s, cost_s / self._speed)
            self._computed_s = min(self._computed_s - counted_s, MAX_CARRIED_S)
            _ask_worker(cost_s / self._speed - counted_s)


class ComputeSpender:
    """Spends costs on real work. The worker says how slow its simulated machine is, since the rank may move."""

    def __init__(self, speed: float, kind: Kind) -> None:
        self._speed, self._kind = speed, kind

    def spend(self, cost_s: float, since: float) -> None:
        if cost_s:
            compute(self._kind, cost_s * _ask_worker(0.0).slowdown / self._speed)


Pacer, Computer = SleepSpender, ComputeSpender  # as the files of stored jobs import them
