"""The policies that `adaptive` is measured against. None of them knows about the job's promise.

`static` and `live-thresholds` follow AutoElastic's source, and `hpa` the Kubernetes Horizontal Pod Autoscaler's. All
three act once a tick on the classic load: the workers' busy share of wall time.
"""

import math
from collections import deque
from dataclasses import dataclass, field

from ebbtide.autoscale.policy import Recommendation, Situation
from ebbtide.model.load import Load


def _require(holds: bool, rule: str) -> None:
    if not holds:
        raise ValueError(rule)


@dataclass
class Fixed:
    """The owner's size, and nothing ever moves."""

    rebalances = False

    def decide(self, load: Load, situation: Situation) -> Recommendation:
        size = situation.clamp(situation.limits.workers)
        return Recommendation(size, f"fixed at {size} workers", slack_s=situation.slack_s(load), pause_s=load.pause_s)


@dataclass
class Balanced(Fixed):
    """The owner's size, with blocks moved to even out the load."""

    rebalances = True


@dataclass
class Ticking:
    """The base of policies that act at fixed intervals, on the job's mean utilisation since the last one."""

    rebalances = True

    tick_s: float = 15.0

    _due: float | None = field(default=None, init=False)
    _mark: tuple[float, float] = field(default=(0.0, 0.0), init=False)
    _latest: Recommendation | None = field(default=None, init=False)

    def __post_init__(self) -> None:
        _require(self.tick_s > 0, "tick_s must be above 0")

    def decide(self, load: Load, situation: Situation) -> Recommendation:
        busy_s, wall_s = load.busy_s - self._mark[0], load.wall_s - self._mark[1]
        if self._due is None or self._latest is None or wall_s < 0:  # the first call, or the job has rolled back
            self._due, self._mark = situation.now + self.tick_s, (load.busy_s, load.wall_s)
            self._latest = Recommendation(situation.asked, "waiting for the first tick")
        elif situation.now >= self._due and wall_s > 0:
            self._due = max(self._due + self.tick_s, situation.now + self.tick_s / 2)
            self._mark = (load.busy_s, load.wall_s)
            self._latest = self.tick(min(busy_s / wall_s, 1.0), situation)
        latest = self._latest
        size = situation.clamp(latest.size)
        return Recommendation(size, latest.reason, latest.load, latest.upper, latest.lower, situation.slack_s(load))

    def tick(self, used: float, situation: Situation) -> Recommendation:
        raise NotImplementedError


@dataclass
class Static(Ticking):
    """AutoElastic: an aged load against two thresholds, and one step of workers at a time."""

    upper: float = 0.8
    lower: float = 0.4
    step: int = 2
    window: int = 6
    cooldown: int = 0  # ticks
    full_aging: bool = False  # otherwise only the window's samples count

    _ticks: int = field(default=0, init=False)
    _aged: float = field(default=0.0, init=False)
    _recent: deque[float] = field(default_factory=deque, init=False)  # newest first
    _target: int | None = field(default=None, init=False)  # of the resize under way
    _grew: bool = field(default=False, init=False)
    _completed_at: int | None = field(default=None, init=False)

    def __post_init__(self) -> None:
        super().__post_init__()
        _require(0 <= self.lower < self.upper <= 1, "lower and upper must satisfy 0 <= lower < upper <= 1")
        _require(self.step >= 1 and self.window >= 1, "step and window must be at least 1")
        _require(self.cooldown >= 0, "cooldown must not be negative")

    def tick(self, used: float, situation: Situation) -> Recommendation:
        self._ticks += 1
        self._drift(used)
        deciding, speaks = self._aged, self._smooth(used)
        if self._completed_at == self._ticks - 1:
            self._reset(deciding)
        cooling = self._completed_at is not None and self._ticks - self._completed_at <= self.cooldown
        size = situation.size
        if self._target is not None:
            size = situation.clamp(self._target)
            verdict = f"waiting for {size} workers"
            if situation.size >= size:
                self._target, self._completed_at = None, self._ticks
        elif not speaks or cooling:
            verdict = "too soon to act"
        elif self._aged > self.upper:
            verdict, size = "above the upper threshold", situation.clamp(size + self.step)
            if size > situation.size:
                self._target, self._grew = size, True
        elif self._aged < self.lower:
            verdict, size = "below the lower threshold", situation.clamp(size - self.step)
            if size < situation.size:
                self._completed_at, self._grew = self._ticks, False
        else:
            verdict = "between the thresholds"
        reason = f"load {self._aged:.2f}, thresholds {self.lower:.2f} and {self.upper:.2f}: {verdict}"
        return Recommendation(size, reason, self._aged, self.upper, self.lower)

    def _smooth(self, used: float) -> bool:
        """Takes a sample into the aged load, and says whether that may signal yet."""
        if self.full_aging:
            self._aged = (self._aged + used) / 2
            return self._ticks >= self.window
        self._recent.appendleft(used)
        if self._ticks >= self.window:
            self._aged = sum(sample / 2 ** (age + 1) for age, sample in enumerate(self._recent))
            self._recent.pop()
        else:
            self._aged = sum(self._recent) / self._ticks
        return self._ticks >= 3

    def _drift(self, used: float) -> None:
        """Moves the thresholds after each sample. Static thresholds stay."""

    def _reset(self, deciding: float) -> None:
        """Moves the thresholds after a resize. Static thresholds stay."""


