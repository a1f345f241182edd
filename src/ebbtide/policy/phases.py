"""Sorts an iteration's phases into those that more workers shorten and those that they do not."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

DOMINANT = 1.5  # times a fixed-size worker's fair part of the phase
MINOR = 0.2  # of the most work that any phase has besides its largest block's


class Phases:
    """A phase is serial if one block dominates it and the others do next to nothing in it."""

    def __init__(self) -> None:
        self.count = 0
        self.serial_block: int | None = None  # the block that spends longest in the serial phases
        self.split: NDArray[np.float32] = np.zeros((2, 0), dtype=np.float32)  # a row of ones for each kind
        self.parallel: NDArray[np.float32] = self.split[0]

    def sort_out(self, timings: NDArray[np.float32], workers: int) -> None:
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

    times: NDArray[np.float32]  # each block's parallel time, as on a sound machine
    wall_s: float
    busiest_s: float  # the slowest workers of the parallel phases, as they really ran
    alone_s: float  # the same of the serial phases
    work_s: float  # the sum of `times`
    fixed_s: float  # the slowest workers of the parallel phases, at fixed size on sound machines
    serial_s: float  # the same of the serial phases
    iterations: int = 1

    def joined(self, other: "Sample") -> "Sample":
        return Sample._make(ours + theirs for ours, theirs in zip(self, other, strict=True))  # type: ignore[operator]

    def mean(self) -> "Sample":
        if self.iterations == 1:
            return self
        return Sample._make([*(total / self.iterations for total in self[:-1]), 1])
