"""Spreads a handoff over as many boundaries as it takes to hide it.

A block that moves starts late by the time that it travels, and its new owner computes other blocks meanwhile. So a
wave costs the job nothing if every road is clear again early in the iteration, and no worker that has to wait for a
block is among the busiest. Small state goes in one wave.
"""

from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.layout import ranks
from ebbtide.policy.regions import regroup
from ebbtide.runtime.coordinator.meter import Meter

WAVE_SHARE = 0.5  # of the busiest worker's parallel time, for which a road within a host may be busy
LINK_SHARE = 0.9  # of the time within which a block from another host must be in
TRIAL_SHARE = 0.45  # the same, while the link's speed is only a guess
SHORTEST_WAVE_S = 0.005
LOCAL_BYTES_PER_S = 1e9  # into or out of one worker, within a host
HOST_BYTES_PER_S = 4e9  # among all the workers of one host, which share its memory's bandwidth
REMOTE_BYTES_PER_S = 1e8  # into or out of one host


@dataclass
class Roads:
    """How fast state travels: a cautious guess at first, then scaled by how long the waves really take."""

    slowness: float = 1.0
    tried: bool = False

    def learn(self, expected_s: float, took_s: float, stretch_s: float) -> None:
        """An acknowledgement may wait for a stretch of user code at each end, which is no fault of the road."""
        if expected_s > SHORTEST_WAVE_S:
            took_s = max(took_s - 2 * stretch_s, min(took_s, expected_s))
            self.slowness *= min(max(float(took_s / expected_s), 0.7), 1.5)
            self.slowness, self.tried = min(max(self.slowness, 0.1), 10.0), True

    def shorten(
        self, owners: NDArray[np.int32], target: NDArray[np.int32], hosts: Mapping[int, str], meter: Meter
    ) -> tuple[NDArray[np.int32], list[int]]:
        """`target`, or a map that sends far less between hosts; and the order in which blocks should change host."""
        seats = sorted(hosts)
        names, numbers = np.unique([hosts[seat] for seat in seats], return_inverse=True)
        if len(names) > 1 and (chart := meter.gauge.chart(target)):
            weights, neighbours = chart
            costs, edge_s = weights * float(meter.costs.mean()), self.slowness * meter.edge_bytes / REMOTE_BYTES_PER_S
            if found := regroup(ranks(owners, seats), ranks(target, seats), numbers, costs, edge_s, neighbours):
                return np.array(seats, np.int32)[found[0]], found[1]
        return target, []

    def wave(
        self,
        owners: NDArray[np.int32],
        target: NDArray[np.int32],
        sizes: NDArray[np.int64],
        costs: NDArray[np.float32],
        hosts: Mapping[int, str],
        order: Sequence[int] = (),
    ) -> tuple[NDArray[np.int32], float]:
        """The next map on the way to `target`, and how long its busiest road should be busy."""
        moving = np.flatnonzero(owners != target).tolist()
        trips = {block: self._trip(int(owners[block]), int(target[block]), sizes[block], hosts) for block in moving}
        load = np.bincount(owners, costs, max(owners.max(), target.max()) + 1).astype(np.float64)
        budget_s = max(WAVE_SHARE * load.max(), SHORTEST_WAVE_S)
        busy: defaultdict[Hashable, float] = defaultdict(float)
        for trip in trips.values():
            for road, seconds in trip.items():
                busy[road] += seconds
        longest_s = max(busy.values(), default=0.0)
        kept = np.bincount(owners, costs * (owners == target), len(load))
        if longest_s <= min(budget_s, max(kept[target[moving]].min(), SHORTEST_WAVE_S)):
            return target, longest_s

        # No worker may be busier on the way than the busiest is at either end, or the waves would slow the job.
        at_end = np.bincount(target, costs).max() * 1.02
        most = max(load.max() * 1.02, at_end)
        step, in_hand = owners.copy(), load.copy()
        stretch_s = float(costs.max())
        turns = list(dict.fromkeys([*(block for block in order if block in trips), *_in_turn(moving, owners, load)]))
        busy.clear()
        for careful in (True, False):
            for block in turns:
                giver, taker, trip = owners[block], target[block], trips[block]
                clear_by_s, done_by_s = budget_s, at_end
                if hosts[giver] != hosts[taker]:
                    # A link is slow, so it is used for as long as can be: the block must be in while there is time
                    # to compute it, and then a neighbour that waits for it.
                    done_by_s = max(load.max() - costs[block], min(load.max(), at_end))
                    clear_by_s = (LINK_SHARE if self.tried else TRIAL_SHARE) * (done_by_s - 2 * stretch_s)
                if any(busy[road] and busy[road] + seconds > clear_by_s for road, seconds in trip.items()):
                    continue
                # A taker that runs out of blocks before the new ones are in starts on them late.
                idle_s = max(busy[road] + seconds for road, seconds in trip.items()) - in_hand[taker] - SHORTEST_WAVE_S
                if careful and load[taker] + costs[block] > (done_by_s - idle_s if idle_s > 0 else most):
                    continue
                step[block] = taker
                in_hand[giver] -= costs[block]
                load[giver] -= costs[block]
                load[taker] += costs[block]
                for road, seconds in trip.items():
                    busy[road] += seconds
            if (step != owners).any():
                break
        return step, max(busy.values())

    def _trip(self, giver: int, taker: int, size: int, hosts: Mapping[int, str]) -> dict[Hashable, float]:
        """For how long it keeps each road busy."""
        load = self.slowness * size
        if hosts[giver] != hosts[taker]:
            return dict.fromkeys([("out", hosts[giver]), ("in", hosts[taker])], load / REMOTE_BYTES_PER_S)
        own_s = load / LOCAL_BYTES_PER_S
        # A host that could carry more would do it with the cores and the bandwidth that the iteration needs.
        shared_s = max(load, size) / HOST_BYTES_PER_S
        return {("out", giver): own_s, ("in", taker): own_s, ("within", hosts[giver]): shared_s}


def _in_turn(moving: list[int], owners: NDArray[np.int32], load: NDArray[np.floating]) -> list[int]:
    """One block from each giver, the busiest first, and then round again."""
    turns: defaultdict[int, int] = defaultdict(int)
    order = []
    for block in moving:
        giver = int(owners[block])
        turns[giver] += 1
        order.append((turns[giver], -load[giver], block))
    return [block for *_, block in sorted(order)]