@dataclass
class LiveThresholds(Static):
    """Live Thresholding: both thresholds creep towards the load's trend, and spring back after a resize."""

    upper: float = 1.0  # where each starts, and springs back to
    lower: float = 0.0
    full_aging: bool = True
    gain: float = 1.25

    _trend: float = field(default=0.0, init=False)
    _previous: float | None = field(default=None, init=False)

    def __post_init__(self) -> None:
        super().__post_init__()
        _require(self.gain >= 0, "gain must not be negative")
        self._widest = (self.lower, self.upper)

    def _drift(self, used: float) -> None:
        if self._previous is not None:
            self._trend = (self._trend + used - self._previous) / 2
        self._previous = used
        if self._ticks >= self.window:
            if self._trend > 0:
                self.upper = max(self.upper - self.gain * self._trend, 0.0)
            else:
                self.lower = min(self.lower - self.gain * self._trend, 1.0)

    def _reset(self, deciding: float) -> None:
        self.lower, self.upper = self._widest
        if self._grew:
            self.upper = self._aged + abs(1 - self._aged) / 2
        else:
            self.lower = deciding - abs(deciding - self._aged) / 2


@dataclass
class Hpa(Ticking):
    """The Horizontal Pod Autoscaler: size in proportion to utilisation, growing at once and shrinking late."""

    target: float = 0.8
    tolerance: float = 0.1
    down_window_s: float = 300.0

    _advice: deque[tuple[float, int]] = field(default_factory=deque, init=False)

    def __post_init__(self) -> None:
        super().__post_init__()
        _require(0 < self.target <= 1, "target must be above 0 and at most 1")
        _require(0 <= self.tolerance < 1, "tolerance must be at least 0 and below 1")
        _require(self.down_window_s >= 0, "down_window_s must not be negative")

    def tick(self, used: float, situation: Situation) -> Recommendation:
        asked, now = situation.asked, situation.now
        advice = self._recommend(used, min(situation.size, asked), asked)
        if not self._advice:
            self._advice.append((now - self.tick_s, asked))
        self._advice.append((now, advice))
        while now - self._advice[0][0] > self.down_window_s:
            self._advice.popleft()
        size = min(max(asked, advice), max(size for _, size in self._advice), max(2 * asked, asked + 4))
        reason = f"utilisation {used:.2f} against a target of {self.target:.2f} recommends {advice} workers"
        return Recommendation(
            size, reason, used, self.target * (1 + self.tolerance), self.target * (1 - self.tolerance)
        )

    def _recommend(self, used: float, ready: int, asked: int) -> int:
        def ratio(workers: int) -> float:
            return math.floor(100 * used * ready / workers + 1e-9) / (100 * self.target)

        if asked > ready and ratio(ready) > 1:  # booting workers count as idle
            return asked if ratio(asked) <= 1 + self.tolerance + 1e-9 else math.ceil(ratio(asked) * asked - 1e-9)
        return asked if abs(ratio(ready) - 1) <= self.tolerance + 1e-9 else math.ceil(ratio(ready) * ready - 1e-9)
