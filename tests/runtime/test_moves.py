"""Ranks move only when every one could be captured, and a refusal or a newcomer's trouble costs no rollback."""

import pytest

from ebbtide.launcher import interface as ranks
from ebbtide.protocol import peer
from ebbtide.runtime.coordinator import waves
from tests.runtime.stage import KINDS, Stage, six_ranks
from tests.sim.ring import Ring

kinds = pytest.mark.parametrize("model", KINDS)


def refuse_moves(shell, rank, capture):
    return f"rank {rank} has a socket" if capture.movers else None


@pytest.mark.parametrize("seed", range(6))
@kinds
def test_any_resizes_and_changes_of_coordinator_give_the_answer_with_no_rollback(model, seed):
    stage = six_ranks(model, seed=seed, iterations=120)
    draw, stage.habits.shares_files = stage.kernel.random, seed % 2 == 1
    stage.habits.refusal = lambda *_: "a child is ending" if draw.random() < 0.05 else None
    stage.run_to(1)
    while not stage.run(draw.uniform(0.05, 6)):
        size = draw.randint(1, 6)
        stage.resize(size, keep=draw.randint(0, size), move_coordinator=draw.random() < 0.3)
    stage.finish_right()
    assert stage.term == 1 and stage.notes("gave")


@kinds
def test_a_refused_move_is_never_announced_and_a_later_boundary_makes_it(model):
    stage = six_ranks(model)
    stage.run_to(1)
    stage.habits.refusal = lambda *args: len(stage.notes("hold_refused")) < 2 and refuse_moves(*args)
    stage.resize(6)
    assert stage.run(until=lambda: len(stage.notes("hold_refused")) == 2)
    assert len(stage.notes("epoch")) == 1 and not stage.notes("gave")
    stage.settle()
    assert (len(stage.members), stage.report.declined) == (6, None)
    stage.finish_right()
    assert stage.term == 1


@kinds
def test_a_job_that_can_never_move_declines_with_the_cause_and_still_saves(model):
    stage = six_ranks(model)
    stage.run_to(1)
    stage.habits.refusal = refuse_moves
    newcomers = stage.resize(6)
    stage.settle()
    assert "has a socket" in stage.report.declined
    assert stage.saved and not any(newcomer.alive for newcomer in newcomers)
    stage.finish_right()
    assert stage.term == 1


def test_a_job_whose_later_wave_is_refused_keeps_the_map_that_it_has_reached(monkeypatch):
    monkeypatch.setattr(waves, "REMOTE_BYTES_PER_S", 100)
    stage = six_ranks("python", workers=2)
    stage.run_to(1)
    stage.habits.refusal = lambda *args: stage.notes("gave") and refuse_moves(*args)
    stage.resize(2, keep=0)
    stage.settle()
    assert "has a socket" in stage.report.declined
    assert stage.report.changes[-1].to_workers == len(stage.members) > 2
    stage.finish_right()
    assert stage.term == 1


@kinds
def test_a_rank_that_cannot_be_saved_does_not_keep_others_from_moving(model):
    stage = six_ranks(model, iterations=12)
    stage.habits.cost_s = lambda *_: 6.0  # so that a checkpoint is due at every boundary of a Python job
    stage.habits.refusal = lambda shell, rank, capture: "it has a socket" if capture.images else None
    stage.run_to(2)
    stage.resize(6)
    stage.settle()
    assert len(stage.members) == 6 and not stage.saved


@kinds
def test_only_movers_are_captured_and_each_stays_until_it_is_acknowledged(model):
    stage = six_ranks(model)
    stage.run_to(1)
    captures = []
    stage.before(ranks.Capture, None, lambda _, order: captures.append(order))
    (newcomer,) = stage.resize(4)
    stage.before(ranks.Pack, lambda _: newcomer.pause())
    assert stage.run(until=lambda: stage.notes("gave"))
    stage.run(3)
    given = {rank for note in stage.notes("gave") for rank in note["blocks"]}
    kept = {rank for note in stage.notes("gave") for rank in stage.tasks[note["seat"]].ranks.packed}
    assert {rank for order in captures for rank in order.movers} == given == kept
    assert not any(order.images or order.states for order in captures) and not stage.notes("cleared")
    left = []
    stage.before(peer.Cleared, lambda task: left.append(dict(task.ranks.packed)))
    newcomer.resume()
    stage.finish_right()
    assert (left, stage.term) == ([{}], 1)


