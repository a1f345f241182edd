"""Promise 3: a worker is released only after its blocks have been handed off and acknowledged."""

from collections import defaultdict
from itertools import pairwise

from .reading import SKEW_S, Event
from .records import JobRecord
from .terms import Term, Worker
from .verdict import Checks


def judge_term(checks: Checks, term: Term, record: JobRecord) -> None:
    _moves(checks, term)
    _releases(checks, term, record)


def judge_dismissal(checks: Checks, ended: Event, record: JobRecord) -> None:
    if ended["why"] == "dismissed by the controller":
        checks["dismissed-after"].expect(
            record.given_up.get(ended["seat"], float("inf")) <= ended["t"] + SKEW_S,
            "job %s: seat %d was ended while the controller's record still held it",
            *(ended["job"], ended["seat"]),
        )


def _moves(checks: Checks, term: Term) -> None:
    expect, workers = checks["handed-over"].expect, term.workers
    named = set()
    for old, new in pairwise(term.epochs.values()):
        for block, (giver, taker) in enumerate(zip(old.owners, new.owners, strict=False)):
            if giver != taker:
                named.add((new.first, block, giver, taker))
                if taker in workers and new.number in workers[taker].reached:
                    expect(
                        (new.first, block, giver) in workers[taker].taken,
                        "%s: seat %d computed iteration %d without having taken block %d",
                        *(term, taker, new.first, block),
                    )
    for seat, worker in workers.items():
        for iteration, block, taker in worker.given:
            ordered = (iteration, block, seat, taker) in named
            expect(ordered, "%s: seat %d gave block %d away unasked, at iteration %d", term, seat, block, iteration)
        for event in worker.said["gave"]:
            between = event["after"] == event["iteration"] - 1
            expect(between, "%s: seat %d gave blocks away before it reached their boundary", term, seat)
        for iteration, block, giver in worker.taken:
            given = giver in workers and (iteration, block, seat) in workers[giver].given
            expect(given, "%s: seat %d took block %d, which seat %d never gave", term, seat, block, giver)
        for iteration, block, taker in worker.acknowledged:
            taken = taker in workers and (iteration, block, seat) in workers[taker].taken
            expect(taken, "%s: block %d was acknowledged, but seat %d never took it", term, block, taker)


def _releases(checks: Checks, term: Term, record: JobRecord) -> None:
    """The coordinators' own lines give the order, and the leaver's confirm what they claim."""
    expect = checks["released-after"].expect
    leaves: dict[int, int | None] = {}  # the first iteration that each member is no longer part of
    for old, new in pairwise([None, *term.epochs.values()]):
        assert new
        leaves |= dict.fromkeys(old.blocks if old else (), new.first) | dict.fromkeys(new.blocks)
    heard: defaultdict[int, set[tuple[str, int]]] = defaultdict(set)
    done, let_go = -1, set[int]()
    for event in term.story:
        kind = event["e"]
        if kind in ("cleared", "part"):
            heard[event["seat"]].add((kind, event["iteration"]))
        elif kind == "iteration":
            done = event["iteration"]
        elif kind == "released":
            for seat in sorted(leaves.keys() & event["seats"]):
                let_go.add(seat)
                owed = _owed(term.workers.get(seat), leaves[seat], done, heard[seat])
                expect(not owed, "%s: seat %d was let go before %s", term, seat, owed)
    for event in record.events:
        if event["e"] == "freed" and event["term"] == term.number:
            for seat in leaves.keys() & event["seats"]:
                expect(seat in let_go, "%s: the controller freed member %d, which no coordinator let go", term, seat)


def _owed(worker: Worker | None, leaves_at: int | None, done: int, heard: set[tuple[str, int]]) -> str | None:
    if leaves_at is None:
        return "an epoch without it was named"
    if done < leaves_at - 1:
        return f"its last iteration, {leaves_at - 1}, had ended"
    if worker is None or not any(entry["first"] == leaves_at and not entry["blocks"] for entry in worker.said["enter"]):
        return "it had given up its blocks"
    given = {(iteration, block) for iteration, block, _ in worker.given}
    if kept := [block for block in worker.said["enter"][-2]["blocks"] if (leaves_at, block) not in given]:
        return f"it had given block {kept[0]} away"
    if unacknowledged := worker.given - worker.acknowledged:
        return f"block {min(unacknowledged)[1]} was acknowledged"
    if any(("cleared", event["iteration"]) not in heard for event in worker.said["gave"]):
        return "the coordinator knew that its blocks were acknowledged"
    if any(("part", event["iteration"]) not in heard for event in worker.said["copied"]):
        return "its part of a checkpoint was stored"
    return None
