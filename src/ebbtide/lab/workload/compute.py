"""Spends the costs of a replayed job: by sleeping, or on real computing whose results are thrown away."""

import functools
import itertools
import time
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from ebbtide.cloud.simulated import slowdown
from ebbtide.job.process.position import tracker
from ebbtide.lab.workload.format import Kind
from ebbtide.launcher.cores.sleeps import MAX_CARRIED_S
from ebbtide.rank.channel import Channel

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


def compute(kind: Kind, seconds: float) -> None:
    """Does real work: memory traffic for a stencil, and arithmetic for any other kind of job."""
    unit = stream_memory if kind == "stencil" else do_arithmetic
    for _ in range(round(seconds * UNITS_A_SECOND)):
        unit()


class ComputeSpender:
    """Spends costs on real work."""

    def __init__(self, speed: float, kind: Kind) -> None:
        self._speed, self._kind, self._slowdown = speed, kind, slowdown.watch()

    def spend(self, cost_s: float, since: float) -> None:
        compute(self._kind, cost_s * self._slowdown[0] / self._speed)


class RankSpender:
    """Spends the costs of a block that is a process of its own.

    Plain sleeps of a worker's ranks would overlap, and shrinking would cost nothing. So the worker times them in turn.
    The worker also says how slow its machine is, since a rank that moves cannot map a file of that machine.
    """

    def __init__(self, channel: Channel, speed: float, kind: Kind, real: bool) -> None:
        self._channel, self._speed, self._kind, self._real = channel, speed, kind, real
        self._computed_s = 0.0  # arithmetic that is still to be taken off a sleep

    def spend(self, cost_s: float, since: float) -> None:
        """`since` is a reading of `time.thread_time`."""
        self._computed_s += time.thread_time() - since
        if cost_s and self._real:
            compute(self._kind, cost_s * self._channel.spend(0.0).slowdown / self._speed)
        elif cost_s:
            counted_s = min(self._computed_s, cost_s / self._speed)
            self._computed_s = min(self._computed_s - counted_s, MAX_CARRIED_S)
            self._channel.spend(cost_s / self._speed - counted_s)


Pacer, Computer = SleepSpender, ComputeSpender  # as the files of stored jobs import them
