"""Part of admission: matches jobs to machines of one arithmetic, and bounds what is spent on looking for those.

A cloud cannot be asked for a fingerprint: a machine's arithmetic is known only once it is up. So a job that is short of
matching slots *searches*, by having machines launched. After a few rounds that bring only other machines, the job gives
up and uses the matching slots that exist, or waits if those are too few. It then retries a few times, at long
intervals. A team's own hosts cost nothing to try, so no job gives up while one of those is untaken.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec import structs

from ebbtide.arithmetic.fingerprint import INSTRUCTIONS, Fingerprint, difference, without
from ebbtide.scheduler.admit import admit
from ebbtide.scheduler.admit_queue import Queue
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import Machine, State
from ebbtide.scheduler.plan import Cause, Demand, Stage, Wait
from ebbtide.scheduler.sizes import Sizes

FULL_ROUNDS = 3  # rounds of launches for all that a job lacks, before it gives up
RETRY_AFTER_S = (60.0, 240.0, 960.0, 3840.0, 15360.0, 61440.0)  # the nth of these retries launches n machines

_RANKS = {Stage.RECOVERING: 0, Stage.RUNNING: 1, Stage.NEW: 2}


@dataclass
class Match:
    """The jobs that one pass of the allocator serves. The counts apply only to a pool of `mixed` arithmetics."""

    jobs: list[Demand]  # admitted, each with an arithmetic, and cut to the size that it can hope for
    waits: list[Wait]
    queue: Queue
    tied: dict[str, Fingerprint]  # the jobs that have an arithmetic of their own
    mixed: bool = False
    lacking: dict[Fingerprint, float] = field(default_factory=dict)  # slots
    missing: float = 0  # slots to launch, since the idle ones are of another arithmetic
    unobtainable: float = 0  # slots needed to evacuate draining machines that do not count towards launches
    idle: float = 0  # slots that no job can use, in whole machines
    needed: set[str] = field(default_factory=set)  # machines of an arithmetic that has none to spare


@dataclass
class _Search:
    """One job's search for machines like its own."""

    most_slots: int  # the most matching slots that the pool has had during the search
    tied: bool = False  # whether the job had an arithmetic of its own in the last pass
    misses: int = 0
    missed_at: float = -math.inf
    found: Fingerprint = ""  # what came instead
    seeking: bool = True  # whether machines were being launched for the job in the last pass

    @property
    def has_given_up(self) -> bool:
        return self.misses >= FULL_ROUNDS

    @property
    def retry_at(self) -> float:
        retries = self.misses - FULL_ROUNDS
        return self.missed_at + RETRY_AFTER_S[retries] if retries < len(RETRY_AFTER_S) else math.inf

    def count_miss(self, now: float, arrived: Sequence[Machine]) -> None:
        """Machines that were launched before the last miss belong to the round that it counted."""
        if any(machine.launched_at >= self.missed_at for machine in arrived):
            self.misses, self.missed_at = self.misses + 1, now


class Matching:
    """Admits jobs, and gives each an arithmetic. It remembers their searches, which a new leader begins again."""

    def __init__(self) -> None:
        self._searches: dict[str, _Search] = {}
        self._unplaceable: set[str] = set()  # jobs that cannot run at all, and so are promised none of the quota
        self._known: set[str] = set()

    def match(self, now: float, ledger: Ledger, sizes: Sizes, demands: Sequence[Demand]) -> Match:
        up = ledger.by_state[State.UP]
        arrived = [up[machine] for machine in sorted(up.keys() - self._known)]
        self._known = set(up)
        unplaceable = [d for d in demands if d.job in self._unplaceable]
        others = [d for d in demands if d.job not in self._unplaceable]
        queue, waits = admit(others, sizes.quota_slots, sizes)
        jobs = [demand.at_fixed_size() for demand in queue.admitted]
        kinds = {machine.arithmetic for machine in up.values()} | {d.arithmetic for d in jobs if d.arithmetic}
        tied = {d.job: d.arithmetic for d in demands if d.arithmetic}
        if len(kinds) <= 1 and not self._searches and not unplaceable:
            only = next(iter(kinds), "")
            alike = [d if d.arithmetic == only else structs.replace(d, arithmetic=only) for d in jobs]
            return Match(alike, waits, queue, tied)
        mixed = _MixedPass(now, ledger, sizes, arrived, self._searches, Match([], waits, queue, tied, mixed=True))
        fitted = mixed.run([*jobs, *unplaceable])
        # A job that is no longer unplaceable goes through admission in the next pass.
        mixed.match.jobs = [fitted[d.job] for d in jobs if d.job in fitted]
        self._unplaceable = {d.job for d in (*jobs, *unplaceable) if d.job not in fitted}
        self._searches = mixed.searches
        return mixed.match


