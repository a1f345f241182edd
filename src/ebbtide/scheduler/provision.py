"""The allocator's last step: which machines are released, and how many are launched.

What jobs want and what the pool has are both counted as they will be once every boot and handoff under way has ended.
So a need is never counted both as placed and as waiting, and one that is withdrawn stops counting at once.
"""

import math
from collections import Counter
from collections.abc import Sequence, Set

from ebbtide.autoscale.thresholds import LOWER_PART
from ebbtide.scheduler.admit_arithmetic import Match
from ebbtide.scheduler.fit import pack
from ebbtide.scheduler.ledger_records import Machine
from ebbtide.scheduler.markets import RETURNED_REASON, last_spot_at, order, wish_of, wish_to_return
from ebbtide.scheduler.occupancy import Occupancy
from ebbtide.scheduler.plan import ROUNDING, Plan, Stage
from ebbtide.scheduler.supply import Supply, slots_of

PATIENCE_S = 20.0  # if jobs wait this long though the cores are there, those are too scattered, and a machine is added
NOISE_PART = 0.01  # of the shared cores: a smaller shortfall launches no machine, unless a job waits or spares are kept
WITHDRAW_AFTER_S = 10.0  # a place in the cloud's queue costs nothing, so it is not given up for a brief dip in demand


class Need:
    """The cores that jobs want, with the operator's minimum of spare slots, against the cores that the pool has."""

    def __init__(
        self,
        supply: Supply,
        match: Match,
        allowed: Sequence[float],
        stuck: float,
        gathering: float,
        occupancy: Occupancy,
        dear: Sequence[Machine],
    ):
        """Pins wait for `gathering` cores, some of which are lent. Machines are kept for those, and none is bought.

        The on-demand machines in `dear` are to make way for spot ones.
        """
        self._supply, self.match, self._gathering = supply, match, gathering
        allowed = [
            min(cores, sum(d.slots_on(m) for m in d.held if m in supply.up)) if d.awaits_store else cores
            for d, cores in zip(match.jobs, allowed, strict=True)
        ]
        self.shared = sum(cores for d, cores in zip(match.jobs, allowed, strict=True) if d.sharing)
        immovable = (d for d in match.jobs if d.immovable and not d.awaits_store)
        staying = sum(d.slots_on(machine) for d in immovable for machine in supply.drained)
        replaced = [machine for machine, replace in supply.slow.items() if replace]
        staying += sum(d.slots_on(m) for m in replaced for d in match.jobs if not d.leaves(m))
        self.wanted = sum(allowed) + stuck - max(match.unobtainable, staying)
        self.spare = min(supply.ledger.settings.min_spare_slots, max(supply.quota_slots - self.wanted, 0))
        # A slow machine that is not yet to be replaced counts only for the work that is on it.
        avoided = (supply.up[m].slots - occupancy.planned[m] for m, replace in supply.slow.items() if not replace)
        self.cores = supply.cores - sum(max(idle, 0) for idle in avoided)
        self.unused = slots_of(supply.up[m] for m in supply.up.keys() - occupancy.occupied - supply.slow.keys())
        self.dear = dear
        self.wide: Counter[int] = Counter()  # the workers of several slots that have no place, by their width
        for d, cores in zip(match.jobs, allowed, strict=True):
            if d.width > 1 and not d.immovable and not match.mixed:
                placed = sum(count for m, count in d.members.items() if m in supply.up and d.stage is Stage.RUNNING)
                self.wide[d.width] += max(int(cores // d.width) - placed, 0)
        self.for_wide = self._slots_for_wide(occupancy) if self.wide.total() else 0

    def _slots_for_wide(self, occupancy: Occupancy) -> int:
        """The slots of the further machines that wide workers need, whatever is free in fractions."""
        supply, slots = self._supply, 0
        rooms = supply.rooms(occupancy.planned)
        for width in sorted(self.wide, reverse=True):
            left, each = pack(rooms, width, self.wide[width]), max(supply.sizes.slots_of_next(1), width)
            machines = math.ceil(left / (each // width))
            rooms[each] += machines
            pack(rooms, width, left)
            slots += machines * each
        return slots

    def missing(self) -> float:
        """The cores that are needed beyond those that are up or on their way. Negative if there is a surplus."""
        missing = self.wanted + self.spare - self.cores - ROUNDING
        return (max(missing, self.match.missing) if self.match.mixed else missing) - self._supply.coming

    def idle(self, threshold_part: float = LOWER_PART) -> float:
        """The cores that are up and could go, while the load stays under this part of the upper threshold.

        Beyond the quota, none is kept as a spare or as headroom.
        """
        idle = self.match.idle if self.match.mixed else self.cores - self.wanted
        beyond_quota = (len(self._supply.up) - self._supply.quota) * self._supply.slots
        headroom = self.shared * (1 / threshold_part - 1)
        kept = self.spare + self._gathering + slots_of(self.dear)  # the last is for their jobs to move to
        return max(idle - headroom - kept, min(idle, beyond_quota)) + ROUNDING


class Provisioner:
    """Releases each empty machine at the end of its billed period, and launches machines for any shortfall."""

    def __init__(self) -> None:
        self._planned_at = math.inf
        # Since when each job has been held back with no machine on its way. None stands for all that wait for workers.
        self._blocked_since: dict[str | None, float] = {}
        self._adding_for: set[str | None] = set()  # those for which machines are added, until they find room
        self._needless_since: dict[str, float] = {}  # machines in the cloud's queue

    @property
    def is_adding_for_blocked_jobs(self) -> bool:
        """Whether the pool has enough cores in total, but in gaps too small for some job. It must not shrink then."""
        return bool(self._adding_for)

    def is_adding_for(self, job: str) -> bool:
        return job in self._adding_for

    def provision(
        self,
        plan: Plan,
        supply: Supply,
        need: Need,
        empty: dict[str, str],
        leaving: Sequence[str],
        queued: float,
        stranded: float,
        held_back: Set[str],
    ) -> None:
        """Adds releases and launches to the plan. `empty` gives the reason for each closed machine that is empty.

        The machines in `leaving` are being emptied. Workers wait for `queued` cores, of which `stranded` are
        urgent and have no room on any machine. The jobs in `held_back` share, and wait for whole cores or a gap.
        """
        now, ledger, slots, missing = supply.now, supply.ledger, supply.slots, need.missing()
        # If passes come seldom, the next may be too late.
        margin_s = ledger.settings.release_margin_s + max(0.0, now - self._planned_at - 1.0)
        self._planned_at = now
        for machine in sorted(empty.keys() & ledger.reachable):
            is_in_the_way = machine in supply.barred and supply.is_full and queued  # of its replacement
            if machine in supply.draining:
                plan.release[machine] = f"drained: {empty[machine]}"
            elif is_in_the_way or ledger.is_due(now, ledger.machines[machine], margin_s):
                paid_s = ledger.paid_s(now, ledger.machines[machine])
                plan.release[machine] = f"empty, with {paid_s:.0f} s paid for: {empty[machine]}"
        surplus = -missing - slots_of(supply.up[machine] for machine in leaving) - slots_of(need.dear)
        # While a job waits, any of the machines on their way may be the first to come.
        for booting in supply.booting if not (queued or self._adding_for) else ():
            if surplus >= booting.slots and ledger.paid_s(now, booting) <= margin_s:
                plan.release[booting.id] = f"still booting, and no longer needed: {surplus:.0f} slots would be idle"
                surplus -= booting.slots
        awaited = max(queued, stranded, slots * bool(self._adding_for))
        self._withdraw(plan, supply, min(surplus, supply.coming - awaited))

        is_short = missing > (0 if queued or held_back or need.spare else NOISE_PART * need.shared)
        is_explained = supply.coming or supply.may_gain_room or is_short
        waiting = [*held_back, *[None] * bool(queued)]
        blocked = [] if is_explained or need.match.mixed else waiting
        self._blocked_since = {job: self._blocked_since.get(job, now) for job in blocked}
        # Workers on a preempted machine still wait, though their job is not listed while its coordinator moves.
        preempted = supply.draining.keys() - supply.drained.keys()
        is_leaving = bool(preempted) and any(not preempted.isdisjoint(d.members) for d in need.match.jobs)
        self._adding_for.intersection_update([*waiting, *[None] * is_leaving])
        overdue = [job for job, since in self._blocked_since.items() if now - since >= PATIENCE_S]
        self._adding_for.update(overdue)
        plan.too_many_coming = supply.coming > 0 and missing + slots_of(need.dear) <= -slots and not need.wide.total()
        # A start, a recovery or a preemption cannot wait to see whether scattered cores can be brought together.
        urgent = 0.0 if need.match.mixed else max(stranded - supply.coming, need.for_wide) - ROUNDING
        if urgent > 0 or (need.wide.total() and supply.coming):
            self._adding_for.add(None)
        # If empty machines already have the room, more of them would not help.
        if is_short or urgent > 0 or (overdue and need.unused <= queued):
            order(plan, supply, wish_of(supply, need.match, plan.waits, max(missing, urgent), need.wanted))
            plan.launch_reason = (
                f"jobs want {need.wanted:.0f} slots and {need.spare:.0f} spare;"
                f" {need.cores:.0f} are up and {supply.coming} on their way"
            )
        elif need.dear:
            self._return_to_spot(plan, supply, need, slots_of(supply.up[machine] for machine in leaving))

    def _return_to_spot(self, plan: Plan, supply: Supply, need: Need, leaving: int) -> None:
        """Buys spot machines beside on-demand ones, and drains each of those once the pool can do without it."""
        idle, dear = -need.missing() - leaving, [m for m in need.dear if m.id not in plan.leaving]
        if need.match.mixed:
            idle = need.match.idle - leaving + supply.coming
        spot_at = last_spot_at(supply)
        for machine in [m for m in dear if m.launched_at < spot_at and m.id not in need.match.needed]:
            if machine.slots <= idle - supply.coming:
                plan.drain[machine.id], idle = RETURNED_REASON, idle - machine.slots
                dear.remove(machine)
        slots = max(slots_of(dear) - idle, not supply.coming and any(m.launched_at > spot_at for m in dear))
        if dear and slots > 0 and (wish := wish_to_return(supply, need.match, dear[0], slots, need.wanted)):
            order(plan, supply, wish)
            plan.launch_reason = f"{slots_of(dear)} on-demand slots could return to spot"

    def _withdraw(self, plan: Plan, supply: Supply, surplus: float) -> None:
        """Takes `surplus` cores out of the cloud's queue. The requests that have waited longest keep their places."""
        needless = supply.in_queue[::-1][: max(int(surplus // supply.slots), 0)]
        self._needless_since = {machine.id: self._needless_since.get(machine.id, supply.now) for machine in needless}
        for machine, since in self._needless_since.items():
            if supply.now - since >= WITHDRAW_AFTER_S:
                plan.release[machine] = "still queued, and no longer needed"
