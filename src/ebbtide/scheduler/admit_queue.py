"""Part of admission: who may start ahead of a job that waits for the quota, and who is preempted for that job.

New jobs are offered in the queue's order. Once one has to wait, a later one starts only on one of three grounds:

    spare        In whatever order jobs end, each waiting job fits beside it as soon as that job fits at all.
    time limit   It must stop before the time limits of other jobs leave room for the first waiting job.
    preemptible  It is suspended as soon as its cores would let a job ahead of it start.

No run time is estimated. A job without a time limit may end at any moment, or never.
"""

import math
from collections.abc import Sequence

from ebbtide.scheduler.plan import ROUNDING, Cause, Demand, Ground, Wait


class Queue:
    """One pass over the queue."""

    def __init__(self, started: Sequence[Demand], quota_slots: int) -> None:
        self.admitted = list(started)
        self.free = quota_slots - math.ceil(sum(d.reserved for d in started) - ROUNDING)
        self.backfilled: dict[str, Ground] = {}
        self.preempted: dict[str, str] = {}  # each with the job that it makes room for
        self._quota_slots = quota_slots
        self._waiting = 0
        # Preemption. Running jobs are asked from the back of the order.
        self._preemptible = sorted((d for d in started if d.turn.yields_to is not None), key=lambda d: -d.turn.place)
        self._freeing = sum(d.reserved for d in started if d.turn.is_stopping)  # less what waiting jobs count on
        self._is_stuck = False  # no preemption makes room for some waiting job, so there is none for those behind it
        self._is_handing_over = False  # the first waiting job starts as soon as others have saved
        # Backfill. These are set once a job waits.
        self._totals = _Totals(quota_slots)
        self._spare = quota_slots
        self._window_s = 0.0

    def offer(self, demand: Demand, need: int) -> Wait | None:
        """Admits the next job, which needs so many slots, or else says why it waits."""
        ground = self._ground(demand, need) if self._waiting else None
        if need > self.free or (self._waiting and not ground):
            return self._hold(demand, need)
        self.free -= need
        self.admitted.append(demand)
        if ground:
            self.backfilled[demand.job] = ground
            self._totals.add(demand)
        if ground is Ground.SPARE:  # the others are gone by the time that a waiting job needs their cores
            self._spare -= need
        return None

    def _ground(self, demand: Demand, need: int) -> Ground | None:
        if self._is_handing_over:  # or a preempted job would take back the cores that it has just given up
            return None
        if need <= self._spare:
            return Ground.SPARE
        if demand.turn.limit_s + demand.turn.stopping_s <= self._window_s:
            return Ground.TIME_LIMIT
        return Ground.PREEMPTIBLE if demand.turn.may_borrow else None

    def _hold(self, demand: Demand, need: int) -> Wait:
        promised = self._quota_slots - self.free
        reason = f"it needs {need} slots; running jobs have reserved {promised} of the quota's {self._quota_slots}"
        if self._waiting:
            reason += f", and it is behind {self._waiting} waiting job{'s' * (self._waiting > 1)}"
        else:
            self._window_s = self._time_until_room(need)
            for other in self.admitted:
                self._totals.add(other)
        self._is_stuck = self._is_stuck or not self._make_room(demand, need)
        if not self._is_stuck:
            self._is_handing_over = True
            reason += "; it starts once the jobs that are stopping have saved"
        elif need <= self.free:
            reason += ", which it could delay; a short --max-time, or --preemptible, may let a job start sooner"
        self._waiting += 1
        if self._spare:
            self._spare = min(self._spare, self._totals.least_left(self._quota_slots - need))
            self._totals.add(demand)
        return Wait(demand.job, Cause.ADMISSION, need, reason)

    def _time_until_room(self, need: int) -> float:
        """For how long jobs with time limits keep a job out by themselves, if they run to their limits."""
        left = float(self._quota_slots - need)
        limited = [d for d in self.admitted if d.turn.limit_s < math.inf and d.turn.keeps_cores]
        for demand in sorted(limited, key=lambda d: -d.turn.limit_s):
            left -= demand.reserved
            if left < -ROUNDING:
                return demand.turn.limit_s
        return 0.0

    def _make_room(self, demand: Demand, need: int) -> bool:
        """Preempts jobs only if that lets this one start, and none that it can do without."""
        lacking, chosen = need - self.free - self._freeing - ROUNDING, []
        for other in self._preemptible:
            if lacking <= 0 or other.turn.place < demand.turn.place:
                break
            if other.job not in self.preempted and demand.turn.priority >= (other.turn.yields_to or 0):
                chosen.append(other)
                lacking -= other.reserved
        if lacking > 0:
            return False
        for other in reversed(chosen):
            if lacking + other.reserved <= 0:
                lacking += other.reserved
            else:
                self.preempted[other.job] = demand.job
                self._freeing += other.reserved
        self._freeing -= need
        return True


class _Totals:
    """Every number of slots that some of a set of jobs could hold together, as the bits of one integer."""

    def __init__(self, most: int) -> None:
        self._bits, self._mask = 1, (2 << most) - 1

    def add(self, demand: Demand) -> None:
        """A job above its fixed size may give up any part of the excess."""
        most = math.ceil(max(demand.reserved, demand.last_granted) - ROUNDING)
        without = self._bits
        for slots in range(min(demand.fixed_cores, most), most + 1):
            self._bits |= without << slots
        self._bits &= self._mask

    def least_left(self, room: int) -> int:
        """The slots that stay free in `room`, whichever of the jobs are in it."""
        return room + 1 - (self._bits & ((2 << room) - 1)).bit_length()


def backfill_caps(demands: Sequence[Demand]) -> dict[str, float]:
    """Lent cores are never taken back, so a job gets none while those that it has passed still wait."""
    caps = ((d, max(d.reserved, d.last_granted)) for d in demands if d.turn.is_backfilled)
    return {demand.job: cap for demand, cap in caps if cap < demand.cores - ROUNDING}
