"""The roll call that is held after a job's attempt has broken, and before the next attempt is placed.

One fault often takes several machines, and the first news is of only one. So the broken attempt's machines are sent
fresh orders, which an agent answers at once, and any that does not answer gets no task in the next attempt. Meanwhile
the job keeps its slots, so that no other job takes them.

A swamped controller calls nobody for a job that has lost a whole machine. The call would double its orders and reports.
It also lets the calls wait a little for those of other broken jobs, since each batch of them costs a whole pass.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

from ebbtide.control.core.failure_detector import FailureDetector
from ebbtide.control.core.outbox import Outbox

MOST_TASKS = 32_000  # of the jobs whose calls one batch closes. No report is read while they are freed and placed.
_MOST_HELD_S = 4.0
_MOST_GATHERED_S = 2.0


@dataclass
class _Call:
    called: list[str]  # the machines that have yet to answer
    awaits_cause: bool
    tasks: int
    batched: bool = False  # its orders have been put in a batch
    deadline: float = math.inf


class RollCalls:
    """The roll calls that are under way, at most one for each job."""

    def __init__(self, outbox: Outbox, detector: FailureDetector, patience_s: float) -> None:
        self._outbox = outbox
        self._detector = detector
        self._patience_s = patience_s
        self._calls: dict[str, _Call] = {}
        self._awaited: set[str] = set()
        self.pending = False  # a call may be ready to close
        self._backlog_since = math.inf  # since when calls that are over have waited for a later batch
        self._open_since = math.inf  # since when there have been calls

    def holds_orders(self, now: float) -> bool:
        """Whether orders should wait for more rollbacks, each batch of which changes most machines' orders."""
        return 0 <= now - self._backlog_since < _MOST_HELD_S

    def open(self, job: str, machines: list[str], tasks: int, awaits_cause: bool) -> None:
        """With `awaits_cause`, the call also waits for a lost task: a link can close before its agent knows why."""
        if call := self._calls.get(job):
            if call.awaits_cause and not awaits_cause:
                call.awaits_cause, self.pending = False, True
            return
        called = [machine for machine in machines if self._detector.trusts(machine)]
        self._calls[job] = _Call(called, awaits_cause, tasks)
        self._awaited.update(called)
        self._outbox.resend_orders(called)
        self.pending = True

    def cancel(self, job: str) -> None:
        self._calls.pop(job, None)

    def cross_off(self, machine: str) -> None:
        """The machine has answered, or is known not to."""
        if machine in self._awaited:
            self._awaited.remove(machine)
            self.pending = True

    def close(self, now: float, are_more_coming: Callable[[], bool]) -> tuple[list[str], list[str]]:
        """Call it before each batch. Returns the jobs whose calls are over, and the machines that did not answer."""
        self.pending, self._open_since = False, min(self._open_since, now) if self._calls else math.inf
        if 0 <= now - self._open_since < _MOST_GATHERED_S and self._detector.is_swamped(now) and are_more_coming():
            return [], []
        jobs, absent, tasks, waiting, has_backlog = [], [], 0, [], False
        for job, call in list(self._calls.items()):
            # A machine that has answered is not held to this deadline when another job's call asks it again.
            missing = call.called = [machine for machine in call.called if machine in self._awaited]
            if not (missing or call.awaits_cause) or self._detector.read_to(now) >= call.deadline:
                absent += missing
                if tasks >= MOST_TASKS:
                    has_backlog = self.pending = True
                    continue
                del self._calls[job]
                jobs.append(job)
                tasks += call.tasks
            else:
                waiting.append(call)
        if has_backlog:
            self._detector.swamp(now)
        self._backlog_since = min(self._backlog_since, now) if has_backlog else math.inf
        for call in waiting:
            if call.batched:
                # Only now have the orders surely left: a slow commit must not use up the time to answer.
                call.deadline = min(call.deadline, now + self._patience_s)
            elif not self.holds_orders(now):
                call.batched = self.pending = True
        return jobs, absent
