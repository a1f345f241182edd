"""A save outlives the workers that began it, and the coordinator that ordered it."""

import pytest

from ebbtide.protocol import peer
from ebbtide.runtime.actions import SendPayload
from tests.runtime.stage import KINDS, six_ranks

UPLOAD_S = 40.0


def in_a_slow_save(kind="python", seed=0):
    stage = six_ranks(kind, seed=seed, iterations=1200)
    stage.ground.watchers.append(lambda task, _: setattr(task, "upload_s", UPLOAD_S * (not stage.saves)))
    assert stage.run(until=lambda: stage.notes("storing_ranks"))
    return stage, stage.notes("storing_ranks")[0]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(3))
def test_a_save_ends_in_its_usual_time_though_every_task_is_replaced_twice(kind, seed):
    stage, first = in_a_slow_save(kind, seed)
    for workers in 2, 4:
        stage.run(4)
        old = [task for task in stage.tasks.values() if task.alive]
        stage.resize(workers, keep=0, move_coordinator=True)
        assert stage.run(until=lambda: not any(task.alive for task in old)) and not stage.saves  # noqa: B023
    assert stage.run(until=lambda: stage.saves) and stage.saved.iteration == first["iteration"]
    assert stage.kernel.now < first["t"] + 1.3 * UPLOAD_S
    stage.begin_term(3)
    stage.finish_right()


@pytest.mark.parametrize("moment", [peer.PassOnRanks, SendPayload])
def test_a_worker_that_dies_with_only_an_upload_left_costs_that_save_and_no_rollback(moment):
    stage, first = in_a_slow_save()
    leaver = stage.members[0]
    stage.resize(3, keep=0)

    def is_of_the_save(task, what):
        return moment is not SendPayload or (task is leaver and isinstance(what.head, peer.UnstoredRanks))

    stage.before(moment, lambda _: leaver.kill(), is_of_the_save)
    stage.finish_right()
    assert stage.term == 1 and first["iteration"] < stage.saves[0].iteration < stage.job.iterations


def test_an_heir_that_cannot_store_the_ranks_costs_only_that_save():
    stage, first = in_a_slow_save()
    for heir in stage.resize(3, keep=0):
        store = heir._writer.store
        heir._writer.store = lambda to, part, store=store: None if part.is_inherited else store(to, part)
    stage.finish_right()
    assert stage.term == 1 and first["iteration"] < stage.saves[0].iteration < stage.job.iterations


@pytest.mark.parametrize("slow", ["upload_s", "files_s"])
@pytest.mark.parametrize("ends_early", [False, True])
def test_a_part_that_comes_as_the_successor_is_named_is_not_lost(slow, ends_early):
    """If the job `ends_early`, the coordinator that was named never takes over."""
    stage = six_ranks("program" if ends_early else "python", iterations=400)
    stage.run_to(1)
    held = []
    for worker in stage.members:
        worker.send = lambda task, message, lane=0, send=worker.send: (
            held.append((send, task, message)) if is_held(message) else send(task, message, lane)
        )

    def is_held(message):
        return isinstance(message, peer.Part if slow == "files_s" else peer.RanksStored) and not hits

    def release(_):
        for send, task, message in held:
            send(task, message)
        if ends_early:
            for worker in stage.members:
                worker.core._is_halted = True  # so it votes to stop

    hits = stage.before(peer.Go, release, lambda task, go: go.new and go.new.coordinator != task.order.task)
    assert stage.run(until=lambda: len(held) == 3)
    stage.resize(3, move_coordinator=True)
    assert stage.run(30, until=lambda: stage.saves) and stage.saves[0].iteration == held[0][2].iteration
    assert bool(stage.notes("succeeded")) != ends_early and stage.term == 1


# What a successor may begin afresh: its own process's state, what is idle at a succession or is sent again, and
# counts that only pace retries.
NOT_INHERITED = {
    "": "order phase directive created_at directive_heard_at predecessor out rounds meter program",
    "reconfig": "places layout handoff assignment settled gone connected bandwidth _task _out _resized_at "
    "_prepare_s _refused_at _immovable_s",
    "holds": "current placement_number _out _edits _placement _released _retry_at _refusals _capture_s _ending_since",
    "edits": "_out",
}


def differences(old, new, later_s, path=""):
    if not hasattr(old, "__dict__") or not hasattr(new, "__dict__"):
        is_time = path.endswith("_at") and isinstance(old, float)
        return [] if new == (pytest.approx(old + later_s, abs=0.1) if is_time else old) else [(path, old, new)]
    names = vars(old).keys() - set(NOT_INHERITED.get(path, "").split())
    pairs = ((getattr(old, name), getattr(new, name), f"{path}.{name}".lstrip(".")) for name in names)
    return [found for one, other, name in pairs for found in differences(one, other, later_s, name)]


def test_a_successor_on_another_clock_has_all_that_its_predecessor_knew():
    stage = six_ranks("python", iterations=1000)
    stage.run(25)
    stage.ground.watchers.append(lambda task, _: setattr(task, "upload_s", UPLOAD_S))
    stage.run(16)
    old, found = stage.tasks[stage.report.task].core, []
    stage.resize(3, move_coordinator=True)
    new = stage.tasks[stage.assignment.coordinator].core
    take_over = new._succession.take_over

    def compare(now, predecessor, state):
        take_over(now + 1000, predecessor, state)
        assert not old.attempt.checkpointer.idle
        found.append(differences(old.attempt, new.attempt, 1000))
        return take_over(now, predecessor, state)

    new._succession.take_over = compare
    stage.settle()
    assert found == [[]]
