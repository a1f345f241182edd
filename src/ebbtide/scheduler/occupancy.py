"""What each machine is to hold, as one pass of the allocator changes it.

A machine's cores are counted four ways:

    planned   what its jobs want. Workers are placed and moved by this.
    granted   what its jobs are guaranteed. A claim rises only into cores that are granted to nobody.
    leaving   what jobs are guaranteed there besides, if their handoffs are declined. No claim rises into this, and no
              worker is placed in it.
    tied up   what its processes take even while idle: a whole core, or a share for their memory. Leavers count until
              they are gone, and no worker is ever placed beyond this.
"""

import copy
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping

from ebbtide.arithmetic.fingerprint import Fingerprint
from ebbtide.autoscale.policy import Sharing
from ebbtide.scheduler.ledger_records import Machine
from ebbtide.scheduler.plan import Demand, Stage

STEPS_A_CORE = 8  # machines whose free cores differ by less than one step count as equal
ROUNDING = 1e-6  # cores
OVERBOOKING = 0.05  # of a machine's cores may be claimed beyond them, where a job's claim does not divide evenly

Cores = defaultdict[str, float]  # by machine


class Tenant:
    """One job during a pass: where its workers are to be, and the cores that they get.

    `wants`, `has` and `least` are parts of a core for each worker: what it asks for, what it is guaranteed, and what
    its memory ties up. They add up to a machine's `planned`, `granted` and `tied_up` counts.
    """

    def __init__(self, demand: Demand, cores: float) -> None:
        """`cores` is as much of its demand as admission allows it."""
        running = demand.stage is Stage.RUNNING
        self.demand, self.cores = demand, cores
        self.workers = dict(demand.members) if running else {}
        self.size = sum(self.workers.values())
        self.reasons: list[str] = []  # why it gets a grant; empty if it gets none
        self.whole = demand.sharing is None and not (running and demand.claim)
        # A job that asks for whole cores shares until they are free. Its claim is no guide to its memory: it may
        # have been cut for a shrink that was then declined.
        least = max((demand.claim or 0.0) / max(self.size, 1), demand.memory_share)
        self.sharing = demand.sharing or Sharing(math.inf, least)
        self.least = 1.0 if self.whole else min(self.sharing.least_share, 1.0)
        self.wants = self.has = 1.0
        self.serial = 0.0  # its serial phases weigh as much as this many more workers on their machine
        if not self.whole:
            kept = demand.claim if demand.stage is not Stage.NEW else None
            # Until a job has been narrowed, each worker keeps what it will need afterwards.
            most = cores * max(self.size / max(demand.size, 1), 1)
            self.divide(self.size or demand.size, min(kept or self.size or cores, most))
            self.has = self.has if running else max(self.has, self.least)
            self.wants = max(self.wants, self.has)
        old = (demand.fallback or demand.members) if running else {}
        share = 1.0 if self.whole or not old else self.has * self.size / sum(old.values())
        self.old_cores = {machine: count * share for machine, count in old.items()}  # if a handoff is declined

    def leaving(self, machine: str) -> float:
        """The cores that its handoff is to free on a machine."""
        return max(self.old_cores.get(machine, 0.0) - self.workers.get(machine, 0) * self.has, 0.0)

    def divide(self, size: int, claim: float) -> None:
        """Divides what it wants, and this claim, among `size` workers."""
        part = min(self.sharing.serial_part, 0.9) if self.sharing.serial_machine in self.workers else 0.0
        self.serial = size * part / (1 - part)
        self.wants, self.has = (max(min(total, size), ROUNDING) / (size + self.serial) for total in (self.cores, claim))
        self.wants = max(self.wants, self.has)

    def placeholder(self) -> "Tenant":
        """A copy whose workers only reserve room for a job that waits. They are never granted."""
        other = copy.copy(self)
        other.workers = dict(self.workers)
        return other

    @property
    def claim(self) -> float:
        return self.has * (self.size + self.serial)

    @property
    def allowed(self) -> int:
        """The most workers that its cores can bear: each takes a whole core, or the share that its memory ties up."""
        least = self.least if self.demand.sharing else 1.0
        return min(self.demand.size, math.floor(self.cores / least + ROUNDING))

    def processes(self, machine: str) -> int:
        """Its processes on a machine during a handoff: new workers start before the old ones have gone."""
        held = self.demand.held.get(machine, 0)
        members = min(self.demand.members.get(machine, 0), held)
        return held + max(self.workers.get(machine, 0) - members, 0)

    def weights(self) -> list[tuple[str, float]]:
        """Its machines, with the number of workers' shares that it takes on each."""
        serial = [(self.sharing.serial_machine, self.serial)] if self.serial else []
        return [*self.workers.items(), *serial]

    def fallback_weights(self) -> list[tuple[str, float]]:
        """The shares that it takes beyond `weights` on each machine, if its handoff is declined.

        The old workers then stay, and the whole claim falls on them.
        """
        demand = self.demand
        old = demand.members if self.reasons and demand.stage is Stage.RUNNING else demand.fallback
        if not old:
            return []
        scale = 1.0 if self.whole else self.size / sum(old.values())
        return [(m, more) for m, count in old.items() if (more := count * scale - self.workers.get(m, 0)) > 0]


