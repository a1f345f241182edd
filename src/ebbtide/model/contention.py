"""Learns how the job's size itself changes the cost of a block, beyond what the speed probe feels.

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
USUAL_EXPONENT = 0.06  # expected of a large state before there is evidence: 7% at a third of the size
BUS_EXPONENT = 0.3  # the same above the fixed size, of a memory-bound job: on a full bus, more workers gain nothing
DOUBT_SIGMAS = 1.5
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
    level: float = 0.0
    level_before: float = 0.0
    counted_s: dict[int, float] = field(default_factory=dict)  # the baseline's parallel time, by the size that ran it
    probed_s: float = 0.0  # what the probe took out above the fixed size, which need not be doubted as well

    def factor(self, size: int, fixed: int) -> float:
        below, above = _sides(size, fixed)
        return math.exp(self.exponents[0] * below + self.exponents[1] * above)

    def count(self, size: int, fixed: int, parallel_s: float, slowdown: float) -> None:
        """Takes an iteration's part of the baseline, from which the probe's `slowdown` has been taken out."""
        self.counted_s[size] = self.counted_s.get(size, 0.0) + parallel_s
        self.probed_s += parallel_s * (slowdown - 1) * (size > fixed)

    def correction_s(self, fixed: int) -> tuple[float, float]:
        """What to add to the baseline, and to its doubt. What is learned about a size corrects the past as well."""
        added_s = cache_s = bus_s = 0.0
        for size, seconds in self.counted_s.items():
            (below, above), true_s = _sides(size, fixed), seconds / self.factor(size, fixed)
            added_s += true_s - seconds
            cache_s += true_s * DOUBT_SIGMAS * self.errors[0] * below
            bus_s += true_s * DOUBT_SIGMAS * self.errors[1] * above
        return added_s, cache_s + max(bus_s - self.probed_s, 0.0)

    def expect(self, cache_part: float, crowds_bus: bool) -> None:
        """Takes the part of a core's cache that a worker's state fills at fixed size.

        A job `crowds_bus` if it is memory-bound, and more of its workers can run on one machine than at fixed size.
        """
        usual, crowds_bus = USUAL_EXPONENT * cache_part**2, self.crowds_bus or crowds_bus
        if crowds_bus != self.crowds_bus or abs(usual - self.usual) > self.usual / 25:
            self.usual, self.crowds_bus = usual, crowds_bus
            self._fit()

    def learn(self, size: int, fixed: int, work_s: float, level: float, luck: float) -> None:
        """Takes one undisturbed iteration, and the `Speeds.level` and `Speeds.luck` of its machines.

        A jump says little about the size if the machines' speed has changed with it, or might have.
        """
        if size != self.size:
            if len(self.recent) >= SPAN:
                self.size_before, self.before, self.level_before = self.size, self.recent[-SPAN:], self.level
            elif self.recent:
                self.before = []
            self.size, self.recent, self.after = size, [], []
        self.recent.append(math.log(work_s))
        self.level = level
        if len(self.recent) == SPAN:
            self.after = self.recent[:]
        elif len(self.recent) == 2 * SPAN:  # by now the probe has caught up too
            jump = (sum(self.recent[SPAN:]) - sum(self.recent[:SPAN])) / SPAN
            self.wander_samples += 1
            square = min(jump * jump, 9 * self.wander + 1e-4) if self.wander_samples > 3 else jump * jump
            self.wander += (square - self.wander) / min(self.wander_samples, 30)
            del self.recent[:SPAN]
            if self.before and self.wander_samples >= LEAST_NOISE_SAMPLES:
                was, now = _sides(self.size_before, fixed), _sides(size, fixed)
                self._add_evidence(now[0] - was[0], now[1] - was[1], (level - self.level_before) ** 2 + luck)
                self.before = []

    def _add_evidence(self, below: float, above: float, speed_variance: float) -> None:
        before, after = self.before, self.after
        jump = statistics.fmean(after) - statistics.fmean(before)
        # Resizes follow trends, so a trend on either side is taken as noise of the size that it would add.
        trend = max(abs(side[-1] - side[0]) for side in (before, after)) * (SPAN + 2) / (SPAN - 1)
        # The first few samples of the noise may all have been calm.
        wander = self.wander * (1 + (LEAST_NOISE_SAMPLES / self.wander_samples) ** 2)
        variance = wander + trend * trend / 2 + speed_variance + 1e-5
        if abs(jump) > STEEPEST * (abs(below) + abs(above)) + 3 * math.sqrt(variance):
            return
        if jump * (below + above) < 0:  # it would add to the slack, so one resize alone must never prove it
            variance = max(variance, (jump / ONE_RESIZE_SIGMAS) ** 2)
        low, across, high = self.precision
        self.precision = (low + below**2 / variance, across + below * above / variance, high + above**2 / variance)
        self.evidence = (self.evidence[0] + below * jump / variance, self.evidence[1] + above * jump / variance)
        self._fit()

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
