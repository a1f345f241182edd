"""What each machine's agent has been told to run, and what it says that it runs."""

from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass, field

from ebbtide.control.core.beats import Beats
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import AgentRecord
from ebbtide.protocol.control import MachineReport, Orders, SeatOrder, SeatStatus, Ticket

SeatKey = tuple[str, int]
_RETIRED_KEPT = 16


@dataclass(slots=True)
class Agent:
    record: AgentRecord
    serial: int = -1
    seats: list[SeatStatus] = field(default_factory=list)
    status: dict[SeatKey, SeatStatus] = field(default_factory=dict)
    tickets: list[str] | None = None  # None until it has reported to this controller


class Agents:
    def __init__(self, outbox: Outbox, records: dict[str, AgentRecord], beats: Beats) -> None:
        self._outbox = outbox
        self._beats = beats
        self.known = {machine: Agent(record) for machine, record in records.items()}
        self.slot_memory_bytes = 0
        self.released: dict[str, None] = {}  # told to power off, and not yet known to be gone
        self._keeps_idle = False
        self._ordered: dict[str, dict[SeatKey, SeatOrder]] = {}

    def order(self, machine: str, order: SeatOrder) -> None:
        self._ordered.setdefault(machine, {})[order.job, order.seat] = order
        self._outbox.stale_machines[machine] = None

    def withdraw(self, machine: str, job: str, seat: int) -> None:
        ordered = self._ordered.get(machine, {})
        if ordered.pop((job, seat), None):
            self._outbox.stale_machines[machine] = None
            if not ordered:
                del self._ordered[machine]

    def ordered(self, machine: str) -> list[SeatOrder]:
        return list(self._ordered.get(machine, {}).values())

    def is_busy(self, machine: str) -> bool:
        return machine in self._ordered

    def runs_seats(self, machine: str) -> bool:
        """Until its agent reports that it runs none. That report carries the last lines that its seats printed."""
        agent = self.known.get(machine)
        return agent is not None and (agent.tickets is None or bool(agent.seats))

    @property
    def all_idle(self) -> bool:
        return not self._ordered

    def status(self, machine: str, job: str, seat: int) -> SeatStatus | None:
        agent = self.known.get(machine)
        return agent.status.get((job, seat)) if agent else None

    def host(self, machine: str) -> str:
        agent = self.known.get(machine)
        return agent.record.host if agent else ""

    def is_stale(self, report: MachineReport) -> bool:
        agent = self.known.get(report.machine)
        if agent is None:
            return False
        if report.incarnation == agent.record.incarnation:
            return report.serial <= agent.serial
        return report.incarnation in agent.record.retired

    def meet(self, report: MachineReport) -> bool:
        """Records an incarnation on its first report. True if it replaces another, whose seats are then lost."""
        known = self.known.get(report.machine)
        if known and known.record.incarnation == report.incarnation:
            return False
        retired = [*known.record.retired, known.record.incarnation][-_RETIRED_KEPT:] if known else []
        record = AgentRecord(report.incarnation, report.host, retired)
        self.known[report.machine] = Agent(record)
        self._outbox.write_last(f"agents/{report.machine}", record)
        self._outbox.note("agent", machine=report.machine, incarnation=report.incarnation)
        return known is not None

    def absorb(self, report: MachineReport) -> list[SeatStatus]:
        """Returns the statuses that have changed."""
        agent = self.known[report.machine]
        agent.serial = report.serial
        if report.tickets != agent.tickets:
            # Orders need rebuilding only if the tickets that ride with them would differ.
            moved = set(report.tickets).symmetric_difference(agent.tickets or ())
            if agent.tickets is None or any(order.job in moved for order in self.ordered(report.machine)):
                self._outbox.stale_machines[report.machine] = None
            agent.tickets = report.tickets
            self.slot_memory_bytes = report.memory_bytes // max(report.slots, 1)
        if report.seats is agent.seats or report.seats == agent.seats:
            return []
        before, agent.seats = agent.status, report.seats
        agent.status = {(status.job, status.seat): status for status in report.seats}
        return [status for key, status in agent.status.items() if before.get(key) != status]

    def forget(self, machine: str) -> None:
        if self.known.pop(machine, None):
            self._outbox.write_last(f"agents/{machine}", None)
            self._outbox.batch.messages[machine] = None

    def restate(self) -> None:
        self._outbox.stale_machines.update(dict.fromkeys(self.known))

    def keep_idle(self, keeps: bool) -> None:
        """Whether machines without seats are to outlast this controller, as those with seats do."""
        if keeps != self._keeps_idle:
            self._keeps_idle = keeps
            self.restate()

    def release(self, machine: str) -> None:
        """As final as a call to terminate, so only for a batch that may make one."""
        self.released[machine] = None
        self._outbox.batch.messages[machine] = Orders(self._outbox.leader, self._outbox.serial(), "", [], released=True)

    def forget_released(self, but: Container[str]) -> None:
        for machine in [machine for machine in self.released if machine not in but]:
            del self.released[machine]
            self._outbox.batch.messages[machine] = None

    def orders(self, machine: str, ticket_of: Callable[[str], Ticket]) -> Orders | None:
        agent = self.known.get(machine)
        if agent is None or agent.tickets is None:
            return None
        seats = self.ordered(machine)
        lacking = sorted({order.job for order in seats}.difference(agent.tickets))
        tickets = {job: ticket_of(job) for job in lacking}
        stamp = self._outbox.leader, self._outbox.serial()
        renews = self._keeps_idle or bool(seats)
        return Orders(*stamp, agent.record.incarnation, seats, tickets, self._beats.machines, renews)


class Remnants:
    """Whether any machine may still hold a job's code or run its processes, though the job has ended.

    A deleted job's id is not used again before its remnants are gone, or they would pass for the new job's.
    """

    def __init__(self, agents: Agents, releasing: Mapping[str, object]) -> None:
        self._agents = agents
        self._releasing = releasing  # machines that the cloud has yet to confirm as gone
        self._last_held: dict[str, list[str] | None] = dict.fromkeys(releasing)  # None: not known

    def losing(self, machine: str) -> None:
        """Call it before the machine's agent is forgotten."""
        if agent := self._agents.known.get(machine):
            self._last_held[machine] = agent.tickets

    def tick(self) -> None:
        self._last_held = {machine: jobs for machine, jobs in self._last_held.items() if machine in self._releasing}

    def remain(self, job: str) -> bool:
        held = [*(agent.tickets for agent in self._agents.known.values()), *self._last_held.values()]
        return any(jobs is None or job in jobs for jobs in held)
