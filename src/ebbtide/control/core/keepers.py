"""Which machines keep each job's fast copies.

They are the machines of its workers, *outsiders* if those are too few, and any that hold its recorded copy. A job needs
two machines, or enough for a code once its copies are *wide*. A code takes twice the processor time, so copies are wide
only while the pool loses machines in waves, or once keepers have refused the job's whole ranks. Outsiders also
join a job whose machines are mostly of one spot offer.

The allocator knows nothing of copies. A holder may go at once if the copy could then still lose another, as most coded
copies can. Otherwise the job replaces its copy as soon as the holder is marked to go, and the release waits for that. A
job that waits for machines cannot, so it gets an attempt on a holder, which only saves the copy.

A copy that is being made may use any keeper. So while a job makes copies, keepers are dismissed only at the moment that
one is recorded, when the next cannot have begun.
"""

import heapq
import math
import zlib
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from itertools import filterfalse

from ebbtide.control.core.agents import Agents
from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.protocol.control import CopyRef, CopyWidth
from ebbtide.protocol.peer import HOLDERS
from ebbtide.runtime.coordinator import copies
from ebbtide.scheduler.ledger import SERVING, Ledger
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.plan import Plan

HOLD_S = 45.0  # policy seconds for which a release may wait. So a copy costs one more billed minute at most
SURVEY_EVERY_S = 10.0
MOST_SAVING_ATTEMPTS = 3  # for one copy
# A pool has waves if so many machines, and this share of all, were preempted or lost within so many policy seconds.
WAVE_MACHINES, WAVE_SHARE, WAVE_MEMORY_S = 3, 0.05, 3600.0


