"""Smooths a job's load over time."""

import math

from ebbtide.policy.load import Load


class Rates:
    """Moving averages of what a job's running totals gain in a second."""

    def __init__(self, memory_s: float) -> None:
        self._memory_s = memory_s
        self.wall_s = self.allowed_s = self.used_s = self.core_wait_s = 0.0
        self.work_s = self.waits = 0.0  # of an iteration: its parallel work, and how often a worker waits for others

    def add(self, before: Load, load: Load, stretch: float) -> None:
        wall_s = load.wall_s - before.wall_s
        kept = math.exp(-wall_s / self._memory_s)
        self.wall_s = kept * self.wall_s + wall_s
        self.allowed_s = kept * self.allowed_s + stretch * max(load.shadow_s - before.shadow_s, 0.0)
        self.used_s = kept * self.used_s + load.used_s - before.used_s
        self.core_wait_s = kept * self.core_wait_s + load.core_wait_s - before.core_wait_s
        self.work_s += (load.work_s - self.work_s) * wall_s / self.wall_s
        if load.turn_s and load.size:
            self.waits += ((load.work_s + load.serial_s) / load.turn_s / load.size - self.waits) * wall_s / self.wall_s

    @property
    def used(self) -> float:
        """The cores that the job uses, at the pace that it must keep."""
        return self.used_s / self.allowed_s
