"""Accounts for a time in which no controller was running.

Jobs may have run all through it, or everything may have been off. So the meters of jobs and machines stop at the last
sign of life, and go on only from evidence: a report, a checkpoint that was stored meanwhile, or the cloud's word.
"""

from collections.abc import Mapping

from ebbtide.control.core.job import Job
from ebbtide.control.core.job_events import stops
from ebbtide.job.spec import CheckpointRef
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import State

PULSE_S = 1.0  # while machines are billed, a leader records its clock at least this often
LONG_S = 15.0  # a shorter gap, as at a standby's takeover, is charged in full
_MACHINES_ANSWER_S = 60.0


class Outages:
    """Stops the meters after an outage, and knows whether the bill may still rise for it."""

    def __init__(self, active: Mapping[str, Job], ledger: Ledger, speed: float) -> None:
        self._active = active
        self._ledger = ledger
        self._speed = speed
        self._unheard: list[Job] = []
        self._answers_due = 0.0

    def resume(self, now: float, alive_at: float) -> None:
        """A controller runs again. `alive_at` is when one last did."""
        if now - alive_at >= LONG_S:
            self._answers_due = now + _MACHINES_ANSWER_S
            self._ledger.unheard_since(alive_at * self._speed)
            for job in self._active.values():
                job.tasks.stop_meter(alive_at + PULSE_S)  # clients may have been shown its meter until then
        for job in self._active.values():
            stops.excuse_outage(job, now, alive_at)
        self._unheard = list(self._active.values())
        self.tick()

    def adopting(self, now: float, job: Job, ref: CheckpointRef) -> None:
        """A checkpoint shows that its job, and the job's machines, ran until it was stored."""
        record, tasks = job.record, job.tasks
        if ref.term == record.term and ref.running_s is not None:
            stored_at = min(now, (record.term_began_at or tasks.record.metered_at) + ref.running_s)
            tasks.ran_until(stored_at)
            self._ledger.ran_until(stored_at * self._speed, tasks.machines())

    def tick(self) -> None:
        self._unheard = [job for job in self._unheard if job.tasks.record.unheard_since is not None]
        self._ledger.awaits_evidence = bool(self._unheard)

    def is_settled(self, now: float) -> bool:
        machines = self._ledger.machines.values() if now < self._answers_due else ()
        return not self._unheard and all(one.unheard_since is None or one.state is State.GONE for one in machines)
