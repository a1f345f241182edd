"""The real ledger and allocator against the simulated cloud's accounts, with jobs that only hold workers.

Every second it checks what must always hold, so each test proves those too.
"""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, ClassVar

import msgspec

from ebbtide.arithmetic.fingerprint import without
from ebbtide.autoscale.policy import Sharing
from ebbtide.job.spec import Limits
from ebbtide.lab.simulate.cloud import VirtualCloud
from ebbtide.lab.workload.format import Cloud
from ebbtide.scheduler.allocator import Allocator
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import LAUNCHES, MACHINES, Actions, Machine, State
from ebbtide.scheduler.occupancy import SQUEEZED
from ebbtide.scheduler.plan import Demand, Grant, Plan, Stage, Wait
from ebbtide.scheduler.settings import PoolSettings

SLOTS = 8
ROUNDING = 1e-3
UPPER = 0.9  # every sharing job's upper threshold


def sharing_for(cores: float, **more: Any) -> Sharing:
    """What a job asks for that uses just what it needs."""
    return Sharing(cores, UPPER * cores, UPPER * cores, **{"has_spare_ranks": True} | more)


@dataclass
class Job:
    name: str
    limits: Limits
    submitted_at: float
    wants: int
    extra: dict[str, Any]
    stage: Stage = Stage.NEW
    members: dict[str, int] = field(default_factory=dict)
    coordinator: str | None = None
    pending: Grant | None = None
    settles_at: float = 0.0
    handoff_s: float = 2.0
    started_at: float | None = None
    grants: list[Grant] = field(default_factory=list)
    arithmetic: str = ""
    sharing: Sharing | None = None  # what it asks for
    need: float | None = None  # as recorded, if it shares
    least_share: float = 0.0  # of a core's memory, that each worker really takes
    declines: int = 0  # this many of its next handoffs fail
    backs_off: bool = False  # while it is recovering, it asks for no machine
    states_memory: ClassVar[bool] = True  # a policy that is still measuring does not

    def share(self, cores: float, least_share: float = 1 / 16, **more: Any) -> None:
        self.sharing, self.least_share = sharing_for(cores, least_share=least_share, **more), least_share

    @property
    def width(self) -> int:
        return self.extra.get("width", 1)

    @property
    def cores(self) -> float:
        """The room that it asks for among its workers, once its handoff has ended."""
        size = sum(self.target.values())
        return min(self.sharing.cores, size) if self.sharing and self.need else size * self.width

    @property
    def target(self) -> dict[str, int]:
        return {} if self.stage is not Stage.RUNNING else self.pending.workers if self.pending else self.members

    @property
    def size(self) -> int:
        return sum(self.members.values()) if self.stage is Stage.RUNNING else 0

    @property
    def held(self) -> dict[str, int]:
        if self.stage is not Stage.RUNNING:
            return {}
        return dict(Counter(self.members) | Counter(self.pending.workers if self.pending else {}))

    @property
    def machines(self) -> set[str | None]:
        return {*self.held, self.coordinator} if self.stage is Stage.RUNNING else set()

    def demand(self) -> Demand:
        pinned = [self.pending.coordinator] if self.pending else []
        members = self.pending.workers if self.pending else self.members
        facts = (self.wants, members, self.held, self.coordinator, pinned, self.pending is not None)
        extra = {"arithmetic": self.arithmetic, "sharing": self.sharing, "need": self.need, **self.extra}
        if self.states_memory:
            extra["memory_share"] = max(self.least_share, 1 / 16)
        demand = Demand(self.name, self.limits, self.stage, self.submitted_at, *facts, **extra)
        return demand.backing_off() if self.backs_off else demand


