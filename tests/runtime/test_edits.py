"""At which boundary a job takes the files of `ebbtide put`, and takes them again."""

from copy import copy
from types import SimpleNamespace

import pytest

from ebbtide.launcher import interface as ranks
from ebbtide.protocol import peer
from ebbtide.runtime.coordinator.edits import Edits
from ebbtide.runtime.coordinator.holds import Holds
from tests.runtime.stage import KINDS, six_ranks


def steps_of(stage, number):
    """The step at which each rank has got the edit."""
    here = {rank: memory for worker in stage.members for rank, memory in worker.ranks.here.items()}
    assert len(here) == 6
    return {memory.edits.get(number) for memory in here.values()}


def lacks_edits(worker):
    return not all(memory.edits for memory in worker.ranks.here.values())


def take(stage, term=1):
    assert stage.run(60, until=lambda: all(edit.taken and edit.taken.attempt == term for edit in stage.edits))
    stage.run(0.5)
    return stage.edits[-1].taken


@pytest.mark.parametrize("seed", range(5))
def test_all_blocks_take_an_edit_at_the_next_boundary_with_no_save(seed):
    stage = six_ranks("python", seed=seed)
    stage.run_to(5)
    stage.put()
    began = stage.notes("iteration")[-1]["iteration"] + 1
    taken = take(stage)
    assert began < taken.iteration <= began + 3 and steps_of(stage, 1) == {taken.iteration}
    assert not stage.saves and [note["purpose"] for note in stage.notes("hold")] == ["edit"]
    stage.finish_right()


@pytest.mark.parametrize("kind", KINDS)
def test_no_rank_runs_until_the_slowest_worker_has_taken_the_edit(kind):
    stage = six_ranks(kind)
    stage.run_to(2)
    slow = stage.members[1]
    stage.habits.edit_s = lambda shell: 200.0 if shell is slow else 0.0  # beyond every limit on a hold
    stage.put()
    stage.resize(2)
    early = stage.before(ranks.Attach, lambda _: None, lambda *_: stage.notes("editing") and lacks_edits(slow))
    assert stage.run(until=lambda: stage.edits[0].taken)
    assert not early and not stage.notes("hold_refused")
    stage.finish_right()
    assert stage.term == 1


@pytest.mark.parametrize("kind", KINDS)
def test_edits_that_came_before_the_start_are_taken_before_the_ranks_start(kind):
    stage = six_ranks(kind)
    stage.put()
    stage.begin_term(3)
    starts = stage.before(ranks.Start, lambda _: None, lambda _, order: order.edits == {1: ("edit-0", peer.SETUP)})
    assert take(stage, term=2).iteration == peer.SETUP and starts


@pytest.mark.parametrize("is_saved_first", [False, True])
def test_a_python_job_takes_its_edits_again_at_the_same_boundaries(is_saved_first):
    stage = six_ranks("python")
    assert stage.run(until=lambda: stage.saved if is_saved_first else stage.report and stage.report.iteration > 5)
    saved, boundaries = stage.saved, []
    for _ in range(2):
        stage.put()
        boundaries.append(take(stage).iteration)
    assert stage.saved == saved
    stage.begin_term(2)
    take(stage, term=2)
    assert [edit.taken.iteration for edit in stage.edits] == boundaries
    assert [steps_of(stage, 1), steps_of(stage, 2)] == [{boundary} for boundary in boundaries]
    stage.finish_right()


def test_an_edit_that_a_crash_overtakes_does_not_reach_earlier_iterations():
    stage = six_ranks("python")
    stage.run_to(20)
    stage.put()
    stage.begin_term(3)
    assert take(stage, term=2).iteration == stage.edits[0].not_before >= 20


@pytest.mark.parametrize("is_quiet", [False, True])
def test_a_program_is_saved_at_the_boundary_at_which_it_takes_an_edit(is_quiet):
    stage = six_ranks("program", iterations=400)
    stage.habits.cost_s = lambda shell, rank, step: 1e6 if is_quiet and (rank, step) == (2, 10) else 0.1
    stage.run(6)
    stage.put()
    taken = take(stage)
    assert stage.run(5, until=lambda: stage.saved) and stage.saved.iteration == taken.iteration
    stage.run(5)
    assert stage.saved.iteration == taken.iteration


def test_a_program_that_cannot_be_saved_with_its_edit_is_saved_as_soon_as_it_can_be():
    stage = six_ranks("program", iterations=400)
    stage.run_to(2)
    stage.habits.refusal = lambda *_: "it holds a socket"
    stage.put()
    taken = take(stage)
    stage.habits.refusal = lambda *_: None
    stage.resize(3, move_coordinator=True)
    assert stage.run(8, until=lambda: stage.saved) and stage.saved.iteration > taken.iteration


def test_a_program_takes_an_unsaved_edit_again_before_it_runs_on():
    stage = six_ranks("program", iterations=400)
    assert stage.run(until=lambda: stage.saved)
    stage.habits.refusal = lambda *_: "it holds a socket"
    stage.put()
    take(stage)
    stage.begin_term(2)
    lacking = stage.before(ranks.Attach, lambda _: None, lambda task, _: lacks_edits(task))
    assert take(stage, term=2).iteration == stage.saved.iteration and not lacking
    stage.finish_right()


@pytest.mark.parametrize("kind", KINDS)
def test_an_edit_that_a_checkpoint_holds_is_not_taken_again(kind):
    stage = six_ranks(kind, iterations=400)
    stage.run_to(2)
    stage.put()
    taken, steps = take(stage), steps_of(stage, 1)
    assert stage.run(until=lambda: stage.saved)
    stage.begin_term(2)
    stage.run_to(stage.saved.iteration + 3)
    assert stage.edits[0].taken == taken and steps_of(stage, 1) == steps


