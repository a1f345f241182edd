"""A simulated job's ranks: what share of its work each has, which worker owns it, and so what each machine gets."""

import heapq
import math
from collections.abc import Sequence

import numpy as np
import xxhash
from numpy.typing import NDArray

from ebbtide.lab.simulate.machines import PART, Floats
from ebbtide.lab.workload.format import Job

Numbers = NDArray[np.int64]

# The slowest rank, worker and machine are averaged over draws of the blocks' noise: this many numbers in all.
DICE, LEAST_DRAWS = 1 << 15, 16


class Ranks:
    """As in a replay, neighbouring blocks form a rank. `owners` numbers the workers from 0, and each owns a rank."""

    def __init__(self, job: Job, seed: int) -> None:
        self.count, self._job, sigma = job.ranks(), job, job.noise.block
        draw = np.random.default_rng(xxhash.xxh3_64_intdigest(f"{seed}/{job.name}".encode()))
        self._dice = draw.lognormal(
            0, sigma, (job.blocks, max(DICE // job.blocks, LEAST_DRAWS) if sigma else 1)
        ).astype(np.float32)
        self._dice /= self._dice.mean(axis=1, keepdims=True)
        self.move_hot_spot(0)

    def move_hot_spot(self, iteration: int) -> None:
        job, weights = self._job, np.ones(self._job.blocks, np.float32)
        if job.hot:
            first = math.floor(job.hot.drift * iteration)
            weights[(first + np.arange(round(job.hot.fraction * job.blocks))) % job.blocks] = job.hot.factor
        drawn = self._dice * (weights / weights.sum())[:, None]
        self._drawn = np.add.reduceat(drawn, _firsts(job.blocks, self.count))  # [rank, draw]
        self.shares: Floats = self._drawn.mean(axis=1, dtype=np.float64)
        self.fixed_share = float(np.add.reduceat(drawn, _firsts(job.blocks, job.workers)).max(axis=0).mean())

    def in_order(self, workers: int) -> Numbers:
        """The owners under `mpiexec`'s map."""
        return np.searchsorted(_firsts(self.count, workers), np.arange(self.count), "right") - 1

    def dealt(self, speeds: Sequence[float]) -> Numbers:
        """The owners under an even map: the heaviest ranks go first, each to the worker that would finish it first."""
        if not self._job.hot and min(speeds) == max(speeds):
            return self.in_order(len(speeds))
        order, shares, least = np.argsort(-self.shares, kind="stable"), self.shares.tolist(), self.shares.min()
        owners, loads = np.zeros(self.count, np.int64), [0.0] * len(speeds)
        ends = sorted((-speed, worker) for worker, speed in enumerate(speeds))  # below any that has a rank
        for rank in order.tolist():
            owners[rank] = worker = ends[0][1]
            loads[worker] += shares[rank]
            heapq.heapreplace(ends, ((loads[worker] + least) / speeds[worker], worker))
        return owners

    def longest(self, owners: Numbers, speeds: Sequence[float]) -> float:
        """The time of the slowest worker, without noise, for a second of work."""
        return float((np.bincount(owners, self.shares) / speeds).max())

    def parts(self, owners: Numbers, machines: Sequence[int], shares: bool) -> NDArray[np.void]:
        """`machines` is by worker. The serial phase runs with the first worker."""
        numbers, hosts = np.unique(machines, return_inverse=True)
        order = np.lexsort((owners, hosts[owners]))
        drawn, ranks, workers = self._drawn[order], np.bincount(hosts[owners]), np.bincount(hosts)
        firsts = np.cumsum(ranks) - ranks
        work = np.add.reduceat(drawn, firsts)
        if not shares:  # a worker's ranks run one after another
            drawn = np.add.reduceat(drawn, np.flatnonzero(np.diff(owners[order], prepend=-1)))
            firsts = np.cumsum(workers) - workers
        longest = np.maximum.reduceat(drawn, firsts)
        parts = np.zeros(len(numbers), PART)
        parts["machine"], parts["workers"], parts["ranks"] = numbers, workers, ranks
        parts["work"] = mean = work.mean(axis=1)
        parts["most_work"] = mean * (work / mean[:, None]).max(axis=0).mean() if shares else mean
        parts["longest"] = longest.mean(axis=1) * longest.max(axis=0).mean() / longest.mean(axis=1).max()
        parts["serial"][hosts[0]] = 1
        return parts


def _firsts(items: int, groups: int) -> Numbers:
    return np.arange(groups) * items // groups
