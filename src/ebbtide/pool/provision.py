"""The allocator's last steps: which machines are emptied, released and launched.

What jobs want and what the pool has are both counted as they will be once every boot and handoff under way has ended.
So a need is never counted both as placed and as waiting, and one that is withdrawn stops counting at once.
"""

import heapq
import math
from collections.abc import Sequence, Set
from itertools import chain, islice

from ebbtide.pool.matching import Match
from ebbtide.pool.occupancy import Occupancy, Tenant
from ebbtide.pool.plan import Demand, Plan
from ebbtide.pool.supply import Supply
from ebbtide.pool.vacancies import ROUNDING, Vacancies

# Shared claims may fill this part of their cores before a machine is launched, and must fit in the second part for one
# to be emptied. The rest is room to move workers about in. It is not idle: any job may borrow it.
LAUNCH_FILL, RELEASE_FILL = 0.98, 0.95
# Every claim is somewhat above its job's use. So no machine is launched for claims that are short by this part of
# them, as long as that is also under the second part of one machine. If jobs then lose slack, they ask for more.
BEARABLE_PART, BEARABLE_MACHINES = 0.06, 0.4
EMPTYING_S = 30.0  # a machine is chosen at most this long before its release: workers leave only at boundaries
QUICKEST_EMPTYING_S = 4.0
SPARE_CANDIDATES = 8  # machines that are tried for emptying, beyond the number that may go
WORKER_MOVE_SLOT_S = 8.0  # what moving one core's workers is taken to cost, in slot-seconds
PAUSES_IN_HAND = 10.0  # the slack that a move to save money asks for: one pause in a hundred is this much longer
PAUSES_APART = 100.0  # with less it is moved this seldom, so that it is not stuck with idle or crowded machines
STUCK_S = 60.0  # slots that a handoff has not freed in this long are no longer counted on
PATIENCE_S = 20.0  # if jobs wait this long though the cores are there, those are too scattered, and a machine is added


class Handoffs:
    """How long each job takes over a grant, since when it has been busy, and whether it can afford another."""

    def __init__(self) -> None:
        self.took_s: dict[str, float] = {}
        self.still_since: dict[str, float] = {}
        self._busy_since: dict[str, float] = {}

    def update(self, now: float, demands: Sequence[Demand]) -> tuple[float, float]:
        """Returns the whole cores that handoffs are about to free, and those that they have failed to free."""
        before, self._busy_since = (
            self._busy_since,
            {d.job: self._busy_since.get(d.job, now) for d in demands if d.busy},
        )
        for job in before.keys() - self._busy_since.keys():
            self.took_s[job] = now - before[job]
        if len(self.took_s) > 2 * len(demands):
            self.took_s = {d.job: self.took_s[d.job] for d in demands if d.job in self.took_s}
        self.still_since = {d.job: self.still_since.get(d.job, now) for d in demands if not d.busy}
        freeing = stuck = 0
        for demand in demands:
            if demand.claim is None and (extra := sum(demand.held.values()) - demand.size) > 0:
                if now - self._busy_since.get(demand.job, now) > STUCK_S:
                    stuck += extra
                else:
                    freeing += extra
        return freeing, stuck

    def affordable(self, now: float, demand: Demand) -> bool:
        """Whether the job may be moved for no better reason than to save money."""
        if demand.slack_s >= PAUSES_IN_HAND * demand.pause_s:
            return True
        return now - self.still_since.get(demand.job, now) >= PAUSES_APART * demand.pause_s


