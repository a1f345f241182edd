"""Gives each host one compact region of the blocks, for a job whose messages would otherwise fill its links.

The partitioner moves as few blocks as it can, so a new host gets a little from every worker, and most of its blocks'
neighbours are elsewhere. Here as much work passes from each host to each other as in that map, but it is chosen to
lie together. The price is more moves within the hosts.
"""

import heapq
import itertools

import numpy as np
from numpy.typing import NDArray

from ebbtide.partition.assignment import NOBODY, Floats, Neighbours, Owners, partition

Hosts = NDArray[np.int64]

# Both of the busiest worker's time. Messages travel while blocks compute, so a link that is seldom busy costs nothing.
BUSY_LINK = 0.25
WORTH_THE_MOVES = 0.1


def regroup(
    owners: Owners, target: Owners, hosts: Hosts, costs: Floats, edge_s: Floats, neighbours: Neighbours
) -> tuple[Owners, list[int]] | None:
    """A better map than `target`, and the order of moves between hosts that keeps the regions compact on the way.

    `hosts` is by worker. `edge_s` is how long one block's messages to one neighbour keep a link busy, each iteration.
    """
    loads = np.bincount(target, costs, len(hosts))
    link_s = busiest_link_s(hosts[target], edge_s, neighbours)
    if link_s < BUSY_LINK * loads.max():
        return None
    where, order = _grow_regions(hosts[owners], hosts[target], costs, neighbours)
    better = target.copy()
    for host in np.unique(hosts[target]):
        workers, blocks = np.flatnonzero((hosts == host) & (loads > 0)), np.flatnonzero(where == host)
        if len(blocks) < len(workers):
            return None
        ranks = np.full(len(hosts), NOBODY, np.int32)
        ranks[workers] = np.arange(len(workers))
        dealt = partition(costs[blocks], 1 / loads[workers], ranks[owners[blocks]], neighbours.among(blocks))
        better[blocks] = workers[dealt]
    saved_s = link_s - busiest_link_s(where, edge_s, neighbours) - (np.bincount(better, costs).max() - loads.max())
    return (better, order) if saved_s > WORTH_THE_MOVES * loads.max() else None


def busiest_link_s(where: Hosts, edge_s: Floats, neighbours: Neighbours) -> float:
    """Each iteration, into or out of one host."""
    sources, targets = neighbours.edges()
    cut_s = edge_s[sources] * (where[sources] != where[targets])
    return float(max(np.bincount(where[ends], cut_s, 1).max() for ends in (sources, targets)))


def _grow_regions(before: Hosts, after: Hosts, costs: Floats, neighbours: Neighbours) -> tuple[Hosts, list[int]]:
    """Always moves the block that uncuts the most edges; of equals, the one that has waited longest."""
    room: dict[int, dict[int, float]] = {}  # by giver and taker
    for block in np.flatnonzero(before != after).tolist():
        takers = room.setdefault(int(before[block]), {})
        takers[int(after[block])] = takers.get(int(after[block]), 0.0) + costs[block]
    where: list[int] = before.tolist()
    moved: dict[int, None] = {}
    queue: list[tuple[int, int, int, int]] = []
    turns = itertools.count()

    def loss(block: int, taker: int) -> int:
        around = [where[other] for other in neighbours.of[block]]
        # A block that touches the region comes before any that would start another.
        return around.count(where[block]) - around.count(taker) + len(where) * (taker not in around)

    def offer(block: int) -> None:
        for taker in () if block in moved else room.get(where[block], ()):
            heapq.heappush(queue, (loss(block, taker), next(turns), block, taker))

    for block in range(len(where)):
        offer(block)
    while queue:
        *_, block, taker = heapq.heappop(queue)
        if block not in moved and 2 * room[where[block]][taker] > costs[block]:
            room[where[block]][taker] -= costs[block]
            where[block], moved[block] = taker, None
            for other in neighbours.of[block]:
                offer(other)
    for block in np.flatnonzero(~np.isin(where, after)).tolist():  # its host goes, and it fitted nowhere
        where[block], moved[block] = int(after[block]), None
    return np.array(where), list(moved)
