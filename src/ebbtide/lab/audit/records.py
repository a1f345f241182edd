"""Indexes what the controllers wrote, in the order in which it was committed. The checks are in other modules.

A controller writes a history line after it commits a change and before it acts on it. If it dies in between, the line
is missing. The next leader's `inherited` line then states the change, before anything follows from it.
"""

from collections import defaultdict
from collections.abc import Iterable

from .reading import Event

ENDED = ("completed", "failed", "cancelled")


def in_order(files: Iterable[tuple[Event, list[Event]]]) -> list[Event]:
    """Sorts by leader term, then by line. A deposed leader may write late, but only of its own term's commits."""
    events = []
    for _, lines in files:
        leader = 0
        for event in lines:
            leader = event.setdefault("leader", leader)
            events.append(event)
    return sorted(events, key=lambda event: event["leader"])


class JobRecord:
    """One job's state as the controllers recorded it, built up from their lines in commit order."""

    def __init__(self) -> None:
        self.events: list[Event] = []
        self.attempt = 1
        self.restores: dict[int, Event | None] = {1: None}  # by attempt
        self.closed: dict[int, float] = {}  # when each attempt ended
        self.saved: dict[str, Event] = {}  # by key
        self.copies: dict[str, Event] = {}  # the fast ones, by key
        self.restored_copies: dict[int, Event | None] = {}  # by attempt
        self.placed: dict[int, str] = {}  # every task's machine
        self.held: dict[int, str] = {}
        self.given_up: dict[int, float] = {}  # when each task was freed or found lost
        self.state: str | None = None  # the state in which the job ended, or None while it is unfinished
        self.endings: dict[int, str] = {}  # by attempt, since a job that is resumed ends again
        self.origin: Event | None = None  # the checkpoint copied from the job that this one started from
        self.damaged = False  # an attempt could not read its checkpoint
        self.restarts: set[int] = set()  # the attempts before which the job's checkpoints were set aside
        self._set_aside: str | None = None  # the key of the newest of those checkpoints

    def add(self, event: Event) -> None:
        self.events.append(event)
        if event.get("origin"):
            self.origin = self.restores[1] = event["origin"]
        match event["e"]:
            case "assignment":
                self._hold(tasks_of(event))
            case "freed":
                self._drop(event["seats"], event["t"])
            case "lost":
                self.given_up.setdefault(event["seat"], event["t"])
            case "saved" | "resaved" | "exited":
                self.saved[event["key"]] = event
            case "copy":
                self.copies[event["key"]] = event
            case "damaged" | "turned_to":
                self.damaged = True
            case "set_aside":
                self.restarts.add(self.attempt + 1)
                self._set_aside = event.get("key")
            case "term":
                self._enter(event)
                self._drop(list(self.held), event["t"])
            case "ended":
                self._end(event)
                self._drop(list(self.held), event["t"])
            case "inherited":
                tasks = {int(task): machine for task, machine in event["seats"].items()}
                if (aside := event.get("set_aside")) and aside["key"] != self._set_aside:
                    self.restarts.add(event["term"])  # a leader died before it could say so
                    self._set_aside = aside["key"]
                self._enter(event)
                self._drop(self.held.keys() - tasks.keys(), event["t"])
                self._hold(tasks)
                for task in event["lost"]:
                    self.given_up.setdefault(task, event["t"])
                self.saved |= {ref["key"]: ref for ref in event["checkpoints"]}
                if copy := copy_in(event, "copy"):
                    self.copies[copy["key"]] = copy
                if event["state"] in ENDED:
                    self._end(event)

    def run_of(self, attempt: int) -> int:
        """How often the job had started again, when this attempt began."""
        return sum(first <= attempt for first in self.restarts)

    def _enter(self, event: Event) -> None:
        for attempt in range(self.attempt, event["term"]):
            self.closed.setdefault(attempt, event["t"])
        if event["term"] > self.attempt:
            self.state = None
        self.attempt = event["term"]
        self.restores.setdefault(self.attempt, event["restore"])
        self.restored_copies.setdefault(self.attempt, copy_in(event, "restore_copy"))

    def _end(self, event: Event) -> None:
        self.state = self.endings[self.attempt] = event["state"]
        self.closed.setdefault(self.attempt, event["t"])

    def _hold(self, tasks: dict[int, str]) -> None:
        self.held |= tasks
        for task, machine in tasks.items():
            self.placed.setdefault(task, machine)

    def _drop(self, tasks: Iterable[int], at: float) -> None:
        for task in tasks:
            self.held.pop(task, None)
            self.given_up.setdefault(task, at)


def copy_in(event: Event, name: str) -> Event | None:
    """A fast copy that the line names, in the form of a `copy` line."""
    return (
        {**copy["ref"], "holders": copy["holders"], "spares": copy.get("spares", 1)}
        if (copy := event.get(name))
        else None
    )


def tasks_of(assignment: Event) -> dict[int, str]:
    """The machine of each task that an assignment names, including its coordinator."""
    tasks = {int(task): machine for task, machine in assignment["workers"].items()}
    return tasks | {assignment["coordinator"]: assignment["coordinator_machine"]}


def by_job(events: list[Event]) -> defaultdict[str, JobRecord]:
    jobs: defaultdict[str, JobRecord] = defaultdict(JobRecord)
    for event in events:
        if event.get("job"):
            jobs[event["job"]].add(event)
    return jobs
