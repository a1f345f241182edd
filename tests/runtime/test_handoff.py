"""Resizes compute each block once, and release a worker only after its blocks are acknowledged."""

from collections import Counter

import pytest

from ebbtide.protocol import peer
from ebbtide.runtime.actions import Commit, Send, SendPayload
from ebbtide.runtime.coordinator import waves
from tests.runtime.stage import Stage
from tests.sim.ring import Ring


def sends(action, kind):
    return isinstance(action, Send) and isinstance(action.message, kind)


def test_a_job_of_fixed_size_gives_the_reference_answer():
    stage = Stage(Ring(), 4)
    stage.finish_right()
    assert len(stage.saves) > 1


@pytest.mark.parametrize("seed", range(30))
def test_each_block_is_computed_once_through_any_resizes(seed):
    """Orderly arrivals and departures neither repeat work nor skip it, even when one overtakes another."""
    stage = Stage(Ring(iterations=80), 3, seed)
    draw = stage.kernel.random
    stage.run_to(1)
    while not stage.run(draw.uniform(0.05, 4)):
        size = draw.randint(1, 12)
        stage.resize(size, keep=draw.randint(0, size), move_coordinator=draw.random() < 0.3)
    stage.finish_right()
    assert stage.term == 1
    blocks = {(note["seat"], note["epoch"]): note["blocks"] for note in stage.notes("enter")}
    computed = Counter(
        (note["iteration"], block) for note in stage.notes("computed") for block in blocks[note["seat"], note["epoch"]]
    )
    assert computed == {(iteration, block): 1 for iteration in range(-1, 80) for block in range(12)}


def test_state_that_takes_seconds_to_send_moves_in_waves(monkeypatch):
    monkeypatch.setattr(waves, "REMOTE_BYTES_PER_S", 1e7)
    stage = Stage(Ring(padding=8 << 20, iterations=30), 2)
    stage.run_to(1)
    stage.resize(4)
    stage.settle()
    assert len(stage.report.changes) == 1
    assert len(stage.notes("epoch")) > 2
    assert len(stage.report.members) == 4
    stage.finish_right()


def test_a_frozen_newcomer_is_dropped_while_the_job_carries_on():
    """A worker that stalls while joining holds nobody up, and its slot is freed at a deadline."""
    stage = Stage(Ring(iterations=400), 3)
    stage.run_to(2)
    (newcomer,) = stage.resize(4)
    newcomer.pause()
    before = stage.report.iteration
    stage.settle()
    assert "not ready in time" in stage.report.declined
    assert stage.report.iteration > before + 20
    assert not [note for note in stage.notes("hold") if note["purpose"] == "move"]
    assert not newcomer.alive
    stage.finish_right()
    assert stage.term == 1


def test_a_newcomer_that_dies_once_ready_is_dropped():
    """Dying between saying "ready" and its epoch being scheduled leaves one membership, without it."""
    stage = Stage(Ring(), 3)
    stage.run_to(2)
    (newcomer,) = stage.resize(4)
    stage.ground.watchers.append(
        lambda task, action: task is newcomer and sends(action, peer.Ready) and stage.kernel.after(0, newcomer.kill)
    )
    stage.settle()
    assert stage.report.declined
    assert len(stage.report.members) == 3
    stage.finish_right()
    assert stage.term == 1


def test_a_leaver_is_held_until_its_blocks_are_acknowledged():
    """However long the new owner takes, nobody is released before that."""
    stage = Stage(Ring(), 4)
    stage.run_to(2)
    before = set(stage.report.members)
    stage.resize(1)
    (stayer,) = stage.assignment.workers

    def hold_up(task, action):
        if isinstance(action, SendPayload) and isinstance(action.head, peer.Move):
            stage.tasks[stayer].pause()

    stage.ground.watchers.append(hold_up)
    stage.run(15)
    assert stage.notes("gave")
    assert before <= set(stage.report.holding)
    stage.ground.watchers.clear()
    stage.tasks[stayer].resume()
    stage.settle()
    stage.run(1)
    assert [task for task in before if stage.tasks[task].alive] == [stayer]
    stage.finish_right()
    assert stage.term == 1


def test_a_stuck_recipient_ends_the_handoff_in_bounded_time():
    """A recipient that hangs while its machine looks well costs a rollback, and no data."""
    stage = Stage(Ring(), 3, stall_s=30)
    stage.run_to(2)
    (newcomer,) = stage.resize(4)
    stage.ground.watchers.append(
        lambda _, action: isinstance(action, SendPayload) and isinstance(action.head, peer.Move) and newcomer.pause()
    )
    assert stage.run(45, until=lambda: stage.term == 2)
    stage.finish_right()


