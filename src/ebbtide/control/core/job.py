"""One job's life: its terms, checkpoints, suspensions and end.

    queued -> starting -> running <-> recovering          any of these -> completed, failed, cancelled
       ^                     |
       +---- suspended <- suspending

A job that has ended keeps its checkpoints. It is queued again if its owner resumes it. A completed job never
runs again, since a second run could fail or differ.

Whenever all of a job's seats are taken away, its term is raised or it ends, in the same atomic write. A term that has
no seats yet is founded by the next grant.
"""

from collections.abc import Callable
from dataclasses import dataclass

from msgspec import structs

from ebbtide.control.core import setbacks
from ebbtide.control.core.adoption import Adoption
from ebbtide.control.core.agents import Agents
from ebbtide.control.core.beats import Beats
from ebbtide.control.core.diary import Diary
from ebbtide.control.core.hearing import Hearing
from ebbtide.control.core.outbox import Adopt, Outbox
from ebbtide.control.core.records import JobRecord, SeatsRecord, SpecRecord
from ebbtide.control.core.save_budget import SaveBudget
from ebbtide.control.core.seating import Seating
from ebbtide.control.core.setbacks import Suspects
from ebbtide.control.core.sizing import Sizing
from ebbtide.control.settings import Tuning
from ebbtide.pool.glue import demand_of
from ebbtide.pool.plan import Demand, Grant, Stage
from ebbtide.protocol.api import ENDED, JobState, Sample
from ebbtide.protocol.control import Blame, Broken, Directive, Phase
from ebbtide.protocol.jobs import CheckpointRef

_ERROR_CHARS = 16_000
_REF_CHARS = 1000
_LINKS_BYTES = 2000


@dataclass(frozen=True)
class Surroundings:
    """What all jobs share."""

    outbox: Outbox
    agents: Agents
    hearing: Hearing
    beats: Beats
    save_budget: SaveBudget
    tuning: Tuning
    speed: float
    boot_s: Callable[[], float]
    machine_minutes: Callable[[float, "Job"], float]  # what a job has cost up to a time

    @property
    def save_every_s(self) -> float:
        """The least policy seconds between a job's checkpoints."""
        return max(self.tuning.save_every_s, self.save_budget.interval_s * self.speed)


