"""What an agent decides, with no I/O and no clock: events and `now` go in, and actions come out.

A machine runs three kinds of process, each named here by a number that is never used twice:

    base        has imported the runtime, and forks templates
    template    one for each job: has fetched the job's files but run none of them, and forks the job's seats
    seat        a worker, which loads the job for itself, or a coordinator

The loss of one takes no other with it. A process announces itself before it does anything that could matter to a
job. One that is gone unannounced has therefore never run, and its seat may be tried again.
"""

import math
from collections.abc import Container, Mapping
from dataclasses import dataclass, field
from typing import Literal

from ebbtide.agent.lease import Lease
from ebbtide.agent.settings import Timeouts
from ebbtide.job.position import Position
from ebbtide.protocol.control import BEAT_S, Blame, Orders, SeatOrder, SeatStatus, Ticket
from ebbtide.runtime.core_table import WORKERS_PER_CORE

MAX_TRIES = 3  # one death may be bad luck; three in a row are the code's or the machine's doing
REMEMBERED_SEATS = 4096
GATHER_S = 0.05  # ports are reported together, since each report makes the controller restate the job's whole directive
SUSPECT_SHARE = 0.1  # of `stall_s`: a seat that has spent this long on one task leaves its stack in the log
FROZEN_AFTER_S = 3 * BEAT_S  # a longer gap between ticks means that the agent itself was not running


@dataclass(frozen=True)
class Ending:
    """How a process ended."""

    why: str
    blame: Blame = "kill"
    place: str = ""  # if the job's code was running: " in block 2, iteration 3", and then the lines of its stack


@dataclass(frozen=True)
class StartBase:
    process: int


@dataclass(frozen=True)
class StartTemplate:
    process: int
    base: int
    job: str
    ticket: Ticket


@dataclass(frozen=True)
class StartSeat:
    process: int
    template: int
    order: SeatOrder


@dataclass(frozen=True)
class Kill:
    process: int
    with_stack: bool = False  # the seat seems stuck, so it should first record where it is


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


_RAN_BEFORE = Ending("it has run before", "machine")

Action = StartBase | StartTemplate | StartSeat | Kill | ForgetJob | Enlist | Note | PowerOff
Stage = Literal["starting", "ready"]


@dataclass(eq=False)
class _Process:
    number: int
    owner: "_Seat | _Job | None"  # None for a base
    parent: "_Process | None"
    stage: Stage = "starting"
    pid: int = 0
    stopped_since: float | None = None
    killed: Ending | None = None  # why we did
    task: tuple[str, int] | None = None  # the hook and iteration in which a seat was last seen running the job's code
    task_s: float = 0.0  # how long it has been seen running that task


@dataclass(eq=False)
class _Job:
    ticket: Ticket
    wanted_at: float
    template: _Process | None = None
    retry_at: float = 0.0


@dataclass(eq=False)
class _Seat:
    order: SeatOrder
    ordered: bool = True
    process: _Process | None = field(default=None, repr=False)
    tries: int = 0
    pid: int = 0
    port: int = 0
    ended: Ending | None = None


