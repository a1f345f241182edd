"""Part of placement: moves sharing jobs' workers, so that machines are equally full and each job is spread out.

A job runs at the pace of its fullest machine, so cores that are free on the others are wasted. These moves change no
job's size, and lower no claim.
"""

import functools
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from itertools import chain, islice

from ebbtide.base.work import Work
from ebbtide.scheduler.effort import SEARCH, SWAP
from ebbtide.scheduler.occupancy import OVERBOOKING, Occupancy
from ebbtide.scheduler.plan import ROUNDING
from ebbtide.scheduler.tenant import Tenant

TOLERANCE = 0.015  # of its cores: a machine may be this much fuller than the mean, or just full if that is more
UNDERFULL = 0.2  # a machine that is this much emptier than the mean draws workers from the others
SWAP_TRIES = 12  # machines that are tried, for each that a job must spread to


class Balancer:
    """One pass over the machines of one arithmetic. A machine's *fill* is its planned cores over its cores."""

    def __init__(self, occupancy: Occupancy, machines: list[str], movable: Sequence[Tenant], shared: Collection[str]):
        """`movable` is in the order in which tenants should be moved. `shared` are the machines that hold sharers."""
        self.lacks_room = False  # a swap was left undone, since its machines are too full
        self._occupancy, self._movable, self._effort = occupancy, movable, occupancy.effort
        cores, planned = occupancy.cores, occupancy.planned
        # Machines that are full of whole-core workers take no part.
        machines = [m for m in machines if m in shared or planned[m] < cores[m] - ROUNDING]
        self._level = sum(planned[m] for m in machines) / max(sum(cores[m] for m in machines), 1)
        self._high = max(self._level + TOLERANCE, 1.0) + ROUNDING
        self._fills = {m: planned[m] / cores[m] for m in machines}
        self._held_back: Collection[str] = ()

    def run(self, held_back: Collection[str]) -> Work[None]:
        """`held_back` are the jobs whose claims have found no room. They go first: a machine may be new for them."""
        self._held_back = held_back
        yield from self._unblock_all([tenant for tenant in self._movable if tenant.demand.job in held_back])
        yield from self._spread_all()
        yield from self._level_all()

    def gather_all(self, tenants: Sequence[Tenant]) -> Work[None]:
        for tenant in self._step("gather", tenants):
            if not (self._rehouse(tenant) or tenant.sharing.needs_home):
                self._gather(tenant)
            yield

    def _step(self, name: str, tenants: Sequence[Tenant]) -> Iterator[Tenant]:
        return self._effort.step(name + (tenants[0].demand.arithmetic if tenants else ""), tenants)

    def _spread_all(self) -> Work[None]:
        """Spreads the jobs that have more than their limit of workers on some machine."""
        for tenant in self._step("spread", sorted(self._movable, key=lambda tenant: not tenant.reasons)):
            limit = self._occupancy.limit(tenant, tenant.size)
            over_limit = [m for m, count in tenant.workers.items() if count > limit and m in self._fills]
            # A move of its own needs more cause than one that joins a move that is being made anyway.
            if over_limit and (tenant.reasons or self._occupancy.is_concentrated(tenant)):
                if sum(self._spread(tenant, machine, limit) for machine in over_limit):
                    tenant.reasons.append("its workers are spread over more machines")
                yield

    def _level_all(self) -> Work[None]:
        """Moves workers from machines that are fuller than the mean to those that are emptier."""
        fills = self._fills
        emptier = sorted((m for m in fills if fills[m] < self._level), key=fills.__getitem__)
        for tenant in self._step("level", sorted(self._movable, key=lambda tenant: not tenant.reasons)):
            if not emptier:
                return
            is_underfull = fills[emptier[0]] < self._level - UNDERFULL
            high = self._level + TOLERANCE if is_underfull or tenant.reasons else self._high
            if fuller := [m for m in tenant.workers if fills.get(m, 0.0) > high]:
                fuller.sort(key=fills.__getitem__, reverse=True)
                if sum(self._relieve(tenant, machine, emptier) for machine in fuller):
                    tenant.reasons.append(f"it moves workers off {fuller[0]}, which is fuller than other machines")
                    emptier = sorted((m for m in emptier if fills[m] < self._level), key=fills.__getitem__)
                    self._effort.spent += len(emptier) // 5
                yield

    def _rehouse(self, tenant: Tenant) -> bool:
        """Moves a job that shares, and is to be packed, to machines that no other job uses, if there are enough."""
        occupancy, workers = self._occupancy, tenant.workers
        if tenant.whole:
            return False
        groups = occupancy.vacancies(tenant.demand.arithmetic).groups(0.0)
        emptiest = islice(chain.from_iterable(groups), SWAP_TRIES + tenant.size)
        self._effort.spent += SEARCH + tenant.size
        homes, left, cores = {}, tenant.size, defaultdict[str, float](float)
        for machine, weight in tenant.weights():
            cores[machine] += weight * tenant.wants
        for machine in dict.fromkeys(chain(workers, emptiest)):
            own = workers.get(machine, 0)
            others = occupancy.planned[machine] - cores.get(machine, 0.0)
            if left and machine in self._fills and others <= ROUNDING:
                homes[machine] = min(own + occupancy.room(tenant, machine), occupancy.cores[machine], left)
                left -= homes[machine]
        if left or len(homes) >= len(workers):
            return False
        occupancy.restore(tenant, homes, tenant.claim)
        tenant.reasons.append("it moves to machines of its own")
        return True

    def _gather(self, tenant: Tenant) -> None:
        """Brings a job with whole cores onto fewer machines, by swapping its workers with those of jobs that share."""
        workers, occupancy = tenant.workers, self._occupancy
        order = sorted(
            workers.keys() & self._fills.keys(), key=lambda m: (m != tenant.demand.coordinator, -workers[m], m)
        )
        while len(order) > 1:
            source, homes = order.pop(), order
            places = sum(occupancy.processes_that_fit(tenant, home) for home in homes)
            for home in homes if places >= workers[source] else ():
                while self._swap(tenant, source, home):
                    tenant.reasons = tenant.reasons or ["its workers are gathered onto fewer machines"]

    def _unblock_all(self, tenants: Sequence[Tenant]) -> Work[None]:
        """One full machine holds back a job's whole claim, so its workers there go wherever there is room."""
        occupancy, fills = self._occupancy, self._fills
        roomy = sorted((m for m in fills if fills[m] < 1), key=fills.__getitem__) if tenants else []
        for tenant in self._step("unblock", tenants):
            for source in [m for m in tenant.workers if fills.get(m, 0.0) > 1 + ROUNDING]:
                self._effort.spent += SWAP_TRIES
                for target in roomy[:SWAP_TRIES]:
                    while fills[source] > 1 + ROUNDING and source in tenant.workers and occupancy.room(tenant, target):
                        self._move(tenant, source, target)
                        tenant.reasons = tenant.reasons or [f"it moves workers off {source}, to raise its claim"]
            if tenant.reasons:
                roomy.sort(key=fills.__getitem__)
                self._effort.spent += len(roomy) // 10
            yield

    def _relieve(self, tenant: Tenant, source: str, emptier: list[str]) -> int:
        """Moves workers from a machine, until it is no fuller than the mean. Returns how many."""
        occupancy, fills, workers, moved = self._occupancy, self._fills, tenant.workers, 0
        step, limit = tenant.wants / occupancy.cores[source], occupancy.limit(tenant, tenant.size)
        self._effort.spent += 2 * SWAP_TRIES
        own = [m for m in workers if fills.get(m, 1e9) < self._level]
        others = sorted(emptier[:SWAP_TRIES], key=functools.partial(occupancy.effective_fill, tenant))
        if tenant.sharing.is_undemanding:  # it would only keep an empty machine from being released
            others = [machine for machine in others if fills[machine] > ROUNDING]
        for target in (*sorted(own, key=fills.__getitem__), *others):
            while (
                fills[source] - step / 2 > self._level > fills[target] + step / 2
                and fills[target] + step <= self._high
                and workers.get(target, 0) < limit
                and self._may_move(tenant, source, target)
                and occupancy.room(tenant, target, wanted=False)
            ):
                self._move(tenant, source, target)
                moved += 1
        return moved

    def _spread(self, tenant: Tenant, source: str, limit: int) -> int:
        """Moves the workers beyond the limit to other machines, whose jobs make room by moving the other way."""
        occupancy, workers, before = self._occupancy, tenant.workers, tenant.workers[source]
        emptiest = chain.from_iterable(occupancy.vacancies(tenant.demand.arithmetic).groups(-occupancy.cores[source]))
        # A worker that went back to where its serial phases last ran would weigh more there than is counted here.
        others = (m for m in emptiest if m in self._fills and m not in workers and m != tenant.sharing.serial_machine)
        own = (m for m, count in workers.items() if m in self._fills and count < limit)
        targets = [*own, *islice(others, SWAP_TRIES * -(-before // limit))]
        for target in sorted(targets, key=lambda m: (m not in workers, occupancy.effective_fill(tenant, m))):
            while workers.get(source, 0) > limit > workers.get(target, 0) and self._swap(tenant, source, target):
                pass
            if workers.get(source, 0) <= limit:
                break
        self._effort.spent += SEARCH + 2 * len(targets)
        return before - workers.get(source, 0)

    def _swap(self, tenant: Tenant, source: str, target: str) -> bool:
        """Moves one worker, and others back if need be. Undoes it all if either machine would be worse off."""
        occupancy, fills = self._occupancy, self._fills
        if not self._may_move(tenant, source, target):
            return False
        self._effort.spent += SWAP
        if self.lacks_room and self._stays_overbooked(tenant, target):
            return False
        self._effort.spent += SWAP
        # A job that is held back would return from an overfull machine to the room that it had left.
        high = 1 + ROUNDING if tenant.demand.job in self._held_back and fills[source] <= 1 + ROUNDING else self._high
        bounds = {
            m: (max(fills[m], high), max(occupancy.granted[m], occupancy.cores[m]) + ROUNDING) for m in (source, target)
        }

        owed = {m: max(occupancy.owed(m), occupancy.cores[m] * (1 + OVERBOOKING)) + ROUNDING for m in (source, target)}

        def fits(machine: str) -> bool:
            return fills[machine] <= bounds[machine][0] and occupancy.granted[machine] <= bounds[machine][1]

        self._move(tenant, source, target)
        back: list[Tenant] = []
        # Jobs that move anyway are asked first, and then those with the most workers on the target.
        for other in sorted(self._residents[target], key=lambda t: (not t.reasons, -t.workers.get(target, 0))):
            if fits(target):
                break
            limit = occupancy.limit(other, other.size)
            while (
                other is not tenant
                and not fits(target)
                and other.workers.get(source, 0) < max(limit, other.workers.get(target, 0) - 1)
                and self._may_move(other, target, source)
            ):
                self._move(other, target, source)
                back.append(other)
        # A worker that came back may have been larger than the one that went, so a second may have to go.
        went, room = 1, occupancy.limit(tenant, tenant.size) - tenant.workers[target]
        while went <= room and fits(target) and not fits(source) and self._may_move(tenant, source, target):
            self._move(tenant, source, target)
            went += 1
        # The two halves are separate handoffs, so each must fit even if the other is declined.
        is_useful, is_safe = fits(source) and fits(target), all(occupancy.owed(m) <= most for m, most in owed.items())
        self.lacks_room |= is_useful and not is_safe
        if is_useful and is_safe:
            for other in back:
                other.reasons = other.reasons or [f"it makes room for job {tenant.demand.job} on {target}"]
                self._effort.count_grant(other)
            return True
        for mover, here, there in [(t, source, target) for t in back] + [(tenant, target, source)] * went:
            self._move(mover, here, there)
        return False

    def _stays_overbooked(self, tenant: Tenant, target: str) -> bool:
        """Whether one more worker is unsafe whoever makes way. Only workers that have yet to come can free a core."""
        occupancy, owed = self._occupancy, self._occupancy.owed(target)
        spare = max(occupancy.cores[target] * (1 + OVERBOOKING) - owed, 0.0) + tenant.leaving(target) + 2 * ROUNDING
        coming = (t.workers.get(target, 0) * t.has - t.old_cores.get(target, 0.0) for t in self._residents[target])
        return tenant.has > spare + sum(cores for cores in coming if cores > 0)

    @functools.cached_property
    def _residents(self) -> dict[str, list[Tenant]]:
        residents = defaultdict(list)
        for tenant in self._movable:
            for machine in tenant.workers:
                residents[machine].append(tenant)
        return residents

    def _may_move(self, tenant: Tenant, source: str, target: str) -> bool:
        """A job keeps a worker beside its coordinator, and one for its serial phases. A lodger has no such right."""
        lodges = tenant.sharing.yields or tenant.sharing.needs_home
        kept = source in (tenant.demand.coordinator, tenant.sharing.serial_machine) and not lodges
        return tenant.workers.get(source, 0) > kept and self._occupancy.processes_that_fit(tenant, target) > 0

    def _move(self, tenant: Tenant, source: str, target: str) -> None:
        occupancy = self._occupancy
        for machine, count in ((source, -1), (target, 1)):
            occupancy.shift(tenant, machine, count)
            self._fills[machine] = occupancy.planned[machine] / occupancy.cores[machine]
