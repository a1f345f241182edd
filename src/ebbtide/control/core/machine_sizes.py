"""What a slot costs and how much memory it has, in a pool whose machines may differ in size."""

from collections import Counter
from collections.abc import Mapping

from ebbtide.protocol.control import MachineReport
from ebbtide.scheduler.ledger import Ledger


class MachineSizes:
    """Knows each machine's slots from the ledger, and its memory from its agent's reports."""

    def __init__(self, ledger: Ledger) -> None:
        self.slot_memory_bytes = 0  # the least on any machine, since a worker may be moved to any; 0 if unknown
        self._ledger = ledger
        self._slot_bytes: dict[str, int] = {}
        self._machines_with: Counter[int] = Counter()  # each such amount

    def reported(self, report: MachineReport) -> None:
        if report.machine not in self._slot_bytes:
            slot_bytes = self._slot_bytes[report.machine] = report.memory_bytes // max(report.slots, 1)
            self._machines_with[slot_bytes] += 1
            self.slot_memory_bytes = min(self._machines_with)

    def forget(self, machine: str) -> None:
        if machine in self._slot_bytes:
            self._machines_with -= Counter([self._slot_bytes.pop(machine)])
            self.slot_memory_bytes = min(self._machines_with, default=self.slot_memory_bytes)

    def price(self, workers: Mapping[str, int]) -> float | None:
        """What these workers' slots cost on average, where a slot of a machine of `slots_per_machine` costs 1."""
        machines, usual = self._ledger.machines, self._ledger.settings.slots_per_machine
        known = {machine: count for machine, count in workers.items() if machine in machines}
        total = sum(count * usual / machines[machine].slots for machine, count in known.items())
        return total / sum(known.values()) if known else None
