"""One simulated deployment, a second at a time: the controller's loop round the real ledger and allocator."""

import copy
import time
from collections import Counter
from collections.abc import Callable, Mapping

from msgspec import Struct

from ebbtide.autoscale.policy import MachinesLoad, Policy, Recommendation, Situation
from ebbtide.control.settings import Tuning
from ebbtide.job.spec import Limits
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.cloud import VirtualCloud
from ebbtide.lab.simulate.job import VirtualJob
from ebbtide.lab.simulate.machines import Machines
from ebbtide.lab.workload.format import Workload
from ebbtide.lab.workload.report import JobOutcome
from ebbtide.scheduler.allocator import Allocator
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.plan import Demand, Grant, Plan, Stage, Turn, assign_tasks, demand_of
from ebbtide.scheduler.settings import PoolSettings

TICK_S = 1.0
SLOT_MEMORY_BYTES = 2 << 30

Trace = Callable[[float, str, str], None]  # when, about which job or machine, and what


class Run(Struct):
    """The controller's view of one job."""

    job: VirtualJob
    limits: Limits
    policy: Policy
    stage: Stage = Stage.NEW
    turn: Turn = Turn()
    members: dict[int, str] = {}
    target: dict[int, str] | None = None  # an assignment in flight
    coordinator: str | None = None
    old_coordinator: str | None = None
    next_task: int = 0
    need: float | None = None
    machines_load: MachinesLoad | None = None
    decided_after: int = 0  # iterations
    recommendation: Recommendation | None = None
    broken_until: float | None = None  # its attempt is broken, and the controller will know by then
    demand: Demand | None = None  # None when it must be stated afresh

    @property
    def outcome(self) -> JobOutcome:
        return self.job.outcome

    @property
    def held(self) -> dict[int, str]:
        return {} if self.stage is Stage.RECOVERING else self.members | (self.target or {})

    def machines(self) -> set[str]:
        """Those whose loss breaks its attempt."""
        if self.stage is not Stage.RUNNING or self.coordinator is None:
            return set()
        return {*self.members.values(), self.old_coordinator or self.coordinator}


