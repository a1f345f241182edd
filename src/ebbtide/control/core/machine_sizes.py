"""What a slot costs and how much memory it has, in a pool whose machines may differ in size."""

from collections import Counter
from collections.abc import Mapping

from ebbtide.control.core.hosts import Hosts
from ebbtide.protocol.control import MachineReport
from ebbtide.scheduler.ledger import Ledger


class MachineSizes:
    """Knows each machine's slots from the ledger, and its memory from its agent's reports."""

    def __init__(self, ledger: Ledger, hosts: Hosts | None = None) -> None:
        self._least_bytes = 0
        self._ledger, self._hosts = ledger, hosts
        self._slot_bytes: dict[str, int] = {}
        self._machines_with: Counter[int] = Counter()  # each such amount

    @property
    def slot_memory_bytes(self) -> int:
        """The least on any machine, since a worker may be moved to any; 0 if unknown.

        With no machine, it is that of the next: a cloud's is like its last, and a team's own host has told its roster.
        """
        if self._hosts is None or self._slot_bytes:
            return self._least_bytes
        return next(map(self._hosts.slot_bytes, self._ledger.settings.offers or ()), 0)

    def reported(self, report: MachineReport) -> None:
        if report.machine not in self._slot_bytes:
            slot_bytes = self._slot_bytes[report.machine] = report.memory_bytes // max(report.slots, 1)
            self._machines_with[slot_bytes] += 1
            self._least_bytes = min(self._machines_with)

    def forget(self, machine: str) -> None:
        if machine in self._slot_bytes:
            self._machines_with -= Counter([self._slot_bytes.pop(machine)])
            self._least_bytes = min(self._machines_with, default=self._least_bytes)

    def price(self, workers: Mapping[str, int]) -> float | None:
        """What these workers' slots cost on average, where a slot of a machine of `slots_per_machine` costs 1."""
        machines, usual = self._ledger.machines, self._ledger.settings.slots_per_machine
        known = {machine: count for machine, count in workers.items() if machine in machines}
        total = sum(count * usual / machines[machine].slots for machine, count in known.items())
        return total / sum(known.values()) if known else None