@pytest.mark.parametrize("blow", ["kill", "pause"])
@pytest.mark.parametrize("moment", [peer.OpenPlacement, peer.PlacementOpen])
@kinds
def test_a_newcomer_that_fails_while_ranks_are_held_for_it_costs_no_rollback(model, moment, blow):
    stage = six_ranks(model)
    stage.run_to(1)
    (newcomer,) = stage.resize(4)
    hits = stage.before(moment, lambda _: getattr(newcomer, blow)())
    stage.settle()
    assert hits and stage.report.declined and len(stage.members) == 3
    assert all(note["held_s"] < 4 for note in stage.notes("resumed"))
    stage.finish_right()
    assert stage.term == 1


@kinds
def test_a_machine_that_cannot_run_a_rank_is_found_before_any_rank_is_held(model):
    stage = six_ranks(model)
    stage.run_to(1)
    (newcomer,) = stage.resize(4)
    stage.habits.unfitness = lambda shell, rank: "it lacks AVX-512" if shell is newcomer else None
    stage.settle()
    assert "lacks AVX-512" in stage.report.declined and stage.report.unreachable == [newcomer.order.task]
    assert not stage.notes("hold")
    stage.finish_right()
    assert stage.term == 1


@kinds
def test_no_rank_is_held_until_the_last_moves_are_cleared(model):
    """Or a rank could come back to a worker that still has its old process."""
    stage = six_ranks(model)
    stage.run_to(1)
    (newcomer,) = stage.resize(4)
    send, late = newcomer.send, []
    newcomer.send = lambda *args, **how: late.append(args) if type(args[1]) is peer.Acknowledge else send(*args, **how)
    stage.settle()
    stage.resize(2, keep=0)
    stage.run(8)
    assert len(stage.notes("hold")) == 1
    for args in late:
        send(*args)
    stage.finish_right()
    assert (len(stage.members), stage.term) == (2, 1)


@kinds
def test_ranks_that_share_files_stand_still_until_every_mover_is_restored(model):
    stage = six_ranks(model)
    stage.habits.shares_files = True
    stage.run_to(1)
    (newcomer,) = stage.resize(4)
    stage.before(ranks.Unpack, lambda _: newcomer.pause(), lambda task, _: task is newcomer)
    attached = stage.before(ranks.Attach, lambda _: None)
    assert stage.run(until=lambda: stage.notes("took"))
    stage.run(5)
    assert not attached
    newcomer.resume()
    stage.finish_right()
    assert stage.term == 1 and stage.report.changes[0].pause_s >= 5


@pytest.mark.parametrize("can_be_saved", [False, True])
def test_a_job_that_has_refused_to_move_wants_no_resize_until_that_may_have_changed(can_be_saved):
    stage = six_ranks("python", iterations=2000)
    stage.run_to(1)
    stage.habits.refusal = refuse_moves if can_be_saved else lambda *_: "it has a socket"
    assert not stage.report.is_immovable
    stage.resize(6)
    stage.settle()
    assert not stage.run(50, until=lambda: not stage.report.is_immovable)
    assert stage.run(100, until=lambda: not stage.report.is_immovable) == can_be_saved
    stage.habits.refusal = lambda *_: None
    assert stage.run(70, until=lambda: not stage.report.is_immovable)


def test_a_move_in_many_waves_leaves_boundaries_for_checkpoints(monkeypatch):
    monkeypatch.setattr(waves, "REMOTE_BYTES_PER_S", 50)
    stage = Stage(Ring(36, 60), 2)
    stage.run_to(1)
    stage.resize(2, keep=0)
    stage.settle()
    assert stage.kernel.now > 20 and stage.notes("offer")[0]["t"] < 15
    stage.finish_right()


def test_the_job_does_not_end_until_the_last_moves_are_cleared():
    stage = six_ranks("python", iterations=15)
    stage.run_to(1)
    (newcomer,) = stage.resize(4)
    send, late = newcomer.send, []
    newcomer.send = lambda *args, **how: late.append(args) if type(args[1]) is peer.Acknowledge else send(*args, **how)
    assert not stage.run(60)
    assert late and stage.report.phase == "finishing" and not stage.notes("copied")
    for args in late:
        send(*args)
    stage.finish_right()
