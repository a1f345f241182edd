"""One simulated deployment, a second at a time: the controller's loop round the real ledger and allocator."""

from collections import Counter
from collections.abc import Callable

from msgspec import Struct

from ebbtide.control.settings import Tuning
from ebbtide.policy.base import Wish
from ebbtide.pool.allocator import Allocator
from ebbtide.pool.glue import demand_of, reseat, slots_of
from ebbtide.pool.ledger import Ledger
from ebbtide.pool.machines import State
from ebbtide.pool.plan import Demand, Grant, Stage
from ebbtide.pool.settings import PoolSettings
from ebbtide.protocol.jobs import Limits
from ebbtide.simulate.cloud import VirtualCloud
from ebbtide.simulate.cores import Cores
from ebbtide.simulate.shards import Assign, Claim, Crash, Forget, News, Order, Shards, Tick
from ebbtide.workload.format import Workload
from ebbtide.workload.report import JobOutcome

TICK_S = 1.0

Trace = Callable[[float, str, str], None]  # when, about which job or machine, and what


class Run(Struct):
    """The controller's view of one job."""

    index: int
    limits: Limits
    outcome: JobOutcome
    stage: Stage = Stage.NEW
    members: dict[int, str] = {}
    target: dict[int, str] | None = None  # an assignment in flight
    coordinator: str | None = None
    old_coordinator: str | None = None
    granted_at: float = 0.0
    next_seat: int = 0
    term: int = 0
    claim: float | None = None
    changing: bool = False
    wish: Wish | None = None
    broken_until: float | None = None  # its term is broken, and the controller will know by then
    demand: Demand | None = None  # None when it must be stated afresh

    @property
    def held(self) -> dict[int, str]:
        return {} if self.stage is Stage.RECOVERING else self.members | (self.target or {})

    def machines(self) -> set[str]:
        """Those whose loss breaks its term."""
        if self.stage is not Stage.RUNNING or self.coordinator is None:
            return set()
        return {*self.members.values(), self.old_coordinator or self.coordinator}