@pytest.mark.parametrize("kind", KINDS)
def test_a_checkpoint_tells_the_boundary_of_an_edit_whose_report_was_lost(kind):
    stage = six_ranks(kind, iterations=400)
    stage.run_to(2)
    stage.put()
    waiting, taken = copy(stage.edits), take(stage)
    assert stage.run(until=lambda: stage.saved and stage.saved.iteration > taken.iteration)
    stage.edits = waiting
    stage.begin_term(2)
    assert take(stage, term=2).iteration == taken.iteration


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("moment", [peer.Ready, ranks.Capture, peer.Held, ranks.Pack, ranks.Attach, peer.Succeed])
def test_an_edit_in_the_middle_of_a_handoff_reaches_every_rank_once(kind, moment):
    stage = six_ranks(kind)
    stage.run_to(2)
    stage.put()
    take(stage)
    stage.before(moment, lambda _: stage.put())
    stage.resize(5, keep=1, move_coordinator=True)
    stage.settle()
    take(stage)
    assert None not in steps_of(stage, 2)
    assert [note["edits"] for note in stage.notes("editing")] == [[1], [2]]
    stage.finish_right()
    assert stage.term == 1


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("moment", [peer.TakeEdits, peer.EditsTaken])
def test_a_crash_while_the_edit_is_taken_loses_no_edit(kind, moment):
    stage = six_ranks(kind)
    stage.run_to(2)
    stage.before(moment, lambda _: stage.members[0].kill())
    stage.put()
    take(stage, term=2)
    assert None not in steps_of(stage, 1)
    stage.finish_right()


def test_an_edit_that_the_controller_has_not_heard_of_is_reported_until_it_has():
    stage = six_ranks("python")
    stage.run_to(2)
    stage.recording = False
    stage.put()
    stage.resize(3, move_coordinator=True)
    stage.settle()
    assert stage.report.edits.keys() == {1}
    stage.recording = True
    take(stage)
    stage.run(2)
    assert not stage.report.edits


def test_a_quiet_program_gets_a_boundary_for_an_edit():
    stage = six_ranks("program")
    stage.habits.fate = lambda shell, rank, step: "hang" if step == 5 else None
    stage.run(8)
    stage.put()
    assert take(stage) and not stage.saves  # since its ranks are deadlocked


def test_a_job_that_cannot_be_saved_still_takes_edits():
    stage = six_ranks("python")
    stage.habits.refusal = lambda *_: "it holds a socket"
    assert stage.run(until=lambda: stage.report and stage.report.unsavable)
    stage.put()
    assert steps_of(stage, 1) != {take(stage).iteration} == steps_of(stage, 1)


def test_an_edit_that_one_worker_cannot_take_fails_the_job_and_is_left_out_from_then_on():
    stage = six_ranks("python")
    stage.run_to(2)
    unable = stage.members[1]
    stage.habits.bad_edit = lambda shell, number: shell is unable
    stage.put()
    ran_on = stage.before(ranks.Attach, lambda _: None)
    assert stage.run() and "cannot take edit 1" in stage.report.failed
    assert stage.edits[0].taken.is_dropped and not ran_on
    stage.begin_term(3)
    stage.put()
    assert stage.run(until=lambda: stage.edits[1].taken)
    assert steps_of(stage, 1) == {None}
    stage.finish_right()


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("seed", range(10))
def test_every_rank_has_every_edit_after_drawn_resizes_and_crashes(kind, seed):
    stage = six_ranks(kind, seed=seed, iterations=800)
    draw, first_taken = stage.kernel.random, {}

    def note_boundaries():
        for number, edit in enumerate(stage.edits, 1):
            if edit.taken and kind == "python":
                assert first_taken.setdefault(number, edit.taken.iteration) == edit.taken.iteration >= edit.not_before

    for _ in range(25):
        stage.run(draw.expovariate(1), until=note_boundaries)
        if (act := draw.choice(["put", "put", "resize", "crash"])) == "put":
            stage.put()
        elif act == "crash":
            stage.begin_term(draw.randint(1, 6))
        elif stage.report and stage.report.settled == stage.assignment.number:
            stage.resize(draw.randint(1, 6), move_coordinator=draw.random() < 0.5)
    stage.settle()
    stage.run(30, until=note_boundaries)
    for number in range(1, len(stage.edits) + 1):
        assert None not in (steps := steps_of(stage, number))
        assert kind == "program" or steps == {max(first_taken[number], 0)}
    stage.resize(6)
    stage.finish_right()


def test_an_edit_that_comes_while_workers_take_the_earlier_ones_waits_for_their_answers():
    out = []
    edits = Edits(2, True, out)
    holds, first, second = Holds(out, edits), *(SimpleNamespace(name=name, taken=None) for name in "ab")
    edits.follow(SimpleNamespace(edits=(first,)))
    holds.place(SimpleNamespace(epoch=SimpleNamespace(owners=[10, 12])), edits_at=14)
    for task in 10, 12:
        holds.add(0, task, peer.PlacementOpen(1, b""))
    edits.follow(SimpleNamespace(edits=(first, second)))
    sent = []
    for task, number in (10, 1), (12, 1), (10, 2), (12, 2):
        out.clear()
        holds.add_edited(0, task, peer.EditsTaken([number]))
        sent.append([type(action.message) for action in out if hasattr(action, "message")])
    assert sent == [[], [peer.TakeEdits], [], [peer.Attach]]
    assert edits.unrecorded.keys() == {1, 2}
