"""The allocator's third step: gives each job the workers that it asks for, as far as there is room.

In order of rank: recoveries; shrinks, and workers on machines that are draining; new jobs, as far as machines on their
way would not start them in time; growth, least slack first; the other new jobs; then moves off other closed machines.
A job that cannot be served keeps the free cores from those behind it, so that small requests cannot starve it.

Where a pass cannot reach every job (see `effort`), those that recover, leave a machine or start get it to themselves.
"""

import bisect
import math
from collections.abc import Sequence
from itertools import accumulate

from ebbtide.base.work import Work
from ebbtide.scheduler.ledger_records import Machine
from ebbtide.scheduler.machine_costs import MachineCosts
from ebbtide.scheduler.occupancy import Occupancy
from ebbtide.scheduler.place_gaps import GapJoiner
from ebbtide.scheduler.place_picker import Picker
from ebbtide.scheduler.plan import ROUNDING, Stage, Wait
from ebbtide.scheduler.supply import BARRED_REASON, Supply
from ebbtide.scheduler.tenant import Tenant

SHORT_SLACK_S = 15.0  # with less, a job that cannot catch up leaves machines that are slower than its first ones
START_LEAD_S = 8.0  # a new job counts on machines launched up to this long after its submission
CHOOSY_S = 30.0  # a new job that has waited this long, with no machine on its way, takes whatever gaps there are
LEAST_STEP = 0.15  # part of a growth is worth a move of its own if it adds this much to the job's size
MANY_RECOVERING = 2000  # workers. A pass that places so many does nothing else, since more are likely to follow.


