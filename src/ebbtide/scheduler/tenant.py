"""One job, as a pass of the allocator changes it."""

import copy
import math

from ebbtide.autoscale.policy import Sharing
from ebbtide.scheduler.plan import ROUNDING, Demand, Stage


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
        self.is_packed = self.whole or self.sharing.stays_together  # it is kept on as few machines as can be
        self.least = demand.width if self.whole else min(self.sharing.least_share, 1.0)
        self.wants = self.has = float(demand.width)
        self.serial = 0.0  # its serial phases weigh as much as this many more workers on their machine
        if not self.whole:
            kept = demand.claim if demand.stage is not Stage.NEW else None
            # Until a job has been narrowed, each worker keeps what it will need afterwards.
            most = cores * max(self.size / max(demand.size, 1), 1)
            self.divide(self.size or demand.size, min(kept or self.size or cores, most))
            self.has = self.has if running else max(self.has, self.least)
            self.wants = max(self.wants, self.has)
        old = (demand.fallback or demand.members) if running else {}
        share = demand.width if self.whole or not old else self.has * self.size / sum(old.values())
        self.old_cores = {machine: count * share for machine, count in old.items()}  # if a handoff is declined
        self._had = self.has

    def is_scattered(self, slots: int) -> bool:
        """Whether it is on far more machines, of so many slots, than it needs."""
        return len(self.workers) > 1.5 * math.ceil(self.size / max(slots // self.demand.width, 1))

    @property
    def may_be_leaving(self) -> bool:
        """False for the many jobs that are as they were, and so free no core anywhere."""
        demand = self.demand
        return bool(demand.fallback) or self.has != self._had or self.workers.items() != demand.members.items()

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
        least = self.least if self.demand.sharing else self.demand.width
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
