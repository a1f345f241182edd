"""Holds each resize against what was predicted for it, and reins in a job whose model has been shown wrong."""

from ebbtide.policy.load import Load
from ebbtide.policy.sizes import Sizes
from ebbtide.protocol.jobs import Limits

FIRST_SAMPLES, LAST_SAMPLES = 6, 24  # after a resize, between which it is on trial
MISS = 1.15  # an iteration this much longer than predicted, beyond its noise
WORTH_JUDGING = 0.05  # of an iteration: a smaller predicted gain is lost in the noise
LEAST_HELP = 0.25  # of the predicted gain
FIRST_HOLD_S = 300.0  # doubles with each failure
LONGEST_HOLD_S = 3600.0


class Trial:
    def __init__(self) -> None:
        self.size = 0  # where the job is held, after a failure
        self.reason = ""
        self._until_s = 0.0
        self._lenient = False
        self._hold_s = FIRST_HOLD_S
        self._latest: tuple[int, Sizes] | None = None
        self._before: tuple[int, Sizes] | None = None  # the size before the resize on trial, and its predictions

    def holds(self, elapsed_s: float) -> bool:
        return elapsed_s < self._until_s

    def update(self, load: Load, sizes: Sizes, work_s: float, elapsed_s: float, limits: Limits) -> None:
        fixed = limits.workers
        if load.lenient and not self._lenient and elapsed_s <= limits.stretch * (load.shadow_s + load.all_excused_s):
            self._lenient = True
            if load.size > fixed:
                self._hold(fixed, "back to fixed size: making up for overhead cost too much", elapsed_s)
        if self._latest and self._latest[0] != load.size:
            self._before = self._before or self._latest  # a second resize does not end the trial of the first
        self._latest = (load.size, sizes)
        if self._before is None or load.settled < FIRST_SAMPLES:
            return
        was, foreseen = self._before
        if load.settled >= LAST_SAMPLES:
            self._before = None
        if load.slow_machines or load.size == fixed:
            return
        times_s = foreseen.overheads_s + load.serial_s + work_s * foreseen.shares
        before_s, predicted_s = times_s[foreseen.index(was)], times_s[foreseen.index(load.size)]
        took_s = load.overhead_s + load.serial_s + work_s * (load.share - 3 * load.share_error)
        numbers = f"at {load.size} workers an iteration took {took_s:.3g} s, not the {predicted_s:.3g} s predicted"
        gain_s = before_s - predicted_s
        grew = load.size > max(was, fixed) and gain_s > WORTH_JUDGING * before_s
        if grew and before_s - took_s < LEAST_HELP * gain_s:
            self._hold(max(was, fixed), f"growth did not help: {numbers}", elapsed_s)
        elif took_s > MISS * predicted_s and took_s > sizes.allowed_s(work_s):
            self._hold(fixed, f"back to fixed size: {numbers}", elapsed_s)

    def _hold(self, size: int, reason: str, elapsed_s: float) -> None:
        self.size, self.reason = size, f"{reason}; held for {self._hold_s:.0f} s"
        self._before, self._until_s = None, elapsed_s + self._hold_s
        self._hold_s = min(2 * self._hold_s, LONGEST_HOLD_S)
