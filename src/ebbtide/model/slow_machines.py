"""Tells a slow machine from heavy work, so that it does not look like slack.

Work belongs to blocks and slowness to machines. So a machine is slow if all of its blocks have slowed alike while
other machines' have not, or if blocks speed up on leaving it. It is cleared in the same two ways.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from ebbtide.model.weights import Weights

Floats = NDArray[np.floating]
Indices = NDArray[np.int64]

LEAST_SHIFT = math.log(1.12)
SHIFT_SIGMAS = 5.0
LEAST_BLOCKS = 3
SERIAL_SHIFT = math.log(1.3)


@dataclass
class SlowMachines:
    """The slowness of each machine that block timings have shown to be slow, and the three tests that change it."""

    slowness: dict[str, float] = field(default_factory=dict)  # only of those that are slow

    def factors(self, names: Sequence[str]) -> NDArray[np.float64]:
        return np.array([self.slowness.get(name, 1.0) for name in names])

    def compare(self, times: Floats, samples: int, weights: Weights, hosts: Indices, names: Sequence[str]) -> bool:
        """Compares each machine's blocks with the other machines'. True if any machine's slowness has changed.

        `times` are sums of `samples`, already divided by the present factors. `hosts` index `names`.
        """
        if len(names) < 2:
            return False
        expected = np.bincount(hosts, weights.mean)
        ratios = np.bincount(hosts, times) / expected
        if ratios.max() < ratios.min() * math.exp(LEAST_SHIFT):
            return False
        surprise = np.log(times / weights.mean + 1e-12)
        groups = {host: surprise[hosts == host] for host in range(len(names))}
        middles = {host: _quartiles(group)[1] for host, group in groups.items()}
        healthy = [host for host in groups if names[host] not in self.slowness] or list(groups)
        # Of two candidates the faster sets the standard: that errs towards less slack.
        standard = groups[sorted(healthy, key=middles.__getitem__)[(len(healthy) - 1) // 2]]
        shifts = [self._scale(names[host], _shift(group, standard, samples, weights)) for host, group in groups.items()]
        fastest = self.factors(names).min()  # slowness is relative, so one machine at least is healthy
        shifts += [self._scale(name, -math.log(fastest)) for name in names]
        return any(shift != 1 for shift in shifts)

    def compare_leavers(
        self, times: Floats, weights: Weights, left: NDArray[np.bool_], was: Indices, names: Sequence[str]
    ) -> bool:
        """Compares the blocks that `left` a machine with those that stayed, and corrects `weights` to match.

        `was` gives each block's machine before the move, as an index into `names`.
        """
        if left.sum() < LEAST_BLOCKS or (~left).sum() < LEAST_BLOCKS:
            return False
        surprise = np.log(times / weights.mean + 1e-12)
        standard, changed = surprise[~left], False
        for host in np.unique(was[left]).tolist():
            factor = self._scale(names[host], -_shift(surprise[left & (was == host)], standard, 1, weights))
            if factor != 1:
                weights.divide(was == host, factor)
                changed = True
        return changed

    def compare_serial(self, name: str, serial_ratio: float, work_ratio: float) -> bool:
        """The test for a job on one machine. A change of load seldom scales serial and parallel work alike."""
        serial, work = math.log(serial_ratio), math.log(work_ratio)
        is_large = min(abs(serial), abs(work)) > SERIAL_SHIFT  # the serial phase alone shows just one core
        return is_large and 0.5 < work / serial < 1.5 and self._scale(name, serial) != 1

    def clear(self, name: str, weights: Weights, its_blocks: NDArray[np.bool_]) -> None:
        """What was taken for the machine's slowness is its blocks' work."""
        weights.divide(its_blocks, 1 / self.slowness.pop(name))

    def keep(self, names: Sequence[str]) -> None:
        self.slowness = {name: factor for name, factor in self.slowness.items() if name in names}

    def _scale(self, name: str, shift: float) -> float:
        """Applies a logarithmic shift, and returns the factor by which the machine's slowness really changed."""
        if not shift:
            return 1.0
        before = self.slowness.pop(name, 1.0)
        if math.log(before) + shift > LEAST_SHIFT:
            self.slowness[name] = before * math.exp(shift)
        return self.slowness.get(name, 1.0) / before


def _quartiles(values: Floats) -> tuple[float, float, float]:
    ordered, last = np.sort(values), len(values) - 1
    return ordered[last // 4], (ordered[last // 2] + ordered[(last + 1) // 2]) / 2, ordered[last - last // 4]


def _shift(surprises: Floats, standard: Floats, samples: int, weights: Weights) -> float:
    """How far a group of blocks has moved as one; 0 if noise could explain it, or if only some of them have."""
    if min(len(surprises), len(standard)) < LEAST_BLOCKS:
        return 0.0
    low, middle, high = _quartiles(surprises)
    shift = middle - _quartiles(standard)[1]
    noise = math.hypot(weights.noise / math.sqrt(samples), weights.error)
    chance = SHIFT_SIGMAS * 1.25 * noise * math.sqrt(1 / len(surprises) + 1 / len(standard))
    # Blocks are placed by their estimated weights, so the errors of those that travel together do not cancel.
    clear = abs(shift) > max(LEAST_SHIFT, chance + 2 * (weights.error + weights.drift))
    alike = high - low < 2.5 * math.hypot(noise, weights.drift) + abs(shift) / 4
    return float(shift) if clear and alike else 0.0
