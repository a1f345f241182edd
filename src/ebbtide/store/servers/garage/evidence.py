"""When Garage's word can be believed. No I/O.

Garage writes to two nodes of three, and reads from two. A node with an empty or old disk, and one that missed a write,
therefore agree that the object does not exist. Objects never change, so whatever is found is right; only an absence
can be false. Every node starts out in doubt, until both others have pushed their tables to it, and an absence is passed
on only if no node in doubt can have had a say in it.
"""

import re
from collections.abc import Mapping
from dataclasses import dataclass, field

from msgspec import Struct

# All that Garage syncs on request. Global bucket names are not among them, so our bucket is named by its key alone.
TABLES = frozenset({"object", "version", "block_ref", "bucket_v2", "key"})

_BEGUN = re.compile(r"(\w+): Adding full sync for")
_FAILED = re.compile(r"\((\w+)\) Sync error with")
_COMPLETED = re.compile(r"(\w+): Completed full sync for")
_CONNECTED = re.compile(r"Connection established to ([0-9a-f]{16})")


class Report(Struct, frozen=True):
    life: str = ""  # new each time that Garage starts; empty while it is not running
    current: bool = False  # both other nodes have pushed their tables to it in this life
    lacks_layout: bool = False  # it has looked, and has none


@dataclass(frozen=True)
class Sighting:
    report: Report | None  # None if the node's launcher did not answer, and nothing is remembered
    connected: bool  # to the Garage that takes the request


def doubt(before: Mapping[str, Sighting], after: Mapping[str, Sighting]) -> str | None:
    """Why an absence that Garage reported between two sightings of all the nodes may be false, if it may."""
    for name, first in before.items():
        last = after[name]
        vouched = first.report is not None and first.report.current and first.report == last.report
        away = not any(seen.connected or (seen.report and seen.report.life) for seen in (first, last))
        if not vouched and not away:
            return f"{name} has not been shown to be up to date, so what seems missing may exist"
    return None


@dataclass
class Connection:
    """From our Garage to another. It carries all that node's answers, and cannot outlast the process at its far end.

    So a report that was asked for after it opened holds for whatever comes over it, even once that node falls silent.
    """

    vouched: Report | None = None

    def hear(self, report: Report | None) -> None:
        if report is not None and report.current:
            self.vouched = report


@dataclass
class Connections:
    """Follows Garage's log, which tells of each connection before it is used. Its API cannot tell one from the next."""

    _newest: dict[str, Connection] = field(default_factory=dict)

    def observe(self, line: str) -> None:
        if found := _CONNECTED.search(line):
            self._newest[found[1]] = Connection()

    def to(self, node_id: str) -> Connection:
        """One that the log has not told of remembers nothing."""
        return self._newest.get(node_id[:16], Connection())


@dataclass
class Push:
    """Follows a full sync in Garage's log. Its API calls a sync complete even if one of the other two got nothing."""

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

    @property
    def over(self) -> bool:
        return self.failed or self.completed >= TABLES
