"""What a gauge has learned. It is saved with each checkpoint, and handed to a coordinator's successor."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from ebbtide.policy.balance import Pauses
from ebbtide.policy.crowding import Crowding
from ebbtide.policy.machines import Machines
from ebbtide.policy.shadow import Shadow
from ebbtide.policy.speeds import Speeds
from ebbtide.policy.weights import Weights

VERSION = 1
SURPRISE_SIGMAS = 3.0


@dataclass
class Average:
    """A moving average that starts as a plain mean, with the mean distance of the samples from it."""

    memory: int
    mean: float = 0.0
    spread: float = 0.0
    count: int = 0
    streak: int = 0  # of surprises on one side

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
class Books:
    """All that outlives a coordinator."""

    weights: Weights
    shadow: Shadow = field(default_factory=Shadow)
    crowding: Crowding = field(default_factory=Crowding)
    machines: Machines = field(default_factory=Machines)
    speeds: Speeds = field(default_factory=Speeds)
    pauses: Pauses = field(default_factory=Pauses)
    wall_s: float = 0.0
    lost_s: float = 0.0  # the part of `wall_s` that an ideal MPI would not have spent on the same workers
    setup_s: float = 0.0  # the part of the baseline that lies outside the iterations
    last_compute_s: float = 0.0  # the newest iteration's computing, at fixed size
    busy_s: float = 0.0
    used_s: float = 0.0
    core_wait_s: float = 0.0
    samples: int = 0
    recent: list[tuple[float, float]] = field(default_factory=list)  # the last few iterations' work and serial time
    iteration_s: Average = field(default_factory=lambda: Average(4))
    serial_s: Average = field(default_factory=lambda: Average(24))
    overhead_s: Average = field(default_factory=lambda: Average(16))
    fixed_share: Average = field(default_factory=lambda: Average(32))
    fixed_jitter: Average = field(default_factory=lambda: Average(200))
    miss: Average = field(default_factory=lambda: Average(96))
    stalled: set[int] = field(default_factory=set)  # blocks that have once taken far too long
    version: int = VERSION

    @classmethod
    def new(cls, blocks: int) -> Self:
        return cls(Weights(np.ones(blocks), np.zeros(blocks)))

    @classmethod
    def decode(cls, saved: bytes, blocks: int) -> Self:
        books = msgspec.msgpack.decode(saved, type=cls, dec_hook=lambda _, raw: np.frombuffer(raw, "<f8").copy())
        if books.version != VERSION or len(books.weights.mean) != blocks:
            raise ValueError(f"the saved gauge is not of version {VERSION} with {blocks} blocks")
        return books

    def slowness(self, names: Sequence[str]) -> NDArray[np.float64]:
        """Of these machines: what the probe shows, unless the blocks' timings have shown worse."""
        probed, timed = self.speeds.relative(names) * self.speeds.slowdown, self.machines.factors(names)
        return np.where(timed > 1, np.maximum(timed, probed), probed)

    def encode(self) -> bytes:
        return msgspec.msgpack.encode(self, enc_hook=lambda array: array.astype("<f8").tobytes())
