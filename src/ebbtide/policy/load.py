"""What a job's gauge tells its policy. All times are policy seconds."""

from msgspec import Struct


class Load(Struct, frozen=True):
    """A whole view, so a report that is lost or repeated does no harm. Totals run from the job's first iteration."""

    iterations: int = 0  # observed so far
    size: int = 0  # the workers that ran the newest one
    shadow_s: float = 0.0  # total: what they would have taken at fixed size
    wall_s: float = 0.0  # total: what they did take
    busy_s: float = 0.0  # total: the mean worker's time in user code, so busy_s / wall_s is the classic load
    iteration_s: float = 0.0  # moving average of an iteration's wall time