def test_the_coordinator_and_the_first_worker_can_be_scaled_away():
    """No task is special: every one is replaced, with no rollback."""
    stage = Stage(Ring(), 3)
    stage.run_to(2)
    founders = list(stage.tasks.values())
    stage.resize(3, keep=0, move_coordinator=True)
    stage.settle()
    assert stage.run(5, until=lambda: not any(task.alive for task in founders))
    stage.finish_right()
    assert stage.term == 1


def test_a_coordinator_is_held_until_every_worker_has_turned_to_its_successor():
    stage = Stage(Ring(), 3)
    stage.run_to(2)
    predecessor, workers = stage.tasks[stage.report.task], [stage.tasks[task] for task in stage.report.members]
    stage.resize(3, move_coordinator=True)
    assert stage.run(until=lambda: stage.notes("succeeded"))
    for worker in workers:
        worker.pause()
    stage.run(5)
    assert stage.report.task != predecessor.order.task
    assert predecessor.alive
    for worker in workers:
        worker.resume()
    assert stage.run(5, until=lambda: not predecessor.alive)
    stage.finish_right()


def test_a_coordinator_does_not_hand_over_while_a_checkpoint_is_being_stored():
    stage, blocked = Stage(Ring(iterations=2000), 3), []
    stage.run_to(2)
    coordinator = stage.tasks[stage.report.task]
    carry_out = coordinator.carry_out
    coordinator.carry_out = lambda action: blocked.append(action) if isinstance(action, Commit) else carry_out(action)
    assert stage.run(until=lambda: blocked)
    stage.resize(3, move_coordinator=True)
    assert not stage.run(5, until=lambda: stage.notes("succeeded"))
    del coordinator.carry_out
    for action in blocked:
        carry_out(action)
    assert stage.run(until=lambda: stage.notes("succeeded"))
    stage.finish_right()


def test_a_switch_that_outlasts_the_deadline_for_preparing_is_not_declined():
    stage = Stage(Ring(), 3)
    stage.run_to(2)
    (newcomer,) = stage.resize(4)
    assert stage.run(until=lambda: len(stage.notes("epoch")) == 2)
    newcomer.pause()
    stage.run(60)
    newcomer.resume()
    stage.settle()
    assert not stage.report.declined
    stage.finish_right()


def test_a_newer_assignment_waits_for_the_switch_that_has_begun():
    stage = Stage(Ring(), 3)
    stage.run_to(2)
    stage.resize(4)
    assert stage.run(until=lambda: len(stage.notes("epoch")) == 2)
    stage.resize(2)
    stage.settle()
    assert [(change.from_workers, change.to_workers) for change in stage.report.changes] == [(3, 4), (4, 2)]
    stage.finish_right()


def test_an_assignment_that_names_a_released_task_is_declined():
    stage = Stage(Ring(), 4)
    stage.run_to(2)
    before = list(stage.assignment.workers)
    stage.resize(2)
    stage.settle()
    stage.run(1)
    stage._assign(before, stage.report.task)
    stage.settle()
    assert stage.report.declined
    assert len(stage.report.members) == 2
    stage.finish_right()


def test_a_handoff_waits_for_a_member_whose_step_is_longer_than_any_before():
    stage = Stage(Ring(iterations=40), 2)
    stage.run_to(2)
    member = stage.tasks[stage.report.members[0]]
    member.pause()
    stage.resize(3)
    stage.run(125)
    member.resume()
    stage.settle()
    assert stage.report.declined is None
    stage.finish_right()


def test_saves_that_follow_each_other_do_not_starve_a_succession():
    stage = Stage(Ring(iterations=3000), 3)
    stage.run_to(3)
    old = stage.tasks[stage.report.task]
    stage.ground.watchers.append(lambda *_: setattr(old.core.attempt.checkpointer, "due_at", 0.0))
    for task in stage.members:
        task.upload_s = 3.0
    stage.run(5)
    stage.resize(3, move_coordinator=True)
    for _ in range(5):  # the controller takes a second to record each
        stage.recording = False
        stage.run(10, until=lambda: old.core.attempt.checkpointer.unrecorded.offer)
        stage.run(1)
        stage.recording = True
        stage.run(10, until=lambda: not old.core.attempt.checkpointer.unrecorded.offer)
    assert stage.notes("succeeded")
