"""One job, as a state machine. `lifecycle` explains its states and attempts, and has the table of transitions.

Only `Job` changes a job's record: its checkpoints through `SavedWork`, and its stop through `Stopping`. Events come
from four sources, and the class has a section for each: the allocator, the job's runtime, failures, and the operator.
Nothing here knows what messages the runtime speaks; see `runtime`.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from copy import copy
from dataclasses import dataclass
from typing import Literal

from msgspec import structs

from ebbtide.autoscale.policy import Situation
from ebbtide.base.job_ids import full_id
from ebbtide.base.trouble import Kind, Trouble
from ebbtide.control.core import backoff, lifecycle, store_reach
from ebbtide.control.core.agents import Agents
from ebbtide.control.core.checkpoint_search import CheckpointSearch
from ebbtide.control.core.failure_detector import SWAMPED_PACE_S, FailureDetector, Heartbeats
from ebbtide.control.core.job_log import JobLog
from ebbtide.control.core.lifecycle import Event
from ebbtide.control.core.machine_sizes import MachineSizes
from ebbtide.control.core.needs import width_of, within_memory
from ebbtide.control.core.outbox import Adopt, Outbox
from ebbtide.control.core.readers import Readers
from ebbtide.control.core.records import JobRecord, SpecRecord, TasksRecord, code_key
from ebbtide.control.core.save_budget import SaveBudget
from ebbtide.control.core.saved_work import SavedWork
from ebbtide.control.core.sizing import Sizing
from ebbtide.control.core.stopping import PURPOSES, Progress, Stopping, Verdict
from ebbtide.control.core.store_requests import Failed
from ebbtide.control.core.tasks import Membership, TaskSet
from ebbtide.control.settings import Tuning
from ebbtide.directory.shared_folder import NO_SHARED_FOLDER, SharedFolder
from ebbtide.job.spec import CheckpointRef, Ending, Limits
from ebbtide.model.lateness import Times, cautious_slack_s, lateness
from ebbtide.model.load import Load
from ebbtide.model.reference import with_reference
from ebbtide.protocol.api import ENDED, JobState, Permission, Place, Resize, Sample, StopCause
from ebbtide.protocol.control import Blame, Broken, Change, CopyRef, Loss, Phase, TaskStatus
from ebbtide.scheduler.plan import Demand, Grant, Ground, Stage, Wait, demand_of
from ebbtide.store.chunks import with_parity

# What a job's own code can put in its record is bounded, so that the record always fits one write.
_ERROR_CHARS = 16_000
_ENDING_CHARS = 2000
_REF_CHARS = 1000
_HOLDERS_CHARS = 100_000
# A program's rounds end by the clock, so even a hung one ends a few more in each attempt. Those are no progress.
_IDLE_ROUNDS = 10
# At most this share of the time that a job may lose is kept for storing its end, or a young job would seem far behind.
_ENDING_SHARE = 0.5
_HIDDEN_STATE = "hidden state: "  # begins the error of a job that release 0.3.0 failed for keeping variables
_GROUNDS = {
    Ground.SPARE: "the jobs ahead of it will not need its cores",
    Ground.TIME_LIMIT: "its time limit ends before those that the next job waits for",
    Ground.PREEMPTIBLE: "it is preempted when a job ahead of it can use its cores",
}


@dataclass(frozen=True)
class JobContext:
    """The parts of the controller that every job uses."""

    outbox: Outbox
    agents: Agents
    sizes: MachineSizes
    detector: FailureDetector
    heartbeats: Heartbeats
    save_budget: SaveBudget
    tuning: Tuning
    speed: float  # policy seconds to a real second
    boot_s: Callable[[], float]  # the longest expected boot of a machine
    machine_minutes: Callable[[float, "Job"], float]  # what a job has cost up to a time
    fixed_packing: Callable[["Job"], float]  # see `Accounts.fixed_packing`
    period_of: Callable[[float], tuple[int, int]]  # the start and end of the bill's period that holds a time
    request_pass: Callable[[], None]  # tells the allocator that a job's demand has changed
    is_preempted: Callable[[str], bool]  # whether the cloud has given notice of this machine's end
    shared: SharedFolder | None = None

    @property
    def save_every_s(self) -> float:
        """The least policy seconds between a job's checkpoints."""
        return max(self.tuning.save_every_s, self.save_budget.interval_s * self.speed)


