"""Promises 3 and 4 for whole machines: none is released while in use, and none is leaked for long.

A machine is leaked while the cloud bills it, no running leader tracks it in its ledger, and it computes for no job.
A host of one's own bills its machine for as long as it says that it holds it.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby

from .checks import Checks
from .reading import SKEW_S, Event
from .records import JobRecord, tasks_of

LEAK_S = 120.0
ASLEEP_S = 3.0  # a leader writes a line every second, so after this long it was not running
WAKING_S = 10.0  # after a pause, a simulated cloud has heard from its hosts within this long
HOLDING_S = 10.0  # a host says every 2 s which machine it holds, so after this long it was not running
TRACKED_STATES = ("queued", "booting", "up", "draining")
VOLUNTARY_REASONS = ("empty", "drained", "still booting", "still queued")  # how an unforced release's reason begins

Interval = tuple[float, float]


def judge_releases(
    checks: Checks,
    records: list[Event],
    reapers: list[Event],
    agents: list[tuple[Event, list[Event]]],
    used: Mapping[str, list[Interval]],
) -> None:
    """Checks that a release is recorded before the machine is ended, and that the machine is never used again."""
    expect = checks["machine-empty"].expect
    jobs: defaultdict[str, JobRecord] = defaultdict(JobRecord)
    jobs_on: defaultdict[str, set[str]] = defaultdict(set)  # the jobs that ever had a task there
    released: set[str] = set()
    for event in records:
        kind = event["e"]
        if kind == "assignment":
            for task, machine in tasks_of(event).items():
                if task not in jobs[event["job"]].placed:
                    expect(machine not in released, "job %s was put on %s, already released", event["job"], machine)
        if event.get("job"):
            jobs[event["job"]].add(event)
            if kind in ("assignment", "inherited"):
                for machine in jobs[event["job"]].held.values():
                    jobs_on[machine].add(event["job"])
        elif kind == "leading":
            for machine, state in event["states"].items():
                checks["inherited"].expect(
                    machine not in released or state not in TRACKED_STATES,
                    "leader %d found %s in service, though its release had been recorded",
                    *(event["leader"], machine),
                )
                if state not in TRACKED_STATES:
                    released.add(machine)
        elif kind == "pool" and event["kind"] == "releasing":
            machine = event["machine"]
            released.add(machine)
            if event["text"].startswith(VOLUNTARY_REASONS):
                left = sorted(job for job in jobs_on[machine] if machine in jobs[job].held.values())
                expect(not left, "%s was released while jobs %s had tasks on it", machine, left)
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
    checks: Checks,
    records: list[Event],
    clouds: list[list[Event]],
    agents: list[tuple[Event, list[Event]]],
    used: Mapping[str, list[Interval]],
    end: float,
    hosts: Iterable[Event] = (),
) -> float:
    """Checks that no machine was leaked for over `LEAK_S`. Returns the longest leak, in real seconds."""
    off_at = {head["machine"]: e["t"] for head, events in agents for e in events if e["e"] == "powering_off"}
    billed = [*_billed(clouds, off_at, end), *_held(hosts)]
    tracked, known = _tracked(records), {machine for machine, _ in billed}
    for machine in sorted({*used, *tracked}):
        checks["no-leak"].expect(machine in known, "machine %s is in no cloud's or host's history", machine)
    longest_s = 0.0
    for machine, whole in billed:
        gap_s = longest_gap(whole, [*tracked.get(machine, ()), *used.get(machine, ())])
        checks["no-leak"].expect(gap_s <= LEAK_S + SKEW_S, "machine %s leaked for %.1f s", machine, gap_s)
        longest_s = max(longest_s, gap_s)
    return longest_s


def longest_gap(whole: Interval, covered: list[Interval]) -> float:
    """The longest part of `whole` that no interval covers."""
    (reached, end), longest = whole, 0.0
    for since, until in sorted([*covered, (end, end)]):
        longest, reached = max(longest, min(since, end) - reached), max(reached, until)
    return longest


def _billed(clouds: list[list[Event]], off_at: Mapping[str, float], end: float) -> Iterator[tuple[str, Interval]]:
    runs = sorted(filter(None, clouds), key=lambda events: events[0]["t"])
    for events in runs:
        ended: dict[str, float] = {event["machine"]: event["t"] for event in events if event["e"] == "ended"}
        # A paused cloud sees an end only as it wakes. Then, and only then, the machine's own word counts.
        for pause in (event for event in events if event["e"] == "was_paused"):
            for machine in ended.keys() & off_at.keys():
                if abs(ended[machine] - pause["t"]) <= WAKING_S:
                    ended[machine] = min(ended[machine], max(off_at[machine], pause["t"] - pause["for_s"]))
        # A simulated cloud that is killed takes its machines with it.
        stopped: float = end if events is runs[-1] else events[-1]["t"]
        for event in events:
            if event["e"] == "requested":
                yield event["machine"], (event["t"], ended.get(event["machine"], stopped))


def _held(hosts: Iterable[Event]) -> Iterator[tuple[str, Interval]]:
    """Each unbroken time for which a running host held a machine. The bill leaves out a host that has fallen silent."""
    spells: defaultdict[str, list[Interval]] = defaultdict(list)
    for event in (event for event in hosts if event["e"] == "holding"):
        own, now = spells[event["machine"]], event["t"]
        own.append((own.pop()[0] if own and now - own[-1][1] <= HOLDING_S else now, now))
    return ((machine, spell) for machine, own in spells.items() for spell in own)


def _tracked(records: list[Event]) -> defaultdict[str, list[Interval]]:
    """By machine, the intervals in which a running leader had it in its ledger and had not begun to release it."""
    intervals = defaultdict(list)
    for _, leader_term in groupby(records, key=lambda event: event["leader"]):
        since: dict[str, float] = {}
        released, heard = set(), 0.0
        for event in leader_term:
            kind, now = event["e"], float(event["t"])
            if kind == "deposed":
                break
            if now - heard > ASLEEP_S:
                for machine in since:
                    intervals[machine].append((since[machine], heard))
                since = dict.fromkeys(since, now)
            heard, found = now, []
            if kind == "leading":
                found = [machine for machine, state in event["states"].items() if state in TRACKED_STATES]
            elif kind == "launched":
                found = event["machines"]
            elif kind == "pool" and event["kind"] in (*TRACKED_STATES, "boot-failed"):
                found = [event["machine"]]
            elif kind == "pool" and event["kind"] == "releasing":
                released.add(machine := event["machine"])
                intervals[machine].append((since.pop(machine, now), now))
            for machine in found:
                if machine not in released:
                    since.setdefault(machine, now)
        for machine in since:
            intervals[machine].append((since[machine], heard))
    return intervals
