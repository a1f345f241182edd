"""Decides where blocks go, and when moving them among the same workers repays the move."""

from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from ebbtide.model.layout import PartitionMap, in_order, ranks
from ebbtide.model.scaling import expected_slowest, padded
from ebbtide.model.state import ModelState
from ebbtide.model.timing import TINY_S
from ebbtide.partition.assignment import Neighbours, even_layout, partition
from ebbtide.partition.fragmentation import fresh_map, messages

Floats = NDArray[np.float64]
Owners = NDArray[np.int32]

LEAST_GAIN = 0.008  # of the parallel time
PAYBACK = 2.0  # a move must win back this many times its pause
LONGEST_LIFE_S = 600.0
FIRST_REVIEW = 4  # samples until a map that could not be improved is reviewed again; doubles each time
LAST_REVIEW = 256
FRESH_MAP_BYTES = 1 << 20  # a worker that holds more cannot change all of it within an iteration on a slow link
FRESH_MAP_LIFE_S = 60.0  # a fresh map moves more blocks, and must repay that within this time


class Repartitioner:
    """Plans one job's partition maps: for a new set of workers, and for the same workers when the load is uneven.

    A *review* computes a better map and prices it, which takes milliseconds. So one is made only when a cheap check
    finds that the balance has got worse, or at growing intervals.
    """

    def __init__(self, state: ModelState) -> None:
        blocks = len(state.weights.mean)
        self.neighbours = Neighbours(blocks)
        self.rebalances = True  # if false, every map divides the blocks evenly, whatever their weights
        # The kernel evens out a sharing job's ranks within each machine, and the controller evens out the machines by
        # moving workers. So its workers get equal numbers of blocks. See journal/who-evens-the-load.md.
        self.shares = False
        self.floats = False  # its ranks may run on any of its cores on their machine
        self.state_bytes = self.overhead_bytes = 0
        self._block_bytes = np.zeros(blocks)
        self._empty_bytes = np.zeros(blocks)  # the part of those that is not state
        self._state, self._weights = state, state.weights
        self._review_wanted = False
        self._review_interval, self._review_at = FIRST_REVIEW, 0  # in samples
        self._least_peak = 0.0  # the least imbalance seen since the last review
        self._life_s = 0.0  # how long a map has stayed good lately
        self._moved_at_s = 0.0

    def configure(self, rebalances: bool, shares: bool) -> None:
        self.rebalances, self.shares = rebalances, shares

    def describe(
        self, partners: Mapping[int, Sequence[int]], block_bytes: Mapping[int, int], empty_bytes: int = 0
    ) -> None:
        self.neighbours.update(partners)
        if block_bytes:
            self._block_bytes[list(block_bytes)] = list(block_bytes.values())
            self._empty_bytes[list(block_bytes)] = [min(size, empty_bytes) for size in block_bytes.values()]
            self.overhead_bytes = int(self._empty_bytes.sum())
            self.state_bytes = int(self._block_bytes.sum()) - self.overhead_bytes

    @property
    def _whole_bytes(self) -> int:
        return self.state_bytes + self.overhead_bytes

    def pause_s(self, blocks: float, workers: int) -> float:
        """The expected cost of moving this many blocks. Before any move, it is guessed from the job's start-up."""
        pauses, part = self._state.pauses, blocks / len(self._block_bytes)
        expected_s = pauses.expected_s(blocks, self._whole_bytes / len(self._block_bytes), workers)
        return expected_s if pauses.count else max(expected_s, part * self._state.start_s)

    def plan(self, layout: PartitionMap | None, workers: Mapping[int, str]) -> Owners:
        blocks, tasks = len(self._weights.mean), in_order(workers)
        if not 0 < len(tasks) <= blocks:
            raise ValueError(f"cannot deal {blocks} blocks to {len(tasks)} workers: each needs at least one")
        start = even_layout(blocks, len(tasks)) if layout is None else ranks(layout.owners, tasks)
        if not self.rebalances or not self._weights.seen:
            assigned = start if layout is None else _assign_evenly(start, len(tasks))
        elif self.shares:
            assigned = partition(np.ones(blocks), np.ones(len(tasks)), start, self.neighbours)
        else:
            assigned = self._assign(layout, start, [workers[task] for task in tasks])
        return np.array(tasks, dtype=np.int32)[assigned]

    def request_review(self) -> None:
        self._review_wanted = True

    def cancel_review(self) -> None:
        self._review_wanted = False

    def check_balance(self, layout: PartitionMap) -> None:
        """Requests a review if the map has got worse, or if the last review was a while ago."""
        if not self.rebalances or self.shares:
            return
        loads = np.bincount(layout.ranks, self._weights.mean) * self._slowness(
            [layout.machines[task] for task in layout.tasks]
        )
        peak = float(loads.max()) * layout.size / len(layout.ranks)
        self._least_peak = min(self._least_peak, peak)
        if peak > self._least_peak * (1.02 + self._weights.noise / 10):
            self._review_interval = FIRST_REVIEW
        elif self._weights.seen < self._review_at:
            return
        self._least_peak, self._review_at = peak, self._weights.seen + self._review_interval
        self._review_interval = min(2 * self._review_interval, LAST_REVIEW)
        self.request_review()

    def rebalance(self, layout: PartitionMap, share: float, best_share: float) -> Owners | None:
        """Makes a review if one was requested. Returns a map for the same workers, if that would repay the move.

        `share` is the busiest worker's measured part of the work, and `best_share` is its part under a good map.
        """
        if not (self.rebalances and self._review_wanted) or self.shares:
            return None
        state, self._review_wanted = self._state, False
        machines = [layout.machines[task] for task in layout.tasks]
        slowest = self._slowest(layout.ranks, machines)
        if slowest < best_share * self._slowness(machines).min() * (1 + LEAST_GAIN):
            return None
        assigned = self._assign(layout, layout.ranks, machines)
        gain = self._saved_s(layout, layout.ranks, assigned, machines) / (slowest * (state.work_s + TINY_S))
        saved_per_s = gain * min(state.work_s * share / max(state.iteration_s.mean, TINY_S), 1.0)
        pause_s = self.pause_s(int((assigned != layout.ranks).sum()), layout.size)
        if gain > LEAST_GAIN and self._repays(saved_per_s, pause_s):
            return np.array(layout.tasks, dtype=np.int32)[assigned]
        return None

    def _repays(self, saved_per_s: float, pause_s: float) -> bool:
        """Whether to move, given that a map tends to stay good about as long as the last ones did."""
        age_s = self._state.wall_s - self._moved_at_s
        if saved_per_s * min(max(self._life_s, age_s), LONGEST_LIFE_S) < PAYBACK * pause_s:
            return False
        self._life_s += (min(age_s, LONGEST_LIFE_S) - self._life_s) / 3
        self._moved_at_s = self._state.wall_s
        return True

    def _assign(self, layout: PartitionMap | None, start: Owners, machines: list[str]) -> Owners:
        """The map nearest to `start`, or a fresh one if its fewer messages soon repay the larger move."""
        slowness = self._slowness(machines)
        weights = padded(self._weights.denoised(), self._weights.noise, len(machines))
        near = partition(weights, slowness, start, self.neighbours)
        iteration_s, overhead_s = self._state.iteration_s.mean, self._state.overhead_s.mean
        least_s = LEAST_GAIN * iteration_s
        if layout is None or self._whole_bytes / layout.size > FRESH_MAP_BYTES or overhead_s <= least_s:
            return near
        fresh = fresh_map(weights, slowness, near, _hosts(machines), self.neighbours)
        saved_s = self._saved_s(layout, near, fresh, machines)
        fresh_s, near_s = (self.pause_s(int((owners != start).sum()), layout.size) for owners in (fresh, near))
        return fresh if saved_s > max(least_s, PAYBACK * (fresh_s - near_s) * iteration_s / FRESH_MAP_LIFE_S) else near

    def _saved_s(self, layout: PartitionMap, old: Owners, new: Owners, machines: list[str]) -> float:
        """The time that `new` saves over `old` in each iteration.

        The overhead that was measured under `layout` is divided equally among its messages and its blocks.
        """
        hosts = _hosts(machines)
        work_s, overhead_s = self._state.work_s + TINY_S, self._state.overhead_s.mean
        message_s = overhead_s / (messages(layout.ranks, layout.task_hosts, self.neighbours) + len(old))
        old_s, new_s = (
            work_s * self._slowest(assigned, machines) + message_s * messages(assigned, hosts, self.neighbours)
            for assigned in (old, new)
        )
        return old_s - new_s

    def _slowness(self, machines: list[str]) -> Floats:
        return self._state.speeds.slowness(machines)[0]

    def _slowest(self, assigned: Owners, machines: list[str]) -> float:
        """The busiest worker's expected part of the work. Ranks that float make one machine's workers equally busy."""
        weights, slowness = self._weights.denoised(), self._slowness(machines)
        if self.floats:
            hosts = _hosts(machines)
            assigned, slowness = (
                hosts[assigned].astype(np.int32),
                np.bincount(hosts, slowness) / np.bincount(hosts) ** 2,
            )
        loads, squares = np.bincount(assigned, weights), np.bincount(assigned, weights * weights)
        return expected_slowest(loads * slowness, squares * slowness**2, self._weights.noise) / len(weights)


def _hosts(machines: list[str]) -> NDArray[np.int64]:
    return np.unique(machines, return_inverse=True)[1]


def _assign_evenly(start: Owners, workers: int) -> Owners:
    """A fixed-size run's runs of blocks, each to the worker that holds its middle if that one is still free."""
    runs = even_layout(len(start), workers)
    holders = start[np.searchsorted(runs, np.arange(workers)) + len(start) // workers // 2]
    holders[np.setdiff1d(np.arange(workers), np.unique(holders, return_index=True)[1])] = -1
    holders[holders < 0] = np.setdiff1d(np.arange(workers), holders)
    return holders[runs]
