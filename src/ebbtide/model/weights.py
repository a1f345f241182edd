"""Learns each block's relative cost from noisy timings."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

MEMORY = 48  # iterations over which a steady block is averaged
JUMP_SIGMAS = 3.2  # a block that is this far from its mean in two iterations in a row has changed
SAME_SIGMAS = 3.5  # a block this close to the typical one, in standard errors, is taken for typical
LEAST_NOISE = 0.02
DRIFT_ITERATIONS = 16  # iterations: about how long a core stays fast or slow
DRIFT_STEP = 0.06  # the most new drift that one window can show, since most of its blocks may really have changed
LEAST_WEIGHT = 0.01  # of the mean block's: handling a block is never free


@dataclass
class Weights:
    """Each block's part of the parallel work, scaled to a mean of 1. The total work is tracked elsewhere."""

    mean: Floats
    samples: Floats  # how many iterations each mean rests on
    noise: float = 0.0  # relative standard deviation of one block in one iteration
    seen: int = 0  # samples learned from
    unexplained: float = 0.0  # the variance of the means' misses, less what `noise` accounts for

    @property
    def drift(self) -> float:
        """Noise that lasts: a real core runs fast or slow for many iterations, and all of its blocks with it."""
        return math.sqrt(max(self.unexplained, 0.0))

    @property
    def error(self) -> float:
        """The relative standard error of a steady block's mean."""
        return self.noise * math.sqrt(1.6 / min(self.seen or 1, 2 * MEMORY))

    def learn(self, window: Floats) -> None:
        """Takes [iteration, block] times, two iterations at least."""
        count, blocks = window.shape
        parts = window * (blocks / window.sum(axis=1))[:, None]
        np.maximum(parts, LEAST_WEIGHT, out=parts)
        last, previous = parts[-1], parts[-2]
        high, low = np.maximum(last, previous), np.minimum(last, previous)
        # The gap between two iterations does not depend on the means, so a wrong mean is not mistaken for noise.
        noise = float((high - low).sum()) / blocks * math.sqrt(math.pi) / 2
        first, self.seen = not self.seen, self.seen + count
        self.noise += (noise - self.noise) * max(count / self.seen, 0.1)
        if first:
            self.mean, self.samples = np.median(parts, axis=0), np.full(blocks, count / 1.6)
            # So early, a slow core cannot be told from heavy blocks. What most blocks differ by is put down to cores.
            self.unexplained = self._excess_variance(self.mean, count)
            return

        self._learn_drift(parts)
        reach = math.exp(JUMP_SIGMAS * max(math.hypot(self.noise, self.drift), LEAST_NOISE))
        ceiling, floor = self.mean * reach, self.mean / reach
        jumped = np.flatnonzero((low > ceiling) | (high < floor))
        np.minimum(parts, ceiling, out=parts)  # one brief stall of the machine says nothing about the block
        self.samples += count
        np.minimum(self.samples, MEMORY, out=self.samples)
        self.mean += (parts.sum(axis=0) - count * self.mean) / np.maximum(self.samples, count)
        if len(jumped):
            self.mean[jumped] = (high[jumped] + low[jumped]) / 2
            self.samples[jumped] = 2

    def _learn_drift(self, parts: Floats) -> None:
        beyond = self._excess_variance(parts.sum(axis=0) / self.mean, len(parts))
        beyond = min(beyond, (2 * self.drift + DRIFT_STEP) ** 2)
        self.unexplained += (beyond - self.unexplained) * max(len(parts) / self.seen, 0.05)

    def _excess_variance(self, ratios: Floats, count: int) -> float:
        """From the middle half of the blocks, since work that moves about touches few at a time."""
        misses = np.sort(np.log(ratios))
        quarter = len(misses) // 4
        spread = float(misses[-1 - quarter] - misses[quarter]) / 1.35
        return spread**2 - 1.3 * (self.noise**2 / count + self.error**2)

    def denoised(self) -> Floats:
        """The weights, with every difference that noise could explain taken out, so that no block moves for noise."""
        middle = len(self.mean) // 2
        typical = np.partition(self.mean, middle)[middle]
        variances = (self.noise**2 + self.drift**2 * np.minimum(self.samples, DRIFT_ITERATIONS)) / self.samples
        same = np.abs(np.log(self.mean / typical)) <= SAME_SIGMAS * np.sqrt(variances)
        weights = np.where(same, self.mean[same].mean(), self.mean)
        return weights * (len(weights) / float(weights.sum()))
