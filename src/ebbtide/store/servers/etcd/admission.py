"""Decides when an etcd member may start. This module does no I/O.

Raft assumes that a member remembers what it acknowledged. A member whose disk is empty or outdated does not, and
together with a member that merely lagged it can elect a leader that lacks a confirmed write. A member cannot tell that
its disk is outdated, so no disk is trusted at any start. The only assumption is that at most one of the three members
has forgotten anything. The invariant is:

    Of any two running members, at least one holds every confirmed write.

- If the other two are running, a member starts once they have both been shown to hold everything.
- Otherwise it needs to see all three logs. A confirmed write was on two disks, so it is still on one, and so it is in
  the most advanced log. That member starts first, and one more joins it: a pair can only elect a leader whose log is as
  advanced as both of theirs. The third is then in the first case.

The launchers store no decision and the membership never changes, so after a crash they simply decide again.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from msgspec import Struct

FOUNDING_TERM = 1  # of the entries that list the members; nobody is ever elected in it


class Position(NamedTuple):
    """The end of a Raft log. Positions compare as Raft compares logs."""

    term: int
    entry: int


class MemberReport(Struct, frozen=True):
    """What one launcher tells the others about its member."""

    position: Position | None  # None without a log
    running: bool
    leads: bool
    has_served: bool  # stored outside the data folder, to tell an emptied disk from that of a new cluster


@dataclass(frozen=True)
class Wait:
    """The member must not start yet."""

    reason: str


@dataclass(frozen=True)
class Start:
    """The member may start now."""

    reason: str


@dataclass(frozen=True)
class CatchUpOthers:
    """Show that both other members hold every confirmed write, then start."""


def founded(reports: Mapping[str, MemberReport | None]) -> bool:
    """Whether these members have ever elected a leader."""
    return has_log(reports) or any(report and report.has_served for report in reports.values())


def has_log(reports: Mapping[str, MemberReport | None]) -> bool:
    """Whether any disk holds something of a cluster that has elected a leader."""
    return any(one and one.position and one.position.term > FOUNDING_TERM for one in reports.values())


def decide_accepting_loss(reports: Mapping[str, MemberReport | None]) -> Wait | Start:
    """With no log left, the members found a new cluster. They must not do so beside a disk that has one."""
    if not has_log(reports) and (silent := sorted(name for name, report in reports.items() if report is None)):
        return Wait(f"waiting for {' and '.join(silent)}, to see whether any disk has data")
    return Start("told to accept loss")


def decide(me: str, reports: Mapping[str, MemberReport | None]) -> Wait | Start | CatchUpOthers:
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

    def rank(name: str) -> tuple[Position, bool, str]:
        return heard[name].position or Position(0, 0), heard[name].running, name

    best, *rest = sorted(heard, key=rank, reverse=True)
    if not heard[best].running:
        return Start("this log is the most advanced") if me == best else Wait(f"waiting for {best}, whose log is ahead")
    if heard[best].leads:
        # That leader still trusts this member's old acknowledgements. Alone, it resigns within two election timeouts.
        return Wait(f"waiting for {best} to notice that it has no quorum")
    if me == rest[0]:
        return Start(f"joining {best}, whose log is the most advanced")
    return Wait(f"waiting for {best} and {rest[0]} to form a quorum")
