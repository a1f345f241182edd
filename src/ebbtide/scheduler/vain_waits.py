"""Gives back the machines that stand empty for a job, while the cloud refuses the rest of what that job needs.

Such a job pauses: it keeps its workers and its part of the quota, and asks for no more.
Then it tries again, ever more seldom.
"""

import math
from collections.abc import Sequence, Set
from dataclasses import dataclass

from msgspec import structs

from ebbtide.scheduler.plan import Cause, Demand, Stage, Wait
from ebbtide.scheduler.supply import Supply

FIRST_HOLD_S, LATER_HOLD_S = 300.0, 20.0  # for which empty machines are kept, once no more are added to them
FIRST_PAUSE_S, LONGEST_PAUSE_S = 300.0, 1800.0
_OF_THE_CLOUD = (Cause.CAPACITY, Cause.BOOT_FAILURES, Cause.CLOUD_ERROR)


@dataclass
class _Try:
    empty: int = 0  # machines
    since: float = math.inf  # when those last became more
    pause_s: float = 0.0
    until: float = -math.inf
    others_cores: float = 0.0  # when the pause began
    wait: Wait | None = None


class VainWaits:
    """Follows the jobs that can use only all that they ask for. A new leader, or a new least size, begins again."""

    def __init__(self) -> None:
        self._tries: dict[tuple[str, int], _Try] = {}

    def pause(self, now: float, demands: Sequence[Demand]) -> tuple[Sequence[Demand], list[Wait]]:
        """The demands as the pass is to see them, and why some wait. A pause ends once other jobs free a core."""
        waiting = {_key(d) for d in demands if _is_all_or_nothing(d)} if self._tries else set()
        self._tries = {key: one for key, one in self._tries.items() if key in waiting}
        in_use = sum(d.granted for d in demands) if self._tries else 0.0
        for one in (one for one in self._tries.values() if in_use <= one.others_cores - 1):
            one.until = -math.inf
        waits = {job: one.wait for (job, _), one in self._tries.items() if one.wait and now < one.until}
        return [_paused(d) if d.job in waits else d for d in demands], list(waits.values())

    def update(self, supply: Supply, demands: Sequence[Demand], waits: Sequence[Wait], used: Set[str]) -> None:
        """Own hosts cost nothing, and machines in a queue come in the end, so neither is given back."""
        now, settings = supply.now, supply.ledger.settings
        refused = {wait.job: wait for wait in waits if wait.cause in _OF_THE_CLOUD}
        is_vain = refused and settings.offers is None and not (supply.booting or supply.in_queue)
        empty = len(supply.up.keys() - used) - math.ceil(settings.min_spare_slots / supply.slots) if is_vain else 0
        for demand in (d for d in demands if (refused or self._tries) and d.size and _is_all_or_nothing(d)):
            one, held = self._tries.setdefault(_key(demand), _Try()), max(empty, 0) * (demand.job in refused)
            one.since, one.empty = now if held > one.empty else one.since if held else math.inf, held
            if now - one.since >= (LATER_HOLD_S if one.pause_s else FIRST_HOLD_S):
                one.pause_s = min(max(2 * one.pause_s, FIRST_PAUSE_S), LONGEST_PAUSE_S)
                one.until, one.empty, one.others_cores = now + one.pause_s, 0, sum(d.granted for d in demands)
                which = "the machines that came for it" if demand.stage is Stage.RUNNING else "its machines"
                why = f"it gave back {which}, and asks again after {one.pause_s / 60:g} minutes"
                one.wait = structs.replace(refused[demand.job], reason=f"{why}, since {refused[demand.job].reason}")


def _is_all_or_nothing(demand: Demand) -> bool:
    return demand.stage is not Stage.RUNNING or (demand.exact and demand.size > _in_steps(demand))


def _in_steps(demand: Demand) -> int:
    """The most workers that a running job with an exact size takes, short of that size."""
    return max(sum(demand.members.values()), demand.regains)


def _paused(demand: Demand) -> Demand:
    if demand.stage is Stage.RUNNING:
        return structs.replace(demand, size=_in_steps(demand))
    return structs.replace(demand.backing_off(), turn=demand.turn, owner_quota=demand.owner_quota)


def _key(demand: Demand) -> tuple[str, int]:
    return demand.job, demand.limits.min_workers if demand.stage is Stage.RECOVERING else demand.size
