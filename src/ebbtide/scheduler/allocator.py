"""The allocator: one pass decides where each job's workers go, what it may claim, and which machines to hold.

 admit        which jobs run, on which arithmetic, and with how many cores      admit, admit_*
 consolidate  which machines are to be emptied                                  consolidate
 place        where workers go, and which of them move                          place, place_*
 claim        how far claims can rise                                           claim
 provision    which machines are released, and how many are launched            provision

The steps read the machines from a `supply.Supply`, and record their changes in an `occupancy.Occupancy`. A pass does
a bounded amount of work (`effort`), and leaves the rest to the next.
"""

import math
from collections.abc import Container, Sequence

from ebbtide.base.work import Work, finish
from ebbtide.scheduler.admit import owners_caps, within_capacity, within_quota
from ebbtide.scheduler.admit_arithmetic import Matching
from ebbtide.scheduler.claim import SHORT_PART, claim_of, raise_claims, with_few_cuts
from ebbtide.scheduler.consolidate import Consolidator, HandoffHistory
from ebbtide.scheduler.effort import Effort
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.occupancy import Occupancy
from ebbtide.scheduler.place import Placement
from ebbtide.scheduler.place_balancer import Balancer
from ebbtide.scheduler.plan import ROUNDING, Cause, Demand, Grant, Plan, Stage, Wait
from ebbtide.scheduler.provision import Need, Provisioner
from ebbtide.scheduler.sizes import Sizes
from ebbtide.scheduler.supply import SlowMachineReports, Supply
from ebbtide.scheduler.tenant import Tenant
from ebbtide.scheduler.vain_waits import VainWaits

BALANCE_EVERY_S = 3.0
SWAP_ROOM_S = 120.0  # the pool keeps room for swaps for this long after one has lacked it
GATHER_AFTER_S = 30.0  # by then, most new jobs have begun to share


