"""A team's own hosts, as the rosters last listed them, and the operator's cordons.

A cordon is kept here and not on the host, so that it holds while the host is down, and after its disk is replaced.
"""

from collections.abc import Iterable, Sequence
from statistics import median_low

from ebbtide.cloud.hosts import choice
from ebbtide.cloud.hosts.messages import Entry, host_of
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, CordonRecord
from ebbtide.protocol.api import HostState, HostView


class Hosts:
    """Says which hosts may be claimed, and in what order."""

    def __init__(self, outbox: Outbox, cordons: dict[str, CordonRecord]) -> None:
        self.cordons = cordons
        self.unproven: set[str] = set()  # their last machines did not come up, so other hosts are tried first
        self._entries: dict[str, Entry] = {}
        self._outbox = outbox

    def listed(self, entries: Sequence[Entry]) -> None:
        self._entries = {entry.report.name: entry for entry in entries}

    def claimed(self, machines: Iterable[str]) -> None:
        self.unproven.update(map(host_of, machines))

    def came_up(self, machines: Iterable[str]) -> None:
        if self.unproven:
            self.unproven.difference_update(map(host_of, machines))

    def set_cordon(self, name: str, cordon: CordonRecord | None) -> None:
        if cordon is None:
            self.cordons.pop(name, None)
        else:
            self.cordons[name] = cordon
        self._outbox.write(CLUSTER, f"cordons/{name}", cordon)

    def offers(self) -> dict[str, int]:
        return choice.offers(self._entries.values(), self.cordons, self.unproven)

    def slot_bytes(self, machine: str) -> int:
        """The memory for each slot of a machine that is on offer."""
        traits = self._entries[host_of(machine)].report.traits
        return traits.memory_bytes // traits.slots

    def usual_slots(self) -> int:
        """The size of a spare machine."""
        return median_low([entry.report.traits.slots for entry in self._entries.values() if entry.is_heard] or [0])

    def names(self) -> list[str]:
        return sorted(self._entries.keys() | self.cordons.keys())

    def view(self, name: str) -> HostView:
        cordon = self.cordons[name].reason if name in self.cordons else None
        if (entry := self._entries.get(name)) is None:
            return HostView(name, "silent", cordon)
        report, traits = entry.report, entry.report.traits
        return HostView(
            name,
            _state(entry),
            cordon,
            machine=report.running.id if report.running else None,
            obstacle=choice.obstacle(report) or None,
            address=report.address,
            slots=traits.slots,
            memory_bytes=traits.memory_bytes,
            mode=traits.mode,
            processor=traits.processor,
            weighs_ranks=traits.weighs_ranks,
            release=traits.release,
        )


def _state(entry: Entry) -> HostState:
    report = entry.report
    if report.leaving and not report.running:
        return "left"
    if not entry.is_heard:
        return "silent"
    if report.running:
        return "leaving" if report.leaving else "held"
    return "unfit" if choice.obstacle(report) else "free"
