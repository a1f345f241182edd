"""One job's life: its terms, checkpoints, suspensions and end.

    queued -> starting -> running <-> recovering          any of these -> completed, failed, cancelled
       ^                     |
       +---- suspended <- suspending

Whenever all of a job's seats are taken away, its term is raised or it ends, in the same atomic write. A term that has
no seats yet is founded by the next grant.
"""

from collections.abc import Callable
from dataclasses import dataclass

from ebbtide.control.core.agents import Agents
from ebbtide.control.core.beats import Beats
from ebbtide.control.core.diary import Diary
from ebbtide.control.core.hearing import Hearing
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import JobRecord, SeatsRecord, SpecRecord
from ebbtide.control.core.seating import Seating
from ebbtide.control.core.sizing import Sizing
from ebbtide.control.settings import Tuning
from ebbtide.pool.glue import demand_of
from ebbtide.pool.plan import Demand, Grant, Stage
from ebbtide.protocol.api import ENDED, JobState, Sample
from ebbtide.protocol.control import Broken, Directive, LogChunk, Phase

_ERROR_CHARS = 16_000
_HOSTS = 256  # former machines whose log lines are still taken


@dataclass(frozen=True)
class Surroundings:
    """What all jobs share."""

    outbox: Outbox
    agents: Agents
    hearing: Hearing
    beats: Beats
    tuning: Tuning
    speed: float
    boot_s: Callable[[], float]


