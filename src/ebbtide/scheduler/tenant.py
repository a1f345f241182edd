"""One job, as a pass of the allocator changes it."""

import copy
import math

from ebbtide.autoscale.policy import Sharing
from ebbtide.scheduler.plan import ROUNDING, Demand, Stage

MOST_LEEWAY = 0.1  # of a machine's cores


class Tenant:
    """One job during a pass: where its workers are to be, and the cores that they get.

    `wants`, `uses` and `least` are parts of a core for each worker: the room that it is given, what it has lately used
    if it shares, and what its memory ties up.
    """

    def __init__(self, demand: Demand, cores: float) -> None:
        """`cores` is as much of its demand as admission allows it."""
        running = demand.stage is Stage.RUNNING
        self.demand, self.cores = demand, cores
        self.workers = dict(demand.members) if running else {}
        self.size = sum(self.workers.values())
        self.reasons: list[str] = []  # why it gets a grant; empty if it gets none
        self.makes_room = False  # for a new job at the quota. It is not spread, which could undo those moves.
        self.whole = demand.sharing is None and not (running and demand.need)
        # A job that asks for whole cores shares until they are free.
        need = demand.need or 0.0
        self.sharing = demand.sharing or Sharing(cores, need, need, demand.memory_share, is_packed=True)
        self.is_packed = self.sharing.is_packed  # it is kept on as few machines as can be
        self.least = demand.width if self.whole else min(self.sharing.least_share, 1.0)
        self.wants, self.uses = float(demand.width), 0.0
        if not self.whole:
            self.divide(self.size or demand.size)

    @property
    def awaits_whole_cores(self) -> bool:
        return not (self.whole or self.demand.sharing)

    def divide(self, size: int) -> None:
        """Divides the cores of a job that shares among `size` workers."""
        size = max(size, 1)
        self.wants, self.uses = max(min(self.cores, size), ROUNDING) / size, self.sharing.use / size

    def leeway(self, cores: int) -> float:
        """How far one of its workers may overfill a machine of so many cores. Its job runs at that machine's pace."""
        return 0.0 if self.whole else min(self.wants / 2, MOST_LEEWAY * cores)

    def placeholder(self) -> "Tenant":
        """A copy whose workers only reserve room for a job that waits. They are never granted."""
        other = copy.copy(self)
        other.workers = dict(self.workers)
        return other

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
