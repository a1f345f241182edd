"""Each job's share of the bill.

A job pays for its whole cores, or for the shared ones that it needs or uses, each as its part of its own machine. The
rest of the ledger's bill is spare, so the lines always add up to the bill.

Each line is compared with the same thing at fixed size, under a scheduler that packs whole cores. A job would pay for a
core for each worker, for as long as its baseline. The cores left over on the fewest machines that hold all running jobs
would be spare. So would a boot and the rest of a billing period, for the cores of a job that had to wait for a boot.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from itertools import chain

from msgspec import structs

from ebbtide.control.archive.formats import Spending, apportion
from ebbtide.control.core.job import Job
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.prices import Prices
from ebbtide.control.core.records import CLUSTER, PRICE, BillRecord, ClusterRecord, PriceRecord
from ebbtide.control.settings import Tuning
from ebbtide.protocol.api import OPERATOR_NAME, Cost, CostLine, Price
from ebbtide.scheduler.ledger import Ledger

SPARE = "(spare)"
EXPIRED = "(expired jobs)"


class Accounts:
    """Records the bill at the start of each period, and works out each job's part of it."""

    def __init__(
        self,
        outbox: Outbox,
        tuning: Tuning,
        speed: float,
        slots_per_machine: int,
        ledger: Ledger,
        cluster: ClusterRecord,
        bills: dict[str, BillRecord],
        price: Price | None,
    ) -> None:
        self._price = price
        self._outbox = outbox
        self._tuning = tuning
        self._slots = slots_per_machine
        self._minutes_a_slot_second = speed / 60 / slots_per_machine
        self._speed = speed
        self._ledger = ledger
        self._cluster = cluster
        self._bills = dict(sorted((int(period), bill) for period, bill in bills.items()))
        self._starts = list(self._bills)
        self._fixed_cores = 0  # of the running jobs

    def period_of(self, at: float) -> tuple[int, int]:
        """The start and end of the period that holds a time. A recorded period stands, whatever the setting is now."""
        period_s, place = self._tuning.cost_period_s, bisect.bisect_right(self._starts, at)
        start = math.floor(at / period_s) * period_s
        end = start + period_s
        if place:
            recorded = self._starts[place - 1]
            until = self._bills[recorded].until or 0
            start, end = (recorded, until) if at < until and place < len(self._starts) else (max(start, recorded), end)
        return start, min([end, *self._starts[place : place + 1]])

    def tick(self, now: float, may_close: bool = True) -> None:
        """`may_close` is false while it is not known what the last period has cost."""
        period, until = self.period_of(now)
        if period in self._bills:
            if self._bills[period].until != until:  # the setting has changed
                self._bills[period].until = until
                self._outbox.write_last(f"bill/{period}", self._bills[period])
            return
        if self._bills and (period < self._starts[-1] or not may_close):
            return
        before, tallies = (self.billed(now), self._ledger.tallies(now * self._speed)) if self._bills else (0.0, {})
        self._bills[period] = BillRecord(before, until=until, tallies_before=tallies)
        self._outbox.write_last(f"bill/{period}", self._bills[period])
        for old in [old for old in self._bills if now - old > self._tuning.cost_retain_s and old != period]:
            del self._bills[old]
            self._outbox.write_last(f"bill/{old}", None)
        self._starts = list(self._bills)

    def set_price(self, price: Price | None) -> None:
        self._price = price
        self._outbox.write(CLUSTER, PRICE, PriceRecord(price))

    def billed(self, now: float) -> float:
        return self._ledger.billed_minutes(now * self._speed)

    def minutes(self, now: float, job: Job) -> float:
        """The machine-minutes that the job has cost."""
        return sum(job.tasks.slot_seconds(now).values()) * self._minutes_a_slot_second

    def fixed_minutes(self, job: Job) -> float:
        """What `minutes` would be at the job's fixed size."""
        return job.record.shadow_s / 60 * job.fixed_cores / self._machine_slots(job)

    def count_fixed_cores(self, jobs: Iterable[Job]) -> None:
        self._fixed_cores = sum(job.fixed_cores for job in jobs if job.has_tasks)

    def fixed_packing(self, job: Job) -> float:
        """The cores that would now be held at fixed size, for each one that this job and the other running ones use."""
        return _packing(max(self._fixed_cores, job.fixed_cores), self._machine_slots(job))

    def all_fixed_minutes(self, jobs: Iterable[Job]) -> float:
        """What the bill for these jobs and the deleted ones would be at fixed size."""
        started = (job for job in jobs if job.record.launched_at or job.record.shadow_s)
        return round(self._cluster.expired_fixed_minutes + sum(map(self._fixed_bill, started)), 6)

    def unjudged_minutes(self, now: float, jobs: Iterable[Job]) -> float:
        """The part of `all_fixed_minutes` that is of jobs too short for a verdict on their saving."""
        short = (job for job in jobs if job.record.launched_at and job.is_too_short(now))
        return self._cluster.expired_unjudged_minutes + sum(map(self._fixed_bill, short))

    def spending(self, now: float, job: Job) -> Spending:
        slot_s, machines = job.tasks.slot_seconds(now), self._fixed_machines(job)
        fixed = {period: seconds / 60 * machines for period, seconds in _baseline_by_period(job, slot_s).items()}
        workers, bill, short = job.fixed_cores, self._fixed_bill(job), job.time_s(now) > 0 and job.is_too_short(now)
        packing, slots = self._mean_packing(job), self._slots / job.tasks.average_price
        return Spending(job.id, job.spec.name, slot_s, workers, fixed, bill, packing, short, job.owner, slots)

    def forget(self, spent: Spending) -> None:
        """Keeps a deleted job's spending from turning into spare."""
        for period, minutes, fixed, fixed_spare in _by_period(spent, self._slots, self._minutes_a_slot_second):
            if place := bisect.bisect_right(self._starts, period):  # a period in an outage has no record of its own
                bill = self._bills[period := self._starts[place - 1]]
                parts = _expired_by_owner(bill)
                before, fixed_before = parts.get(spent.owner, (0.0, 0.0))
                bill.expired_by_owner = parts | {spent.owner: (before + minutes, fixed_before + fixed)}
                if spent.is_too_short:
                    unjudged = bill.expired_unjudged
                    bill.expired_unjudged = unjudged | {spent.owner: unjudged.get(spent.owner, 0.0) + minutes}
                bill.expired += minutes
                bill.expired_fixed += fixed
                bill.expired_fixed_spare += fixed_spare
                self._outbox.write_last(f"bill/{period}", bill)
        self._cluster.expired_fixed_minutes += spent.fixed_bill
        if spent.is_too_short:
            self._cluster.expired_unjudged_minutes += spent.fixed_bill
        self._outbox.write(CLUSTER, CLUSTER, self._cluster)

    def statement(self, now: float, jobs: Iterable[Job]) -> "Statement":
        """The bill as it stands, and what these jobs have spent."""
        bills = {period: structs.replace(bill) for period, bill in self._bills.items()}
        for period, bill in bills.items():
            bill.until = self.period_of(period)[1]
        spending, finest_s = [self.spending(now, job) for job in jobs], self._tuning.cost_period_s
        so_far = BillRecord(self.billed(now), tallies_before=self._ledger.tallies(now * self._speed))
        return Statement(bills, so_far, spending, finest_s, self._slots, self._minutes_a_slot_second, self._price)

    def _fixed_bill(self, job: Job) -> float:
        """The job's part of the bill at fixed size. If its cores were up already, they would have been so there too."""
        record, boots_s, billing_s = job.record, self._ledger.totals.boots_s, self._ledger.settings.billing_s
        held_s, boot_s = record.shadow_s, sum(boots_s) / max(len(boots_s), 1)
        waited_s = (record.launched_at - job.submitted.submitted_at) * self._speed if record.launched_at else -math.inf
        if waited_s >= boot_s / 2 and not record.found_machines_up:
            held_s = math.ceil((boot_s + held_s) / billing_s) * billing_s
        return self._fixed_machines(job) * held_s / 60

    def _fixed_machines(self, job: Job) -> float:
        return job.fixed_cores * self._mean_packing(job) / self._machine_slots(job)

    def _mean_packing(self, job: Job) -> float:
        return job.record.fixed_packing or _packing(job.fixed_cores, self._machine_slots(job))

    def _machine_slots(self, job: Job) -> int:
        """At fixed size, the job would have machines of the average size that it has run on."""
        return max(round(self._slots / job.tasks.average_price), 1)


