"""Decides where blocks go, and when moving them among the same workers repays the move."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.layout import Layout, in_order, ranks
from ebbtide.policy.partition import Neighbours, even_layout, partition
from ebbtide.policy.scaling import expected_slowest, padded
from ebbtide.policy.tidying import Prices, cut_anew, messages
from ebbtide.policy.weights import Weights

Floats = NDArray[np.float64]
Owners = NDArray[np.int32]

LEAST_GAIN = 0.008  # of the parallel time
PAYBACK = 2.0  # a move must win back this many times its pause
LONGEST_LIFE_S = 600.0
FIRST_LOOK = 4  # iterations until a map that could not be bettered is looked at again; doubles each time
LAST_LOOK = 256
TIDY_BYTES = 1 << 20  # a worker that holds more cannot change all of it within an iteration on a slow link
TIDY_LIFE_S = 60.0  # within which a fresh map must repay its larger move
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
    def __init__(self, weights: Weights, slowness: Callable[[Sequence[str]], Floats]) -> None:
        self.neighbours = Neighbours(len(weights.mean))
        self._weights, self._slowness = weights, slowness
        self._peak = 0.0  # the least imbalance seen since the last look
        self._wait = FIRST_LOOK
        self._due = 0
        self._life_s = 0.0  # how long a map has stayed good lately
        self._moved_at_s = 0.0

    def plan(self, layout: Layout | None, workers: Mapping[int, str], even: bool, prices: Prices) -> Owners:
        blocks, seats = len(self._weights.mean), in_order(workers)
        if not 0 < len(seats) <= blocks:
            raise ValueError(f"cannot deal {blocks} blocks to {len(seats)} workers: each needs at least one")
        start = even_layout(blocks, len(seats)) if layout is None else ranks(layout.owners, seats)
        if even or not self._weights.seen:
            dealt = start if layout is None else _deal_evenly(start, len(seats))
        else:
            dealt = self._deal(layout, start, [workers[seat] for seat in seats], prices)
        return np.array(seats, dtype=np.int32)[dealt]

    def worth_a_look(self, layout: Layout) -> bool:
        """Cheap. True if the map has got worse, or was last looked at a while ago."""
        loads = np.bincount(layout.ranks, self._weights.mean) * self._slowness(layout.names)[layout.seat_hosts]
        peak = float(loads.max()) * layout.size / len(layout.ranks)
        self._peak = min(self._peak, peak)
        if peak > self._peak * (1.02 + self._weights.noise / 10):
            self._wait = FIRST_LOOK
        elif self._weights.seen < self._due:
            return False
        self._peak, self._due = peak, self._weights.seen + self._wait
        self._wait = min(2 * self._wait, LAST_LOOK)
        return True

    def improve(self, layout: Layout, best_share: float, prices: Prices) -> tuple[Owners, float] | None:
        """A better map for the same workers, and the part of the parallel time that it would save."""
        machines = [layout.machines[seat] for seat in layout.seats]
        slowness = self._slowness(machines)
        now = self._slowest(layout.ranks, slowness)
        if now < best_share * slowness.min() * (1 + LEAST_GAIN):
            return None
        dealt = self._deal(layout, layout.ranks, machines, prices)
        gain = self._saved_s(layout, layout.ranks, dealt, machines, prices) / (now * prices.work_s)
        return (np.array(layout.seats, dtype=np.int32)[dealt], gain) if gain > LEAST_GAIN else None

    def repays(self, saved_per_s: float, pause_s: float, now_s: float) -> bool:
        """Whether to move, given that a map tends to stay good about as long as the last ones did."""
        age_s = now_s - self._moved_at_s
        if saved_per_s * min(max(self._life_s, age_s), LONGEST_LIFE_S) < PAYBACK * pause_s:
            return False
        self._life_s += (min(age_s, LONGEST_LIFE_S) - self._life_s) / 3
        self._moved_at_s = now_s
        return True

    def _deal(self, layout: Layout | None, start: Owners, machines: list[str], prices: Prices) -> Owners:
        """The map nearest to `start`, or a fresh one if its fewer messages soon repay the larger move."""
        slowness = self._slowness(machines)
        weights = padded(self._weights.settled(), self._weights.noise, len(machines))
        near = partition(weights, slowness, start, self.neighbours)
        least_s = LEAST_GAIN * prices.iteration_s
        if layout is None or prices.worker_bytes > TIDY_BYTES or prices.overhead_s <= least_s:
            return near
        fresh = cut_anew(weights, slowness, near, _hosts(machines), self.neighbours)
        saved_s = self._saved_s(layout, near, fresh, machines, prices)
        dearer_s = prices.pause_s(int((fresh != start).sum())) - prices.pause_s(int((near != start).sum()))
        return fresh if saved_s > max(least_s, PAYBACK * dearer_s * prices.iteration_s / TIDY_LIFE_S) else near

    def _saved_s(self, layout: Layout, old: Owners, new: Owners, machines: list[str], prices: Prices) -> float:
        """In each iteration. The overhead under `layout` is put down to its messages and its blocks alike."""
        slowness, hosts = self._slowness(machines), _hosts(machines)
        message_s = prices.overhead_s / (messages(layout.ranks, layout.seat_hosts, self.neighbours) + len(old))
        old_s, new_s = (
            prices.work_s * self._slowest(dealt, slowness) + message_s * messages(dealt, hosts, self.neighbours)
            for dealt in (old, new)
        )
        return old_s - new_s

    def _slowest(self, dealt: Owners, slowness: Floats) -> float:
        """The busiest worker's expected part of the work."""
        weights = self._weights.settled()
        loads, squares = np.bincount(dealt, weights), np.bincount(dealt, weights * weights)
        return expected_slowest(loads * slowness, squares * slowness**2, self._weights.noise) / len(weights)


def _hosts(machines: list[str]) -> NDArray[np.int64]:
    return np.unique(machines, return_inverse=True)[1]


def _deal_evenly(start: Owners, workers: int) -> Owners:
    """A fixed-size run's runs of blocks, each to the worker that holds its middle if that one is still free."""
    runs = even_layout(len(start), workers)
    holders = start[np.searchsorted(runs, np.arange(workers)) + len(start) // workers // 2]
    holders[np.setdiff1d(np.arange(workers), np.unique(holders, return_index=True)[1])] = -1
    holders[holders < 0] = np.setdiff1d(np.arange(workers), holders)
    return holders[runs]