class Job:
    """The controller's state of one job: its records, and what this leader has heard from its current attempt."""

    def __init__(
        self, id: str, submitted: SpecRecord, record: JobRecord, tasks: TasksRecord, log: JobLog, context: JobContext
    ) -> None:
        self.id = id
        self.full_id = full_id(id, submitted.incarnation)
        self.submitted = submitted
        self.spec = submitted.spec
        self.record = record
        self.log, self.readers = log, Readers()
        self.context = context
        self._outbox = context.outbox
        self.tasks = TaskSet(
            self.full_id, record.term, tasks, context.outbox, context.agents, context.sizes, context.period_of
        )
        self.sizing = Sizing(self.spec)
        self.search = CheckpointSearch(self.full_id, context.outbox)
        self.former_slots: dict[str, int] = {}  # where the last attempt's workers were, by machine
        self._suspects = backoff.Suspects()
        self._left_for_store = (
            0  # machines that it has left since it last saved, because they could not reach the store
        )
        self.awaits_code = False  # which the store lacks. Under a new leader, one more attempt finds that out.
        self._retry_at = 0.0  # the restart back-off: the job asks for no machines until then
        self._run_s_before_attempt = tasks.run_s
        self.room_wait: str | None = None  # why the checkpoint store's room keeps it queued
        self.place: Place | None = None  # in the queue, as of the last pass
        self._ignores_room = False  # its owner has ended that wait
        self._inherited_attempt = record.term if record.term_began_at is not None else None  # from an earlier leader
        self._saved_while_stopping = False  # but it had run past that checkpoint
        self._saved_at: float | None = None  # under this leader
        self._expected_bytes = 0  # of its first checkpoint
        self.wants_copies: bool | None = None  # as its runtime last said, if it has
        self.has_new_copy = False  # until `keepers.Keepers` has followed it
        self.keepers: dict[str, str] = {}  # this and the next two are as in `CopyPlan`. `keepers.Keepers` sets them
        self.lasting_keepers = self.going_holders = frozenset[str]()
        # The rest describes the current attempt, and is cleared when the attempt ends.
        self.phase: Phase | None = None
        self.save_trouble: Trouble | None = None
        self.stale_files: str | None = None  # a sentence on files outside its directory that have not followed it
        self.unsavable: str | None = None  # why its ranks were refused, the last time that it tried to save them
        self.broken: Broken | None = None  # once set, the attempt is rolled back as soon as its roll call ends
        self._trouble_since: float | None = None  # since when saving has been delayed, in this phase
        self._crash: str | None = None  # the stack of the first crash, which is too long for the tasks' record
        self._report_due: float | None = None
        self._was_refused = False  # a machine that is up has said that it cannot run one of the tasks
        self._is_storing = False  # a checkpoint has been copied, and is on its way to the store
        self.loading: dict[int, str] = {}  # the tasks that wait for the store before they listen, and why, if it fails
        log.listen_to(self.tasks.machines())

    @property
    def ended(self) -> bool:
        return self.record.state in ENDED

    @property
    def is_stopped(self) -> bool:
        """Whether it has ended or is suspended, so that it neither holds nor wants workers."""
        return self.ended or self.record.state == "suspended"

    @property
    def has_tasks(self) -> bool:
        return bool(self.tasks.by_number)

    @property
    def size(self) -> int:
        """The number of members; or, until the runtime has named them, of the workers that the job was assigned."""
        assignment = self.tasks.record.assignment
        return len(self.tasks.members) or (len(assignment.workers) if assignment and self.has_tasks else 0)

    @property
    def wanted(self) -> int:
        limits, advice = self.record.limits, self.sizing.recommendation
        size = self.record.pinned or (advice.size if advice else self.size or limits.workers)
        return min(max(size, limits.min_workers), limits.max_workers)

    @property
    def work(self) -> SavedWork:
        return SavedWork(self.record, self.submitted.origin)

    @property
    def _stopping(self) -> Stopping:
        return Stopping(self.record, self.context.tuning.suspend_s)

    @property
    def code_key(self) -> str:
        return code_key(self.full_id, self.submitted.upload or self.submitted.code_checksum)

    @property
    def wanted_back(self) -> CheckpointRef | None:
        """The checkpoint that was given up as missing, if the job could go on from it now and would gain by that."""
        record = self.record
        may_restart = self.has_tasks and self.broken is None and record.state in ("starting", "running", "recovering")
        return (
            record.missing if may_restart and record.missing and record.iteration < record.missing.iteration else None
        )

    @property
    def checkpoint_bytes(self) -> int:
        """About how much of the store its next checkpoint will take. 0 until it has run an iteration."""
        return self.record.checkpoints[-1].size_bytes if self.record.checkpoints else self._expected_bytes

    def time_s(self, now: float) -> float:
        """Real seconds from when the job was first given workers until it ended, less any time suspended or ended."""
        record = self.record
        began = record.launched_at or record.started_at
        until = record.suspended_at or record.ended_at or now
        return 0.0 if began is None else max(0.0, until - began - record.suspended_s)

    def awaits_store(self, now: float) -> bool:
        """Whether its attempt has broken, and cannot be rolled back until the checkpoint store answers."""
        return self.broken is not None and self.search.is_slow(now)

    def is_rollback_overdue(self, now: float) -> bool:
        """Whether its attempt has broken, and not just now: under this leader, it never ran or the search was slow."""
        is_unheard = self.record.term == self._inherited_attempt and self.phase is None
        return self.broken is not None and (is_unheard or self.search.began_long_ago(now))

    def attempt_s(self, now: float) -> float:
        """For how long the current attempt has held its tasks. After a takeover, this may be too little."""
        return self.tasks.run_seconds(now) - self._run_s_before_attempt

    def lateness(self, now: float, foretell: bool = True) -> str | None:
        """Why the job is or will be later than promised, or was when it stopped. None if it is on time."""
        if self.is_stopped or self.sizing.load is None:
            return self.record.late
        # A young job is called late only while it is seen to lose time, which a new attempt's first loads cannot show.
        still_late = self.record.late if (self.slack_s(now) or 0.0) < 0 else None
        return self._lateness(self._load_compared_at(now), self.sizing.load, foretell) or still_late

    def slack_s(self, now: float) -> float | None:
        """The policy seconds that the job could still lose, judged at the same moment as its lateness."""
        if self.is_stopped or self.sizing.load is None:
            return None
        time_s = self.time_s(self._load_compared_at(now)) * self.context.speed
        return cautious_slack_s(self.sizing.load, self.record.limits.stretch, time_s)

    def _load_compared_at(self, now: float) -> float:
        """While a job iterates, its newest load is set against the time at which that load was reported."""
        return self.sizing.decided_at if self.phase in ("running", "preparing", "switching") else now

    def limit_reached(self, now: float, limits: Limits | None = None) -> str | None:
        """Names the limit on time or cost that the job has used up, and the option that raises it."""
        limits = limits or self.record.limits
        if limits.max_time_s is not None and self.tasks.run_seconds(now) >= limits.max_time_s:
            return f"its time limit of {limits.max_time_s:g} s (--max-time)"
        if limits.max_cost is not None and self.context.machine_minutes(now, self) >= limits.max_cost:
            return f"its cost limit of {limits.max_cost:g} machine-minutes (--max-cost)"
        return None

    def save(self) -> None:
        """Puts the job's record in the next batch, as the record will stand when that batch is taken."""
        self._outbox.write(self.id, f"jobs/{self.id}", self.record)
        self._outbox.resend_directives([self.id])
        self._outbox.mark_changed(self.id)

    @contextmanager
    def transaction(self, now: float) -> Iterator[None]:
        """If the body raises, puts the job and its tasks back as they were, with all that they had in the outbox.

        The job log is not rewritten. It gets a line which says that the change was undone.
        """
        record, outbox_mark = self.record, self._outbox.savepoint()
        before = vars(self) | {"sizing": copy(self.sizing), "search": copy(self.search), "tasks": self.tasks.copy()}
        before["record"] = structs.replace(
            record, checkpoints=[*record.checkpoints], kept_output={**record.kept_output}
        )
        try:
            yield
        except Exception:
            abandoned = self.tasks
            vars(self).update(before)
            self._outbox.undo_to(outbox_mark)
            self.tasks.replace(abandoned, self.record.term)
            self._expect_report(self._report_due)
            self.save()
            self.log.event(now, "error", "the last change to this job was undone, after an error in the controller")
            raise

    # The allocator

    @property
    def width(self) -> int:
        """The slots that each of its workers takes, or would take in a new attempt."""
        return self.tasks.record.width if self.has_tasks else width_of(self.spec, self.context.sizes.slot_memory_bytes)

    @property
    def fixed_cores(self) -> int:
        return self.spec.limits.workers * (self.tasks.record.width if self.ended else self.width)

    @property
    def limits_within_memory(self) -> Limits:
        return within_memory(self.record.limits, self.spec, self.width * self.context.sizes.slot_memory_bytes)

    def demand(self, now: float) -> Demand | None:
        """What the job asks of the allocator's next pass. None if it has no part of the quota."""
        record, tasks = self.record, self.tasks
        if record.state == "suspended" or record.awaits or self.room_wait or self.work.owes_search:
            return None
        pinned = record.granted_pin if record.pin_waits and not self.has_tasks else record.pinned
        coordinator, others, members, busy = None, [], self.former_slots, False
        stage = Stage.NEW if record.state == "queued" else Stage.RECOVERING
        if self.has_tasks:
            stage = Stage.RUNNING
            members = tasks.assigned if tasks.in_flight else tasks.member_slots or tasks.held
            in_charge = tasks.record.in_charge
            coordinator = tasks.by_number[in_charge].machine
            others = [tasks.by_number[number].machine for number in tasks.coordinators if number != in_charge]
            unsteady = record.state != "running" or self.phase != "running" or self.broken is not None
            busy = unsteady or tasks.in_flight or bool(others) or now < self.sizing.retry_at
        # A job whose ranks cannot move wants what it has, so that no machine boots in vain.
        stays = self.has_tasks and self.sizing.is_immovable and not tasks.in_flight
        # But those on a preempted machine may be able to, and their loss would cost all the job's unsaved work.
        stays = stays and not any(map(self.context.is_preempted, tasks.held))
        demand = demand_of(
            self.id,
            self.limits_within_memory,
            stage,
            self.submitted.submitted_at * self.context.speed,
            None if stays else self.sizing.recommendation,
            members,
            tasks.held,
            coordinator,
            other_coordinators=others,
            busy=busy or stays,
            size=None if stays and pinned != self.size else pinned,
            anchored=not self.sizing.policy.rebalances,
            memory_floor=record.memory_floor,
            claim=tasks.record.claim,
        )
        if (width := self.width) > 1:  # it may have shared cores in an attempt on machines with more memory
            demand.width, demand.sharing, demand.claim = width, None, None
        demand.immovable = stays
        demand.granted_pin = record.granted_pin or 0
        demand.awaits_store = self.awaits_store(now)
        advised = self.sizing.recommendation.size if self.sizing.recommendation else record.limits.workers
        demand.regains = min(record.granted_pin or min(advised, record.limits.workers), demand.size)
        if self.sizing.resize_reason and not record.pinned:
            demand.reason = self.sizing.resize_reason
        if pinned != record.granted_pin:
            demand.size_before_pin = max(record.granted_pin or record.limits.workers, record.memory_floor)
        if tasks.in_flight:
            demand.fallback = tasks.fallback
        demand.suspects, demand.barred = self._suspects.rank(now)
        has_published = record.saved is not None and (record.kept_output or not record.set_aside)
        if self.has_tasks or self.work.newest or has_published:  # otherwise any machine will do
            demand.arithmetic = record.arithmetic
        if not self.has_tasks:  # its workers must all be alike, since they may import a library at any time
            demand.unused_libraries = self.work.unused_libraries
        return demand.backing_off() if now < self._retry_at or self.awaits_code else demand

    def grant(self, now: float, grant: Grant, backfill: Ground | None = None) -> None:
        """Assigns tasks for a grant. For a job with tasks that begins a resize, and for one with none an attempt."""
        record, had_tasks, before, claim_facts = self.record, self.has_tasks, self.size, self._claim_facts(now)
        assignment = self.tasks.assign(now, record.term, grant)
        self.log.listen_to(self.tasks.machines())
        self._outbox.note(
            "assignment",
            job=self.id,
            term=record.term,
            number=assignment.number,
            workers=assignment.workers,
            coordinator=assignment.coordinator,
            coordinator_machine=grant.coordinator,
            request=record.request if record.pinned == grant.size else None,
            reason=grant.reason,
            before=before,
            wanted=self.wanted,
            claim=grant.claim,
            **claim_facts,
        )
        if record.arithmetic != grant.arithmetic:
            record.arithmetic = grant.arithmetic
            self.save()
        if had_tasks:
            self.log.decision(now, "grant", grant.reason)
            return
        self._move(Event.GRANT)
        if backfill:
            record.backfill = backfill
            self.log.decision(now, "backfill", f"it starts ahead of its turn, since {_GROUNDS[backfill]}")
        self._expect_report(now + self.context.tuning.start_s)
        self.search.begin_attempt()
        self._run_s_before_attempt = self.tasks.record.run_s
        if record.launched_at is None and record.started_at is None:
            record.launched_at, record.suspended_at = now, None
        begins = f"iteration {record.restore.iteration}" if record.restore else "setup"
        if record.restore_copy:
            begins = f"the fast copy of iteration {record.restore_copy.ref.iteration}"
        record.copy = record.restore_copy  # a released one belongs to a history that this attempt replaces
        self.log.event(now, "start", f"attempt {record.term} begins from {begins} on {grant.size} workers")

    def awaited_ended(self, now: float, other: str, state: JobState | None) -> None:
        """A job that this one is to start after has ended. It has no state if it has been deleted since."""
        if state == "completed":
            self.record.awaits = tuple(id for id in self.record.awaits if id != other)
            self.log.decision(now, "after", f"{other} has completed")
            self.save()
            self.context.request_pass()
        else:
            fate = "failed" if state == "failed" else f"was {state or 'deleted'}"
            self._end(now, Event.CANCEL, f"it was to start after {other}, which {fate}")

    def end_backfill(self) -> None:
        """No job waits ahead of this one any more."""
        self.record.backfill = None
        self.save()

    def preempt(self, now: float, other: str) -> None:
        """Saves the job and puts it back in the queue. If it cannot be saved, it runs on."""
        self.log.event(now, "preempt", f"it is preemptible, and {other} is ahead of it and needs its cores")
        self.stop(now, "preempt")

    def set_claim(self, now: float, claim: float | None) -> None:
        """Changes the cores that the job is guaranteed, and leaves its workers where they are."""
        advice, claim_facts = self.sizing.recommendation, self._claim_facts(now)
        self.tasks.set_claim(now, claim)
        self._outbox.note("claim", job=self.id, term=self.record.term, claim=claim, **claim_facts)
        what = "a whole core for each worker" if claim is None else f"{claim:.1f} cores, shared by {self.size} workers"
        self.log.decision(now, "claim", f"it now has {what}" + (f": {advice.reason}" if advice else ""))

    def set_wait(self, now: float, wait: Wait | None) -> None:
        """Takes the allocator's reason for not meeting the job's demand, if it has one."""
        self.sizing.set_wait(wait)
        if wait is not None:
            self.log.decision(now, f"wait: {wait.cause.value}", wait.reason)
        cannot_start = wait and wait.refused and not self.has_tasks
        if cannot_start and self._asks_to_grow and not self.record.pin_waits:
            self.record.pin_waits = True  # so it starts at its own size
            self.save()

    @property
    def _asks_to_grow(self) -> bool:
        """Whether it is pinned at a size above any that is its own."""
        record = self.record
        return (record.pinned or 0) > (record.granted_pin or record.limits.workers)

    def may_wait_for_room(self, now: float) -> bool:
        """Whether the job is queued, or could go back to the queue at little cost."""
        record = self.record
        if self._ignores_room or (record.term == self._inherited_attempt and self._saved_at is None):
            return False
        unsaved_s = min(self.attempt_s(now), now - (self._saved_at or 0.0))
        loses_little = unsaved_s < self.context.tuning.suspend_s and self.phase != "finishing"
        may_go_back = record.state == "running" and loses_little and self.search.is_current(now)
        return record.state == "queued" or (may_go_back and self.checkpoint_bytes > 0)

    def wait_for_room(self, now: float, reason: str | None) -> None:
        """Keeps the job queued, or with None lets it start. A job that runs gives up its attempt."""
        if reason and self.has_tasks:
            self._move(Event.STOP)
            self._requeue(now, reason)
            self.record.suspended_at = now
        if bool(reason) != bool(self.room_wait):
            self.log.event(now, "room", reason or "the checkpoint store has room for it")
            self._outbox.mark_changed(self.id)
            self.context.request_pass()
        self.room_wait = reason
        if not reason and self.record.admitted_bytes != self.checkpoint_bytes:
            self.record.admitted_bytes = self.checkpoint_bytes
            self.save()

    def _claim_facts(self, now: float) -> dict[str, float]:
        """For the audit, which checks that no claim is cut below both of these."""
        if (demand := self.demand(now)) is None:
            return {}
        return {
            "had_cores": min(demand.granted, sum(demand.members.values())),
            "wanted_cores": demand.cores / demand.width,  # like the above, with a whole worker as one core
        }

    # The runtime. It calls these only with news of the current attempt.

    def await_runtime(self, now: float) -> None:
        """After a takeover, gives the runtime of an inherited attempt time to report to the new leader."""
        tuning = self.context.tuning
        self._expect_report(now + (tuning.start_s if self.record.term_began_at is None else tuning.coordinator_s))
        self._outbox.resend_directives([self.id])

    def update_members(self, now: float, membership: Membership) -> None:
        """Frees the tasks that the runtime no longer needs. This is also the runtime's sign of life."""
        was_in_flight, declined = self.tasks.in_flight, membership.declined
        if self.broken is None:
            self.tasks.resume_meter()
        if self.tasks.apply_membership(now, self.record.term, membership):
            self.context.request_pass()
        self._expect_report(now + self.context.tuning.coordinator_s)
        if was_in_flight and not self.tasks.in_flight:
            self.sizing.settle(now, declined)
            self.context.request_pass()
            number, workers = membership.settled, len(membership.members)
            self._outbox.note("settled", job=self.id, number=number, declined=declined, workers=workers)
            if declined is not None:
                self.log.decision(now, "declined", f"assignment {number} was declined: {declined}")

    def update_phase(self, now: float, phase: Phase) -> None:
        if phase != self.phase:
            self.phase, self._trouble_since = phase, self._trouble_since and now
            if phase == "running" and self.wanted != self.size:
                self.context.request_pass()

    def update_saving(self, now: float, trouble: Trouble | None, has_offer: bool, is_storing: bool = False) -> None:
        """`trouble` is why saving is delayed. `has_offer` says that a stored checkpoint waits to be recorded."""
        self._is_storing = is_storing
        # Each retry names another object, so the log takes only a change in the kind of trouble.
        before = self.save_trouble
        if trouble.kind != before.kind if trouble and before else trouble != before:
            self.log.event(now, "saving", f"saving is delayed: {trouble}" if trouble else "saving works again")
        self.save_trouble, self._trouble_since = trouble, (self._trouble_since or now) if trouble else None
        if self.is_store_full and len(self.record.checkpoints) > 1 and not has_offer:
            del self.record.checkpoints[0]
            self.log.event(now, "saving", "its older checkpoint is given up, to make room for the next")
            self.save()

    @property
    def is_store_full(self) -> bool:
        return self.save_trouble is not None and self.save_trouble.kind is Kind.STORE_FULL

    def update_unsavable(self, now: float, cause: str | None) -> None:
        cause = cause and cause[:_REF_CHARS]
        if bool(cause) != bool(self.unsavable):
            self.log.decision(now, "saving", f"it cannot be saved: {cause}" if cause else "it can be saved again")
        self.unsavable = cause

    def update_stale_files(self, now: float, paths: list[str]) -> None:
        names = ", ".join(map(repr, paths[:3]))[:_REF_CHARS] + " and more" * (len(paths) > 3)
        text = f"outside its directory, {names} could not follow a move or a rollback" if paths else None
        if text and text != self.stale_files:
            self.log.event(now, "files", text)
        self.stale_files = text

    def update_progress(self, now: float, iteration: int, running_s: float | None) -> None:
        """`running_s` is the time since the attempt's first iteration began, if it has."""
        record = self.record
        record.iteration = max(record.iteration, iteration)
        if running_s is None or record.term_began_at is not None:
            return
        self._move(Event.ITERATE)
        record.failed_starts = 0
        began_at = record.term_began_at = now - running_s
        if record.started_at is None:
            record.started_at = began_at
        if record.suspended_at is not None:
            record.suspended_s += max(0.0, began_at - record.suspended_at)
        record.suspended_at = None
        self.context.request_pass()

    def record_resize(self, now: float, change: Change) -> None:
        """Takes a finished resize or rebalance, unless it is recorded already."""
        record, sizes = self.record, (change.from_workers, change.to_workers)
        if (record.term, change.epoch) <= record.last_change:
            return
        reason = "to even out the load" if change.assignment is None else self.tasks.record.reason
        figures = (change.epoch, change.iteration, *sizes, change.moved_blocks, change.pause_s)
        self.log.resized(record.resizes, Resize(now, record.term, *figures, reason))
        blocks = "1 block" if change.moved_blocks == 1 else f"{change.moved_blocks} blocks"
        what = f"{sizes[0]} -> {sizes[1]} workers at iteration {change.iteration}, moving {blocks}"
        kind = "move" if sizes[0] == sizes[1] else "resize"
        self.log.decision(now, kind, f"{what} in {change.pause_s * 1e3:.0f} ms")
        record.resizes += 1
        record.last_change = (record.term, change.epoch)
        self.save()

    def record_checkpoint(
        self, now: float, ref: CheckpointRef, running_s: float | None = None, runs_on: bool = False
    ) -> None:
        """Takes a stored checkpoint, if it is of this attempt and newer than the last. A final one completes the job.

        If the job `runs_on` beyond this checkpoint, a stop waits for the next, if that can come in time.
        """
        record, highest = self.record, self.record.saved
        if not (self._is_own(ref) and self.work.is_news(ref)):
            return
        if ref.ending:
            ref = structs.replace(ref, ending=Ending(ref.ending.status, ref.ending.cause[:_ENDING_CHARS]))
        self.context.save_budget.count_deleted(now, record.checkpoints[:-1])
        self.work.add(ref)
        # After a damaged checkpoint or a new start, the job saves iterations again that it had saved before.
        again = highest is not None and ref.iteration < highest
        if record.saved != highest:
            self._count_progress(ref)
        record.iteration = max(record.iteration, ref.iteration)
        self._left_for_store, self._saved_at = 0, now
        self._outbox.note("resaved" if again else "saved", job=self.id, **structs.asdict(ref))
        self.save()
        if ref.final:
            if record.term_began_at is not None and running_s is not None:
                record.finished_at = min(now, record.term_began_at + running_s)
            if ref.ending and ref.ending.status:
                self._end(now, Event.EXIT, f"exit status {ref.ending.status}: {ref.ending.cause}")
            else:
                self._end(now, Event.COMPLETE)
        elif record.state == "suspending" and ref.iteration >= record.suspend_from and self.search.is_current(now):
            if not runs_on or self._has_longer_steps_than_a_stop:
                self._finish_stop(now, "suspended")
            elif self._stopping.is_on_request:  # it has saved, so its time starts again
                record.suspending_at, self._saved_while_stopping = now, True

    def record_copy(self, offer: CopyRef) -> None:
        """Takes a fast copy, if it is of this attempt and later than all that the job has."""
        ref, newest = offer.ref, self.work.newest
        is_news = ref.term == self.record.term and (newest is None or ref.iteration > newest.iteration)
        is_plain = not (ref.final or ref.stopped or ref.ending) and len(str(offer.holders)) <= _HOLDERS_CHARS
        if is_news and is_plain and self._is_own(ref):
            self.record.copy, self.has_new_copy = offer, True
            self._count_progress(ref)
            self._outbox.note("copy", job=self.id, holders=offer.holders, **structs.asdict(ref))
            self.save()

    def _is_own(self, ref: CheckpointRef) -> bool:
        """The runtime runs its user's code, so it may neither point at another job's data nor swell the record."""
        is_small = len(ref.key + ref.checksum) <= _REF_CHARS
        return ref.key.startswith(f"jobs/{self.full_id}/") and is_small and ref.size_bytes >= 0

    def update_load(self, now: float, load: Load) -> None:
        """Runs the job's policy if it is due. For a job that has just completed, records whether it was late."""
        record, context = self.record, self.context
        load = with_reference(load, record.limits, context.speed, record.state == "completed")
        self.tasks.mark_baseline(now, record.shadow_s)
        if load.baseline_s > record.shadow_s:
            packing, kept = context.fixed_packing(self), record.shadow_s / load.baseline_s
            record.fixed_packing = kept * (record.fixed_packing or packing) + (1 - kept) * packing
        record.shadow_s = load.baseline_s
        if load.state_bytes > 0 and (workers := self.size):
            self._expected_bytes = workers * with_parity(load.state_bytes // workers)
        if record.state == "completed":
            with self._outbox.containing(f"job {self.id}"):  # a faulty load must not undo the completion
                record.late = self._lateness(now, load)
            if record.late:
                self.log.event(now, "late", record.late)
            return
        is_due = self.sizing.is_due(now, load, context.speed, context.heartbeats.job_interval_s)
        if context.detector.is_swamped(now):
            is_due = now - max(self.sizing.decided_at, context.detector.began_at) >= SWAMPED_PACE_S
        if is_due and record.state == "running" and self.tasks.members:
            self._run_policy(now, load)

    def report_failure(self, now: float, error: str, loss: Loss | None, lacks_upload: bool) -> None:
        """Fails the job, unless the `loss` is that of an older release's checkpoint. Then the job starts again."""
        record = self.record
        if lacks_upload:
            self._await_code(now, error)
            return
        if loss is None or record.restore == self.submitted.origin:
            self.fail(now, error)
            return
        record.rollbacks += 1
        self.work.keep_output(loss.iteration, loss.output)
        self._set_checkpoints_aside("older_release")
        self._try_again(now, f"it starts again, because {loss.what[:_REF_CHARS]}")

    def _await_code(self, now: float, cause: str) -> None:
        """The store may be being copied back, so the job waits with no machines until `GivenUpSearch` finds it."""
        self._count_failure(now, "machine")
        self.record.last_failure = cause[:_REF_CHARS]
        self.record.rollbacks += self.record.term_began_at is not None
        self._try_again(now, cause)
        self.awaits_code = self.record.stop_cause is None and not self.ended

    def _set_checkpoints_aside(self, why: Literal["older_release", "file_in_parts"]) -> None:
        newest = self.work.set_aside()
        self.search.forget()  # nor can it go on from any that are unrecorded
        self._outbox.note("set_aside", job=self.id, why=why, key=newest and newest.key)

    def fail(self, now: float, error: str) -> None:
        if len(error) > _ERROR_CHARS:
            error = f"{error[: _ERROR_CHARS // 2]}\n...\n{error[-_ERROR_CHARS // 2 :]}"
        self._end(now, Event.FAIL, error)

    def _run_policy(self, now: float, load: Load) -> None:
        record, context, before = self.record, self.context, self.wanted
        allowed_s = (record.limits.stretch - 1) * load.baseline_s
        context.agents.add_probe(now, load.probed_machine, load.probe_s)
        situation = Situation(
            now=now * context.speed,
            elapsed_s=self.time_s(now) * context.speed,
            limits=self.limits_within_memory,
            size=self.size,
            asked=before,
            boot_s=context.boot_s(),
            slot_memory_bytes=context.sizes.slot_memory_bytes * self.width,
            reserved_bytes=self.spec.rank_bytes * self.spec.blocks,
            may_lend=self.width == 1,
            claim=self.tasks.record.claim,
            round_trip_s=context.agents.round_trip_s * context.speed,
            ending_s=min(self.sizing.ending_s * context.speed, _ENDING_SHARE * allowed_s),
            is_uneven=context.agents.evenness.is_uneven,
        )
        if situation.claim is not None:
            self.tasks.charge_borrowed(now, load.used_s / context.speed)
        # A faulty policy or load must not undo a checkpoint that came in the same report. The job keeps its size.
        with self._outbox.containing(f"job {self.id}"):
            record.memory_floor = situation.memory_floor(load)
            self.sizing.decide(now, load, situation, None if record.pinned else self.log)
            record.late = self.lateness(now, foretell=False)  # for the next leader, until the job reports to it
        if self.wanted != before:
            context.request_pass()
        if load.iterations and self.log.sample_due(now, context.speed, load.work_s):
            self._sample(now)

    def _sample(self, now: float) -> None:
        record, advice, load = self.record, self.sizing.recommendation, self.sizing.load
        if advice and load:
            figures = (advice.load, advice.upper, advice.lower, advice.slack_s, load.work_s, load.serial_s)
            claim = self.tasks.record.claim
            self.log.sample(Sample(now, record.iteration, self.size, *figures, record.saved, record.rollbacks, claim))

    def _sample_without_workers(self, now: float) -> None:
        record = self.record
        self.log.sample(
            Sample(now, record.iteration, 0, None, None, None, None, None, None, record.saved, record.rollbacks)
        )

    def _lateness(self, now: float, load: Load, foretell: bool = False) -> str | None:
        record, speed, wait = self.record, self.context.speed, self.sizing.wait
        starting_s = record.started_at - record.launched_at if record.started_at and record.launched_at else 0.0
        finishing_s = now - record.finished_at if record.finished_at else 0.0
        times = Times(self.time_s(now) * speed, starting_s * speed, finishing_s * speed, record.term > 1)
        free_to_grow = record.pinned is None and not (wait and wait.refused)
        can_speed_up = free_to_grow and self.size < max(record.limits.workers, self.wanted)
        return lateness(load, times, record.limits.stretch, self.ended, can_speed_up or not foretell)

    def _expect_report(self, by: float | None) -> None:
        self._report_due = by
        self.context.detector.expect_job(self.id, by)

    # Failures. An attempt is first marked as broken, then its machines answer a roll call, and then it is rolled back.

    def lose_task(self, number: int, why: str, blame: Blame) -> bool:
        """Returns whether the loss is news. Whether the attempt survives it is for the runtime to say."""
        if (task := self.tasks.lose(number, why, blame)) is None:
            return False
        self._suspect([task.machine])
        self.loading.pop(number, None)
        if blame == "job" and self._crash is None and why != task.lost:
            self._crash = why
        self._outbox.note("lost", job=self.id, term=self.record.term, seat=number, machine=task.machine, why=why)
        return True

    def pass_over(self, tasks: Iterable[int]) -> None:
        """The machines of these tasks cannot serve the job, or cannot reach each other. The last is the likeliest."""
        known, assignment = self.tasks.by_number, self.tasks.record.assignment
        if assignment and (machines := [known[number].machine for number in tasks if number in known]):
            self._suspects.shun(assignment.number, machines)
            self.context.request_pass()

    def update_task(self, status: TaskStatus, cut_off_s: float) -> None:
        """`cut_off_s` is how long the task's calls to the store have failed while the controller's have not.

        Leaving its machine costs the unsaved work, and may not help, so the job waits twice as long each time.
        """
        if status.ended is not None and status.blame == "machine":
            self._was_refused = True
            self.pass_over([] if status.pid else [status.task])
        self.loading.pop(status.task, None)
        if status.loading:
            self.loading[status.task] = status.store_trouble
        if self.broken is None and cut_off_s > store_reach.PATIENCE_S * 2**self._left_for_store:
            self._left_for_store += 1
            self.pass_over([status.task])
            cause = f"{self.tasks.by_number[status.task].machine} cannot reach the checkpoint store"
            self.break_attempt(Broken(f"{cause}, though the controller can: {status.store_trouble}"))

    def break_attempt(self, broken: Broken) -> None:
        """The first cause is kept, unless a later one says that the checkpoint or the copy is damaged."""
        if self.broken is None or broken.damaged or broken.lost_copy:
            self.broken = broken

    def roll_back(self, now: float) -> None:
        """Ends a broken attempt, unless the store must first be searched for checkpoints that were never reported."""
        record, broken = self.record, self.broken
        assert broken is not None
        if not self.search.may_end_attempt(now, record.term, self.work.resume_point):
            return
        if not broken.damaged and (limit := self.limit_reached(now)):  # with no controller, that ends its machines
            self.log.event(now, "limit", f"it has reached {limit}, and attempt {record.term} has ended: {broken.cause}")
            self.stop(now, "limit", save=False)
            return
        if broken.clash:
            self._share_files(now, broken)
            return
        lost = sorted(self.tasks.lost().items(), key=lambda item: item[1].blame != "job")
        losses: dict[tuple[str, str | None], str] = {}  # one for each machine and cause
        for number, task in lost:
            losses.setdefault((task.machine, task.lost), f"task {number} on {task.machine}: {task.lost}")
        cause = "; ".join([broken.cause, *list(losses.values())[:3]])
        if broken.damaged and record.restore in record.checkpoints:
            self.work.give_up(record.restore, broken)
            self._outbox.note("damaged", job=self.id, key=record.restore.key)
        elif broken.damaged and record.restore is not None and record.restore.is_origin:
            self.fail(now, f"its copy of the state of job {self.submitted.from_job} is damaged: {cause}")
            return
        elif broken.lost_copy and record.copy and record.copy == record.restore_copy:
            self._outbox.note("copy_lost", job=self.id, key=record.copy.ref.key)
            self.work.lose_copy()
            self._try_again(now, f"its fast copy is lost: {cause}")  # this is still the same rollback
            return
        else:
            self._count_failure(now, backoff.most_to_blame((task.blame for _, task in lost), broken.blame))
            if not lost:  # a stall or a broken link names no machine
                self._suspect(self.tasks.machines())
        record.last_failure = cause[:_REF_CHARS]
        record.rollbacks += record.term_began_at is not None  # an attempt that never iterated has lost no work
        if reason := backoff.reason_to_give_up(record, self.context.tuning.max_rollbacks):
            self.fail(now, f"{reason}; the last: {cause}" + (f"\n{self._crash}" if self._crash else ""))
            return
        self._try_again(now, cause)

    def _share_files(self, now: float, broken: Broken) -> None:
        """A rank has needed another rank's file. No checkpoint is affected, since each is checked before it is stored.

        In a shared directory, that can only be a file of which several ranks had written parts of their own. Nothing
        but a run from the start gives it whole.
        """
        record, cause = self.record, broken.cause[:_REF_CHARS]
        if self.context.shared is None:
            self.fail(now, f"{cause}, {NO_SHARED_FOLDER}")
        elif record.shares_files and record.restore == self.submitted.origin and record.restore_copy is None:
            self.fail(now, f"{cause}, but the job that it starts from has that file only in parts")
        else:
            if record.shares_files:
                self.work.keep_output(self.work.saved_iteration, broken.output)
                self._set_checkpoints_aside("file_in_parts")
            what = "starts again, to write it whole" if record.shares_files else "goes on in one shared directory"
            record.shares_files = True
            record.rollbacks += record.term_began_at is not None
            self._try_again(now, f"{cause}, so the job {what}")

    def _try_again(self, now: float, cause: str) -> None:
        record = self.record
        self.log.event(now, "rollback", f"attempt {record.term} broke near iteration {record.iteration}: {cause}")
        if record.stop_cause == "preempt":  # a suspension would give up its fast copy
            self._call_off_stop(now, "the preemption is called off until it has recovered")
        if record.state == "suspending":
            self._finish_stop(now, cause)
        else:
            self._next_attempt(now, Event.ROLL_BACK, cause)
            self._retry_at = now + backoff.delay_s(record, self.context.speed)

    def found_code(self) -> None:
        self.awaits_code = False
        self.context.request_pass()

    def found_again(self, now: float, ref: CheckpointRef) -> None:
        """Goes forward to a checkpoint that was given up as missing, and is back in the store."""
        if ref != self.wanted_back:
            return
        cause = f"the checkpoint of iteration {ref.iteration} is back in the store"
        self.work.return_to(ref)
        self._outbox.note("found_again", job=self.id, **structs.asdict(ref))
        self.log.event(now, "adopt", cause)
        self._next_attempt(now, Event.ROLL_BACK, cause)
        self.context.request_pass()

    def search_done(self, now: float, search: Adopt, found: CheckpointRef | None, failed: Failed | None) -> None:
        self.search.answered(now, search, failed, is_stopping=self.record.state == "suspending")
        if found is not None and found.term == self.work.saving_attempt:
            self.log.event(now, "adopt", f"iteration {found.iteration} was saved while no controller was listening")
            self._outbox.note("adopted", job=self.id, term=found.term, iteration=found.iteration)
            self.record_checkpoint(now, found, found.running_s)
            if self.record.state == "completed":  # its time ended when it stored its result
                self.record.suspended_s += now - (self.record.finished_at or now)
            elif self.work.owes_search and self.work.resume_point != self.record.restore:
                self._requeue(now, "a later checkpoint was found")  # only a new attempt may change where it begins

    def _count_failure(self, now: float, blame: Blame) -> None:
        """An attempt that got further than any before it clears the count of crashes and kills."""
        record = self.record
        if record.iteration > record.furthest:
            record.furthest, record.fruitless, record.kills, record.fruitless_s = record.iteration, 0, 0, 0.0
        elif blame == "job":
            record.fruitless_s += self.attempt_s(now)
        if self.spec.program and blame == "job":
            record.furthest = max(record.furthest, record.iteration + _IDLE_ROUNDS)
        record.setbacks += 1
        record.fruitless += blame == "job"
        record.kills += blame == "kill"
        if blame == "machine" and record.term_began_at is None and self._was_refused:
            record.failed_starts += 1

    def _count_progress(self, kept: CheckpointRef) -> None:
        if not (self.spec.program and self.record.fruitless and kept.iteration <= self.record.furthest):
            self._reset_backoff()

    def _reset_backoff(self) -> None:
        record = self.record
        record.setbacks, record.fruitless, record.kills, record.fruitless_s = 0, 0, 0, 0.0
        record.failed_starts = 0

    def _suspect(self, machines: list[str]) -> None:
        if assignment := self.tasks.record.assignment:
            self._suspects.blame(assignment.number, machines)

    # The operator's requests, and the limits that the operator has set

    def pin(self, now: float, workers: int, request: str) -> None:
        """Overrides the policy. `request` is the idempotency key of the scaling request."""
        self.record.pinned, self.record.request, self.record.pin_waits = workers, request, False
        self.log.decision(now, "request", f"pinned at {workers} workers")

    def settle_pin(self, granted: bool) -> None:
        """The newest scaling request has its outcome. If that is a refusal, the pin from before it holds again."""
        record = self.record
        if record.pinned != record.granted_pin:
            record.pinned = record.granted_pin = record.pinned if granted else record.granted_pin
            self.save()

    def unpin(self, now: float) -> None:
        self.record.pinned = self.record.granted_pin = None
        self.log.decision(now, "request", "unpinned: its policy chooses its size again")

    @property
    def owner(self) -> str:
        return self.submitted.owner

    @property
    def shared_with(self) -> dict[str, Permission]:
        return self.record.shared_with

    def share(self, now: float, user: str, allow: Permission | None) -> None:
        others = {name: permission for name, permission in self.shared_with.items() if name != user}
        self.record.shared_with = others | {user: allow} if allow else others
        self.log.decision(now, "share", f"{user} may {allow} it" if allow else f"it is no longer shared with {user}")

    def set_limits(self, now: float, limits: Limits) -> None:
        self.record.limits = limits
        if not limits.min_workers <= (self.record.granted_pin or 0) <= limits.max_workers:
            self.record.granted_pin = None
        text = f"{limits.min_workers} to {limits.max_workers} workers, and a stretch of {limits.stretch:g}"
        text += "" if limits.max_time_s is None else f"; at most {limits.max_time_s:g} s"
        text += "" if limits.max_cost is None else f"; at most {limits.max_cost:g} machine-minutes"
        text += f"; priority {limits.priority}" if limits.priority else ""
        self.log.decision(now, "request", f"its limits are now {text}")

    def stop(self, now: float, cause: StopCause, save: bool = True) -> None:
        """Suspends or cancels the job, once it has saved.

        A stop under way keeps its cause, unless that one is a preemption or this one cancels.
        """
        record = self.record
        if self._stopping.merge_with_shutdown(cause):
            self.save()
        if record.state not in ("suspending", "suspended") or cause == "cancel" or record.stop_cause == "preempt":
            record.stop_cause = cause
        elif record.state == "suspended" or save:
            return
        if not self.has_tasks:
            self._finish_stop(now, "suspended")
            return
        if is_new := record.state != "suspending":
            self._move(Event.STOP)
            record.suspending_at, record.suspend_from = now, record.iteration
        self._stopping.set_deadline(now, cause, save)
        self.save()
        self._check_stop(now)
        if is_new and record.state == "suspending":
            self.log.event(now, "suspend", f"saving, {PURPOSES[cause]}")

    def resume(self, now: float, limits: Limits, new_arithmetic: bool) -> None:
        """Lets a job go on that is stopping, is suspended, has ended, backs off, or waits for room in the store."""
        record, why = self.record, "resumed on request"
        record.limits, self._retry_at, self.awaits_code = limits, 0.0, False
        if self.room_wait:
            self.room_wait, self._ignores_room, record.admitted_bytes = None, True, self.checkpoint_bytes
        if new_arithmetic:
            record.arithmetic = ""
            self.log.event(now, "resume", "its owner lets it go on with machines that compute differently")
        if self.ended:
            self._outbox.note("reopened", job=self.id, was=record.state, why=why)
            record.suspended_at = record.suspended_at or record.ended_at
            if (record.error or "").startswith(_HIDDEN_STATE):
                self._set_checkpoints_aside("older_release")
                why += ", from its start, since its checkpoints lack its variables"
            record.error = record.ended_at = record.finished_at = None
            self._reset_backoff()
            self._next_attempt(now, Event.REOPEN, why)
            record.furthest = record.iteration
            self.log.event(now, "resume", why)
        elif record.state in ("suspending", "suspended") and record.stop_cause != "preempt":
            self._call_off_stop(now, why)

    def needs_tick(self, now: float) -> bool:
        """Whether `tick` may have anything to do. Most jobs have not, and are spared a transaction."""
        if not self.has_tasks:
            return self.work.owes_search
        is_waiting = self.record.state == "suspending" or self.search.is_retry_due(now) or self.awaits_store(now)
        return is_waiting or self.limit_reached(now) is not None or self._waits_for_room(now)

    def tick(self, now: float) -> None:
        self.search.retry_if_due(now)
        if self.awaits_store(now):
            self.tasks.stop_meter(now)
        if self.work.owes_search:
            self._check_owed_search(now)
        elif self.record.state == "suspending":
            self._check_stop(now)
        elif limit := self.limit_reached(now):
            self.log.event(now, "limit", f"it has reached {limit}")
            self.stop(now, "limit")
        elif self._waits_for_room(now):
            self.stop(now, "full_store", save=False)

    def excuse_outage(self, now: float, alive_at: float) -> None:
        """No controller could have heard of a checkpoint since `alive_at`, so a stop has not waited for that long."""
        record = self.record
        if record.state == "suspending" and record.suspending_at is not None:
            record.suspending_at = min(now, record.suspending_at + now - alive_at)
            self.save()

    def _check_owed_search(self, now: float) -> None:
        assert self.record.unsearched is not None
        if self.search.may_end_attempt(now, self.record.unsearched, self.work.resume_point):
            self.record.unsearched = None
            self.search.forget()
            self.save()
            self.context.request_pass()

    def _waits_for_room(self, now: float) -> bool:
        """Whether the job has held its machines for too long, only because its final checkpoint finds no room."""
        waited_s = now - (self._trouble_since or now)
        return self.phase == "finishing" and self.is_store_full and waited_s > self.context.tuning.suspend_s

    @property
    def _has_longer_steps_than_a_stop(self) -> bool:
        load, context = self.sizing.load, self.context
        return load is not None and load.wall_s / context.speed > load.iterations * context.tuning.suspend_s > 0

    def _check_stop(self, now: float) -> None:
        """Ends a suspending job's wait for a checkpoint, if there is nothing to save or the time is up."""
        record, search, patience_s = self.record, self.search, self.context.tuning.suspend_s
        progress = Progress(
            self.work.saved_iteration,
            is_current=search.is_current(now),
            is_program=self.spec.program is not None,
            is_finishing=self.phase == "finishing",
            is_storing=self._is_storing and not self.save_trouble,
            is_unsavable=bool(self.unsavable),
            has_saved=self._saved_while_stopping,
        )
        skips_search = record.stop_cause == "cancel" and (search.found_store_down or search.is_slow(now))
        verdict = self._stopping.judge(now, progress)
        if record.stop_cause == "preempt" and verdict in (Verdict.UNSAVABLE, Verdict.NOTHING_SAVED):
            record.spared_until = now + self.context.tuning.turn_s
        match verdict:
            case Verdict.SAVED:
                self._finish_stop(now, "suspended")
            case Verdict.UNSAVABLE:
                self._call_off_stop(now, f"the suspension is called off, since it cannot be saved: {self.unsavable}")
            case Verdict.NOTHING_SAVED:
                self._call_off_stop(now, f"the suspension is called off, since nothing was saved in {patience_s:g} s")
            case Verdict.TIME_IS_UP if skips_search or search.may_end_attempt(now, record.term, self.work.resume_point):
                self._finish_stop(now, "suspended without saving again")

    def _call_off_stop(self, now: float, why: str) -> None:
        if self.record.state == "suspended":
            self._move(Event.RESUME)
        else:
            self._move(Event.CONTINUE_STARTING if self.record.term_began_at is None else Event.CONTINUE)
        if self.broken is None:
            self.search.forget()
        self.log.event(now, "resume", why)
        self.context.request_pass()

    def _finish_stop(self, now: float, cause: str) -> None:
        record = self.record
        if self.has_tasks and (self.search.failed or self.search.is_under_way):
            record.unsearched = record.term
        if record.stop_cause == "cancel":
            self._end(now, Event.CANCEL)
            return
        self._next_attempt(now, Event.SUSPEND, cause)
        record.suspended_at = record.suspended_at or now
        self.log.event(now, "suspend", f"suspended at iteration {record.iteration}")
        if record.stop_cause == "preempt" and self.limit_reached(now):
            record.stop_cause = "limit"
        elif record.stop_cause == "preempt":  # in the same write, so that no leader has to remember to resume it
            record.preemptions, record.preempted_at = record.preemptions + 1, now
            self._move(Event.RESUME)
        self.log.save()

    # Transitions

    def _move(self, event: Event) -> None:
        """Makes every change of state. Raises `lifecycle.TransitionError` if the table does not allow it."""
        record = self.record
        was_stopping = record.state == "suspending"
        record.state = lifecycle.next_state(record.state, event)
        if was_stopping != (record.state == "suspending"):
            self._outbox.note("stopping", job=self.id, begins=not was_stopping)
        self.room_wait = self.place = None
        if self.is_stopped:
            record.backfill = None
            self.work.release_copy()
        if record.state == "queued":  # it is admitted as a new job is, and not by what its policy last wished for
            self.sizing.recommendation = self.sizing.resize_reason = None
        if record.state != "suspending":
            record.suspending_at = record.stop_by = None
            self._saved_while_stopping = False
            if record.state != "suspended":
                record.stop_cause = None
        self.save()

    def _next_attempt(self, now: float, event: Event, cause: str) -> None:
        """Takes all tasks away and raises the attempt number, which fences off any of them that still runs."""
        record = self.record
        if self.has_tasks and record.pinned and (self.sizing.wait or event is Event.SUSPEND):
            record.pin_waits = self._asks_to_grow
        self._release_tasks(now)
        self._move(event)
        record.term, record.term_began_at = record.term + 1, None
        self.work.begin_attempt()
        self._retry_at = 0.0
        self._sample_without_workers(now)
        facts = {"restore": record.restore, "state": record.state, "rollbacks": record.rollbacks, "cause": cause}
        self._outbox.note("term", job=self.id, term=record.term, restore_copy=record.restore_copy, **facts)

    def _requeue(self, now: float, cause: str) -> None:
        self._next_attempt(now, Event.SUSPEND, cause)
        self._move(Event.RESUME)

    def _end(self, now: float, event: Event, error: str | None = None) -> None:
        """Takes all tasks away and ends the job."""
        record = self.record
        if event is Event.COMPLETE:
            self._sample(now)
        else:
            self._sample_without_workers(now)
        self._release_tasks(now)
        self._move(event)
        record.error, record.ended_at, record.finished_at = error, now, record.finished_at or now
        state, iteration = record.state, record.iteration
        self.log.event(now, state, f"{state} after {iteration} iterations" + (f": {error}" if error else ""))
        self.log.save()
        self._outbox.note("ended", job=self.id, term=record.term, state=state, iteration=iteration, error=error)

    def _release_tasks(self, now: float) -> None:
        with self._outbox.containing(f"job {self.id}"):  # a faulty load must not keep the job from stopping
            self.record.late = self.lateness(now, foretell=False)
        self.former_slots = dict(self.tasks.member_slots or self.tasks.held)
        self.tasks.free_all(now)
        self.phase = self.save_trouble = self.unsavable = self.broken = self._trouble_since = self._crash = None
        self.stale_files = None
        self.loading, self._is_storing, self._was_refused = {}, False, False
        self._expect_report(None)
        self.search.forget()
        self.sizing.set_wait(None)
        self.sizing.settle(now, None)
        self.context.request_pass()