class World:
    def __init__(
        self, workload: Workload, settings: PoolSettings, shards: Shards, anchored: bool, trace: Trace | None
    ) -> None:
        self.now = 0.0
        self.cloud = VirtualCloud(workload.cloud, workload.seed)
        self.cores = Cores(2 * workload.cloud.quota, workload.cloud.slots_per_machine, len(workload.jobs))
        self.outcomes = [JobOutcome(job.name, job.submit_s) for job in workload.jobs]
        self.runs: dict[str, Run] = {}
        self.orders: list[Order] = []
        self.down_until = 0.0  # the controller's
        self.silent_until: dict[str, float] = {}  # machines that are frozen, cut off or dead
        self.slot_seconds = dict.fromkeys(("computing", "booting", "idle"), 0.0)
        self.counts: Counter[str] = Counter()

        self._workload, self._settings, self._shards, self._trace = workload, settings, shards, trace
        self._arrivals = sorted(range(len(workload.jobs)), key=lambda i: (-workload.jobs[i].submit_s, -i))
        self._anchored = anchored
        self._records: dict[str, bytes] = {}
        self._spells = 0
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
        ledger = self._control() if now >= self.down_until else None
        self._account(ledger)
        # The news is a second old by the next pass, about as a heartbeat's is.
        answer = self._shards.receive()
        for news in answer.news:
            self._hear(news)
        self.cores.push(b"".join(answer.iterations.values()))
        ended = self.cores.run(now + TICK_S)
        self._shards.send(Tick(now + TICK_S, ledger.boot_s if ledger else None, self.orders, ended.tobytes()))
        self.orders = []
        self.now += TICK_S

    def skip_idle_time(self, until: float) -> None:
        """With no job and no machine, nothing happens before the next submission."""
        if self._arrivals and not self.runs and not self.cloud.running:
            self.now = max(self.now, min(until, self._workload.jobs[self._arrivals[-1]].submit_s) // TICK_S * TICK_S)
            self.cores.run(self.now)

    def kill_controller(self) -> None:
        self._ledger = None
        self.orders.append(Forget())

    def silence(self, machine: str, until: float) -> None:
        self.silent_until[machine] = until
        self._unheard.setdefault(machine, self.now)

    def break_term(self, run: Run, noticed_in_s: float) -> None:
        if run.broken_until is None:
            run.term += 1
            self.cores.restart(run.index, run.term)
            self.orders.append(Crash(run.index))
            run.broken_until, run.demand = self.now + noticed_in_s, None

    def _control(self) -> Ledger:
        now = self.now
        if self._ledger is None:
            self._spells += 1
            self._ledger, self._allocator = Ledger(self._settings, now, f"s{self._spells}", self._records), Allocator()
            serving = [m.id for m in self._ledger.machines.values() if m.state in (State.UP, State.DRAINING)]
            self._unheard.update(dict.fromkeys(serving, now))
        ledger = self._ledger
        self._listen(ledger)
        plan = self._allocator.plan(now, ledger, [self._demand(run) for run in self.runs.values()])
        for grant in plan.grants:
            self._grant(grant)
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
                    self.break_term(run, 0.0)
        for note in actions.notes if self._trace else ():
            self._say(note.machine or "pool", f"{note.kind}: {note.text}")
        self.cloud.answer(now, ledger, actions)
        return ledger

    def _listen(self, ledger: Ledger) -> None:
        now, patience_s = self.now, Tuning().silence_s
        for name, since in list(self._unheard.items()):
            machine = self.cloud.running.get(name)
            if machine is not None and now >= self.silent_until.get(name, 0.0):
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
                run.wish,
                slots_of(run.target or run.members),
                slots_of(run.held),
                run.coordinator,
                [run.old_coordinator] if run.old_coordinator else [],
                busy=run.changing or run.target is not None or run.broken_until is not None,
                anchored=self._anchored,
                claim=run.claim,
            )
        return run.demand

    def _grant(self, grant: Grant) -> None:
        run = self.runs[grant.job]
        running = run.stage is Stage.RUNNING
        seats, run.next_seat = reseat(run.members if running else {}, grant.workers, run.next_seat)
        if new_coordinator := running and grant.coordinator != run.coordinator:
            run.old_coordinator = run.coordinator
            self.counts["coordinator_moves"] += 1
        if running and len(seats) == len(run.members):
            self.counts["moves"] += seats != run.members
        self.counts["workers_started"] += len(seats.keys() - run.members.keys())
        if not running:
            run.members = seats
        run.stage, run.target, run.coordinator, run.demand = Stage.RUNNING, seats, grant.coordinator, None
        run.granted_at = self.now
        numbers = {machine: self._number(machine) for machine in grant.workers}
        self.orders.append(Assign(run.index, run.term, seats, numbers, new_coordinator))
        self._set_claim(run, grant.claim)
        self._say(grant.job, grant.reason)

    def _set_claim(self, run: Run, claim: float | None) -> None:
        self.counts["claims"] += claim != run.claim
        run.claim, run.demand = claim, None
        self.cores.set_claim(run.index, claim)
        self.orders.append(Claim(run.index, claim))

    def _number(self, machine: str) -> int:
        if not self._free_numbers:
            self._free_numbers = [self._numbers.pop(m) for m in list(self._numbers) if m not in self.cloud.running]
        if machine not in self._numbers:
            self._numbers[machine] = self._free_numbers.pop()
        return self._numbers[machine]

    def _hear(self, news: News) -> None:
        outcome = self.outcomes[news.job]
        run = self.runs[outcome.name]
        if ending := news.ending:
            outcome.started_s, outcome.finished_s = ending.started_s, ending.finished_s
            outcome.rollbacks, outcome.resizes = ending.rollbacks, ending.resizes
            self.slot_seconds["computing"] += ending.used_s
            self.slot_seconds["idle"] -= ending.used_s
            del self.runs[outcome.name]
            self._say(outcome.name, "finished")
            return
        run.wish, run.changing, run.demand = news.wish or run.wish, news.changing, None
        if run.target is not None and not news.changing and run.broken_until is None and run.granted_at < self.now:
            run.members, run.target, run.old_coordinator = run.target, None, None

    def _account(self, ledger: Ledger | None) -> None:
        """Where the bill goes, and which machines nobody cares for."""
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

    def _say(self, subject: str, text: str) -> None:
        if self._trace:
            self._trace(self.now, subject, text)
