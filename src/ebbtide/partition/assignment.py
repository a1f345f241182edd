"""Deals blocks to workers: evenly by cost, with few moves, and with neighbours together.

It works in rounds, starting from the map that the job has. Workers above their fair load shed blocks, and the loose
blocks are dealt, heaviest first, to whoever would finish soonest. That settles *how many* blocks of each weight a
worker gets. *Which* ones is settled by the neighbour graph, since blocks of one weight are interchangeable.

The first round treats all small blocks as alike, so the bulk moves in compact patches. Later ones trim, shedding
light blocks and heavy ones by turns. In one round, heavy blocks may displace light ones, which frees a worker that
holds nothing else. The rounds end as soon as the map is good enough.

Workers are numbered from 0 here, with those of one machine next to each other.
"""

import heapq
from collections import Counter, deque
from collections.abc import Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Owners = NDArray[np.int32]

NOBODY = -1
ROUNDS = ("patches", "light", "heavy", "light", "displace", "light", "heavy", "light")
PATCH_BLOCKS = 4  # in the first round, blocks of which this many fit in a worker count as one class
LIGHT = 0.7  # a block may displace those that weigh less than this part of it
WEIGHT_CLASS = 0.08  # blocks whose costs differ by less than about this are interchangeable
WORTH_A_MOVE = 0.3  # of its own weight: how much sooner another worker must finish, for a block to leave its owner
WORTH_A_ROUND = 0.002  # the least gain for which a round's map replaces the best so far
GOOD_ENOUGH = 0.01  # above the fair load
MAX_NEIGHBOURS = 16  # a block that talks to more has no neighbourhood worth keeping


def first_blocks(blocks: int, workers: int) -> NDArray[np.int64]:
    """Where each worker's run of blocks starts in a fixed-size run."""
    return np.arange(workers) * blocks // workers


def even_layout(blocks: int, workers: int) -> Owners:
    return np.repeat(np.arange(workers, dtype=np.int32), np.diff(first_blocks(blocks, workers), append=blocks))


def shared_clocks(machines: Sequence[str] | NDArray[np.integer], workers: int) -> NDArray[np.int64]:
    """Takes each block's machine. Numbers the groups that take turns on one critical-path clock, which is a machine's.

    Blocks that would share a core at this fixed size are a group. Those that have been parted form groups of the same
    size with others on their machine, since such a group waits for the slowest about as long as a real one would.
    """
    hosts, cores = np.unique(machines, return_inverse=True)[1], even_layout(len(machines), workers).astype(np.int64)
    is_parted = np.bincount(cores, hosts != hosts[first_blocks(len(hosts), workers)][cores])[cores] > 0
    clocks, unused = cores, workers
    for host in np.unique(hosts[is_parted]):
        strays = np.flatnonzero(is_parted & (hosts == host))
        clocks[strays] = unused + np.arange(len(strays)) // (len(hosts) // workers)
        unused += len(strays)
    return clocks


class Neighbours:
    """Who exchanges data with whom. Until a block's partners are known, they are the blocks numbered next to it."""

    def __init__(self, blocks: int) -> None:
        self.of: list[Sequence[int]] = [[b for b in (at - 1, at + 1) if 0 <= b < blocks] for at in range(blocks)]
        self._edges: tuple[NDArray[np.int64], NDArray[np.int64]] | None = None

    def update(self, partners: Mapping[int, Sequence[int]]) -> None:
        for block, others in partners.items():
            if 0 < len(others) <= MAX_NEIGHBOURS and others != self.of[block]:
                self.of[block] = others
                self._edges = None

    def edges(self) -> tuple[NDArray[np.int64], NDArray[np.int64]]:
        if self._edges is None:
            sources = np.repeat(np.arange(len(self.of)), [len(others) for others in self.of])
            self._edges = sources, np.array([b for others in self.of for b in others], dtype=np.int64)
        return self._edges

    def among(self, blocks: NDArray[np.int64]) -> "Neighbours":
        """Of these blocks alone, numbered from 0."""
        numbers, part = {block: at for at, block in enumerate(blocks.tolist())}, Neighbours(0)
        part.of = [[numbers[other] for other in self.of[block] if other in numbers] for block in numbers]
        return part

    def attachment(self, owners: Owners) -> NDArray[np.int64]:
        """How many of each block's neighbours share its worker."""
        sources, targets = self.edges()
        return np.bincount(sources[owners[sources] == owners[targets]], minlength=len(owners))


