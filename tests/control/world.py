"""Drives the controller's core in virtual time, and checks on every batch that nothing leaves before it is recorded."""

import math
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from itertools import count

import msgspec

from ebbtide.autoscale.policy import LEAST_SHARE
from ebbtide.base.job_ids import plain_id
from ebbtide.cloud.provider import CloudError, choice_of
from ebbtide.cloud.spec import Offer, SimulatedSpec
from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import records, views
from ebbtide.control.core.commands import Commands
from ebbtide.control.core.controller import Controller, Setup
from ebbtide.control.core.outbox import Batch, Peer, StoreRequest
from ebbtide.control.settings import PoolSettings, Tuning
from ebbtide.control.store_io import perform
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import api
from ebbtide.protocol.control import HEARTBEAT_S, Blame, Directive, Orders, TaskOrder
from ebbtide.scheduler.ledger_records import MACHINES
from ebbtide.store.blobs import DirectorySpec
from ebbtide.store.records import split
from ebbtide.transport.identity import Identity
from tests.control.archived import restoring
from tests.control.standins import StandInAgent, StandInCloud, StandInCoordinator
from tests.sim.tasks import MemoryBlobs

STEP_S = 0.05
BOOT_S = 3.0
SLOTS = 4
BEGINNING = 1_800_003_000.0


