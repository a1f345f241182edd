"""One simulated deployment, a second at a time: the controller's loop round the real ledger and allocator."""

from collections import Counter
from collections.abc import Callable, Mapping

from msgspec import Struct

from ebbtide.autoscale.policy import Recommendation
from ebbtide.control.settings import Tuning
from ebbtide.job.spec import Limits
from ebbtide.lab.simulate.cloud import VirtualCloud
from ebbtide.lab.simulate.cores import Cores
from ebbtide.lab.simulate.shards import Assign, Claim, Crash, JobUpdate, Order, ResetPolicies, Shards, Slow, Tick
from ebbtide.lab.workload.format import Workload
from ebbtide.lab.workload.report import JobOutcome
from ebbtide.scheduler.allocator import Allocator
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.plan import Demand, Grant, Plan, Stage, Turn, assign_tasks, demand_of
from ebbtide.scheduler.settings import PoolSettings

TICK_S = 1.0

Trace = Callable[[float, str, str], None]  # when, about which job or machine, and what


class Run(Struct):
    """The controller's view of one job."""

    index: int
    limits: Limits
    outcome: JobOutcome
    stage: Stage = Stage.NEW
    turn: Turn = Turn()
    members: dict[int, str] = {}
    target: dict[int, str] | None = None  # an assignment in flight
    coordinator: str | None = None
    old_coordinator: str | None = None
    granted_at: float = 0.0
    next_task: int = 0
    attempt: int = 0
    claim: float | None = None
    changing: bool = False
    recommendation: Recommendation | None = None
    broken_until: float | None = None  # its attempt is broken, and the controller will know by then
    demand: Demand | None = None  # None when it must be stated afresh

    @property
    def held(self) -> dict[int, str]:
        return {} if self.stage is Stage.RECOVERING else self.members | (self.target or {})

    def machines(self) -> set[str]:
        """Those whose loss breaks its attempt."""
        if self.stage is not Stage.RUNNING or self.coordinator is None:
            return set()
        return {*self.members.values(), self.old_coordinator or self.coordinator}


