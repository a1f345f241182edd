"""Spreads a handoff over as many boundaries as it takes to hide it.

A block that moves starts late by the time that it travels, and its new owner computes other blocks meanwhile. So a
wave costs the job nothing if every road is clear again early in the iteration, and no worker that has to wait for a
block is among the busiest. Small state goes in one wave.
"""

from collections import defaultdict
from collections.abc import Hashable, Mapping
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

WAVE_SHARE = 0.5  # of the busiest worker's parallel time, for which a road may be busy
SHORTEST_WAVE_S = 0.005
LOCAL_BYTES_PER_S = 1e9  # into or out of one worker, within a host
REMOTE_BYTES_PER_S = 1e8  # into or out of one host


@dataclass
class Roads:
    """How fast state travels: a cautious guess at first, then scaled by how long the waves really take."""

    slowness: float = 1.0

    def learn(self, expected_s: float, took_s: float, stretch_s: float) -> None:
        """An acknowledgement may wait for a stretch of user code at each end, which is no fault of the road."""
        if expected_s > SHORTEST_WAVE_S:
            took_s = max(took_s - 2 * stretch_s, min(took_s, expected_s))
            self.slowness *= min(max(took_s / expected_s, 0.7), 1.5)
            self.slowness = min(max(self.slowness, 0.1), 10.0)

    def wave(
        self,
        owners: NDArray[np.int32],
        target: NDArray[np.int32],
        sizes: NDArray[np.int64],
        costs: NDArray[np.float32],
        hosts: Mapping[int, str],
    ) -> tuple[NDArray[np.int32], float]:
        """The next map on the way to `target`, and how long its busiest road should be busy."""
        moving = np.flatnonzero(owners != target).tolist()
        trips = {block: self._trip(int(owners[block]), int(target[block]), sizes[block], hosts) for block in moving}
        load = np.bincount(owners, costs, max(owners.max(), target.max()) + 1).astype(np.float64)
        budget_s = max(WAVE_SHARE * load.max(), SHORTEST_WAVE_S)
        busy: defaultdict[Hashable, float] = defaultdict(float)
        for roads, seconds in trips.values():
            for road in roads:
                busy[road] += seconds
        longest_s = max(busy.values(), default=0.0)
        kept = np.bincount(owners, costs * (owners == target), len(load))
        if longest_s <= min(budget_s, max(kept[target[moving]].min(), SHORTEST_WAVE_S)):
            return target, longest_s

        # No worker may be busier on the way than the busiest is at either end, or the waves would slow the job.
        at_end = np.bincount(target, costs).max() * 1.02
        most = max(load.max() * 1.02, at_end)
        step, in_hand = owners.copy(), load.copy()
        busy.clear()
        for careful in (True, False):
            for block in _in_turn(moving, owners, load):
                giver, taker, (roads, seconds) = owners[block], target[block], trips[block]
                if any(busy[road] and busy[road] + seconds > budget_s for road in roads):
                    continue
                # A taker that runs out of blocks before the new ones are in starts on them late.
                idle_s = max(busy[road] for road in roads) + seconds - in_hand[taker] - SHORTEST_WAVE_S
                if careful and load[taker] + costs[block] > (at_end - idle_s if idle_s > 0 else most):
                    continue
                step[block] = taker
                in_hand[giver] -= costs[block]
                load[giver] -= costs[block]
                load[taker] += costs[block]
                for road in roads:
                    busy[road] += seconds
            if (step != owners).any():
                break
        return step, max(busy.values())

    def _trip(self, giver: int, taker: int, size: int, hosts: Mapping[int, str]) -> tuple[list[Hashable], float]:
        if hosts[giver] == hosts[taker]:
            return [("out", giver), ("in", taker)], self.slowness * size / LOCAL_BYTES_PER_S
        return [("out", hosts[giver]), ("in", hosts[taker])], self.slowness * size / REMOTE_BYTES_PER_S


def _in_turn(moving: list[int], owners: NDArray[np.int32], load: NDArray[np.floating]) -> list[int]:
    """One block from each giver, the busiest first, and then round again."""
    turns: defaultdict[int, int] = defaultdict(int)
    order = []
    for block in moving:
        giver = int(owners[block])
        turns[giver] += 1
        order.append((turns[giver], -load[giver], block))
    return [block for *_, block in sorted(order)]