class World:
    def __init__(
        self, max_machines: int = 20, own_hosts: bool = False, offers: Sequence[Offer] = (), **tuning: float
    ) -> None:
        pool = PoolSettings(SLOTS, max_machines, boot_s=BOOT_S + 1, own_hosts=own_hosts)
        patience = msgspec.convert(tuning, Tuning)
        self.setup = Setup(
            lambda name: Identity(name, "", "", "", ""),
            DirectorySpec("/nowhere"),
            pool,
            patience,
            cloud=SimulatedSpec("", "", sold=list(offers)),
        )
        self.now = BEGINNING
        self.store: dict[str, bytes] = {}
        self.cloud = StandInCloud()
        self.agents: dict[str, StandInAgent] = {}
        self.coordinators: dict[tuple[str, int], StandInCoordinator] = {}
        self.notes: list[tuple[str, dict[str, object]]] = []
        self.blobs = MemoryBlobs()
        self.store_requests: list[StoreRequest] = []
        self.hold: type[StoreRequest] | tuple[()] = ()  # store_requests of this kind wait in `held`
        self.held: list[StoreRequest] = []
        self.silent: set[str] = set()  # machines that neither hear nor are heard
        self.paused = self.store_down = self.cloud_hangs = self.terminate_fails = False
        self.crash_when: Callable[[Batch], int | None] | None = None  # how many of a batch's steps land first
        self.unread_since = math.inf  # what the core is told of its backlog of reports
        self.errors: list[str] | None = None  # set to a list to collect the errors that the core contains
        self.leader = 0
        self.running = False
        self._booted: set[str] = set()
        self._reported_at: dict[Peer, float] = {}
        self._started: set[tuple[str, int]] = set()
        self._saved: dict[str, int] = {}
        self._keys = count()
        self.take_over()

    def take_over(self) -> None:
        """A new leader, built from the records alone."""
        self.leader += 1
        self.core = Controller(self.setup, self.leader, f"s{self.leader}", dict(self.store), self.now)
        self.commands = Commands(self.core)
        self.running, self._ticked_at = True, self.now
        self._frames: dict[Peer, Orders | Directive] = {}
        self._uncommitted: Batch | None = None

    def slots_of(self, machine: str) -> int:
        offers, instance = self.setup.cloud.offers, self.cloud.live.get(machine)
        return (instance and offers[choice_of(instance.token) % len(offers)].slots) or SLOTS

    def key(self) -> str:
        return f"key-{next(self._keys)}"

    def submit(
        self, workers: int = 4, least: int = 1, most: int = 16, policy: str = "fixed", name: str = "job", key: str = ""
    ) -> str:
        spec = JobSpec(name, "job.py:Job", {}, 64, Limits(workers, least, most), policy)
        return self.commands.submissions.submit(self.now, key or self.key(), spec, "sum").id

    def submit_uploaded(self, key: str, workers: int = 4) -> str:
        """As the API does it, which gives the job an incarnation."""
        upload = self.core.uploads.begin(self.now, api.job_id(key))
        spec = JobSpec("job", "job.py:Job", {}, 64, Limits(workers, 1, 16), "fixed")
        return self.commands.submissions.submit(self.now, key, spec, "sum", upload).id

    def start(self, workers: int = 4, least: int = 1, **more: object) -> str:
        job = self.submit(workers, least, **more)  # type: ignore[arg-type]
        self.until(lambda: self.status(job).state == "running")
        return job

    def scale(self, job: str, workers: int, key: str | None = None) -> api.ScaleStatus:
        return self.commands.scale(self.now, key or self.key(), job, workers)

    def status(self, job: str) -> api.JobStatus:
        with self.restoring(job):
            return views.status(self.core, self.now, self.commands.find(job))

    def restoring(self, job: str) -> AbstractContextManager[None]:
        """Commands within it find the job even if it is archived."""
        return restoring(self.core, self.blobs, self.now, job)

    def report(self, period_s: int | None = None) -> api.Cost:
        archived = Catalogue(self.blobs).spending(self.core.archiver.view(), 0)
        return self.core.accounts.statement(self.now, self.core.jobs.values()).cost(0, math.inf, period_s, archived)

    def cost(self) -> dict[str, float]:
        return {line.name: line.machine_minutes for line in self.report().lines}

    def release_store_requests(self) -> None:
        held, self.hold, self.held = self.held, (), []
        for request in held:
            self.core.store_request_done(self.now, request, perform(self.blobs, request))

    def tasks(self, job: str, role: str = "worker") -> list[api.TaskView]:
        return [task for task in views.tasks(self.core, self.core.jobs[job]) if task.role == role]

    def coordinator(self, job: str) -> StandInCoordinator:
        return self.coordinators[self.core.jobs[job].full_id, self.core.jobs[job].tasks.record.in_charge]

    def noted(self, event: str) -> list[dict[str, object]]:
        return [facts for name, facts in self.notes if name == event]

    def kill_task(self, job: str, task: api.TaskView, blame: Blame = "kill") -> None:
        if agent := self.agents.get(task.machine):
            agent.ended[self.core.jobs[job].full_id, task.seat], agent.changed = ("killed by signal 9", blame), True

    def kill_machine(self, machine: str, closing: bool = True, listed: bool = False) -> None:
        if self.agents.pop(machine, None) and closing and self.running:
            self.core.link_closed(machine)
        self._booted.add(machine)
        if not listed:
            self.cloud.terminate(self.now, [machine])

    def restart_agent(self, machine: str) -> None:
        self.agents[machine] = StandInAgent(machine, self.cloud.live[machine].token, SLOTS, self.key())

    def run(self, seconds: float) -> None:
        for _ in range(round(seconds / STEP_S)):
            self._advance()

    def until(self, done: Callable[[], object], within_s: float = 30.0) -> float:
        """Returns how long it took."""
        began = self.now
        while not done():
            assert self.now - began < within_s, f"not within {within_s} s"
            self._advance()
        return self.now - began

    def _advance(self) -> None:
        self.now += STEP_S
        for machine, instance in self.cloud.live.items():
            if machine not in self._booted and self.now - instance.launched_at >= BOOT_S:
                self._booted.add(machine)
                self.agents[machine] = StandInAgent(machine, instance.token, self.slots_of(machine))
        self.agents = {machine: agent for machine, agent in self.agents.items() if machine in self.cloud.live}
        alive = {key: m for m, agent in self.agents.items() for key in agent.tasks if key not in agent.ended}
        for key in [key for key in self.coordinators if key not in alive]:
            del self.coordinators[key]
        for coordinator in self.coordinators.values():
            coordinator.advance(self.now)
        self._measure()
        if not self.running or self.paused:
            return
        if self.now - self._ticked_at >= self.core.tick_s - 1e-3:
            self._ticked_at = self.now
            self.core.tick(self.now, self.unread_since)
        for machine, agent in self.agents.items():
            if machine not in self.silent and self._speaks(machine, agent.changed):
                accepted = self.core.machine_report(self.now, agent.name, agent.report())
                self._deliver(machine, self._frames.get(machine) if accepted else None)
        for key, coordinator in list(self.coordinators.items()):
            if key in alive and alive[key] not in self.silent and self._speaks(key, coordinator.changed):
                accepted = self.core.job_report(self.now, coordinator.name, coordinator.report(self.now))
                self._deliver(key, self._frames.get(key) if accepted else None)
        self.flush()

    def _measure(self) -> None:
        leading = {job: one for (job, _), one in self.coordinators.items() if one.in_charge and one.use is not None}
        uses = {job: coordinator.use for job, coordinator in leading.items()}
        for coordinator in leading.values():
            coordinator.slowdowns.clear()
        for machine, agent in self.agents.items():
            for job, slowdown in agent.measure(self.now, uses).items():
                leading[job].slowdowns[machine] = slowdown

    def flush(self) -> None:
        if self._uncommitted is None and self.core.pending:
            self._uncommitted = self.core.step(self.now, self.unread_since)
        batch = self._uncommitted
        if batch is None or (self.store_down and batch.steps):
            return
        if self.errors is None:
            assert not batch.errors, batch.errors[0]
        else:
            self.errors += batch.errors
        self._uncommitted = None
        landed = self.crash_when(batch) if self.crash_when else None
        for step in batch.steps[:landed]:
            assert len(split(step)) == 1, "a step is too large to be atomic"
            self._commit(step)
        if landed is not None:
            self.running, self.crash_when = False, None
        else:
            self._release(batch)

    def _speaks(self, peer: Peer, changed: bool) -> bool:
        if changed or self.now - self._reported_at.get(peer, 0.0) >= HEARTBEAT_S - 1e-3:
            self._reported_at[peer] = self.now
            return True
        return False

    def _commit(self, step: dict[str, bytes | None]) -> None:
        for key, value in step.items():
            if value is None:
                self.store.pop(key, None)
                continue
            self.store[key] = value
            if key.startswith("jobs/"):
                saved = records.decode(key, value, records.JobRecord).saved or 0
                assert saved >= self._saved.get(key, 0), "a saved iteration went back"
                self._saved[key] = saved

    def _stored(self, key: str, kind: type[records.R]) -> records.R:
        """A job in `key` may be named by its full id."""
        return records.decode(key, self.store[plain_id(key)], kind)

    def _release(self, batch: Batch) -> None:
        self.notes += batch.notes
        for peer, message in batch.messages.items():
            if message is None:
                self._frames.pop(peer, None)
                continue
            self._check(peer, message)
            self._frames[peer] = message
            self._deliver(peer, message)
        for request in batch.store_requests:
            self.store_requests.append(request)
            if isinstance(request, self.hold):
                self.held.append(request)
            else:
                self.core.store_request_done(self.now, request, perform(self.blobs, request))
        for machine in batch.terminate:
            assert b'"releasing"' in next(
                v for k, v in self.store.items() if k.startswith("pool/") and k.endswith(f"/{machine}")
            )
        for launch in batch.launch:
            assert any(key.endswith(launch.token) for key in self.store), "a launch was called before it was recorded"
        if not self.cloud_hangs:
            self._call_cloud(batch)

    def _call_cloud(self, batch: Batch) -> None:
        machines = self.core.machines
        for launch in batch.launch:
            try:
                machines.launched(self.now, launch.token, self.cloud.launch(self.now, launch.token, launch.count))
            except CloudError as error:
                machines.launched(self.now, launch.token, error)
        if batch.terminate:
            if not self.terminate_fails:
                self.cloud.terminate(self.now, batch.terminate)
            machines.terminated(self.now, batch.terminate, CloudError("failed") if self.terminate_fails else None)
        if batch.list_now:
            machines.listed(self.now, list(self.cloud.live.values()))

    def _check(self, peer: Peer, message: Orders | Directive) -> None:
        if isinstance(message, Directive):
            job, tasks = (
                self._stored(f"jobs/{peer[0]}", records.JobRecord),
                self._stored(f"seats/{peer[0]}", records.TasksRecord),
            )
            assert (message.term, message.assignment) == (job.term, tasks.assignment)
            assert message.shares == (tasks.need is not None)
            assert message.saved == (job.checkpoints[-1] if job.checkpoints else None)
            return
        if message.released:
            assert b'"releasing"' in self.store[f"{MACHINES}{peer}"] and not message.tasks
            return
        assert message.incarnation == self._stored(f"agents/{peer}", records.AgentRecord).incarnation
        workers = [order.job for order in message.tasks if order.role == "worker"]
        needs = [self._stored(f"seats/{job}", records.TasksRecord).need for job in workers]
        assert sum(1 if need is None else LEAST_SHARE for need in needs) <= self.slots_of(peer)
        for order in message.tasks:
            assert self._stored(f"seats/{order.job}", records.TasksRecord).seats[order.task].machine == peer
            assert self._stored(f"jobs/{order.job}", records.JobRecord).term == order.term

    def _deliver(self, peer: Peer, message: Orders | Directive | None) -> None:
        if isinstance(message, Directive) and not isinstance(peer, str):
            if peer in self.coordinators and not any(
                peer in self.agents[m].tasks for m in self.silent if m in self.agents
            ):
                self.coordinators[peer].obey(self.now, message)
        elif isinstance(message, Orders) and isinstance(peer, str) and peer in self.agents and peer not in self.silent:
            before = self.agents[peer].tasks
            for order in self.agents[peer].obey(message):
                self._start(order)
            for key in before.keys() - self.agents[peer].tasks.keys():
                self._check_not_needed(before[key])

    def _start(self, order: TaskOrder) -> None:
        assert (order.job, order.task) not in self._started, "a task was started twice"
        self._started.add((order.job, order.task))
        if order.role == "coordinator":
            self.coordinators[order.job, order.task] = StandInCoordinator(order, self.coordinators)

    def _check_not_needed(self, order: TaskOrder) -> None:
        """Promise 3: a live member's process is ended only once its attempt is over."""
        if f"jobs/{plain_id(order.job)}" not in self.store:
            return
        job, tasks = (
            self._stored(f"jobs/{order.job}", records.JobRecord),
            self._stored(f"seats/{order.job}", records.TasksRecord),
        )
        if job.term == order.term and job.state not in api.ENDED and order.task not in tasks.seats:
            for (name, _), coordinator in self.coordinators.items():
                if name == order.job and coordinator.order.term == order.term and coordinator.in_charge:
                    assert order.task not in coordinator.members, "a member's task was taken away"