class World:
    """The simulated controller, cloud and cores. `tick` advances all of them by one second."""

    def __init__(
        self, workload: Workload, settings: PoolSettings, shards: Shards, anchored: bool, trace: Trace | None
    ) -> None:
        self.now = 0.0
        self.cloud = VirtualCloud(workload.cloud, workload.seed)
        self.cores = Cores(2 * workload.cloud.quota, workload.cloud.slots_per_machine, len(workload.jobs))
        self.outcomes = [JobOutcome(job.name, job.submit_s) for job in workload.jobs]
        self.runs: dict[str, Run] = {}
        self._orders: list[Order] = []
        self._down_until = 0.0  # the controller's
        self._silent_until: dict[str, float] = {}  # machines that are frozen, cut off or dead
        self.slot_seconds = dict.fromkeys(("computing", "booting", "idle"), 0.0)
        self.counts: Counter[str] = Counter()

        self._workload, self._settings, self._shards, self._trace = workload, settings, shards, trace
        self._arrivals = sorted(range(len(workload.jobs)), key=lambda i: (-workload.jobs[i].submit_s, -i))
        self._anchored = anchored
        self._records: dict[str, bytes] = {}
        self._leader_terms = 0
        self._numbers: dict[str, int] = {}  # by which `cores` knows the machines
        self._free_numbers = list(range(2 * workload.cloud.quota))
        self._ledger: Ledger | None = None
        self._allocator = Allocator()
        self._unheard: dict[str, float] = {}  # machines that are up or were, and since when they have not been heard

    @property
    def done(self) -> bool:
        return not self._arrivals and not self.runs

    def tick(self) -> None:
        now = self.now
        while self._arrivals and self._workload.jobs[self._arrivals[-1]].submit_s <= now:
            index = self._arrivals.pop()
            job = self._workload.jobs[index]
            self.runs[job.name] = Run(index, job.limits, self.outcomes[index])
        self._unheard.update((machine.id, now) for machine in self.cloud.boot(now))
        ledger = self._control() if now >= self._down_until else None
        self._account(ledger)
        # An update is a second old by the next pass, about as a heartbeat is.
        answer = self._shards.receive()
        for update in answer.updates:
            self._apply_update(update)
        self.cores.push(b"".join(answer.iterations.values()))
        ended = self.cores.run(now + TICK_S)
        self._shards.send(Tick(now + TICK_S, ledger.boot_s if ledger else None, self._orders, ended.tobytes()))
        self._orders = []
        self.now += TICK_S

    def skip_idle_time(self, until: float) -> None:
        """With no job and no machine, nothing happens before the next submission."""
        if self._arrivals and not self.runs and not self.cloud.running:
            self.now = max(self.now, min(until, self._workload.jobs[self._arrivals[-1]].submit_s) // TICK_S * TICK_S)
            self.cores.run(self.now)

    def stop_controller(self, for_s: float, kill: bool) -> bool:
        """Pauses the controller, or kills it so that a new one takes over. False if it is down already."""
        if self.now < self._down_until:
            return False
        self._down_until = self.now + for_s
        if kill:
            self._ledger = None
            self._orders.append(ResetPolicies())
        return True

    def slow_machine(self, machine: str, factor: float) -> None:
        """A factor of 1 ends the slowdown."""
        self._orders.append(Slow(machine, factor))

    def silence(self, machine: str, until: float) -> None:
        self._silent_until[machine] = until
        self._unheard.setdefault(machine, self.now)

    def fail_attempt(self, run: Run, noticed_in_s: float) -> None:
        if run.broken_until is None:
            run.attempt += 1
            self.cores.restart(run.index, run.attempt)
            self._orders.append(Crash(run.index))
            run.broken_until, run.demand = self.now + noticed_in_s, None

    def _control(self) -> Ledger:
        now = self.now
        if self._ledger is None:
            self._leader_terms += 1
            self._ledger, self._allocator = (
                Ledger(self._settings, now, f"s{self._leader_terms}", self._records),
                Allocator(),
            )
            serving = [m.id for m in self._ledger.machines.values() if m.state in (State.UP, State.DRAINING)]
            self._unheard.update(dict.fromkeys(serving, now))
        ledger = self._ledger
        self._detect_failures(ledger)
        plan = self._allocator.plan(now, ledger, [self._demand(run) for run in self.runs.values()])
        for grant in plan.grants:
            self._grant(grant)
        self._follow_backfill(plan)
        for job, claim in plan.claims.items():
            self._set_claim(self.runs[job], claim)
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

    def _demand(self, run: Run) -> Demand:
        if run.broken_until is not None and self.now >= run.broken_until:
            run.stage, run.target, run.old_coordinator, run.changing = Stage.RECOVERING, None, None, False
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
                busy=run.changing or run.target is not None or run.broken_until is not None,
                anchored=self._anchored,
                claim=run.claim,
            )
            if run.target is not None:
                run.demand.fallback = _slots_of(run.members)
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
        run.granted_at = self.now
        numbers = {machine: self._number(machine) for machine in grant.workers}
        self._orders.append(Assign(run.index, run.attempt, tasks, numbers, new_coordinator))
        self._set_claim(run, grant.claim)
        self._log(grant.job, grant.reason)

    def _set_claim(self, run: Run, claim: float | None) -> None:
        self.counts["claims"] += claim != run.claim
        run.claim, run.demand = claim, None
        self.cores.set_claim(run.index, claim)
        self._orders.append(Claim(run.index, claim))

    def _number(self, machine: str) -> int:
        if not self._free_numbers:
            self._free_numbers = [self._numbers.pop(m) for m in list(self._numbers) if m not in self.cloud.running]
        if machine not in self._numbers:
            self._numbers[machine] = self._free_numbers.pop()
        return self._numbers[machine]

    def _apply_update(self, update: JobUpdate) -> None:
        outcome = self.outcomes[update.job]
        run = self.runs[outcome.name]
        if ending := update.ending:
            outcome.started_s, outcome.finished_s = ending.started_s, ending.finished_s
            outcome.rollbacks, outcome.resizes = ending.rollbacks, ending.resizes
            self.slot_seconds["computing"] += ending.used_s
            self.slot_seconds["idle"] -= ending.used_s
            del self.runs[outcome.name]
            self._log(outcome.name, "finished")
            return
        run.recommendation, run.changing, run.demand = (
            update.recommendation or run.recommendation,
            update.changing,
            None,
        )
        if run.target is not None and not update.changing and run.broken_until is None and run.granted_at < self.now:
            run.members, run.target, run.old_coordinator = run.target, None, None

    def _account(self, ledger: Ledger | None) -> None:
        """Divides the bill by what the cores are doing, and finds the machines that have leaked."""
        running, slots = self.cloud.running, self._settings.slots_per_machine
        working = [run for run in self.runs.values() if run.stage is Stage.RUNNING]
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
