"""Turns the bill's minutes into money, and splits it by market and by what spare time went on.

A machine costs what its offer stated when it was bought, or else the operator's price. A job does not choose its
market, so it pays each period's average price of a core.
"""

import bisect
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from functools import reduce

from msgspec import structs

from ebbtide.control.core.records import BillRecord
from ebbtide.protocol.api import CostLine, MarketCost, Price, SparePart
from ebbtide.scheduler.ledger_records import Tallies, Tally

_NOTHING = 1e-6  # minutes


class Prices:
    """What each recorded period has cost."""

    def __init__(self, bills: Mapping[int, BillRecord], so_far: BillRecord, price: Price | None) -> None:
        self.are_known = price is not None or any(tally.priced for tally in so_far.tallies_before.values())
        self._usual = price.machine_hour / 60 if price else 0.0
        self._starts, ends = list(bills), [*bills.values(), so_far][1:]
        self._tallies = {at: self._between(bills[at], end) for at, end in zip(bills, ends, strict=True)}
        self.whole = {at: _sum(tallies.values()) for at, tallies in self._tallies.items()}

    def _between(self, start: BillRecord, end: BillRecord) -> Tallies:
        tallies = {key: one.plus(start.tallies_before.get(key, Tally()), -1) for key, one in end.tallies_before.items()}
        tallies[""] = Tally(end.billed_before - start.billed_before - _sum(tallies.values()).minutes)
        return {
            key: structs.replace(one, money=one.money + (one.minutes - one.priced) * self._usual)
            for key, one in tallies.items()
            if abs(one.minutes) + abs(one.rounding) > _NOTHING
        }

    def of_minute(self, period: int, slots: float = 0.0) -> float:
        """The price of a minute on a machine with so many slots, or by default on an average one."""
        for place in range(bisect.bisect_right(self._starts, period) - 1, -1, -1):
            if (whole := self.whole[self._starts[place]]).minutes > _NOTHING:  # or its time was paid for earlier
                is_sized = slots and whole.priced > whole.minutes - _NOTHING
                return whole.money * (slots / whole.slot_minutes if is_sized else 1 / whole.minutes)
        return self._usual

    def by_market(self, periods: Iterable[int]) -> list[MarketCost]:
        sums: Tallies = defaultdict(Tally)
        for key, tally in (item for period in periods for item in self._tallies[period].items()):
            sums[key] = sums[key].plus(tally)
        return [
            MarketCost(*key.partition(" ")[::2], tally.minutes, tally.money if self.are_known else None)
            for key, tally in sorted(sums.items(), key=lambda item: -item[1].minutes)
        ]

    def split(self, periods: Iterable[int], spare: Sequence[CostLine]) -> list[SparePart]:
        """Idle time is what boots and rounding leave of the spare lines. Jobs may have paid for some of those two."""
        whole, minutes = _sum(self.whole[period] for period in periods), sum(line.machine_minutes for line in spare)
        price = whole.money / whole.minutes if whole.minutes > _NOTHING else self._usual
        rounding = min(whole.rounding, minutes)
        boots = min(whole.boots, minutes - rounding)
        idle_money = sum(line.money or 0 for line in spare) - (boots + rounding) * price
        parts = [
            SparePart("boots", boots, boots * price),
            SparePart("idle", minutes - rounding - boots, idle_money),
            SparePart("rounding", rounding, rounding * price),
        ]
        return parts if self.are_known else [structs.replace(part, money=None) for part in parts]


def _sum(tallies: Iterable[Tally]) -> Tally:
    return reduce(Tally.plus, tallies, Tally())
