"""The baseline estimate: how long the job so far would have taken under `mpiexec`, at its fixed size.

It is the solver's own time, plus what an ideal MPI would spend on its messages. It leaves out all overhead.
"""

import math

from msgspec import Struct, field

LEAST_DOUBT = 0.003  # of the total
NOISE_SIGMAS = 3.0
INDEPENDENT_SAMPLES = 1000  # timing noise is never quite independent, so it stops averaging out
MESSAGE_SAMPLES = 16


class Baseline(Struct):
    """The running total of the estimate, and what bounds its error. It is stored in `state.ModelState`."""

    other_s: float = 0.0  # setup, serial phases, messages and the result, which no size changes
    parallel_s: float = field(default=0.0, name="corrected_s")
    speed_doubt_s: float = field(default=0.0, name="crowding_error_s")
    iterations: int = 0
    squares: float = 0.0  # of the iterations' times, for the error of their sum
    # Moving averages of an iteration under the fixed-size run's map.
    fixed_messages_s: float = field(default=0.0, name="home_messages_s")
    fixed_compute_s: float = field(default=0.0, name="home_compute_s")
    fixed_samples: int = field(default=0, name="home_samples")

    @property
    def total_s(self) -> float:
        return self.other_s + self.parallel_s

    def add_setup(self, seconds: float) -> None:
        self.other_s += seconds

    def add(self, parallel_s: float, other_s: float, doubt_s: float) -> None:
        """Adds an iteration, of whose time `doubt_s` may be slowness and not work."""
        self.other_s += other_s
        self.parallel_s += parallel_s
        self.speed_doubt_s += doubt_s
        self.iterations += 1

    def add_noise(self, parallel_s: float) -> None:
        self.squares += parallel_s * parallel_s

    def doubt_s(self, noise: float) -> float:
        """A bound on the error. Another fixed-size run would draw its slowest workers anew, with relative `noise`."""
        noise_s = noise * math.sqrt(self.squares * max(self.iterations / INDEPENDENT_SAMPLES, 1.0))
        errors_s = NOISE_SIGMAS * noise_s + self.speed_doubt_s
        return LEAST_DOUBT * self.total_s + errors_s

    def measure_messages(self, compute_s: float, messages_s: float) -> None:
        """Takes one iteration under the fixed-size run's map, with what an ideal MPI would add to its computing.

        That is negative for a job without collectives: its workers run ahead, so not every slowest one is waited for.
        """
        self.fixed_samples += 1
        gain = 1 / min(self.fixed_samples, MESSAGE_SAMPLES)
        self.fixed_messages_s += (messages_s - self.fixed_messages_s) * gain
        self.fixed_compute_s += (compute_s - self.fixed_compute_s) * gain

    def messages_s(self, compute_s: float) -> float:
        """What an ideal MPI would add to an iteration that was run under another map.

        Copies take a constant time, and waits for neighbours follow the work. This takes whichever gives less.
        """
        following_s = self.fixed_messages_s * compute_s / self.fixed_compute_s if self.fixed_compute_s else 0.0
        return min(self.fixed_messages_s, following_s) if self.fixed_messages_s > 0 else following_s
