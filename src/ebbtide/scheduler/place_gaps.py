"""Part of placement: joins free fractions of cores into room for a waiting job, where no machine can be added for it.

Workers of jobs that share are moved, whatever their slack and however that crowds them. No claim changes. If no
worker fits elsewhere, and the job that waits cannot start or return to its fixed size, a claim is divided among fewer
workers.
"""

import math
from collections.abc import Sequence
from itertools import chain, islice

from ebbtide.scheduler.occupancy import OVERBOOKING, ROUNDING, Occupancy, Tenant
from ebbtide.scheduler.plan import Stage

SPARE_MACHINES = 12  # that are tried, beyond one for each worker that waits
SIZES_TRIED = 8  # for a job that has to be narrowed


class GapJoiner:
    """Makes room for one tenant's workers."""

    def __init__(self, occupancy: Occupancy, waiting: Tenant, tenants: Sequence[Tenant]) -> None:
        self._occupancy, self._waiting = occupancy, waiting
        ready = (t for t in tenants if t.demand.stage is Stage.RUNNING and not t.demand.busy)
        sharers = (t for t in ready if not t.whole and t.demand is not waiting.demand)
        self._movable = sorted(sharers, key=lambda tenant: -tenant.wants)
        self._is_still = not any(t.demand.busy or t.reasons for t in tenants if not t.whole)
        self.narrows = False  # so no job may be widened meanwhile
        self._changes: list[tuple[Tenant, dict[str, int], float, str]] = []  # each with the workers and claim before

    def make_room(self, count: int, may_narrow: bool) -> bool:
        """Keeps room for all `count` workers, which is free once the moves have ended. Or changes nothing."""
        if self._make_room(count, may_narrow=False):
            return True
        waiting = self._waiting
        if not may_narrow or waiting.size >= (waiting.demand.limits.workers if waiting.whole else 1):
            return False  # two jobs that share could narrow each other for ever
        self.narrows = True
        return self._make_room(count, may_narrow=True) or (self._is_still and self._narrow_one())

    def _narrow_one(self) -> bool:
        """A step that frees nothing yet. Once no job has more workers than cores, all fit in their fixed sizes."""
        for tenant in reversed(self._movable):
            if not tenant.demand.exact and self._narrow(tenant, "", fewest=True):
                tenant.reasons = tenant.reasons or [f"it makes room for job {self._waiting.demand.job}"]
                return True
        return False

    def _make_room(self, count: int, may_narrow: bool) -> bool:
        occupancy, demand, share = self._occupancy, self._waiting.demand, self._waiting.wants
        emptiest = chain.from_iterable(occupancy.vacancies(demand.arithmetic).groups(0.0))
        kept: list[str] = []
        for machine in list(islice(emptiest, count + SPARE_MACHINES)):
            while len(kept) < count and self._clear(machine, may_narrow):
                occupancy.overbook(machine, share)
                kept.append(machine)
        if len(kept) < count:
            for machine in kept:
                occupancy.overbook(machine, -share)
            self._undo_to(0)
            return False
        for tenant, _, _, source in self._changes:
            tenant.reasons = tenant.reasons or [f"it makes room for job {demand.job} on {source}"]
        return True

    def _clear(self, machine: str, may_narrow: bool) -> bool:
        """Frees one waiting worker's share of a machine, or moves nothing."""
        occupancy, mark = self._occupancy, len(self._changes)

        def is_clear() -> bool:
            return occupancy.planned[machine] + self._waiting.wants <= occupancy.cores[machine] + ROUNDING

        for tenant in self._movable:
            stays = bool(tenant.serial) and machine == tenant.sharing.serial_machine
            while tenant.workers.get(machine, 0) > stays and not is_clear() and (to := self._gap_for(tenant, machine)):
                self._changes.append((tenant, dict(tenant.workers), tenant.claim, machine))
                occupancy.shift(tenant, machine, -1)
                occupancy.shift(tenant, to, 1)
        for tenant in self._movable if may_narrow else ():
            if machine in tenant.workers and not tenant.demand.exact and not is_clear():
                occupancy.overbook(machine, self._waiting.wants)
                self._narrow(tenant, machine)
                occupancy.overbook(machine, -self._waiting.wants)
        if not is_clear():
            self._undo_to(mark)
        return is_clear()

    def _narrow(self, tenant: Tenant, source: str, fewest: bool = False) -> bool:
        """Gives a tenant fewer workers, among which its whole claim fits: the most that do, or the `fewest`."""
        before, claim, mark = dict(tenant.workers), tenant.claim, len(self._changes)
        least = max(tenant.demand.limits.min_workers, math.ceil(claim - ROUNDING))
        for size in sorted(range(least, tenant.size), reverse=not fewest)[:SIZES_TRIED]:
            self._changes.append((tenant, before, claim, source))
            if self._place_anew(tenant, size, source):
                return True
            self._undo_to(mark)
        return False

    def _place_anew(self, tenant: Tenant, size: int, source: str) -> bool:
        occupancy, before, claim = self._occupancy, dict(tenant.workers), tenant.claim
        home = tenant.sharing.serial_machine
        most = max(occupancy.owed(home), occupancy.cores.get(home, 0) * (1 + OVERBOOKING)) + ROUNDING
        for machine, count in before.items():
            occupancy.shift(tenant, machine, (machine == home) - count)
        occupancy.divide(tenant, size, claim)
        for machine in before:
            occupancy.shift(tenant, machine, min(occupancy.room(tenant, machine), size - tenant.size))
        while tenant.size < size and (to := self._gap_for(tenant, source)):
            occupancy.shift(tenant, to, 1)
        return tenant.size == size and occupancy.owed(home) <= most

    def _gap_for(self, tenant: Tenant, source: str) -> str | None:
        """The fullest other machine that has room for one of the tenant's workers."""
        groups = list(self._occupancy.vacancies(tenant.demand.arithmetic).groups(tenant.wants))
        # A worker that went back to where its serial phases last ran would weigh more there than is counted here.
        unfit = (source, tenant.demand.barred, None if tenant.serial else tenant.sharing.serial_machine)
        fullest = (machine for machine in chain.from_iterable(reversed(groups)) if machine not in unfit)
        return next((machine for machine in fullest if self._occupancy.room(tenant, machine)), None)

    def _undo_to(self, mark: int) -> None:
        while len(self._changes) > mark:
            tenant, workers, claim, _ = self._changes.pop()
            self._occupancy.restore(tenant, workers, claim)
