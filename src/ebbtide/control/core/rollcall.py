"""The roll call between a term's breaking and the next one's placing.

One fault often takes several machines, and the first news is of only one. So the broken term's machines are sent fresh
orders, which an agent answers at once, and any that does not answer gets no seat in the new term. Meanwhile the job
keeps its slots, so that no other job takes them.
"""

from ebbtide.control.core.hearing import Hearing
from ebbtide.control.core.outbox import Outbox


class RollCalls:
    def __init__(self, outbox: Outbox, hearing: Hearing, patience_s: float) -> None:
        self._outbox = outbox
        self._hearing = hearing
        self._patience_s = patience_s
        self._calls: dict[str, tuple[float, list[str]]] = {}
        self._awaited: set[str] = set()
        self.pending = False  # a call may be ready to close

    def open(self, now: float, job: str, machines: list[str]) -> None:
        if job in self._calls:
            return
        called = [machine for machine in machines if self._hearing.trusts(machine)]
        self._calls[job] = (now + self._patience_s, called)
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
        """The jobs whose calls are over, and the machines that did not answer them."""
        self.pending = False
        jobs, absent = [], []
        for job, (deadline, called) in list(self._calls.items()):
            missing = [machine for machine in called if machine in self._awaited]
            if not missing or now >= deadline:
                del self._calls[job]
                jobs.append(job)
                absent += missing
        return jobs, absent
