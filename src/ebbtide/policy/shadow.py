"""The shadow clock: how long the iterations so far would have taken at fixed size."""

import math
from dataclasses import dataclass, field
from statistics import median_low

from ebbtide.policy.crowding import Crowding

LEAST_DOUBT = 0.003
NOISE_SIGMAS = 3.0
CROWDING_SIGMAS = 1.5
INDEPENDENT_SAMPLES = 1000  # timing noise is never quite independent, so it stops averaging out
OVERHEAD_SAMPLES = 15
OVERLAP_SAMPLES = 100
QUIET_PART = 0.05  # of the allowed stretch: an overhead up to this is no sign of a crowded machine
UNSURE_SLOPE = 0.6  # of the overhead beyond that
QUEUED_SLOPE = 0.8  # of the overhead not allowed for; on one-core hosts the clock ran ahead by up to 0.8 of it
MOST_UNSURE_PART = 0.3  # of the allowed stretch, so that a job at its fixed size still gains slack


@dataclass
class Shadow:
    other_s: float = 0.0  # serial phases and communication, which no size changes
    # Kept by the size at which it was measured, so that what is learned about a size corrects the past as well.
    parallel_s: dict[int, float] = field(default_factory=dict)
    corrected_s: float = 0.0
    crowding_error_s: float = 0.0
    iterations: int = 0
    squares: float = 0.0  # of the iterations' times, for the error of their sum
    fixed_overheads_s: list[float] = field(default_factory=list)
    home_overheads_s: list[float] = field(default_factory=list)  # those of them under the fixed-size run's own map
    fixed_overhead_s: float = 0.0
    waited_s: float = 0.0  # fading sums at fixed size: of wall time, and of the slowest workers' time
    slowest_s: float = 0.0
    unsure_s: float = 0.0

    @property
    def total_s(self) -> float:
        return self.other_s + self.corrected_s

    def add(self, size: int, parallel_s: float, other_s: float, factor: float, error: float) -> None:
        self.other_s += other_s
        self.parallel_s[size] = self.parallel_s.get(size, 0.0) + parallel_s
        self.corrected_s += parallel_s / factor
        self.crowding_error_s += parallel_s / factor * error
        self.iterations += 1
        self.squares += parallel_s * parallel_s

    def correct(self, crowding: Crowding, fixed: int) -> None:
        corrected = {size: total / crowding.factor(size, fixed) for size, total in self.parallel_s.items()}
        self.corrected_s = sum(corrected.values())
        self.crowding_error_s = sum(total * crowding.error(size, fixed) for size, total in corrected.items())

    def doubt_s(self, noise: float) -> float:
        """A bound on the error. Another fixed-size run would draw its slowest workers anew, with relative `noise`."""
        luck_s = noise * max(math.sqrt(self.squares), self.corrected_s / math.sqrt(INDEPENDENT_SAMPLES))
        errors_s = NOISE_SIGMAS * luck_s + CROWDING_SIGMAS * self.crowding_error_s
        return LEAST_DOUBT * self.total_s + errors_s + self.unsure_s

    def distrust(self, compute_s: float, overhead_s: float, credit_s: float, queued_s: float, stretch: float) -> float:
        """Where overhead is high, workers also wait for a core inside their blocks, and that is timed as work.

        Returns as much of the new doubt as the kernel confirms.
        """
        allowed_s = (stretch - 1) * compute_s
        feared_s = min(UNSURE_SLOPE * max(overhead_s - QUIET_PART * allowed_s, 0.0), MOST_UNSURE_PART * allowed_s)
        # A wait that the kernel confirms is not capped, but most of it is made up for, and hides behind the slowest.
        waited_s = max(min(queued_s, QUEUED_SLOPE * (overhead_s - credit_s)), 0.0)
        self.unsure_s += max(feared_s, waited_s)
        return waited_s

    def measure_overhead(self, overhead_s: float, at_home: bool) -> None:
        """Takes one undisturbed iteration at fixed size. What another map adds to communication is not allowed for."""
        self.fixed_overheads_s = [*self.fixed_overheads_s[1 - OVERHEAD_SAMPLES :], overhead_s]
        if at_home:
            self.home_overheads_s = [*self.home_overheads_s[1 - OVERHEAD_SAMPLES :], overhead_s]
        self.fixed_overhead_s = min(map(median_low, filter(None, (self.fixed_overheads_s, self.home_overheads_s))))

    def measure_overlap(self, wall_s: float, slowest_s: float) -> None:
        self.waited_s += wall_s - self.waited_s / OVERLAP_SAMPLES
        self.slowest_s += slowest_s - self.slowest_s / OVERLAP_SAMPLES

    @property
    def overlap(self) -> float:
        """Below 1 for a job with no collective: its workers run ahead, so not every slowest one is waited for."""
        return self.waited_s / self.slowest_s if self.waited_s < self.slowest_s else 1.0

    def at_home_s(self, compute_s: float) -> float:
        """An iteration's time under the fixed-size run's map, with all of its communication."""
        return compute_s * self.overlap + self.fixed_overhead_s
