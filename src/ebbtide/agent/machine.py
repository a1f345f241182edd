"""What an agent decides, with no I/O and no clock: events and `now` go in, and actions come out.

A machine runs three kinds of process, each named here by a number that is never used twice:

    base        has imported the runtime, and forks templates
    template    one for each job: has loaded the job's code, and forks its seats
    seat        a worker or a coordinator

Each is the agent's own child, so the loss of one takes no other with it. A process announces itself before it does
anything else. One that is gone unannounced has therefore never run, and its seat may be tried again.
"""

import math
from dataclasses import dataclass, field
from typing import Literal

from ebbtide.agent.lease import Lease
from ebbtide.agent.settings import Timeouts
from ebbtide.protocol.control import BEAT_S, Orders, SeatOrder, SeatStatus, Ticket

MAX_TRIES = 3  # one death may be bad luck; three in a row are the code's or the machine's doing
REMEMBERED_SEATS = 4096
GATHER_S = 0.05  # ports are reported together, since each report makes the controller restate the job's whole directive
FROZEN_AFTER_S = 3 * BEAT_S  # a longer gap between ticks means that the agent itself was not running


@dataclass(frozen=True)
class StartBase:
    process: int


@dataclass(frozen=True)
class StartTemplate:
    process: int
    base: int
    job: str
    ticket: Ticket
    failure: str | None  # load nothing, and hand each seat this instead of a job


@dataclass(frozen=True)
class StartSeat:
    process: int
    template: int
    order: SeatOrder


@dataclass(frozen=True)
class Kill:
    process: int


@dataclass(frozen=True)
class ForgetJob:
    job: str


@dataclass(frozen=True)
class Enlist:
    """The machine is able to run seats: tell the cloud, and dial the controllers."""


@dataclass(frozen=True)
class Note:
    """For the history. It comes before the action that it describes."""

    event: str
    facts: dict[str, object]


@dataclass(frozen=True)
class PowerOff:
    why: str
    failed: bool = False


Action = StartBase | StartTemplate | StartSeat | Kill | ForgetJob | Enlist | Note | PowerOff
Stage = Literal["starting", "loading", "ready"]


@dataclass(eq=False)
class _Process:
    number: int
    owner: "_Seat | _Job | None"  # None for a base
    parent: "_Process | None"
    stage: Stage = "starting"
    stage_since: float = 0.0
    pid: int = 0
    stopped_since: float | None = None
    killed: str | None = None  # why we did


@dataclass(eq=False)
class _Job:
    ticket: Ticket
    wanted_at: float
    template: _Process | None = None
    deaths: int = 0  # in a row, of templates that were running the job's code
    failure: str | None = None
    retry_at: float = 0.0


@dataclass(eq=False)
class _Seat:
    order: SeatOrder
    ordered: bool = True
    process: _Process | None = field(default=None, repr=False)
    tries: int = 0
    pid: int = 0
    port: int = 0
    ended: str | None = None


