"""Predicts how much of an iteration's parallel work falls on the busiest worker, at each size.

Two things keep that above 1/size. Blocks are indivisible, so some sizes are far better than their neighbours. And
blocks are noisy, so the slowest of many workers is slower than the mean.
"""

import functools
import math

import numpy as np
from numpy.typing import NDArray

from ebbtide.job.spec import Limits
from ebbtide.model.load import Curve
from ebbtide.model.weights import Weights

Floats = NDArray[np.float64]

DRAWS = 64
MOST_SIZES = 128  # wider limits are covered in equal ratios
LARGEST = 65535  # what a curve can hold
HEAVY = 1.4  # times the typical block: such blocks are assigned one by one, and lighter ones then fill up


@functools.cache
def candidate_sizes(smallest: int, largest: int, fixed: int) -> NDArray[np.int64]:
    if largest - smallest < MOST_SIZES:
        return np.arange(smallest, largest + 1)
    spread = np.rint(np.geomspace(smallest, largest, MOST_SIZES - 1)).astype(np.int64)
    return np.union1d(spread, [min(max(fixed, smallest), largest)]).astype(np.int64)


@functools.cache
def _deviates(width: int) -> NDArray[np.float32]:
    """[worker, draw] normal deviates, the same at every call, so that two predictions differ only for a reason."""
    half = np.random.default_rng(0).standard_normal((width, DRAWS // 2))
    half /= np.sqrt((half * half).mean(axis=1, keepdims=True))
    return np.concatenate([half, -half], axis=1).astype(np.float32)


def expected_slowest(loads: Floats, squares: Floats, noise: float) -> float:
    """The mean of the largest load, given each worker's sum of weights and of their squares."""
    deviates = _deviates(1 << len(loads).bit_length())[: len(loads)]
    spread = (noise * np.sqrt(squares) / loads).astype(np.float32)[:, None]
    drawn = np.exp(spread * (deviates - spread / 2)) * loads.astype(np.float32)[:, None]
    return float(drawn.max(axis=0).sum()) / DRAWS


def padded(weights: Floats, noise: float, workers: int) -> Floats:
    """Weights to balance by. A heavy block swings more than the light ones that add up to it, so it counts extra."""
    worst_of_many = math.sqrt(2 * math.log(workers + 1)) * 0.8
    return weights * (1 + weights * (worst_of_many * noise / (2 * math.sqrt(weights @ weights / workers))))


def busiest_shares(weights: Floats, noise: float, sizes: NDArray[np.int64]) -> Floats:
    """For each size, the busiest worker's expected part of the work under a good partition."""
    ordered = np.sort(weights)[::-1] / weights.sum()
    heavy = ordered[ordered > HEAVY * ordered[len(ordered) // 2]]
    light = len(ordered) - len(heavy)
    unit = float(ordered[len(heavy) :].mean())
    shares = np.empty(len(sizes))
    for at, size in enumerate(sizes.tolist()):
        loads, squares = np.zeros(size), np.zeros(size)
        for start in range(0, len(heavy), size):
            hand = heavy[start : start + size]
            takers = np.argsort(loads)[: len(hand)]
            loads[takers] += hand
            squares[takers] += hand * hand
        counts = _fill(loads / unit, light) if len(heavy) else light // size + (np.arange(size) < light % size)
        shares[at] = expected_slowest(loads + counts * unit + 1e-12, squares + counts * unit * unit, noise)
    return shares


def _fill(loads: Floats, units: int) -> Floats:
    """How many of `units` blocks of weight 1 each worker takes, if each goes to the least loaded."""
    level = ((np.cumsum(np.sort(loads)) + units) / np.arange(1, len(loads) + 1)).min()
    counts: Floats = np.floor(np.maximum(level - loads, 0))
    counts[np.argsort(loads + counts)[: units - int(counts.sum())]] += 1
    return counts


class Forecast:
    """Keeps a job's scaling curve. That takes milliseconds to compute, so it is redone only when the weights change."""

    def __init__(self) -> None:
        self.curve = Curve()
        self._sizes = np.zeros(0, dtype=np.int64)
        self._shares = np.zeros(0)
        self._limits: Limits | None = None
        self._unevenness = self._noise = 0.0
        self._not_before = 0

    def is_stale(self, weights: Weights) -> bool:
        if weights.seen < self._not_before:
            return False
        unevenness = _unevenness(weights)
        return (
            abs(unevenness - self._unevenness) > 0.04 * unevenness
            or abs(weights.noise - self._noise) > 0.08 * weights.noise + 0.005
            or self._not_before < 32
        )

    def update(self, weights: Weights, limits: Limits) -> None:
        blocks = len(weights.mean)
        if limits != self._limits or self.is_stale(weights):
            smallest, largest = (min(size, blocks, LARGEST) for size in (limits.min_workers, limits.max_workers))
            self._sizes = candidate_sizes(smallest, largest, limits.workers)
            self._shares = busiest_shares(weights.denoised(), weights.noise, self._sizes)
            self._limits, self._unevenness, self._noise = limits, _unevenness(weights), weights.noise
            self._not_before = weights.seen + min(3 * weights.seen, 48)
            self.curve = Curve(self._sizes.astype("<u2").tobytes(), self._shares.astype("<f4").tobytes())

    def share(self, size: int) -> float:
        """The predicted share at this size; 0 while there is no curve."""
        return float(np.interp(size, self._sizes, self._sizes * self._shares)) / size if len(self._sizes) else 0.0


def _unevenness(weights: Weights) -> float:
    return float(weights.mean @ weights.mean) / float(weights.mean.sum()) ** 2
