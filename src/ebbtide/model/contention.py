"""Learns how the job's size itself changes the cost of a block.

With fewer workers each holds more than its cache does; with more, they share a machine's memory bus. Either would
look like slack. So a block's cost is taken to go as a power of the size, with one exponent below the fixed size and
one above, and the exponents are fitted to the jumps in total work across all resizes so far. Anchoring them at the
fixed size matters: a chain of one measured ratio for each resize would drift without bound.
"""

import math
import statistics
from dataclasses import dataclass, field

import numpy as np

SPAN = 4  # iterations on each side of a resize
CACHE_BYTES = 2 << 20  # a worker whose state is far smaller than this cannot feel the cache or the bus
USUAL_EXPONENT = 0.06  # expected of a large state before there is evidence: 7% at a third of the size
BUS_EXPONENT = 0.3  # the same above the fixed size, of a memory-bound job: on a full bus, more workers gain nothing
STREAMING_BYTES_PER_S = 2e8  # a worker that goes through a large state faster than this is memory-bound
PROOF_SIGMAS = 4.5  # evidence this strong overrules that expectation
ONE_RESIZE_SIGMAS = 3.0  # the most that one resize can count for, in favour of more slack
LEAST_NOISE_SAMPLES = 4  # of `wander`, before any resize counts as evidence
STEEPEST = 1.3  # a jump steeper than this is a change of load that happened to fall on the resize


def _sides(size: int, fixed: int) -> tuple[float, float]:
    """How far a size is below the fixed size, and how far above, as logarithms. One of the two is 0."""
    away = math.log(size / fixed)
    return max(-away, 0.0), max(away, 0.0)


@dataclass
class Contention:
    """The two fitted exponents, and the evidence for them. `learn` takes each sample, and `factor` gives the result."""

    exponents: tuple[float, float] = (0.0, 0.0)  # below and above the fixed size
    errors: tuple[float, float] = (0.0, 0.0)
    usual: float = 0.0  # the size of exponent to expect below the fixed size, before there is evidence
    memory_bound: bool = False
    crowds_bus: bool = False  # it has been memory-bound and denser than at fixed size
    precision: tuple[float, float, float] = (0.0, 0.0, 0.0)  # of the evidence: below, across, above
    evidence: tuple[float, float] = (0.0, 0.0)
    wander: float = 0.0  # the variance of the same jump where there is no resize
    wander_samples: int = 0
    size: int = 0
    recent: list[float] = field(default_factory=list)  # logarithms of the work at this size
    size_before: int = 0
    before: list[float] = field(default_factory=list)  # the last of `recent` at `size_before`
    after: list[float] = field(default_factory=list)  # the first of `recent`, until the wander is known

    def factor(self, size: int, fixed: int) -> float:
        below, above = _sides(size, fixed)
        return math.exp(self.exponents[0] * below + self.exponents[1] * above)

    def error(self, size: int, fixed: int) -> float:
        """The relative standard error of `factor`."""
        below, above = _sides(size, fixed)
        return self.errors[0] * below + self.errors[1] * above

    def expect(self, bytes_a_worker: float, bytes_per_s: float, denser: bool) -> bool:
        """Takes a worker's state at fixed size, and how fast it goes through it. True if that changed the fit.

        The job is `denser` if more of its workers can run at once on one machine than at fixed size.
        """
        usual = USUAL_EXPONENT * min(bytes_a_worker / CACHE_BYTES, 1.0) ** 2
        bound = bytes_a_worker > CACHE_BYTES and bytes_per_s > STREAMING_BYTES_PER_S / (2 if self.memory_bound else 1)
        self.memory_bound, crowds_bus = bound, self.crowds_bus or (bound and denser)
        if changed := crowds_bus != self.crowds_bus or abs(usual - self.usual) > self.usual / 25:
            self.usual, self.crowds_bus = usual, crowds_bus
            self._fit()
        return changed

    def learn(self, size: int, fixed: int, work_s: float) -> bool:
        """Takes one undisturbed iteration. True if the exponents were fitted anew."""
        if size != self.size:
            if len(self.recent) >= SPAN:
                self.size_before, self.before = self.size, self.recent[-SPAN:]
            elif self.recent:
                self.before = []
            self.size, self.recent, self.after = size, [], []
        self.recent.append(math.log(work_s))
        if len(self.recent) == 2 * SPAN:
            jump = (sum(self.recent[SPAN:]) - sum(self.recent[:SPAN])) / SPAN
            self.wander_samples += 1
            square = min(jump * jump, 9 * self.wander + 1e-4) if self.wander_samples > 3 else jump * jump
            self.wander += (square - self.wander) / min(self.wander_samples, 30)
            del self.recent[:SPAN]
        elif len(self.recent) == SPAN:
            self.after = self.recent[:]
        if self.before and self.after and self.wander_samples >= LEAST_NOISE_SAMPLES:
            before, self.before = self.before, []
            return self._add_evidence(before, self.after, _sides(self.size_before, fixed), _sides(size, fixed))
        return False

    def _add_evidence(
        self, before: list[float], after: list[float], was: tuple[float, ...], now: tuple[float, ...]
    ) -> bool:
        below, above = now[0] - was[0], now[1] - was[1]
        jump = statistics.fmean(after) - statistics.fmean(before)
        # Resizes follow trends, so a trend on either side is taken as noise of the size that it would add.
        trend = max(abs(side[-1] - side[0]) for side in (before, after)) * (SPAN + 2) / (SPAN - 1)
        # The first few samples of the noise may all have been calm.
        wander = self.wander * (1 + (LEAST_NOISE_SAMPLES / self.wander_samples) ** 2)
        variance = wander + trend * trend / 2 + 1e-5
        if abs(jump) > STEEPEST * (abs(below) + abs(above)) + 3 * math.sqrt(variance):
            return False
        if jump * (below + above) < 0:  # it would add to the slack, so one resize alone must never prove it
            variance = max(variance, (jump / ONE_RESIZE_SIGMAS) ** 2)
        low, across, high = self.precision
        self.precision = (low + below**2 / variance, across + below * above / variance, high + above**2 / variance)
        self.evidence = (self.evidence[0] + below * jump / variance, self.evidence[1] + above * jump / variance)
        self._fit()
        return True

    def _fit(self) -> None:
        low, across, high = self.precision
        measured = np.array([[low, across], [across, high]])

        def posterior(spreads: list[float]) -> tuple[list[float], list[float]]:
            covariance = np.linalg.inv(measured + np.diag([(spread + 1e-6) ** -2 for spread in spreads]))
            return (covariance @ self.evidence).tolist(), np.sqrt(covariance.diagonal()).tolist()

        proven = [abs(mean) > PROOF_SIGMAS * error for mean, error in zip(*posterior([1.0, 1.0]), strict=True)]
        (below, above), errors = posterior(np.where(proven, 1.0, [self.usual, BUS_EXPONENT * self.crowds_bus]).tolist())
        # A chance dip in the work must not pass for a speed-up from growth. Until proven, it only reduces the error.
        dip = 0.0 if proven[1] else min(above, 0.0)
        self.exponents, self.errors = (below, above - dip), (errors[0], max(errors[1] + dip / 3, 0.0))
