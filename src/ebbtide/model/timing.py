"""Reduces one iteration's block timings to the times that it took, and that a fixed-size run would have taken."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.model.layout import Groups, PartitionMap
from ebbtide.model.state import ModelState
from ebbtide.partition.assignment import first_blocks, shared_clocks

TINY_S = 1e-9  # keeps ratios of times finite
SPARE = 2  # a job with this many blocks to a core can make up for a slow machine, which `mpiexec` would wait for
STRETCH_UNITS = 3.0  # a program's rounds are joined until they have this many seconds of its fixed-size run
DOMINANT = 1.5  # times a fixed-size worker's fair part of the phase
MINOR = 0.2  # of the most work that any phase has besides its largest block's


class Phases:
    """Sorts phases into parallel and serial ones. In a serial phase one block does nearly all of the work."""

    def __init__(self) -> None:
        self.count = 0
        self.split: NDArray[np.float32] = np.zeros((2, 0), dtype=np.float32)  # masks: parallel phases, then serial
        self.parallel: NDArray[np.float32] = self.split[0]

    def classify(self, timings: NDArray[np.float32], workers: int) -> None:
        totals, largest = np.add.reduce(timings, axis=1).tolist(), np.maximum.reduce(timings, axis=1).tolist()
        most = max(total - block for total, block in zip(totals, largest, strict=True))
        serial = [
            block * max(workers, 2) >= DOMINANT * total and total - block < MINOR * most
            for total, block in zip(totals, largest, strict=True)
        ]
        self.count = len(serial)
        self.split = np.array([[not alone for alone in serial], serial], dtype=np.float32)
        self.parallel = self.split[0]


class Sample(NamedTuple):
    """One iteration, or several short ones, with its phases added up by kind."""

    times: NDArray[np.float32]  # each block's parallel time, as on a healthy machine
    wall_s: float
    busiest_s: float  # the slowest workers of the parallel phases, as they really ran
    busiest_serial_s: float  # the same of the serial phases
    work_s: float  # the sum of `times`
    fixed_s: float  # the slowest workers of the parallel phases, at fixed size on healthy machines
    serial_s: float  # the same of the serial phases
    clocked_s: float  # the slowest of the ranks' clocks in all phases, as the blocks really ran
    overlap_s: float  # of the clock's waits, what may have been for work that `fixed_s` and `serial_s` have as well
    computed_s: float  # all blocks in all phases, as they really ran
    corrected_s: float  # the same, at the speeds that count in the baseline
    iterations: int = 1

    def beyond_computing_s(self, clock_s: float) -> float:
        """What the fixed-size run would add to its slowest workers' computing, given how far the ranks' clock has run.

        The clock and `clocked_s` describe the same cores at the same speeds, so they differ by messages, waits, sleeps
        and files. The clock is the shorter where ranks ran ahead, since not every slowest one was then waited for.
        """
        if (waits_s := clock_s - self.clocked_s) < 0:
            return (self.fixed_s + self.serial_s) * waits_s / self.clocked_s
        waits_s = max(waits_s - self.overlap_s, 0.0)
        # As much of the wait as can have been for other ranks' computing follows the speed of the machines.
        computing_s = min(waits_s, self.computed_s - self.clocked_s)
        return waits_s + computing_s * (self.corrected_s / (self.computed_s + TINY_S) - 1)

    def joined(self, other: "Sample") -> "Sample":
        return Sample._make(ours + theirs for ours, theirs in zip(self, other, strict=True))  # type: ignore[operator]

    def mean(self) -> "Sample":
        if self.iterations == 1:
            return self
        return Sample._make([*(total / self.iterations for total in self[:-1]), 1])


class Stretch(NamedTuple):
    """The sums of some of a program's rounds."""

    timings: NDArray[np.float32]
    clock_s: float = 0.0
    units: float = 0.0
    counted_s: float = 0.0  # in the baseline


