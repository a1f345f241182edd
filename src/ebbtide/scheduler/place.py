"""The allocator's third step: gives each job the workers that it asks for, as far as there is room.

In order of rank: recoveries; shrinks, and workers on machines that are draining; new jobs, as far as machines on their
way would not start them in time; growth, least slack first; the other new jobs; then moves off other closed machines.
A job that cannot be served keeps the free cores from those behind it, so that small requests cannot starve it.
"""

import bisect
from collections.abc import Sequence
from itertools import chain, islice

from ebbtide.base.work import Work
from ebbtide.scheduler.occupancy import ROUNDING, Occupancy, Tenant
from ebbtide.scheduler.place_picker import Picker
from ebbtide.scheduler.plan import Stage, Wait
from ebbtide.scheduler.supply import Supply

START_LEAD_S = 8.0  # a new job counts on machines launched up to this long after its submission
LEAST_STEP = 0.15  # part of a growth is worth a move of its own if it adds this much to the job's size
GIVE_UP_S = 30.0  # this long before a preemption, workers that have nowhere to go are given up


class Placement:
    """One pass of placement. It changes the tenants' workers, and lists the jobs that must wait."""

    def __init__(self, supply: Supply, occupancy: Occupancy, closed: dict[str, str]) -> None:
        """`closed` gives the machines that are to be emptied, each with the reason."""
        self.waits: list[Wait] = []
        self.queued = 0.0  # the cores that they wait for
        self._supply, self._occupancy, self._closed = supply, occupancy, closed
        self._picker = Picker(occupancy, supply.last_resort)

    def run(self, tenants: Sequence[Tenant]) -> Work[None]:
        supply, closed = self._supply, self._closed
        ready = [t for t in tenants if not t.demand.busy and t.demand.size]
        if recovering := [t for t in ready if t.demand.stage is Stage.RECOVERING]:
            self._occupancy.offer(supply.usable())
            self._recover(sorted(recovering, key=least_slack_first))
        self._occupancy.offer(machine for machine in supply.usable() if machine.id not in closed)
        yield
        running = [
            t
            for t in ready
            if t.demand.stage is Stage.RUNNING
            and (t.demand.size != t.size or t.demand.coordinator in closed or not closed.keys().isdisjoint(t.workers))
        ]
        running.sort(key=least_slack_first)
        for tenant in running:
            if tenant.demand.size < tenant.size:
                self._resize(tenant, tenant.demand.size)
            self._leave(tenant, [machine for machine in tenant.workers if machine in supply.draining])
            yield
        new = [t for t in ready if t.demand.stage is Stage.NEW]
        later = self._start_urgent(new) if supply.starts_first else new
        for tenant in running:
            if tenant.demand.size > tenant.size:
                self._grow(tenant)
                yield
        for tenant in later:
            is_left_over = tenant.demand.cores <= self._occupancy.free(tenant.demand.arithmetic) + ROUNDING
            if not (is_left_over and self._start(tenant)):
                self._wait(tenant, tenant.demand.size, keep=tenant.demand.size if is_left_over else 0)
            yield
        # The largest workers go first, as they did in the trial that found that these machines can be emptied.
        for tenant in sorted(running, key=lambda tenant: -tenant.wants):
            if not tenant.demand.anchored:
                self._leave(tenant, sorted(closed.keys() & tenant.workers.keys() - supply.draining.keys()))
            if tenant.reasons and tenant.whole and not (self.queued or tenant.demand.exact or tenant.demand.anchored):
                self._picker.gather(tenant)
            yield

    def _recover(self, tenants: list[Tenant]) -> None:
        """Gives every recovering job its minimum first, so that none waits while another has more than its minimum."""
        picker, slow = self._picker, self._supply.slow
        for tenant in tenants:
            if sum(picker.reclaimable(tenant).values()) >= _least(tenant):
                picker.reclaim(tenant, _least(tenant))
        for tenant in (tenant for tenant in tenants if not tenant.size):
            least = _least(tenant)
            # A barred machine that cannot be replaced is better than none.
            even_barred = tenant.demand.barred not in slow
            if least <= sum(picker.rooms(tenant, least, wanted=False, even_barred=even_barred).values()):
                picker.reclaim(tenant, least)
                more = least - tenant.size
                picker.take(tenant, more, picker.rooms(tenant, more, wanted=False, even_barred=even_barred))
            else:
                self._wait(tenant, least, keep=least, size=least)
        served = [tenant for tenant in tenants if tenant.size]
        for tenant in served:
            picker.reclaim(tenant, tenant.allowed - tenant.size)
        for tenant in served:
            if (more := tenant.allowed - tenant.size) > 0:
                rooms = picker.rooms(tenant, more, wanted=False, even_barred=tenant.demand.barred in tenant.workers)
                picker.take(tenant, more, rooms)
            tenant.reasons.append(f"recovers on {tenant.size} of the {tenant.demand.size} workers that it wants")

    def _start_urgent(self, new: list[Tenant]) -> list[Tenant]:
        """Starts, or keeps cores for, the jobs that machines on their way would not start in time. Returns the rest."""
        supply = self._supply
        launches = sorted(machine.launched_at for machine in supply.booting) if new else []
        later, counted_on = [], 0.0
        for tenant in new:
            due_at, cores = tenant.demand.submitted_at + START_LEAD_S, tenant.demand.cores
            in_time = max(0, bisect.bisect_right(launches, due_at) * supply.slots - counted_on)
            if supply.now < due_at or in_time >= cores:
                later.append(tenant)
                counted_on += cores
            elif not self._start(tenant):
                self._wait(tenant, tenant.demand.size, keep=tenant.demand.size - int(in_time / tenant.wants))
                counted_on += in_time
        return later

    def _start(self, tenant: Tenant) -> bool:
        rooms, demand = self._picker.rooms(tenant, tenant.demand.size), tenant.demand
        is_short = sum(rooms.values()) < demand.size
        if is_short and demand.sharing and demand.cores <= self._occupancy.free(demand.arithmetic):
            # Its cores are there, but in fractions. So it starts with less, and its claim rises as far as it can.
            tenant.has = max(tenant.has / 2, tenant.least)
            rooms = self._picker.rooms(tenant, demand.size, wanted=False)
        if sum(rooms.values()) >= demand.size:
            self._picker.take(tenant, demand.size, rooms)
            tenant.reasons.append(f"starts with {demand.size} workers: {demand.reason}")
        return bool(tenant.reasons)

    def _grow(self, tenant: Tenant) -> None:
        """Adds workers. A sharing job divides its claim among them; any other job needs a free core for each."""
        demand, size = tenant.demand, tenant.size
        goal = tenant.allowed
        if not demand.sharing:
            goal = goal if goal == demand.size or (goal >= size * (1 + LEAST_STEP) and not demand.exact) else size
        if tenant.whole:
            reach = min(goal, size + sum(self._picker.rooms(tenant, goal - size).values())) if goal > size else size
        else:
            free = self._occupancy.free(demand.arithmetic) + size * tenant.wants + ROUNDING
            reach = goal if demand.sharing or goal <= free else size
        # Growing part of the way costs a second resize. So the step must be large, and the missing cores not imminent.
        is_step = not demand.exact and reach - size >= max(size * LEAST_STEP, (goal - size) / 3)
        if reach > size and (reach == goal or (is_step and goal - reach > self._supply.coming_soon)):
            self._resize(tenant, reach)
        if tenant.size < demand.size:
            missing = max(goal - tenant.size, 0)
            self._wait(tenant, missing, keep=missing)

    def _resize(self, tenant: Tenant, size: int) -> None:
        before, picker, demand = tenant.size, self._picker, tenant.demand
        if tenant.whole and size < before:
            picker.give_up(tenant, before - size, self._closed)
        elif tenant.whole:
            picker.take(tenant, size - before, picker.rooms(tenant, size - before))
        elif size < before:
            self._narrow(tenant, size)
        else:
            self._widen(tenant, size)
        if tenant.size != before:
            part = "" if tenant.size == demand.size else f" (of the {demand.size} that it wants)"
            tenant.reasons.append(f"{before} -> {tenant.size} workers{part}: {demand.reason}")

    def _narrow(self, tenant: Tenant, size: int) -> None:
        """The workers that stay take over the claim of those that go, as far as their machines have room."""
        occupancy, machines, had = self._occupancy, self._supply.ledger.machines, tenant.has
        self._divide(tenant, size, min(tenant.claim, tenant.cores))
        self._picker.thin_out(tenant, tenant.size - size, self._closed)
        excesses = [(occupancy.granted[m] - machines[m].slots) / n for m, n in tenant.weights() if m in machines]
        if (excess := max(excesses, default=0.0)) > ROUNDING:
            occupancy.count(tenant, -1)
            tenant.has = max(tenant.has - excess, min(had, tenant.has))
            occupancy.count(tenant, 1)

    def _widen(self, tenant: Tenant, size: int) -> None:
        """Divides its claim among more workers: all of them, or none if they do not all find a place."""
        occupancy, picker, before, claim = self._occupancy, self._picker, dict(tenant.workers), tenant.claim
        self._divide(tenant, size, claim)
        left = picker.take(tenant, size - tenant.size, picker.rooms(tenant, size - tenant.size))
        left = left and picker.take(tenant, left, picker.rooms(tenant, left, wanted=False))
        if left and picker.squeeze(tenant, left):
            for machine, count in list(tenant.workers.items()):
                occupancy.shift(tenant, machine, before.get(machine, 0) - count)
            self._divide(tenant, tenant.size, claim)

    def _divide(self, tenant: Tenant, size: int, claim: float) -> None:
        self._occupancy.count(tenant, -1)
        tenant.divide(size, claim)
        self._occupancy.count(tenant, 1)

    def _leave(self, tenant: Tenant, machines: list[str]) -> None:
        """Moves a tenant's workers off each of these machines for which there is room elsewhere."""
        supply, picker = self._supply, self._picker
        for machine in machines:
            count = tenant.workers[machine]
            rooms = picker.rooms(tenant, count)
            if sum(rooms.values()) < count and machine in supply.draining:
                rooms = picker.rooms(tenant, count, wanted=False)
            lacking = count - sum(rooms.values())
            if lacking <= 0:
                tenant.reasons.append(f"it moves {count} of its workers off {machine}: {self._closed[machine]}")
            elif supply.notice_left_s(machine) <= GIVE_UP_S and tenant.size - lacking >= _least(tenant):
                tenant.reasons.append(
                    f"it gives up {lacking} of its workers: {machine} is preempted, and no slot is free"
                )
                if machine == tenant.sharing.serial_machine:  # or its claim there would overbook its other machines
                    self._occupancy.count(tenant, -1)
                    tenant.serial = 0.0
                    self._occupancy.count(tenant, 1)
            else:
                if machine in supply.draining:
                    self._wait(tenant, count, keep=count, size=tenant.size, what=f"to leave {machine}")
                continue
            self._occupancy.shift(tenant, machine, -count)
            picker.take(tenant, count, rooms)

    def _wait(self, tenant: Tenant, workers: int, keep: int, size: int | None = None, what: str = "") -> None:
        """Lists a tenant as waiting for room for so many workers, and keeps room for `keep` of them from others."""
        demand, occupancy, size = tenant.demand, self._occupancy, size or tenant.demand.size
        free, cores = max(occupancy.free(demand.arithmetic), 0.0), workers * tenant.wants
        self.waits.append(self._supply.explain(tenant, size, cores, self.queued, free, what))
        slots = self._supply.slots
        self.queued += workers * slots / int(slots / tenant.wants + ROUNDING)  # with the fractions that it cannot use
        if keep > 0:
            placeholder = tenant.placeholder()
            left = self._picker.take(placeholder, keep, self._picker.rooms(placeholder, keep))
            # Where the cores are there but in fractions, machines are overbooked, so that others' workers move off.
            if left and left * tenant.wants <= occupancy.free(demand.arithmetic) + ROUNDING:
                emptiest = chain.from_iterable(occupancy.vacancies(demand.arithmetic).groups(0.0))
                for machine in list(islice(emptiest, left)):
                    occupancy.overbook(machine, tenant.wants)


def least_slack_first(tenant: Tenant) -> tuple[float, float]:
    return tenant.demand.slack_s, tenant.demand.submitted_at


def _least(tenant: Tenant) -> int:
    return min(tenant.demand.limits.min_workers, tenant.demand.size)
