"""Spreads a handoff's moves over as many boundaries as it takes to hide them behind computing.

The moves at one boundary are a wave. A moved block starts late by its transfer time, while its new owner computes other
blocks. So a wave costs the job nothing if every link is free again early in the iteration, and no worker that waits for
a block is among the busiest. Small state goes in one wave.

A link here is anything that limits bandwidth: a worker's or a host's way in or out, or a host's memory bus.
"""

import math
from collections import defaultdict
from collections.abc import Hashable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.spec import JobSpec
from ebbtide.model.layout import ranks
from ebbtide.partition.regions import regroup
from ebbtide.runtime.coordinator.meter import Meter

WAVE_SHARE = 0.5  # a link within a host may be busy for this share of the busiest worker's parallel time
LINK_SHARE = 0.9  # a link between hosts may be busy for this share of the time until its blocks are needed
TRIAL_SHARE = 0.45  # the same, until a wave has been timed
NOTICEABLE_S = 0.005  # shorter transfers say nothing about the bandwidth, and compete with nothing for it
SHORTEST_WAVE_S = 1.0  # every wave costs about 0.2 s to capture and restore
LOCAL_BYTES_PER_S = 1e9  # into or out of one worker, within a host
HOST_BYTES_PER_S = 4e9  # among all the workers of one host, which share its memory's bandwidth
REMOTE_BYTES_PER_S = 1e8  # into or out of one host


def shortest_wave_s(spec: JobSpec) -> float:
    """A program's ranks soon all wait for one that moves, so nothing can be hidden and one wave is quickest."""
    return math.inf if spec.program else SHORTEST_WAVE_S


@dataclass
class BandwidthModel:
    """Estimates transfer times, and plans waves from them. It starts cautiously, and learns from each wave."""

    slowness: float = 1.0  # multiplies the transfer times that the constants above give
    tried: bool = False  # a wave has been timed

    def learn(self, expected_s: float, took_s: float, stretch_s: float) -> None:
        """Corrects `slowness`. An acknowledgement may also have waited `stretch_s` for user code at each end."""
        if expected_s > NOTICEABLE_S:
            took_s = max(took_s - 2 * stretch_s, min(took_s, expected_s))
            self.slowness *= min(max(float(took_s / expected_s), 0.7), 1.5)
            self.slowness, self.tried = min(max(self.slowness, 0.1), 10.0), True

    def shorten(
        self, owners: NDArray[np.int32], target: NDArray[np.int32], hosts: Mapping[int, str], meter: Meter
    ) -> tuple[NDArray[np.int32], list[int]]:
        """Returns `target`, or a map with far less traffic between hosts; and an order for the moves between hosts."""
        tasks = sorted(hosts)
        names, numbers = np.unique([hosts[task] for task in tasks], return_inverse=True)
        if len(names) > 1 and (chart := meter.model.block_graph(target)):
            weights, neighbours = chart
            costs, edge_s = weights * float(meter.costs.mean()), self.slowness * meter.edge_bytes / REMOTE_BYTES_PER_S
            if found := regroup(ranks(owners, tasks), ranks(target, tasks), numbers, costs, edge_s, neighbours):
                return np.array(tasks, np.int32)[found[0]], found[1]
        return target, []

    def wave(
        self,
        owners: NDArray[np.int32],
        target: NDArray[np.int32],
        sizes: NDArray[np.int64],
        costs: NDArray[np.float32],
        hosts: Mapping[int, str],
        order: Sequence[int] = (),
        shortest_s: float = NOTICEABLE_S,
    ) -> tuple[NDArray[np.int32], float]:
        """Returns the next map on the way to `target`, and the seconds for which its busiest link will be busy."""
        moving = np.flatnonzero(owners != target).tolist()
        transfers = {
            block: self._transfer(int(owners[block]), int(target[block]), sizes[block], hosts) for block in moving
        }
        load = np.bincount(owners, costs, max(owners.max(), target.max()) + 1).astype(np.float64)
        budget_s = max(WAVE_SHARE * load.max(), shortest_s)
        busy: defaultdict[Hashable, float] = defaultdict(float)
        for transfer in transfers.values():
            for link, seconds in transfer.items():
                busy[link] += seconds
        longest_s = max(busy.values(), default=0.0)
        kept = np.bincount(owners, costs * (owners == target), len(load))
        if longest_s <= min(budget_s, max(kept[target[moving]].min(), shortest_s)):
            return target, longest_s

        # No worker may be busier between waves than the busiest is before or after them all, or the waves would slow
        # the job.
        at_end = np.bincount(target, costs).max() * 1.02
        most = max(load.max() * 1.02, at_end)
        step, in_hand = owners.copy(), load.copy()
        stretch_s = float(costs.max())
        queue = list(
            dict.fromkeys([*(block for block in order if block in transfers), *_round_robin(moving, owners, load)])
        )
        busy.clear()
        for careful in (True, False):
            for block in queue:
                sender, receiver, transfer = owners[block], target[block], transfers[block]
                clear_by_s, done_by_s = budget_s, at_end
                if hosts[sender] != hosts[receiver]:
                    # The network is slow, so it is used for as long as possible. The block need only arrive in time to
                    # compute it, and then a neighbour that waits for it.
                    done_by_s = max(load.max() - costs[block], min(load.max(), at_end))
                    clear_by_s = (LINK_SHARE if self.tried else TRIAL_SHARE) * (done_by_s - 2 * stretch_s)
                if any(busy[link] and busy[link] + seconds > clear_by_s for link, seconds in transfer.items()):
                    continue
                # A receiver that runs out of blocks before the new ones arrive starts on those late.
                idle_s = (
                    max(busy[link] + seconds for link, seconds in transfer.items()) - in_hand[receiver] - shortest_s
                )
                if careful and load[receiver] + costs[block] > (done_by_s - idle_s if idle_s > 0 else most):
                    continue
                step[block] = receiver
                in_hand[sender] -= costs[block]
                load[sender] -= costs[block]
                load[receiver] += costs[block]
                for link, seconds in transfer.items():
                    busy[link] += seconds
            if (step != owners).any():
                break
        return step, max(busy.values())

    def _transfer(self, sender: int, receiver: int, size: int, hosts: Mapping[int, str]) -> dict[Hashable, float]:
        """The seconds for which one block's move keeps each link busy."""
        load = self.slowness * size
        if hosts[sender] != hosts[receiver]:
            return dict.fromkeys([("out", hosts[sender]), ("in", hosts[receiver])], load / REMOTE_BYTES_PER_S)
        own_s = load / LOCAL_BYTES_PER_S
        # The shared link never speeds up: more transfers would take cores and bandwidth from the iteration.
        shared_s = max(load, size) / HOST_BYTES_PER_S
        return {("out", sender): own_s, ("in", receiver): own_s, ("within", hosts[sender]): shared_s}


def _round_robin(moving: list[int], owners: NDArray[np.int32], load: NDArray[np.floating]) -> list[int]:
    """Orders the blocks by taking one from each sender in turn, the busiest sender first."""
    taken: defaultdict[int, int] = defaultdict(int)
    order = []
    for block in moving:
        sender = int(owners[block])
        taken[sender] += 1
        order.append((taken[sender], -load[sender], block))
    return [block for *_, block in sorted(order)]
