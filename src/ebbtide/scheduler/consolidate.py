"""The allocator's second step: chooses machines to be emptied, when the pool has more cores than its jobs want.

A machine is chosen shortly before the end of the period that it is billed for, and only if its workers fit on the other
machines and its jobs can afford the pause of a move. Placement then moves the workers, and provisioning releases it.
"""

import heapq
import math
from collections.abc import Iterable, Sequence
from itertools import chain, islice

from ebbtide.scheduler.occupancy import Occupancy
from ebbtide.scheduler.plan import ROUNDING, Demand
from ebbtide.scheduler.provision import Need
from ebbtide.scheduler.supply import Supply
from ebbtide.scheduler.tenant import Tenant
from ebbtide.scheduler.vacancies import Vacancies

EMPTYING_S = 30.0  # a machine is chosen at most this long before its release: workers leave only at boundaries
QUICKEST_EMPTYING_S = 4.0
SPARE_CANDIDATES = 8  # machines that are tried for emptying, beyond the number that may go
MOST_EMPTYING = 250  # machines with workers that are tried in one pass. More would only wait for their moves.
WORKER_MOVE_SLOT_S = 8.0  # what moving one core's workers is taken to cost, in slot-seconds
PAUSES_APART = 100.0  # a job with less slack is moved once in this many pauses, which costs it 1% of its time
EMPTYING_PAUSES_APART = 20.0  # or this many if it shares, and a machine can then go
# Once this many machines could go, and the idle cores are this part of those that jobs want, a job that is behind by
# more than a pause, and by more than `FAR_BEHIND_S`, is moved too. One that is less behind usually catches up.
FAR_BEHIND_S = 60.0
WASTEFUL_MACHINES, WASTEFUL_IDLE = 2, 0.5
STUCK_S = 60.0  # slots that a handoff has not freed in this long are no longer counted on


class HandoffHistory:
    """How long each job's last handoff took, and how long ago that was. These decide whether it can afford another."""

    def __init__(self) -> None:
        self.took_s: dict[str, float] = {}
        self.still_since: dict[str, float] = {}
        self._busy_since: dict[str, float] = {}

    def update(self, now: float, demands: Sequence[Demand], draining: Iterable[str] = ()) -> tuple[float, float]:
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
            if demand.need is None and (extra := (sum(demand.held.values()) - demand.size) * demand.width) > 0:
                if now - self._busy_since.get(demand.job, now) > STUCK_S:
                    stuck += max(extra - sum(map(demand.slots_on, draining)), 0)  # the pool counts no slot of those
                else:
                    freeing += extra
        return freeing, stuck

    def affordable(self, now: float, demand: Demand, pauses_apart: float = PAUSES_APART) -> bool:
        """Whether the job may be moved merely to save money or to even out the machines."""
        can_catch_up = demand.sharing is not None and demand.sharing.has_spare_ranks
        apart_s = pauses_apart * demand.pause_s / (2 if can_catch_up else 1)
        return demand.has_slack_to_move or self.still_s(now, demand) >= apart_s

    def still_s(self, now: float, demand: Demand) -> float:
        return now - self.still_since.get(demand.job, now)


