"""Checkpoints of ranks: refused, suspended, and hit by faults at each step."""

import pytest

from ebbtide.base.shared_files import HeldFile
from ebbtide.launcher import interface as ranks
from ebbtide.protocol import peer
from ebbtide.runtime.actions import FetchRanks, StorePart
from tests.runtime.stage import KINDS, six_ranks

kinds = pytest.mark.parametrize("model", KINDS)


def has_socket(shell, rank, capture):
    return "rank 4 has a socket" if rank == 4 else None


def kinds_in(stage, ref):
    return {extent.kind for extent in stage.checkpoints.manifest(ref).extents} - {"position"}


@pytest.mark.parametrize(
    ("model", "stored"), [("python", {"image", "state"}), ("state only", {"state"}), ("program", {"image"})]
)
def test_a_rank_that_is_killed_rolls_the_job_back_to_its_checkpoint(model, stored):
    stage = six_ranks(model)
    assert stage.run(until=lambda: stage.saved)
    saved = stage.saved
    assert kinds_in(stage, saved) == stored
    stage.run(2)
    victim = stage.members[1].ranks
    victim.kill_rank(min(victim.here))
    stage.finish_right()
    assert stage.term == 2 and {note["iteration"] for note in stage.notes("restoring")} == {saved.iteration}
    assert "killed by signal 9" in stage.notes("broken")[0]["cause"]
    assert "image" not in kinds_in(stage, stage.saved)


@kinds
def test_while_one_rank_refuses_nothing_is_saved_and_the_job_runs_on_and_says_why(model):
    stage = six_ranks(model, iterations=400)
    stage.habits.refusal = has_socket
    stage.run(40)
    assert (stage.saved, stage.report.unsavable) == (None, "rank 4 has a socket")
    assert not stage.notes("copied") and len(stage.notes("hold_refused")) > 3
    assert sum(note["held_s"] for note in stage.notes("resumed")) < 0.03 * 40
    stage.habits.refusal = lambda *_: None
    assert stage.run(20, until=lambda: stage.saved)
    assert stage.report.unsavable is None
    stage.finish_right()
    assert stage.term == 1


def test_a_rank_that_is_ending_makes_its_job_unsavable_only_if_that_lasts():
    stage = six_ranks("program", iterations=400)
    stage.habits.refusal = lambda *_: "it is ending"
    assert stage.run(until=lambda: stage.notes("hold_refused"))
    assert not stage.run(4, until=lambda: stage.report.unsavable)
    assert stage.run(20, until=lambda: stage.report.unsavable)


def test_final_states_without_images_are_never_offered_for_a_job_to_go_on_from():
    stage = six_ranks("python", iterations=30)
    stage.habits.refusal = has_socket
    stage.finish_right()
    assert [note["final"] for note in stage.notes("offer")] == [True]


def test_a_job_that_breaks_in_its_result_takes_no_step_again():
    stage = six_ranks("python", iterations=30)
    paused = stage.before(ranks.Conclude, lambda task: task.pause())
    assert stage.run(until=lambda: paused and stage.saved)
    paused[0].kill()
    stage.finish_right()
    assert stage.term == 2 and {note["term"] for note in stage.notes("computed")} == {1}


@kinds
def test_a_drain_that_cannot_end_is_called_off(model):
    stage = six_ranks(model, workers=6, iterations=400)
    stage.run_to(1)
    cut = "host1", "host2"  # the coordinator is on neither
    stage.before(peer.Hold, lambda _: stage.kernel.cuts.add(cut))
    assert stage.run(until=lambda: stage.report.unsavable)
    assert "did not come to rest" in stage.report.unsavable and not stage.saved
    stage.kernel.cuts.clear()
    stage.finish_right()
    assert stage.term == 1


@kinds
def test_a_job_that_is_being_suspended_stands_still_at_its_checkpoint(model):
    stage = six_ranks(model)
    stage.run_to(3)
    stage.save_now, stage.recording = True, False
    assert stage.run(until=lambda: stage.report.offer)
    steps = [[memory.step for memory in member.ranks.here.values()] for member in stage.members]
    stage.run(10)
    assert steps == [[memory.step for memory in member.ranks.here.values()] for member in stage.members]
    assert not stage.report.runs_on
    stage.save_now, stage.recording = False, True
    stage.finish_right()
    assert stage.term == 1


@kinds
def test_a_job_that_cannot_be_saved_runs_on_while_a_suspension_waits(model):
    stage = six_ranks(model, iterations=60)
    stage.habits.refusal = has_socket
    stage.run_to(1)
    stage.save_now = True
    stage.finish_right()
    assert stage.term == 1 and stage.notes("hold_refused")


@kinds
def test_a_suspension_tries_at_once_however_long_the_job_has_been_refused(model):
    stage = six_ranks(model, iterations=1000)
    stage.kernel.jitter_s, stage.habits.refusal = 0.1, has_socket
    assert stage.run(until=lambda: len(stage.notes("hold_refused")) == 5)
    stage.save_now, stage.habits.refusal = True, lambda *_: None
    assert stage.run(20, until=lambda: stage.saved)


MOMENTS = [
    *(peer.OpenPlacement, peer.PlacementOpen, peer.Hold, ranks.Capture, peer.Held, peer.SaveStates, ranks.Copy),
    *(StorePart, ranks.Pack, ranks.Unpack, peer.Acknowledge, ranks.Drop, peer.Attach, ranks.Attach),
    *(FetchRanks, ranks.Restore, peer.AtFence, peer.PassFence, ranks.Conclude),
]


@kinds
@pytest.mark.parametrize("blow", ["kill", "pause", "cut"])
def test_a_fault_at_any_moment_of_a_hold_or_a_restore_costs_at_most_a_rollback(model, blow):
    for seed, moment in enumerate(MOMENTS):
        stage = six_ranks(model, seed=seed, iterations=130)

        def strike(task, stage=stage):
            cuts = {pair for n in range(9) for pair in [(task.host, f"host{n}"), (f"host{n}", task.host)]}
            stage.kernel.cuts |= cuts if blow == "cut" else getattr(task, blow)() or set()
            stage.kernel.after(25, lambda: (task.resume(), stage.kernel.cuts.clear()))

        stage.run_to(1)
        hits = stage.before(moment, strike)
        stage.resize(4, keep=2)
        while not stage.run(1, until=lambda stage=stage: stage.saved):
            stage.notice_losses()
        stage.begin_term(3)
        while not stage.run(1):
            stage.notice_losses()
        stage.finish_right()
        assert hits and stage.term <= (3 if blow == "kill" else 2), moment


@kinds
def test_nothing_is_saved_while_ranks_of_two_workers_share_a_deleted_file(model):
    def held_files(rank, is_captured):
        return [HeldFile(rank, "inode", "scratch (deleted)", True, is_captured)] * (rank in (0, 5))

    stage = six_ranks(model, iterations=400)
    stage.habits.held_files = held_files
    assert stage.run(40, until=lambda: stage.report and stage.report.unsavable)
    assert stage.report.unsavable.endswith("with rank 5: scratch (deleted)") and not stage.saved
    stage.habits.held_files = lambda *_: ()
    assert stage.run(20, until=lambda: stage.saved)
    stage.finish_right()
