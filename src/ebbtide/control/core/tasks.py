"""One job's tasks: which it holds, which are lost, when each may be freed, and the slot time that they have used.

A task is one process of the job, either a worker or a coordinator. A worker's task occupies a slot on its machine. The
slot is freed only when the runtime says that it no longer needs the task, or when the attempt ends; never on a timeout.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Self

from msgspec import Struct, structs

from ebbtide.base.job_ids import plain_id
from ebbtide.control.core.agents import Agents
from ebbtide.control.core.job_parts import shallow_copy
from ebbtide.control.core.machine_sizes import MachineSizes
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import TaskRecord, TasksRecord
from ebbtide.protocol.control import Assignment, Blame, FileRules, Role, TaskOrder
from ebbtide.scheduler.plan import Grant, assign_tasks

_WHY_CHARS = 160  # so that the record of the largest job fits one write, even if every task is lost
_MOST_PERIODS = 20_000  # and however long it runs


class Membership(Struct, frozen=True):
    """What a job's runtime says about the job's tasks."""

    coordinator: int  # the one in charge
    seen: int  # the newest assignment that the runtime has taken up
    settled: int  # the newest that it has finished with, whether applied or declined
    declined: str | None  # why `settled` was not applied
    members: list[int]  # the workers that compute
    holding: list[int]  # every task of an assignment up to `seen` that is still needed


class TaskSet:
    """Owns a job's `TasksRecord`, and keeps the agents' orders in step with it."""

    def __init__(
        self,
        full_id: str,
        attempt: int,
        record: TasksRecord,
        outbox: Outbox,
        agents: Agents,
        sizes: MachineSizes,
        period_of: Callable[[float], tuple[int, int]],
    ) -> None:
        self.record = record
        self.by_number = record.seats
        self.members: list[int] = []  # as the runtime last said
        self.addresses: dict[int, str] = {}  # of the tasks that listen
        self.rank_use = (0.0, b"")  # the newest `JobReport.ranks` of the attempt, and when it came
        self._job, self._full_id = plain_id(full_id), full_id
        self._outbox = outbox
        self._agents = agents
        self._sizes = sizes
        self._period_of = period_of
        self._shares_tables = False  # `by_number` and `addresses` are also a savepoint's
        self._settled = 0
        self._last: Membership | None = None
        self._order_all(attempt)
        self._recount()

    @property
    def in_flight(self) -> bool:
        """Whether the newest assignment is still being applied. After a takeover, true until the runtime reports."""
        return bool(self.by_number and self.record.assignment and self.record.assignment.number > self._settled)

    @property
    def fallback(self) -> Counter[str]:
        """The workers that stay if the newest assignment is declined. Until a report names them, all earlier ones."""
        newest = self.record.assignment.number if self.record.assignment else 0
        earlier = (task for task in self.by_number.values() if task.role == "worker" and task.named_by < newest)
        return self.member_slots or Counter(task.machine for task in earlier)

    @property
    def share(self) -> float:
        """The cores that each of the job's workers needs."""
        return min(self.slots / max(self.held.total(), 1), self.record.width)

    @property
    def average_price(self) -> float:
        """Of the slots that the job has held."""
        return 1 + self.record.surcharge_s / self._core_s if self.record.surcharge_s else self.record.price

    @property
    def _core_s(self) -> float:
        return sum(self.record.slot_s.values()) - self.record.surcharge_s

    def machines(self) -> list[str]:
        return list(dict.fromkeys(task.machine for task in self.by_number.values()))

    def lost(self) -> dict[int, TaskRecord]:
        return {number: task for number, task in self.by_number.items() if task.lost is not None}

    def assign(self, now: float, attempt: int, grant: Grant, is_isolated: bool) -> Assignment:
        """Members stay where the grant keeps slots on their machine. Every other slot gets a task with a new number.

        `is_isolated` counts only as an attempt begins, since all the tasks of one must agree on it.
        """
        self._meter(now)
        record, is_first = self.record, not self.by_number
        members = {number: self.by_number[number].machine for number in self.members}
        workers, record.next_seat = assign_tasks(members, grant.workers, record.next_seat)
        coordinator = record.in_charge
        if is_first or self.by_number[coordinator].machine != grant.coordinator:
            coordinator, record.next_seat = record.next_seat, record.next_seat + 1
        if is_first:
            record.founder = record.in_charge = coordinator
            record.is_isolated = is_isolated
        number = record.assignment.number + 1 if record.assignment else 1
        record.assignment, record.reason = Assignment(number, workers, coordinator), grant.reason
        record.need, record.width = grant.need, grant.width
        # The coordinator is ordered first, since all the workers wait for it.
        self._add(attempt, coordinator, grant.coordinator, "coordinator", number)
        for worker, machine in workers.items():
            self._add(attempt, worker, machine, "worker", number)
        self._changed()
        return record.assignment

    def set_need(self, now: float, need: float | None) -> None:
        self._meter(now)
        self.record.need = need
        self._count_slots()
        self._save()

    def set_address(self, number: int, address: str) -> None:
        self._own_tables()
        self.addresses[number] = address

    def charge_borrowed(self, now: float, used_s: float) -> None:
        """`used_s` is all the core-seconds that the job has used. It pays for those if they exceed its needs."""
        self._meter(now)
        if (borrowed_s := used_s - self._core_s) > 0:
            period = self._period_of(now)[0]
            self.record.slot_s[period] = self.record.slot_s.get(period, 0.0) + borrowed_s * self.record.price
            self.record.surcharge_s += borrowed_s * (self.record.price - 1)

    def mark_baseline(self, now: float, baseline_s: float) -> None:
        """Keeps the first baseline estimate of each period, so that the cost at fixed size can be split by period."""
        period, marks = self._period_of(now)[0], self.record.baseline_before
        if not marks or period > next(reversed(marks)):
            self.record.baseline_before = marks | {period: baseline_s}
            if len(marks) > _MOST_PERIODS:
                self._meter(now)
            if baseline_s:
                self._save()

    def apply_membership(self, now: float, attempt: int, reported: Membership) -> bool:
        """Frees the tasks that the runtime has seen and no longer needs. Returns whether there were any."""
        if reported == self._last:
            return False
        self._last = reported
        if reported.coordinator != self.record.in_charge:
            self.record.in_charge = reported.coordinator
            self._save()
        self._settled = max(self._settled, reported.settled)
        self.members = [number for number in reported.members if number in self.by_number]
        needed = {*reported.holding, *reported.members, reported.coordinator}
        if self.in_flight and (newest := self.record.assignment):
            needed.update(newest.workers, [newest.coordinator])
        freed = [n for n, task in self.by_number.items() if task.named_by <= reported.seen and n not in needed]
        if freed:
            self._outbox.note("freed", job=self._job, term=attempt, seats=freed, seen=reported.seen)
            self._free(now, freed)
        else:
            self._recount()
        return bool(freed)

    def free_all(self, now: float) -> None:
        """Safe only in the same write that raises the job's attempt number or ends the job."""
        self.members, self._last, self.rank_use = [], None, (0.0, b"")
        if self.by_number:
            self._free(now, list(self.by_number))
        self.record.unheard_since = None

    def set_files(self, rules: FileRules) -> None:
        """For later attempts, since all the tasks of one must have the same."""
        assert not self.by_number
        self.record.files = rules
        self._save()

    def lose(self, number: int, why: str, blame: Blame) -> TaskRecord | None:
        """Marks a task as lost, and returns it if it was not before. It keeps its slot until it is freed."""
        task = self.by_number.get(number)
        if task is None or task.lost is not None:
            return None
        self._own_tables()
        task = self.by_number[number] = structs.replace(task, lost=why.partition("\n")[0][:_WHY_CHARS], blame=blame)
        self._withdraw(number, task)
        self._save()
        return task

    def copy(self) -> Self:
        """A savepoint for `Job.transaction`. The copy does nothing until it is told to `replace` the original."""
        self._shares_tables = True
        twin = shallow_copy(self)
        twin.record = structs.replace(self.record, slot_s=dict(self.record.slot_s))
        return twin

    def replace(self, abandoned: "TaskSet", attempt: int) -> None:
        """Puts this copy's orders and record in the place of those that an undone change has left."""
        for number, task in abandoned.by_number.items():
            self._withdraw(number, task)
        self._order_all(attempt)
        self._save()

    def stop_meter(self, alive_at: float) -> None:
        """The tasks are not known to have worked since `alive_at`."""
        if self.by_number and self.record.unheard_since is None:
            self.record.unheard_since = alive_at
            self._save()

    def ran_until(self, at: float) -> None:
        if self.record.unheard_since is not None and at > self.record.unheard_since:
            self.record.unheard_since = at
            self._save()

    def resume_meter(self) -> None:
        """The attempt has been heard from, so it has held its tasks all along."""
        if self.record.unheard_since is not None:
            self.record.unheard_since = None
            self._save()

    def slot_seconds(self, now: float) -> dict[int, float]:
        """The slot time that the job pays for up to now, by the start of each period."""
        used, at, now = dict(self.record.slot_s), self.record.metered_at, self._known_to(now)
        while self.slots and at < now:
            period, end = self._period_of(at)
            until = min(now, end)
            used[period] = used.get(period, 0.0) + self.slots * self.record.price * (until - at)
            at = until
        return used

    def run_seconds(self, now: float) -> float:
        """For how long the job has held any slot, up to now."""
        return self.record.run_s + (self._known_to(now) - self.record.metered_at if self.slots else 0.0)

    def _known_to(self, now: float) -> float:
        return max(min(now, self.record.unheard_since or now), self.record.metered_at)

    def _meter(self, now: float) -> None:
        self.record.surcharge_s += self.slots * (self.record.price - 1) * (self._known_to(now) - self.record.metered_at)
        self.record.run_s = self.run_seconds(now)
        self.record.slot_s = self.slot_seconds(now)
        self.record.metered_at = self._known_to(now)
        if max(len(self.record.slot_s), len(self.record.baseline_before)) > _MOST_PERIODS:
            self._join_old_periods()

    def _join_old_periods(self) -> None:
        """Keeps the newest periods as they are, and counts the older ones in longer spans, each in its first period."""
        record = self.record
        old = sorted(record.slot_s | record.baseline_before)[: -_MOST_PERIODS // 2]
        span_s = 1 << ((old[-1] - old[0]) // (_MOST_PERIODS // 4)).bit_length()  # so that earlier spans fit in these
        firsts: dict[int, int] = {}
        joined = {period: firsts.setdefault(period // span_s, period) for period in old}
        slot_s: dict[int, float] = defaultdict(float)
        for period, seconds in record.slot_s.items():
            slot_s[joined.get(period, period)] += seconds
        marks: dict[int, float] = {}
        for period, seconds in record.baseline_before.items():
            marks.setdefault(joined.get(period, period), seconds)
        record.slot_s, record.baseline_before = dict(slot_s), marks

    def _own_tables(self) -> None:
        """Call it before changing `by_number` or `addresses`. Every report makes a savepoint, and few change those."""
        if self._shares_tables:
            self.by_number = self.record.seats = dict(self.by_number)
            self.addresses, self._shares_tables = dict(self.addresses), False

    def _order_all(self, attempt: int) -> None:
        for number, task in self.by_number.items():
            if task.lost is None:
                self._order(attempt, number, task.machine, task.role)

    def _add(self, attempt: int, number: int, machine: str, role: Role, assignment: int) -> None:
        if number not in self.by_number:
            self._own_tables()
            self.by_number[number] = TaskRecord(machine, role, assignment)
            self._order(attempt, number, machine, role)

    def _order(self, attempt: int, number: int, machine: str, role: Role) -> None:
        order = TaskOrder(self._full_id, attempt, number, role, self.record.files, self.record.is_isolated)
        self._agents.order(machine, order)

    def _free(self, now: float, numbers: Iterable[int]) -> None:
        self._meter(now)
        self._own_tables()
        for number in numbers:
            self._withdraw(number, self.by_number.pop(number))
            self.addresses.pop(number, None)
        self._changed()

    def _withdraw(self, number: int, task: TaskRecord) -> None:
        self._agents.withdraw(task.machine, self._full_id, number)
        if task.role == "coordinator":
            self._outbox.send((self._full_id, number), None)

    def _changed(self) -> None:
        self._recount()
        self.record.price = self._sizes.price(self.held) or self.record.price
        self._save()

    def _save(self) -> None:
        self._outbox.write(self._job, f"seats/{self._job}", self.record)
        self._outbox.resend_directives([self._job])

    def _recount(self) -> None:
        """These counts are kept ready, since every pass of the allocator reads them for every job."""
        tasks, newest = self.by_number, self.record.assignment
        self.held = Counter(task.machine for task in tasks.values() if task.role == "worker")
        self.member_slots = Counter(tasks[number].machine for number in self.members)
        self.coordinators = [number for number, task in tasks.items() if task.role == "coordinator"]
        is_whole = newest is not None and newest.workers.keys() <= tasks.keys()
        self.assigned = Counter(newest.workers.values()) if newest and is_whole else self.held
        self._count_slots()

    def _count_slots(self) -> None:
        self.slots = (self.record.need or self.held.total() * self.record.width) if self.held else 0  # paid for