class FixedSizeTimer:
    """Regroups the blocks' timings as the fixed-size run's workers would hold them, at its machines' speeds."""

    def __init__(self, state: ModelState, fixed_size: int) -> None:
        self.phases = Phases()
        self.machine_cores = 0  # 0 until a worker has said, and if the blocks sleep instead of computing
        self.correction = 0.0  # by what part of itself the mean worker's time is corrected for its machine's speed
        self._state = state
        # Two rows of factors that take the machines' speeds out of each block's time: wholly, and as far as a
        # fixed-size run would not feel them. None if all machines are alike.
        self._factors: NDArray[np.float32] | None = None
        self._clocks: Groups | None = None
        self._stretch: Stretch | None = None
        self._unclocked = 0.0  # the part of a fixed-size core's blocks that even the fullest clock lacks
        self.set_fixed_size(fixed_size)

    def set_fixed_size(self, workers: int) -> None:
        blocks = len(self._state.weights.mean)
        self.fixed_size = min(workers, blocks)
        self._first_blocks = first_blocks(blocks, self.fixed_size)

    def update_map(self, layout: PartitionMap) -> None:
        clocks = shared_clocks(layout.hosts, self.fixed_size)
        self._clocks, self._stretch = Groups(clocks), None
        self._unclocked = max(1 - int(np.bincount(clocks).max()) * self.fixed_size / len(clocks), 0.0)
        self.update_speeds(layout)

    def update_speeds(self, layout: PartitionMap) -> None:
        """A fixed-size run waits for the slowest of its machines, which is a typical one if it needs only one.

        The slowest of n machines is slower than a typical one by about log(n) times their spread. So the job's machines
        keep that part of their differences which makes the slowest of them stand for the fixed-size run's slowest.
        """
        slowness, luck = self._state.speeds.slowness([layout.machines[task] for task in layout.tasks])
        has_spare = len(layout.owners) >= SPARE * self.fixed_size
        needed = 1 if has_spare or not self.machine_cores else math.ceil(self.fixed_size / self.machine_cores)
        kept = math.log(needed) / math.log(len(layout.names)) if needed < len(layout.names) else 1.0
        factors = np.array([1 / slowness, luck**kept / slowness], np.float32)
        self.correction = float(abs(factors[1] - 1).mean())
        self._factors = factors[:, layout.ranks] if abs(slowness - 1).max() > 1e-6 else None

    def follows_clock(self, layout: PartitionMap) -> bool:
        """Whether the workers could not beat the ranks' clock: each rank would have a core, or they have its map."""
        return self.fixed_size == len(layout.owners) or self.is_fixed_size_map(layout.owners)

    def is_fixed_size_map(self, owners: NDArray[np.int32]) -> bool:
        return np.array_equal(np.flatnonzero(np.diff(owners)) + 1, self._first_blocks[1:])

    def measure(self, layout: PartitionMap, wall_s: float, timings: NDArray[np.float32]) -> Sample:
        """`timings` are seconds by [phase, block]."""
        assert self._clocks
        split = self.phases.split
        busiest_s, busiest_serial_s = split.dot(layout.workers.busiest(timings)).tolist()
        sound, at_fixed_size = (timings, timings) if self._factors is None else timings * self._factors[:, None]
        times = self.phases.parallel.dot(sound)
        fixed_s, serial_s = split.dot(self._slowest(at_fixed_size)).tolist()
        clocked_s = float(self._clocks.busiest(timings).sum())
        totals_s = clocked_s, self._overlap_s(timings, clocked_s), float(timings.sum()), float(at_fixed_size.sum())
        work_s = float(np.add.reduce(times)) + TINY_S
        return Sample(times, wall_s, busiest_s, busiest_serial_s, work_s, fixed_s, serial_s, *totals_s)

    def program_s(self, layout: PartitionMap, timings: NDArray[np.float32], clock_s: float, units: float) -> float:
        """The fixed-size time of each of the units of a program's round.

        A round ends anywhere in the program's steps, with some ranks ahead of others. So it joins those before it.
        """
        before = self._stretch
        if before is None or before.units >= STRETCH_UNITS or before.timings.shape != timings.shape:
            before = Stretch(np.zeros_like(timings))
        timings, clock_s = before.timings + timings * np.float32(units), before.clock_s + clock_s * units
        seen = self.measure(layout, 0.0, timings)
        total_s = max(seen.fixed_s + seen.serial_s + seen.beyond_computing_s(clock_s), before.counted_s)
        self._stretch = Stretch(timings, clock_s, before.units + units, total_s)
        return (total_s - before.counted_s) / units

    def _overlap_s(self, timings: NDArray[np.float32], clocked_s: float) -> float:
        """Where a clock has fewer blocks than a core would, it lacks some of their turns, and has others as waits.

        It lacks at most what a typical core has beyond the fullest clock. All else by which the slowest core exceeds
        the slowest clock, such as a serial phase of one of its ranks, may be on the clock already.
        """
        cores = np.add.reduceat(timings, self._first_blocks, axis=1)
        lacking_s = self._unclocked and self._unclocked * float(np.sort(cores)[:, (self.fixed_size - 1) // 2].sum())
        return max(float(cores.max(axis=1).sum()) - clocked_s - lacking_s, 0.0)

    def _slowest(self, timings: NDArray[np.float32]) -> NDArray[np.float32]:
        """The time of each phase's slowest fixed-size worker."""
        slowest: NDArray[np.float32] = np.maximum.reduce(np.add.reduceat(timings, self._first_blocks, axis=1), axis=1)
        return slowest

    def core_losses_s(self, seen: Sample, compute_s: float, hides_slowest: bool) -> float:
        """What the fixed-size run would lose to its cores, beyond `compute_s`.

        The host may steal more from a full machine, so a run that would leave cores idle gets only its part.
        """
        losses, waits_s = self._state.core_losses, 0.0
        if hides_slowest:
            loads = np.add.reduceat(seen.times, self._first_blocks).astype(np.float64) + TINY_S
            believed = compute_s / (seen.fixed_s + seen.serial_s + TINY_S)  # less than all, after a stall
            waits_s = losses.slowest_core_s(loads, len(seen.times)) * believed
        return waits_s + compute_s * losses.stolen_part * min(self.fixed_size / (self.machine_cores or 1), 1.0)