class Keepers:
    """Nothing here is recorded. A new leader finds the holders in the jobs' records, and the rest in reports."""

    def __init__(self, outbox: Outbox, jobs: Mapping[str, Job], agents: Agents, ledger: Ledger, speed: float) -> None:
        self._outbox, self._jobs, self._agents, self._ledger, self._speed = outbox, jobs, agents, ledger, speed
        self._leaving: set[str] = set()  # as in the last plan
        self._held_since: dict[str, float] = {}  # the empty machines whose release has been put off
        self._lost_at: dict[str, float] = {}  # by machine, oldest first
        self._shared, self._surveyed_at = set[str](), -math.inf  # the machines whose jobs all share cores

    def note_loss(self, now: float, machine: str) -> None:
        """The machine has been given notice, or has vanished."""
        self._lost_at.setdefault(machine, now)

    def spare_holders(self, now: float, plan: Plan) -> None:
        """Tells jobs which holders are to go, and takes those that a copy still needs out of the plan's releases."""
        agents, changed, self._leaving = self._agents, self._leaving ^ plan.leaving, plan.leaving
        known = self._ledger.machines
        self._survey(now)
        self._lost_at = {one: at for one, at in self._lost_at.items() if (now - at) * self._speed < WAVE_MEMORY_S}
        self._held_since = {one: at for one, at in self._held_since.items() if one in known and not agents.is_busy(one)}
        if not plan.release and not any(map(agents.kept_jobs, changed)):
            return
        for job in self._jobs.values():
            if not changed.isdisjoint(agents.keepers_of(job.full_id)):
                self.follow(job)
            if (copy := job.work.copy) and copy.ref.iteration > job.work.saved_iteration:
                self._spare_holders_of(copy, now, plan)

    def _survey(self, now: float) -> None:
        if now >= self._surveyed_at + SURVEY_EVERY_S:
            shared, whole = set[str](), set[str]()
            for job in self._jobs.values():
                if job.has_tasks:
                    (whole if job.tasks.record.need is None else shared).update(job.tasks.held)
            self._shared, self._surveyed_at = shared - whole, now

    def _spare_holders_of(self, copy: CopyRef, now: float, plan: Plan) -> None:
        """A holder that is only marked to go still counts, since its own release will come here too."""
        ledger, gone = self._ledger, set[str]()
        for holder in sorted(plan.release.keys() & copy.holders):
            gone.add(holder)
            left = (one for one in copy.holders if one in ledger.by_state[State.UP] and one in ledger.reachable)
            is_needed = copy.is_exposed(frozenset(left) - gone)
            if is_needed and (now - self._held_since.setdefault(holder, now)) * self._speed < HOLD_S:
                del plan.release[holder]

    def awaits_holder(self, job: Job) -> bool:
        """Whether the next attempt would lose the copy for want of a holder that has yet to dial a new leader.

        That machine is heard or given up within seconds.
        """
        if not (copy := job.work.copy) or job.has_tasks or not job.has_unsaved_copy:
            return False
        ledger, unknown = self._ledger, set(copy.holders) - job.copies.keepers.keys()
        is_unheard = any(one in ledger.by_state[state] for one in unknown - ledger.reachable for state in SERVING)
        return is_unheard and len(unknown) > copy.spares

    def saver_for(self, job: Job) -> str | None:
        """The holder on which a job with no tasks must save its copy now, since a holder or the job is about to go."""
        record, copy = job.record, job.work.copy
        if not copy or job.has_tasks or not job.has_unsaved_copy or job.copies.saving_attempts >= MOST_SAVING_ATTEMPTS:
            return None
        if self.awaits_holder(job):
            return None
        holders = sorted(self._ledger.reachable.intersection(copy.holders), key=lambda one: (self._is_going(one), one))
        will_stop = record.failing or (record.state == "suspending" and not job.stopping.may_be_called_off)
        return holders[0] if holders and (will_stop or self._is_going(holders[-1])) else None

    def follow(self, job: Job, found: Iterable[str] = ()) -> None:
        """Tells agents whether to keep the job's copies, and the job where. `found` have just reported a keeper."""
        agents, recorded = self._agents, job.work.copy
        chosen = set(job.tasks.held) if job.copies.are_wanted else set()
        width = self._width(job) if chosen else "own"
        outsiders = []
        if chosen:
            needed = HOLDERS if width == "own" else copies.WIDE_SHARDS
            chosen.update(outsiders := self._outsiders(job, needed))
        machines = chosen.union(recorded.holders if recorded else ())
        if job.has_tasks and job.copies.are_wanted is not False and not job.copies.has_new:
            machines.update(agents.keepers_of(job.full_id), found)
        job.copies.has_new = False
        agents.keep_copies(job.full_id, machines, recorded.stamp if recorded else None)
        addresses = {one: address for one in sorted(machines) if (address := agents.keeper_address(one, job.full_id))}
        lasting = frozenset(filter(self._will_last, addresses)) - job.context.slow_links.machines
        if outsiders and lasting.issuperset(outsiders) and self._shared.issuperset(outsiders):
            lasting &= chosen | self._shared.intersection(lasting)  # the next copy leaves whole cores alone
        going = frozenset(filter(self._is_going, recorded.holders if recorded else ()))
        holders = recorded.holders if recorded else ()
        emptied = frozenset(one for one in holders if recorded and agents.has_dropped(one, job.full_id, recorded.stamp))
        told, news = job.copies, (addresses, lasting, going, emptied, width)
        if news != (told.keepers, told.lasting, told.going, told.emptied, told.width):
            told.keepers, told.lasting, told.going, told.emptied, told.width = news
            told.spot = {one: offer for one in sorted(lasting) if (offer := self._spot_offer(one))}
            self._outbox.resend_directives([job.id])

    def _width(self, job: Job) -> CopyWidth:
        if (machines := len(self._agents.known)) < copies.FEWEST_CODED:
            return "own"
        if len(self._lost_at) >= max(WAVE_MACHINES, WAVE_SHARE * machines):
            return "waves"
        return "room" if job.copies.was_refused else "own"

    def _is_going(self, machine: str) -> bool:
        return machine not in self._ledger.by_state[State.UP] or machine in self._leaving

    def _will_last(self, machine: str) -> bool:
        return not self._is_going(machine) and machine in self._ledger.reachable

    def _spot_offer(self, machine: str) -> str:
        """Empty unless the cloud has other offers, which a wave that takes this one would spare."""
        offer = self._ledger.machines[machine].offer
        return str(offer) if offer.spot and len(self._ledger.settings.choices) > 1 else ""

    def _outsiders(self, job: Job, needed: int) -> list[str]:
        """Whole ranks need a partner of another offer, and one partner takes those of two machines at most."""
        own = [self._spot_offer(one) for one in job.tasks.assigned if self._will_last(one)]
        offer, alike = max(Counter(filter(None, own)).items(), key=lambda item: item[1], default=("", 0))
        lacking = math.ceil(alike / 2) - (len(own) - alike) if max(len(own), needed) < copies.FEWEST_CODED else 0
        apart = self._others(job, lacking, lambda one: self._spot_offer(one) != offer)
        return apart + self._others(job, needed - len(own) - len(apart), lambda one: one not in apart)

    def _others(self, job: Job, count: int, suits: Callable[[str], bool]) -> list[str]:
        """The job stays with those that it has. Otherwise a busy machine is best, since an idle one may soon go.

        Receiving a copy stalls a job that has whole cores. So a machine whose jobs all share is taken in place of such
        a one, if it keeps no other outside job's copies.
        """
        agents, assigned, found = self._agents, job.tasks.assigned, list[str]()
        present, shared = agents.keepers_of(job.full_id), self._shared if self._width(job) == "own" else set()

        def rank(one: str) -> tuple[bool, int, int, str]:
            # Machines with neighbouring names are often of one launch, and so of one offer.
            scattered = zlib.crc32(f"{one} {job.id}".encode()) if self._ledger.chooser.has_spot else 0
            return not agents.is_busy(one), agents.kept_jobs(one), scattered, one

        for machines in present & shared, filterfalse(agents.keeps_outside_job, shared), present, agents.known:
            if len(found) < count:
                others = (one for one in machines if one not in assigned and one not in found and self._will_last(one))
                found += heapq.nsmallest(count - len(found), filter(suits, others), key=rank)
        return found
