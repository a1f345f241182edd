"""Promise 1: every worker that computes an iteration sees the same members and the same map."""

from itertools import pairwise

from .reading import Event
from .terms import Term
from .verdict import Checks


def judge_term(checks: Checks, term: Term) -> None:
    _maps(checks, term)
    _runs(checks, term)
    _iterations(checks, term)


def judge_leaders(checks: Checks, controllers: list[tuple[Event, list[Event]]]) -> None:
    spells: set[int] = set()
    for _, events in controllers:
        for number in (event["leader"] for event in events if event["e"] == "leading"):
            checks["one-leader"].expect(number not in spells, "spell %d was begun twice", number)
            spells.add(number)


def _maps(checks: Checks, term: Term) -> None:
    expect = checks["one-map"].expect
    for old, new in pairwise(term.said["epoch"]):
        follows = new["number"] == old["number"] + 1 and new["first"] > old["first"]
        expect(
            follows and len(new["owners"]) == len(old["owners"]),
            "%s: epoch %d from iteration %d does not follow epoch %d from %d",
            *(term, new["number"], new["first"], old["number"], old["first"]),
        )
    views: dict[int, str] = {}
    for seat, worker in term.workers.items():
        for entry in worker.said["enter"]:
            number = entry["epoch"]
            epoch = term.epochs.get(number)
            as_named = epoch and (entry["first"], entry["blocks"]) == (epoch.first, epoch.blocks.get(seat, []))
            expect(as_named, "%s: seat %d took up an epoch %d that no coordinator named so", term, seat, number)
            same = views.setdefault(number, entry["map"]) == entry["map"]
            expect(same, "%s: seat %d saw another map of epoch %d than its peers", term, seat, number)


def _runs(checks: Checks, term: Term) -> None:
    for seat, worker in term.workers.items():
        for run in worker.runs:
            epoch = term.epochs.get(run.epoch)
            named = epoch and term.epoch_of(run.first) is epoch is term.epoch_of(run.last) and seat in epoch.blocks
            checks["one-epoch"].facts += run.last - run.first
            checks["one-epoch"].expect(
                named and run.entered == run.epoch,
                "%s: seat %d computed iterations %d to %d under epoch %d, which was not named for it and them",
                *(term, seat, run.first, run.last, run.epoch),
            )
            checks["once-each"].expect(
                epoch is None or run.first == epoch.first,
                "%s: seat %d skipped or repeated work before iteration %d",
                *(term, seat, run.first),
            )
        for old, new in pairwise(worker.runs):
            checks["once-each"].expect(
                new.first > old.last, "%s: seat %d computed iteration %d twice", term, seat, new.first
            )


def _iterations(checks: Checks, term: Term) -> None:
    once = checks["once-each"]
    due = max(0, term.epochs[0].first) if 0 in term.epochs else None
    finished: dict[int, int] = {}
    for event in term.said["iteration"]:
        iteration, number = event["iteration"], event["epoch"]
        once.expect(iteration == due, "%s: iteration %d ended when %s was due", term, iteration, due)
        due = iteration + 1
        epoch = term.epoch_of(iteration)
        if checks["one-epoch"].expect(
            epoch and epoch.number == number, "%s: iteration %d ended under the wrong epoch", term, iteration
        ):
            finished[number] = iteration
    for number, last in finished.items():
        for seat in term.epochs[number].blocks:
            worker = term.workers.get(seat)
            checks["complete"].expect(worker, "%s: member %d has left no record", term, seat)
            if worker:
                computed = worker.reached.get(number, last - 1) >= last
                once.expect(computed, "%s: iteration %d ended without seat %d", term, last, seat)
