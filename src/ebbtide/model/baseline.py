"""The baseline estimate: how long the job so far would have taken under `mpiexec`, at its fixed size.

It is the solver's own time, plus what an ideal MPI would spend on its messages. It leaves out all overhead.
"""

from msgspec import Struct, field

LEAST_DOUBT = 0.003  # of the total


class Baseline(Struct):
    """The running total of the estimate, and what bounds its error. It is stored in `state.ModelState`."""

    other_s: float = 0.0  # setup, serial phases, messages and the result, which no size changes
    parallel_s: float = field(default=0.0, name="corrected_s")
    doubted_s: float = field(default=0.0, name="crowding_error_s")
    iterations: int = 0

    @property
    def total_s(self) -> float:
        return self.other_s + self.parallel_s

    @property
    def doubt_s(self) -> float:
        """By how much the total may be too high."""
        return LEAST_DOUBT * self.total_s + self.doubted_s

    def add_setup(self, seconds: float) -> None:
        self.other_s += seconds

    def add(self, parallel_s: float, other_s: float, doubt_s: float) -> None:
        """Adds an iteration, of whose time `doubt_s` may be slowness and not work."""
        self.other_s += other_s
        self.parallel_s += parallel_s
        self.doubted_s += doubt_s
        self.iterations += 1
