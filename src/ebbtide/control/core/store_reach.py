"""Tells a machine that is cut off from the checkpoint store from a store that is down.

A task counts a failed call only if it cannot even write an empty object (`runtime/store_calls.py`). While any task
reports such failures, the controller tries the same write every few seconds. If its own all succeed, and the task's go
on failing, the fault is that machine's. But no machine is blamed while some other job's saves are delayed
though its probes get through. The store is then far behind, and even a probe may fail by bad luck.
See journal/slow-store-or-bad-machine.md.
"""

import math

from ebbtide.control.core.agents import TaskKey
from ebbtide.control.core.outbox import Outbox, StoreRequest
from ebbtide.protocol.control import TaskStatus

PATIENCE_S = 45.0  # longer than a failing call lasts, so that the last one began while the store was known to be well
PROBE_EVERY_S = 5.0
FORGET_AFTER_S = 120.0  # with no further failure


class ProbeStore(StoreRequest, frozen=True):
    """Calls `write_probe`. Outcome: None."""

    job: str


class StoreReach:
    """Follows the tasks whose calls to the store are failing. A new leader counts afresh."""

    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._failing: dict[TaskKey, tuple[float, float]] = {}  # the times of the first failure in a row, and the last
        self._well_since, self._well_at = math.inf, -math.inf
        self._probe_at = -math.inf

    def cut_off_s(self, now: float, status: TaskStatus) -> float:
        """Takes a changed status. Returns for how long the task has failed while the controller has not."""
        key = status.job, status.task
        first_at, _ = self._failing.pop(key, (now, now))
        if not status.store_failures:
            return 0.0
        self._failing[key] = first_at, now
        return max(now - max(first_at, self._well_since), 0.0) if now - self._well_at < 3 * PROBE_EVERY_S else 0.0

    def tick(self, now: float) -> None:
        if self._failing and now >= self._probe_at:
            self._failing = {key: times for key, times in self._failing.items() if now - times[1] < FORGET_AFTER_S}
            for job, _ in list(self._failing)[-1:]:
                self._probe_at = math.inf
                self._outbox.request(ProbeStore(job))

    def probed(self, now: float, error: str | None, delayed_jobs: set[str]) -> None:
        self._probe_at = now + PROBE_EVERY_S
        if error is not None or delayed_jobs.difference(job for job, _ in self._failing):
            self._well_since, self._well_at = math.inf, -math.inf
        else:
            unbroken = now - self._well_at < 3 * PROBE_EVERY_S
            self._well_since, self._well_at = self._well_since if unbroken else now, now