class Machine:
    """The processes of one machine, and the orders that they follow."""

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
        return [
            SeatStatus(*key, seat.port, seat.pid, *((seat.ended.why, seat.ended.blame) if seat.ended else ()))
            for key, seat in self._seats.items()
        ]

    def tickets(self) -> list[str]:
        return list(self._jobs)

    def pid(self, number: int) -> int:
        return self._processes[number].pid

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
                self._seats[key] = _Seat(order, ended=_RAN_BEFORE if key in self._retired else None)
            self._seats[key].ordered = True
        return self._advance(now)

    def serving(self, now: float) -> None:
        """A seat serves a job that is getting somewhere."""
        self._lease.renew(now)

    def announced(self, number: int, pid: int, port: int, now: float) -> list[Action]:
        """`port` is 0 for a process that does not listen yet."""
        process = self._processes[number]
        process.pid = pid
        if isinstance(seat := process.owner, _Seat):
            seat.pid, order = pid, seat.order
            self._note("seat_started", job=order.job, term=order.term, seat=order.seat, role=order.role, pid=pid)
            if port:
                self.listening(number, port, now)
        return self._advance(now)

    def listening(self, number: int, port: int, now: float) -> None:
        seat = self._processes[number].owner
        assert isinstance(seat, _Seat)
        seat.port, job = port, seat.order.job
        # Should the last one hang, the next beat tells of the others.
        more = any(other.process and not other.port and name == job for (name, _), other in self._seats.items())
        if not more or now - self._gathering_since >= GATHER_S:
            self._gathering_since, self.changed = now, True

    def reached(self, number: int, stage: Stage, now: float) -> list[Action]:
        process = self._processes[number]
        process.stage = stage
        if stage == "ready" and process is self._base:
            self._base_deaths = 0
            if not self._enlisted:
                self._enlisted = True
                self._actions.append(Enlist())
        return self._advance(now)

    def stopped(self, number: int, stopped: bool, now: float) -> None:
        self._processes[number].stopped_since = now if stopped else None

    def gone(self, number: int, ending: Ending | str, now: float) -> list[Action]:
        """A bare cause stands for a kill from outside."""
        ending = Ending(ending) if isinstance(ending, str) else ending
        process = self._processes.pop(number)
        if not process.pid and not process.killed and process.parent is not None:
            self._kill(process.parent, "it failed to fork")  # or it is dead already, and we have yet to hear
        match process.owner:
            case _Seat() as seat:
                self._seat_gone(seat, process, ending)
            case _Job() as job if job.template is process:
                job.template = None
                if process.stage == "starting":
                    job.retry_at = now + BEAT_S / 2  # the trouble is the machine's, and must not make it spin
            case None:
                self._base_gone(ending.why)
        return self._advance(now)

    def tick(self, now: float, positions: Mapping[int, Position] = {}, suspended: Container[int] = ()) -> list[Action]:
        """Call at the start, and then every `BEAT_S`, with the positions of the seats that are in the job's code.

        `suspended` has the pids that the core scheduler has stopped. They wait for a core, which is no stall.
        """
        if now - self._ticked_at > FROZEN_AFTER_S:
            self._thaw(now)
        else:
            for number, position in positions.items():
                if (process := self._processes[number]).pid not in suspended:
                    self._watch_for_stall(process, position, now - self._ticked_at)
        self._ticked_at = now
        if now >= self._lease.ends_at:
            return [PowerOff("no controller has been heard and no live job served")]
        for process in self._processes.values():
            if process.pid in suspended:
                process.stopped_since = process.stopped_since and now
            elif process.stopped_since is not None and now - process.stopped_since >= self._timeouts.stopped_s:
                self._kill(process, f"it stayed stopped for {self._timeouts.stopped_s:g} s", "kill")
        in_use = {name for name, _ in self._seats}
        for name, job in list(self._jobs.items()):
            if name in in_use:
                job.wanted_at = now
            elif now - job.wanted_at >= self._timeouts.linger_s:
                self._forget(name)
        return self._advance(now)

    def _thaw(self, now: float) -> None:
        """What the agent could not see while frozen counts against nobody."""
        self._lease.hold(now)
        for process in self._processes.values():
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
                    self._actions.append(StartTemplate(job.template.number, base.number, name, job.ticket))
        self._start_seats()
        actions, self._actions = self._actions, []
        return actions

    def _start_seats(self) -> None:
        # A killed worker holds its memory until it is gone, so on a full machine its replacement waits for that.
        workers = [seat for seat in self._seats.values() if seat.order.role == "worker"]
        wanted = sum(seat.ordered and seat.ended is None for seat in workers)
        room = min(max(wanted, self._slots), self._slots * WORKERS_PER_CORE)
        free = room - sum(seat.process is not None for seat in workers)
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

    def _seat_gone(self, seat: _Seat, process: _Process, ending: Ending) -> None:
        seat.process, self.changed = None, True
        if process.pid:
            # A crash keeps its own cause, even if the news of its broken links had the seat dismissed meanwhile.
            cause = process.killed if process.killed and ending.blame != "job" else ending
            seat.ended = Ending(cause.why + ending.place if cause.blame == "job" else cause.why, cause.blame)
            self._note("seat_ended", job=seat.order.job, seat=seat.order.seat, why=seat.ended.why)
        elif seat.tries >= MAX_TRIES:
            seat.ended = Ending(f"the machine could not start it in {MAX_TRIES} tries: {ending.why}", "machine")
        if not seat.ordered:
            self._retire(seat)

    def _base_gone(self, why: str) -> None:
        self._base = None
        self._base_deaths += 1
        if self._base_deaths >= MAX_TRIES:
            self._actions.append(PowerOff(f"the runtime does not start: {why}", failed=True))

    def _watch_for_stall(self, process: _Process, position: Position, passed_s: float) -> None:
        """Only time in the job's own code counts, so the worker that is ended is the one for which the others wait."""
        task = (position.activity, position.block if position.activity == "cache" else position.iteration)
        process.task_s = process.task_s + passed_s if task == process.task else 0.0
        process.task = task
        if process.task_s >= (stall_s := self._stall_s(process)):
            self._kill(process, f"stalled for {stall_s:g} s (the job's stall_s)", "job")

    def _stall_s(self, process: _Process) -> float:
        return self._jobs[process.owner.order.job].ticket.spec.stall_s if isinstance(process.owner, _Seat) else math.inf

    def _forget(self, name: str) -> None:
        job, self.changed = self._jobs.pop(name), True
        if job.template is not None:
            self._kill(job.template, "its job has left")
        self._actions.append(ForgetJob(name))

    def _new_process(self, owner: _Seat | _Job | None, parent: _Process | None) -> _Process:
        self._started += 1
        process = self._processes[self._started] = _Process(self._started, owner, parent)
        return process

    def _kill(self, process: _Process, why: str, blame: Blame = "machine") -> None:
        if process.number in self._processes and not process.killed:
            process.killed = Ending(why, blame)
            # A stall that began late in its iteration is noticed by the coordinator first, and the seat is dismissed.
            self._actions.append(
                Kill(process.number, with_stack=process.task_s >= SUSPECT_SHARE * self._stall_s(process))
            )

    def _note(self, event: str, **facts: object) -> None:
        self._actions.append(Note(event, facts))


def _usable(process: _Process | None) -> _Process | None:
    return process if process and process.stage == "ready" and not process.killed else None