class Job:
    """The controller's state of one job: its records, and what this leader has heard of its current term."""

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
        self.trouble_since: float | None = None  # since when saving has been delayed, in this phase
        self.broken: Broken | None = None  # the term is over, and is raised once the roll call ends
        self.former: dict[str, int] = {}  # where its workers were before its seats were last taken away
        self.stirred = False  # something has changed that the allocator should hear of soon
        self.around = around
        self._outbox = around.outbox
        self.serials: dict[int, int] = {}  # of each coordinator's newest report
        self.handoff: tuple[int, Phase | None] = (0, None)  # the last that was announced
        self.adoption = Adoption(id, around.outbox)
        self.retry_at = 0.0  # after many setbacks it asks for no machines until then
        self._crash: str | None = None  # the stack of this term's first crash, which is too long for the record
        self._run_s_before_term = seats.run_s
        self._suspects = Suspects()
        diary.listen_to(self.seating.machines())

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
    def awaits_cause(self) -> bool:
        """Whether no agent has said yet why this term broke. Without that, all of the job's machines are suspected."""
        return all(seat.lost is None for seat in self.seating.seats.values())

    @property
    def resume_point(self) -> CheckpointRef | None:
        """Where a new term would begin. None stands for the job's setup."""
        return self.record.checkpoints[-1] if self.record.checkpoints else self.submitted.origin

    @property
    def restorable(self) -> list[CheckpointRef]:
        """The resume point, and then what the job would fall back to if that were damaged."""
        origin = self.submitted.origin
        return [*reversed(self.record.checkpoints), *([origin] if origin else [])]

    @property
    def saved_iteration(self) -> int:
        return self.resume_point.iteration if self.resume_point else 0

    @property
    def has_unsaved_files(self) -> bool:
        """As of this term's last checkpoint."""
        return any(ref.unsaved_files and ref.term == self.record.term for ref in self.record.checkpoints[-1:])

    def time_s(self, now: float) -> float:
        """Real seconds from when it was first given workers until it ended, less any time suspended or ended."""
        record = self.record
        began = record.launched_at or record.started_at
        until = record.suspended_at or record.ended_at or now
        return 0.0 if began is None else max(0.0, until - began - record.suspended_s)

    def save(self) -> None:
        self._outbox.write(self.id, f"jobs/{self.id}", self.record)
        self._outbox.stale_jobs[self.id] = None
        self._outbox.changed[self.id] = None

    def demand(self, now: float) -> Demand | None:
        record, seating = self.record, self.seating
        if record.state == "suspended" or now < self.retry_at:
            return None
        wish, coordinator, others, members, busy = self.sizing.wish, None, [], self.former, False
        stage = Stage.NEW if record.state == "queued" else Stage.RECOVERING
        if seating.seats:
            stage = Stage.RUNNING
            members = seating.assigned if seating.in_flight else seating.member_slots or seating.held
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
            memory_floor=record.memory_floor,
            claim=seating.record.claim,
        )
        demand.suspects, demand.barred = self._suspects.verdict(now)
        if seating.seats or self.resume_point or record.saved is not None:  # one that has saved nothing begins anywhere
            demand.arithmetic = record.arithmetic
        return demand

    def grant(self, now: float, grant: Grant) -> None:
        founding, before, owed = not self.seating.seats, self.size, self._claim_facts(now)
        assignment = self.seating.assign(now, self.record.term, grant)
        self.diary.listen_to(self.seating.machines())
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
            claim=grant.claim,
            **owed,
        )
        if self.record.arithmetic != grant.arithmetic:
            self.record.arithmetic = grant.arithmetic
            self.save()
        if not founding:
            self.diary.decide(now, "grant", grant.reason)
            return
        self.around.hearing.expect_job(self.id, now + self.around.tuning.start_s)
        self.adoption.begin_term()
        self._run_s_before_term = self.seating.record.run_s
        if self.record.launched_at is None and self.record.started_at is None:
            self.record.launched_at, self.record.suspended_at = now, None
        if self.record.state == "queued":
            self.record.state = "starting"
        begins = f"iteration {self.record.restore.iteration}" if self.record.restore else "setup"
        self.diary.remark(now, "start", f"term {self.record.term} begins from {begins} on {grant.size} workers")
        self.save()

    def set_claim(self, now: float, claim: float | None) -> None:
        """Changes the cores that the job is guaranteed, and leaves its workers where they are."""
        wish, owed = self.sizing.wish, self._claim_facts(now)
        self.seating.set_claim(now, claim)
        self._outbox.note("claim", job=self.id, term=self.record.term, claim=claim, **owed)
        what = "a whole core for each worker" if claim is None else f"{claim:.1f} cores, shared by {self.size} workers"
        self.diary.decide(now, "claim", f"it now has {what}" + (f": {wish.reason}" if wish else ""))

    def _claim_facts(self, now: float) -> dict[str, float]:
        """For the audit, which checks that no claim is cut below both of these."""
        if (demand := self.demand(now)) is None:
            return {}
        return {"had_cores": min(demand.granted, sum(demand.members.values())), "wanted_cores": demand.cores}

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
            save_every_s=setbacks.save_every_s(record, self.around.save_every_s),
            save_now=record.state == "suspending",
            keeps_output=max(record.kept_output, default=0) > (record.restore.iteration if record.restore else 0),
            beats=self.around.beats.jobs,
            claim=seats.claim,
            lag_s=self.sizing.lag_s,
        )

    def lose_seat(self, number: int, why: str, blame: Blame = "machine") -> None:
        seating = self.seating
        if not seating.lose(number, why, blame):
            return
        seat = seating.seats[number]
        self._suspect([seat.machine])
        if blame == "job" and self._crash is None and why != seat.lost:
            self._crash = why
        self._outbox.note("lost", job=self.id, term=self.record.term, seat=number, machine=seat.machine, why=why)
        self.check_coordinator()

    def check_coordinator(self) -> None:
        """A coordinator judges every loss but its own. A successor is not waited for: it needs its predecessor."""
        if self.seating.seats[self.seating.record.in_charge].lost is not None:
            self.break_term(Broken("the coordinator was lost"))

    def break_term(self, broken: Broken) -> None:
        if self.broken is None or broken.damaged:
            self.broken = broken

    def may_end_term(self, now: float) -> bool:
        """False while the store is being searched for checkpoints of this term that have not been recorded."""
        return self.adoption.may_end_term(now, self.record.term, self.resume_point)

    def roll_back(self, now: float) -> None:
        """Ends a broken term. One that never iterated lost no work, so it is no rollback."""
        record, broken = self.record, self.broken
        assert broken is not None
        if not self.may_end_term(now):
            return
        lost = [(number, seat) for number, seat in self.seating.seats.items() if seat.lost is not None]
        lost.sort(key=lambda item: item[1].blame != "job")
        cause = "; ".join([broken.cause, *(f"seat {n} on {seat.machine}: {seat.lost}" for n, seat in lost[:3])])
        if broken.damaged and record.restore in record.checkpoints:
            record.checkpoints.remove(record.restore)
            if 0 < len(broken.output) <= _LINKS_BYTES and record.restore.iteration > max(record.kept_output, default=0):
                record.kept_output[record.restore.iteration] = broken.output
        elif broken.damaged and record.restore is not None and record.restore.is_origin:
            self.end(now, "failed", f"its copy of the state of job {self.submitted.from_job} is damaged: {cause}")
            return
        else:
            blame = setbacks.most_to_blame((seat.blame for _, seat in lost), broken.blame)
            setbacks.count(record, blame, self.seating.run_seconds(now) - self._run_s_before_term)
            if not lost:  # a stall or a broken link names no machine
                self._suspect(self.seating.machines())
        record.rollbacks += record.term_began_at is not None
        if reason := setbacks.reason_to_give_up(record, self.around.tuning.max_rollbacks):
            self.end(now, "failed", f"{reason}; the last: {cause}" + (f"\n{self._crash}" if self._crash else ""))
            return
        self.diary.remark(now, "rollback", f"term {record.term} broke near iteration {record.iteration}: {cause}")
        if record.state == "suspending":
            self.stop(now, cause)
        else:
            self._raise_term(now, "recovering", cause)
            self.retry_at = now + setbacks.delay_s(record) / self.around.speed

    def record_checkpoint(self, now: float, ref: CheckpointRef, finished_at: float | None = None) -> None:
        """Takes a checkpoint that a coordinator has offered or announced, if it advances the job's record."""
        record, newest = self.record, self.resume_point
        # A job runs its user's code, so it may neither point at another's data nor swell its record.
        own = ref.key.startswith(f"jobs/{self.id}/") and len(ref.key + ref.checksum) <= _REF_CHARS
        if ref.term != record.term or not own or ref.size_bytes < 0 or (newest and ref.rank <= newest.rank):
            return
        self.around.save_budget.count_deleted(now, record.checkpoints[:-1])
        record.checkpoints = [*(old for old in record.checkpoints if old.iteration < ref.iteration), ref][-2:]
        # After a damaged checkpoint the job saves iterations again that it had saved before.
        again = record.saved is not None and ref.iteration < record.saved
        if record.saved is None or ref.iteration > record.saved:
            record.saved = ref.iteration
            setbacks.forgive(record)
        record.iteration = max(record.iteration, ref.iteration)
        self._outbox.note("resaved" if again else "saved", job=self.id, **structs.asdict(ref))
        self.save()
        if ref.unsaved_files:
            return
        if ref.final:
            record.finished_at = finished_at
            self.end(now, "completed")
        elif record.state == "suspending" and ref.iteration >= record.suspend_from and self.adoption.is_current(now):
            self.stop(now, "suspended")

    def adopt(self, now: float, search: Adopt, found: CheckpointRef | None, error: str | None) -> None:
        self.adoption.answered(now, search, error)
        if found is not None and found.term == self.record.term:
            self.diary.remark(now, "adopt", f"iteration {found.iteration} was saved while no controller was listening")
            self._outbox.note("adopted", job=self.id, term=found.term, iteration=found.iteration)
            self.record_checkpoint(now, found)

    def reopen(self, now: float, why: str) -> None:
        """Queues a job that has ended, to go on from its newest checkpoint in a new term."""
        record = self.record
        self._outbox.note("reopened", job=self.id, was=record.state, why=why)
        record.suspended_at = record.suspended_at or record.ended_at
        record.error = record.ended_at = record.finished_at = record.late = None
        setbacks.forgive(record)
        self._raise_term(now, "queued", why)
        record.furthest = record.iteration
        self.diary.remark(now, "resume", why)

    def end(self, now: float, state: JobState, error: str | None = None) -> None:
        record = self.record
        if error and len(error) > _ERROR_CHARS:
            error = f"{error[: _ERROR_CHARS // 2]}\n...\n{error[-_ERROR_CHARS // 2 :]}"
        record.state, record.error, record.ended_at = state, error, now
        record.finished_at = record.finished_at or now
        record.stop_cause = record.suspending_at = record.stop_by = None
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
            claim = self.seating.record.claim
            self.diary.sample(Sample(now, record.iteration, self.size, *gauges, record.saved, record.rollbacks, claim))

    def stop(self, now: float, cause: str) -> None:
        """Takes the seats of a job that is being stopped. See `ebbtide.control.core.stopping`."""
        record = self.record
        if record.stop_cause == "cancel":
            self.end(now, "cancelled")
            return
        record.suspended_at, record.suspending_at, record.stop_by = record.suspended_at or now, None, None
        self._raise_term(now, "suspended", cause)
        self.diary.remark(now, "suspend", f"suspended at iteration {record.iteration}")

    def _raise_term(self, now: float, state: JobState, cause: str) -> None:
        record = self.record
        self._vacate(now)
        record.state, record.term, record.term_began_at = state, record.term + 1, None
        record.restore, record.iteration, self.retry_at = self.resume_point, self.saved_iteration, 0.0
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

    def _suspect(self, machines: list[str]) -> None:
        if assignment := self.seating.record.assignment:
            self._suspects.blame(assignment.number, machines)

    def _vacate(self, now: float) -> None:
        if self.seating.seats and self.has_unsaved_files:
            self.diary.remark(now, "files", "its workers ended abruptly, so any files that they wrote are lost")
        self.former = dict(self.seating.member_slots or self.seating.held)
        self.seating.vacate(now)
        self.phase = self.broken = self.save_trouble = self.sizing.wait = self._crash = self.trouble_since = None
        self.adoption.forget_search()
        self.sizing.settle(now, None)
        self.serials.clear()
        self.stirred = True
        self.around.hearing.forget_job(self.id)
