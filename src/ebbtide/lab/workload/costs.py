"""How long each block of a workload's job takes: a function of the seed, the job, the iteration and the block alone."""

import functools
import math
import random
import statistics

import numpy as np
import xxhash
from numpy.typing import NDArray

from ebbtide.lab.workload.format import Job


def iteration_noise(job: Job, seed: int) -> NDArray[np.float64]:
    """The factor of each whole iteration. The format fixes this very draw, so that other tools can repeat it."""
    sigma, rho = job.noise.iteration, job.noise.rho
    if not sigma:
        return np.ones(job.iterations)
    draw, inverse = random.Random(f"{seed}/{job.name}").random, statistics.NormalDist().inv_cdf
    fresh_part = math.sqrt(1 - rho * rho)
    z = inverse(draw())
    logs = [z]
    for _ in range(job.iterations - 1):
        z = rho * z + fresh_part * inverse(draw())
        logs.append(z)
    factors: NDArray[np.float64] = np.exp(sigma * np.array(logs) - sigma * sigma / 2)
    return factors


class Costs:
    """The seconds of parallel work in each block and iteration of one job. `serial_s` is not included."""

    def __init__(self, job: Job, seed: int) -> None:
        self.job = job
        at, work = zip(*job.work_s, strict=True)
        self.work_s = np.interp(np.arange(job.iterations), at, work) * iteration_noise(job, seed)
        self._key = xxhash.xxh3_64_intdigest(f"{seed}/{job.name}".encode())
        # Drawn in pages: seeding a generator costs more than an iteration's draws, and a page stays small.
        self._page_rows = max(1, 2**14 // job.blocks)
        self._page = functools.lru_cache(maxsize=1)(self._draw_page)

    def blocks(self, iteration: int) -> NDArray[np.float32]:
        """The cost of every block in one iteration. The array is read-only."""
        page, row = divmod(iteration, self._page_rows)
        costs: NDArray[np.float32] = self._page(page)[row]
        return costs

    def _draw_page(self, page: int) -> NDArray[np.float32]:
        job, first = self.job, page * self._page_rows
        iterations = np.arange(first, min(first + self._page_rows, job.iterations))
        shape, sigma = (len(iterations), job.blocks), job.noise.block
        if sigma:
            costs = np.random.default_rng([self._key, page]).standard_normal(shape, dtype=np.float32)
            costs *= sigma
            costs -= sigma * sigma / 2
            np.exp(costs, out=costs)
        else:
            costs = np.ones(shape, dtype=np.float32)
        weight = float(job.blocks)
        if job.hot and (hot := round(job.hot.fraction * job.blocks)):
            starts = np.floor(job.hot.drift * iterations).astype(np.int64)
            columns = (starts[:, None] + np.arange(hot)) % job.blocks
            costs[np.arange(len(iterations))[:, None], columns] *= job.hot.factor
            weight += hot * (job.hot.factor - 1)
        costs *= (self.work_s[iterations] / weight).astype(np.float32)[:, None]
        costs.flags.writeable = False
        return costs
