"""What each machine's agent has been told to run, and what it says that it runs."""

import math
import statistics
from collections import deque
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass, field

from msgspec import structs

from ebbtide.control.core.failure_detector import Heartbeats
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import AgentRecord
from ebbtide.protocol.control import LaunchSpec, MachineReport, Orders, TaskOrder, TaskStatus
from ebbtide.store.blobs import BlobsSpec, S3Spec
from ebbtide.transport.sockets import join_address

TaskKey = tuple[str, int]  # a job's full id, and the number of one of its tasks
_TROUBLE_CHARS = 500
_RETIRED_KEPT = 16
_BUSY_MEMORY_S = 10.0  # in real seconds


@dataclass(slots=True)
class Agent:
    """What one machine's agent last reported. An incarnation is one run of the agent's process."""

    record: AgentRecord
    serial: int = -1
    trouble: str = ""
    tasks: list[TaskStatus] = field(default_factory=list)
    status: dict[TaskKey, TaskStatus] = field(default_factory=dict)
    launch_specs: list[str] | None = None  # the jobs whose launch specs it has; None until it reports to this leader
    busy: float | None = None  # a moving average of the share of its cores' time that was not idle
    keepers: dict[str, int] = field(default_factory=dict)  # this and the rest are as in `MachineReport`
    kept_bytes: int = 0
    dropped_copies: dict[str, tuple[int, int]] = field(default_factory=dict)

    def add_times(self, slots: int, core_s: float, idle_s: float) -> None:
        """Takes the core-seconds, all and idle, between two reports."""
        if core_s > 0:
            busy, kept = min(max(1 - idle_s / core_s, 0.0), 1.0), math.exp(-core_s / slots / _BUSY_MEMORY_S)
            self.busy = busy if self.busy is None else kept * self.busy + (1 - kept) * busy


