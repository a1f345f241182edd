"""The allocator: one pass decides where each job's workers go, and which machines to hold.

 admit        which jobs run, on which arithmetic, and with how many cores      admit, admit_*
 measure      what work costs on each machine                                   machine_costs
 consolidate  which machines are to be emptied                                  consolidate
 place        where workers go, and which of them must move                     place, place_*
 level        which workers move from full machines to idle ones                level
 provision    which machines are released, and how many are launched            provision, markets

The steps read the machines from a `supply.Supply`, and record their changes in an `occupancy.Occupancy`. A pass does
a bounded amount of work (`effort`), and leaves the rest to the next.
"""

import math
from collections import defaultdict
from collections.abc import Container, Sequence
from zlib import crc32

from msgspec import structs

from ebbtide.autoscale.adaptive import LEAP
from ebbtide.base.work import Work, finish
from ebbtide.scheduler.admit import owners_caps, within_capacity, within_quota
from ebbtide.scheduler.admit_arithmetic import Matching
from ebbtide.scheduler.admit_load import counted_by_load
from ebbtide.scheduler.consolidate import Consolidator, HandoffHistory
from ebbtide.scheduler.effort import Effort
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.level import Leveller
from ebbtide.scheduler.machine_costs import MachineCosts, MachineTimes
from ebbtide.scheduler.markets import to_replace
from ebbtide.scheduler.occupancy import Cores, Occupancy
from ebbtide.scheduler.place import Placement
from ebbtide.scheduler.plan import ROUNDING, Cause, Demand, Grant, Plan, Stage, Wait
from ebbtide.scheduler.provision import Need, Provisioner
from ebbtide.scheduler.sizes import Sizes
from ebbtide.scheduler.supply import SlowMachineReports, Supply
from ebbtide.scheduler.tenant import Tenant
from ebbtide.scheduler.vain_waits import VainWaits

LEVEL_EVERY_S = 3.0
LEAST_CHANGE = 0.1  # of a job's need, for that to be recorded anew
MOST_RECORDED = 50  # such changes in one pass, since each is a write to the record store
MOST_LENDERS = 200  # jobs that begin to share in one pass, for the same reason
USUAL_S = 1200.0  # the memory of the average that gives a job's usual need. It stands still in a drought.
SHORT_FILL = 1.1  # a job whose machines are this much fuller than they should be is listed as waiting