def _packing(cores: int, slots: int) -> float:
    """The cores of the fewest machines that hold these, for each of these."""
    return math.ceil(cores / slots) * slots / cores


def _baseline_by_period(job: Job, slot_s: dict[int, float]) -> dict[int, float]:
    """How much the job's baseline grew in each period. What it had before its first mark is split as its cost is."""
    marks, total_s = job.tasks.record.baseline_before, job.record.shadow_s
    unmarked_s, *ends = *marks.values(), total_s
    first = next(iter(marks), None)
    earlier = {period: seconds for period, seconds in slot_s.items() if first is None or period <= first}
    split = apportion(unmarked_s, earlier)
    for (period, before_s), after_s in zip(marks.items(), ends, strict=True):
        split[period] = split.get(period, 0.0) + after_s - before_s
    return split


def _by_period(spent: Spending, slots: int, minutes_a_slot_second: float) -> Iterator[tuple[int, float, float, float]]:
    """Each period, with the job's machine-minutes, those at fixed size, and those that would then have been spare."""
    used = 1 / (spent.packing or _packing(spent.workers or slots, slots))
    idle = spent.fixed_bill - sum(spent.fixed_minutes.values())  # boots and rounding, which go to the first period
    for period in sorted(spent.slot_s | spent.fixed_minutes):
        fixed = spent.fixed_minutes.get(period, 0.0)
        yield period, spent.slot_s.get(period, 0.0) * minutes_a_slot_second, fixed * used, fixed * (1 - used) + idle
        idle = 0.0