class Job:
    def __init__(
        self, id: str, submitted: SpecRecord, record: JobRecord, seats: SeatsRecord, diary: Diary, around: Surroundings
    ) -> None:
        self.id = id
        self.submitted = submitted
        self.spec = submitted.spec
        self.record = record
        self.diary = diary
        self.seating = Seating(id, record.term, seats, around.outbox, around.agents, around.tuning.cost_period_s)
        self.sizing = Sizing(self.spec)
        self.phase: Phase | None = None
        self.save_trouble: str | None = None
        self.broken: Broken | None = None  # the term is over, and is raised once the roll call ends
        self.former: dict[str, int] = {}  # where its workers were before its seats were last taken away
        self.stirred = False  # something has changed that the allocator should hear of soon
        self.around = around
        self._outbox = around.outbox
        self.serials: dict[int, int] = {}  # of each coordinator's newest report
        self.handoff: tuple[int, Phase | None] = (0, None)  # the last that was announced
        self._suspects: list[str] = []
        self._hosts = self.seating.machines()

    @property
    def ended(self) -> bool:
        return self.record.state in ENDED

    @property
    def size(self) -> int:
        """The members; or, until the coordinator has named them, the workers that it was assigned."""
        assignment = self.seating.record.assignment
        return len(self.seating.members) or (len(assignment.workers) if assignment and self.seating.seats else 0)

    @property
    def wanted(self) -> int:
        limits, wish = self.record.limits, self.sizing.wish
        size = self.record.pinned or (wish.size if wish else self.size or limits.workers)
        return min(max(size, limits.min_workers), limits.max_workers)

    @property
    def on_last_chance(self) -> bool:
        """If this term breaks the job is given up, so there is no hurry, and its error should say all it can."""
        record = self.record
        fruitless = 0 if record.iteration > record.furthest else record.fruitless
        return fruitless + 1 >= self.around.tuning.max_rollbacks

    def save(self) -> None:
        self._outbox.write(self.id, f"jobs/{self.id}", self.record)
        self._outbox.stale_jobs[self.id] = None
        self._outbox.changed[self.id] = None

    def demand(self, now: float) -> Demand | None:
        record, seating = self.record, self.seating
        if record.state == "suspended":
            return None
        wish, coordinator, others, members, busy = self.sizing.wish, None, [], self.former, False
        stage = Stage.NEW if record.state == "queued" else Stage.RECOVERING
        if seating.seats:
            stage, members = Stage.RUNNING, seating.member_slots or seating.held
            in_charge = seating.record.in_charge
            coordinator = seating.seats[in_charge].machine
            others = [seating.seats[number].machine for number in seating.coordinators if number != in_charge]
            unsteady = record.state != "running" or self.phase != "running" or self.broken is not None
            busy = unsteady or seating.in_flight or bool(others) or now < self.sizing.retry_at
        demand = demand_of(
            self.id,
            record.limits,
            stage,
            self.submitted.submitted_at * self.around.speed,
            wish,
            members,
            seating.held,
            coordinator,
            pinned=others,
            busy=busy,
            size=record.pinned,
            anchored=not self.sizing.policy.rebalances,
        )
        if stage is Stage.RECOVERING and self._suspects:
            demand.avoid = [*demand.avoid, *self._suspects]
        return demand

    def grant(self, now: float, grant: Grant) -> None:
        founding, before = not self.seating.seats, self.size
        assignment = self.seating.assign(now, self.record.term, grant)
        self._hosts = list(dict.fromkeys([*self.seating.machines(), *self._hosts]))[: len(self.seating.seats) + _HOSTS]
        self._outbox.note(
            "assignment",
            job=self.id,
            term=self.record.term,
            number=assignment.number,
            workers=assignment.workers,
            coordinator=assignment.coordinator,
            coordinator_machine=grant.coordinator,
            request=self.record.request if self.record.pinned else None,
            reason=grant.reason,
            before=before,
            wanted=self.wanted,
        )
        if not founding:
            self.diary.decide(now, "grant", grant.reason)
            return
        self.around.hearing.expect_job(self.id, now + self.around.tuning.start_s)
        if self.record.state == "queued":
            self.record.state = "starting"
        begins = f"iteration {self.record.restore.iteration}" if self.record.restore else "setup"
        self.diary.remark(now, "start", f"term {self.record.term} begins from {begins} on {grant.size} workers")
        self.save()

    def directive(self) -> Directive:
        record, seats = self.record, self.seating.record
        assert seats.assignment is not None
        return Directive(
            leader=self._outbox.leader,
            serial=self._outbox.serial(),
            term=record.term,
            founder=seats.founder,
            restore=record.restore,
            assignment=seats.assignment,
            addresses=dict(self.seating.addresses),
            lost=[number for number, seat in seats.seats.items() if seat.lost is not None],
            saved=record.checkpoints[-1] if record.checkpoints else None,
            keep_from=record.keep_from,
            limits=record.limits,
            rebalance=self.sizing.policy.rebalances,
            save_every_s=self.around.tuning.save_every_s,
            save_now=record.state == "suspending",
            beats=self.around.beats.jobs,
        )

    def lose_seat(self, number: int, why: str) -> None:
        seating = self.seating
        if not seating.lose(number, why):
            return
        seat = seating.seats[number]
        self._outbox.note("lost", job=self.id, term=self.record.term, seat=number, machine=seat.machine, why=why)
        self.check_coordinator()

    def check_coordinator(self) -> None:
        """A coordinator judges every loss but its own. A successor is not waited for: it needs its predecessor."""
        if self.seating.seats[self.seating.record.in_charge].lost is not None:
            self.break_term(Broken("the coordinator was lost"))

    def printed(self, now: float, machine: str, chunk: LogChunk) -> None:
        """A machine speaks only for jobs that it has run. Their last lines come after their seats are freed."""
        if machine in self._hosts and self.record.archive is None:
            self.diary.log(now, chunk.seat, chunk.text)

    def break_term(self, broken: Broken) -> None:
        if self.broken is None or broken.damaged:
            self.broken = broken

    def roll_back(self, now: float) -> None:
        """Ends a broken term. One that never iterated lost no work, so it is no rollback."""
        record, broken = self.record, self.broken
        assert broken is not None
        lost = [(number, seat) for number, seat in self.seating.seats.items() if seat.lost is not None]
        cause = "; ".join([broken.cause, *(f"seat {n} on {seat.machine}: {seat.lost}" for n, seat in lost[:3])])
        if broken.damaged and record.restore in record.checkpoints:
            record.checkpoints.remove(record.restore)
        elif record.iteration > record.furthest:
            record.furthest, record.fruitless = record.iteration, 1
        else:
            record.fruitless += 1
        record.rollbacks += record.term_began_at is not None
        # A machine on which seats keep dying may be the cause, so the next term goes elsewhere if it can.
        self._suspects = list(dict.fromkeys(seat.machine for _, seat in lost)) if record.fruitless > 1 else []
        if record.fruitless >= self.around.tuning.max_rollbacks:
            self.end(now, "failed", f"gave up after {record.fruitless} rollbacks without progress; the last: {cause}")
            return
        self.diary.remark(now, "rollback", f"term {record.term} broke near iteration {record.iteration}: {cause}")
        if record.state == "suspending":
            self.stop(now, cause)
        else:
            self._raise_term(now, "recovering", cause)

    def suspend(self, now: float) -> None:
        record = self.record
        if record.state == "running":
            record.state, record.suspending_at, record.suspend_from = "suspending", now, record.iteration
            self.diary.remark(now, "suspend", "saving, in order to suspend")
            self.save()
        elif record.state not in ("suspending", "suspended"):
            self.stop(now, "suspended")

    def resume(self, now: float, why: str) -> None:
        record = self.record
        if record.state in ("suspending", "suspended"):
            record.state = "running" if record.state == "suspending" else "queued"
            record.suspending_at, self.stirred = None, True
            self.diary.remark(now, "resume", why)
            self.save()

    def end(self, now: float, state: JobState, error: str | None = None) -> None:
        record = self.record
        if error and len(error) > _ERROR_CHARS:
            error = f"{error[: _ERROR_CHARS // 2]}\n...\n{error[-_ERROR_CHARS // 2 :]}"
        record.state, record.error, record.ended_at = state, error, now
        record.finished_at = record.finished_at or now
        self.sample(now)
        self._vacate(now)
        self.diary.remark(now, state, f"{state} after {record.iteration} iterations" + (f": {error}" if error else ""))
        self.diary.save()
        self._outbox.note("ended", job=self.id, term=record.term, state=state, iteration=record.iteration, error=error)
        self.save()

    def sample(self, now: float) -> None:
        record, wish, load = self.record, self.sizing.wish, self.sizing.load
        if wish and load:
            gauges = (wish.load, wish.upper, wish.lower, wish.slack_s, load.work_s, load.serial_s)
            self.diary.sample(Sample(now, record.iteration, self.size, *gauges, record.saved, record.rollbacks))

    def stop(self, now: float, cause: str) -> None:
        record = self.record
        record.suspended_at, record.suspending_at = record.suspended_at or now, None
        self._raise_term(now, "suspended", cause)
        self.diary.remark(now, "suspend", f"suspended at iteration {record.iteration}")

    def _raise_term(self, now: float, state: JobState, cause: str) -> None:
        record = self.record
        self._vacate(now)
        record.state, record.term, record.term_began_at = state, record.term + 1, None
        record.restore = record.checkpoints[-1] if record.checkpoints else None
        record.iteration = record.restore.iteration if record.restore else 0
        self._outbox.note(
            "term",
            job=self.id,
            term=record.term,
            restore=record.restore,
            state=state,
            rollbacks=record.rollbacks,
            cause=cause,
        )
        self.save()

    def _vacate(self, now: float) -> None:
        self.former = dict(self.seating.member_slots or self.seating.held)
        self.seating.vacate(now)
        self.phase = self.broken = self.save_trouble = self.sizing.wait = None
        self.sizing.settle(now, None)
        self.serials.clear()
        self.stirred = True
        self.around.hearing.forget_job(self.id)
