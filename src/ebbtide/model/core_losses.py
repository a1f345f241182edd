"""What a run under `mpiexec` loses to its cores, and a rank's processor time does not show.

A virtual machine's cores run fast or slow for seconds at a time, and its host takes them away for moments. `mpiexec`
waits for the slowest core. Ranks that float visit all cores, so their times average that wait away. Both losses are
measured by the probe alone, so no change in the job's work can pass for one.
See journal/baseline-on-rented-machines.md.
"""

import math
from collections.abc import Collection, Sequence
from dataclasses import dataclass, field
from statistics import median_low

import numpy as np
from numpy.typing import NDArray

from ebbtide.model.scaling import expected_slowest

# One run of the probe: its CPU, its seconds in cache, and the seconds stolen from it for each one that it ran.
CoreSample = tuple[int, float, float]

MEMORY = 4000  # samples; about two minutes of a job of eight workers
LEAST_SAMPLES = 200
FARTHEST = math.log(1.8)  # between two samples; beyond that, one was interrupted
CHANCE_SIGMAS = 1.5
FELT = 0.9  # of the probe's change with its core, by a solver
MOST_SPREAD, MOST_STOLEN = 0.2, 0.25
DOUBT = 0.25  # of both losses


@dataclass
class Mean:
    """A moving average of samples that come in batches."""

    value: float = 0.0
    samples: float = 0.0

    def add(self, value: float, samples: int) -> None:
        self.samples = min(self.samples + samples, max(MEMORY, samples))
        self.value += (value - self.value) * samples / self.samples


@dataclass
class CoreLosses:
    """How unevenly the cores of a job's machines run, and how much of their time is stolen."""

    # Half the squared difference between the logarithms of two samples, from one round and one machine.
    same_core: Mean = field(default_factory=Mean)
    other_core: Mean = field(default_factory=Mean)
    stolen_from: dict[str, Mean] = field(default_factory=dict)  # each of the job's machines

    def add(self, machine: str, by_worker: Sequence[Sequence[CoreSample]], floats: bool) -> None:
        """Takes one round's samples from one machine.

        Each process has its own luck with the probe's memory, so pairs are of two workers. Beside pinned ranks, a core
        may differ only by being idle, so that is no measure of its speed.
        """
        workers = np.repeat(np.arange(len(by_worker)), [len(samples) for samples in by_worker])
        cpus, seconds, stolen = np.array([sample for samples in by_worker for sample in samples]).T
        self.stolen_from.setdefault(machine, Mean()).add(float(stolen.mean()), len(stolen))
        logs = np.log(seconds)
        squares = np.minimum(np.abs(logs[:, None] - logs), FARTHEST) ** 2 / 2
        pairs, is_same = workers[:, None] != workers, cpus[:, None] == cpus
        same, other = pairs & is_same, pairs & ~is_same
        if floats and same.any() and other.any():
            samples = min(int(same.any(axis=1).sum()), int(other.any(axis=1).sum()))
            self.same_core.add(float(squares[same].mean()), samples)
            self.other_core.add(float(squares[other].mean()), samples)

    def keep(self, machines: Collection[str]) -> None:
        self.stolen_from = {name: stolen for name, stolen in self.stolen_from.items() if name in machines}

    @property
    def spread(self) -> float:
        """The relative standard deviation of a machine's cores over a round, as far as chance cannot explain it."""
        same, other = self.same_core, self.other_core
        if same.samples < LEAST_SAMPLES:
            return 0.0
        chance = CHANCE_SIGMAS * same.value * math.sqrt(4 / same.samples)
        return min(FELT * math.sqrt(max(other.value - same.value - chance, 0.0)), MOST_SPREAD)

    @property
    def stolen_part(self) -> float:
        """On a typical machine, so that one whose host is overloaded earns nothing."""
        parts = [stolen.value * (stolen.samples >= LEAST_SAMPLES) for stolen in self.stolen_from.values()]
        return min(median_low(parts or [0.0]), MOST_STOLEN)

    def slowest_core_s(self, loads: NDArray[np.float64], blocks: int) -> float:
        """How much longer the slowest of these fixed-size workers would take, if each kept to one core.

        Each of a worker's floating blocks has met one core at least, so a part of the spread may be in `loads` already.
        """
        missing = self.spread * math.sqrt(1 - len(loads) / blocks)
        return max(expected_slowest(loads, loads * loads, missing) - float(loads.max()), 0.0) if missing else 0.0