class Need:
    """The cores that jobs and the operator's floor of spares call for, against those that the pool has."""

    def __init__(self, supply: Supply, match: Match, allowed: Sequence[float], stuck: float, occupancy: Occupancy):
        self._supply, self.match = supply, match
        self.shared = sum(cores for d, cores in zip(match.jobs, allowed, strict=True) if d.sharing)
        self.wanted, self.spare = sum(allowed) + stuck - match.hopeless, supply.ledger.settings.min_spare_slots
        # A slow machine that is not yet to be replaced counts only for the work that is on it.
        shunned = (supply.up[m].slots - occupancy.planned[m] for m, replace in supply.slow.items() if not replace)
        self.cores = supply.cores - sum(max(idle, 0) for idle in shunned)
        self.unused = len(supply.up.keys() - occupancy.occupied - supply.slow.keys()) * supply.slots

    def missing(self) -> float:
        """Beyond the cores that are up or on their way. Negative if those are more than enough."""
        missing = self.wanted + self._headroom(LAUNCH_FILL) + self.spare - self.cores - ROUNDING
        return (max(missing, self.match.missing) if self.match.mixed else missing) - self._supply.coming

    def bearable(self) -> float:
        """The missing cores that are not worth a machine."""
        if self.spare or self.match.mixed:
            return 0.0
        return min(BEARABLE_PART * self.shared, BEARABLE_MACHINES * self._supply.slots)

    def idle(self) -> float:
        """The cores that are up, and could go."""
        idle = self.match.idle if self.match.mixed else self.cores - self.wanted
        return idle - self._headroom(RELEASE_FILL) - self.spare + ROUNDING

    def _headroom(self, fill: float) -> float:
        return self.shared * (1 / fill - 1)


