"""Who spent the bill. A job pays for the cores that it claims, or that it uses if that is more; the rest is spare.

Spare is the ledger's bill less the jobs' parts, so the lines always add up to the bill.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from itertools import chain

from msgspec import structs

from ebbtide.control.archive.formats import Spending
from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, BillRecord, ClusterRecord
from ebbtide.control.settings import Tuning
from ebbtide.protocol.api import Cost, CostLine

SPARE = "(spare)"
EXPIRED = "(expired jobs)"


class Accounts:
    def __init__(
        self,
        outbox: Outbox,
        tuning: Tuning,
        speed: float,
        slots_per_machine: int,
        billed: Callable[[float], float],
        cluster: ClusterRecord,
        bills: dict[str, BillRecord],
    ) -> None:
        self._outbox = outbox
        self._tuning = tuning
        self._slots = slots_per_machine
        self._minutes_a_slot_second = speed / 60 / slots_per_machine
        self.billed = billed
        self._cluster = cluster
        self._bills = dict(sorted((int(period), bill) for period, bill in bills.items()))

    def tick(self, now: float) -> None:
        period = math.floor(now / self._tuning.cost_period_s) * self._tuning.cost_period_s
        if self._bills and period <= next(reversed(self._bills)):
            return
        self._bills[period] = BillRecord(self.billed(now) if self._bills else 0.0)
        self._outbox.write_last(f"bill/{period}", self._bills[period])
        for old in [old for old in self._bills if now - old > self._tuning.cost_retain_s and old != period]:
            del self._bills[old]
            self._outbox.write_last(f"bill/{old}", None)

    def minutes(self, now: float, job: Job) -> float:
        return sum(job.seating.slot_seconds(now).values()) * self._minutes_a_slot_second

    def fixed_minutes(self, job: Job) -> float:
        return job.record.shadow_s / 60 * math.ceil(job.spec.limits.workers / self._slots)

    def all_fixed_minutes(self, jobs: Iterable[Job]) -> float:
        return self._cluster.expired_fixed_minutes + sum(map(self.fixed_minutes, jobs))

    def forget(self, slot_seconds: Mapping[int, float], fixed_minutes: float) -> None:
        """Keeps a deleted job's spending from turning into spare."""
        for period, slot_s in slot_seconds.items():
            if bill := self._bills.get(period):
                bill.expired += slot_s * self._minutes_a_slot_second
                self._outbox.write_last(f"bill/{period}", bill)
        self._cluster.expired_fixed_minutes += fixed_minutes
        self._outbox.write(CLUSTER, CLUSTER, self._cluster)

    def statement(self, now: float, jobs: Iterable[Job]) -> "Statement":
        """The bill as it stands, and what these jobs have spent."""
        bills = {period: structs.replace(bill) for period, bill in self._bills.items()}
        spending = [Spending(job.id, job.spec.name, job.seating.slot_seconds(now)) for job in jobs]
        return Statement(bills, self.billed(now), spending, self._tuning.cost_period_s, self._minutes_a_slot_second)


@dataclass(frozen=True)
class Statement:
    """A copy of the accounts, so that a report over very many archived jobs can be made in another thread."""

    bills: dict[int, BillRecord]
    billed: float
    spending: list[Spending]
    finest_s: int
    minutes_a_slot_second: float

    def cost(self, since: float, until: float, period_s: int | None, archived: Iterable[Spending] = ()) -> Cost:
        """Covers every finest period that overlaps the span. With no `period_s`, each job gets one line."""
        finest_s = self.finest_s
        sums: dict[tuple[float, str | None, str], float] = defaultdict(float)
        first = next((period for period in self.bills if period + finest_s > since), 0)

        def add(period: int, job: str | None, name: str, minutes: float) -> None:
            if since < period + finest_s and period < until and period >= first:
                sums[period // period_s * period_s if period_s else first, job, name] += minutes

        for spent in chain(archived, self.spending):
            for period, slot_s in spent.slot_s.items():
                add(period, spent.job, spent.name, slot_s * self.minutes_a_slot_second)
                add(period, None, SPARE, -slot_s * self.minutes_a_slot_second)
        ends = [*(bill.billed_before for bill in self.bills.values()), self.billed][1:]
        for (period, bill), billed_after in zip(self.bills.items(), ends, strict=True):
            add(period, None, SPARE, billed_after - bill.billed_before - bill.expired)
            if bill.expired:
                add(period, "expired", EXPIRED, bill.expired)
        lines = [CostLine(*key, minutes) for key, minutes in sums.items()]
        lines.sort(key=lambda line: (line.period_at, line.job is None, -line.machine_minutes))
        return Cost(lines, round(math.fsum(sums.values()), 6))
