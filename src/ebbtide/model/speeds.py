"""How fast a job's machines are running, from a small fixed computation that its workers time now and then.

Block timings cannot tell heavy work from a slow machine, unless the difference is large and sudden. The probe can,
since its work never changes. A job that has machines to itself, at its fixed size, runs at `mpiexec`'s speed. Anywhere
else, as much of any slowdown as neighbours can cause comes out of its slack. The rest is the luck of its machines,
unless they have slowed under it by more than they wander. See journal/fixed-size-clock.md.
"""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from statistics import median, median_low

import numpy as np
from numpy.typing import NDArray

MEMORY = 32  # readings over which a machine's speed is averaged
RECENT = 6  # the same for the job's median machine, which has more probes to a reading
FIRST_READINGS = 8  # these give the job's usual speed, even if it is never alone
SETTLED_READINGS = 3  # fewer say little of a machine
WANDER = 1.1  # rented machines slow down this much by themselves, and would do so under `mpiexec` too
WANDER_SEEN = 4.0  # the variance between two distant minutes, over that within the job's first
NEIGHBOURS_CORE, NEIGHBOURS_MEMORY = 1.12, 1.6  # what a machine full of other jobs does to the probe's two times
USUAL_NEIGHBOURS = 1.05  # what they are taken to do, where the machines' luck hides it
CORE_WANDER = 1.5  # if a worker's time has changed by this factor more than the median worker's, its work has changed
CACHE_BYTES = 2 << 20  # a worker whose state is smaller than this cannot feel the memory bus
STREAMING_BYTES_PER_S = 2e8  # a worker that goes through a larger state faster than this is memory-bound
# How far a job's speed follows the memory's, and not the core's. For a memory-bound job that rises with its state.
LEAST_MEMORY_PART, MOST_MEMORY_PART, UNCACHED_BYTES = 0.05, 0.9, 48 << 20
SLOWDOWN_DOUBT = 0.25  # of what is taken out for neighbours, since no job feels them just as the probe does


@dataclass
class Speed:
    """Moving averages of the logarithms of the probe's two times. One wild reading does not move them."""

    core: float = 0.0
    memory: float = 0.0
    readings: float = 0.0
    latest: tuple[tuple[float, float], ...] = ()  # the last three readings, whose median is what is averaged

    def add(self, core: float, memory: float, span: int, weight: float = 1.0) -> None:
        self.readings += weight
        gain = weight / min(self.readings, span) if len(self.latest) == 3 else 1.0
        self.latest = (*self.latest[-2:], (core, memory))
        core, memory = map(median_low, zip(*self.latest, strict=True))
        self.core += (core - self.core) * gain
        self.memory += (memory - self.memory) * gain