class Provisioner:
    """Chooses the machines that go, as each nears the end of what it has paid for, and how many come."""

    def __init__(self) -> None:
        self.leaving: list[str] = []
        self._planned_at = math.inf
        # Since when each job has been held back with no machine on its way. None stands for all that wait for workers.
        self._blocked_since: dict[str | None, float] = {}
        self._served: set[str | None] = set()  # those for which machines are added, until they find room

    def consolidate(
        self, supply: Supply, need: Need, tenants: Sequence[Tenant], occupancy: Occupancy, moves: Handoffs
    ) -> None:
        """Sets `leaving`: the machines that a surplus lets go, and that jobs should now move off."""
        now, ledger, chosen, count = supply.now, supply.ledger, set(self.leaving), int(need.idle() // supply.slots)
        if count <= 0 or self._served:
            self.leaving = []
            return
        left_s = {
            machine.id: left
            for machine in supply.up.values()
            if (left := ledger.paid_s(now, machine) - ledger.settings.release_margin_s) <= EMPTYING_S
            and machine.id in ledger.reachable
            and machine.id not in need.match.needed
        }
        takes_s: dict[str, float] = {}
        for demand in (tenant.demand for tenant in tenants):
            # Among jobs that share, the room is in scraps, over which a job with whole cores would be strewn.
            stays = demand.anchored or (demand.sharing is None and need.shared >= 2 * supply.slots)
            if stays or not moves.affordable(now, demand):
                for machine in (*demand.held, demand.coordinator or ""):
                    if stays or not (demand.busy and machine in chosen):  # it may be on its way out
                        left_s.pop(machine, None)
            for machine in left_s.keys() & demand.members.keys():
                handoff_s = moves.took_s.get(demand.job, 0.0) + 1
                # A job with slow handoffs is asked as early as any is, though it may not be in time.
                takes_s[machine] = max(takes_s.get(machine, QUICKEST_EMPTYING_S), min(handoff_s, 0.75 * EMPTYING_S))
        ranked = [
            (machine not in chosen, occupancy.planned[machine] * WORKER_MOVE_SLOT_S + left * supply.slots, machine)
            for machine, left in left_s.items()
            if machine in chosen or left >= takes_s.get(machine, -math.inf)
        ]
        self.leaving = _can_be_emptied([machine for _, _, machine in sorted(ranked)], count, supply, tenants, occupancy)

    def provision(
        self, plan: Plan, supply: Supply, need: Need, empty: dict[str, str], queued: float, held_back: Set[str]
    ) -> None:
        """Releases closed machines that are `empty`, and launches for the shortfall.

        Workers wait for `queued` cores, and the jobs in `held_back` wait for room for their claims.
        """
        now, ledger, slots, missing = supply.now, supply.ledger, supply.slots, need.missing()
        # If passes come seldom, the next may be too late.
        margin_s = ledger.settings.release_margin_s + max(0.0, now - self._planned_at - 1.0)
        self._planned_at = now
        for machine in sorted(empty.keys() & ledger.reachable):
            if machine in supply.draining:
                plan.release[machine] = f"drained: {empty[machine]}"
            elif (paid_s := ledger.paid_s(now, ledger.machines[machine])) <= margin_s:
                plan.release[machine] = f"empty, with {paid_s:.0f} s paid for: {empty[machine]}"
        surplus = -missing - slots * len(self.leaving)
        # While a job waits, any of the machines on their way may be the first to come.
        for booting in supply.booting if not (queued or self._served) else ():
            if surplus >= slots and ledger.paid_s(now, booting) <= margin_s:
                plan.release[booting.id] = f"still booting, and no longer needed: {surplus:.0f} slots would be idle"
                surplus -= slots

        is_short = missing > (0 if queued else need.bearable())
        is_explained = supply.coming or supply.freeing or is_short or len(ledger.reachable) < len(supply.up)
        waiting = [*held_back, *[None] * bool(queued)]
        blocked = [] if is_explained or need.match.mixed else waiting
        self._blocked_since = {job: self._blocked_since.get(job, now) for job in blocked}
        self._served.intersection_update(waiting)
        overdue = [job for job, since in self._blocked_since.items() if now - since >= PATIENCE_S]
        self._served.update(overdue)
        plan.too_many_coming = supply.coming > 0 and missing <= -slots
        # If empty machines already have the room, more of them would not help.
        if is_short or (overdue and need.unused <= queued):
            plan.launch = min(max(math.ceil(missing / slots), 1), ledger.room(now))
            plan.launch_reason = (
                f"jobs want {need.wanted:.0f} slots and {need.spare} spare;"
                f" {need.cores:.0f} are up and {supply.coming} on their way"
            )


def _can_be_emptied(
    candidates: list[str], count: int, supply: Supply, tenants: Sequence[Tenant], occupancy: Occupancy
) -> list[str]:
    """The first `count` machines whose workers all fit on the others. Free cores may be in too small pieces."""
    if not candidates:
        return []
    shares: dict[str, list[float]] = {machine: [] for machine in candidates}
    for tenant in tenants:
        for machine in shares.keys() & tenant.workers.keys():
            shares[machine] += [tenant.wants] * tenant.workers[machine]
    planned = occupancy.planned.copy()
    cores = {machine.id: machine.slots for machine in supply.usable() if machine.id not in supply.slow}
    by_kind = {
        kind: Vacancies((m for m in cores if supply.up[m].arithmetic == kind), cores, planned)
        for kind in {supply.up[machine].arithmetic for machine in candidates}
    }
    leaving: list[str] = []
    for machine in candidates[: count + SPARE_CANDIDATES]:
        vacancies = by_kind[supply.up[machine].arithmetic]
        workers = sorted(shares[machine], reverse=True)
        emptiest = islice(filter(machine.__ne__, chain.from_iterable(vacancies.groups(0.0))), len(workers))
        heap = sorted((planned[other] - cores[other], other) for other in emptiest)
        for share in workers:
            if not heap or heap[0][0] + share > ROUNDING:
                break
            heapq.heapreplace(heap, (heap[0][0] + share, heap[0][1]))
        else:
            leaving.append(machine)
            filled = {other: cores[other] + excess for excess, other in heap} | {machine: supply.up[machine].slots}
            planned.update(filled)
            vacancies.changed.update(dict.fromkeys(filled))
        if len(leaving) == count:
            break
    return leaving
