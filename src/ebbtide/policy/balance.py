"""Decides where blocks go, and when moving them among the same workers repays the move."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.layout import Layout, in_order, ranks
from ebbtide.policy.machines import Machines
from ebbtide.policy.partition import Neighbours, even_layout, partition
from ebbtide.policy.scaling import expected_slowest, padded
from ebbtide.policy.weights import Weights

Floats = NDArray[np.float64]
Owners = NDArray[np.int32]

LEAST_GAIN = 0.008  # of the parallel time
PAYBACK = 2.0  # a move must win back this many times its pause
LONGEST_LIFE_S = 600.0
FIRST_LOOK = 4  # iterations until a map that could not be bettered is looked at again; doubles each time
LAST_LOOK = 256
GUESSED_PAUSE_S = 0.02
GUESSED_BYTES_PER_S = 1e9  # for each worker; both guesses give way to the first measurement


@dataclass
class Pauses:
    """What changes have cost this job."""

    seconds: float = 0.0  # moving averages, over changes
    blocks: float = 0.0
    count: int = 0

    def add(self, pause_s: float, blocks: int) -> None:
        self.count += 1
        gain = 1 / min(self.count, 5)
        self.seconds += (max(pause_s, 0.0) - self.seconds) * gain
        self.blocks += (blocks - self.blocks) * gain

    def expected_s(self, blocks: float, block_bytes: float, workers: int) -> float:
        if not self.count:
            return GUESSED_PAUSE_S + blocks * block_bytes / workers / GUESSED_BYTES_PER_S
        return self.seconds * (0.5 + 0.5 * min(blocks / max(self.blocks, 1.0), 4.0))


class Balancer:
    def __init__(self, weights: Weights, machines: Machines) -> None:
        self.neighbours = Neighbours(len(weights.mean))
        self._weights, self._machines = weights, machines
        self._peak = 0.0  # the least imbalance seen since the last look
        self._wait = FIRST_LOOK
        self._due = 0
        self._life_s = 0.0  # how long a map has stayed good lately
        self._moved_at_s = 0.0

    def plan(self, layout: Layout | None, workers: Mapping[int, str], even: bool) -> Owners:
        blocks, seats = len(self._weights.mean), in_order(workers)
        if not 0 < len(seats) <= blocks:
            raise ValueError(f"cannot deal {blocks} blocks to {len(seats)} workers: each needs at least one")
        start = even_layout(blocks, len(seats)) if layout is None else ranks(layout.owners, seats)
        if even or not self._weights.seen:
            dealt = start if layout is None else _deal_evenly(start, len(seats))
        else:
            slowness = self._machines.factors([workers[seat] for seat in seats])
            weights = padded(self._weights.settled(), self._weights.noise, len(seats))
            dealt = partition(weights, slowness, start, self.neighbours)
        return np.array(seats, dtype=np.int32)[dealt]

    def worth_a_look(self, layout: Layout) -> bool:
        """Cheap. True if the map has got worse, or was last looked at a while ago."""
        loads = np.bincount(layout.ranks, self._weights.mean)
        if self._machines.slowness:
            loads *= self._machines.factors(layout.names)[layout.seat_hosts]
        peak = float(loads.max()) * layout.size / len(layout.ranks)
        self._peak = min(self._peak, peak)
        if peak > self._peak * (1.02 + self._weights.noise / 10):
            self._wait = FIRST_LOOK
        elif self._weights.seen < self._due:
            return False
        self._peak, self._due = peak, self._weights.seen + self._wait
        self._wait = min(2 * self._wait, LAST_LOOK)
        return True

    def improve(self, layout: Layout, best_share: float) -> tuple[Owners, float] | None:
        """A better map for the same workers, and the part of the parallel time that it would save."""
        weights, noise = self._weights.settled(), self._weights.noise
        slowness = self._machines.factors(layout.names)[layout.seat_hosts]

        def slowest(dealt: Owners) -> float:
            loads, squares = np.bincount(dealt, weights), np.bincount(dealt, weights * weights)
            return expected_slowest(loads * slowness, squares * slowness**2, noise) / len(weights)

        now = slowest(layout.ranks)
        if now < best_share * (1 + LEAST_GAIN):
            return None
        dealt = partition(padded(weights, noise, layout.size), slowness, layout.ranks, self.neighbours)
        gain = 1 - slowest(dealt) / now
        return (np.array(layout.seats, dtype=np.int32)[dealt], gain) if gain > LEAST_GAIN else None

    def repays(self, saved_per_s: float, pause_s: float, now_s: float) -> bool:
        """Whether to move, given that a map tends to stay good about as long as the last ones did."""
        age_s = now_s - self._moved_at_s
        if saved_per_s * min(max(self._life_s, age_s), LONGEST_LIFE_S) < PAYBACK * pause_s:
            return False
        self._life_s += (min(age_s, LONGEST_LIFE_S) - self._life_s) / 3
        self._moved_at_s = now_s
        return True


def _deal_evenly(start: Owners, workers: int) -> Owners:
    """A fixed-size run's runs of blocks, each to the worker that holds its middle if that one is still free."""
    runs = even_layout(len(start), workers)
    holders = start[np.searchsorted(runs, np.arange(workers)) + len(start) // workers // 2]
    holders[np.setdiff1d(np.arange(workers), np.unique(holders, return_index=True)[1])] = -1
    holders[holders < 0] = np.setdiff1d(np.arange(workers), holders)
    return holders[runs]
