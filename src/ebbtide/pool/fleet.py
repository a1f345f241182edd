"""How many machines: the balance of slots that jobs will hold against slots that we have, and which machines go.

Both sides are counted as they will be once every boot and handoff under way has ended. So a need is never counted
both as placed and as waiting, and one that is withdrawn stops counting at once.
"""

import math
from collections.abc import Mapping, Sequence

from ebbtide.pool.ledger import Ledger
from ebbtide.pool.machines import Machine, State
from ebbtide.pool.plan import Demand
from ebbtide.pool.settings import PoolSettings

EMPTYING_S = 20.0  # a machine is chosen at most this long before its release: workers leave only at boundaries
QUICKEST_EMPTYING_S = 4.0
WORKER_MOVE_SLOT_S = 8.0  # what moving one worker is taken to cost, in slot-seconds, beside its job's pause
SLOW_MEMORY_S = 120.0  # a machine is shunned for this long after the last complaint
SLOW_PATIENCE_S = 30.0  # and replaced once complaints have lasted this long
MOST_SHUNNED_PART = 0.1  # when more machines than this look slow, the fault is not theirs


def spare_slots(demands: Sequence[Demand], settings: PoolSettings) -> int:
    """Jobs seldom all turn at once, so their calls for warm slots add up as independent errors do."""
    spare = round(math.sqrt(sum(d.standby**2 for d in demands)))
    if settings.max_spare_slots is not None:
        spare = min(spare, settings.max_spare_slots)
    return max(spare, settings.min_spare_slots)


class SlowMachines:
    def __init__(self) -> None:
        self._complaints: dict[str, tuple[float, float]] = {}  # the first and the latest

    def update(self, now: float, demands: Sequence[Demand], up: Mapping[str, Machine]) -> dict[str, bool]:
        """The machines to keep work from, and for each whether it is worth a replacement."""
        for demand in demands:
            for machine in demand.avoid:
                self._complaints[machine] = (self._complaints.get(machine, (now, now))[0], now)
        self._complaints = {m: at for m, at in self._complaints.items() if m in up and now - at[1] < SLOW_MEMORY_S}
        if len(self._complaints) > max(2, MOST_SHUNNED_PART * len(up)):
            return {}
        return {machine: last - first >= SLOW_PATIENCE_S for machine, (first, last) in self._complaints.items()}


class Departures:
    """Chooses the machines that a surplus lets go, as each nears the end of what it has paid for."""

    def __init__(self) -> None:
        self.chosen: dict[str, None] = {}

    def update(
        self, now: float, ledger: Ledger, count: int, used: Mapping[str, int], demands: Sequence[Demand]
    ) -> None:
        if count <= 0:
            self.chosen = {}
            return
        settings = ledger.settings
        pauses: dict[str, float] = {}
        for demand in demands:
            if demand.move_s:
                for name in demand.members:
                    pauses[name] = pauses.get(name, 0.0) + demand.move_s * demand.size
        costs = []
        for machine in ledger.by_state[State.UP].values():
            left_s = ledger.paid_s(now, machine) - settings.release_margin_s
            if left_s > EMPTYING_S or machine.id not in ledger.reachable:
                continue
            workers, begun = used.get(machine.id, 0), machine.id in self.chosen
            moves = workers * WORKER_MOVE_SLOT_S + pauses.get(machine.id, 0.0)
            in_time = begun or not workers or left_s >= QUICKEST_EMPTYING_S
            if in_time and moves < machine.slots * settings.billing_s:
                costs.append((not begun, moves + left_s * machine.slots, machine.id))
        self.chosen = {machine: None for _, _, machine in sorted(costs)[:count]}
