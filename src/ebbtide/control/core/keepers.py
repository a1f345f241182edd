"""Which machines keep each job's fast copies.

They are the machines of its workers, one more if those are too few, and any that hold its recorded copy. Keeping copies
never holds a machine: the allocator knows nothing of them, and a job replaces a copy whose holder goes.

A copy that is being made may use any keeper. So while a job makes copies, keepers are dismissed only at the moment that
one is recorded, when the next cannot have begun.
"""

from collections.abc import Iterable

from ebbtide.control.core.agents import Agents
from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.protocol.peer import HOLDERS
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import State


class Keepers:
    """Nothing here is recorded. A new leader finds the holders in the jobs' records, and the rest in reports."""

    def __init__(self, outbox: Outbox, agents: Agents, ledger: Ledger) -> None:
        self._outbox, self._agents, self._ledger = outbox, agents, ledger

    def follow(self, job: Job, found: Iterable[str] = ()) -> None:
        """Tells agents whether to keep the job's copies, and the job where. `found` have just reported a keeper."""
        agents, recorded = self._agents, job.work.copy
        chosen = set(job.tasks.held) if job.wants_copies else set()
        if chosen and sum(map(self._will_last, job.tasks.assigned)) < HOLDERS:
            chosen.update(self._outsider(job))
        machines = chosen.union(recorded.holders if recorded else ())
        if job.has_tasks and job.wants_copies is not False and not job.has_new_copy:
            machines.update(agents.keepers_of(job.full_id), found)
        job.has_new_copy = False
        agents.keep_copies(job.full_id, machines)
        addresses = {one: address for one in sorted(machines) if (address := agents.keeper_address(one, job.full_id))}
        lasting = frozenset(filter(self._will_last, addresses))
        if (addresses, lasting) != (job.keepers, job.lasting_keepers):
            job.keepers, job.lasting_keepers = addresses, lasting
            self._outbox.resend_directives([job.id])

    def _will_last(self, machine: str) -> bool:
        return machine in self._ledger.by_state[State.UP] and machine in self._ledger.reachable

    def _outsider(self, job: Job) -> list[str]:
        """The job stays with the one that it has. Otherwise a busy machine is best, since an idle one may soon go."""
        agents = self._agents
        for machines in agents.keepers_of(job.full_id), agents.known:
            if others := [one for one in machines if one not in job.tasks.assigned and self._will_last(one)]:
                return [min(others, key=lambda one: (not agents.is_busy(one), agents.kept_jobs(one), one))]
        return []
