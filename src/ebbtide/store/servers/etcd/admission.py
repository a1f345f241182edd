"""When an etcd member may start. No I/O.

Raft assumes that a member remembers what it acknowledged. One whose disk is empty or old does not, and together with a
member that merely lagged it can elect a leader that lacks a confirmed write. A disk cannot tell that it is old, so no
disk is trusted at any start. We assume only that at most one of the three has forgotten anything. The invariant:

    Any two members that run include one that holds every confirmed write.

- If the other two are running, a member starts once they have both been shown to hold everything.
- Otherwise it needs to see all three logs. A confirmed write was on two disks, so it is still on one, and so it is in
  the most advanced log. That member starts first, and one more joins it: a pair can only elect a leader whose log is as
  advanced as both of theirs. The third is then in the first case.

Nothing is written down and the membership never changes, so a crash at any point just starts the reasoning again.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from msgspec import Struct

FOUNDING_TERM = 1  # of the entries that list the members; nobody is ever elected in it


class Position(NamedTuple):
    """Ordered as Raft orders logs."""

    term: int
    entry: int


class Report(Struct, frozen=True):
    position: Position | None  # None without a log
    running: bool
    leads: bool
    has_served: bool  # remembered away from the data, which tells an emptied disk from a new cluster's


@dataclass(frozen=True)
class Wait:
    reason: str


@dataclass(frozen=True)
class Start:
    reason: str


@dataclass(frozen=True)
class CatchUpOthers:
    """Show that both other members hold every confirmed write, then start."""


def founded(reports: Mapping[str, Report | None]) -> bool:
    """Whether these members have ever elected a leader."""
    return any(
        report.has_served or (report.position is not None and report.position.term > FOUNDING_TERM)
        for report in reports.values()
        if report is not None
    )


def decide(me: str, reports: Mapping[str, Report | None]) -> Wait | Start | CatchUpOthers:
    """`reports` has all three members, with None for one that did not answer. `me` is not running."""
    heard = {name: report for name, report in reports.items() if report is not None}
    if silent := sorted(reports.keys() - heard.keys()):
        return Wait(
            f"waiting for {' and '.join(silent)}: without all three members, nothing shows that this disk is current. "
            "Start what is missing, on an empty disk if need be"
        )
    running = [name for name, report in heard.items() if report.running]
    if len(running) == 2:
        return CatchUpOthers()
    empty = sorted(name for name, report in heard.items() if report.position is None)
    if len(empty) >= 2 and founded(reports):
        return Wait(
            f"stopped: the disks of {' and '.join(empty)} are empty, so confirmed writes may be gone. "
            "Bring a disk back, or restart two members, the one with data first, with --accept-loss"
        )

    def merit(name: str) -> tuple[Position, bool, str]:
        return heard[name].position or Position(0, 0), heard[name].running, name

    best, *rest = sorted(heard, key=merit, reverse=True)
    if not heard[best].running:
        return Start("this log is the most advanced") if me == best else Wait(f"waiting for {best}, whose log is ahead")
    if heard[best].leads:
        # It still counts on what we acknowledged before. Alone, it steps down within two election timeouts.
        return Wait(f"waiting for {best} to notice that it has no quorum")
    if me == rest[0]:
        return Start(f"joining {best}, whose log is the most advanced")
    return Wait(f"waiting for {best} and {rest[0]} to form a quorum")
