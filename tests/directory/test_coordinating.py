"""The coordinator's part, on model ranks."""

import pytest

from ebbtide.directory.sharing import Uses, encode_uses
from ebbtide.launcher import interface as ranks
from ebbtide.protocol import peer
from ebbtide.runtime.actions import StorePart
from tests.runtime.stage import six_ranks

CLASH = "rank 5 needs 'mesh', which rank 0 wrote"
NOTES = {0: Uses(0, ".", {"wrote": {b"mesh": (0, 0)}}), 5: Uses(5, ".", {"read": {b"mesh": (0, 0)}}, is_polling=True)}


@pytest.mark.parametrize("fate", ["hang", ranks.Failed("no such file"), ranks.Crashed("SIGSEGV", "job")])
def test_a_clash_is_reported_in_place_of_whatever_it_leads_to(fate):
    stage = six_ranks("python")
    stage.habits.file_uses = lambda here: encode_uses(NOTES[rank] for rank in here if rank in NOTES)
    stage.habits.fate = lambda shell, *where: fate if where == (5, 3) else None
    assert stage.run(30, until=lambda: stage.term == 2)
    assert ({note["cause"] for note in stage.notes("broken")}, stage.saves) == ({CLASH}, [])


def missing_mesh():
    """Rank 5 fails for want of rank 0's file, until the job has been rolled back."""
    stage = six_ranks("python", iterations=20)
    stage.habits.file_uses = lambda here: encode_uses(NOTES[rank] for rank in here if rank in NOTES and stage.term == 1)
    stage.habits.fate = lambda shell, *where: (
        ranks.Failed("no such file") if (stage.term, *where) == (1, 5, 3) else None
    )
    return stage


def test_a_clash_is_found_while_the_store_is_out_of_reach():
    stage = missing_mesh()
    stage.run_to(0)
    stage.kernel.cuts.update((task.host, "store") for task in stage.tasks.values())
    stage.run(12)
    stage.kernel.cuts.clear()
    stage.finish_right()
    assert {note["cause"] for note in stage.notes("broken")} == {CLASH}


@pytest.mark.parametrize("blow", ["pause", "kill"])
def test_a_job_is_not_failed_without_the_word_of_the_worker_that_has_the_file(blow):
    stage = missing_mesh()
    stage.before(peer.AskFileUses, lambda _: getattr(stage.members[0], blow)())
    stage.finish_right()
    (note,) = stage.notes("broken")
    assert "has not said" in note["cause"] and "no such file" in note["cause"]


def test_a_job_is_not_failed_while_the_rank_that_has_the_file_is_moving():
    stage = six_ranks("python", iterations=40)
    stage.run_to(2)
    stage.resize(4)
    failed = stage.before(ranks.Unpack, lambda task: task.core.on_event(ranks.Failed("no such file")))
    stage.finish_right()
    assert failed and stage.term == 2


@pytest.mark.parametrize("workers", [2, 4])
@pytest.mark.parametrize("block", range(6))
def test_an_error_in_the_step_of_a_move_fails_the_job_at_once_with_its_own_cause(workers, block):
    stage = six_ranks("python", iterations=40)
    stage.run_to(2)
    stage.resize(workers)

    def raise_in_that_step(task, go):
        if go.new:
            error, at = ranks.Failed("a typo", rank=block), (block, go.iteration)
            stage.habits.fate = lambda shell, *where: error if where == at else None

    stage.before(peer.Go, None, when=raise_in_that_step)
    assert stage.run(9) and stage.report.failed == "a typo" and stage.term == 1


def test_a_clash_is_not_made_up_from_some_of_the_notes():
    notes = {0: Uses(0, ".", {"made": {b"out": (0, 0)}}), 5: Uses(5, ".", {"assumed": {b"out": (1, 1)}})}
    stage = six_ranks("python")
    stage.habits.file_uses = lambda here: encode_uses(notes[rank] for rank in here if rank in notes)
    stage.habits.fate = lambda shell, *where: ranks.Failed("a typo") if where == (5, 3) else None
    stage.before(peer.AskFileUses, lambda _: stage.members[0].kill())
    assert stage.run(30) and stage.report.failed == "a typo"
    assert not any("has made" in note["cause"] for note in stage.notes("broken"))


def test_a_failure_is_reported_though_a_worker_dies_before_it_says_how_files_were_used():
    stage = six_ranks("python")
    stage.habits.fate = lambda shell, *where: ranks.Failed("a typo") if where == (5, 3) else None
    killed = stage.before(peer.AskFileUses, lambda _: stage.members[0].kill())
    assert stage.run(30) and killed and stage.report.failed == "a typo"


def test_the_final_files_are_stored_only_once_the_ranks_of_every_worker_have_ended():
    stage, order = six_ranks("python", iterations=5), []

    def note(task, what):
        if stage.notes("finishing"):
            order.append(type(what))

    stage.before(peer.Done | StorePart, None, when=note)
    stage.finish_right()
    assert order == [peer.Done] * 3 + [StorePart] * 3