@dataclass(frozen=True)
class Statement:
    """A copy of the accounts, so that a report over very many archived jobs can be made in another thread."""

    bills: dict[int, BillRecord]
    so_far: BillRecord  # as if a period began now
    spending: list[Spending]
    finest_s: int
    slots: int
    minutes_a_slot_second: float
    price: Price | None

    def end_of(self, period: int) -> int:
        return (self.bills[period].until if period in self.bills else None) or period + self.finest_s

    def start_for(self, since: float) -> float:
        """No job that ended before this time has a part in a report that begins at `since`."""
        return max(0, min([since - self.finest_s, *(period for period in self.bills if self.end_of(period) > since)]))

    def cost(
        self,
        since: float,
        until: float,
        period_s: int | None,
        archived: Iterable[Spending] = (),
        only: str | None = None,
        by_owner: bool = False,
    ) -> Cost:
        """Covers every finest period that overlaps the span. With no `period_s`, each job or owner gets one line.

        `only` keeps that owner's lines alone.
        """
        first = next((period for period in self.bills if self.end_of(period) > since), 0)

        def counts(period: int) -> bool:
            return since < self.end_of(period) and first <= period < until

        prices = Prices(self.bills, self.so_far, self.price)
        lines = self._lines(counts, lambda at: at // period_s * period_s if period_s else first, prices, archived)
        lines = [line for line in lines if only in (None, line.owner)]
        lines = _summed_by_owner(lines) if by_owner else lines
        lines.sort(key=lambda line: (line.period_at, line.owner is None, -line.machine_minutes))
        minutes = round(math.fsum(line.machine_minutes for line in lines), 6)
        fixed = round(math.fsum(line.fixed_machine_minutes for line in lines), 6)
        periods, spare = list(filter(counts, self.bills)), [line for line in lines if line.owner is None]
        markets, parts = ([], []) if only else (prices.by_market(periods), prices.split(periods, spare))
        return Cost(lines, minutes, fixed, self.price, _money_of(lines) if prices.are_known else None, markets, parts)

    def _lines(
        self, counts: Callable[[int], bool], line_at: Callable[[int], int], prices: Prices, archived: Iterable[Spending]
    ) -> list[CostLine]:
        sums: dict[tuple[float, str | None, str, str | None], float] = defaultdict(float)
        fixed_sums, unjudged_sums, money_sums = sums.copy(), sums.copy(), sums.copy()

        def add(
            period: int,
            whose: tuple[str | None, str, str | None],
            minutes: float,
            fixed: float,
            money: float,
            unjudged: float = 0,
        ) -> None:
            if counts(period):
                sums[key := (line_at(period), *whose)] += minutes
                fixed_sums[key] += fixed
                money_sums[key] += money
                unjudged_sums[key] += unjudged

        nobody = None, SPARE, None
        for spent in chain(archived, self.spending):
            for period, minutes, fixed, fixed_spare in _by_period(spent, self.slots, self.minutes_a_slot_second):
                money = minutes * prices.of_minute(period, spent.machine_slots)
                add(period, (spent.job, spent.name, spent.owner), minutes, fixed, money, minutes * spent.is_too_short)
                add(period, nobody, -minutes, fixed_spare, -money)
        for period, bill in self.bills.items():
            spare, price = prices.whole[period].minutes - bill.expired, prices.of_minute(period)
            add(period, nobody, spare, bill.expired_fixed_spare, spare * price)
            for owner, (minutes, fixed) in _expired_by_owner(bill).items():
                if minutes:
                    unjudged = bill.expired_unjudged.get(owner, 0)
                    add(period, ("expired", EXPIRED, owner), minutes, fixed, minutes * price, unjudged)
        return [
            CostLine(
                *key[:3],
                minutes,
                fixed_sums[key],
                0 < minutes <= 2 * unjudged_sums[key],
                key[3],
                money_sums[key] if prices.are_known else None,
            )
            for key, minutes in sums.items()
        ]


def _money_of(lines: Iterable[CostLine]) -> float:
    return math.fsum(line.money or 0 for line in lines)


def _expired_by_owner(bill: BillRecord) -> dict[str, tuple[float, float]]:
    return bill.expired_by_owner or {OPERATOR_NAME: (bill.expired, bill.expired_fixed)}


def _summed_by_owner(lines: Iterable[CostLine]) -> list[CostLine]:
    groups: dict[tuple[float, str | None], list[CostLine]] = defaultdict(list)
    for line in lines:
        groups[line.period_at, line.owner].append(line)
    summed = []
    for (period, owner), group in groups.items():
        minutes = sum(line.machine_minutes for line in group)
        fixed = sum(line.fixed_machine_minutes for line in group)
        too_short = sum(line.machine_minutes for line in group if line.is_too_short)
        money = None if group[0].money is None else _money_of(group)
        summed.append(
            CostLine(period, None, owner or SPARE, minutes, fixed, 0 < minutes <= 2 * too_short, owner, money)
        )
    return summed
