"""A time series of bounded size that always covers its whole span."""

from itertools import pairwise
from typing import Generic, Protocol, TypeVar

from msgspec import Struct

SAMPLES = 256  # the most that a series keeps
_GAP = 3  # a wait for the next sample of this many times the mean is a gap; under a third of the waits can be gaps


class Timed(Protocol):
    """A sample with a time."""

    @property
    def at(self) -> float: ...


T = TypeVar("T", bound=Timed)


class TimeSeries(Struct, Generic[T]):
    """Evenly spaced samples. When there are too many, every second one is dropped and the spacing doubles.

    A sample that begins a gap is kept, since a plot shows it throughout the gap.
    """

    samples: list[T] = []
    stride_s: float = 1.0  # policy seconds between samples

    def due(self, now: float, speed: float) -> bool:
        # At first, reports come about once a stride, so one that is slightly early must still be sampled.
        return not self.samples or (now - self.samples[-1].at) * speed >= self.stride_s - 0.2

    def add(self, sample: T) -> None:
        self.samples.append(sample)
        if len(self.samples) > SAMPLES:
            gap_s = _GAP * sum(abs(b.at - a.at) for a, b in pairwise(self.samples)) / SAMPLES
            steps = enumerate(pairwise(self.samples))
            self.samples = [*(a for index, (a, b) in steps if index % 2 == 0 or b.at - a.at > gap_s), sample]
            self.stride_s *= 2
