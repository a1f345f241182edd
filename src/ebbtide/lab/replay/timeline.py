"""Reads each job's iterations, resizes and machines from its coordinators' histories."""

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

from ebbtide.lab.audit.machines import Interval
from ebbtide.lab.workload.costs import Costs
from ebbtide.lab.workload.report import Resize

USUAL_ITERATIONS = 20

Event = dict[str, Any]


@dataclass
class Attempt:
    """One unbroken run of a job, under any number of coordinators. Times are Unix times."""

    epochs: dict[int, Event] = field(default_factory=dict)
    iterations: dict[int, Event] = field(default_factory=dict)
    changes: list[Event] = field(default_factory=list)
    machines: dict[int, str] = field(default_factory=dict)  # of its coordinators, by task
    opened: float = float("inf")

    def read(self, opening: Event, events: Iterable[Event]) -> None:
        """Adds one coordinator's file."""
        self.machines[opening["seat"]] = opening["machine"]
        self.opened = min(self.opened, opening["t"])
        for event in events:
            if (kind := event["e"]) == "epoch":
                self.epochs[event["number"]] = event
            elif kind == "iteration":
                self.iterations[event["iteration"]] = event
            elif kind == "change":
                self.changes.append(event)

    def pause_s(self, change: Event, costs: Costs | None, speed: float) -> float:
        """The time that a resize cost, in the workload's seconds: its iterations' overhead above the usual.

        A program's rounds have no stated `costs`, so its pause is the one that its coordinator measured.
        """
        if costs is None:
            return float(change["pause_s"] * speed)

        def overheads(first: int, stop: int) -> Iterator[float]:
            for number in range(first, stop):
                if (seen := self.iterations.get(number)) and (epoch := self.epochs.get(seen["epoch"])):
                    edges = np.arange(len(epoch["owners"]) + 1) * costs.job.blocks // len(epoch["owners"])
                    owners = np.repeat(epoch["owners"], np.diff(edges))  # of the workload's blocks, and not of ranks
                    busiest_s = float(np.bincount(owners, costs.blocks(number)).max())
                    yield seen["wall_s"] * speed - costs.job.serial_s - busiest_s

        began = change["began"]
        # An attempt's first iteration includes its restore, which would pass for usual and hide the pause.
        since = max(began - USUAL_ITERATIONS, min(self.iterations, default=0) + 1)
        usual_s = statistics.fmean(list(overheads(since, began)) or [0.0])
        return sum(max(0.0, overhead_s - usual_s) for overhead_s in overheads(began, change["last"] + 1))

    def service(self) -> Iterator[tuple[str, Interval]]:
        """When each machine had a member or the coordinator of an iteration that was finished."""
        in_order = (self.iterations[number] for number in sorted(self.iterations))
        for number, iterations in itertools.groupby(in_order, lambda seen: seen["epoch"]):
            if epoch := self.epochs.get(number):
                run = list(iterations)
                for machine in {*epoch["machines"].values(), self.machines.get(epoch["coordinator"], "")} - {""}:
                    yield machine, (run[0]["t"] - run[0]["wall_s"], run[-1]["t"])


@dataclass
class Timeline:
    """One job's attempts, oldest first."""

    attempts: list[Attempt] = field(default_factory=list)

    def resizes(self, costs: Costs | None, speed: float, seconds: Callable[[float], float]) -> list[Resize]:
        return [
            Resize(
                round(seconds(change["t"]), 3),
                change["iteration"],
                change["from_workers"],
                change["to_workers"],
                round(attempt.pause_s(change, costs, speed), 6),
            )
            for attempt in self.attempts
            for change in sorted(attempt.changes, key=lambda change: change["iteration"])
        ]

    def service(self) -> Iterator[tuple[str, Interval]]:
        for attempt in self.attempts:
            yield from attempt.service()

    def outages(self) -> list[Interval]:
        """From the last iteration that one attempt finished to the first that the next one did."""
        ends = [[seen["t"] for seen in attempt.iterations.values()] for attempt in self.attempts if attempt.iterations]
        return [(max(before), min(after)) for before, after in itertools.pairwise(ends)]


def read_timelines(history: Path) -> defaultdict[str, Timeline]:
    """By job id."""
    attempts: defaultdict[tuple[str, int], Attempt] = defaultdict(Attempt)
    for path in history.glob("coordinator-*.jsonl"):
        events = _events(path)
        if opening := next(events, None):
            attempts[opening["job"], opening["term"]].read(opening, events)
    timelines: defaultdict[str, Timeline] = defaultdict(Timeline)
    for job, attempt in sorted(attempts):
        timelines[job].attempts.append(attempts[job, attempt])
    return timelines


def _events(path: Path) -> Iterator[Event]:
    with contextlib.suppress(msgspec.DecodeError):  # a host that lost power may have torn the last line
        yield from map(msgspec.json.decode, path.read_bytes().splitlines())
