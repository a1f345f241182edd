"""Promise 3: a worker is released only after its blocks have been handed off and acknowledged."""

from collections import defaultdict
from itertools import pairwise

from .attempts import Attempt, Worker
from .checks import Checks
from .reading import SKEW_S, Event
from .records import JobRecord


def judge_attempt(checks: Checks, attempt: Attempt, record: JobRecord) -> None:
    """Checks that each moved block was sent, received and acknowledged, and that no worker was released before that."""
    _moves(checks, attempt)
    _releases(checks, attempt, record)


def judge_dismissal(checks: Checks, ended: Event, record: JobRecord) -> None:
    """Checks that an agent ended a task only after the controller had recorded that the task was freed or lost."""
    if ended["why"] == "dismissed by the controller":
        checks["dismissed-after"].expect(
            record.given_up.get(ended["seat"], float("inf")) <= ended["t"] + SKEW_S,
            "job %s: task %d was ended while the controller's record still held it",
            *(ended["job"], ended["seat"]),
        )


def _moves(checks: Checks, attempt: Attempt) -> None:
    expect, workers = checks["handed-over"].expect, attempt.workers
    announced = set()
    for old, new in pairwise(attempt.epochs.values()):
        for block, (sender, receiver) in enumerate(zip(old.owners, new.owners, strict=False)):
            if sender != receiver:
                announced.add((new.first, block, sender, receiver))
                if receiver in workers and new.number in workers[receiver].reached:
                    expect(
                        (new.first, block, sender) in workers[receiver].taken,
                        "%s: task %d computed iteration %d without having taken block %d",
                        *(attempt, receiver, new.first, block),
                    )
    for task, worker in workers.items():
        for iteration, block, receiver in worker.given:
            ordered = (iteration, block, task, receiver) in announced
            expect(ordered, "%s: task %d gave block %d away unasked, at iteration %d", attempt, task, block, iteration)
        for event in worker.lines_of["gave"]:
            between = event["after"] == event["iteration"] - 1
            expect(between, "%s: task %d gave blocks away before it reached their boundary", attempt, task)
        for iteration, block, sender in worker.taken:
            given = sender in workers and (iteration, block, task) in workers[sender].given
            expect(given, "%s: task %d took block %d, which task %d never gave", attempt, task, block, sender)
        for iteration, block, receiver in worker.acknowledged:
            taken = receiver in workers and (iteration, block, task) in workers[receiver].taken
            expect(taken, "%s: block %d was acknowledged, but task %d never took it", attempt, block, receiver)


def _releases(checks: Checks, attempt: Attempt, record: JobRecord) -> None:
    """The coordinators' lines give the order of events, and the leaving worker's own lines must confirm them."""
    expect = checks["released-after"].expect
    leaves: dict[int, int | None] = {}  # the first iteration that each member is no longer part of
    for old, new in pairwise([None, *attempt.epochs.values()]):
        assert new
        leaves |= dict.fromkeys(old.blocks if old else (), new.first) | dict.fromkeys(new.blocks)
    heard: defaultdict[int, set[tuple[str, int]]] = defaultdict(set)
    done, released = -1, set[int]()
    for event in attempt.lines:
        kind = event["e"]
        if kind in ("cleared", "part"):
            heard[event["seat"]].add((kind, event["iteration"]))
        elif kind == "iteration":
            done = event["iteration"]
        elif kind == "released":
            for task in sorted(leaves.keys() & event["seats"]):
                released.add(task)
                unmet = _unmet_condition(attempt.workers.get(task), leaves[task], done, heard[task])
                expect(not unmet, "%s: task %d was released before %s", attempt, task, unmet)
    for event in record.events:
        if event["e"] == "freed" and event["term"] == attempt.number:
            for task in leaves.keys() & event["seats"]:
                expect(
                    task in released, "%s: the controller freed member %d, which no coordinator released", attempt, task
                )


def _unmet_condition(
    worker: Worker | None, leaves_at: int | None, done: int, heard: set[tuple[str, int]]
) -> str | None:
    """The first condition for releasing the worker that did not hold yet, or None if all held."""
    if leaves_at is None:
        return "an epoch without it was announced"
    if done < leaves_at - 1:
        return f"its last iteration, {leaves_at - 1}, had ended"
    if worker is None or not any(
        entry["first"] == leaves_at and not entry["blocks"] for entry in worker.lines_of["enter"]
    ):
        return "it had given up its blocks"
    given = {(iteration, block) for iteration, block, _ in worker.given}
    if kept := [block for block in worker.lines_of["enter"][-2]["blocks"] if (leaves_at, block) not in given]:
        return f"it had given block {kept[0]} away"
    if unacknowledged := worker.given - worker.acknowledged:
        return f"block {min(unacknowledged)[1]} was acknowledged"
    if any(("cleared", event["iteration"]) not in heard for event in worker.lines_of["gave"]):
        return "the coordinator knew that its blocks were acknowledged"
    if any(("part", event["iteration"]) not in heard for event in worker.lines_of["copied"]):
        return "its part of a checkpoint was stored"
    return None
