"""What the coordinators' histories say of each job: its iterations, its resizes and the machines that served it."""

import contextlib
import itertools
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from ebbtide.audit.machines import Span
from ebbtide.workload.costs import Costs
from ebbtide.workload.report import Resize

USUAL_ITERATIONS = 20

Event = dict[str, Any]


@dataclass
class Term:
    """One unbroken run of a job, under any number of coordinators. Times are Unix times."""

    epochs: dict[int, Event] = field(default_factory=dict)
    iterations: dict[int, Event] = field(default_factory=dict)
    changes: list[Event] = field(default_factory=list)
    machines: dict[int, str] = field(default_factory=dict)  # of its coordinators, by seat
    opened: float = float("inf")

    def read(self, opening: Event, events: Iterable[Event]) -> None:
        """One coordinator's file."""
        self.machines[opening["seat"]] = opening["machine"]
        self.opened = min(self.opened, opening["t"])
        for event in events:
            if (kind := event["e"]) == "epoch":
                self.epochs[event["number"]] = event
            elif kind == "iteration":
                self.iterations[event["iteration"]] = event
            elif kind == "change":
                self.changes.append(event)

    def pause_s(self, change: Event, costs: Costs, speed: float) -> float:
        """In the workload's seconds. An iteration that was quicker than usual makes up for none that was slower."""

        def overheads(first: int, stop: int) -> Iterator[float]:
            for number in range(first, stop):
                if (seen := self.iterations.get(number)) and (epoch := self.epochs.get(seen["epoch"])):
                    busiest_s = float(np.bincount(epoch["owners"], costs.blocks(number)).max())
                    yield seen["wall_s"] * speed - costs.job.serial_s - busiest_s

        began = change["began"]
        # A term's first iteration includes its restore, which would pass for usual and hide the pause.
        since = max(began - USUAL_ITERATIONS, min(self.iterations, default=0) + 1)
        usual_s = statistics.fmean(list(overheads(since, began)) or [0.0])
        return sum(max(0.0, overhead_s - usual_s) for overhead_s in overheads(began, change["last"] + 1))

    def service(self) -> Iterator[tuple[str, Span]]:
        """When each machine had a member or the coordinator of an iteration that was finished."""
        in_order = (self.iterations[number] for number in sorted(self.iterations))
        for number, iterations in itertools.groupby(in_order, lambda seen: seen["epoch"]):
            if epoch := self.epochs.get(number):
                run = list(iterations)
                for machine in {*epoch["machines"].values(), self.machines.get(epoch["coordinator"], "")} - {""}:
                    yield machine, (run[0]["t"] - run[0]["wall_s"], run[-1]["t"])


@dataclass
class Timeline:
    """One job's terms, oldest first."""

    terms: list[Term] = field(default_factory=list)

    def resizes(self, costs: Costs, speed: float, seconds: Callable[[float], float]) -> list[Resize]:
        return [
            Resize(
                round(seconds(change["t"]), 3),
                change["iteration"],
                change["from_workers"],
                change["to_workers"],
                round(term.pause_s(change, costs, speed), 6),
            )
            for term in self.terms
            for change in sorted(term.changes, key=lambda change: change["iteration"])
        ]

    def service(self) -> Iterator[tuple[str, Span]]:
        for term in self.terms:
            yield from term.service()

    def outages(self) -> list[Span]:
        """From the last iteration that one term finished to the first that the next one did."""
        ends = [[seen["t"] for seen in term.iterations.values()] for term in self.terms if term.iterations]
        return [(max(before), min(after)) for before, after in itertools.pairwise(ends)]


def read_timelines(history: Path) -> defaultdict[str, Timeline]:
    """By job id."""
    terms: defaultdict[tuple[str, int], Term] = defaultdict(Term)
    for path in history.glob("coordinator-*.jsonl"):
        events = _events(path)
        if opening := next(events, None):
            terms[opening["job"], opening["term"]].read(opening, events)
    timelines: defaultdict[str, Timeline] = defaultdict(Timeline)
    for job, term in sorted(terms):
        timelines[job].terms.append(terms[job, term])
    return timelines


def _events(path: Path) -> Iterator[Event]:
    with contextlib.suppress(msgspec.DecodeError):  # a host that lost power may have torn the last line
        yield from map(msgspec.json.decode, path.read_bytes().splitlines())
