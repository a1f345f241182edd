"""Moves sharing jobs' workers from the fullest machines to the idlest. No job's size changes.

A job runs at the pace of its fullest machine, so cores that stand idle on its others are wasted. And a machine that is
mostly one job's stands idle whenever that job waits. So a job is first spread, and the machines are then levelled.
"""

from collections.abc import Container, Sequence
from itertools import chain, islice

from ebbtide.base.work import Work
from ebbtide.scheduler.consolidate import HandoffHistory
from ebbtide.scheduler.effort import SEARCH
from ebbtide.scheduler.machine_costs import MachineCosts
from ebbtide.scheduler.occupancy import Occupancy
from ebbtide.scheduler.plan import ROUNDING, Stage
from ebbtide.scheduler.supply import Supply
from ebbtide.scheduler.tenant import Tenant

# A handoff is made only for a gap of so many workers, and of this part of a machine.
WORTH_WORKERS, WORTH_PART = 1.3, 0.08
FOLLOWING_WORKERS = 1.05  # the gap for which one more worker goes along
OVERFULL_PART = 0.04  # of its cores: a machine that is planned for this much beyond them is relieved of any gap
# The least time between a job's handoffs, and the least in pauses: to level machines, and to relieve an overfull one.
STILL_S, STILL_PAUSES = 60.0, 50.0
URGENT_STILL_S, URGENT_PAUSES = 15.0, 40.0
CHOICE = 8  # machines that a job considers, besides its own and one for each that it must spread to