class Machine:
    def __init__(self, incarnation: str, slots: int, timeouts: Timeouts, now: float, age_s: float = 0.0) -> None:
        """`age_s` is how long ago the machine was launched."""
        self._incarnation, self._slots, self._timeouts = incarnation, slots, timeouts
        self._newest = (-1, -1)  # (leader, serial)
        self._processes: dict[int, _Process] = {}
        self._started = 0
        self._base: _Process | None = None
        self._base_deaths = 0
        self._enlisted = False
        self._jobs: dict[str, _Job] = {}
        self._seats: dict[tuple[str, int], _Seat] = {}
        self._retired: dict[tuple[str, int], None] = {}  # oldest first
        self._ticked_at = self._gathering_since = now
        self._lease = Lease(timeouts, now, age_s)
        self._actions: list[Action] = []
        self.changed = False  # a report is due; the caller clears this

    def seats(self) -> list[SeatStatus]:
        return [SeatStatus(*key, seat.port, seat.pid, seat.ended) for key, seat in self._seats.items()]

    def tickets(self) -> list[str]:
        return list(self._jobs)

    def obey(self, orders: Orders, now: float) -> list[Action]:
        stamp = (orders.leader, orders.serial)
        if orders.released and stamp >= self._newest:
            return [PowerOff("released by the controller")]
        if orders.incarnation != self._incarnation or stamp < self._newest:
            return []
        self._lease.heard(now, orders.leader, orders.renews)
        if stamp == self._newest and not orders.tickets:
            return []
        self._newest, self.changed = stamp, True  # the controller takes the answer to new orders as a roll call
        self._gathering_since = now
        for name, ticket in orders.tickets.items():
            self._jobs.setdefault(name, _Job(ticket, now))
        wanted = {(order.job, order.seat): order for order in orders.seats}
        for key, seat in list(self._seats.items()):
            if key not in wanted:
                self._dismiss(seat, now)
        for key, order in wanted.items():
            if key not in self._seats:
                self._seats[key] = _Seat(order, ended="it has run before" if key in self._retired else None)
            self._seats[key].ordered = True
        return self._advance(now)

    def serving(self, now: float) -> None:
        """A seat serves a job that is getting somewhere."""
        self._lease.renew(now)

    def announced(self, number: int, pid: int, port: int, now: float) -> list[Action]:
        process = self._processes[number]
        process.pid = pid
        if isinstance(seat := process.owner, _Seat):
            seat.pid, seat.port, order = pid, port, seat.order
            # Should the last one hang, the next beat tells of the others.
            more = any(other.process and not other.pid and job == order.job for (job, _), other in self._seats.items())
            if not more or now - self._gathering_since >= GATHER_S:
                self._gathering_since, self.changed = now, True
            self._note("seat_started", job=order.job, term=order.term, seat=order.seat, role=order.role, pid=pid)
        return self._advance(now)

    def reached(self, number: int, stage: Stage, now: float) -> list[Action]:
        process = self._processes[number]
        process.stage, process.stage_since = stage, now
        if stage == "ready" and isinstance(process.owner, _Job):
            process.owner.deaths = 0
        elif stage == "ready" and process is self._base:
            self._base_deaths = 0
            if not self._enlisted:
                self._enlisted = True
                self._actions.append(Enlist())
        return self._advance(now)

    def stopped(self, number: int, stopped: bool, now: float) -> None:
        self._processes[number].stopped_since = now if stopped else None

    def gone(self, number: int, why: str, now: float) -> list[Action]:
        process = self._processes.pop(number)
        if not process.pid and process.parent is not None:
            self._kill(process.parent, "it failed to fork")  # or it is dead already, and we have yet to hear
        match process.owner:
            case _Seat() as seat:
                self._seat_gone(seat, process, why)
            case _Job() as job if job.template is process:
                self._template_gone(job, process, why, now)
            case None:
                self._base_gone(why)
        return self._advance(now)

    def tick(self, now: float) -> list[Action]:
        """Call at the start, and then every `BEAT_S`."""
        if now - self._ticked_at > FROZEN_AFTER_S:
            self._thaw(now)
        self._ticked_at = now
        if now >= self._lease.ends_at:
            return [PowerOff("no controller has been heard and no live job served")]
        for process in self._processes.values():
            if process.stopped_since is not None and now - process.stopped_since >= self._timeouts.stopped_s:
                self._kill(process, f"it stayed stopped for {self._timeouts.stopped_s:g} s")
        in_use = {name for name, _ in self._seats}
        for name, job in list(self._jobs.items()):
            if name in in_use:
                job.wanted_at = now
                self._limit_loading(job, now)
            elif now - job.wanted_at >= self._timeouts.linger_s:
                self._forget(name)
        return self._advance(now)

    def _thaw(self, now: float) -> None:
        """What the agent could not see while frozen counts against nobody."""
        self._lease.hold(now)
        for process in self._processes.values():
            process.stage_since += now - self._ticked_at
            if process.stopped_since is not None:
                process.stopped_since = now

    def _advance(self, now: float) -> list[Action]:
        if self._base is None and self._base_deaths < MAX_TRIES:
            self._base = self._new_process(None, None)
            self._actions.append(StartBase(self._base.number))
        if base := _usable(self._base):
            for name, job in self._jobs.items():
                if job.template is None and now >= job.retry_at:
                    job.template = self._new_process(job, base)
                    self._actions.append(StartTemplate(job.template.number, base.number, name, job.ticket, job.failure))
        self._start_seats()
        actions, self._actions = self._actions, []
        return actions

    def _start_seats(self) -> None:
        # A killed worker holds its slot, and its memory, until it is gone.
        free = self._slots - sum(s.process is not None and s.order.role == "worker" for s in self._seats.values())
        waiting = [seat for seat in self._seats.values() if seat.process is None and seat.ended is None]
        for seat in sorted(waiting, key=lambda seat: seat.order.role == "worker"):  # a coordinator has most to do
            job = self._jobs.get(seat.order.job)
            template = _usable(job.template) if job else None
            takes_slot = seat.order.role == "worker"
            if template and (free > 0 or not takes_slot):
                free -= takes_slot
                seat.process, seat.tries = self._new_process(seat, template), seat.tries + 1
                self._actions.append(StartSeat(seat.process.number, template.number, seat.order))

    def _dismiss(self, seat: _Seat, now: float) -> None:
        seat.ordered = False
        if job := self._jobs.get(seat.order.job):
            job.wanted_at = now
        if seat.process is None:
            self._retire(seat)
        else:
            self._kill(seat.process, "dismissed by the controller")

    def _retire(self, seat: _Seat) -> None:
        key = (seat.order.job, seat.order.seat)
        del self._seats[key]
        if seat.tries:
            self._retired[key] = None
            if len(self._retired) > REMEMBERED_SEATS:
                del self._retired[next(iter(self._retired))]

    def _seat_gone(self, seat: _Seat, process: _Process, why: str) -> None:
        seat.process, self.changed = None, True
        if process.pid:
            seat.ended = process.killed or why
            self._note("seat_ended", job=seat.order.job, seat=seat.order.seat, why=seat.ended)
        elif seat.tries >= MAX_TRIES:
            seat.ended = f"the machine could not start it in {MAX_TRIES} tries"
        if not seat.ordered:
            self._retire(seat)

    def _template_gone(self, job: _Job, process: _Process, why: str, now: float) -> None:
        job.template = None
        if process.stage == "loading" and not process.killed:
            job.deaths += 1
            if job.deaths >= MAX_TRIES:
                job.failure = f"the process that was loading {job.ticket.spec.entry} died {MAX_TRIES} times: {why}"
        elif process.stage == "starting":
            job.retry_at = now + BEAT_S / 2  # the trouble is the machine's, and must not make it spin

    def _base_gone(self, why: str) -> None:
        self._base = None
        self._base_deaths += 1
        if self._base_deaths >= MAX_TRIES:
            self._actions.append(PowerOff(f"the runtime does not start: {why}", failed=True))

    def _limit_loading(self, job: _Job, now: float) -> None:
        spec, template = job.ticket.spec, job.template
        loading_since = template.stage_since if template and template.stage == "loading" else math.inf
        if template and now - loading_since > spec.stall_s:
            job.failure = f"{spec.entry} was still loading after {spec.stall_s:g} s"
            self._kill(template, job.failure)

    def _forget(self, name: str) -> None:
        job, self.changed = self._jobs.pop(name), True
        if job.template is not None:
            self._kill(job.template, "its job has left")
        self._actions.append(ForgetJob(name))

    def _new_process(self, owner: _Seat | _Job | None, parent: _Process | None) -> _Process:
        self._started += 1
        process = self._processes[self._started] = _Process(self._started, owner, parent)
        return process

    def _kill(self, process: _Process, why: str) -> None:
        if process.number in self._processes and not process.killed:
            process.killed = why
            self._actions.append(Kill(process.number))

    def _note(self, event: str, **facts: object) -> None:
        self._actions.append(Note(event, facts))


def _usable(process: _Process | None) -> _Process | None:
    return process if process and process.stage == "ready" and not process.killed else None