class Placement:
    """One pass of placement. It changes the tenants' workers, and lists the jobs that must wait."""

    def __init__(
        self,
        supply: Supply,
        occupancy: Occupancy,
        costs: MachineCosts,
        closed: dict[str, str],
        tenants: Sequence[Tenant],
        is_mixed: bool,
    ) -> None:
        """`closed` gives the machines that are to be emptied, each with the reason. `is_mixed` is as in `Match`."""
        self.waits: list[Wait] = []
        self.queued = 0.0  # the cores that they wait for
        self.stranded = 0.0  # the part of those with no room anywhere, for a start, a recovery or a preemption
        self._supply, self._occupancy, self._closed, self._tenants = supply, occupancy, closed, tenants
        self._costs = costs
        self.is_urgent = False  # jobs that have to leave a machine were not all reached
        self._effort, self._emptied = occupancy.effort, closed.keys() - supply.avoided().keys()
        # A new job waits for machines of its own only if they come soon. A mixed pool adds none while it has the cores.
        is_slow = any(supply.now - first.launched_at > supply.ledger.settings.boot_s for first in supply.in_queue[:1])
        may_wait = not is_slow and (supply.coming or not (supply.is_full or is_mixed))
        choosy_since = math.inf if not may_wait else -math.inf if supply.coming else supply.now - CHOOSY_S
        self._picker = Picker(occupancy, supply.last_resort, choosy_since)

    def run(self, only_recoveries: bool = False) -> Work[bool]:
        """Returns False if it stopped early, in which case the free cores are owed to jobs that it did not reach."""
        supply, closed, effort = self._supply, self._closed, self._effort
        ready = [t for t in self._tenants if not t.demand.busy and t.demand.size]
        if recovering := [t for t in ready if t.demand.stage is Stage.RECOVERING]:
            self._occupancy.offer([*supply.usable(), *self._irreplaceable()])
            yield from self._recover(sorted(recovering, key=least_slack_first))
            if sum(tenant.size for tenant in recovering) >= MANY_RECOVERING:
                return self._skip(ready)
        self._occupancy.offer(machine for machine in supply.usable() if machine.id not in closed)
        if only_recoveries:
            return self._skip(ready)
        yield
        running = [
            t
            for t in ready
            if t.demand.stage is Stage.RUNNING
            and (t.demand.size != t.size or t.demand.coordinator in closed or self._unfit(t))
        ]
        running.sort(key=least_slack_first)
        evicted = {t.demand.job for t in running if not supply.draining.keys().isdisjoint(t.workers)}
        giving_up = [t for t in running if t.demand.size < t.size or t.demand.job in evicted]
        for tenant in effort.step("give up", giving_up):
            if tenant.demand.size < tenant.size:
                self._shrink(tenant)
            self._leave(tenant, [machine for machine in tenant.workers if machine in supply.draining])
            yield
        new = [t for t in ready if t.demand.stage is Stage.NEW]
        self.is_urgent = not evicted.isdisjoint(effort.skipped)
        later = None if self.is_urgent else self._start_urgent(new) if supply.starts_first else new
        if later is None:
            return self._skip(ready)
        for tenant in effort.step("grow", [t for t in running if t.demand.size > t.size]):
            self._grow(tenant)
            yield
        effort.begin_step()
        for tenant in later:
            free = self._occupancy.free(tenant.demand.arithmetic) + tenant.demand.advance
            is_left_over = tenant.demand.cores <= free + ROUNDING
            if not (is_left_over and self._start(tenant)):
                self._wait(tenant, tenant.demand.size, keep=tenant.demand.size if is_left_over else 0)
            elif effort.is_used_up:
                return self._skip(ready)
            yield
        # The largest workers go first, as they did in the trial that found that these machines can be emptied.
        moving = [t for t in running if (t.reasons and t.whole) or self._unfit(t)]
        for tenant in effort.step("move", sorted(moving, key=lambda tenant: -tenant.wants)):
            unwanted = self._unfit(tenant) - supply.draining.keys()
            self._leave(tenant, sorted(filter(tenant.demand.leaves, unwanted)))
            if tenant.reasons and tenant.whole and not (self.queued or tenant.demand.exact or tenant.demand.anchored):
                self._picker.gather(tenant)
            yield
        return True

    def _skip(self, tenants: Sequence[Tenant]) -> bool:
        self._effort.skipped.update(tenant.demand.job for tenant in tenants if not tenant.reasons)
        return False

    def _unfit(self, tenant: Tenant) -> set[str]:
        """Those of a tenant's machines that are closed, that it has barred, or that are making it late."""
        machines, is_short = tenant.workers.keys(), tenant.demand.slack_s < SHORT_SLACK_S
        slower = [m for m in machines if self._costs.is_too_slow(m, tenant)] if is_short else []
        return (machines & self._closed.keys()).union(machines & tenant.demand.barred, slower)

    def _irreplaceable(self) -> list[Machine]:
        """The drained machines that a job may recover on, since it would otherwise wait for others to end."""
        supply = self._supply
        if not supply.is_full or supply.booting:
            return []
        kept = {id for id in supply.drained if supply.obstacle or self._occupancy.planned[id] > ROUNDING}
        return [supply.drained[id] for id in sorted(kept & supply.ledger.reachable)]

    def _recover(self, tenants: list[Tenant]) -> Work[None]:
        """Gives every recovering job its minimum first, so that none waits while another has more than its minimum."""
        picker, supply = self._picker, self._supply
        for tenant in tenants:
            if sum(picker.reclaimable(tenant).values()) >= _least(tenant):
                picker.reclaim(tenant, _least(tenant))
            yield
        waiting = []
        # A job that could not be moved later must not take the only room that a wider one will have.
        for tenant in sorted(
            (t for t in tenants if not t.size), key=lambda t: (not t.demand.gives_way, -t.demand.width)
        ):
            least = _least(tenant)
            if least <= sum(self._rooms_to_run(tenant, least, wanted=False).values()):
                picker.reclaim(tenant, least)
                more = least - tenant.size
                picker.take(tenant, more, self._rooms_to_run(tenant, more, wanted=False))
            elif tenant.demand.width > 1 and supply.quota_slots - supply.cores < self._cores_for(tenant, least):
                self._wait_to_recover(tenant)
            else:
                waiting.append(tenant)
            yield
        for tenant in sorted(waiting, key=least_slack_first):
            self._wait_to_recover(tenant)
        served = [tenant for tenant in tenants if tenant.size]
        for tenant in served:
            picker.reclaim(tenant, tenant.allowed - tenant.size)
            yield
        for tenant in served:
            if (more := tenant.allowed - tenant.size) > 0:
                picker.take(tenant, more, picker.rooms(tenant, more, wanted=False))
            tenant.reasons.append(f"recovers on {tenant.size} of the {tenant.demand.size} workers that it wants")
            self._effort.count_grant(tenant)
            yield

    def _wait_to_recover(self, tenant: Tenant) -> None:
        least, supply = _least(tenant), self._supply
        # A lost machine fills the quota for a moment yet. Room that a wide job gave up then might never come back.
        most = supply.quota_slots if tenant.demand.width > 1 and not supply.obstacle else supply.cores + supply.coming
        is_hopeless = supply.is_full and least * tenant.wants > most
        self.stranded += self._wait(tenant, least, keep=0 if is_hopeless else least, size=least)

    def _start_urgent(self, new: list[Tenant]) -> list[Tenant] | None:
        """Starts, or keeps cores for, the jobs that machines on their way would not start in time.

        Returns the rest, or None if the starts have used up the pass's effort.
        """
        self._effort.begin_step()
        supply = self._supply
        launches = sorted((machine.launched_at, machine.slots) for machine in supply.booting) if new else []
        slots_by_then = list(accumulate((slots for _, slots in launches), initial=0))
        later, counted_on, may_come = [], 0.0, supply.coming or supply.ledger.held < supply.quota
        for tenant in new:
            due_at, cores = tenant.demand.submitted_at + START_LEAD_S, tenant.demand.cores
            in_time = max(0, slots_by_then[bisect.bisect_right(launches, (due_at, math.inf))] - counted_on)
            if (supply.now < due_at and may_come) or in_time >= cores:
                later.append(tenant)
                counted_on += cores
            elif not self._start(tenant):
                keep = tenant.demand.size - int(in_time / tenant.wants)
                self.stranded += self._wait(tenant, tenant.demand.size, keep)
                counted_on += in_time
            elif self._effort.is_used_up:
                return None
        return later

    def _start(self, tenant: Tenant) -> bool:
        rooms, demand = self._rooms_to_run(tenant, tenant.demand.size), tenant.demand
        is_short = sum(rooms.values()) < demand.size
        may_squeeze = is_short and (demand.sharing or demand.advance)
        if may_squeeze and demand.cores <= self._occupancy.free(demand.arithmetic) + demand.advance + ROUNDING:
            # Its cores are there, but in fractions or in advance. So it is squeezed in, and machines are then levelled.
            rooms = self._rooms_to_run(tenant, demand.size, wanted=False)
        if sum(rooms.values()) >= demand.size:
            self._picker.take(tenant, demand.size, rooms)
            tenant.reasons.append(f"starts with {demand.size} workers: {demand.reason}")
            self._effort.count_grant(tenant)
        return bool(tenant.reasons)

    def _rooms_to_run(self, tenant: Tenant, count: int, wanted: bool = True) -> dict[str, int]:
        """For workers without which the job cannot go on. A barred machine is better than none."""
        return self._picker.rooms(tenant, count, wanted, barred=self._supply.slow.keys() & tenant.demand.barred)

    def _grow(self, tenant: Tenant) -> None:
        """Adds workers. A sharing job divides its cores among them; any other job needs a free core for each."""
        demand, size, supply = tenant.demand, tenant.size, self._supply
        goal, exact = tenant.allowed, demand.exact
        if exact and tenant.whole and size < demand.regains:
            goal, exact = min(goal, demand.regains), False
        # A job that is below its own size takes a whole machine when no more are to be had, or that would stand empty.
        is_below = size * demand.width < demand.reserved
        takes_any = (supply.is_full or bool(supply.in_queue)) and not supply.booting and is_below
        machine = max(supply.slots // demand.width, 1) if takes_any else math.inf
        if not demand.sharing:
            is_final = goal == demand.size or (demand.exact and goal == demand.regains > size)
            goal = goal if is_final or (goal >= min(size * (1 + LEAST_STEP), size + machine) and not exact) else size
        if tenant.whole:
            reach = min(goal, size + sum(self._picker.rooms(tenant, goal - size).values())) if goal > size else size
        else:
            free = self._occupancy.free(demand.arithmetic) + size * tenant.wants + ROUNDING
            reach = goal if demand.sharing or goal <= free else size
        # Growing part of the way costs a second resize. So the step must be large, and the missing cores not imminent.
        is_step = not exact and reach - size >= min(max(size * LEAST_STEP, (goal - size) / 3), machine)
        if reach > size and (reach == goal or (is_step and (goal - reach) * demand.width > supply.coming_soon)):
            self._resize(tenant, reach)
        if tenant.size < demand.size:
            missing = max(goal - tenant.size, 0)
            self._wait(tenant, missing, keep=missing)

    def _shrink(self, tenant: Tenant) -> None:
        """Takes workers away. A sharing job that is pinned first waits until the pool has its whole cores."""
        demand = tenant.demand
        lacking = demand.size - demand.granted if demand.exact else 0.0
        if lacking > ROUNDING and tenant.cores < demand.size:
            self._wait(tenant, 0, keep=0)
        elif lacking > ROUNDING and self._occupancy.free(demand.arithmetic) < -ROUNDING:
            self._wait(tenant, math.ceil(lacking / tenant.wants), keep=0)
        else:
            self._resize(tenant, demand.size)

    def _resize(self, tenant: Tenant, size: int) -> None:
        before, picker, demand = tenant.size, self._picker, tenant.demand
        if tenant.whole and size < before:
            picker.give_up(tenant, before - size, self._closed)
        elif tenant.whole:
            picker.take(tenant, size - before, picker.rooms(tenant, size - before))
        else:
            self._reshape(tenant, size)
        if tenant.size != before:
            part = "" if tenant.size == demand.size else f" (of the {demand.size} that it wants)"
            tenant.reasons.append(f"{before} -> {tenant.size} workers{part}: {demand.reason}")

    def _reshape(self, tenant: Tenant, size: int) -> None:
        """Divides a sharing job's cores among `size` workers, and moves those whose machines have no room for that.

        Unless all find a place, the job stays as it is.
        """
        occupancy, demand = self._occupancy, tenant.demand
        before, is_shrink = dict(tenant.workers), size < tenant.size
        least_free = {machine: min(occupancy.unplanned(machine), 0.0) for machine in before}
        occupancy.divide(tenant, size)
        self._picker.thin_out(tenant, tenant.size - size, self._closed)
        for machine in filter(occupancy.cores.__contains__, before):
            leeway = tenant.leeway(occupancy.cores[machine])
            while machine in tenant.workers and occupancy.unplanned(machine) < least_free[machine] - leeway:
                occupancy.shift(tenant, machine, -1)
        homeless = tenant.placeholder()
        if not self._fill_to(tenant, size):
            occupancy.restore(tenant, before)
            if is_shrink:  # a job that cannot grow is listed by `_grow`
                is_asked_for, count = demand.exact or tenant.size > demand.limits.max_workers, size - homeless.size
                self._wait(homeless, count, keep=count if is_asked_for else 0, what=f"to go down to {size} workers")

    def _fill_to(self, tenant: Tenant, size: int) -> bool:
        """Adds workers that share, up to a size. Returns whether all find a place."""
        picker, left = self._picker, size - tenant.size
        left = left and picker.take(tenant, left, picker.rooms(tenant, left))
        return not (left and picker.take(tenant, left, picker.rooms(tenant, left, wanted=False)))

    def _leave(self, tenant: Tenant, machines: list[str]) -> None:
        """Moves a tenant's workers off each of these machines for which there is room elsewhere."""
        supply, picker = self._supply, self._picker
        for machine in machines:
            count = tenant.workers[machine]
            is_slower = machine not in self._closed and machine not in tenant.demand.barred
            is_by_choice = is_slower or machine in self._emptied
            barred = self._too_slow(tenant) if is_by_choice else None
            rooms = picker.rooms(tenant, count, barred=barred)
            rooms.pop(machine, None)  # a barred machine may still be open
            if sum(rooms.values()) < count and machine in supply.draining:
                may_wait = supply.may_await_replacement(machine, tenant.demand)
                rooms = rooms if may_wait else self._rooms_to_run(tenant, count, wanted=False)
            elif sum(rooms.values()) < count and not tenant.whole and is_by_choice:
                rooms = picker.rooms(tenant, count, False, barred)  # its cores are there, but in fractions
                if not tenant.sharing.has_spare_ranks:  # it might find no other machine fast enough to relieve it
                    rooms = {m: min(room, self._occupancy.room(tenant, m) + 1) for m, room in rooms.items()}
            # Being split over more machines would slow such a job more than a slow machine does.
            if moves_whole := tenant.is_packed and machine in supply.slow and machine not in supply.barred:
                rooms = {m: room for m, room in rooms.items() if m in tenant.workers or room >= count}
            lacking = count - sum(rooms.values())
            if lacking <= 0:
                why = "it is slower than its others" if is_slower else self._closed.get(machine, BARRED_REASON)
                tenant.reasons.append(f"it moves {count} of its workers off {machine}: {why}")
            elif supply.is_last_chance(machine, tenant.demand) and tenant.size - lacking >= _least(tenant):
                tenant.reasons.append(
                    f"it gives up {lacking} of its workers: {machine} is preempted, and no slot is free"
                )
            else:
                if machine in supply.draining:
                    self._wait(tenant, count, keep=count, size=tenant.size, what=f"to leave {machine}")
                elif moves_whole and supply.slow[machine] and not supply.is_full:
                    self._wait(tenant, count, keep=0, size=tenant.size, what=f"to leave {machine}")
                if math.isfinite(supply.notice_left_s(machine)):
                    self.stranded += self._cores_for(tenant, lacking)
                continue
            self._occupancy.shift(tenant, machine, -count)
            picker.take(tenant, count, rooms)

    def _too_slow(self, tenant: Tenant) -> set[str]:
        """The machines that a tenant is not moved to unless it must be."""
        if tenant.sharing.has_spare_ranks:
            return set(tenant.demand.barred)
        return {m for m in self._occupancy.cores if self._costs.is_too_slow(m, tenant)}.union(tenant.demand.barred)

    def _wait(self, tenant: Tenant, workers: int, keep: int, size: int | None = None, what: str = "") -> float:
        """Lists a tenant as waiting for room for so many workers, and keeps room for `keep` of them from others.

        Returns the cores of new machines that the rest of those would take, or 0 if room may be about to come.
        """
        demand, occupancy, size = tenant.demand, self._occupancy, size or tenant.demand.size
        free, cores = max(occupancy.free(demand.arithmetic), 0.0), workers * tenant.wants
        self.waits.append(self._supply.explain(tenant, size, cores, self.queued, free, what))
        self.queued += self._cores_for(tenant, workers)
        if keep <= 0 or self._supply.is_too_small_for(workers, demand.width):
            return 0.0
        placeholder = tenant.placeholder()
        left = self._picker.take(placeholder, keep, self._picker.rooms(placeholder, keep))
        if (
            left
            and left * tenant.wants <= occupancy.free(demand.arithmetic) + ROUNDING
            and self._join_gaps(tenant, left)
        ):
            return 0.0
        if left and self._supply.has_only_hosts_below(demand.width):  # so the jobs behind it go to those
            for machine in [machine for machine, slots in occupancy.cores.items() if slots >= demand.width]:
                occupancy.overbook(machine, max(occupancy.cores[machine] - occupancy.planned[machine], 0.0))
        return 0.0 if self._supply.may_gain_room else self._cores_for(tenant, left)

    def _join_gaps(self, tenant: Tenant, count: int) -> bool:
        """The cores for these workers are there, but in fractions. So other jobs' workers have to move.

        While a machine could be added instead, only those move that are spread and have the slack for it.
        """
        if self._effort.is_used_up:
            return False
        self._effort.spent += len(self._tenants)
        willing = [t for t in self._tenants if not (t.whole or t.is_packed) and t.demand.has_slack_to_move]
        movers = self._tenants if self._supply.is_full else willing
        if not (self._supply.is_full or (movers and tenant.demand.stage is Stage.NEW and not self._supply.coming)):
            return False
        joiner = GapJoiner(self._occupancy, tenant, movers, self._closed, may_squeeze=self._supply.is_full)
        return joiner.make_room(count) and not self._supply.is_full

    def _cores_for(self, tenant: Tenant, workers: int) -> float:
        """The cores of new machines that so many workers take, with the fractions that they cannot use."""
        slots = max(self._supply.slots, tenant.demand.width)
        return workers * slots / int(slots / tenant.wants + ROUNDING)


def least_slack_first(tenant: Tenant) -> tuple[float, float]:
    return tenant.demand.slack_s, tenant.demand.submitted_at


def _least(tenant: Tenant) -> int:
    """The fewest workers with which it runs. A size that it has yet to be granted does not lift it over a quota."""
    demand = tenant.demand
    return min(demand.limits.min_workers, demand.size, max(tenant.allowed, demand.size_before_pin or demand.size))
