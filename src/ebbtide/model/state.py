"""What a performance model has learned. It is saved with each checkpoint, and handed to a new coordinator.

Fields are stored by name, so one that has been renamed gives its stored name.
"""

from dataclasses import dataclass
from typing import Self

import msgspec
import numpy as np
from msgspec import Struct, field

from ebbtide.model.baseline import Baseline
from ebbtide.model.core_losses import CoreLosses
from ebbtide.model.speeds import Speeds
from ebbtide.model.weights import Weights

VERSION = 1
SURPRISE_SIGMAS = 3.0
OUTLIER_PAUSE = 10.0  # times the expected pause
GUESSED_PAUSE_S = 0.02
GUESSED_BYTES_PER_S = 1e9  # for each worker; both guesses give way to the first measurement


@dataclass
class Average:
    """A moving average that starts as a plain mean, with the mean distance of the samples from it."""

    memory: int
    mean: float = 0.0
    spread: float = 0.0
    count: int = 0
    streak: int = 0  # surprising samples in a row; negative if they were below the mean

    def add(self, sample: float) -> None:
        self.count += 1
        gain = 1 / (self.count if self.count < self.memory else self.memory)
        if self.count > 1:
            self.spread += (abs(sample - self.mean) - self.spread) * gain
        self.mean += (sample - self.mean) * gain

    def follow(self, sample: float) -> None:
        """Like `add`, but starts afresh once the samples have plainly moved."""
        side = (1 if sample > self.mean else -1) if self.surprised_by(sample) else 0
        self.streak = self.streak + side if self.streak * side > 0 else side
        if abs(self.streak) >= 2:
            self.mean, self.streak = sample, 0
            self.loosen()
        else:
            self.add(sample)

    def loosen(self) -> None:
        """Lets the next few samples outweigh all before."""
        self.count = min(self.count, 3)

    def surprised_by(self, sample: float) -> bool:
        return self.count > 1 and abs(sample - self.mean) > SURPRISE_SIGMAS * 1.25 * self.spread + 0.02 * self.mean


@dataclass
class Pauses:
    """How long changes of map have paused this job."""

    seconds: float = 0.0  # moving averages, over changes
    blocks: float = 0.0
    count: int = 0
    last_s: float = 0.0

    def add(self, pause_s: float, blocks: int) -> None:
        """One pause far beyond the usual is put down to a fault, such as a partition. Two in a row are believed.

        Only another move can correct the estimate, so an outlier would otherwise keep the job from moving for long.
        """
        most_s = max(OUTLIER_PAUSE * self.expected_s(blocks, 0.0, 1), self.last_s) if self.count else pause_s
        self.last_s, pause_s = pause_s, min(pause_s, most_s)
        self.count += 1
        gain = 1 / min(self.count, 5)
        self.seconds += (max(pause_s, 0.0) - self.seconds) * gain
        self.blocks += (blocks - self.blocks) * gain

    def expected_s(self, blocks: float, block_bytes: float, workers: int) -> float:
        if not self.count:
            return GUESSED_PAUSE_S + blocks * block_bytes / workers / GUESSED_BYTES_PER_S
        return self.seconds * (0.5 + 0.5 * min(blocks / max(self.blocks, 1.0), 4.0))


class SizeEffect(Struct):
    """A correction that earlier releases stored beside the baseline. It took a block's cost as a power of the size."""

    exponents: tuple[float, float] = (0.0, 0.0)  # below and above the fixed size
    counted_s: dict[int, float] = {}  # the baseline's parallel time, by the size that ran it

    def added_s(self, fixed: int) -> float:
        below, above = self.exponents
        sizes = self.counted_s.items()
        return sum(seconds * ((size / fixed) ** (below if size < fixed else -above) - 1) for size, seconds in sizes)


class ModelState(Struct):
    """The part of a performance model that outlives its coordinator."""

    weights: Weights
    baseline: Baseline = field(default_factory=Baseline, name="shadow")
    speeds: Speeds = field(default_factory=Speeds, name="probes")
    size_effect: SizeEffect | None = None
    core_losses: CoreLosses = field(default_factory=CoreLosses)
    pauses: Pauses = field(default_factory=Pauses)
    wall_s: float = 0.0
    lost_s: float = 0.0  # the part of `wall_s` that an ideal MPI would not have spent on the same workers
    setup_s: float = 0.0  # the part of the baseline that lies outside the iterations
    start_s: float = 0.0  # what starting the job's workers took, beyond its own loading and setup
    busy_s: float = 0.0  # this and the next three are the totals that `Load` describes
    used_s: float = 0.0
    core_wait_s: float = 0.0
    samples: int = 0
    recent: list[tuple[float, float]] = field(default_factory=list)  # the last two samples' work and serial time
    iteration_s: Average = field(default_factory=lambda: Average(4))
    serial_s: Average = field(default_factory=lambda: Average(24))
    overhead_s: Average = field(default_factory=lambda: Average(16))
    messages_s: Average = field(default_factory=lambda: Average(16))  # beyond an iteration's computing, at fixed size
    fixed_share: Average = field(default_factory=lambda: Average(32))  # the share of the busiest fixed-size worker
    miss: Average = field(default_factory=lambda: Average(96))  # the measured share over the predicted one
    stalled: set[int] = field(default_factory=set)  # blocks that have once taken far too long
    waits_s: tuple[float, float, float] = (0.0, 0.0, 0.0)  # only carried, for the next coordinator's watchdog
    version: int = VERSION

    @classmethod
    def new(cls, blocks: int) -> Self:
        return cls(Weights(np.ones(blocks), np.zeros(blocks)))

    @classmethod
    def decode(cls, saved: bytes, blocks: int, fixed_size: int) -> Self:
        state = msgspec.msgpack.decode(saved, type=cls, dec_hook=lambda _, raw: np.frombuffer(raw, "<f8").copy())
        if state.version != VERSION or len(state.weights.mean) != blocks:
            raise ValueError(f"the saved performance model is not of version {VERSION} with {blocks} blocks")
        if state.size_effect:
            state.baseline.parallel_s += state.size_effect.added_s(fixed_size)
            state.size_effect = None
        return state

    @property
    def work_s(self) -> float:
        """An iteration's parallel work, over the last two samples."""
        last = self.recent[-2:]
        return (last[0][0] + last[-1][0]) / 2 if last else 0.0

    def add_setup(self, seconds: float) -> None:
        self.setup_s += seconds
        self.baseline.add_setup(seconds)

    def record_start(self, seconds: float) -> None:
        self.start_s = seconds

    def add_usage(self, wall_s: float, used_s: float, core_wait_s: float) -> None:
        self.wall_s += wall_s
        self.used_s += used_s
        self.core_wait_s += core_wait_s

    def add_computing(self, busy_s: float, lost_s: float) -> None:
        self.busy_s += busy_s
        self.lost_s += lost_s

    def add_sample(self, work_s: float, serial_s: float) -> None:
        self.recent = [*self.recent[-1:], (work_s, serial_s)]
        self.samples += 1

    def record_stall(self, block: int) -> bool:
        """Notes that a block took far too long. True if that is its first time."""
        is_first = block not in self.stalled
        self.stalled.add(block)
        return is_first

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self, enc_hook=lambda array: array.astype("<f8").tobytes())