class Allocator:
    """Makes plans. It remembers only hints that keep its choices steady, so a new one may take over at any pass."""

    def __init__(self) -> None:
        self._matching = Matching()
        self._slow = SlowMachineReports()
        self._handoffs = HandoffHistory()
        self._consolidator = Consolidator(self._handoffs)
        self._provisioner = Provisioner()
        self._effort = Effort()
        self._vain_waits = VainWaits()
        self._waits: list[Wait] = []  # of the last pass's placement
        self._balanced_at = self._lacked_room_at = -math.inf
        self._retried: set[str] = set()  # see `Supply`
        self._held_back: set[str] = set()  # jobs whose machines had no room for their claims in the last pass

    def plan(self, now: float, ledger: Ledger, demands: Sequence[Demand]) -> Plan:
        return finish(self.planning(now, ledger, demands))

    def planning(
        self, now: float, ledger: Ledger, demands: Sequence[Demand], only_recoveries: bool = False
    ) -> Work[Plan]:
        """`plan` as a generator that yields between slices of work. Its arguments must not change until it ends."""
        demands, pausing = self._vain_waits.pause(now, with_few_cuts(demands))
        sizes = Sizes(ledger)
        match = self._matching.match(now, ledger, sizes, demands)
        freeing, stuck = self._handoffs.update(now, demands)
        slow = self._slow.update(now, match.jobs, ledger.by_state[State.UP])
        supply = Supply(now, ledger, sizes, match.jobs, slow, freeing, self._retried)
        has = [demand.granted for demand in match.jobs]
        caps = (yield from owners_caps(match.jobs)) | match.queue.caps(match.jobs)
        allowed, gathering = within_quota(match.jobs, has, supply.quota_slots, caps)
        fair = allowed
        if supply.short:
            fair = within_capacity(match.jobs, has, allowed, supply.cores + supply.booting_slots)
        tenants = [Tenant(demand, cores) for demand, cores in zip(match.jobs, fair, strict=True)]
        yield
        admitted = {demand.job for demand in match.jobs}
        others = (Tenant(d, d.cores) for d in demands if d.job not in admitted and d.held)
        occupancy = Occupancy([*tenants, *others], self._effort)
        self._effort.begin_pass()
        yield

        swaps_wait = now - self._lacked_room_at < SWAP_ROOM_S
        need = Need(supply, match, allowed, stuck, gathering, swaps_wait, occupancy)
        if self._provisioner.is_adding_for_blocked_jobs or only_recoveries:
            self._consolidator.cancel()
        else:
            self._consolidator.consolidate(supply, need, tenants, occupancy)
        leaving = self._consolidator.leaving
        why = f"{need.cores - need.wanted:.0f} slots are idle, so it can be released"
        too_small = dict.fromkeys(supply.small_hosts.to_release(occupancy.occupied), "no waiting worker fits on it")
        closed = too_small | dict.fromkeys(leaving, why) | supply.avoided()

        for tenant in (tenant for tenant in tenants if tenant.sharing.may_lodge):
            tenant.is_packed = not tenant.is_scattered(supply.slots) and closed.keys().isdisjoint(tenant.workers)
        placement = Placement(supply, occupancy, closed, tenants, match.mixed)
        may_balance = yield from placement.run(only_recoveries)
        restarted = (t for t in tenants if t.demand.stage is Stage.RECOVERING and not t.demand.may_be_at_fault)
        self._retried = supply.barred & self._retried.union(*(t.workers.keys() & t.demand.barred for t in restarted))
        plan = Plan(waits=match.waits + self._all_waits(placement, tenants), is_urgent=placement.is_urgent)
        plan.backfilled, plan.preempted = match.queue.backfilled, match.queue.preempted
        is_due = now - self._balanced_at >= BALANCE_EVERY_S or any(t.reasons and not t.whole for t in tenants)
        if may_balance and is_due:
            self._balanced_at = now
            yield from self._balance(supply, occupancy, tenants)

        not_yet_raised = raise_claims(tenants, occupancy, ledger.machines)
        yield
        self._held_back = set()
        for tenant in (tenant for tenant in tenants if tenant.workers):
            claim = claim_of(tenant, occupancy, ledger.machines)
            _add_to_plan(plan, tenant, claim, supply, closed)
            if claim is not None and tenant.demand.job not in not_yet_raised:
                self._note_shortfall(plan, tenant, claim, supply)
            yield

        _blame_caps(plan, tenants, caps, match.queue.is_handing_over)
        used = occupancy.occupied.union(*(grant.workers for grant in plan.grants))
        if not only_recoveries:
            self._vain_waits.update(supply, demands, plan.waits, used)
        plan.waits += pausing
        empty = {machine: why for machine, why in closed.items() if machine not in used}
        plan.leaving = {*leaving, *empty}
        queued, stranded = placement.queued, placement.stranded
        self._provisioner.provision(plan, supply, need, empty, leaving, queued, stranded, self._held_back)
        return plan

    def _all_waits(self, placement: Placement, tenants: Sequence[Tenant]) -> list[Wait]:
        """A job that the pass did not reach waits for the same reason as before."""
        answered = {wait.job for wait in placement.waits}.union(t.demand.job for t in tenants if t.reasons)
        unanswered = self._effort.skipped - answered
        self._waits = placement.waits + [wait for wait in self._waits if wait.job in unanswered]
        return self._waits

    def _note_shortfall(self, plan: Plan, tenant: Tenant, claim: float, supply: Supply) -> None:
        """Lists a job as waiting if its claim is well short, or if it still shares though it wants whole cores."""
        demand = tenant.demand
        if tenant.sharing.needs_home and tenant.is_scattered(supply.slots):
            self._held_back.add(demand.job)
        if demand.sharing and (claim >= SHORT_PART * demand.cores or demand.sharing.is_undemanding):
            return
        may_have = min(tenant.cores, tenant.size)
        is_held_back = claim < SHORT_PART * may_have or (not demand.sharing and may_have == tenant.size)
        if is_held_back and not demand.busy:
            self._held_back.add(demand.job)
        if tenant.size == demand.size:  # or it is listed already, as waiting for workers
            missing = max(may_have - claim, tenant.least) if is_held_back else 0.0
            plan.waits.append(supply.explain(tenant, demand.size, missing, 0.0, 0.0, "more to raise its claim"))

    def _balance(self, supply: Supply, occupancy: Occupancy, tenants: Sequence[Tenant]) -> Work[None]:
        """Evens out the machines. The jobs that were moved longest ago are moved first."""
        now, handoffs = supply.now, self._handoffs
        sharers = [t for t in tenants if not t.whole and t.demand.stage is Stage.RUNNING]
        # A job loses time while it has far too many workers on one machine, or while a machine has more claims
        # than cores. So it moves even without slack.
        overbooked = set(filter(occupancy.is_overbooked, occupancy.cores))
        squeezed = {t.demand.job for t in sharers if not overbooked.isdisjoint(t.workers)}
        # A job that stays together gets its room from its guests. It moves only if it has none that could.
        packed = _staying_in_one_piece(sharers, occupancy, supply.slots)
        pressed = [t for t in packed if t.demand.job in self._held_back or t.demand.job in squeezed]
        crowded = {m for t in pressed for m in t.workers if occupancy.planned[m] > occupancy.cores.get(m, math.inf)}
        guests = {t for t in sharers if t not in packed or t.is_scattered(supply.slots)} if crowded else set()
        guestless = crowded.difference(*(t.workers for t in guests))

        def may_move(tenant: Tenant) -> bool:
            if tenant in packed:
                return not (crowded if tenant in guests else guestless).isdisjoint(tenant.workers)
            must = tenant.reasons or tenant.demand.job in squeezed or not crowded.isdisjoint(tenant.workers)
            return bool(must) or handoffs.affordable(now, tenant.demand) or occupancy.is_concentrated(tenant)

        movable = [tenant for tenant in sharers if not tenant.demand.busy and may_move(tenant)]
        movable.sort(key=lambda tenant: handoffs.still_since[tenant.demand.job])
        shared = set().union(*(tenant.workers for tenant in sharers))
        # A suspect machine is not replaced, so jobs that lack cores must use it.
        shunned = supply.barred.union(supply.slow) if self._held_back else supply.last_resort
        scattered = [tenant for tenant in tenants if self._is_scattered(tenant, supply)]
        for kind in sorted({tenant.demand.arithmetic for tenant in (*movable, *scattered) if not tenant.whole}):
            machines = [machine for machine in occupancy.open[kind] if machine not in shunned]
            alike = [tenant for tenant in movable if tenant.demand.arithmetic == kind]
            balancer = Balancer(occupancy, machines, alike, shared)
            yield from balancer.gather_all([tenant for tenant in scattered if tenant.demand.arithmetic == kind])
            yield from balancer.run(self._held_back | squeezed)
            if balancer.lacks_room:
                self._lacked_room_at = now

    def _is_scattered(self, tenant: Tenant, supply: Supply) -> bool:
        """Whether a job that is to be packed has for a while been on far more machines than it needs."""
        demand = tenant.demand
        if not tenant.is_packed or demand.busy or demand.anchored or demand.stage is not Stage.RUNNING:
            return False
        is_settled = supply.now - self._handoffs.still_since[demand.job] >= GATHER_AFTER_S
        return (is_settled or tenant.sharing.needs_home) and tenant.is_scattered(supply.slots)


