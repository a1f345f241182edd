"""Decides when a node's disk, and Garage's answer that an object does not exist, can be trusted. It does no I/O.

Garage writes to two nodes of three, and reads from two. A node with an empty or outdated disk, together with a node
that missed a write, can therefore agree that a stored object does not exist. Objects never change, so an object that is
found is always right; only an absence can be false.

A node is *current* once all the others have pushed their tables to it, since its Garage process started and since the
layout last changed. An absence is passed on to the client only if every node that could have contributed to the answer
was current, or if the tables of two nodes that hold the objects' rows bear it out.
"""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field

import msgspec
from msgspec import Struct

# All that Garage syncs on request. Global bucket names are not among them, so our bucket is named by its key alone.
TABLES = frozenset({"object", "version", "block_ref", "bucket_v2", "key"})

OUTDATED_AFTER_S = 12 * 3600.0  # Garage keeps a tombstone for a day

_BEGUN = re.compile(r"(\w+): Adding full sync for")
_FAILED = re.compile(r"\((\w+)\) Sync error with")
_COMPLETED = re.compile(r"(\w+): Completed full sync for")
_CONNECTED = re.compile(r"Connection established to ([0-9a-f]{16})")


class NodeReport(Struct, frozen=True):
    """What one launcher tells the others about its node."""

    incarnation: str = msgspec.field(default="", name="life")  # new at each start of Garage; empty while it is stopped
    current: bool = False  # all other nodes have pushed their tables to this incarnation
    lacks_layout: bool = False  # it has checked, and has no cluster layout
    layout: int = 0  # the version under which the tables were pushed


class DiskReport(Struct, frozen=True):
    """What one launcher tells the others about its disk, whether or not its Garage runs."""

    empty: bool  # or found empty, and not yet filled again
    has_served: bool  # on this disk or another
    served_at: float | None  # when it last served on this disk, in Unix time
    accepts_loss: bool
    nodes: int = 0  # how many its layout has


def why_disk_must_wait(me: str, disks: Mapping[str, DiskReport]) -> str | None:
    """Two empty disks may have lost a write, and all would found a new store. `disks` has those that answered."""
    empty, reports = sorted(name for name, disk in disks.items() if disk.empty), disks.values()
    was_in_use = any(disk.has_served for disk in reports) and not any(disk.accepts_loss for disk in reports)
    if me in empty and len(disks) == 1 and was_in_use:
        return "waiting for another node, since this disk is empty or not mounted"
    if me in empty and len(empty) >= 2 and was_in_use:
        return (
            f"stopped: the disks of {' and '.join(empty)} are empty, so stored objects may be gone. "
            "Mount them or bring one back, or restart one node, the one with data if any, with --accept-loss"
        )
    return None


def is_outdated(mine: DiskReport, others: Sequence[DiskReport]) -> bool:
    """Whether this disk may hold deleted objects whose tombstones the other nodes have dropped, and would revive."""
    if mine.served_at is None or any(other.empty for other in others):
        return False
    return sum((other.served_at or 0) > mine.served_at + OUTDATED_AFTER_S for other in others) >= 2


@dataclass(frozen=True)
class NodeState:
    """What one launcher knows about a node at one moment."""

    report: NodeReport | None  # None if the node's launcher did not answer, and nothing is remembered
    connected: bool  # to the Garage that takes the request
    layout: int = 0  # the newest version that this Garage knows


def why_absence_is_unproven(before: Mapping[str, NodeState], after: Mapping[str, NodeState]) -> str | None:
    """None if an absence that Garage reported between these two observations of the nodes can be trusted."""
    for name, first in before.items():
        last = after[name]
        report, layouts = first.report, {first.layout, last.layout}
        confirmed = report is not None and report.current and report == last.report and layouts == {report.layout}
        away = not any(seen.connected or (seen.report and seen.report.incarnation) for seen in (first, last))
        if not confirmed and not away:
            return f"{name} has not been shown to be up to date, so what seems missing may exist"
    return None


@dataclass
class Connection:
    """One connection from this node's Garage to another node's.

    It carries all of that node's answers, and cannot outlast the process at its far end. So a report that was requested
    after the connection opened holds for everything that arrives over it, even if that node's launcher later falls
    silent.
    """

    confirmed: NodeReport | None = None

    def remember(self, report: NodeReport | None) -> None:
        if report is not None and report.current:
            self.confirmed = report


@dataclass
class Connections:
    """Tracks connections through Garage's log, because its API cannot tell a new connection from the previous one."""

    _newest: dict[str, Connection] = field(default_factory=dict)

    def observe(self, line: str) -> None:
        if found := _CONNECTED.search(line):
            self._newest[found[1]] = Connection()

    def to(self, node_id: str) -> Connection:
        """The newest connection to a node. If the log has shown none, returns one that is not remembered."""
        return self._newest.get(node_id[:16], Connection())


@dataclass
class TableSync:
    """Tracks a full sync through Garage's log, because its API reports success even if one other node got nothing."""

    begun: set[str] = field(default_factory=set)
    completed: set[str] = field(default_factory=set)
    failed: bool = False

    def observe(self, line: str) -> None:
        if found := _BEGUN.search(line):
            self.begun.add(found[1])
        elif found := _FAILED.search(line):
            self.failed |= found[1] in (self.begun & TABLES) - self.completed
        elif (found := _COMPLETED.search(line)) and found[1] in self.begun:
            self.completed.add(found[1])

    def abort(self) -> None:
        self.failed = True

    @property
    def over(self) -> bool:
        return self.failed or self.completed >= TABLES
