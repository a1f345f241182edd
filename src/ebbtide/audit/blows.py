"""Counts injected faults, and how many of them the coordinators' own lines place inside a handoff."""

from collections.abc import Iterator, Mapping
from dataclasses import dataclass

from .reading import Event
from .records import JobRecord
from .terms import Term
from .verdict import Faults


@dataclass(frozen=True)
class Handoff:
    began: float  # its parties were told to prepare
    named: float  # its first epoch was named; infinite if none was
    ended: float
    finished: bool  # or else it was cut short, at `ended`


def handoffs(term: Term, record: JobRecord, deaths: Mapping[object, float]) -> Iterator[Handoff]:
    """`deaths` says when seats, as (job, number), and machines were seen to end."""
    never = float("inf")
    for seat, (head, events) in term.coordinators.items():
        began = named = never
        for event in events:
            kind = event["e"]
            if began < never and kind in ("prepare", "change", "declined", "succeeded", "broken"):
                yield Handoff(began, named, event["t"], kind in ("change", "succeeded"))
                began = named = never
            if kind == "prepare":
                began = event["t"]
            elif kind == "epoch" and began < never:
                named = min(named, event["t"])
            elif kind == "offer" and event["final"]:
                began = never
        if began < never:
            ends = deaths.get((term.job, seat)), deaths.get(head["machine"]), record.closed.get(term.number)
            yield Handoff(began, named, min(filter(None, ends), default=events[-1]["t"]), False)


def tally(blows: list[Event], spans: Mapping[str, list[Handoff]]) -> Faults:
    """A blow landed between its `at` and its `by`, and names in `handoff` the job at which it was aimed."""
    faults = Faults(len(blows))
    for blow in blows:
        # A handoff that the blow itself cut short may have ended before the injector heard back.
        inside = [
            span
            for span in spans.get(blow.get("handoff") or "", ())
            if span.began <= blow["at"] and blow["by" if span.finished else "at"] <= span.ended
        ]
        faults.in_handoff += bool(inside)
        faults.handoff_blows_at += [blow["at"]] if inside else []
        faults.in_switch += any(span.named <= blow["at"] for span in inside)
        struck, within = faults.by_kind.get(blow["what"], (0, 0))
        faults.by_kind[blow["what"]] = struck + 1, within + bool(inside)
    return faults
