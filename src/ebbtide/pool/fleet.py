"""How many machines: the balance of slots that jobs will hold against slots that we have, and which machines go.

Both sides are counted as they will be once every boot and handoff under way has ended. So a need is never counted
both as placed and as waiting, and one that is withdrawn stops counting at once.
"""

import math
from collections.abc import Container, Mapping, Sequence

from ebbtide.pool.ledger import Ledger
from ebbtide.pool.machines import Machine, State
from ebbtide.pool.plan import Demand, Stage
from ebbtide.pool.settings import PoolSettings

EMPTYING_S = 20.0  # a machine is chosen at most this long before its release: workers leave only at boundaries
QUICKEST_EMPTYING_S = 4.0
WORKER_MOVE_SLOT_S = 8.0  # what moving one worker is taken to cost, in slot-seconds
PAUSES_IN_HAND = (
    10.0  # the slack that a move to save money asks for: one pause in a hundred is this many times the usual
)
PAUSES_APART = 100.0  # with less it is moved this seldom, so that it is not stuck with idle or crowded machines
KEPT_PART = 0.004  # of a large pool stays though idle: its demand wavers by this much from second to second
LEAST_STEP = 0.15  # part of a growth is worth a move of its own if it adds this much to the job's size
SLOW_MEMORY_S = 120.0  # a machine is shunned for this long after the last complaint
SLOW_PATIENCE_S = 30.0  # and replaced once complaints have lasted this long
MOST_SHUNNED_PART = 0.1  # when more machines than this look slow, the fault is not theirs


def spare_slots(demands: Sequence[Demand], settings: PoolSettings) -> int:
    """Jobs seldom all turn at once, so their calls for warm slots add up as independent errors do."""
    spare = round(math.sqrt(sum(d.standby**2 for d in demands)))
    if settings.max_spare_slots is not None:
        spare = min(spare, settings.max_spare_slots)
    return max(spare, settings.min_spare_slots)


def spares_a_machine(demands: Sequence[Demand], sizes: Mapping[str, int], odd: int) -> tuple[Demand, int] | None:
    """The job that can best do with `odd` slots fewer than it wants to grow by, and the size that it then gets."""
    growing = [(d, d.enough) for d in demands if d.enough is not None and d.stage is Stage.RUNNING]
    for demand, enough in sorted(growing, key=lambda pair: -pair[0].slack_s):
        size = sizes[demand.job]
        least = size * (1 + LEAST_STEP) if size >= enough else enough
        parts = [size, *(part for part in demand.sizes if part >= least)]
        if fitting := [part for part in parts if enough <= part <= demand.size - odd]:
            return demand, max(fitting)
    return None


class SlowMachines:
    def __init__(self) -> None:
        self._complaints: dict[str, tuple[float, float]] = {}  # the first and the latest

    def update(self, now: float, demands: Sequence[Demand], up: Mapping[str, Machine]) -> dict[str, bool]:
        """The machines to keep work from, and for each whether it is worth a replacement."""
        for demand in demands:
            for machine in () if demand.anchored else demand.avoid:
                self._complaints[machine] = (self._complaints.get(machine, (now, now))[0], now)
        self._complaints = {m: at for m, at in self._complaints.items() if m in up and now - at[1] < SLOW_MEMORY_S}
        if len(self._complaints) > max(2, MOST_SHUNNED_PART * len(up)):
            return {}
        return {machine: last - first >= SLOW_PATIENCE_S for machine, (first, last) in self._complaints.items()}


class Handoffs:
    """How long each job takes over a grant, since when it has been busy, and whether it can afford another."""

    def __init__(self) -> None:
        self.busy_since: dict[str, float] = {}
        self.took_s: dict[str, float] = {}
        self._still_since: dict[str, float] = {}

    def update(self, now: float, demands: Sequence[Demand]) -> None:
        before, self.busy_since = self.busy_since, {d.job: self.busy_since.get(d.job, now) for d in demands if d.busy}
        for job in before.keys() - self.busy_since.keys():
            self.took_s[job] = now - before[job]
        if len(self.took_s) > 2 * len(demands):
            self.took_s = {d.job: self.took_s[d.job] for d in demands if d.job in self.took_s}
        self._still_since = {d.job: self._still_since.get(d.job, now) for d in demands if not d.busy}

    def affordable(self, now: float, demand: Demand) -> bool:
        """Whether the job may be moved for no better reason than to save money."""
        if demand.slack_s >= PAUSES_IN_HAND * demand.pause_s:
            return True
        return now - self._still_since.get(demand.job, now) >= PAUSES_APART * demand.pause_s


class Departures:
    """Chooses the machines that a surplus lets go, as each nears the end of what it has paid for."""

    def __init__(self) -> None:
        self.chosen: dict[str, None] = {}

    def update(
        self,
        now: float,
        ledger: Ledger,
        count: int,
        used: Mapping[str, int],
        demands: Sequence[Demand],
        handoffs: Handoffs,
        needed: Container[str],
    ) -> None:
        count -= int(KEPT_PART * len(ledger.by_state[State.UP]))
        if count <= 0:
            self.chosen = {}
            return
        settings = ledger.settings
        left_s = {
            machine.id: left
            for machine in ledger.by_state[State.UP].values()
            if (left := ledger.paid_s(now, machine) - settings.release_margin_s) <= EMPTYING_S
            and machine.id in ledger.reachable
            and machine.id not in needed
        }
        takes_s: dict[str, float] = {}
        for demand in demands:
            if demand.anchored or not handoffs.affordable(now, demand):
                for machine in (*demand.members, demand.coordinator or ""):
                    if demand.anchored or not (demand.busy and machine in self.chosen):  # it may be on its way out
                        left_s.pop(machine, None)
            for machine in left_s.keys() & demand.members.keys():
                handoff_s = handoffs.took_s.get(demand.job, 0.0) + 1
                # A job with slow handoffs is asked as early as any is, though it may not be in time.
                takes_s[machine] = max(takes_s.get(machine, QUICKEST_EMPTYING_S), min(handoff_s, 0.75 * EMPTYING_S))
        ranked = []
        for machine, left in left_s.items():
            slots, begun = ledger.machines[machine].slots, machine in self.chosen
            if begun or left >= takes_s.get(machine, -math.inf):
                ranked.append((not begun, used.get(machine, 0) * WORKER_MOVE_SLOT_S + left * slots, machine))
        self.chosen = {machine: None for _, _, machine in sorted(ranked)[:count]}