def _staying_in_one_piece(sharers: Sequence[Tenant], occupancy: Occupancy, slots: int) -> set[Tenant]:
    """Packed jobs, and those that only lodgers keep from whole cores. Split up, they would crowd other hosts out."""
    lodgings = {m for t in sharers if t.sharing.stays_together and t.is_scattered(slots) for m in t.workers}

    def will_fit(tenant: Tenant) -> bool:
        others = tenant.workers.keys() - lodgings
        return all(occupancy.planned[m] <= occupancy.cores.get(m, 0) + ROUNDING for m in others)

    return {t for t in sharers if t.is_packed or (not t.demand.sharing and not t.is_scattered(slots) and will_fit(t))}


def _blame_caps(plan: Plan, tenants: Sequence[Tenant], caps: dict[str, float], is_handing_over: bool) -> None:
    """Names the true cause for each waiting job that runs, and is allowed all that its cap leaves it."""
    capped = {t.demand.job: t.demand for t in tenants if t.cores >= caps.get(t.demand.job, math.inf) - ROUNDING}
    for place, wait in enumerate(plan.waits):
        if (demand := capped.get(wait.job)) is None or demand.stage is not Stage.RUNNING:
            continue
        if demand.turn.is_backfilled:
            reason = "it started ahead of its turn, and gets no more cores until the jobs ahead of it have started"
            plan.waits[place] = Wait(wait.job, Cause.QUOTA, wait.size, reason)
        elif is_handing_over:
            plan.waits[place] = Wait(wait.job, Cause.QUOTA, wait.size, "the free cores are kept for a waiting job")
        else:
            reason = f"{demand.owner_quota} leaves it {caps[wait.job]:.4g} of the {demand.cores:.4g} that it wants"
            plan.waits[place] = Wait(wait.job, Cause.OWNER_QUOTA, wait.size, reason)


def _add_to_plan(plan: Plan, tenant: Tenant, claim: float | None, supply: Supply, closed: dict[str, str]) -> None:
    """Adds to the plan whatever has changed for one job."""
    demand, workers = tenant.demand, tenant.workers
    present = demand.coordinator if demand.stage is Stage.RUNNING else None
    leave = supply.draining if demand.anchored else closed
    if not demand.busy and (tenant.reasons or present in leave):
        coordinator = _coordinator_machine(present, workers, leave, closed, supply.ledger.reachable)
        # The coordinator moves alone only if no worker must follow it: the job would be busy when their slots come.
        if not tenant.reasons and present not in (coordinator, *workers):
            tenant.reasons.append(f"its coordinator leaves {present}: {closed[present or '']}")
        if tenant.reasons:
            reason = "; ".join(tenant.reasons)
            plan.grants.append(Grant(demand.job, workers, coordinator, reason, demand.arithmetic, claim, demand.width))
    if not tenant.reasons and claim != demand.claim:
        plan.claims[demand.job] = claim


def _coordinator_machine(
    present: str | None, workers: dict[str, int], leave: Container[str], closed: Container[str], reachable: set[str]
) -> str:
    """A coordinator stays on a machine of its workers. Elsewhere, it would add a machine whose loss hurts the job."""
    if present in workers and present not in leave:
        return present
    best = max(workers, key=lambda machine: (machine in reachable and machine not in closed, workers[machine]))
    return best if present is None or (best in reachable and best not in closed) else present
