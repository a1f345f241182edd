"""How fast a job's machines are running, from a small fixed computation that its workers time now and then.

Block timings cannot tell heavy work from a slow machine. The probe can, since its work never changes. Machines differ
and wander by luck, and would do so under `mpiexec` too, so a job is held to the mean speed of its workers' machines.
Only two things are not luck: a machine that is far slower than it just was, or than the others are, and neighbours
that take the memory bus or the caches. See journal/baseline-on-shared-cores.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from statistics import fmean, median, median_low

import numpy as np
from numpy.typing import NDArray

MEMORY = 32  # readings over which a machine's speed is averaged
FIRST_READINGS = 8  # these give the usual speed of memory, even if the job is never alone
SETTLED_READINGS = 3  # fewer say little of a machine
FAULTY = math.log(1.5)  # a machine is slow after a jump of this much, or if it is this far above the job's median one
# How far a job's speed follows the memory's, and not the core's. The most is for a worker whose state is this large,
# and which goes through it this fast.
LEAST_MEMORY_PART, MOST_MEMORY_PART, UNCACHED_BYTES, STREAMING_BYTES_PER_S = 0.05, 0.9, 48 << 20, 4e8
STREAMS = 0.5  # the least such part of a job that is taken to stream
LEAST_BLOCKS = 3  # on a machine, for their times to say anything of it


@dataclass
class Speed:
    """Moving averages of the logarithms of the probe's two times. One wild reading does not move them."""

    core: float = 0.0
    memory: float = 0.0
    readings: float = 0.0
    latest: tuple[tuple[float, float], ...] = ()  # the last three readings, whose median is what is averaged

    def add(self, core: float, memory: float) -> None:
        self.readings += 1
        is_young, self.latest = len(self.latest) < 3, (*self.latest[-2:], (core, memory))
        core, memory = map(median_low, zip(*self.latest, strict=True))
        has_jumped = abs(core - self.core) >= FAULTY
        gain = 1.0 if is_young or has_jumped else 1 / min(self.readings, MEMORY)
        self.core += (core - self.core) * gain
        self.memory += (memory - self.memory) * gain


@dataclass
class Speeds:
    """The probed speed of each of a job's machines, and the speed at which each counts in its baseline."""

    machines: dict[str, Speed] = field(default_factory=dict)
    sound: dict[str, Speed] = field(default_factory=dict)  # each machine's speed when it was last not slow
    usual: Speed = field(default_factory=Speed)  # of the job's median machine: at first, and whenever the job is alone
    memory_part: float = LEAST_MEMORY_PART
    crowding: dict[str, float] = field(default_factory=dict)  # the logarithm of a slowness that the probe misses

    def add(self, probes_s: Mapping[int, tuple[float, float]], machines: Mapping[int, str], is_alone: bool) -> None:
        """Takes the probe's times on some tasks, and the machine of each of the job's tasks.

        The job `is_alone` if nothing uses its machines' memory that would not under `mpiexec`.
        """
        logs = defaultdict(list)
        for task, (core_s, memory_s) in probes_s.items():
            logs[machines[task]].append((math.log(core_s), math.log(memory_s)))
        readings = {name: _medians(own) for name, own in logs.items()}
        for name, reading in readings.items():
            (speed := self.machines.setdefault(name, Speed())).add(*reading)
            if speed.readings <= FIRST_READINGS or speed.core - self.sound.get(name, speed).core < FAULTY:
                self.sound[name] = replace(speed)
        self.machines = {name: self.machines[name] for name in machines.values() if name in self.machines}
        self.sound = {name: speed for name, speed in self.sound.items() if name in self.machines}
        if is_alone or self.usual.readings < FIRST_READINGS:
            self.usual.add(*_medians(readings.values()))

    def describe(self, bytes_a_worker: float, bytes_per_s: float) -> None:
        """Takes a worker's state at fixed size, and how fast the worker goes through it."""
        part = min(bytes_a_worker / UNCACHED_BYTES, 1.0) ** 2 * min(bytes_per_s / STREAMING_BYTES_PER_S, 1.0)
        before, self.memory_part = self.memory_part, max(MOST_MEMORY_PART * part, LEAST_MEMORY_PART)
        if self.memory_part > 2 * before:  # the job has begun to stream, and slows the bus itself
            self.usual = Speed()

    def compare(self, surprises: NDArray[np.float64], hosts: NDArray[np.int64], names: Sequence[str]) -> bool:
        """Takes each block's time over its weight, and its machine as an index. True if other machines are now blamed.

        `names` is empty if the job has no neighbours.

        A job that streams feels neighbours in caches that the small probe never uses. So if most of one machine's
        blocks slow down at once, and the other machines' do not, that machine is blamed until they speed up again.
        """
        before, self.crowding = self.crowding, {}
        if self.memory_part >= STREAMS and len(names) > 1:
            logs = {name: np.sort(np.log(surprises[hosts == host])) for host, name in enumerate(names)}
            usual = median_low(own[len(own) // 2] for own in logs.values())
            for name, own in logs.items():
                has_jumped = len(own) >= LEAST_BLOCKS and own[len(own) // 4] - usual >= FAULTY
                crowding = before.get(name, 0.0) + float(own[len(own) // 2] - usual)
                if has_jumped or (name in before and crowding > FAULTY / 4):
                    self.crowding[name] = crowding
        return self.crowding.keys() != before.keys()

    def core_s(self) -> dict[str, float]:
        """The probe's time to compute on each machine for which that is known."""
        return {name: math.exp(one.core) for name, one in self.machines.items() if one.readings >= SETTLED_READINGS}

    def slow_machines(self) -> list[str]:
        """Those that have been probed often enough to be called slow."""
        return [name for name in self._faults() if self.machines[name].readings >= FIRST_READINGS]

    def slowness(self, names: Sequence[str]) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Takes each worker's machine. Returns each one's slowness, and the part of that which is the machine's luck.

        The mean of the luck is 1. A machine that has not been timed is taken to be a usual one.
        """
        if not (timed := [name for name in names if name in self.machines]):
            return np.ones(len(names)), np.ones(len(names))
        felt = {name: self._felt(speed) for name, speed in self.machines.items()}
        faults = self._faults()
        sound = {name: felt[name] - faults.get(name, 0.0) - self._bus_loss(one) for name, one in self.machines.items()}
        felt = {name: log + self.crowding.get(name, 0.0) for name, log in felt.items()}
        mean = math.log(fmean(math.exp(sound[name]) for name in timed))
        slowness, luck = np.exp([[logs.get(name, mean) - mean for name in names] for logs in (felt, sound)])
        return slowness, luck

    def _faults(self) -> dict[str, float]:
        """The logarithm of each slow machine's slowness."""
        middle, faults = median_low([speed.core for speed in self.machines.values()] or [0.0]), {}
        for name, speed in self.machines.items():
            jump = speed.core - self.sound.get(name, speed).core
            if (excess := jump if jump >= FAULTY else speed.core - middle) >= FAULTY:
                faults[name] = excess
        return faults

    def _bus_loss(self, speed: Speed) -> float:
        """A slower processor takes longer for both of the probe's parts, and a busier bus only for one."""
        rise = speed.memory - speed.core - (self.usual.memory - self.usual.core)
        return self.memory_part * max(rise, 0.0) if self.usual.readings >= SETTLED_READINGS else 0.0

    def _felt(self, speed: Speed) -> float:
        return speed.core + self.memory_part * (speed.memory - speed.core)


def _medians(readings: Iterable[tuple[float, float]]) -> tuple[float, float]:
    core, memory = map(median, zip(*readings, strict=True))
    return core, memory