class Allocator:
    """Makes plans. It remembers only hints that keep its choices steady, so a new one may take over at any pass."""

    def __init__(self) -> None:
        self._matching = Matching()
        self._slow = SlowMachineReports()
        self._handoffs = HandoffHistory()
        self._consolidator = Consolidator(self._handoffs)
        self._provisioner = Provisioner()
        self._costs = MachineCosts()
        self._effort = Effort()
        self._vain_waits = VainWaits()
        self._waits: list[Wait] = []  # of the last pass's placement
        self._levelled_at = -math.inf
        self._retried: set[str] = set()  # see `Supply`
        self._usual_needs: dict[str, float] = {}  # by job
        self._averaged_at = -math.inf

    def plan(self, now: float, ledger: Ledger, demands: Sequence[Demand], times: MachineTimes | None = None) -> Plan:
        return finish(self.planning(now, ledger, demands, times=times))

    def planning(
        self,
        now: float,
        ledger: Ledger,
        demands: Sequence[Demand],
        only_recoveries: bool = False,
        times: MachineTimes | None = None,
    ) -> Work[Plan]:
        """`plan` as a generator that yields between slices of work. Its arguments must not change until it ends."""
        demands, pausing = self._vain_waits.pause(now, _with_few_new_lenders(demands))
        if ledger.settings.admit_by_load:
            demands = counted_by_load(demands)
        sizes = Sizes(ledger)
        match = self._matching.match(now, ledger, sizes, demands)
        freeing, stuck = self._handoffs.update(now, demands, ledger.by_state[State.DRAINING])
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
        self._costs.update(now, times or {}, supply.up, occupancy, tenants)
        occupancy.apply_costs(self._costs.costs)
        self._effort.begin_pass()
        yield

        dear = to_replace(supply, match.jobs, lambda demand: self._handoffs.affordable(now, demand))
        need = Need(supply, match, allowed, stuck, gathering, occupancy, dear)
        if self._provisioner.is_adding_for_blocked_jobs or only_recoveries:
            self._consolidator.cancel()
        else:
            self._consolidator.consolidate(supply, need, tenants, occupancy)
        leaving = self._consolidator.leaving
        why = f"{need.cores - need.wanted:.0f} slots are idle, so it can be released"
        too_small = dict.fromkeys(supply.small_hosts.to_release(occupancy.occupied), "no waiting worker fits on it")
        closed = too_small | dict.fromkeys(leaving, why) | supply.avoided()

        placement = Placement(supply, occupancy, self._costs, closed, tenants, match.mixed)
        may_level = yield from placement.run(only_recoveries)
        restarted = (t for t in tenants if t.demand.stage is Stage.RECOVERING and not t.demand.may_be_at_fault)
        self._retried = supply.barred & self._retried.union(*(t.workers.keys() & t.demand.barred for t in restarted))
        plan = Plan(waits=match.waits + self._all_waits(placement, tenants), is_urgent=placement.is_urgent)
        plan.backfilled, plan.preempted = match.queue.backfilled, match.queue.preempted
        plan.yielding = self._yielding(supply, match.jobs)
        is_due = now - self._levelled_at >= LEVEL_EVERY_S or any(t.reasons and not t.whole for t in tenants)
        if may_level and is_due:
            self._levelled_at = now
            has_surplus = need.spare > 0 or need.idle() >= supply.slots
            yield from Leveller(supply, occupancy, self._handoffs, self._costs, has_surplus).run(tenants)
            plan.loads = occupancy.loads(tenants)

        held_back: set[str] = set()
        crowded, unmet = occupancy.crowded(), _unmet(tenants)
        for tenant in (tenant for tenant in tenants if tenant.workers):
            if tenant.demand.stage is Stage.RUNNING and tenant.workers == tenant.demand.members:
                tenant.reasons.clear()  # its moves have cancelled out
            is_whole = tenant.whole or (tenant.awaits_whole_cores and occupancy.make_whole(tenant, ledger.machines))
            _add_to_plan(plan, tenant, None if is_whole else _need_to_record(plan, tenant), supply, occupancy, closed)
            if not is_whole and (missing := _shortfall(tenant, occupancy, unmet)) is not None:
                plan.waits.append(supply.explain(tenant, tenant.size, missing, 0.0, 0.0, "more for its workers"))
                if missing and tenant.awaits_whole_cores and not tenant.demand.busy:
                    held_back.add(tenant.demand.job)
            is_crowded, job = not is_whole and bool(missing or crowded & tenant.workers.keys()), tenant.demand.job
            if is_crowded and (self._provisioner.is_adding_for(job) or not any(occupancy.candidates(tenant, True))):
                held_back.add(job)
            yield

        self._handoffs.still_since.update({grant.job: now for grant in plan.grants})  # it may end before the next pass
        _blame_caps(plan, tenants, caps, match.queue.is_handing_over)
        used = occupancy.occupied.union(*(grant.workers for grant in plan.grants))
        if not only_recoveries:
            self._vain_waits.update(supply, demands, plan.waits, used)
        plan.waits += pausing
        empty = {machine: why for machine, why in closed.items() if machine not in used}
        plan.leaving = {*leaving, *empty}
        queued, stranded = placement.queued, placement.stranded
        self._provisioner.provision(plan, supply, need, empty, leaving, queued, stranded, held_back)
        return plan

    def _yielding(self, supply: Supply, demands: Sequence[Demand]) -> set[str]:
        """In a drought, the jobs that need far more than before it. Their neighbours are not to be late for that."""
        kept = 1.0 if supply.short else math.exp((self._averaged_at - supply.now) / USUAL_S)
        needs, usual = {d.job: d.need for d in demands if d.need}, self._usual_needs
        self._usual_needs = {job: need + kept * (usual.get(job, need) - need) for job, need in needs.items()}
        self._averaged_at = supply.now
        return {job for job, need in needs.items() if supply.short and need > LEAP * self._usual_needs[job]}

    def _all_waits(self, placement: Placement, tenants: Sequence[Tenant]) -> list[Wait]:
        """A job that the pass did not reach waits for the same reason as before."""
        answered = {wait.job for wait in placement.waits}.union(t.demand.job for t in tenants if t.reasons)
        unanswered = self._effort.skipped - answered
        self._waits = placement.waits + [wait for wait in self._waits if wait.job in unanswered]
        return self._waits