@dataclass
class Speeds:
    """The probed speed of each of a job's machines, and the speed for which its baseline is estimated."""

    machines: dict[str, Speed] = field(default_factory=dict)  # empty if the job sleeps instead of computing
    arrivals: dict[str, Speed] = field(default_factory=dict)  # each machine's first readings
    # Of the job's median machine: whenever the job has run as under `mpiexec`, and lately.
    usual: Speed = field(default_factory=Speed)
    recent: Speed = field(default_factory=Speed)
    wander: float = 0.0  # the variance of its readings while the job was alone
    slowdown: float = 1.0  # how much slower that machine is than the one for which the baseline is estimated
    cache_part: float = 0.0  # of a core's cache, which a worker's state fills at fixed size
    memory_bound: bool = False
    memory_part: float = LEAST_MEMORY_PART

    def add(
        self, probes_s: Mapping[int, tuple[float, float]], machines: Mapping[int, str], is_alone: bool, is_shared: bool
    ) -> None:
        """Takes the probe's times on some tasks, and the machine of each of the job's tasks.

        The job `is_alone` if it runs as under `mpiexec`: at its fixed size, on machines that have no other job. It
        `is_shared` if they have one.
        """
        logs = defaultdict(list)
        for task, (core_s, memory_s) in probes_s.items():
            logs[machines[task]].append((math.log(core_s), math.log(memory_s)))
        means = []
        for name, readings in logs.items():
            core, memory = map(median, zip(*readings, strict=True))
            self.machines.setdefault(name, Speed()).add(core, memory, MEMORY)
            if self.machines[name].readings <= FIRST_READINGS or name not in self.arrivals:
                self.arrivals[name] = replace(self.machines[name])
            means.append((core, memory))
        self.machines = {name: self.machines[name] for name in machines.values() if name in self.machines}
        self.arrivals = {name: self.arrivals.get(name, speed) for name, speed in self.machines.items()}

        (core, memory), weight = map(median, zip(*means, strict=True)), len(probes_s) / len(machines)
        self.recent.add(core, memory, RECENT, weight)
        if is_alone or self.usual.readings < FIRST_READINGS:
            self.usual.add(core, memory, MEMORY, weight)
            miss = self.level - self._felt(self.usual)
            self.wander += (miss * miss - self.wander) * weight / min(self.usual.readings, MEMORY)
            self.slowdown = 1.0
        else:
            self.slowdown = math.exp(self._neighbours(math.log(USUAL_NEIGHBOURS) * is_shared))

    def _neighbours(self, expected: float) -> float:
        """The logarithm of what neighbours cost. The more that machines differ by luck, the less the probe can say.

        Believing every slowdown and no speed-up would hold each job to the luckier of its machines.
        """
        luck = self.luck
        most = self._felt(Speed(math.log(NEIGHBOURS_CORE), math.log(NEIGHBOURS_MEMORY)))
        belief = most**2 / (most**2 + 12 * luck)  # any cost up to `most` is as likely as another
        seen = self.level - self._felt(self.usual)
        since = median(self._felt(speed) - self._felt(self.arrivals[name]) for name, speed in self.machines.items())
        beyond = since - math.log(WANDER) - math.sqrt(luck / len(self.machines))
        return max(min(expected + belief * (seen - expected), most), beyond, 0.0)

    def describe(self, bytes_a_worker: float, bytes_per_s: float) -> None:
        """Takes a worker's state at fixed size, and how fast the worker goes through it."""
        streams = bytes_per_s > STREAMING_BYTES_PER_S / (2 if self.memory_bound else 1)
        self.cache_part = min(bytes_a_worker / CACHE_BYTES, 1.0)
        self.memory_bound = streams and bytes_a_worker > CACHE_BYTES
        part = min(bytes_a_worker / UNCACHED_BYTES, 1.0) ** 2 if self.memory_bound else 0.0
        self.memory_part = max(MOST_MEMORY_PART * part, LEAST_MEMORY_PART)

    @property
    def doubt(self) -> float:
        """The part of the job's corrected times that may still be slowness."""
        return SLOWDOWN_DOUBT * (1 - 1 / self.slowdown)

    @property
    def level(self) -> float:
        """The logarithm of the probe's time on the job's median machine, lately."""
        return self._felt(self.recent)

    @property
    def luck(self) -> float:
        """The variance of that logarithm between the job's machines, and between distant minutes."""
        felt = list(map(self._felt, self.machines.values()))
        return float(np.var(felt)) + WANDER_SEEN * self.wander if felt else 0.0

    def forget(self) -> None:
        self.machines, self.slowdown = {}, 1.0

    def knows(self, name: str) -> bool:
        """Whether the machine has been probed often enough to be called slow for it."""
        return name in self.machines and self.machines[name].readings >= FIRST_READINGS

    def core_s(self, name: str) -> float:
        """The probe's time to compute on a machine, or 0 until that is known."""
        speed = self.machines.get(name)
        return math.exp(speed.core) if speed and speed.readings >= SETTLED_READINGS else 0.0

    def probed_shift(self, name: str) -> float:
        """The logarithm of a machine's slowness, beside its own first speed or the fastest machine's."""
        speed = self.machines[name]
        return self._felt(speed) - min(map(self._felt, (self.arrivals.get(name, speed), *self.machines.values())))

    def relative(self, names: Sequence[str]) -> NDArray[np.float64]:
        """Each machine's slowness beside the job's median machine. It is 1 for one that has not been timed."""
        felt = {name: self._felt(speed) for name, speed in self.machines.items()}
        middle = median(felt.values()) if felt else 0.0
        return np.exp([felt.get(name, middle) - middle for name in names])

    def _felt(self, speed: Speed) -> float:
        return speed.core + self.memory_part * (speed.memory - speed.core)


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
