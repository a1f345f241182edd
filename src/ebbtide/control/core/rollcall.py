"""The roll call between a term's breaking and the next one's placing.

One fault often takes several machines, and the first news is of only one. So the broken term's machines are sent fresh
orders, which an agent answers at once, and any that does not answer gets no seat in the new term. Meanwhile the job
keeps its slots, so that no other job takes them.
"""

import math
from dataclasses import dataclass

from ebbtide.control.core.hearing import Hearing
from ebbtide.control.core.outbox import Outbox


@dataclass
class _Call:
    called: list[str]
    lingers: bool
    batched: bool = False
    deadline: float = math.inf


class RollCalls:
    def __init__(self, outbox: Outbox, hearing: Hearing, patience_s: float) -> None:
        self._outbox = outbox
        self._hearing = hearing
        self._patience_s = patience_s
        self._calls: dict[str, _Call] = {}
        self._awaited: set[str] = set()
        self.pending = False  # a call may be ready to close

    def open(self, job: str, machines: list[str], lingers: bool) -> None:
        """A call lingers while the cause is awaited, since a link can close before the agent knows how a seat died."""
        if call := self._calls.get(job):
            if call.lingers and not lingers:
                call.lingers, self.pending = False, True
            return
        called = [machine for machine in machines if self._hearing.trusts(machine)]
        self._calls[job] = _Call(called, lingers)
        self._awaited.update(called)
        self._outbox.stale_machines.update(dict.fromkeys(called))
        self.pending = True

    def cancel(self, job: str) -> None:
        self._calls.pop(job, None)

    def strike(self, machine: str) -> None:
        """It has answered, or is known not to."""
        if machine in self._awaited:
            self._awaited.remove(machine)
            self.pending = True

    def close(self, now: float) -> tuple[list[str], list[str]]:
        """Call it before each batch. Returns the jobs whose calls are over, and the machines that did not answer."""
        self.pending = False
        jobs, absent = [], []
        for job, call in list(self._calls.items()):
            # One that has answered is not held to this deadline when another job's call asks it again.
            missing = call.called = [machine for machine in call.called if machine in self._awaited]
            if not (missing or call.lingers) or self._hearing.read_to(now) >= call.deadline:
                del self._calls[job]
                jobs.append(job)
                absent += missing
            elif call.batched:
                # Only now have the orders surely left: a slow commit must not use up the time to answer.
                call.deadline = min(call.deadline, now + self._patience_s)
            else:
                call.batched = self.pending = True
        return jobs, absent
