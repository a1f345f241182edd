"""What a partition map costs in messages, and a fresh map to replace a fragmented one.

A handoff moves as few blocks as it can, so each one leaves workers with small pieces from more places. In every
exchange a worker sends one message to each worker that holds a neighbouring block, and after a few handoffs that is
most workers.
"""

import numpy as np
from numpy.typing import NDArray

from ebbtide.partition.assignment import Floats, Neighbours, Owners, partition

REMOTE = 3.0  # a message to another machine, beside one within a machine


def messages(owners: Owners, hosts: NDArray[np.int64], neighbours: Neighbours) -> float:
    """The cost of one exchange, in units of a message within a machine. `hosts` gives each worker's machine."""
    sources, targets = neighbours.edges()
    senders, receivers = np.divmod(np.unique(owners[sources] * len(hosts) + owners[targets]), len(hosts))
    return float((senders != receivers).sum() + (REMOTE - 1) * (hosts[senders] != hosts[receivers]).sum())


def fresh_map(
    weights: Floats, slowness: Floats, owners: Owners, hosts: NDArray[np.int64], neighbours: Neighbours
) -> Owners:
    """Consecutive runs of blocks, as in a fixed-size run, ordered so that each worker stays near its present blocks."""
    numbers = np.arange(len(owners))
    middles, host_middles = (np.bincount(held, numbers) / np.bincount(held) for held in (owners, hosts[owners]))
    order = np.lexsort((middles, hosts, host_middles[hosts])).astype(np.int32)
    speeds = np.cumsum(1 / slowness[order])
    runs = np.searchsorted(speeds / speeds[-1] + 1e-9, np.cumsum(weights) / weights.sum())
    return partition(weights, slowness, order[runs], neighbours)