def partition(weights: Floats, slowness: Floats, owners: Owners, neighbours: Neighbours) -> Owners:
    """A map of positive `weights` onto `len(slowness)` workers that stays close to `owners`.

    `slowness` multiplies a worker's time. A block whose worker is leaving is owned by `NOBODY`. Every worker gets at
    least one block, so there must be as many blocks as workers.
    """
    classes = np.rint(np.log(weights / np.median(weights)) / WEIGHT_CLASS).astype(np.int64)
    fair = weights.sum() / (1 / slowness).sum() / slowness
    even = fair[0] * slowness[0]
    good_enough = max(even + weights.min() * 0.999, even * (1 + GOOD_ENOUGH), weights.max() * 1.001)
    best, best_time = owners, np.inf
    if owners.min() > NOBODY and np.bincount(owners, minlength=len(slowness)).all():
        best_time = _finish(weights, slowness, owners).max()
    coarse = np.where(weights * PATCH_BLOCKS < fair.min(), classes.min(), classes)
    for kind in ROUNDS:
        alike = coarse if kind == "patches" else classes
        loose = _shed(weights, alike, fair, owners, neighbours, lightest_first=kind == "light")
        owners = _deal(weights, alike, slowness, owners, loose, neighbours, displace=kind == "displace")
        owners = _leave_none_empty(weights, owners, len(slowness))
        time = _finish(weights, slowness, owners).max()
        if time < best_time * (1 - WORTH_A_ROUND):
            best, best_time = owners, time
        if best_time < good_enough:
            break
    return best


def _leave_none_empty(weights: Floats, owners: Owners, workers: int) -> Owners:
    """One overweight block makes every fair load large, so too few may have come loose to go round."""
    counts = np.bincount(owners, minlength=workers)
    for worker in np.flatnonzero(counts == 0):
        donor = np.where(counts > 1, np.bincount(owners, weights, workers), -1).argmax()
        owners[np.flatnonzero(owners == donor)[-1]] = worker
        counts[donor] -= 1
    return owners


def _finish(weights: Floats, slowness: Floats, owners: Owners) -> Floats:
    """Each worker's time for its blocks."""
    return np.bincount(owners, weights, len(slowness)) * slowness


def _shed(
    weights: Floats,
    classes: NDArray[np.int64],
    fair: Floats,
    owners: Owners,
    neighbours: Neighbours,
    lightest_first: bool,
) -> NDArray[np.bool_]:
    """Which blocks come loose: each worker keeps what fits in its fair load, and always one block."""
    loose: NDArray[np.bool_] = owners == NOBODY
    excess = np.bincount(owners + 1, weights, len(fair) + 1)[1:] - fair * (1 + 1e-9)
    held = np.flatnonzero(~loose & (excess[owners] > 0))
    if not len(held):
        return loose
    # Odd workers shed their first blocks and even ones their last, so that two adjacent donors give one run.
    end = np.where(owners[held] % 2, held, -held)
    by_weight = classes[held] if lightest_first else -classes[held]
    held = held[np.lexsort((end, neighbours.attachment(owners)[held], by_weight, owners[held]))]
    starts = np.flatnonzero(np.diff(owners[held], prepend=NOBODY)).tolist()
    blocks, costs = held.tolist(), weights[held].tolist()
    for start, stop, over in zip(starts, [*starts[1:], len(blocks)], excess[excess > 0].tolist(), strict=True):
        lightest, shed = min(costs[start:stop]), 0
        for at in range(start, stop):
            # A heavy block stays where light ones can make up the excess.
            if costs[at] <= over + lightest * (1 + WEIGHT_CLASS) and shed < stop - start - 1:
                loose[blocks[at]] = True
                over -= costs[at]
                shed += 1
                if over <= 0:
                    break
    return loose


