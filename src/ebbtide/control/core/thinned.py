"""A time series of bounded size that always covers its whole span."""

from typing import Generic, Protocol, TypeVar

from msgspec import Struct

SAMPLES = 256  # beyond this many, every other one is dropped


class Timed(Protocol):
    @property
    def at(self) -> float: ...


T = TypeVar("T", bound=Timed)


class Thinned(Struct, Generic[T]):
    samples: list[T] = []
    stride_s: float = 1.0  # policy seconds between samples

    def due(self, now: float, speed: float) -> bool:
        # Chances come about once a stride at first, and one that is a little early must not be passed over.
        return not self.samples or (now - self.samples[-1].at) * speed >= self.stride_s - 0.2

    def add(self, sample: T) -> None:
        self.samples.append(sample)
        if len(self.samples) > SAMPLES:
            self.samples = self.samples[::2]
            self.stride_s *= 2
