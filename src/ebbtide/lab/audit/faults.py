"""Counts injected faults, and how many of them the coordinators' own lines place inside a handoff."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from .attempts import Attempt
from .checks import FaultCounts
from .reading import Event
from .records import JobRecord


@dataclass(frozen=True)
class HandoffTimes:
    """The times of one handoff, according to its coordinator's history."""

    began: float  # when the workers were told to prepare
    announced: float  # when its first new epoch was announced; infinite if none was
    ended: float
    finished: bool  # false if the handoff was cut short, at `ended`


def handoffs(attempt: Attempt, record: JobRecord, deaths: Mapping[object, float]) -> Iterator[HandoffTimes]:
    """The attempt's handoffs. `deaths` says when tasks, keyed by (job, number), and machines were seen to end."""
    never = float("inf")
    for task, (head, events) in attempt.coordinators.items():
        began = announced = never
        for event in events:
            kind = event["e"]
            if began < never and kind in ("prepare", "change", "declined", "succeeded", "broken"):
                yield HandoffTimes(began, announced, event["t"], kind in ("change", "succeeded"))
                began = announced = never
            if kind == "prepare":
                began = event["t"]
            elif kind == "epoch" and began < never:
                announced = min(announced, event["t"])
            elif kind == "offer" and event["final"]:
                began = never
        if began < never:
            ends = deaths.get((attempt.job, task)), deaths.get(head["machine"]), record.closed.get(attempt.number)
            yield HandoffTimes(began, announced, min(filter(None, ends), default=events[-1]["t"]), False)


def count_faults(injected: list[Event], by_job: Mapping[str, list[HandoffTimes]]) -> FaultCounts:
    """Each fault took effect between its `at` and its `by`. Its `handoff` names the job at which it was aimed."""
    counts = FaultCounts(len(injected))
    for fault in injected:
        # A handoff that this very fault cut short may have ended before the injector got its confirmation.
        inside = [
            one
            for one in by_job.get(fault.get("handoff") or "", ())
            if one.began <= fault["at"] and fault["by" if one.finished else "at"] <= one.ended
        ]
        counts.in_handoff += bool(inside)
        counts.handoff_faults_at += [fault["at"]] if inside else []
        counts.in_switch += any(one.announced <= fault["at"] for one in inside)
        struck, within = counts.by_kind.get(fault["what"], (0, 0))
        counts.by_kind[fault["what"]] = struck + 1, within + bool(inside)
    return counts