class Consolidator:
    """Remembers the machines that are being emptied, and prefers them in later passes so that no move is wasted."""

    def __init__(self, history: HandoffHistory) -> None:
        self.leaving: list[str] = []
        self._history = history

    def cancel(self) -> None:
        self.leaving = []

    def consolidate(self, supply: Supply, need: Need, tenants: Sequence[Tenant], occupancy: Occupancy) -> None:
        """Sets `leaving`: the surplus machines that jobs should now move off."""
        now, ledger, chosen = supply.now, supply.ledger, set(self.leaving)
        # A machine that is chosen stays so until the upper threshold calls for it, or noise would waste its moves.
        idle, most_idle = need.idle(), need.idle(1.0)
        if (most_idle if chosen else idle) < supply.slots:
            self.cancel()
            return
        left_s = {
            machine.id: left
            for machine in supply.up.values()
            if (
                (left := ledger.paid_s(now, machine) - ledger.settings.release_margin_s) <= EMPTYING_S
                or machine.id in chosen
            )
            and machine.slots <= (most_idle if machine.id in chosen else idle)
            and machine.id in ledger.reachable
            and machine.id not in need.match.needed
        }
        idle = min(max(idle, sum(supply.up[machine].slots for machine in chosen & left_s.keys())), most_idle)
        takes_s: dict[str, float] = {}
        is_wasteful = idle >= WASTEFUL_MACHINES * supply.slots and idle >= WASTEFUL_IDLE * need.wanted
        for demand in (tenant.demand for tenant in tenants):
            # Sharing jobs leave only small gaps, so a job that is packed would end up on many machines.
            is_packed = demand.sharing is None or demand.sharing.is_packed
            stays = demand.anchored or (is_packed and need.shared >= 2 * supply.slots)
            is_late_anyway = demand.slack_s <= -max(demand.pause_s, FAR_BEHIND_S)
            if stays or not (
                self._history.affordable(now, demand, EMPTYING_PAUSES_APART if demand.sharing else PAUSES_APART)
                or (is_wasteful and is_late_anyway)
            ):
                for machine in (*demand.held, demand.coordinator or ""):
                    if stays or not (demand.busy and machine in chosen):  # it may be leaving that machine now
                        left_s.pop(machine, None)
            for machine in left_s.keys() & demand.members.keys():
                handoff_s = self._history.took_s.get(demand.job, 0.0) + 1
                # A job with slow handoffs is asked as early as any is, though it may not be in time.
                takes_s[machine] = max(takes_s.get(machine, QUICKEST_EMPTYING_S), min(handoff_s, 0.75 * EMPTYING_S))
        ranked = [
            (
                machine not in chosen,
                occupancy.at_usual_cost(machine) * WORKER_MOVE_SLOT_S + left * supply.up[machine].slots,
                machine,
            )
            for machine, left in left_s.items()
            if machine in chosen or ledger.settings.bills_by_second or left >= takes_s.get(machine, -math.inf)
        ]
        self.leaving = _can_be_emptied([machine for _, _, machine in sorted(ranked)], idle, supply, tenants, occupancy)


def _can_be_emptied(
    candidates: list[str], idle: float, supply: Supply, tenants: Sequence[Tenant], occupancy: Occupancy
) -> list[str]:
    """The first machines, of `idle` slots at most, whose workers all fit in the gaps that the others have."""
    if not candidates:
        return []
    # Each worker's share, and how much of that must fit. One that shares may overfill a machine a little.
    shares: dict[str, list[tuple[float, float]]] = {machine: [] for machine in candidates}
    for tenant in tenants:
        for machine in shares.keys() & tenant.workers.keys():
            shares[machine] += [(tenant.wants, tenant.wants - tenant.leeway(supply.slots))] * tenant.workers[machine]
    planned = occupancy.planned.copy()
    cores = {machine.id: machine.slots for machine in supply.usable() if machine.id not in supply.slow}
    by_kind = {
        kind: Vacancies((m for m in cores if supply.up[m].arithmetic == kind), cores, planned)
        for kind in {supply.up[machine].arithmetic for machine in candidates}
    }
    leaving: list[str] = []
    moving = 0
    for machine in candidates[: int(idle // supply.slots) + SPARE_CANDIDATES]:
        if supply.up[machine].slots > idle:
            continue
        vacancies = by_kind[supply.up[machine].arithmetic]
        workers = sorted(shares[machine], reverse=True)
        emptiest = islice(filter(machine.__ne__, chain.from_iterable(vacancies.groups(0.0))), len(workers))
        heap = sorted((planned[other] - cores[other], other) for other in emptiest)
        for share, firm in workers:
            if not heap or heap[0][0] + firm > ROUNDING:
                break
            heapq.heapreplace(heap, (heap[0][0] + share, heap[0][1]))
        else:
            leaving.append(machine)
            idle -= supply.up[machine].slots
            filled = {other: cores[other] + excess for excess, other in heap} | {machine: supply.up[machine].slots}
            planned.update(filled)
            vacancies.mark_changed(filled)
        moving += bool(workers)
        if idle < supply.slots or moving >= MOST_EMPTYING:
            break
    return leaving