class Leveller:
    """One pass over the jobs that share."""

    def __init__(
        self, supply: Supply, occupancy: Occupancy, history: HandoffHistory, costs: MachineCosts, has_surplus: bool
    ) -> None:
        """If the pool `has_surplus`, an empty machine is left so, unless another is overfull."""
        self._now, self._occupancy, self._history, self._costs = supply.now, occupancy, history, costs
        self._has_surplus, self._slow = has_surplus, supply.slow
        self._shunned = supply.last_resort  # those that are not slow may still relieve an overfull machine
        self._crowded = occupancy.crowded()
        self._residents: dict[str, list[Tenant]] = {}  # that may make room for a job that spreads

    def run(self, tenants: Sequence[Tenant]) -> Work[None]:
        """Jobs that move anyway go first, and then those that can make up for a pause, the stillest first."""
        ready = [t for t in tenants if not (t.whole or t.demand.busy) and t.demand.stage is Stage.RUNNING]
        ready.sort(key=lambda t: (not t.reasons, not t.sharing.has_spare_ranks, -self._still_s(t)))
        effort = self._occupancy.effort
        spread = [t for t in ready if not (t.is_packed or t.makes_room) and self._may_level(t)]
        for tenant in spread:
            for machine in tenant.workers:
                self._residents.setdefault(machine, []).append(tenant)
        for tenant in effort.step("spread", spread):
            self._spread(tenant)
            yield
        ready.sort(key=lambda tenant: not tenant.reasons)
        for tenant in effort.step("level", [t for t in ready if t.reasons or self._may_relieve(t)]):
            self._level(tenant)
            yield

    def _still_s(self, tenant: Tenant) -> float:
        return self._history.still_s(self._now, tenant.demand)

    def _may_relieve(self, tenant: Tenant) -> bool:
        """Whether it may be moved off an overfull machine. If it is behind, the pause may cost more than the wait.

        It leaves a crowded one at once, unless the whole pool is short: it would then move again for each new machine.
        """
        is_rested = self._still_s(tenant) >= URGENT_STILL_S
        is_free = tenant.awaits_whole_cores or self._history.affordable(self._now, tenant.demand, URGENT_PAUSES)
        is_crowded = not self._crowded.isdisjoint(tenant.workers)
        return (is_rested and is_free) or (is_crowded and self._occupancy.free(tenant.demand.arithmetic) >= -ROUNDING)

    def _may_level(self, tenant: Tenant) -> bool:
        """Whether it may be moved for idle time alone."""
        demand = tenant.demand
        is_rested = self._still_s(tenant) >= max(STILL_S, STILL_PAUSES * demand.pause_s)
        return bool(tenant.reasons) or (is_rested and self._history.affordable(self._now, demand))

    def _spread(self, tenant: Tenant) -> None:
        """Moves the workers beyond its limit."""
        occupancy, workers = self._occupancy, tenant.workers
        limit = occupancy.limit(tenant, tenant.size)
        if max(workers.values()) <= limit:
            return
        others, moved = self._idlest(tenant, CHOICE + tenant.size // limit, is_pressed=False), False
        refused: set[str] = set()
        for source in [m for m, count in workers.items() if count > limit and m in occupancy.cores]:
            while workers[source] > limit and (target := self._target(tenant, others, limit, refused)):
                if self._exchange(tenant, source, target):
                    moved = True
                else:
                    refused.add(target)
        if moved:
            tenant.reasons.append("its workers are spread over more machines")

    def _exchange(self, tenant: Tenant, source: str, target: str) -> bool:
        """Moves a worker, and other jobs' the other way if it needs their room. Or changes nothing."""
        occupancy = self._occupancy
        least = {m: min(occupancy.unplanned(m), -tenant.leeway(occupancy.cores[m])) for m in (source, target)}
        self._move(tenant, source, target)
        back: list[Tenant] = []
        for other in sorted(self._residents.get(target, ()), key=lambda t: (not t.reasons, t.wants)):
            limit = occupancy.limit(other, other.size)
            while (
                occupancy.unplanned(target) < least[target]
                and other is not tenant
                and self._may_leave(other, target)
                and other.workers.get(source, 0) < limit
                and self._may_enter(other, source)
                and occupancy.processes_that_fit(other, source)
                and occupancy.unplanned(source) - occupancy.share(other, source) >= least[source]
            ):
                self._move(other, target, source)
                back.append(other)
        if occupancy.unplanned(target) < least[target]:
            for other in back:
                self._move(other, source, target)
            self._move(tenant, target, source)
            return False
        for other in back:
            other.reasons = other.reasons or [f"it makes room for job {tenant.demand.job} on {target}"]
            occupancy.effort.count_grant(other)
        return True

    def _level(self, tenant: Tenant) -> None:
        occupancy, workers, may_level = self._occupancy, tenant.workers, self._may_level(tenant)
        is_pressed = any(self._is_overfull(tenant, machine) for machine in workers)
        if not (is_pressed or (may_level and not tenant.is_packed)):
            return
        others = self._idlest(tenant, CHOICE, is_pressed=is_pressed)
        limit = tenant.size if tenant.is_packed else occupancy.limit(tenant, tenant.size)
        first, targets = None, set[str]()
        while sources := [
            machine for machine in workers if self._may_leave(tenant, machine) and machine not in targets
        ]:
            source = min(sources, key=occupancy.spare)
            is_overfull = self._is_overfull(tenant, source)
            target = self._target(tenant, others, limit, (), is_overfull)
            if target is None or target == source:
                break
            is_moving = bool(first or tenant.reasons)
            step = max(tenant.wants, tenant.uses)
            worth = max(WORTH_WORKERS * step, WORTH_PART * occupancy.cores[target])
            gap = occupancy.spare(target) - occupancy.spare(source)
            repays = gap >= (FOLLOWING_WORKERS * step if is_moving else worth) and not tenant.is_packed
            if not ((is_overfull and occupancy.room(tenant, target)) or (repays and (may_level or is_moving))):
                break
            self._move(tenant, source, target)
            first = first or (source, is_overfull)
            targets.add(target)
        if first:
            why = "is above the upper threshold" if first[1] else "has less idle time than others"
            tenant.reasons.append(f"it moves workers off {first[0]}, which {why}")

    def _is_overfull(self, tenant: Tenant, machine: str) -> bool:
        """A job that awaits whole cores tolerates nothing."""
        occupancy = self._occupancy
        if machine not in occupancy.cores:
            return False
        tolerance = max(OVERFULL_PART * occupancy.cores[machine], tenant.leeway(occupancy.cores[machine]))
        return occupancy.unplanned(machine) < -(ROUNDING if tenant.awaits_whole_cores else tolerance)

    def _may_leave(self, tenant: Tenant, machine: str) -> bool:
        """A job keeps a worker beside its coordinator, unless that machine is overfull."""
        stays = machine == tenant.demand.coordinator and not self._is_overfull(tenant, machine)
        return machine in self._occupancy.cores and tenant.workers.get(machine, 0) > stays

    def _may_enter(self, tenant: Tenant, machine: str, is_pressed: bool = False) -> bool:
        is_fast = not self._costs.is_too_slow(machine, tenant)
        return is_fast and machine not in (self._slow if is_pressed else self._shunned)

    def _idlest(self, tenant: Tenant, count: int, is_pressed: bool) -> list[str]:
        """Machines that the tenant could newly go to."""
        occupancy, workers = self._occupancy, tenant.workers
        occupancy.effort.spent += SEARCH + 4 * count + 2 * len(workers)

        def suits(machine: str) -> bool:
            is_kept_empty = self._has_surplus and not is_pressed and occupancy.planned[machine] <= ROUNDING
            return machine not in workers and not is_kept_empty and self._may_enter(tenant, machine, is_pressed)

        groups = occupancy.vacancies(tenant.demand.arithmetic).groups(-1.0)
        return list(islice(filter(suits, chain.from_iterable(groups)), count))

    def _target(
        self, tenant: Tenant, others: list[str], limit: int, refused: Container[str], needs_room: bool = False
    ) -> str | None:
        occupancy, workers = self._occupancy, tenant.workers
        occupancy.effort.spent += 2 * (len(workers) + len(others))
        fitting = (
            machine
            for machine in chain(workers, others)
            if (needs_room or workers.get(machine, 0) < limit)
            and machine not in (self._slow if needs_room else self._shunned)
            and machine not in refused
            and occupancy.processes_that_fit(tenant, machine)
        )

        def rank(machine: str) -> tuple[bool, bool, bool, bool, float]:
            has_room = needs_room and occupancy.room(tenant, machine) > 0
            is_home = has_room and tenant.is_packed and machine in workers
            is_spread = workers.get(machine, 0) < limit
            return has_room, machine not in self._shunned, is_spread, is_home, occupancy.appeal(tenant, machine)

        return max(fitting, key=rank, default=None)

    def _move(self, tenant: Tenant, source: str, target: str) -> None:
        self._occupancy.shift(tenant, source, -1)
        self._occupancy.shift(tenant, target, 1)