class Pool:
    def __init__(
        self,
        quota: int = 100,
        capacity: list[tuple[float, int]] | None = None,
        boot_s: tuple[float, float] = (30, 90),
        seed: int = 1,
        slots: int = SLOTS,
        **settings: Any,
    ) -> None:
        self.now, self.slots = 0.0, slots
        self.settings = PoolSettings(slots, quota, boot_s[1], **settings)
        self.cloud = VirtualCloud(Cloud(slots, boot_s, capacity or [(0, quota)]), seed, self.settings.choices)
        self.inventory = self.cloud.inventory
        self.records: dict[str, bytes] = {}
        self.jobs: dict[str, Job] = {}
        self.plan = Plan()
        self.dead: set[str] = set()
        self.answer: Callable[[float, Ledger, Actions], None] = self.cloud.answer
        self.leader_terms = 0
        self.delivers: Callable[[], str] = lambda: ""  # the arithmetic of the next machine to come up
        self.arithmetic: dict[str, str] = {}
        self.slowness: dict[str, float] | None = None  # set it, and agents report their idle time
        self.times: dict[str, tuple[float, float]] = {}
        self.restart()

    def slots_of(self, machine: str) -> int:
        known = self.inventory.machines.get(machine)
        return (known and known.offer.slots) or self.slots

    def set_quota(self, quota: int) -> None:
        self.settings = msgspec.structs.replace(self.settings, quota=quota)
        self.ledger.configure(self.settings)

    def preempt(self, machine: str) -> None:
        token = self.ledger.machines[machine].token
        self.ledger.heard(
            self.now, machine, token, self.slots_of(machine), preempted=True, arithmetic=self.arithmetic[machine]
        )

    def restart(self) -> None:
        """A successor that knows only what was committed."""
        self.leader_terms += 1
        self.ledger, self.allocator = (
            Ledger(self.settings, self.now, f"s{self.leader_terms}", self.records),
            Allocator(),
        )

    def submit(self, name: str, workers: int, least: int = 1, most: int = 1000, **extra: Any) -> Job:
        self.jobs[name] = Job(name, Limits(workers, least, most), self.now, workers, extra)
        return self.jobs[name]

    def start(self, name: str, workers: int, least: int = 1, most: int = 1000, **extra: Any) -> Job:
        job = self.submit(name, workers, least, most, **extra)
        self.until(lambda: job.size == workers and not job.pending)
        return job

    def lend(self, name: str, workers: int, cores: float, fixed: int | None = None, **sharing: Any) -> Job:
        """Starts a job on whole cores, as every job starts, and then has it share."""
        job = self.start(name, fixed or math.ceil(cores))
        job.wants = workers
        job.share(cores, **sharing)
        self.until(lambda: job.size == workers and job.need is not None and not job.pending)
        return job

    def planned(self) -> Counter[str]:
        """The whole cores of each machine, and the room that sharing jobs ask of it."""
        cores: Counter[str] = Counter()
        for job in self.jobs.values():
            for machine, count in job.target.items():
                cores[machine] += count * job.cores / sum(job.target.values())
        return cores

    def kill(self, machine: str, noticed: bool = True) -> None:
        self.dead.add(machine)
        self.cloud.end(self.now, machine, "killed")
        self.ledger.quiet(machine)
        if noticed:
            self.ledger.lost(self.now, machine, "silent")
        for job in self.jobs.values():
            if machine in job.machines or (job.pending and job.pending.coordinator == machine):
                job.stage, job.pending = Stage.RECOVERING, None

    def wait_of(self, job: Job) -> Wait | None:
        return next((wait for wait in self.plan.waits if wait.job == job.name), None)

    @property
    def minutes(self) -> int:
        return sum(machine.minutes(self.now) for machine in self.inventory.machines.values())

    def until(self, done: Callable[[], bool], within_s: float = 300) -> float:
        began = self.now
        while not done():
            assert self.now - began < within_s, f"still waiting after {within_s} s: {self.plan.waits}"
            self.tick()
        return self.now - began

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds)):
            self.tick()

    def tick(self) -> None:
        now = self.now
        self.cloud.boot(now)
        for machine in self.cloud.running.values():
            if machine.up_s is not None:
                if machine.id not in self.arithmetic:
                    self.arithmetic[machine.id] = self.delivers()
                self.ledger.heard(
                    now, machine.id, machine.token, self.slots_of(machine.id), arithmetic=self.arithmetic[machine.id]
                )
        for job in self.jobs.values():
            if job.pending and now >= job.settles_at and job.declines:
                job.pending, job.declines = None, job.declines - 1
            elif job.pending and now >= job.settles_at:
                job.members, job.coordinator, job.pending = job.pending.workers, job.pending.coordinator, None
        demands = [job.demand() for job in self.jobs.values()]
        self.plan = self.allocator.plan(now, self.ledger, demands, self._measure())
        self._check_room(demands)
        for grant in self.plan.grants:
            self._apply(grant)
        for name, need in self.plan.needs.items():
            job = self.jobs[name]
            assert job.stage is Stage.RUNNING and need != job.need and (need is None or need > 0)
            job.need = need
        self.ledger.carry_out(now, self.plan)
        actions = self.ledger.step(now)
        for key, value in actions.writes.items():
            self.records.pop(key, None) if value is None else self.records.update({key: value})
        self._check(actions)
        self.answer(now, self.ledger, actions)
        self.now += 1

    def _apply(self, grant: Grant) -> None:
        job = self.jobs[grant.job]
        assert job.pending is None, "a busy job was given a grant"
        assert grant.reason
        is_same = (grant.workers, grant.coordinator) == (job.members, job.coordinator)
        assert not (is_same and job.stage is Stage.RUNNING), "a job was granted what it has"
        assert all(count > 0 for count in grant.workers.values())
        assert grant.size >= min(job.limits.min_workers, job.wants)
        assert grant.size <= max(job.wants, job.size)
        assert grant.size >= min(job.wants, job.size) or "preempted" in grant.reason, f"{job.name}'s size was cut"
        assert {self.arithmetic[machine] for machine in [*grant.workers, grant.coordinator]} == {grant.arithmetic}
        own, new = (without(each, job.extra.get("unused_libraries", ())) for each in (job.arithmetic, grant.arithmetic))
        assert own in ("", new), "a job was moved to another arithmetic"
        job.arithmetic = grant.arithmetic
        kept = job.held
        gains = [machine for machine, count in grant.workers.items() if count > kept.get(machine, 0)]
        for machine in gains + [grant.coordinator] * (grant.coordinator != job.coordinator):
            assert machine in self.ledger.reachable
            known, is_full = (
                self.ledger.machines[machine],
                self.ledger.obstacle(self.now) or not self.ledger.room(self.now),
            )
            assert known.state is State.UP or (job.stage is Stage.RECOVERING and is_full and not known.preempted)
        if job.stage is not Stage.RUNNING:
            job.stage, job.members, job.coordinator = Stage.RUNNING, grant.workers, grant.coordinator
            job.started_at = self.now if job.started_at is None else job.started_at
        job.pending, job.settles_at = grant, self.now + job.handoff_s
        job.grants.append(grant)
        job.need = grant.need

    def _measure(self) -> dict[str, tuple[float, float]]:
        busy: Counter[str] = Counter()
        for job in self.jobs.values() if self.slowness is not None else ():
            for machine, count in job.members.items():
                use = job.sharing.use / job.size * self.slowness.get(machine, 1) if job.sharing and job.need else 1
                busy[machine] += count * use
        for machine in self.ledger.reachable if self.slowness is not None else ():
            (core_s, idle_s), slots = self.times.get(machine, (0.0, 0.0)), self.slots_of(machine)
            self.times[machine] = core_s + slots, idle_s + max(slots - busy[machine], 0.0)
        return self.times

    def _check_room(self, demands: list[Demand]) -> None:
        """Promise 5: no job starts or grows on whole cores in the room that running jobs are given.

        A job is sure of its room up to its fixed size. One that moves in this pass counts only where it stays.
        """
        grants = {grant.job: grant for grant in self.plan.grants}
        taken: Counter[str] = Counter()
        gains = set()
        for demand in demands if self.slowness is None else ():
            grant, had = grants.get(demand.job), demand.members if demand.stage is Stage.RUNNING else {}
            size, may_gain = sum(had.values()), grant and grant.need is None and demand.need is None
            if may_gain and (demand.stage is Stage.NEW or 0 < size < grant.size):
                if not self.ledger.by_state[State.DRAINING] or demand.stage is Stage.NEW:  # or some are squeezed in
                    gains.update(m for m, count in grant.workers.items() if count > had.get(m, 0))
                taken.update({machine: count * demand.width for machine, count in grant.workers.items()})
                continue
            stays = grant.workers if grant else had
            for machine, count in had.items():
                room = min(demand.granted, demand.cores) if demand.sharing else demand.granted
                share = min(room / max(size, sum(stays.values())), demand.width)
                taken[machine] += min(count, stays.get(machine, 0)) * share
        most = 1 / SQUEEZED if self.settings.admit_by_load else 1  # a new job may then start with an advance
        for machine in gains:
            given = taken[machine]
            assert given <= most * self.slots_of(machine) + ROUNDING, f"{given} cores of {machine} are given"

    def _check(self, actions: Actions) -> None:
        used: Counter[str] = Counter()
        for job in self.jobs.values():
            for machine, count in job.held.items():
                used[machine] += count * (job.width if job.need is None else job.least_share)
        assert all(used[machine] <= self.slots_of(machine) + ROUNDING for machine in used), "a machine is overbooked"
        assert all(wait.reason for wait in self.plan.waits)
        occupied = set(used).union(*(job.machines for job in self.jobs.values()))
        occupied.update(job.pending.coordinator for job in self.jobs.values() if job.pending)
        assert not occupied.intersection(self.plan.release), "a machine was released from under a job"
        for launch in actions.launch:
            assert LAUNCHES + launch.token in self.records, "a launch was made before it was recorded"
        for machine in actions.terminate:
            assert msgspec.json.decode(self.records[MACHINES + machine], type=Machine).state is State.RELEASING
