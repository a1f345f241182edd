"""Part of placement: joins free fractions of cores into room for a waiting job.

Workers of jobs that share are moved. Workers with whole cores are moved for wider ones, unless their policy moves
nothing. No job's size changes.
"""

from collections.abc import Container, Sequence
from itertools import chain, islice

from ebbtide.scheduler.occupancy import Occupancy
from ebbtide.scheduler.plan import ROUNDING, Stage
from ebbtide.scheduler.tenant import Tenant

SPARE_MACHINES = 12  # that are tried, beyond one for each worker that waits


class GapJoiner:
    """Makes room for one tenant's workers."""

    def __init__(
        self,
        occupancy: Occupancy,
        waiting: Tenant,
        tenants: Sequence[Tenant],
        closed: Container[str],
        may_squeeze: bool,
    ):
        """No running job is moved to a `closed` machine, though one that recovers may be offered it.

        If no machine can be added, it `may_squeeze` sharing workers in beside others, or the job would wait for ever.
        """
        self._occupancy, self._waiting, self._closed, self._may_squeeze = occupancy, waiting, closed, may_squeeze
        ready = (t for t in tenants if t.demand.stage is Stage.RUNNING and not t.demand.busy)
        others = (t for t in ready if t.demand is not waiting.demand)
        movable = (
            t for t in others if not t.whole or (t.demand.width < waiting.demand.width and not t.demand.anchored)
        )
        self._movable = sorted(movable, key=lambda tenant: -tenant.wants)
        self._kept: list[str] = []  # the machine of each waiting worker that has room so far
        self._moves: list[tuple[Tenant, str, str]] = []

    def make_room(self, count: int) -> bool:
        """Keeps room for all `count` workers, which is free once the moves have ended. Or changes nothing."""
        occupancy, demand, share = self._occupancy, self._waiting.demand, self._waiting.wants
        emptiest = chain.from_iterable(occupancy.vacancies(demand.arithmetic).groups(0.0))
        kept = self._kept
        for machine in list(islice(emptiest, count + SPARE_MACHINES)):
            while len(kept) < count and self._clear(machine):
                occupancy.overbook(machine, share)
                kept.append(machine)
        if len(kept) < count:
            for machine in kept:
                occupancy.overbook(machine, -share)
            self._undo_to(0)
            return False
        for tenant, source, _ in self._moves:
            tenant.makes_room |= demand.stage is Stage.NEW and self._may_squeeze
            tenant.reasons = tenant.reasons or [f"it makes room for job {demand.job} on {source}"]
        return True

    def _clear(self, machine: str) -> bool:
        """Frees one waiting worker's share of a machine, or moves nothing."""
        occupancy, mark = self._occupancy, len(self._moves)

        def is_clear() -> bool:
            return occupancy.planned[machine] + self._waiting.wants <= occupancy.cores[machine] + ROUNDING

        occupancy.effort.spent += len(self._movable) // 4
        for tenant in self._movable:
            while machine in tenant.workers and not is_clear() and (to := self._gap_for(tenant, machine)):
                self._move(tenant, machine, to)
                self._moves.append((tenant, machine, to))
        if not is_clear():
            self._undo_to(mark)
        return is_clear()

    def _gap_for(self, tenant: Tenant, source: str) -> str | None:
        """The fullest other machine that has room for one of the tenant's workers, or else the least squeezed."""
        occupancy, unfit = self._occupancy, (source, *tenant.demand.barred)
        fullest = chain.from_iterable(reversed(list(occupancy.candidates(tenant, wanted=True))))
        choices = (machine for machine in fullest if occupancy.room(tenant, machine))
        gap = next((machine for machine in choices if machine not in unfit and machine not in self._closed), None)
        if gap or tenant.whole or not self._may_squeeze:
            return gap
        emptiest = chain.from_iterable(occupancy.candidates(tenant, wanted=False))
        choices = (m for m in emptiest if m not in self._kept and occupancy.room(tenant, m, wanted=False))
        return next((machine for machine in choices if machine not in unfit and machine not in self._closed), None)

    def _move(self, tenant: Tenant, source: str, target: str) -> None:
        self._occupancy.shift(tenant, source, -1)
        self._occupancy.shift(tenant, target, 1)

    def _undo_to(self, mark: int) -> None:
        while len(self._moves) > mark:
            tenant, source, target = self._moves.pop()
            self._move(tenant, target, source)
