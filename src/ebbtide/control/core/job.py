"""One job's life: its terms, checkpoints, suspensions and end.

    queued -> starting -> running <-> recovering          any of these -> completed, failed, cancelled
       ^                     |
       +---- suspended <- suspending

Whenever all of a job's seats are taken away, its term is raised or it ends, in the same atomic write. A term that has
no seats yet is founded by the next grant.
"""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec import structs

from ebbtide.control.core.agents import Agents
from ebbtide.control.core.diary import RESIZES_A_PAGE, Diary
from ebbtide.control.core.hearing import Hearing
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import JobRecord, SeatsRecord, SpecRecord
from ebbtide.control.core.seating import Seating
from ebbtide.control.core.sizing import DECIDE_EVERY_S, Sizing
from ebbtide.control.settings import Tuning
from ebbtide.policy.base import Situation
from ebbtide.pool.glue import demand_of
from ebbtide.pool.plan import Demand, Grant, Stage
from ebbtide.protocol.api import ENDED, JobState, Resize, Sample
from ebbtide.protocol.control import Broken, Change, Directive, JobReport, LogChunk, Phase
from ebbtide.protocol.jobs import CheckpointRef

_ERROR_CHARS = 16_000
_REF_CHARS = 1000
_HOSTS = 256  # former machines whose log lines are still taken


