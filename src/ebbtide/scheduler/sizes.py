"""Converts between machines and slots, in a pool whose machines may differ in size."""

import bisect
import heapq
import math
from itertools import accumulate

from ebbtide.scheduler.ledger import COMING, Ledger
from ebbtide.scheduler.ledger_records import State


class Sizes:
    """The slots of the machines that launches would bring, and of the whole quota.

    A cloud sells any number of machines of one size. A team's own hosts are a known list, in `PoolSettings.offers`.
    """

    def __init__(self, ledger: Ledger) -> None:
        settings = ledger.settings
        self._each = settings.slots_per_machine
        self._running_total: list[int] | None = None  # of the first 0, 1, 2... offers
        self.untaken = [slots for machine, slots in (settings.offers or {}).items() if machine not in ledger.machines]
        if settings.offers is not None:
            self._running_total = list(accumulate(self.untaken, initial=0))
        staying = [machine.slots for state in (State.UP, *COMING) for machine in ledger.by_state[state].values()]
        kept = sorted(staying, reverse=True)[: settings.quota]
        self._quota, self._kept = settings.quota, kept
        self.quota_slots = sum(kept) + self.slots_of_next(settings.quota - len(kept))
        self.smallest = min(staying, default=self.slots_of_next(1) or self._each)

    def most_workers(self, width: int) -> int:
        """How many workers of so many slots the whole quota holds, on the machines that suit them best."""
        further = [self._each] * (self._quota - len(self._kept)) if self._running_total is None else self.untaken
        return sum(slots // width for slots in heapq.nlargest(self._quota, [*self._kept, *further]))

    def slots_of_next(self, machines: int) -> int:
        if self._running_total is None:
            return machines * self._each
        return self._running_total[min(machines, len(self._running_total) - 1)]

    def machines_for(self, slots: float, skipping: int = 0) -> int:
        """How many machines bring so many slots, after the next `skipping`. If the offers lack them, one too many."""
        if self._running_total is None:
            return math.ceil(slots / self._each)
        return bisect.bisect_left(self._running_total, slots + self.slots_of_next(skipping)) - skipping
