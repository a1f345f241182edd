"""Indexes what the workers and coordinators of one attempt wrote. The checks are in other modules."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property

from .reading import Event

SETUP = -1  # the iteration in which blocks are made


@dataclass(slots=True)
class IterationRun:
    """Consecutive iterations that a worker computed under one epoch."""

    epoch: int
    first: int
    last: int
    entered: int | None  # the epoch that the worker had last entered


class Worker:
    """One worker's history. Its `computed` lines are folded into `runs`, and the others are in `lines_of`, by kind."""

    def __init__(self, head: Event, events: list[Event]) -> None:
        self.task: int = head["seat"]
        self.machine: str = head["machine"]
        self.runs: list[IterationRun] = []
        self.lines_of: defaultdict[str, list[Event]] = defaultdict(list)  # each gains `after`, the last iteration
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
                    self.runs.append(
                        run := IterationRun(event["epoch"], event["iteration"], event["iteration"], entered)
                    )
            else:
                entered = event["epoch"] if kind == "enter" else entered
                event["after"] = run.last if run else None
                self.lines_of[kind].append(event)

    @cached_property
    def reached(self) -> dict[int, int]:
        """The last iteration that it computed under each epoch."""
        return {run.epoch: run.last for run in self.runs}

    @cached_property
    def taken(self) -> set[tuple[int, int, int]]:
        """(iteration, block, from whom)"""
        return {(event["iteration"], event["block"], event["from"]) for event in self.lines_of["took"]}

    @cached_property
    def given(self) -> set[tuple[int, int, int]]:
        """(iteration, block, to whom)"""
        return {
            (event["iteration"], block, to)
            for event in self.lines_of["gave"]
            for block, to in zip(event["blocks"], event["to"], strict=True)
        }

    @cached_property
    def acknowledged(self) -> set[tuple[int, int, int]]:
        """(iteration, block, by whom)"""
        return {(event["iteration"], event["block"], event["by"]) for event in self.lines_of["acknowledged"]}


class Epoch:
    """One partition map, which holds from the iteration `first` until the next epoch begins."""

    def __init__(self, event: Event) -> None:
        self.number: int = event["number"]
        self.first: int = event["first"]
        self.owners: list[int] = event["owners"]
        self.blocks: dict[int, list[int]] = {}  # of each member
        for block, task in enumerate(self.owners):
            self.blocks.setdefault(task, []).append(block)


class Attempt:
    """The histories of one run of a job, from a start or a restore until it ends or is rolled back."""

    def __init__(self, job: str, number: int) -> None:
        self.job, self.number = job, number
        self.workers: dict[int, Worker] = {}
        self.coordinators: dict[int, tuple[Event, list[Event]]] = {}  # a successor has a higher number

    def __str__(self) -> str:
        return f"job {self.job}, attempt {self.number}"

    @cached_property
    def lines(self) -> list[Event]:
        """The coordinators' lines, in the order in which they were in charge."""
        return [event for task in sorted(self.coordinators) for event in self.coordinators[task][1]]

    @cached_property
    def lines_of(self) -> defaultdict[str, list[Event]]:
        """The coordinators' lines, by kind."""
        lines_of = defaultdict(list)
        for event in self.lines:
            lines_of[event["e"]].append(event)
        return lines_of

    @cached_property
    def epochs(self) -> dict[int, Epoch]:
        return {event["number"]: Epoch(event) for event in self.lines_of["epoch"]}

    @cached_property
    def _by_first(self) -> list[Epoch]:
        return sorted(self.epochs.values(), key=lambda epoch: epoch.first)

    def epoch_of(self, iteration: int) -> Epoch | None:
        place = bisect_right(self._by_first, iteration, key=lambda epoch: epoch.first)
        return self._by_first[place - 1] if place else None

    def service(self) -> Iterator[tuple[str, float, float]]:
        """Yields each machine on which the attempt finished work, with the start and end of that work."""
        for worker in self.workers.values():
            if worker.runs:
                yield worker.machine, worker.lines_of["enter"][0]["t"], worker.computed_until
        for head, events in self.coordinators.values():
            if ends := [event["t"] for event in events if event["e"] == "iteration"]:
                yield head["machine"], head["t"], ends[-1]
