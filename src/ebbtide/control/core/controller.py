"""One spell of leadership, as a state machine. `now` is Unix time in real seconds, and never goes back.

A driver builds it from all the records, and then:

1. passes in events as they come: `machine_report`, `job_report`, `link_closed`, the cloud's replies (to `machines`),
   `chore_done`, `store_space` and the operator's `commands.Commands`;
2. calls `tick` every `tick_s`, even while a commit is under way;
3. whenever `pending` is true and no commit is under way, calls `step`, commits the batch's `steps`, and only then
   carries out the rest of it. Events that come meanwhile share the next commit;
4. drops it, with any batch not yet committed, on being deposed.

A driver that queues events sets `hearing.unread_since` before each tick and step. One whose ticks can be held up by a
step calls `hearing.awake` meanwhile.

So the state in memory runs ahead of the records, and nothing may leave except through a batch. Whoever reads the
state must wait for the next batch's commit before telling anyone, unless `is_recorded` says otherwise.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from ebbtide.control.archive.formats import ErasingRecord
from ebbtide.control.core import chores, reports, stopping, summaries
from ebbtide.control.core import records as stored
from ebbtide.control.core.accounts import Accounts
from ebbtide.control.core.agents import Agents, Remnants
from ebbtide.control.core.archiver import Archiver
from ebbtide.control.core.beats import Beats
from ebbtide.control.core.diary import Diary
from ebbtide.control.core.hearing import TICK_S, Hearing
from ebbtide.control.core.job import Job, Surroundings
from ebbtide.control.core.keys import Keys
from ebbtide.control.core.machines import Machines
from ebbtide.control.core.outbox import PULSE, Adopt, Batch, Chore, Discard, Outbox
from ebbtide.control.core.planning import Planner
from ebbtide.control.core.records import CLUSTER
from ebbtide.control.core.retention import Retention
from ebbtide.control.core.rollcall import RollCalls
from ebbtide.control.core.save_budget import SaveBudget
from ebbtide.control.core.storage import Storage
from ebbtide.control.core.thinned import Thinned
from ebbtide.control.core.uploads import Uploads
from ebbtide.control.settings import PoolSettings, Tuning
from ebbtide.net.identity import Identity
from ebbtide.net.sockets import join_address
from ebbtide.pool.machines import Actions, State
from ebbtide.protocol.api import FleetSample, JobSummary
from ebbtide.protocol.control import Broken, JobReport, MachineReport, Ticket
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.store.blobs import BlobsSpec, Space
from ebbtide.work import Work, finish

_FASTEST_TICK_S = 0.05


@dataclass(frozen=True)
class Setup:
    identify: Callable[[str], Identity]
    blobs: BlobsSpec
    pool: PoolSettings = field(default_factory=PoolSettings)
    tuning: Tuning = field(default_factory=Tuning)
    speed: float = 1.0


class Controller:
    def __init__(self, setup: Setup, leader: int, stem: str, records: Mapping[str, bytes], now: float) -> None:
        """`stem` begins this spell's launch tokens, and must never have been used in this deployment."""
        self.setup = setup
        self.tick_s = min(TICK_S, max(_FASTEST_TICK_S, 1 / setup.speed))
        loaded, tuning, speed = stored.Loaded(records), setup.tuning, setup.speed
        cluster = loaded.one(CLUSTER, stored.ClusterRecord)
        self.outbox = outbox = Outbox(leader)
        self.beats = Beats(tuning)
        self.hearing = Hearing(tuning, self.beats, now)
        self.agents = Agents(outbox, loaded.folder("agents", stored.AgentRecord), self.beats)
        self.machines = Machines(now, setup.pool, speed, stem, records, cluster, outbox, self.hearing, self.agents)
        self.ledger = ledger = self.machines.ledger
        self.keys = Keys(outbox, tuning, loaded.folder("keys", stored.KeyRecord))
        self.uploads = Uploads(outbox, loaded.folder("uploads", stored.UploadRecord))
        self.accounts = Accounts(
            outbox,
            tuning,
            speed,
            setup.pool.slots_per_machine,
            lambda at: ledger.billed_minutes(at * speed),
            cluster,
            loaded.folder("bill", stored.BillRecord),
        )
        self.jobs: dict[str, Job] = {}  # all but those that are archived
        self.active: dict[str, Job] = {}
        self.planner = Planner(self.active, self.machines, outbox, self.hearing, speed, self.tick_s)
        self.fleet_series: Thinned[FleetSample] = Thinned()
        self._around = Surroundings(
            outbox,
            self.agents,
            self.hearing,
            self.beats,
            SaveBudget(outbox, cluster),
            tuning,
            speed,
            lambda: ledger.boot_s,
            self.accounts.minutes,
        )
        self._calls = RollCalls(outbox, self.hearing, tuning.roll_call_s)
        self.storage = Storage(outbox, self.active)
        self.archiver = Archiver(outbox, loaded, stem, self.jobs, self.storage, self._describe, self._load)
        self._remnants = Remnants(self.agents, ledger.by_state[State.RELEASING])
        erasing = loaded.folder("erasing", ErasingRecord)
        self.retention = Retention(outbox, tuning, self.archiver, self.accounts, self._remnants, self.uploads, erasing)
        self._chore_ended = self._logs_saved = False
        self._tickets: dict[str, Ticket] = {}
        self._ticked_at = now
        self._ticked = True
        self._take_over(now, loaded)

    @property
    def pending(self) -> bool:
        news = self._ticked or self.planner.stirred or self._calls.pending or self.machines.stirred
        return news or self._chore_ended or self.outbox.pending

    def is_recorded(self, now: float, job: str) -> bool:
        """Whether this job's state may be shown without waiting for a commit. A late tick may hide a pause."""
        return self.hearing.is_fresh(now) and self.outbox.is_recorded(job) and self.outbox.is_recorded(PULSE)

    def is_being_recorded(self, now: float, job: str) -> bool:
        """Whether a job that is not `is_recorded` may be shown as soon as the batch under way is committed."""
        return self.hearing.is_fresh(now) and self.outbox.is_sealed(job) and self.outbox.is_sealed(PULSE)

    def machine_report(self, now: float, name: str, report: MachineReport) -> bool:
        """`name` is what the link proved. False unless the sender is this machine's agent, and is to be answered."""
        with self.outbox.containing(f"machine {report.machine}"):
            return self._hear_machine(now, name, report)
        return False

    def job_report(self, now: float, name: str, report: JobReport) -> bool:
        """False if the sender is no coordinator of the job's current term."""
        job = self.active.get(report.job)
        if job is None or name != f"job-{report.job}":
            return False
        accepted = True
        with self.outbox.containing(f"job {job.id}"):
            accepted = reports.hear(job, now, report)
        self.review(now, job)
        return accepted

    def link_closed(self, machine: str) -> None:
        """Often the first sign of a machine's death, but no proof."""
        self.hearing.hung_up(machine)
        self._doubt(machine)

    def chore_done(self, now: float, chore: Chore, outcome: chores.Outcome = None) -> None:
        error = outcome.error if isinstance(outcome, chores.Failed) else None
        self._chore_ended = True
        match chore:
            case Adopt() if job := self.active.get(chore.job):
                job.adopt(now, chore, outcome if isinstance(outcome, CheckpointRef) else None, error)
                self.review(now, job)
            case Discard():
                self.uploads.done(now, chore, error)
            case chores.Measure():
                self.storage.done(now, outcome)
            case chores.ListUnneeded() | chores.DeleteKeys():
                self.archiver.sweeps.done(now, chore, outcome)
                self.retention.erasures.done(now, chore, outcome)
            case chores.UpdateArchive() | chores.RebuildArchive() | chores.CollectPages():
                self.archiver.done(now, chore, outcome)
            case chores.FindExpired():
                self.retention.found(now, chore, outcome)

    def store_space(self, now: float, space: Space) -> None:
        """Call it every few seconds with what the checkpoint store says of itself. It sets how often jobs save."""
        around, before_s = self._around, self._around.save_every_s
        spare_bytes = space.free_bytes - self.storage.reserve_bytes(space.total_bytes)
        around.save_budget.update(now, self.storage.round_bytes(), spare_bytes, space.keeps_deleted_s)
        if around.save_every_s != before_s:
            self.outbox.note("save_interval", every_s=around.save_every_s, free_bytes=space.free_bytes)
            self.outbox.stale_jobs.update(dict.fromkeys(self.active))

    def save_logs(self) -> None:
        """Call it before stopping. Later lines are left to the next leader, to which the agents send them again."""
        self._logs_saved = True
        for job in self.jobs.values():
            job.diary.save_with_whole_log()

    def add_job(self, id: str, submitted: stored.SpecRecord) -> Job:
        record, diary = stored.JobRecord.new(submitted), Diary(id, self.outbox)
        job = self.jobs[id] = self.active[id] = Job(id, submitted, record, stored.SeatsRecord(), diary, self._around)
        self.outbox.write(id, f"specs/{id}", submitted)
        job.save()
        self.planner.stirred = True
        return job

    def review(self, now: float, job: Job) -> None:
        """Follows up on whatever has just happened to a job."""
        self.planner.stirred |= job.stirred
        job.stirred = False
        self.keys.review(now, job)
        if job.broken is not None and not job.adoption.is_searching:
            self._calls.open(job.id, job.seating.machines(), lingers=job.awaits_cause)
        elif not job.seating.seats:
            self._calls.cancel(job.id)
        if job.ended and job.id in self.active:
            del self.active[job.id]
            self._tickets.pop(job.id, None)
            self.archiver.keep(job, now)
            self.storage.measure_next(job)
        elif not job.ended and job.id not in self.active:
            self.active[job.id] = job
            self.archiver.release(job.id)

    def tick(self, now: float) -> None:
        self._ticked_at, self._ticked = now, True
        tuning, silence = self.setup.tuning, self.hearing.check(now)
        if silence.paused:
            # Nothing leaves, and nothing is read, until this write shows that nobody took over meanwhile.
            self.outbox.write(PULSE, PULSE, stored.Record())
            self.outbox.note("paused")
        for machine in silence.quiet:
            self._doubt(machine)
        for machine in silence.machines:
            self.ledger.lost(now * self.setup.speed, machine, f"it was silent for {tuning.silence_s:g} s or more")
            self._lose_machine(now, machine)
        for job in [self.active[id] for id in silence.jobs]:
            job.break_term(Broken("no coordinator in charge was heard from in time"))
            self.review(now, job)
        for job in [job for job in self.active.values() if job.seating.seats]:
            if job.adoption.tick(now) | stopping.tick(job, now):
                self.review(now, job)
        self._set_beats()
        self._remnants.tick()
        self.uploads.tick(now)
        self.keys.expire(now)
        self.machines.tick(now, self.agents.all_idle)
        self.agents.keep_idle(self.machines.hears_cloud(now))
        self.agents.forget_released(but=self.ledger.by_state[State.RELEASING])
        if self.fleet_series.due(now, self.setup.speed):
            self.fleet_series.add(self.fleet_sample(now))
        self.accounts.tick(now)

    def step(self, now: float) -> Batch:
        return finish(self.stepping(now))

    def stepping(self, now: float) -> Work[Batch]:
        """`step`, in slices. Between them the state may be read, but no event or tick may be passed in."""
        if now - self._ticked_at > 2 * self.tick_s:
            self.tick(now)
        yield from self._close_roll_calls(now)
        self.machines.close_if_idle(now, self.agents.all_idle)
        if self.planner.is_due(now):
            with self.outbox.containing("the allocator"):
                yield from self.planner.plan(now)
        actions = Actions()
        if self._ticked or self.machines.stirred:
            with self.outbox.containing("the ledger"):
                actions = self.ledger.step(now * self.setup.speed)
        for machine in actions.lost:
            self._lose_machine(now, machine)
        for machine in actions.power_off:
            self.agents.release(machine)
        for note in actions.notes:
            self.outbox.note("pool", machine=note.machine, kind=note.kind, text=note.text)
        with self.outbox.containing("the archive"):
            self.archiver.advance(now, self.retention.erasing)
            self.retention.advance(now)
            self.storage.advance(now)
        self._ticked = self.machines.stirred = self._chore_ended = False
        yield from self._compose()
        batch = self.outbox.take(actions.writes, actions.joined)
        batch.launch, batch.terminate, batch.list_now = actions.launch, actions.terminate, actions.list_now
        return batch

    def fleet_sample(self, now: float) -> FleetSample:
        ledger, by_state, archived = self.ledger, self.ledger.by_state, self.archiver.totals
        return FleetSample(
            at=now,
            machines=len(ledger.machines) - len(by_state[State.GONE]),
            booting=len(by_state[State.BOOTING]),
            spare=sum(not self.agents.is_busy(machine) for machine in by_state[State.UP]),
            slots_used=round(sum(job.seating.slots for job in self.active.values())),
            machine_minutes=self.accounts.billed(now),
            fixed_machine_minutes=self.accounts.all_fixed_minutes(self.jobs.values()) + archived.fixed_minutes,
        )

    def _describe(self, now: float, job: Job) -> tuple[JobSummary, float]:
        return summaries.summary(self.accounts, self.storage, now, job), self.accounts.fixed_minutes(job)

    def _load(self, id: str, submitted: stored.SpecRecord, loaded: stored.Loaded) -> Job:
        record, seats = loaded.one(f"jobs/{id}", stored.JobRecord), loaded.one(f"seats/{id}", stored.SeatsRecord)
        return Job(id, submitted, record, seats, Diary(id, self.outbox, loaded), self._around)

    def _take_over(self, now: float, loaded: stored.Loaded) -> None:
        specs = loaded.folder("specs", stored.SpecRecord)
        for id, submitted in sorted(specs.items(), key=lambda item: item[1].submitted_at):
            self.jobs[id] = self._load(id, submitted, loaded)
        for job in sorted((job for job in self.jobs.values() if job.ended), key=lambda job: job.record.ended_at or 0):
            self.archiver.keep(job, now)  # its last lines may still be with its agents
        self.active.update((id, job) for id, job in self.jobs.items() if not job.ended)

        by_state = self.ledger.by_state
        cared_for = [machine for machine in self.ledger.machines if machine not in by_state[State.GONE]]
        states = {id: machine.state for id, machine in self.ledger.machines.items()}
        self.outbox.note("leading", leader=self.outbox.leader, machines=cared_for, states=states, jobs=list(self.jobs))
        for job in self.jobs.values():
            record, tuning = job.record, self.setup.tuning
            assignment = job.seating.record.assignment
            self.outbox.note(
                "inherited",
                job=job.id,
                state=record.state,
                term=record.term,
                saved=record.saved,
                checkpoints=list(record.checkpoints),
                restore=record.restore,
                origin=job.submitted.origin,
                assignment=assignment and assignment.number,
                seats={number: seat.machine for number, seat in job.seating.seats.items()},
                lost=[number for number, seat in job.seating.seats.items() if seat.lost is not None],
            )
            if job.seating.seats:
                self.outbox.stale_jobs[job.id] = None
                starting = record.term_began_at is None
                self.hearing.expect_job(job.id, now + (tuning.start_s if starting else tuning.coordinator_s))
                job.check_coordinator()
        seated = [machine for job in self.active.values() for machine in job.seating.machines()]
        # A commit that was cut short may have recorded seats on a machine, and not that it had come up.
        self.ledger.were_up(now * self.setup.speed, seated)
        for machine in dict.fromkeys([*self.machines.serving(), *self.agents.known, *seated]):
            known = self.ledger.machines.get(machine)
            if known is None or known.state in (State.RELEASING, State.GONE):
                self._lose_machine(now, machine)
            else:
                self.hearing.expect(now, machine)
        for job in list(self.active.values()):
            self.review(now, job)
        self._set_beats()
        self.accounts.tick(now)

    def _set_beats(self) -> None:
        beats, before = self.beats, (self.beats.machines, self.beats.jobs)
        beats.follow(len(self.agents.known) + len(self.active))
        if beats.machines != before[0]:
            self.agents.restate()
        if beats.jobs != before[1]:
            self.outbox.stale_jobs.update(dict.fromkeys(self.active))

    def _hear_machine(self, now: float, name: str, report: MachineReport) -> bool:
        machine, token = report.machine, name.removeprefix("launch-")
        if token == name or self.agents.is_stale(report):
            return False
        if machine in self.agents.released:
            return self.ledger.is_releasing(machine, token)
        returning = machine not in self.ledger.reachable
        if not self.ledger.heard(
            now * self.setup.speed, machine, token, report.slots, report.preempted, report.arithmetic
        ):
            return False
        self.planner.stirred |= returning
        self.hearing.heard(now, machine)
        self._calls.strike(machine)
        if self.agents.meet(report):
            self._lose_seats(now, machine, "its agent was restarted")
        ran_seats = self.agents.runs_seats(machine)
        for status in self.agents.absorb(report):
            job = self.active.get(status.job)
            seat = job.seating.seats.get(status.seat) if job else None
            if job and seat and seat.machine == machine:
                self.outbox.stale_jobs[job.id] = None
                if status.port:
                    job.seating.addresses[status.seat] = join_address(report.host, status.port)
                if status.ended is not None:
                    job.lose_seat(status.seat, status.ended, status.blame)
                    self.review(now, job)
        self.planner.stirred |= ran_seats and not report.seats
        for chunk in () if self._logs_saved else report.logs:
            if job := self.jobs.get(chunk.job):
                job.diary.printed(now, machine, report.incarnation, chunk)
        return True

    def _doubt(self, machine: str) -> None:
        self.hearing.doubt(machine)
        self.ledger.quiet(machine)
        self._calls.strike(machine)

    def _lose_machine(self, now: float, machine: str) -> None:
        known = self.ledger.machines.get(machine)
        self.hearing.forget(machine)
        self._calls.strike(machine)
        self._lose_seats(now, machine, f"its machine is gone: {known.reason}" if known else "its machine is gone")
        self._remnants.losing(machine)
        self.agents.forget(machine)

    def _lose_seats(self, now: float, machine: str, why: str) -> None:
        for order in self.agents.ordered(machine):
            with self.outbox.containing(f"job {order.job}"):
                job = self.active[order.job]
                job.lose_seat(order.seat, why)
                self.review(now, job)

    def _close_roll_calls(self, now: float) -> Work[None]:
        ids, absent = self._calls.close(now)
        for machine in absent:
            self._doubt(machine)
        for id in ids:
            with self.outbox.containing(f"job {id}"):
                job = self.active[id]
                job.roll_back(now)
                self.review(now, job)
                self.planner.urgent = True
            yield

    def _compose(self) -> Work[None]:
        outbox = self.outbox
        machines, outbox.stale_machines = outbox.stale_machines, {}
        jobs, outbox.stale_jobs = outbox.stale_jobs, {}
        for machine in machines:
            with outbox.containing(f"machine {machine}"):
                if orders := self.agents.orders(machine, self._ticket):
                    outbox.batch.messages[machine] = orders
            yield
        for job in filter(None, map(self.active.get, jobs)):
            with outbox.containing(f"job {job.id}"):
                if coordinators := job.seating.live_coordinators():
                    outbox.batch.messages.update(dict.fromkeys([(job.id, n) for n in coordinators], job.directive()))
            yield

    def _ticket(self, id: str) -> Ticket:
        if id not in self._tickets:
            setup, job = self.setup, self.jobs[id]
            identity, checksum = setup.identify(f"job-{id}"), job.submitted.code_checksum
            code_key = stored.code_key(id, job.submitted.upload or checksum)
            self._tickets[id] = Ticket(job.spec, identity, setup.blobs, code_key, checksum, setup.speed)
        return self._tickets[id]
