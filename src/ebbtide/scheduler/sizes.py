"""Converts between machines and slots, in a pool whose machines may differ in size."""

import bisect
import heapq
import math
from collections import Counter
from itertools import accumulate

from ebbtide.scheduler.ledger import COMING, Ledger
from ebbtide.scheduler.ledger_records import State


class Sizes:
    """The slots of the machines that launches would bring, and of the whole quota.

    A cloud sells any number of machines, which count here at its largest size. A team's own hosts are a known list, in
    `PoolSettings.offers`.
    """

    def __init__(self, ledger: Ledger) -> None:
        settings = ledger.settings
        self._each = ledger.chooser.largest
        self._running_total: list[int] | None = None  # of the first 0, 1, 2... offers
        self.untaken = [slots for machine, slots in (settings.offers or {}).items() if machine not in ledger.machines]
        if settings.offers is not None:
            self._running_total = list(accumulate(self.untaken, initial=0))
        staying = [machine for state in (State.UP, *COMING) for machine in ledger.by_state[state].values()]
        self.kept = {m.id: m.slots for m in sorted(staying, key=lambda machine: -machine.slots)[: settings.quota]}
        more = settings.quota - len(self.kept)
        # The machines that the quota allows besides, and those with which it would be largest, both counted by size.
        self.further = Counter({self._each: more} if settings.offers is None else self.untaken[:more])
        self._largest = self.further + Counter(self.kept.values())
        if settings.offers is not None:
            self._largest = Counter(heapq.nlargest(settings.quota, [*self.kept.values(), *self.untaken]))
        self.quota_slots = sum(self.kept.values()) + self.slots_of_next(more)
        self.smallest = min((machine.slots for machine in staying), default=self.slots_of_next(1) or self._each)

    def most_workers(self, width: int) -> int:
        """How many workers of so many slots the whole quota holds, on the machines that suit them best."""
        return sum(slots // width * machines for slots, machines in self._largest.items())

    def slots_of_next(self, machines: int) -> int:
        if self._running_total is None:
            return machines * self._each
        return self._running_total[min(machines, len(self._running_total) - 1)]

    def machines_for(self, slots: float, skipping: int = 0) -> int:
        """How many machines bring so many slots, after the next `skipping`. If the offers lack them, one too many."""
        if self._running_total is None:
            return math.ceil(slots / self._each)
        return bisect.bisect_left(self._running_total, slots + self.slots_of_next(skipping)) - skipping
