"""What the workers and coordinators of one term wrote, sorted for look-up. It judges nothing."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

from .reading import Event

SETUP = -1  # the iteration in which blocks are made


@dataclass(slots=True)
class Run:
    """Consecutive iterations that a worker computed under one epoch."""

    epoch: int
    first: int
    last: int
    entered: int | None  # the epoch that it had last taken up


class Worker:
    def __init__(self, head: Event, events: list[Event]) -> None:
        self.seat: int = head["seat"]
        self.machine: str = head["machine"]
        self.runs: list[Run] = []
        self.said: defaultdict[str, list[Event]] = defaultdict(list)  # all but `computed`, each with an `after`
        self.opened: float = head["t"]
        self.computed_until = self.opened
        run = entered = None
        for event in events:
            kind = event["e"]
            if kind == "computed":
                self.computed_until = event["t"]
                if run and event["iteration"] == run.last + 1 and event["epoch"] == run.epoch == entered:
                    run.last += 1
                else:
                    self.runs.append(run := Run(event["epoch"], event["iteration"], event["iteration"], entered))
            else:
                entered = event["epoch"] if kind == "enter" else entered
                event["after"] = run.last if run else None
                self.said[kind].append(event)

    @cached_property
    def reached(self) -> dict[int, int]:
        """The last iteration that it computed under each epoch."""
        return {run.epoch: run.last for run in self.runs}

    @cached_property
    def taken(self) -> set[tuple[int, int, int]]:
        """(iteration, block, from whom)"""
        return {(event["iteration"], event["block"], event["from"]) for event in self.said["took"]}

    @cached_property
    def given(self) -> set[tuple[int, int, int]]:
        """(iteration, block, to whom)"""
        return {
            (event["iteration"], block, to)
            for event in self.said["gave"]
            for block, to in zip(event["blocks"], event["to"], strict=True)
        }

    @cached_property
    def acknowledged(self) -> set[tuple[int, int, int]]:
        """(iteration, block, by whom)"""
        return {(event["iteration"], event["block"], event["by"]) for event in self.said["acknowledged"]}


class Epoch:
    def __init__(self, event: Event) -> None:
        self.number: int = event["number"]
        self.first: int = event["first"]
        self.owners: list[int] = event["owners"]
        self.blocks: dict[int, list[int]] = {}  # of each member
        for block, seat in enumerate(self.owners):
            self.blocks.setdefault(seat, []).append(block)


class Term:
    def __init__(self, job: str, number: int) -> None:
        self.job, self.number = job, number
        self.workers: dict[int, Worker] = {}
        self.coordinators: dict[int, tuple[Event, list[Event]]] = {}  # a successor has a higher seat

    def __str__(self) -> str:
        return f"job {self.job}, term {self.number}"

    @cached_property
    def story(self) -> list[Event]:
        """The coordinators' lines, in the order in which they were in charge."""
        return [event for seat in sorted(self.coordinators) for event in self.coordinators[seat][1]]

    @cached_property
    def said(self) -> defaultdict[str, list[Event]]:
        said = defaultdict(list)
        for event in self.story:
            said[event["e"]].append(event)
        return said

    @cached_property
    def epochs(self) -> dict[int, Epoch]:
        return {event["number"]: Epoch(event) for event in self.said["epoch"]}

    @cached_property
    def _by_first(self) -> list[Epoch]:
        return sorted(self.epochs.values(), key=lambda epoch: epoch.first)

    def epoch_of(self, iteration: int) -> Epoch | None:
        place = bisect_right(self._by_first, iteration, key=lambda epoch: epoch.first)
        return self._by_first[place - 1] if place else None

    def service(self) -> Iterator[tuple[str, float, float]]:
        """The machines on which work was finished, and from when to when."""
        for worker in self.workers.values():
            if worker.runs:
                yield worker.machine, worker.said["enter"][0]["t"], worker.computed_until
        for head, events in self.coordinators.values():
            if ends := [event["t"] for event in events if event["e"] == "iteration"]:
                yield head["machine"], head["t"], ends[-1]
