"""The default policy: keeps an even pace, just inside the job's promise."""

from dataclasses import dataclass, field

import numpy as np

from ebbtide.policy.base import Situation, Wish
from ebbtide.policy.load import Load


@dataclass
class Adaptive:
    rebalances = True

    _work_s: float = field(default=0.0, init=False)
    _seen: Load = field(default_factory=Load, init=False)

    def decide(self, load: Load, situation: Situation) -> Wish:
        limits, slack_s = situation.limits, situation.slack_s(load)
        if not load.curve.sizes:
            return Wish(situation.clamp(limits.workers), "measuring at fixed size", slack_s=slack_s)
        fresh, wall_s = load.samples - self._seen.samples, load.wall_s - self._seen.wall_s
        if fresh > 0:
            gain = min(wall_s / 60, 1.0) if self._work_s else 1.0
            self._work_s += ((load.worked_s - self._seen.worked_s) / fresh - self._work_s) * gain
        self._seen = load
        sizes = np.frombuffer(load.curve.sizes, "<u2")
        shares = np.frombuffer(load.curve.shares, "<f4") * load.miss
        allowed_s = limits.stretch * (load.serial_s + load.credit_s + self._work_s * load.fixed_share)
        loads = (load.serial_s + load.overhead_s + self._work_s * shares) / allowed_s
        reserves_s = (situation.boot_s + 30) * np.maximum(1 - limits.stretch * load.fixed_share / shares, 0)
        uppers = np.minimum(1 + (slack_s - reserves_s - 5) / 600, 1.5)
        here = min(int(np.searchsorted(sizes, situation.asked)), len(sizes) - 1)
        fits = np.flatnonzero(loads <= uppers - 0.02)
        size = int(sizes[fits[0]] if len(fits) else sizes[-1])
        if loads[here] <= uppers[here] and size > 0.95 * situation.asked:
            size = situation.asked
        reason = f"load {loads[here]:.2f} against an upper threshold of {uppers[here]:.2f}; slack {slack_s:.0f} s"
        return Wish(size, reason, float(loads[here]), float(uppers[here]), 0.0, slack_s, load.slow_machines)
