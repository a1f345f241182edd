"""Promises 3 and 4 for whole machines: none goes while in use, and none is billed for long in nobody's care."""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from itertools import groupby

from .reading import SKEW_S, Event
from .records import JobRecord, seats_of
from .verdict import Checks

LEAK_S = 120.0
ASLEEP_S = 3.0  # a leader writes a line every second, so after this long it was not running
IN_CARE = ("booting", "up", "draining")
BY_CHOICE = ("empty", "drained", "still booting")  # how the reason begins, when nothing forced a release

Span = tuple[float, float]


def judge_releases(
    checks: Checks,
    records: list[Event],
    reapers: list[Event],
    agents: list[tuple[Event, list[Event]]],
    used: Mapping[str, list[Span]],
) -> None:
    expect = checks["machine-empty"].expect
    jobs: defaultdict[str, JobRecord] = defaultdict(JobRecord)
    tenants: defaultdict[str, set[str]] = defaultdict(set)  # the jobs that ever had a seat there
    released: set[str] = set()
    for event in records:
        kind = event["e"]
        if kind == "assignment":
            for seat, machine in seats_of(event).items():
                if seat not in jobs[event["job"]].placed:
                    expect(machine not in released, "job %s was put on %s, already released", event["job"], machine)
        if event.get("job"):
            jobs[event["job"]].add(event)
            if kind in ("assignment", "inherited"):
                for machine in jobs[event["job"]].held.values():
                    tenants[machine].add(event["job"])
        elif kind == "leading":
            for machine, state in event["states"].items():
                checks["inherited"].expect(
                    machine not in released or state not in IN_CARE,
                    "leader %d found %s in service, though its release had been recorded",
                    *(event["leader"], machine),
                )
                if state not in IN_CARE:
                    released.add(machine)
        elif kind == "pool" and event["kind"] == "releasing":
            machine = event["machine"]
            released.add(machine)
            if event["text"].startswith(BY_CHOICE):
                left = sorted(job for job in tenants[machine] if machine in jobs[job].held.values())
                expect(not left, "%s was released while jobs %s had seats on it", machine, left)
        elif kind == "terminate":
            for machine in event["machines"]:
                expect(machine in released, "%s was terminated before its release was recorded", machine)
    for head, events in agents:
        if any(event["e"] == "powering_off" and event["why"].startswith("released") for event in events):
            expect(head["machine"] in released, "%s was told to power off, with no release on record", head["machine"])
    for event in reapers:
        for machine in event["machines"] if event["e"] == "reaping" else ():
            expect(machine not in used, "the reaper ended %s, which was at work", machine)


def judge_leaks(
    checks: Checks, records: list[Event], clouds: list[list[Event]], used: Mapping[str, list[Span]], end: float
) -> float:
    """Returns the longest leak, in real seconds."""
    billed = dict(_billed(clouds, end))
    cared = _cared(records)
    for machine in sorted({*used, *cared}):
        checks["no-leak"].expect(machine in billed, "machine %s is in no cloud's books", machine)
    longest_s = 0.0
    for machine, whole in billed.items():
        gap_s = longest_gap(whole, [*cared.get(machine, ()), *used.get(machine, ())])
        checks["no-leak"].expect(gap_s <= LEAK_S + SKEW_S, "machine %s leaked for %.1f s", machine, gap_s)
        longest_s = max(longest_s, gap_s)
    return longest_s


def longest_gap(whole: Span, covered: list[Span]) -> float:
    """The longest part of `whole` that no span covers."""
    (reached, end), longest = whole, 0.0
    for since, until in sorted([*covered, (end, end)]):
        longest, reached = max(longest, min(since, end) - reached), max(reached, until)
    return longest


def _billed(clouds: list[list[Event]], end: float) -> Iterator[tuple[str, Span]]:
    runs = sorted(filter(None, clouds), key=lambda events: events[0]["t"])
    for events in runs:
        ended: dict[str, float] = {event["machine"]: event["t"] for event in events if event["e"] == "ended"}
        # A simulated cloud that is killed takes its machines with it.
        stopped: float = end if events is runs[-1] else events[-1]["t"]
        for event in events:
            if event["e"] == "requested":
                yield event["machine"], (event["t"], ended.get(event["machine"], stopped))


def _cared(records: list[Event]) -> defaultdict[str, list[Span]]:
    """While a leader that was awake had the machine in its ledger, and was not yet trying to be rid of it."""
    spans = defaultdict(list)
    for _, spell in groupby(records, key=lambda event: event["leader"]):
        since: dict[str, float] = {}
        released, heard = set(), 0.0
        for event in spell:
            kind, now = event["e"], float(event["t"])
            if kind == "deposed":
                break
            if now - heard > ASLEEP_S:
                for machine in since:
                    spans[machine].append((since[machine], heard))
                since = dict.fromkeys(since, now)
            heard, found = now, []
            if kind == "leading":
                found = [machine for machine, state in event["states"].items() if state in IN_CARE]
            elif kind == "launched":
                found = event["machines"]
            elif kind == "pool" and event["kind"] in (*IN_CARE, "boot-failed"):
                found = [event["machine"]]
            elif kind == "pool" and event["kind"] == "releasing":
                released.add(machine := event["machine"])
                spans[machine].append((since.pop(machine, now), now))
            for machine in found:
                if machine not in released:
                    since.setdefault(machine, now)
        for machine in since:
            spans[machine].append((since[machine], heard))
    return spans
