"""What the controllers wrote, in the order in which it was committed. It judges nothing.

A controller notes a change after its commit and before it acts. One that dies in between leaves a hole, which its
successor's `inherited` fills before anything follows from the change.
"""

from collections import defaultdict
from collections.abc import Iterable

from .reading import Event

ENDED = ("completed", "failed", "cancelled")


def in_order(files: Iterable[tuple[Event, list[Event]]]) -> list[Event]:
    """By leader, then by line. A deposed leader may write late, but only of what it committed while it led."""
    events = []
    for _, lines in files:
        leader = 0
        for event in lines:
            leader = event.setdefault("leader", leader)
            events.append(event)
    return sorted(events, key=lambda event: event["leader"])


class JobRecord:
    def __init__(self) -> None:
        self.events: list[Event] = []
        self.term = 1
        self.restores: dict[int, Event | None] = {1: None}  # by term
        self.closed: dict[int, float] = {}  # when each term was put an end to
        self.saved: dict[str, Event] = {}  # by key
        self.placed: dict[int, str] = {}  # every seat's machine
        self.held: dict[int, str] = {}
        self.given_up: dict[int, float] = {}  # when each seat was freed or found lost
        self.state: str | None = None  # while it has ended
        self.endings: dict[int, str] = {}  # by term, since a job that is resumed ends again
        self.origin: Event | None = None  # its copy of the state of the job that it started from

    def add(self, event: Event) -> None:
        self.events.append(event)
        if event.get("origin"):
            self.origin = self.restores[1] = event["origin"]
        match event["e"]:
            case "assignment":
                self._hold(seats_of(event))
            case "freed":
                self._drop(event["seats"], event["t"])
            case "lost":
                self.given_up.setdefault(event["seat"], event["t"])
            case "saved" | "resaved":
                self.saved[event["key"]] = event
            case "term":
                self._enter(event)
                self._drop(list(self.held), event["t"])
            case "ended":
                self._end(event)
                self._drop(list(self.held), event["t"])
            case "inherited":
                seats = {int(seat): machine for seat, machine in event["seats"].items()}
                self._enter(event)
                self._drop(self.held.keys() - seats.keys(), event["t"])
                self._hold(seats)
                for seat in event["lost"]:
                    self.given_up.setdefault(seat, event["t"])
                self.saved |= {ref["key"]: ref for ref in event["checkpoints"]}
                if event["state"] in ENDED:
                    self._end(event)

    def _enter(self, event: Event) -> None:
        for term in range(self.term, event["term"]):
            self.closed.setdefault(term, event["t"])
        if event["term"] > self.term:
            self.state = None
        self.term = event["term"]
        self.restores.setdefault(self.term, event["restore"])

    def _end(self, event: Event) -> None:
        self.state = self.endings[self.term] = event["state"]
        self.closed.setdefault(self.term, event["t"])

    def _hold(self, seats: dict[int, str]) -> None:
        self.held |= seats
        for seat, machine in seats.items():
            self.placed.setdefault(seat, machine)

    def _drop(self, seats: Iterable[int], at: float) -> None:
        for seat in seats:
            self.held.pop(seat, None)
            self.given_up.setdefault(seat, at)


def seats_of(assignment: Event) -> dict[int, str]:
    seats = {int(seat): machine for seat, machine in assignment["workers"].items()}
    return seats | {assignment["coordinator"]: assignment["coordinator_machine"]}


def by_job(events: list[Event]) -> defaultdict[str, JobRecord]:
    jobs: defaultdict[str, JobRecord] = defaultdict(JobRecord)
    for event in events:
        if event.get("job"):
            jobs[event["job"]].add(event)
    return jobs
