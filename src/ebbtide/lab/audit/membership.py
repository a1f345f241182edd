"""Promise 1: every worker that computes an iteration sees the same members and the same map."""

from itertools import pairwise

from .attempts import Attempt
from .checks import Checks
from .reading import Event


def judge_attempt(checks: Checks, attempt: Attempt) -> None:
    """Checks that all workers agreed on each epoch, and computed each of its iterations exactly once."""
    _maps(checks, attempt)
    _runs(checks, attempt)
    _iterations(checks, attempt)


def judge_leaders(checks: Checks, controllers: list[tuple[Event, list[Event]]]) -> None:
    """Checks that no two controllers led in the same leader term."""
    leader_terms: set[int] = set()
    for _, events in controllers:
        for number in (event["leader"] for event in events if event["e"] == "leading"):
            checks["one-leader"].expect(number not in leader_terms, "leader term %d was begun twice", number)
            leader_terms.add(number)


def _maps(checks: Checks, attempt: Attempt) -> None:
    expect = checks["one-map"].expect
    for old, new in pairwise(attempt.lines_of["epoch"]):
        follows = new["number"] == old["number"] + 1 and new["first"] > old["first"]
        expect(
            follows and len(new["owners"]) == len(old["owners"]),
            "%s: epoch %d from iteration %d does not follow epoch %d from %d",
            *(attempt, new["number"], new["first"], old["number"], old["first"]),
        )
    views: dict[int, str] = {}
    for task, worker in attempt.workers.items():
        for entry in worker.lines_of["enter"]:
            number = entry["epoch"]
            epoch = attempt.epochs.get(number)
            as_announced = epoch and (entry["first"], entry["blocks"]) == (epoch.first, epoch.blocks.get(task, []))
            expect(
                as_announced,
                "%s: task %d entered an epoch %d that differs from the one announced",
                attempt,
                task,
                number,
            )
            same = views.setdefault(number, entry["map"]) == entry["map"]
            expect(same, "%s: task %d saw another map of epoch %d than its peers", attempt, task, number)


def _runs(checks: Checks, attempt: Attempt) -> None:
    for task, worker in attempt.workers.items():
        for run in worker.runs:
            epoch = attempt.epochs.get(run.epoch)
            announced = (
                epoch and attempt.epoch_of(run.first) is epoch is attempt.epoch_of(run.last) and task in epoch.blocks
            )
            checks["one-epoch"].facts += run.last - run.first
            checks["one-epoch"].expect(
                announced and run.entered == run.epoch,
                "%s: task %d computed iterations %d to %d under epoch %d, which was not announced for them",
                *(attempt, task, run.first, run.last, run.epoch),
            )
            checks["once-each"].expect(
                epoch is None or run.first == epoch.first,
                "%s: task %d skipped or repeated work before iteration %d",
                *(attempt, task, run.first),
            )
        for old, new in pairwise(worker.runs):
            checks["once-each"].expect(
                new.first > old.last, "%s: task %d computed iteration %d twice", attempt, task, new.first
            )


def _iterations(checks: Checks, attempt: Attempt) -> None:
    once = checks["once-each"]
    due = max(0, attempt.epochs[0].first) if 0 in attempt.epochs else None
    finished: dict[int, int] = {}
    for event in attempt.lines_of["iteration"]:
        iteration, number = event["iteration"], event["epoch"]
        once.expect(iteration == due, "%s: iteration %d ended when %s was due", attempt, iteration, due)
        due = iteration + 1
        epoch = attempt.epoch_of(iteration)
        if checks["one-epoch"].expect(
            epoch and epoch.number == number, "%s: iteration %d ended under the wrong epoch", attempt, iteration
        ):
            finished[number] = iteration
    for number, last in finished.items():
        for task in attempt.epochs[number].blocks:
            worker = attempt.workers.get(task)
            checks["complete"].expect(worker, "%s: member %d has left no record", attempt, task)
            if worker:
                computed = worker.reached.get(number, last - 1) >= last
                once.expect(computed, "%s: iteration %d ended without task %d", attempt, last, task)