@dataclass(frozen=True)
class Surroundings:
    """What all jobs share."""

    outbox: Outbox
    agents: Agents
    hearing: Hearing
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
        self._around = around
        self._outbox = around.outbox
        self._serials: dict[int, int] = {}
        self._handoff: tuple[int, Phase | None] = (0, None)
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
        return fruitless + 1 >= self._around.tuning.max_rollbacks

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
            self.submitted.submitted_at * self._around.speed,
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
        self._around.hearing.expect_job(self.id, now + self._around.tuning.start_s)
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
            keep_from=record.checkpoints[0].iteration if record.checkpoints else 0,
            limits=record.limits,
            rebalance=self.sizing.policy.rebalances,
            save_every_s=self._around.tuning.save_every_s,
            save_now=record.state == "suspending",
            beats=self._around.tuning.beats,
        )

    def hear(self, now: float, report: JobReport) -> bool:
        """False if the sender is no coordinator of this term, and so has no say."""
        seat = self.seating.seats.get(report.seat)
        if report.term != self.record.term or seat is None or seat.role != "coordinator":
            return False
        if report.serial <= self._serials.get(report.seat, -1):
            return True
        self._serials[report.seat] = report.serial
        # Successors have higher numbers, so a lower one is a predecessor's report that was late.
        if report.phase not in ("waiting", "succeeded") and report.seat >= self.seating.record.in_charge:
            self._hear_in_charge(now, report)
        if report.broken and self.record.term == report.term and not self.ended:
            self.break_term(report.broken)
        return True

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
        if record.fruitless >= self._around.tuning.max_rollbacks:
            self.end(now, "failed", f"gave up after {record.fruitless} rollbacks without progress; the last: {cause}")
            return
        self.diary.remark(now, "rollback", f"term {record.term} broke near iteration {record.iteration}: {cause}")
        if record.state == "suspending":
            self._stop(now, cause)
        else:
            self._raise_term(now, "recovering", cause)

    def suspend(self, now: float) -> None:
        record = self.record
        if record.state == "running":
            record.state, record.suspending_at, record.suspend_from = "suspending", now, record.iteration
            self.diary.remark(now, "suspend", "saving, in order to suspend")
            self.save()
        elif record.state not in ("suspending", "suspended"):
            self._stop(now, "suspended")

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
        self._sample(now)
        self._vacate(now)
        self.diary.remark(now, state, f"{state} after {record.iteration} iterations" + (f": {error}" if error else ""))
        self.diary.save()
        self._outbox.note("ended", job=self.id, term=record.term, state=state, iteration=record.iteration, error=error)
        self.save()

    def _hear_in_charge(self, now: float, report: JobReport) -> None:
        record, seating = self.record, self.seating
        was_in_flight = seating.in_flight
        self.stirred |= seating.take_word(now, report)
        self._around.hearing.expect_job(self.id, now + self._around.tuning.coordinator_s)
        if was_in_flight and not seating.in_flight:
            self._settle(now, report)
        if report.phase != self.phase:
            self.phase = report.phase
            self.stirred |= report.phase == "running" and self.wanted != self.size
        if (report.seen, report.phase) != self._handoff:
            self._handoff = (report.seen, report.phase)
            if report.phase in ("preparing", "switching"):
                self._outbox.batch.handoffs.append(self.id)
        if report.save_trouble != self.save_trouble:
            self.save_trouble = report.save_trouble
            news = f"saving is delayed: {self.save_trouble}" if self.save_trouble else "saving works again"
            self.diary.remark(now, "saving", news)
        record.iteration = max(record.iteration, report.iteration)
        if report.running_s is not None and record.term_began_at is None:
            self._begin(now - report.running_s)
        for change in report.changes[-RESIZES_A_PAGE:]:
            if (report.term, change.epoch) > record.last_change:
                self._resized(now, change)
        if report.load is not None:
            record.shadow_s = report.load.shadow_s
        if report.failed is not None:
            self.end(now, "failed", report.failed)
            return
        if report.offer is not None:
            self._consider(now, report.offer, report.running_s)
        if report.load and record.state == "running" and seating.members:
            self._weigh(now, report)

    def _settle(self, now: float, report: JobReport) -> None:
        self.sizing.settle(now, report.declined)
        self.stirred = True
        self._outbox.note(
            "settled", job=self.id, number=report.settled, declined=report.declined, workers=len(report.members)
        )
        if report.declined is not None:
            self.diary.decide(now, "declined", f"assignment {report.settled} was declined: {report.declined}")

    def _begin(self, at: float) -> None:
        record = self.record
        record.term_began_at, record.state, self.stirred = at, "running", True
        if record.started_at is None:
            record.started_at = at
        elif record.suspended_at is not None:
            record.suspended_s += max(0.0, at - record.suspended_at)
        record.suspended_at = None
        self.save()

    def _resized(self, now: float, change: Change) -> None:
        record = self.record
        reason = "to even out the load" if change.assignment is None else self.seating.record.reason
        sizes = (change.from_workers, change.to_workers)
        resize = Resize(
            now, record.term, change.epoch, change.iteration, *sizes, change.moved_blocks, change.pause_s, reason
        )
        self.diary.resized(record.resizes, resize)
        blocks = "1 block" if change.moved_blocks == 1 else f"{change.moved_blocks} blocks"
        what = f"{sizes[0]} -> {sizes[1]} workers at iteration {change.iteration}, moving {blocks}"
        self.diary.decide(now, "move" if sizes[0] == sizes[1] else "resize", f"{what} in {change.pause_s * 1e3:.0f} ms")
        record.resizes += 1
        record.last_change = (record.term, change.epoch)
        self.save()

    def _consider(self, now: float, offer: CheckpointRef, running_s: float | None) -> None:
        record = self.record
        newest = record.checkpoints[-1] if record.checkpoints else None
        # A job runs its user's code, so it may neither point at another's data nor swell its record.
        own = offer.key.startswith(f"jobs/{self.id}/") and len(offer.key + offer.checksum) <= _REF_CHARS
        if offer.term != record.term or not own:
            return
        if newest and (offer.iteration, offer.term, offer.final) <= (newest.iteration, newest.term, newest.final):
            return
        record.checkpoints = [*(ref for ref in record.checkpoints if ref.iteration < offer.iteration), offer][-2:]
        # After a damaged checkpoint the job saves iterations again that it had saved before.
        again = record.saved is not None and offer.iteration < record.saved
        if record.saved is None or offer.iteration > record.saved:
            record.saved, record.fruitless = offer.iteration, 0
        record.iteration = max(record.iteration, offer.iteration)
        self._outbox.note("resaved" if again else "saved", job=self.id, **structs.asdict(offer))
        self.save()
        if offer.final:
            if record.term_began_at is not None and running_s is not None:
                record.finished_at = min(now, record.term_began_at + running_s)
            self.end(now, "completed")
        elif record.state == "suspending" and offer.iteration >= record.suspend_from:
            self._stop(now, "suspended")

    def _weigh(self, now: float, report: JobReport) -> None:
        record, sizing, around = self.record, self.sizing, self._around
        idle_s = now - sizing.decided_at
        # A report between beats repeats the last load. Set against a later clock, it would understate the slack.
        if idle_s * around.speed < DECIDE_EVERY_S or (
            idle_s < 1.5 * around.tuning.report_every_s and report.load == sizing.load
        ):
            return
        assert report.load is not None and record.started_at is not None
        before = self.wanted
        situation = Situation(
            now=now * around.speed,
            elapsed_s=(now - record.started_at - record.suspended_s) * around.speed,
            limits=record.limits,
            size=self.size,
            asked=before,
            boot_s=around.boot_s(),
            slot_memory_bytes=around.agents.slot_memory_bytes,
        )
        sizing.decide(now, report.load, situation, None if record.pinned else self.diary)
        self.stirred |= self.wanted != before
        if report.load.iterations and self.diary.sample_due(now, around.speed, report.load.work_s):
            self._sample(now)

    def _sample(self, now: float) -> None:
        record, wish, load = self.record, self.sizing.wish, self.sizing.load
        if wish and load:
            gauges = (wish.load, wish.upper, wish.lower, wish.slack_s, load.work_s, load.serial_s)
            self.diary.sample(Sample(now, record.iteration, self.size, *gauges, record.saved, record.rollbacks))

    def _stop(self, now: float, cause: str) -> None:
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
        self._serials.clear()
        self.stirred = True
        self._around.hearing.forget_job(self.id)