def _deal(
    weights: Floats,
    classes: NDArray[np.int64],
    slowness: Floats,
    before: Owners,
    loose: NDArray[np.bool_],
    neighbours: Neighbours,
    displace: bool,
) -> Owners:
    """Gives the loose blocks to workers, heaviest class first. With `displace`, heavy blocks ignore light ones."""
    kept = np.where(loose, NOBODY, before)
    loads = np.bincount(kept + 1, weights, len(slowness) + 1)[1:].tolist()
    owners, previous, costs, slow = kept.tolist(), before.tolist(), weights.tolist(), slowness.tolist()
    by_class: dict[int, list[int]] = {}
    for block, kind in zip(np.flatnonzero(loose).tolist(), classes[loose].tolist(), strict=True):
        by_class.setdefault(kind, []).append(block)
    for kind in sorted(by_class, reverse=True):
        blocks = by_class[kind]
        weight = sum(costs[block] for block in blocks) / len(blocks)
        immovable_loads = loads
        if displace:
            light = np.bincount(kept + 1, weights * (weights < LIGHT * weight), len(loads) + 1)[1:]
            immovable_loads = (loads - 0.9 * light).tolist()  # the last tenth breaks ties
        quotas = _quotas(immovable_loads, slow, weight, len(blocks), Counter(previous[block] for block in blocks))
        _choose(blocks, [quota * weight for quota in quotas], costs, owners, previous, neighbours)
        for block in blocks:
            loads[owners[block]] += costs[block]
    return np.array(owners, dtype=np.int32)


def _quotas(loads: list[float], slowness: list[float], weight: float, count: int, gave: Counter[int]) -> list[int]:
    """How many of `count` like blocks each worker takes. One that has no block yet comes first."""
    quotas = [0] * len(loads)

    def finish(worker: int) -> float:
        blocks = quotas[worker] + 1 - (WORTH_A_MOVE if quotas[worker] < gave.get(worker, 0) else 0)
        return (loads[worker] + blocks * weight) * slowness[worker]

    queue = [(finish(worker) if load else 0.0, worker) for worker, load in enumerate(loads)]
    heapq.heapify(queue)
    for _ in range(count):
        worker = queue[0][1]
        quotas[worker] += 1
        heapq.heapreplace(queue, (finish(worker), worker))
    return quotas


def _choose(
    blocks: list[int],
    room: list[float],
    costs: list[float],
    owners: list[int],
    previous: list[int],
    neighbours: Neighbours,
) -> None:
    """Fills each worker's `room`: with its own blocks, then with those that touch them, then with compact patches."""
    free = set(blocks)

    def fits(block: int, worker: int) -> bool:
        return worker != NOBODY and 2 * room[worker] > costs[block]

    def give(block: int, worker: int) -> None:
        free.remove(block)
        owners[block] = worker
        room[worker] -= costs[block]

    def grow(worker: int, seed: int) -> None:
        patch = deque([seed])
        while patch:
            if (block := patch.popleft()) in free and fits(block, worker):
                give(block, worker)
                patch.extend(neighbours.of[block])

    for block in blocks:
        if fits(block, previous[block]):
            give(block, previous[block])
    for block in blocks:
        for other in neighbours.of[block] if block in free else ():
            if fits(block, owners[other]):
                grow(owners[other], block)
                break
    worker = 0  # taken in order, so that patches which lie side by side go to one machine
    for block in blocks:
        if block in free:
            while worker < len(room) and not fits(block, worker):
                worker += 1
            if worker < len(room):
                grow(worker, block)
            else:
                give(block, room.index(max(room)))
