"""A team's own hosts, as the rosters last listed them, and the operator's cordons.

A cordon is kept here and not on the host, so that it holds while the host is down, and after its disk is replaced.
"""

from collections.abc import Iterable, Mapping, Sequence
from statistics import median_low

from ebbtide.cloud.hosts import choice
from ebbtide.cloud.hosts.messages import Entry, host_of
from ebbtide.control.core.outbox import Outbox
from ebbtide.control.core.records import CLUSTER, CordonRecord
from ebbtide.protocol.api import HostState, HostView

PASSED_OVER_S = 3600.0


def with_passed_over(earlier: Mapping[str, float], now: float, names: Iterable[str]) -> dict[str, float]:
    return {name: at for name, at in earlier.items() if now - at < PASSED_OVER_S} | dict.fromkeys(names, now)


class Hosts:
    """Says which hosts may be claimed, and in what order."""

    def __init__(self, outbox: Outbox, cordons: dict[str, CordonRecord]) -> None:
        self.cordons = cordons
        self.unproven: set[str] = set()  # their last machines did not come up, so other hosts are tried first
        self._passed_over: dict[str, float] = {}  # those that were of no use to a job, and when at the latest
        self._entries: dict[str, Entry] = {}
        self._outbox = outbox

    def listed(self, entries: Sequence[Entry]) -> None:
        self._entries = {entry.report.name: entry for entry in entries}

    def claimed(self, machines: Iterable[str]) -> None:
        self.unproven.update(map(host_of, machines))

    def came_up(self, machines: Iterable[str]) -> None:
        if self.unproven:
            self.unproven.difference_update(map(host_of, machines))

    def pass_over(self, now: float, machines: Iterable[str]) -> None:
        """A job cannot use these. Their hosts are taken last for a while, whatever ids their next machines have."""
        self._passed_over = with_passed_over(self._passed_over, now, map(host_of, machines))

    @property
    def last(self) -> list[str]:
        """The hosts to claim only if there are no others. The one that has failed most lately is the very last."""
        return sorted({*self.unproven, *self._passed_over}, key=lambda host: (self._passed_over.get(host, 0.0), host))

    def set_cordon(self, name: str, cordon: CordonRecord | None) -> None:
        if cordon is None:
            self.cordons.pop(name, None)
        else:
            self.cordons[name] = cordon
        self._outbox.write(CLUSTER, f"cordons/{name}", cordon)

    def offers(self) -> dict[str, int]:
        return choice.offers(self._entries.values(), self.cordons, self.last)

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
        obstacle = choice.obstacle(report)
        return HostView(
            name,
            _state(entry, obstacle),
            cordon,
            machine=report.running.id if report.running else None,
            obstacle=obstacle or None,
            address=report.address,
            slots=traits.slots,
            memory_bytes=traits.memory_bytes,
            mode=traits.mode,
            processor=traits.processor,
            weighs_ranks=traits.weighs_ranks,
            release=traits.release,
        )


def _state(entry: Entry, obstacle: str) -> HostState:
    report = entry.report
    if report.leaving and not report.running:
        return "left"
    if not entry.is_heard:
        return "silent"
    if report.running:
        return "leaving" if report.leaving else "held"
    return "unfit" if obstacle else "free"
