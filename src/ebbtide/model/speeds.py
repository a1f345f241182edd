"""How fast a job's machines are running, from a small fixed computation that its workers time now and then.

Block timings cannot tell heavy work from a slow machine, unless the difference is large and sudden. The probe can,
since its work never changes. See journal/baseline-with-neighbours.md.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from statistics import fmean, median

import numpy as np
from numpy.typing import NDArray

MEMORY = 32  # readings over which a machine's speed is averaged
FIRST_READINGS = 8  # these give its usual speed
WANDER = 1.1  # rented machines slow down this much by themselves, and would do so under `mpiexec` too
CORE_WANDER = 1.5  # if a worker's time has changed by this factor more than the median worker's, its work has changed


@dataclass
class Speed:
    """The logarithm of the probe's time on one machine."""

    now: float = 0.0
    usual: float = 0.0
    readings: int = 0


@dataclass
class Speeds:
    """The probed speed of each of a job's machines, and the speed for which its baseline is estimated."""

    machines: dict[str, Speed] = field(default_factory=dict)  # empty if the job sleeps instead of computing
    level_s: float = 1.0  # the probe's time on the machine for which the baseline is estimated
    slowdown: float = 1.0  # how much slower than that the job's median machine is

    def add(self, probes_s: Mapping[int, float], machines: Mapping[int, str]) -> None:
        """Takes the probe's times on some tasks, and the machine of each of the job's tasks."""
        logs = defaultdict(list)
        for task, probe_s in probes_s.items():
            logs[machines[task]].append(math.log(probe_s))
        for name, readings in logs.items():
            speed = self.machines.setdefault(name, Speed())
            speed.readings += 1
            speed.now += (fmean(readings) - speed.now) / min(speed.readings, MEMORY)
            if speed.readings <= FIRST_READINGS:
                speed.usual = speed.now
        self.machines = {name: self.machines[name] for name in machines.values() if name in self.machines}
        now = median(speed.now for speed in self.machines.values())
        usual = now - median(speed.now - speed.usual for speed in self.machines.values())
        self.level_s = min(math.exp(now), WANDER * math.exp(usual))
        self.slowdown = math.exp(now) / self.level_s

    def forget(self) -> None:
        self.machines, self.slowdown = {}, 1.0

    def probed_shift(self, name: str) -> float:
        """The logarithm of a machine's slowness, beside its own usual speed or the fastest machine's."""
        speed = self.machines[name]
        return speed.now - min(speed.usual, *(other.now for other in self.machines.values()))

    def relative(self, names: Sequence[str]) -> NDArray[np.float64]:
        """Each machine's slowness beside the job's median machine. It is 1 for one that has not been timed."""
        middle = math.log(self.level_s * self.slowdown)
        return np.exp([self.machines[name].now - middle if name in self.machines else 0.0 for name in names])


def middle_blocks(weights: NDArray[np.float64], first_blocks: NDArray[np.int64]) -> NDArray[np.int64]:
    """For each block, the block in which the fixed-size worker that would hold it is halfway through its work.

    That block's worker and machine stand in for the fixed-size worker's. A light block must not stand in for heavy
    ones: when its work changes, that would pass for a change of speed, and be multiplied into theirs.
    """
    loads = np.add.reduceat(weights, first_blocks)
    halfway = loads.cumsum() - loads * (0.5 - 1e-6)  # of two blocks that meet there, the later
    return np.repeat(weights.cumsum().searchsorted(halfway), np.diff(first_blocks, append=len(weights)))


def on_one_core_each(
    times: NDArray[np.float32], weights: NDArray[np.float64], ranks: NDArray[np.int32], stand_ins: NDArray[np.int32]
) -> NDArray[np.float32]:
    """Factors that give each block the momentary speed of the worker `stand_ins[block]`, in place of its own worker's.

    Real cores run fast or slow for seconds at a time, and a fixed-size run waits for its slowest. Under another map,
    the blocks of each fixed-size worker ran on several cores, so their sum would hide much of that wait.
    """
    loads, expected = np.bincount(ranks, times) + 1e-12, np.bincount(ranks, weights)
    slowness = loads / expected
    # Only what a worker's blocks have in common is its core's doing: compare the scatter within and between workers.
    within = np.square(times / slowness[ranks] - weights).sum() / max(1 - len(loads) / len(times), 1e-12)
    between = np.square(loads * (expected.sum() / loads.sum()) - expected).sum()
    common = math.sqrt(1 - within / between) if between > within > 0 else 0.0
    same_work = np.abs(np.log(slowness / np.median(slowness))) < math.log(CORE_WANDER)
    exponents = common * (same_work[stand_ins] & same_work[ranks])
    factors: NDArray[np.float32] = ((slowness[stand_ins] / slowness[ranks]) ** exponents).astype(np.float32)
    return factors