def _with_few_new_lenders(demands: Sequence[Demand]) -> Sequence[Demand]:
    """If many jobs want to begin sharing at once, the later ones stay as they are until another pass."""
    lenders = [d.job for d in demands if d.sharing and d.need is None and d.stage is Stage.RUNNING]
    later = set(lenders[MOST_LENDERS:])
    return [structs.replace(d, size=sum(d.members.values()), sharing=None) if d.job in later else d for d in demands]


def _need_to_record(plan: Plan, tenant: Tenant) -> float:
    recorded, need = tenant.demand.need, max(tenant.sharing.need, tenant.least * tenant.size)
    if recorded is None or tenant.reasons:
        return need
    return need if abs(need - recorded) > LEAST_CHANGE * recorded and len(plan.needs) < MOST_RECORDED else recorded


def _unmet(tenants: Sequence[Tenant]) -> Cores:
    """The room that sharing jobs want and are not allowed. Their workers compete for it all the same."""
    unmet: Cores = defaultdict(float)
    for tenant in tenants:
        if not tenant.whole and tenant.demand.sharing and tenant.cores < tenant.demand.cores:
            for machine, count in tenant.workers.items():
                unmet[machine] += count * (min(tenant.demand.cores / tenant.size, 1.0) - tenant.wants)
    return unmet


def _shortfall(tenant: Tenant, occupancy: Occupancy, unmet: Cores) -> float | None:
    """The cores that a job that shares is waiting for, if it waits. They are 0 if it is not allowed them."""
    demand = tenant.demand
    if tenant.size != demand.size:  # it is listed already, as waiting for workers
        return None
    fill = occupancy.fill(tenant)
    lacking = tenant.cores * (1 - 1 / max(fill, 1.0))
    if tenant.awaits_whole_cores:
        return max(lacking, tenant.least) if tenant.cores >= demand.size else 0.0
    if fill > SHORT_FILL:
        return lacking
    is_squeezed = bool(unmet) and fill + occupancy.mean_part(tenant, unmet) > SHORT_FILL
    return 0.0 if is_squeezed or tenant.cores * SHORT_FILL < demand.cores else None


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


def _add_to_plan(
    plan: Plan, tenant: Tenant, need: float | None, supply: Supply, occupancy: Occupancy, closed: dict[str, str]
) -> None:
    """Adds to the plan whatever has changed for one job."""
    demand, workers = tenant.demand, tenant.workers
    present = demand.coordinator if demand.stage is Stage.RUNNING else None
    leave = supply.draining if demand.anchored else closed
    if not demand.busy and (tenant.reasons or present in leave):
        coordinator = _coordinator_machine(present, workers, leave, closed, supply.ledger.reachable)
        # The coordinator moves alone only if no worker must follow it: the job would be busy when their slots come.
        # But it goes ahead of workers that wait out a notice, whose end would leave it no time to follow them.
        is_waiting = not tenant.reasons and any(wait.job == demand.job for wait in plan.waits)
        goes_ahead = is_waiting and supply.has_time_to_go_ahead(present or "", demand)
        if goes_ahead and coordinator == present and not demand.ships_environment:
            others = [m for m in occupancy.open[demand.arithmetic] if m not in closed and m not in demand.barred]
            coordinator = others[crc32(demand.job.encode()) % len(others)] if others else coordinator
        if not tenant.reasons and present != coordinator and (goes_ahead or present not in workers):
            tenant.reasons.append(f"its coordinator leaves {present}: {closed[present or '']}")
        if tenant.reasons:
            reason = "; ".join(tenant.reasons)
            plan.grants.append(Grant(demand.job, workers, coordinator, reason, demand.arithmetic, need, demand.width))
    if not tenant.reasons and need != demand.need:
        plan.needs[demand.job] = need


def _coordinator_machine(
    present: str | None, workers: dict[str, int], leave: Container[str], closed: Container[str], reachable: set[str]
) -> str:
    """A coordinator stays on a machine of its workers. Elsewhere, it would add a machine whose loss hurts the job."""
    if present in workers and present not in leave:
        return present
    best = max(workers, key=lambda machine: (machine in reachable and machine not in closed, workers[machine]))
    return best if present is None or (best in reachable and best not in closed) else present