class _MixedPass:
    """Shares out the slots of each arithmetic, in the allocator's order of rank, to see which jobs are short."""

    def __init__(
        self,
        now: float,
        ledger: Ledger,
        sizes: Sizes,
        arrived: list[Machine],
        earlier: dict[str, _Search],
        match: Match,
    ) -> None:
        self.match = match
        self.searches: dict[str, _Search] = {}
        self._now, self._ledger, self._arrived, self._earlier = now, ledger, arrived, earlier
        self._up, self._sizes = ledger.by_state[State.UP], sizes
        self._supply: Counter[Fingerprint] = Counter()  # the arithmetic of the newest machine comes first
        for machine in sorted(self._up.values(), key=lambda machine: -machine.launched_at):
            self._supply[machine.arithmetic] += machine.slots
        self._room: dict[Fingerprint, float] = defaultdict(float, self._supply)
        self._retry_machines = 0

    def run(self, demands: list[Demand]) -> dict[str, Demand]:
        """Returns the demands as the allocator is to see them, without those of jobs that cannot run."""
        ranked = sorted(demands, key=lambda d: (_RANKS[d.stage], d.submitted_at))
        for demand in ranked:
            if demand.stage is Stage.RUNNING:
                self._room[self._arithmetic(demand)] -= self._kept(demand) * _share(demand)
        fitted = {d.job: fit for d in ranked if (fit := self._fit(d))}
        if self._pool_is_full():
            self._stop_seeking()
        match, slots, retried = self.match, self._sizes.smallest, self._sizes.slots_of_next(self._retry_machines)
        match.lacking = {kind: -room for kind, room in self._room.items() if room < 0}
        match.missing = sum(match.lacking.values()) + retried
        # While a search goes on, its unlike machines stay, or the cloud might hand out the same hosts again.
        if not any(search.seeking and search.misses for search in self.searches.values()):
            match.idle = sum(room - room % slots for room in self._room.values() if room > 0)
        match.needed = {m.id for m in self._up.values() if self._room[m.arithmetic] < m.slots}
        return fitted

    def _kept(self, demand: Demand) -> int:
        """The workers that can stay where they are."""
        members = demand.members if demand.stage is Stage.RUNNING else {}
        return min(demand.size, sum(count for machine, count in members.items() if machine in self._up))

    def _arithmetic(self, demand: Demand) -> Fingerprint:
        """A job that has a choice takes one that has room for it, or else the one that the cloud now delivers."""
        own, unused = demand.arithmetic, _parts_that_may_differ(demand)
        if own and not unused:
            return own
        staying = [machine for machine in demand.members if machine in self._up]
        if demand.stage is Stage.RUNNING and (staying or not own):
            known = self._ledger.machines
            used = [known[m].arithmetic for m in (staying if own else demand.members) if m in known]
            # A library that the job uses may have been upgraded under it.
            alike = (kind for kind in used if not own or without(kind, unused) == without(own, unused))
            return next(alike, own if used else "")
        kinds = [kind for kind in self._supply if not own or without(kind, unused) == without(own, unused)]
        if (search := self._earlier.get(demand.job)) and search.has_given_up:
            return max(kinds, key=self._room.__getitem__, default=own)
        return next((kind for kind in kinds if self._room[kind] >= demand.cores), next(iter(kinds), own))

    def _fit(self, demand: Demand) -> Demand | None:
        kind, kept = self._arithmetic(demand), self._kept(demand)
        possible, share = demand.cores <= self._sizes.quota_slots, _share(demand)
        more, room = demand.size - kept if possible else 0, int(max(0, self._room[kind]) / share)  # in workers
        search = self._search(demand, kind, short=more > room)
        if search is None or not search.has_given_up or more <= room:
            self._room[kind] -= more * share
            return structs.replace(demand, arithmetic=kind)
        if search.seeking:
            self._retry_machines = max(self._retry_machines, search.misses - FULL_ROUNDS + 1)
        size = kept + room
        if demand.stage is Stage.RUNNING:
            present = min(demand.size, sum(demand.members.values()))
            size = present if demand.exact else max(size, present)
            self.match.unobtainable += max(0, size - kept - room) * share
        elif size < min(demand.limits.min_workers, demand.size):
            size = 0
        self._room[kind] -= min(max(size - kept, 0), room) * share
        reason = self._explain(demand, kind, kept + room, search)
        self.match.waits.append(Wait(demand.job, Cause.ARITHMETIC, demand.size, reason))
        cores = min(demand.cores, max(size * share, demand.granted))
        sharing = demand.sharing and structs.replace(demand.sharing, cores=cores)
        return structs.replace(demand, arithmetic=kind, size=size, sharing=sharing) if size else None

    def _search(self, demand: Demand, kind: Fingerprint, short: bool) -> _Search | None:
        """Brings the job's search up to date with the machines that have come up since the last pass."""
        search, supply = self._earlier.get(demand.job), self._supply[kind]
        like = sum(machine.arithmetic == kind for machine in self._arrived)
        # A job that cannot run keeps no machine, so one like those that it has been offered before is no progress.
        progress = like and (demand.stage is Stage.RUNNING or not short or search is None or supply > search.most_slots)
        if search is None or progress or (search.tied and not demand.arithmetic):  # or its owner has untied it
            search = _Search(supply)
        # Until an unlike machine has been seen, a job that is still short is merely waiting its turn.
        has_missed = short and search.seeking and not progress and (like < len(self._arrived) or search.found)
        if has_missed and not (self._sizes.untaken and search.misses == FULL_ROUNDS - 1):
            search.count_miss(self._now, self._arrived)
        # A search that has missed is kept, or a job whose demand comes and goes would begin a new one each time.
        if not short and not search.misses:
            return None
        self.searches[demand.job] = search
        search.tied = bool(demand.arithmetic)
        search.most_slots = max(search.most_slots, supply)
        search.found = next((other for other in self._supply if other != kind), search.found)
        search.seeking = short and (not search.has_given_up or self._now >= search.retry_at)
        return search

    def _pool_is_full(self) -> bool:
        """Whether machines that are of no use to the searching jobs have taken all the room for better ones."""
        ledger = self._ledger
        limit = min(ledger.settings.quota, math.inf if ledger.capacity.ceiling is None else ledger.capacity.ceiling)
        settled = len(self._up) + len(ledger.by_state[State.DRAINING])
        return settled >= limit and any(room > 0 for room in self._room.values())

    def _stop_seeking(self) -> None:
        for search in self.searches.values():
            if search.seeking:
                search.misses, search.missed_at = max(search.misses + 1, FULL_ROUNDS), self._now

    def _explain(self, demand: Demand, kind: Fingerprint, slots: int, search: _Search) -> str:
        reason = f"it wants {demand.size} workers, and machines that compute alike have {slots} slots for it"
        if kind and search.found:
            wanted, found = (without(each, _parts_that_may_differ(demand)) for each in (kind, search.found))
            reason += f"; on the others, {difference(wanted, found) or difference(kind, search.found)}"
        if math.isinf(search.retry_at):
            reason += "; no more machines are launched for it until it is suspended and resumed"
        if not demand.arithmetic:
            return reason
        first = "suspend it, then " if demand.stage is Stage.RUNNING else ""
        return f"{reason}; to accept the others, {first}run `ebbtide resume {demand.job} --new-arithmetic`"


def _parts_that_may_differ(demand: Demand) -> Sequence[str]:
    """A job of an earlier release takes on the instructions of the machines that it next runs on."""
    is_older = f"{INSTRUCTIONS}: " not in demand.arithmetic
    return (*demand.unused_libraries, INSTRUCTIONS) if is_older else demand.unused_libraries


def _share(demand: Demand) -> float:
    """The cores that the job wants for each worker."""
    return demand.cores / demand.size if demand.size else 1.0