class Vacancies:
    """Machines of one arithmetic in order of their free cores, so that placing a job looks at only a few of them.

    Among equals, the machines that have not changed come first.
    """

    def __init__(self, machines: Iterable[str], cores: Mapping[str, int], used: Mapping[str, float]) -> None:
        self._cores, self._used = cores, used
        self._free = dict.fromkeys(machines, 0.0)
        self._by_step: dict[int, dict[str, None]] = defaultdict(dict)
        self._total = 0.0
        self._changed = dict.fromkeys(self._free)

    def mark_changed(self, machines: Iterable[str]) -> None:
        """Must be called for each machine whose count in `used` changes."""
        for machine in machines:
            self._changed[machine] = None

    def total(self) -> float:
        """The free cores, less those that are used beyond what machines have."""
        self._catch_up()
        return self._total

    def groups(self, least: float) -> Iterator[Iterable[str]]:
        """Equal machines, emptiest first, down to those that may have `least` cores free."""
        self._catch_up()
        steps = [step for step, machines in self._by_step.items() if machines and step >= _step(least - ROUNDING)]
        return (self._by_step[step] for step in sorted(steps, reverse=True))

    def _catch_up(self) -> None:
        for machine in self._changed:
            if (before := self._free.get(machine)) is not None:
                free = self._free[machine] = self._cores[machine] - self._used[machine]
                self._total += free - before
                self._by_step[_step(before)].pop(machine, None)
                self._by_step[_step(free)][machine] = None
        self._changed.clear()


def _step(cores: float) -> int:
    return math.floor((cores + ROUNDING) * STEPS_A_CORE)


class Occupancy:
    """The machines' four counts. Every change to a tenant's workers goes through here."""

    def __init__(self, tenants: Iterable[Tenant]) -> None:
        self.planned: Cores = defaultdict(float)
        self.granted: Cores = defaultdict(float)
        self.leaving: Cores = defaultdict(float)
        self.tied_up: Cores = defaultdict(float)  # a machine with only a coordinator is here too, with 0
        self.streaming: Cores = defaultdict(float)  # the part of `planned` that is for memory-bound jobs
        self.cores: dict[str, int] = {}  # of the machines that may take new workers
        self.open: dict[Fingerprint, list[str]] = defaultdict(list)
        self._vacancies: dict[tuple[Fingerprint, bool], Vacancies] = {}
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
        self.cores, self.open, self._vacancies = {}, defaultdict(list), {}
        for machine in machines:
            self.cores[machine.id] = machine.slots
            self.open[machine.arithmetic].append(machine.id)
            self._arithmetic[machine.id] = machine.arithmetic

    def count(self, tenant: Tenant, sign: int) -> None:
        """Adds a tenant's claim to the counts, or takes it out so that it can be divided anew."""
        planned, granted, wants, has = self.planned, self.granted, sign * tenant.wants, sign * tenant.has
        for machine, weight in tenant.weights():
            planned[machine] += weight * wants
            granted[machine] += weight * has
        for machine in tenant.old_cores:
            self.leaving[machine] += sign * tenant.leaving(machine)
        for machine, weight in tenant.weights() if tenant.sharing.memory_bound else ():
            self.streaming[machine] += weight * wants
        for vacancies in self._vacancies.values():
            vacancies.mark_changed(machine for machine, _ in tenant.weights())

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
        for vacancies in self._vacancies.values():
            vacancies.mark_changed((machine,))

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
        for vacancies in self._vacancies.values():
            vacancies.mark_changed((machine,))

    def vacancies(self, kind: Fingerprint, wanted: bool = True) -> Vacancies:
        """The open machines of an arithmetic, by their unplanned cores; or by their ungranted ones if not `wanted`."""
        if (kind, wanted) not in self._vacancies:
            used = self.planned if wanted else self.granted
            self._vacancies[kind, wanted] = Vacancies(self.open[kind], self.cores, used)
        return self._vacancies[kind, wanted]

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
