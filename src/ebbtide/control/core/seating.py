"""One job's seats: which it holds, which are lost, and when each may be freed."""

import math
from collections import Counter
from collections.abc import Iterable

from ebbtide.control.core.agents import Agents
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import SeatRecord, SeatsRecord
from ebbtide.pool.glue import reseat
from ebbtide.pool.plan import Grant
from ebbtide.protocol.control import Assignment, Blame, JobReport, Role, SeatOrder

_WHY_CHARS = 160  # so that the record of the largest job fits one write, though it lose every seat


class Seating:
    def __init__(self, job: str, term: int, record: SeatsRecord, outbox: Outbox, agents: Agents, period_s: int) -> None:
        self.record = record
        self.seats = record.seats
        self._job = job
        self._outbox = outbox
        self._agents = agents
        self._period_s = period_s
        self.members: list[int] = []  # as the coordinator in charge last said
        self.settled = 0
        self.addresses: dict[int, str] = {}  # of the seats that listen
        self._word: tuple[int, int, list[int]] = (0, 0, [])
        for number, seat in self.seats.items():
            if seat.lost is None:
                agents.order(seat.machine, SeatOrder(job, term, number, seat.role))
        self._recount()

    @property
    def in_flight(self) -> bool:
        """Also true after a takeover, until the coordinator has said where it stands."""
        return bool(self.seats and self.record.assignment and self.record.assignment.number > self.settled)

    @property
    def share(self) -> float:
        """The part of a core that each of its workers is guaranteed."""
        return min(self.slots / max(self.held.total(), 1), 1.0)

    def machines(self) -> list[str]:
        return list(dict.fromkeys(seat.machine for seat in self.seats.values()))

    def live_coordinators(self) -> list[int]:
        return [number for number in self.coordinators if self.seats[number].lost is None]

    def assign(self, now: float, term: int, grant: Grant) -> Assignment:
        """Members keep their seats where the grant keeps slots on their machine. Leavers are never named again."""
        self._meter(now)
        record, founding = self.record, not self.seats
        members = {number: self.seats[number].machine for number in self.members}
        workers, record.next_seat = reseat(members, grant.workers, record.next_seat)
        coordinator = record.in_charge
        if founding or self.seats[coordinator].machine != grant.coordinator:
            coordinator, record.next_seat = record.next_seat, record.next_seat + 1
        if founding:
            record.founder = record.in_charge = coordinator
        number = record.assignment.number + 1 if record.assignment else 1
        record.assignment, record.reason = Assignment(number, workers, coordinator), grant.reason
        record.claim = grant.claim
        # The coordinator is ordered first, since everyone else waits for it.
        self._add(term, coordinator, grant.coordinator, "coordinator", number)
        for seat, machine in workers.items():
            self._add(term, seat, machine, "worker", number)
        self._changed()
        return record.assignment

    def set_claim(self, now: float, claim: float | None) -> None:
        self._meter(now)
        self.record.claim = claim
        self._changed()

    def charge_borrowed(self, now: float, used_s: float) -> None:
        """Takes the core-seconds that the job has used in all. It pays for those if they exceed its claims."""
        self._meter(now)
        if (borrowed_s := used_s - sum(self.record.slot_s.values())) > 0:
            period = math.floor(now / self._period_s) * self._period_s
            self.record.slot_s[period] = self.record.slot_s.get(period, 0.0) + borrowed_s

    def take_word(self, now: float, report: JobReport) -> bool:
        """Frees what the coordinator in charge has let go. True if any seat was freed."""
        if report.seat != self.record.in_charge:
            self.record.in_charge = report.seat
            self._changed()
        self.settled = max(self.settled, report.settled)
        word = (report.seen, report.settled, report.holding)
        if word == self._word and report.members == self.members:
            return False
        self._word = word
        self.members = [number for number in report.members if number in self.seats]
        needed = {*report.holding, *report.members, report.seat}
        if self.in_flight and (newest := self.record.assignment):
            needed.update(newest.workers, [newest.coordinator])
        freed = [n for n, seat in self.seats.items() if seat.named_by <= report.seen and n not in needed]
        if freed:
            self._outbox.note("freed", job=self._job, term=report.term, seats=freed, seen=report.seen)
            self._free(now, freed)
        else:
            self._recount()
        return bool(freed)

    def vacate(self, now: float) -> None:
        """Only together with raising the term, or ending the job."""
        self.members, self._word = [], (0, 0, [])
        if self.seats:
            self._free(now, list(self.seats))

    def lose(self, number: int, why: str, blame: Blame) -> bool:
        """A lost seat keeps its slot, like any other, until it is freed."""
        seat = self.seats.get(number)
        if seat is None or seat.lost is not None:
            return False
        seat.lost, seat.blame = why.partition("\n")[0][:_WHY_CHARS], blame
        self._withdraw(number, seat)
        self._save()
        return True

    def slot_seconds(self, now: float) -> dict[int, float]:
        """By period, up to now."""
        used, at = dict(self.record.slot_s), self.record.metered_at
        while self.slots and at < now:
            period = math.floor(at / self._period_s) * self._period_s
            until = min(now, period + self._period_s)
            used[period] = used.get(period, 0.0) + self.slots * (until - at)
            at = until
        return used

    def run_seconds(self, now: float) -> float:
        """For how long the job has held any slot, up to now."""
        return self.record.run_s + (max(0.0, now - self.record.metered_at) if self.slots else 0.0)

    def _meter(self, now: float) -> None:
        self.record.run_s = self.run_seconds(now)
        self.record.slot_s = self.slot_seconds(now)
        self.record.metered_at = max(now, self.record.metered_at)

    def _add(self, term: int, number: int, machine: str, role: Role, assignment: int) -> None:
        if number not in self.seats:
            self.seats[number] = SeatRecord(machine, role, assignment)
            self._agents.order(machine, SeatOrder(self._job, term, number, role))

    def _free(self, now: float, numbers: Iterable[int]) -> None:
        self._meter(now)
        for number in numbers:
            self._withdraw(number, self.seats.pop(number))
            self.addresses.pop(number, None)
        self._changed()

    def _withdraw(self, number: int, seat: SeatRecord) -> None:
        self._agents.withdraw(seat.machine, self._job, number)
        if seat.role == "coordinator":
            self._outbox.batch.messages[self._job, number] = None

    def _changed(self) -> None:
        self._recount()
        self._save()

    def _save(self) -> None:
        self._outbox.write(self._job, f"seats/{self._job}", self.record)
        self._outbox.stale_jobs[self._job] = None

    def _recount(self) -> None:
        """Kept ready, since every pass of the allocator wants them for every job."""
        self.held = Counter(seat.machine for seat in self.seats.values() if seat.role == "worker")
        self.member_slots = Counter(self.seats[number].machine for number in self.members)
        self.coordinators = [number for number, seat in self.seats.items() if seat.role == "coordinator"]
        newest = self.record.assignment
        is_whole = newest is not None and newest.workers.keys() <= self.seats.keys()
        self.assigned = Counter(newest.workers.values()) if newest and is_whole else self.held
        self.slots = (self.record.claim or self.held.total()) if self.held else 0  # that it pays for
