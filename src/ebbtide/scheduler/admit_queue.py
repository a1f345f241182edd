"""Part of admission: who may start ahead of a job that waits for the quota, and who is preempted for that job.

New jobs are offered in the queue's order. Once one has to wait, a later one starts only on one of three grounds:

    spare        In whatever order jobs end, each waiting job fits beside it as soon as that job fits at all.
    time limit   It must stop before the time limits of other jobs leave room for the first waiting job.
    preemptible  It is suspended as soon as its cores would let a job ahead of it start.

No run time is estimated. A job without a time limit may end at any moment, or never.
"""

import math
from collections import Counter
from collections.abc import Sequence
from functools import cached_property

from ebbtide.scheduler.fit import Fit
from ebbtide.scheduler.plan import ROUNDING, Cause, Demand, Ground, Wait
from ebbtide.scheduler.sizes import Sizes


class Queue:
    """One pass over the queue."""

    def __init__(self, started: Sequence[Demand], quota_slots: int, sizes: Sizes | None) -> None:
        self.admitted = list(started)
        self.free = quota_slots - math.ceil(sum(d.reserved for d in started) - ROUNDING)
        self.backfilled: dict[str, Ground] = {}
        self.preempted: dict[str, str] = {}  # each with the job that it makes room for
        self._quota_slots, self._sizes = quota_slots, sizes
        self._waiting = 0
        # Preemption. Running jobs are asked from the back of the order.
        self._preemptible = sorted((d for d in started if d.turn.yields_to is not None), key=lambda d: -d.turn.place)
        self._may_free = bool(self._preemptible) or any(d.turn.is_stopping for d in started)
        self._is_stuck = (
            False  # no preemption makes room for some waiting job, so there is one only for who may pass it
        )
        self._in_vain: dict[int, float] = {}  # by width, the fewest slots for which no room could be made
        self.is_handing_over = False  # a waiting job starts as soon as others have saved
        # Backfill. These are set once a job waits.
        self._totals = _Totals(quota_slots)
        self._uncounted: list[Demand] = []  # left out of the totals, since they make way for every job that waits
        self._spare = quota_slots
        self._window_s = 0.0

    def offer(self, demand: Demand, need: int) -> Wait | None:
        """Admits the next job, which needs so many slots, or else says why it waits."""
        # In a handover nobody passes, or a preempted job would take back the cores that it has just given up.
        ground = self._ground(demand, need) if self._waiting and not self.is_handing_over else None
        advance = 0.0 if self._waiting or self._may_free else demand.advance
        if need > self.free + advance or (self._waiting and not ground):
            return self._hold(demand, need)
        if self._may_free:  # its cores may be lent, or too scattered
            if ground is not Ground.PREEMPTIBLE:
                self._make_room(demand)
            self._fit.count(demand, 1)
        self.free -= need
        self.admitted.append(demand)
        if ground:
            self.backfilled[demand.job] = ground
            self._totals.add(demand)
        if ground is Ground.SPARE:  # the others are gone by the time that a waiting job needs their cores
            self._spare -= need
        return None

    def _ground(self, demand: Demand, need: int) -> Ground | None:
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
            self._uncounted = list(self.admitted)
        has_turn = not self._is_stuck or self._ground(demand, need) in (Ground.SPARE, Ground.TIME_LIMIT)
        gets_room = has_turn and self._may_free and self._make_room(demand)
        self._is_stuck |= not gets_room
        if gets_room:
            self._fit.count(demand, 1)
            self.is_handing_over = True
            reason += "; it starts once the jobs that are stopping have saved"
        elif need <= self.free:
            reason += ", which it could delay; a short --max-time, or --preemptible, may let a job start sooner"
        self._waiting += 1
        if demand.width > 1 and self._sizes and self._sizes.smallest < self._quota_slots:
            self._spare = 0  # any slot may be the one that keeps a wide worker off its machine
        elif gets_room:
            self._spare = max(self._spare - need, 0)
        if self._spare:
            uncounted, self._uncounted = self._uncounted, []
            for other in uncounted:
                if _yields(other, demand) or (other.turn.is_preemptible and other.turn.is_stopping):
                    self._uncounted.append(other)
                else:
                    self._totals.add(other)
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

    @cached_property
    def _fit(self) -> Fit:
        """The room that there is once the jobs that are stopping have saved, less what waiting jobs count on."""
        staying, sizes = (d for d in self.admitted if not d.turn.is_stopping), self._sizes
        machines, further = (sizes.kept, sizes.further) if sizes else ({}, Counter([self._quota_slots]))
        return Fit(staying, self._quota_slots, machines, further)

    def _make_room(self, demand: Demand) -> bool:
        """Preempts jobs only if that lets this one start, and none that it can do without."""
        if demand.reserved >= self._in_vain.get(demand.width, math.inf):
            return False
        fit, chosen = self._fit, []
        for other in self._preemptible:
            if other.turn.place < demand.turn.place or fit.holds(demand):
                break
            if other.job not in self.preempted and _yields(other, demand):
                chosen.append(other)
                fit.count(other, -1)
        if not (has_room := fit.holds(demand)):
            self._in_vain[demand.width] = demand.reserved
        for other in reversed(chosen):
            fit.count(other, 1)
            if has_room and not fit.holds(demand):
                fit.count(other, -1)
                self.preempted[other.job] = demand.job
        return has_room

    def caps(self, demands: Sequence[Demand]) -> dict[str, float]:
        """Lent cores are never taken back, so a job gets none in a handover, or while those that it passed wait."""
        capped = (d for d in demands if d.turn.is_backfilled or self.is_handing_over)
        return {d.job: d.kept_cores for d in capped if d.kept_cores < d.cores - ROUNDING}


def _yields(running: Demand, waiting: Demand) -> bool:
    own, other = running.turn, waiting.turn
    return own.yields_to is not None and own.place >= other.place and other.priority >= own.yields_to


class _Totals:
    """Every number of slots that some of a set of jobs could hold together, as the bits of one integer."""

    def __init__(self, most: int) -> None:
        self._bits, self._mask = 1, (2 << most) - 1

    def add(self, demand: Demand) -> None:
        """A job above its fixed size may give up any part of the excess. Room that follows a load may be any."""
        most = math.ceil(demand.at_fixed_size().kept_cores - ROUNDING)
        without = self._bits
        for slots in range(1 if demand.counts_by_load else min(demand.fixed_cores, most), most + 1):
            self._bits |= without << slots
        self._bits &= self._mask

    def least_left(self, room: int) -> int:
        """The slots that stay free in `room`, whichever of the jobs are in it."""
        return room + 1 - (self._bits & ((2 << room) - 1)).bit_length()
