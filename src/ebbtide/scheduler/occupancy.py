"""What each machine is to hold, as one pass of the allocator changes it.

A machine's cores are counted four ways:

    planned   what its jobs want. Workers are placed and moved by this.
    granted   what its jobs are guaranteed. A claim rises only into cores that are granted to nobody.
    leaving   what jobs are guaranteed there besides, if their handoffs are declined. No claim rises into this, and no
              worker is placed in it.
    tied up   what its processes take even while idle: a whole core, or a share for their memory. Leavers count until
              they are gone, and no worker is ever placed beyond this.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.scheduler.effort import SEARCH, SHIFT, Effort
from ebbtide.scheduler.ledger_records import Machine
from ebbtide.scheduler.plan import ROUNDING, Stage
from ebbtide.scheduler.tenant import Tenant
from ebbtide.scheduler.vacancies import Room, RoomIndex, Vacancies

OVERBOOKING = 0.05  # of a machine's cores may be claimed beyond them, where a job's claim does not divide evenly

Cores = defaultdict[str, float]  # by machine


class Occupancy:
    """The machines' four counts. Every change to a tenant's workers goes through here."""

    def __init__(self, tenants: Iterable[Tenant], effort: Effort) -> None:
        self.effort = effort
        self.planned: Cores = defaultdict(float)
        self.granted: Cores = defaultdict(float)
        self.leaving: Cores = defaultdict(float)
        self.tied_up: Cores = defaultdict(float)  # a machine with only a coordinator is here too, with 0
        self.streaming: Cores = defaultdict(float)  # the part of `planned` that is for memory-bound jobs
        self.cores: dict[str, int] = {}  # of the machines that may take new workers
        self.open: dict[Fingerprint, list[str]] = defaultdict(list)
        self._vacancies: dict[Fingerprint, Vacancies] = {}
        self._rooms: dict[Fingerprint, RoomIndex] = {}
        self._arithmetic: dict[str, Fingerprint] = {}  # by machine
        tied_up = self.tied_up
        for tenant in tenants:
            self.count(tenant, 1)
            demand, least = tenant.demand, tenant.least
            for machine, count in demand.held.items():
                tied_up[machine] += count * least
            if demand.coordinator is not None and demand.stage is Stage.RUNNING:
                tied_up[demand.coordinator] += 0
            for machine in demand.other_coordinators:
                tied_up[machine] += 0
        self.occupied = set(tied_up)

    def offer(self, machines: Iterable[Machine]) -> None:
        """Sets the machines that may take new workers. Of equals, the first is taken."""
        self.cores, self.open, self._vacancies, self._rooms = {}, defaultdict(list), {}, {}
        for machine in machines:
            self.cores[machine.id] = machine.slots
            self.open[machine.arithmetic].append(machine.id)
            self._arithmetic[machine.id] = machine.arithmetic

    def count(self, tenant: Tenant, sign: int) -> None:
        """Adds a tenant's claim to the counts, or takes it out so that it can be divided anew."""
        planned, granted, wants, has = self.planned, self.granted, sign * tenant.wants, sign * tenant.has
        weights = tenant.weights()
        for machine, weight in weights:
            planned[machine] += weight * wants
            granted[machine] += weight * has
        for machine in tenant.old_cores if tenant.may_be_leaving else ():
            self.leaving[machine] += sign * tenant.leaving(machine)
        for machine, weight in weights if tenant.sharing.memory_bound else ():
            self.streaming[machine] += weight * wants
        if self.cores:
            self._mark_changed([*(machine for machine, _ in weights), *tenant.old_cores])
            self.effort.spent += 2 * len(weights)

    def shift(self, tenant: Tenant, machine: str, count: int) -> None:
        """Gives a tenant more workers on a machine, or fewer if `count` is negative."""
        before, processes, leaving = tenant.workers.get(machine, 0), tenant.processes(machine), tenant.leaving(machine)
        if before + count:
            tenant.workers[machine] = before + count
        else:
            tenant.workers.pop(machine, None)
        tenant.size += count
        self.planned[machine] += count * tenant.wants
        self.granted[machine] += count * tenant.has
        self.leaving[machine] += tenant.leaving(machine) - leaving
        self.tied_up[machine] += (tenant.processes(machine) - processes) * tenant.least
        if tenant.sharing.memory_bound:
            self.streaming[machine] += count * tenant.wants
        self._mark_changed((machine,))
        self.effort.spent += SHIFT

    def divide(self, tenant: Tenant, size: int, claim: float) -> None:
        """Divides a tenant's claim anew, among `size` workers."""
        self.count(tenant, -1)
        tenant.divide(size, claim)
        self.count(tenant, 1)

    def restore(self, tenant: Tenant, workers: Mapping[str, int], claim: float) -> None:
        """Gives a tenant these workers, and divides the claim among them."""
        for machine in [*(dict(workers) | tenant.workers)]:
            self.shift(tenant, machine, workers.get(machine, 0) - tenant.workers.get(machine, 0))
        self.divide(tenant, tenant.size, claim)

    def overbook(self, machine: str, cores: float) -> None:
        """Plans for cores that no worker can take yet, so that the machine's other workers move off."""
        self.planned[machine] += cores
        self._mark_changed((machine,))

    def _mark_changed(self, machines: Collection[str]) -> None:
        for vacancies in self._vacancies.values():
            vacancies.mark_changed(machines)
        for rooms in self._rooms.values():
            rooms.mark_changed(machines)

    def vacancies(self, kind: Fingerprint) -> Vacancies:
        """The open machines of an arithmetic, by their unplanned cores."""
        if kind not in self._vacancies:
            self._vacancies[kind] = Vacancies(self.open[kind], self.cores, self.planned)
        return self._vacancies[kind]

    def candidates(self, tenant: Tenant, wanted: bool, overbooking: bool = False) -> Iterator[Iterable[str]]:
        """Groups of equal machines, emptiest first, that may have `room`; or with `overbooking`, `workers_that_fit`."""
        if (kind := tenant.demand.arithmetic) not in self._rooms:
            self._rooms[kind] = RoomIndex(self.open[kind], self._room_of)
        self.effort.spent += SEARCH + len(self.cores) // 64
        unplanned = tenant.wants if wanted else -math.inf
        ungranted = -math.inf if wanted or overbooking else tenant.has
        return self._rooms[kind].groups((unplanned, ungranted, tenant.has, tenant.least), wanted, tenant.old_cores)

    def _room_of(self, machine: str) -> Room:
        cores = self.cores[machine]
        unowed = cores * (1 + OVERBOOKING) - self.owed(machine)
        return cores - self.planned[machine], cores - self.granted[machine], unowed, cores - self.tied_up[machine]

    def processes_that_fit(self, tenant: Tenant, machine: str) -> int:
        """How many more of a tenant's processes the machine can hold at all."""
        return max(int((self.cores.get(machine, 0) - self.tied_up[machine] + ROUNDING) / tenant.least), 0)

    def workers_that_fit(self, tenant: Tenant, machine: str) -> int:
        """How many more of a tenant's workers the machine can hold, even if every other job's handoff is declined."""
        if (kind := tenant.demand.arithmetic) and self._arithmetic.get(machine, kind) != kind:
            return 0  # a library has been upgraded there since the tenant came
        owed = self.owed(machine) - tenant.leaving(machine)
        unowed = self.cores.get(machine, 0) * (1 + OVERBOOKING) - owed + ROUNDING
        return min(max(int(unowed / tenant.has), 0), self.processes_that_fit(tenant, machine))

    def owed(self, machine: str) -> float:
        """The most cores that are guaranteed on a machine, whichever handoffs are declined."""
        return self.granted[machine] + self.leaving[machine]

    def is_overbooked(self, machine: str) -> bool:
        return self.granted[machine] > self.cores.get(machine, math.inf) * (1 + OVERBOOKING) + ROUNDING

    def room(self, tenant: Tenant, machine: str, wanted: bool = True) -> int:
        """How many more of a tenant's workers fit beside the `planned` cores, or the `granted` ones if not `wanted`."""
        used, share = (self.planned, tenant.wants) if wanted else (self.granted, tenant.has)
        free = self.cores.get(machine, 0) - used[machine] + ROUNDING
        return min(int(free / share), self.workers_that_fit(tenant, machine)) if free >= share else 0

    def free(self, kind: Fingerprint) -> float:
        """The cores of this arithmetic that no job wants, less those that are wanted beyond what machines have."""
        return self.vacancies(kind).total()

    def limit(self, tenant: Tenant, size: int) -> int:
        """The most workers that a tenant of this size should have on one machine."""
        machines = self.open[tenant.demand.arithmetic]
        if not machines:
            return size
        return max(math.ceil(tenant.sharing.spread * self.cores[machines[0]]), math.ceil(size / len(machines)))

    def is_concentrated(self, tenant: Tenant) -> bool:
        """Whether a tenant is so far over its `limit` on some machine that spreading it is worth a move."""
        return max(tenant.workers.values()) > 1.5 * self.limit(tenant, tenant.size)

    def effective_fill(self, tenant: Tenant, machine: str) -> float:
        """How full a machine is for a sharing tenant. To a memory-bound one, other such jobs count twice."""
        rivals = self.streaming[machine] if tenant.sharing.memory_bound else 0.0
        return (self.planned[machine] + rivals) / self.cores[machine]
