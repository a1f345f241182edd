"""What a map costs in messages, and a fresh map for one that has frayed.

A handoff moves as few blocks as it can, so each leaves workers with scraps from more places. In every exchange a worker
sends one message to each worker that holds a neighbour, and after a few handoffs that is most of them.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.partition import Floats, Neighbours, Owners, partition

REMOTE = 3.0  # a message to another machine, beside one within a machine


@dataclass(frozen=True)
class Prices:
    """Of an iteration under the present map, and of a move."""

    iteration_s: float
    work_s: float
    overhead_s: float
    worker_bytes: float
    pause_s: Callable[[int], float]  # by the number of blocks


def messages(owners: Owners, hosts: NDArray[np.int64], neighbours: Neighbours) -> float:
    """Of one exchange, in messages within a machine. `hosts` has each worker's machine."""
    sources, targets = neighbours.edges()
    senders, receivers = np.divmod(np.unique(owners[sources] * len(hosts) + owners[targets]), len(hosts))
    return float((senders != receivers).sum() + (REMOTE - 1) * (hosts[senders] != hosts[receivers]).sum())


def cut_anew(
    weights: Floats, slowness: Floats, owners: Owners, hosts: NDArray[np.int64], neighbours: Neighbours
) -> Owners:
    """Runs of blocks, as in a fixed-size run. Machines, and the workers of each, stay near what they hold."""
    numbers = np.arange(len(owners))
    middles, host_middles = (np.bincount(held, numbers) / np.bincount(held) for held in (owners, hosts[owners]))
    order = np.lexsort((middles, hosts, host_middles[hosts])).astype(np.int32)
    speeds = np.cumsum(1 / slowness[order])
    runs = np.searchsorted(speeds / speeds[-1] + 1e-9, np.cumsum(weights) / weights.sum())
    return partition(weights, slowness, order[runs], neighbours)