class World:
    """The simulated controller, cloud and machines. `tick` advances all of them by one second."""

    def __init__(
        self, workload: Workload, settings: PoolSettings, policy: Policy, charges: Charges, trace: Trace | None
    ) -> None:
        """Each job gets a copy of `policy`."""
        self.now = 0.0
        self.cloud = VirtualCloud(workload.cloud, workload.seed, settings.choices)
        self.machines = Machines(workload.cloud.slots_per_machine, charges, workload.seed)
        self.outcomes = {job.name: JobOutcome(job.name, job.submit_s) for job in workload.jobs}
        self.runs: dict[str, Run] = {}
        self.pool: list[tuple[float, int]] = []  # when the number of billed machines changed, and to what
        self.passes_s: list[float] = []  # the processor time of each pass of the allocator
        self._down_until = 0.0  # the controller's
        self._silent_until: dict[str, float] = {}  # machines that are frozen, cut off or dead
        self.slot_seconds = dict.fromkeys(("computing", "booting", "idle"), 0.0)
        self.counts: Counter[str] = Counter()

        self._workload, self._settings, self._trace = workload, settings, trace
        self._policy, self._charges = policy, charges
        self._arrivals = sorted(workload.jobs, key=lambda job: job.submit_s)[::-1]
        self._records: dict[str, bytes] = {}
        self._leader_terms = 0
        self.ledger: Ledger | None = None
        self._allocator = Allocator()
        self._unheard: dict[str, float] = {}  # machines that are up or were, and since when they have not been heard

    @property
    def done(self) -> bool:
        return not self._arrivals and not self.runs

    def tick(self) -> None:
        now = self.now
        while self._arrivals and self._arrivals[-1].submit_s <= now:
            spec = self._arrivals.pop()
            job = VirtualJob(spec, self._workload.seed, self._policy.rebalances, self._charges, self.machines)
            self.runs[spec.name], self.outcomes[spec.name] = Run(job, spec.limits, self._new_policy()), job.outcome
        for machine in self.cloud.boot(now):
            self._unheard[machine.id] = now
            self.machines.number(machine.id)
        ledger = self._control() if now >= self._down_until else None
        self._account(ledger)
        self._run_jobs()
        self.now += TICK_S

    def skip_idle_time(self, until: float) -> None:
        """With no job and no machine, nothing happens before the next submission."""
        if self._arrivals and not self.runs and not self.cloud.running:
            self.now = max(self.now, min(until, self._arrivals[-1].submit_s) // TICK_S * TICK_S)

    def reports(self) -> dict[str, tuple[float, float]]:
        """The `core_s` and `idle_s` of each machine whose agent is heard."""
        totals = list(zip(self.machines.core_s.tolist(), self.machines.idle_s.tolist(), strict=True))
        heard = (name for name in self.cloud.running if name in self.machines.numbers and name not in self._unheard)
        return {name: totals[self.machines.numbers[name]] for name in heard}

    def stop_controller(self, for_s: float, kill: bool) -> bool:
        """Pauses the controller, or kills it so that a new one takes over. False if it is down already."""
        if self.now < self._down_until:
            return False
        self._down_until = self.now + for_s
        if kill:
            self.ledger = None
            for run in self.runs.values():
                run.policy = self._new_policy()
        return True

    def slow_machine(self, machine: str, factor: float) -> None:
        """A factor of 1 ends the slowdown."""
        self.machines.slowness[self.machines.numbers[machine]] = factor
        for run in self.runs.values():
            if machine in run.held.values():
                run.job.review_soon(self.now)

    def silence(self, machine: str, until: float) -> None:
        self._silent_until[machine] = until
        self._unheard.setdefault(machine, self.now)

    def fail_attempt(self, run: Run, noticed_in_s: float) -> None:
        if run.broken_until is None:
            run.job.crash()
            run.broken_until, run.demand = self.now + noticed_in_s, None

    def _new_policy(self) -> Policy:
        return copy.deepcopy(self._policy)

    def _run_jobs(self) -> None:
        jobs = [run.job for run in self.runs.values() if run.job.layout]
        needs = [job.need(self.now, TICK_S) for job in jobs]
        paces = self.machines.run(TICK_S, [job.layout for job in jobs if job.layout], needs)
        for job, pace in zip(jobs, paces, strict=True):
            job.advance(self.now, TICK_S, pace)
            if job.outcome.finished_s is not None:
                self.slot_seconds["computing"] += job.used_s
                self.slot_seconds["idle"] -= job.used_s
                del self.runs[job.outcome.name]
                self._log(job.outcome.name, "finished")

    def _control(self) -> Ledger:
        now = self.now
        if self.ledger is None:
            self._leader_terms += 1
            self.ledger, self._allocator = (
                Ledger(self._settings, now, f"s{self._leader_terms}", self._records),
                Allocator(),
            )
            serving = [m.id for m in self.ledger.machines.values() if m.state in (State.UP, State.DRAINING)]
            self._unheard.update(dict.fromkeys(serving, now))
        ledger = self.ledger
        self._detect_failures(ledger)
        for run in self.runs.values():
            self._hear(run, ledger)
        demands, began_s = [self._demand(run) for run in self.runs.values()], time.process_time()
        plan = self._allocator.plan(now, ledger, demands, self.reports())
        self.passes_s.append(time.process_time() - began_s)
        for grant in plan.grants:
            self._grant(grant)
        self._follow_backfill(plan)
        for job, need in plan.needs.items():
            self._set_need(self.runs[job], need)
        for job, load in plan.loads.items():
            self.runs[job].machines_load = load
        for job, run in self.runs.items():
            run.job.yields = job in plan.yielding
        ledger.carry_out(now, plan)
        actions = ledger.step(now)
        for key, value in actions.writes.items():
            if value is None:
                self._records.pop(key, None)
            else:
                self._records[key] = value
        for machine in actions.lost:
            for run in self.runs.values() if machine not in plan.release else ():
                if machine in run.machines() or machine in run.held.values():
                    self.fail_attempt(run, 0.0)
        for note in actions.notes if self._trace else ():
            self._log(note.machine or "pool", f"{note.kind}: {note.text}")
        self.cloud.answer(now, ledger, actions)
        return ledger

    def _detect_failures(self, ledger: Ledger) -> None:
        now, patience_s = self.now, Tuning().silence_s
        for name, since in list(self._unheard.items()):
            machine = self.cloud.running.get(name)
            if machine is not None and now >= self._silent_until.get(name, 0.0):
                ledger.heard(now, name, machine.token, self._settings.slots_per_machine)
                del self._unheard[name]
            elif now - since >= patience_s:
                ledger.lost(now, name, f"silent for {now - since:.0f} s")
                del self._unheard[name]
            else:
                ledger.quiet(name)

    def _hear(self, run: Run, ledger: Ledger) -> None:
        """Takes a job's report, and runs its policy if an iteration has ended since the last."""
        job = run.job
        if not job.layout:
            return
        if run.target is not None and not job.changing:
            run.members, run.target, run.old_coordinator, run.demand = run.target, None, None, None
        if job.totals.iterations != run.decided_after:
            situation = Situation(
                now=self.now,
                elapsed_s=job.elapsed_s(self.now),
                limits=run.limits,
                size=len(run.members),
                asked=run.recommendation.size if run.recommendation else run.limits.workers,
                boot_s=ledger.boot_s,
                slot_memory_bytes=SLOT_MEMORY_BYTES,
                need=run.need,
                machines_load=run.machines_load if run.need else None,
                ranks=job.job.ranks(),
                round_trip_s=self._charges.round_trip_s,
                admit_by_load=self._settings.admit_by_load,
            )
            run.recommendation = run.policy.decide(job.load(), situation)
            run.decided_after, run.demand = job.totals.iterations, None

    def _demand(self, run: Run) -> Demand:
        if run.broken_until is not None and self.now >= run.broken_until:
            run.stage, run.target, run.old_coordinator = Stage.RECOVERING, None, None
            run.broken_until = run.demand = None
        if run.demand is None:
            run.demand = demand_of(
                run.outcome.name,
                run.limits,
                run.stage,
                run.outcome.submitted_s,
                run.recommendation,
                _slots_of(run.target or run.members),
                _slots_of(run.held),
                run.coordinator,
                [run.old_coordinator] if run.old_coordinator else [],
                busy=run.target is not None or run.broken_until is not None,
                anchored=not self._policy.rebalances,
                need=run.need,
            )
        run.demand.turn = run.turn
        return run.demand

    def _follow_backfill(self, plan: Plan) -> None:
        """A workload has one owner and one priority, so its queue is in the order of submission."""
        is_behind = False
        for name, run in self.runs.items():
            has_passed = name in plan.backfilled or run.turn.is_backfilled
            if has_passed and run.stage is not Stage.NEW:
                run.turn = Turn(is_backfilled=is_behind)
            is_behind |= run.stage is Stage.NEW

    def _grant(self, grant: Grant) -> None:
        run = self.runs[grant.job]
        running = run.stage is Stage.RUNNING
        tasks, run.next_task = assign_tasks(run.members if running else {}, grant.workers, run.next_task)
        if new_coordinator := running and grant.coordinator != run.coordinator:
            run.old_coordinator = run.coordinator
            self.counts["coordinator_moves"] += 1
        if running and len(tasks) == len(run.members):
            self.counts["moves"] += tasks != run.members
        self.counts["workers_started"] += len(tasks.keys() - run.members.keys())
        if not running:
            run.members = tasks
        run.stage, run.target, run.coordinator, run.demand = Stage.RUNNING, tasks, grant.coordinator, None
        self._set_need(run, grant.need)
        run.job.assign(self.now, tasks, new_coordinator)
        self._log(grant.job, grant.reason)

    def _set_need(self, run: Run, need: float | None) -> None:
        run.need, run.demand = need, None
        run.job.share(need is not None)

    def _account(self, ledger: Ledger | None) -> None:
        """Divides the bill by what the cores are doing, and finds the machines that have leaked."""
        running, slots = self.cloud.running, self._settings.slots_per_machine
        working = [run for run in self.runs.values() if run.stage is Stage.RUNNING]
        if len(running) != (self.pool[-1][1] if self.pool else 0):
            self.pool.append((self.now, len(running)))
        booting = sum(machine.up_s is None for machine in running.values())
        self.slot_seconds["booting"] += booting * slots * TICK_S
        self.slot_seconds["idle"] += (len(running) - booting) * slots * TICK_S  # less what jobs turn out to have used
        self.counts["job_seconds"] += len(working)
        self.counts["job_machine_seconds"] += sum(len(run.demand.members) for run in working if run.demand)

        if ledger is not None:
            leaking = running.keys() - ledger.machines.keys() if ledger.launches else set()
        else:
            serving = [run.machines() for run in working if run.broken_until is None]
            leaking = set(running).difference(*serving)
        self.cloud.watch_leaks(self.now, leaking, abandoned=ledger is None)
        if ledger is None:
            for machine in leaking - running.keys():
                self._unheard.setdefault(machine, self.now)

    def _log(self, subject: str, text: str) -> None:
        if self._trace:
            self._trace(self.now, subject, text)


def _slots_of(tasks: Mapping[int, str]) -> dict[str, int]:
    return dict(Counter(tasks.values()))