class Agents:
    """Keeps the tasks that each machine is to run, and builds the machines' orders from them."""

    def __init__(self, outbox: Outbox, records: dict[str, AgentRecord], heartbeats: Heartbeats) -> None:
        self._outbox = outbox
        self._heartbeats = heartbeats
        self.known = {machine: Agent(record) for machine, record in records.items()}
        self.round_trip_s = 0.0  # to a typical machine, which is taken for that between two machines
        self._round_trips_s: deque[float] = deque(maxlen=15)
        self.times: dict[str, tuple[float, float]] = {}  # each machine's `core_s` and `idle_s`
        self.released: dict[str, None] = {}  # told to power off, and not yet known to be gone
        self._keeps_idle = False
        self._ordered: dict[str, dict[TaskKey, TaskOrder]] = {}
        self._keepers: dict[str, set[str]] = {}  # by job, the machines that are to keep its fast copies
        self._recorded: dict[str, tuple[int, int]] = {}  # and the copy that they were last told of
        self._kept: dict[str, set[str]] = {}  # the same, by machine

    def add_round_trip(self, seconds: float) -> None:
        self._round_trips_s.append(seconds)
        self.round_trip_s = statistics.median(self._round_trips_s)

    def order(self, machine: str, order: TaskOrder) -> None:
        self._ordered.setdefault(machine, {})[order.job, order.task] = order
        self._outbox.resend_orders([machine])

    def withdraw(self, machine: str, job: str, task: int) -> None:
        ordered = self._ordered.get(machine, {})
        if ordered.pop((job, task), None):
            self._outbox.resend_orders([machine])
            if not ordered:
                del self._ordered[machine]

    def ordered(self, machine: str) -> list[TaskOrder]:
        return list(self._ordered.get(machine, {}).values())

    def keep_copies(self, job: str, machines: set[str], recorded: tuple[int, int] | None = None) -> None:
        """Exactly these machines are to keep the job's fast copies, from the `recorded` one on."""
        if self._recorded.pop(job, None) != recorded and recorded:
            self._outbox.resend_orders(sorted(machines))
        if recorded and machines:
            self._recorded[job] = recorded
        for machine in sorted(machines ^ self._keepers.pop(job, set())):
            if jobs := self._kept.pop(machine, set()) ^ {job}:
                self._kept[machine] = jobs
            self._outbox.resend_orders([machine])
        if machines:
            self._keepers[job] = machines

    def keepers_of(self, job: str) -> set[str]:
        return self._keepers.get(job, set())

    def kept_jobs(self, machine: str) -> int:
        return len(self._kept.get(machine, ()))

    def keeps_outside_job(self, machine: str) -> bool:
        return not self._kept.get(machine, set()) <= {job for job, _ in self._ordered.get(machine, ())}

    def keeper_address(self, machine: str, job: str) -> str | None:
        agent = self.known.get(machine)
        return join_address(agent.record.host, agent.keepers[job]) if agent and job in agent.keepers else None

    def apply_keepers(self, report: MachineReport) -> list[str]:
        """Returns the jobs whose keeper on this machine has come, gone, or dropped a copy."""
        agent = self.known[report.machine]
        before, agent.keepers, agent.kept_bytes = agent.keepers, report.keepers, report.kept_bytes
        # If a keeper was dropped and wanted again between two reports, the second order lacked its credentials.
        if not self._kept.get(report.machine, set()).isdisjoint(before.keys() - report.keepers.keys()):
            self._outbox.resend_orders([report.machine])
        changed = {job for job, _ in before.items() ^ report.keepers.items()}
        changed.update(job for job, _ in report.dropped_copies.items() - agent.dropped_copies.items())
        agent.dropped_copies = report.dropped_copies
        return sorted(changed)

    def has_dropped(self, machine: str, job: str, stamp: tuple[int, int]) -> bool:
        """Whether a shortage of memory has taken this copy from the machine."""
        agent = self.known.get(machine)
        return agent is not None and job in agent.dropped_copies and agent.dropped_copies[job] >= stamp

    def is_busy(self, machine: str) -> bool:
        return machine in self._ordered

    def runs_tasks(self, machine: str) -> bool:
        """True until its agent reports that it runs none. That report carries the last lines that its tasks printed."""
        agent = self.known.get(machine)
        return agent is not None and (agent.launch_specs is None or bool(agent.tasks))

    @property
    def all_idle(self) -> bool:
        return not self._ordered

    @property
    def warning(self) -> str | None:
        """What the operator must mend on the machines. One speaks for all, since they are made alike."""
        if not (troubled := [machine for machine, agent in self.known.items() if agent.trouble]):
            return None
        others = f" (one of {len(troubled)} with trouble)" if len(troubled) > 1 else ""
        return f"machine {troubled[0]}{others}: {self.known[troubled[0]].trouble}"

    def status(self, machine: str, job: str, task: int) -> TaskStatus | None:
        agent = self.known.get(machine)
        return agent.status.get((job, task)) if agent else None

    def host(self, machine: str) -> str:
        agent = self.known.get(machine)
        return agent.record.host if agent else ""

    def is_stale(self, report: MachineReport) -> bool:
        """Whether the report is older than one already taken, or comes from an earlier incarnation."""
        agent = self.known.get(report.machine)
        if agent is None:
            return False
        if report.incarnation == agent.record.incarnation:
            return report.serial <= agent.serial
        return report.incarnation in agent.record.retired

    def register(self, report: MachineReport) -> bool:
        """Records an incarnation on its first report. True if it replaces another, whose tasks are then lost."""
        known = self.known.get(report.machine)
        if known and known.record.incarnation == report.incarnation:
            return False
        retired = [*known.record.retired, known.record.incarnation][-_RETIRED_KEPT:] if known else []
        record = AgentRecord(report.incarnation, report.host, retired)
        self.known[report.machine] = Agent(record)
        self.times.pop(report.machine, None)  # the new one counts from 0
        self._outbox.write_last(f"agents/{report.machine}", record)
        self._outbox.note("agent", machine=report.machine, incarnation=report.incarnation)
        return known is not None

    def apply_report(self, report: MachineReport) -> list[TaskStatus]:
        """Returns the statuses that have changed."""
        agent = self.known[report.machine]
        agent.serial, agent.trouble = report.serial, report.trouble[:_TROUBLE_CHARS]
        if before_s := self.times.get(report.machine):
            agent.add_times(report.slots, report.core_s - before_s[0], report.idle_s - before_s[1])
        self.times[report.machine] = report.core_s, report.idle_s
        if report.launch_specs != agent.launch_specs:
            # Orders need rebuilding only if the launch specs that go with them would differ.
            moved = set(report.launch_specs).symmetric_difference(agent.launch_specs or ())
            if agent.launch_specs is None or any(order.job in moved for order in self.ordered(report.machine)):
                self._outbox.resend_orders([report.machine])
            agent.launch_specs = report.launch_specs
        if report.tasks is agent.tasks or report.tasks == agent.tasks:
            return []
        before, agent.tasks = agent.status, report.tasks
        agent.status = {(status.job, status.task): status for status in report.tasks}
        return [status for key, status in agent.status.items() if before.get(key) != status]

    def forget(self, machine: str) -> None:
        self.times.pop(machine, None)
        if self.known.pop(machine, None):
            self._outbox.write_last(f"agents/{machine}", None)
            self._outbox.send(machine, None)

    def resend_all(self) -> None:
        self._outbox.resend_orders(self.known)

    def keep_idle(self, keeps: bool) -> None:
        """Whether machines without tasks are to outlast this controller, as those with tasks do."""
        if keeps != self._keeps_idle:
            self._keeps_idle = keeps
            self.resend_all()

    def release(self, machine: str) -> None:
        """Tells a machine to power off. That is as final as terminating it, so the ledger must have released it."""
        self.released[machine] = None
        self._outbox.send(machine, Orders(self._outbox.leader, self._outbox.serial(), "", [], released=True))

    def forget_released(self, but: Container[str]) -> None:
        for machine in [machine for machine in self.released if machine not in but]:
            del self.released[machine]
            self._outbox.send(machine, None)

    def orders(
        self, machine: str, launch_spec_of: Callable[[str], LaunchSpec], blobs: BlobsSpec | None = None
    ) -> Orders | None:
        agent = self.known.get(machine)
        if agent is None or agent.launch_specs is None:
            return None
        tasks = self.ordered(machine)
        lacking = sorted({order.job for order in tasks}.difference(agent.launch_specs))
        launch_specs = {job: launch_spec_of(job) for job in lacking}
        stamp = self._outbox.leader, self._outbox.serial()
        renews = self._keeps_idle or bool(tasks)
        store = blobs if tasks and isinstance(blobs, S3Spec) else None
        keeps = sorted(self._kept.get(machine, ()))
        identities = {job: launch_spec_of(job).identity for job in keeps if job not in agent.keepers}
        orders = Orders(*stamp, agent.record.incarnation, tasks, launch_specs, self._heartbeats.machines, renews)
        recorded = {job: self._recorded[job] for job in keeps if job in self._recorded}
        return structs.replace(orders, store=store, keeps=keeps, identities=identities, recorded=recorded)


class LingeringTasks:
    """Whether any machine may still hold a job's code or run its processes, though the job has ended.

    While any may, a deleted job's objects must be erased again later. Jobs are named by their full ids.
    """

    def __init__(self, agents: Agents, releasing: Mapping[str, object]) -> None:
        self._agents = agents
        self._releasing = releasing  # machines that the cloud has yet to confirm as gone
        self._last_held: dict[str, list[str] | None] = dict.fromkeys(releasing)  # None: not known

    def losing(self, machine: str) -> None:
        """Call it before the machine's agent is forgotten."""
        if agent := self._agents.known.get(machine):
            self._last_held[machine] = agent.launch_specs

    def tick(self) -> None:
        self._last_held = {machine: jobs for machine, jobs in self._last_held.items() if machine in self._releasing}

    def remain(self, job: str) -> bool:
        held = [*(agent.launch_specs for agent in self._agents.known.values()), *self._last_held.values()]
        return any(jobs is None or job in jobs for jobs in held)
