"""Reduces one iteration's block timings to the times that it took, and that a fixed-size run would have taken."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ebbtide.model.layout import PartitionMap
from ebbtide.model.speeds import middle_blocks, on_one_core_each
from ebbtide.model.state import ModelState
from ebbtide.partition.assignment import first_blocks

TINY_S = 1e-9  # keeps ratios of times finite
WORTH_LEAVING = 1.5  # the slowness at which a job asks to leave a machine
DOMINANT = 1.5  # times a fixed-size worker's fair part of the phase
MINOR = 0.2  # of the most work that any phase has besides its largest block's


class Phases:
    """Sorts phases into parallel and serial ones. In a serial phase one block does nearly all of the work."""

    def __init__(self) -> None:
        self.count = 0
        self.serial_block: int | None = None  # the block that spends longest in the serial phases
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
        self.serial_block = int(self.split[1].dot(timings).argmax()) if any(serial) else None


class Sample(NamedTuple):
    """One iteration, or several short ones, with its phases added up by kind."""

    times: NDArray[np.float32]  # each block's parallel time, as on a healthy machine
    wall_s: float
    busiest_s: float  # the slowest workers of the parallel phases, as they really ran
    busiest_serial_s: float  # the same of the serial phases
    work_s: float  # the sum of `times`
    fixed_s: float  # the slowest workers of the parallel phases, at fixed size on healthy machines
    serial_s: float  # the same of the serial phases
    uncorrected_s: float  # `fixed_s` and `serial_s`, at the speeds at which the blocks really ran
    iterations: int = 1

    def joined(self, other: "Sample") -> "Sample":
        return Sample._make(ours + theirs for ours, theirs in zip(self, other, strict=True))  # type: ignore[operator]

    def mean(self) -> "Sample":
        if self.iterations == 1:
            return self
        return Sample._make([*(total / self.iterations for total in self[:-1]), 1])


class FixedSizeTimer:
    """Regroups the blocks' timings as the fixed-size run's workers would hold them, and corrects for slow machines."""

    def __init__(self, state: ModelState, fixed_size: int) -> None:
        self.phases = Phases()
        # The ranks' clock gives the fixed-size time: each would have its own core, or they have the fixed-size map.
        self.has_clock = False
        self.machine_cores = 1
        self.machines_worth_leaving: list[str] = []
        self._state = state
        # Two rows of factors that take the machines' speeds out of each block's time: wholly, and as far as a
        # fixed-size run would not feel them. None if all machines are alike.
        self._factors: NDArray[np.float32] | None = None
        self.set_fixed_size(fixed_size)

    def set_fixed_size(self, workers: int) -> None:
        blocks = len(self._state.weights.mean)
        self.fixed_size = min(workers, blocks)
        self._first_blocks = first_blocks(blocks, self.fixed_size)
        self.update_weights()

    def update_weights(self) -> None:
        weights = self._state.weights
        self._middle_blocks = middle_blocks(weights.denoised() if weights.seen else weights.mean, self._first_blocks)

    def update_map(self, layout: PartitionMap) -> None:
        self.has_clock = self.fixed_size == len(layout.owners) or self.is_fixed_size_map(layout.owners)
        self.update_speeds(layout, self.machine_cores)

    def update_speeds(self, layout: PartitionMap, machine_cores: int) -> None:
        """A fixed-size run waits for the slowest of its machines, which is a typical one if it needs only one.

        The slowest of n machines is slower than a typical one by about log(n) times their spread. So the job's machines
        keep that part of their differences which makes the slowest of them stand for the fixed-size run's slowest.
        """
        state, names, self.machine_cores = self._state, layout.names, machine_cores
        speeds = 1 / state.slowness(names)
        too_slow = np.flatnonzero(speeds * state.speeds.slowdown <= 1 / WORTH_LEAVING)
        self.machines_worth_leaving = [
            name for at in too_slow if (name := names[at]) in state.slow_machines.slowness or state.speeds.knows(name)
        ]
        needed = math.ceil(self.fixed_size / machine_cores)
        kept = math.log(needed) / math.log(len(names)) if needed < len(names) else 1.0
        factors, felt = speeds[layout.hosts], (state.speeds.relative(names) ** kept)[layout.hosts[self._middle_blocks]]
        self._factors = np.array([factors, factors * felt], np.float32) if abs(speeds - 1).max() > 1e-6 else None

    def is_fixed_size_map(self, owners: NDArray[np.int32]) -> bool:
        return np.array_equal(np.flatnonzero(np.diff(owners)) + 1, self._first_blocks[1:])

    def measure(self, layout: PartitionMap, wall_s: float, timings: NDArray[np.float32]) -> Sample:
        """`timings` are seconds by [phase, block]."""
        state, split = self._state, self.phases.split
        busiest_s, busiest_serial_s = split.dot(layout.busiest(timings)).tolist()
        at_fixed_size = as_timed = timings
        if self._factors is not None:
            timings, at_fixed_size = timings * self._factors[0], timings * self._factors[1]
        times = self.phases.parallel.dot(timings)
        if state.speeds.machines and state.weights.seen and not self.has_clock:
            stand_ins = layout.ranks[self._middle_blocks]
            at_fixed_size = at_fixed_size * on_one_core_each(times, state.weights.mean, layout.ranks, stand_ins)
        fixed_s, serial_s = split.dot(self._slowest(at_fixed_size)).tolist()
        uncorrected_s = fixed_s + serial_s if at_fixed_size is as_timed else float(self._slowest(as_timed).sum())
        work_s = float(np.add.reduce(times)) + TINY_S
        return Sample(times, wall_s, busiest_s, busiest_serial_s, work_s, fixed_s, serial_s, uncorrected_s)

    def _slowest(self, timings: NDArray[np.float32]) -> NDArray[np.float32]:
        """The time of each phase's slowest fixed-size worker."""
        slowest: NDArray[np.float32] = np.maximum.reduce(np.add.reduceat(timings, self._first_blocks, axis=1), axis=1)
        return slowest

    def core_losses_s(self, seen: Sample, compute_s: float, floats: bool) -> float:
        """What the fixed-size run would lose to its cores, beyond `compute_s`. Only a collective waits for the slowest.

        The host may steal more from a full machine, so a run that would leave cores idle gets only its part.
        """
        losses, waits_s = self._state.core_losses, 0.0
        if floats and self.phases.count > 1:
            loads = np.add.reduceat(seen.times, self._first_blocks).astype(np.float64) + TINY_S
            believed = compute_s / (seen.fixed_s + seen.serial_s + TINY_S)  # less than all, after a stall
            waits_s = losses.slowest_core_s(loads, len(seen.times)) * believed
        return waits_s + compute_s * losses.stolen_part * min(self.fixed_size / self.machine_cores, 1.0)

    def uncorrected_work_s(self, seen: Sample, timings: NDArray[np.float32]) -> float:
        """The parallel work of the iteration just measured, as long as it really took on its machines."""
        return seen.work_s if self._factors is None else float((self.phases.parallel @ timings).sum())
