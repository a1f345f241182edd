"""What each block costs beside the others, told apart from noise."""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

MEMORY = 48  # iterations over which a steady block is averaged
JUMP_SIGMAS = 3.2  # two iterations running this far out, and the block has changed
SAME_SIGMAS = 3.5  # a block this close to the typical one, in standard errors, is taken for typical
LEAST_NOISE = 0.02
LEAST_WEIGHT = 0.01  # of the mean block's: handling a block is never free


@dataclass
class Weights:
    """Each block's part of the parallel work, with mean 1. The level of the whole is someone else's business."""

    mean: Floats
    samples: Floats  # how many iterations each mean rests on
    noise: float = 0.0  # relative standard deviation of one block in one iteration
    seen: int = 0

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
            return

        reach = math.exp(JUMP_SIGMAS * max(self.noise, LEAST_NOISE))
        ceiling, floor = self.mean * reach, self.mean / reach
        jumped = np.flatnonzero((low > ceiling) | (high < floor))
        np.minimum(parts, ceiling, out=parts)  # one hiccup of the machine says nothing about the block
        self.samples += count
        np.minimum(self.samples, MEMORY, out=self.samples)
        self.mean += (parts.sum(axis=0) - count * self.mean) / np.maximum(self.samples, count)
        if len(jumped):
            self.mean[jumped] = (high[jumped] + low[jumped]) / 2
            self.samples[jumped] = 2

    def settled(self) -> Floats:
        """The weights, with every difference that noise could explain taken out, so that nothing chases it."""
        middle = len(self.mean) // 2
        typical = np.partition(self.mean, middle)[middle]
        same = np.abs(np.log(self.mean / typical)) * np.sqrt(self.samples) <= SAME_SIGMAS * self.noise
        weights = np.where(same, self.mean[same].mean(), self.mean)
        return weights * (len(weights) / float(weights.sum()))
