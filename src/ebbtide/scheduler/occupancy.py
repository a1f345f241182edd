"""What each machine is to hold, as one pass of the allocator changes it.

A machine's cores are counted four ways:

    planned   whole cores, and the room that sharing jobs are given. Workers are placed by this. It is at the machine's
              cores when the machine's load is at the upper threshold of its jobs.
    shared    the part of that which is for sharing jobs
    used      what those jobs have lately used
    tied up   what its processes take even while idle: a whole core, or a share for their memory. Leavers count until
              they are gone, and no worker is ever placed beyond this.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.autoscale.policy import MachinesLoad
from ebbtide.scheduler.effort import SEARCH, SHIFT, Effort
from ebbtide.scheduler.ledger_records import Machine
from ebbtide.scheduler.plan import ROUNDING, Stage
from ebbtide.scheduler.tenant import Tenant
from ebbtide.scheduler.vacancies import Room, RoomIndex, Vacancies

SQUEEZED = 0.75  # of their room is left to sharing jobs, where workers must go somewhere at once
CROWDED_FILL = 1.2  # a machine this full is relieved at once, by a new one if no other has room for a worker
MOST_OF_A_MACHINE = 1 / 3  # that a spread job should take, at its fixed size

Cores = defaultdict[str, float]  # by machine


class Occupancy:
    """The machines' four counts. Every change to a tenant's workers goes through here."""

    def __init__(self, tenants: Iterable[Tenant], effort: Effort) -> None:
        self.effort = effort
        self.planned: Cores = defaultdict(float)
        self.shared: Cores = defaultdict(float)
        self.used: Cores = defaultdict(float)
        self.tied_up: Cores = defaultdict(float)  # a machine with only a coordinator is here too, with 0
        self.cores: dict[str, int] = {}  # of the machines that may take new workers
        self.open: dict[Fingerprint, list[str]] = defaultdict(list)
        self._costs: Mapping[str, float] = {}
        self._vacancies: dict[Fingerprint, Vacancies] = {}
        self._rooms: dict[Fingerprint, RoomIndex] = {}
        self._arithmetic: dict[str, Fingerprint] = {}  # by machine
        tied_up = self.tied_up
        for tenant in tenants:
            self._count(tenant, 1)
            demand, least = tenant.demand, tenant.least
            for machine, count in demand.held.items():
                tied_up[machine] += count * least
            if demand.coordinator is not None and demand.stage is Stage.RUNNING:
                tied_up[demand.coordinator] += 0
            for machine in demand.other_coordinators:
                tied_up[machine] += 0
        self.occupied = set(tied_up)

    def apply_costs(self, costs: Mapping[str, float]) -> None:
        """From now on, a sharing worker counts for so many times its even part on each machine."""
        self._costs = costs
        for machine in costs.keys() & self.shared.keys():
            self.planned[machine] += (costs[machine] - 1) * self.shared[machine]
            self.shared[machine] *= costs[machine]
            self.used[machine] *= costs[machine]

    def offer(self, machines: Iterable[Machine]) -> None:
        """Sets the machines that may take new workers. Of equals, the first is taken."""
        self.cores, self.open, self._vacancies, self._rooms = {}, defaultdict(list), {}, {}
        for machine in machines:
            self.cores[machine.id] = machine.slots
            self.open[machine.arithmetic].append(machine.id)
            self._arithmetic[machine.id] = machine.arithmetic

    def shift(self, tenant: Tenant, machine: str, count: int) -> None:
        """Gives a tenant more workers on a machine, or fewer if `count` is negative."""
        before, processes = tenant.workers.get(machine, 0), tenant.processes(machine)
        if before + count:
            tenant.workers[machine] = before + count
        else:
            tenant.workers.pop(machine, None)
        tenant.size += count
        self._add(tenant, machine, count)
        self.tied_up[machine] += (tenant.processes(machine) - processes) * tenant.least
        self._mark_changed((machine,))
        self.effort.spent += SHIFT

    def divide(self, tenant: Tenant, size: int) -> None:
        """Divides a sharing tenant's cores anew, among `size` workers."""
        self._count(tenant, -1)
        tenant.divide(size)
        self._count(tenant, 1)

    def restore(self, tenant: Tenant, workers: Mapping[str, int]) -> None:
        """Gives a sharing tenant these workers, and divides its cores among them."""
        for machine in [*(dict(workers) | tenant.workers)]:
            self.shift(tenant, machine, workers.get(machine, 0) - tenant.workers.get(machine, 0))
        self.divide(tenant, tenant.size)

    def overbook(self, machine: str, cores: float) -> None:
        """Plans for cores that no worker can take yet, so that no other job is given them."""
        self.planned[machine] += cores
        self._mark_changed((machine,))

    def make_whole(self, tenant: Tenant, machines: Mapping[str, Machine]) -> bool:
        """Gives a tenant that shares a whole core for each worker, if all of its machines have them.

        Its leavers take whole cores too, so the closed machines count as well as the open ones.
        """
        demand = tenant.demand
        if demand.busy or tenant.wants < 1 - ROUNDING or self.free(demand.arithmetic) < -0.5:
            return False
        more = {m: tenant.processes(m) * (1 - tenant.least) for m in (*tenant.workers, *demand.held)}
        for machine, cores in more.items():
            slots, count = machines[machine].slots + ROUNDING if machine in machines else 0, tenant.workers.get(machine)
            if self.tied_up[machine] + cores > slots:
                return False
            if count and self.planned[machine] - (1 - SQUEEZED) * (self.shared[machine] - count) > slots:
                return False
        self._count(tenant, -1)
        tenant.whole = True
        self._count(tenant, 1)
        for machine, cores in more.items():
            self.tied_up[machine] += cores
        return True

    def _count(self, tenant: Tenant, sign: int) -> None:
        for machine, count in tenant.workers.items():
            self._add(tenant, machine, sign * count)
        if self.cores:
            self._mark_changed(tenant.workers)
            self.effort.spent += 2 * len(tenant.workers)

    def _add(self, tenant: Tenant, machine: str, count: int) -> None:
        if tenant.whole:
            self.planned[machine] += count * tenant.wants
        else:
            weight = count * self._costs.get(machine, 1.0)
            self.planned[machine] += weight * tenant.wants
            self.shared[machine] += weight * tenant.wants
            self.used[machine] += weight * tenant.uses

    def _mark_changed(self, machines: Collection[str]) -> None:
        for vacancies in self._vacancies.values():
            vacancies.mark_changed(machines)
        for rooms in self._rooms.values():
            rooms.mark_changed(machines)

    # What a machine has room for.

    def vacancies(self, kind: Fingerprint) -> Vacancies:
        """The open machines of an arithmetic, by their unplanned cores."""
        if kind not in self._vacancies:
            self._vacancies[kind] = Vacancies(self.open[kind], self.cores, self.planned)
        return self._vacancies[kind]

    def candidates(self, tenant: Tenant, wanted: bool) -> Iterator[Iterable[str]]:
        """Groups of equal machines, emptiest first, that may have `room`."""
        if (kind := tenant.demand.arithmetic) not in self._rooms:
            self._rooms[kind] = RoomIndex(self.open[kind], self._room_of)
        self.effort.spent += SEARCH + len(self.cores) // 64
        squeezed = tenant.wants * (1.0 if tenant.whole else SQUEEZED)
        return self._rooms[kind].groups((tenant.wants if wanted else -math.inf, squeezed, tenant.least))

    def _room_of(self, machine: str) -> Room:
        return self.unplanned(machine), self._squeezable(machine), self.cores[machine] - self.tied_up[machine]

    def unplanned(self, machine: str) -> float:
        return self.cores.get(machine, 0) - self.planned[machine]

    def _squeezable(self, machine: str) -> float:
        return self.unplanned(machine) + (1 - SQUEEZED) * self.shared[machine]

    def spare(self, machine: str) -> float:
        """The cores that stand idle there, as far as they are not planned for. Negative if it is overfull."""
        return self.unplanned(machine) - max(self.used[machine] - self.shared[machine], 0.0)

    def crowded(self) -> set[str]:
        return {machine for machine, cores in self.cores.items() if self.planned[machine] > CROWDED_FILL * cores}

    def appeal(self, tenant: Tenant, machine: str) -> float:
        """How good a machine is for one more worker of a spread job. It would rather not be on yet another."""
        return self.spare(machine) + tenant.wants * (machine in tenant.workers)

    def processes_that_fit(self, tenant: Tenant, machine: str) -> int:
        """How many more of a tenant's processes the machine can hold at all."""
        if (kind := tenant.demand.arithmetic) and self._arithmetic.get(machine, kind) != kind:
            return 0  # a library has been upgraded there since the tenant came
        return max(int((self.cores.get(machine, 0) - self.tied_up[machine] + ROUNDING) / tenant.least), 0)

    def room(self, tenant: Tenant, machine: str, wanted: bool = True) -> int:
        """How many more of a tenant's workers fit beside the `planned` cores; or if not `wanted`, by squeezing."""
        free = (self.unplanned(machine) if wanted else self._squeezable(machine)) + ROUNDING
        share = tenant.wants if tenant.whole else self.share(tenant, machine) * (1.0 if wanted else SQUEEZED)
        return min(int(free / share), self.processes_that_fit(tenant, machine)) if free >= share else 0

    def share(self, tenant: Tenant, machine: str) -> float:
        """What one worker of a sharing tenant adds to `planned` there."""
        return tenant.wants * self._costs.get(machine, 1.0)

    def free(self, kind: Fingerprint) -> float:
        """The cores of this arithmetic that no job wants, less those that are wanted beyond what machines have."""
        return self.vacancies(kind).total()

    def limit(self, tenant: Tenant, size: int) -> int:
        """The most workers that a spread tenant of this size should have on one machine."""
        machines = self.open[tenant.demand.arithmetic]
        if not machines:
            return size
        part = MOST_OF_A_MACHINE * self.cores[machines[0]] / tenant.demand.limits.workers
        return math.ceil(size * max(part, 1 / len(machines)) - ROUNDING)

    # What is reported.

    def at_usual_cost(self, machine: str) -> float:
        """What the machine's workers would take elsewhere. A slow machine holds the fewest, once all are levelled."""
        return self.planned[machine] - self.shared[machine] * (1 - 1 / self._costs.get(machine, 1.0))

    def fill(self, tenant: Tenant) -> float:
        """The room that is given to sharing jobs on a tenant's machines, over the cores that those have for them."""
        return self.mean_part(tenant, self.shared)

    def loads(self, tenants: Sequence[Tenant]) -> dict[str, MachinesLoad]:
        sharers = [tenant for tenant in tenants if tenant.size and not tenant.whole]
        needed: Cores = defaultdict(float)
        for tenant in sharers:
            for machine, count in tenant.workers.items():
                needed[machine] += tenant.sharing.need * count / tenant.size * self._costs.get(machine, 1.0)
        figures = ((tenant, self.mean_part(tenant, needed), self.fill(tenant)) for tenant in sharers)
        return {tenant.demand.job: MachinesLoad(load, load / fill) for tenant, load, fill in figures if fill}

    def mean_part(self, tenant: Tenant, counts: Cores) -> float:
        total = workers = 0.0
        for machine, count in tenant.workers.items():
            if machine in self.cores:
                total += count * counts[machine] / max(self.unplanned(machine) + self.shared[machine], 1.0)
                workers += count
        return total / workers if workers else 0.0
