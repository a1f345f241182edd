"""When checkpoints are taken, and what waits for them."""

import numpy as np
import pytest

from ebbtide.launcher import interface as ranks
from ebbtide.model.performance import PerformanceModel
from ebbtide.protocol import peer
from ebbtide.runtime.coordinator import checkpointer
from tests.runtime.stage import Stage, six_ranks
from tests.sim.model_ranks import ModelRanks
from tests.sim.ring import Ring


def hold_copy(stage, task):
    """Keeps the end of the next copy from the worker. Returns the copy's iteration, and a function that ends it."""
    worker, held = stage.tasks[task], []
    tell = worker.ranks._tell
    worker.ranks._tell = lambda event: held.append(event) if isinstance(event, ranks.Copied) else tell(event)
    assert stage.run(until=lambda: held)
    del worker.ranks._tell
    return stage.notes("copied")[-1]["iteration"], lambda: tell(*held)


def test_a_slow_copy_is_no_deadlock():
    stage = Stage(Ring(6, 150), 2)
    iteration, end_copy = hold_copy(stage, 1)
    assert not stage.run(120)
    end_copy()
    assert stage.run(until=lambda: stage.saved and stage.saved.iteration == iteration)
    assert stage.checkpoints.manifest(stage.saved).digest == Ring(6, iteration).answer().digest
    assert stage.term == 1


def test_a_copy_that_hangs_while_the_job_stands_for_a_suspension_is_a_stall():
    stage = Stage(Ring(6, 150), 2, stall_s=30)
    stage.run_to(1)
    stage.save_now = True
    hold_copy(stage, 1)
    assert stage.run(45, until=lambda: stage.term == 2)
    assert "were not copied" in stage.notes("broken")[0]["cause"]


def test_the_result_hook_waits_until_the_final_states_are_stored():
    stage = Stage(Ring(6, 5), 2)
    concluded = stage.before(ranks.Conclude, lambda _: None)
    _, end_copy = hold_copy(stage, 2)
    assert not stage.run(5) and not concluded
    end_copy()
    stage.finish_right()


def test_a_job_that_fails_in_mid_copy_says_why_and_saves_nothing_of_it():
    stage = Stage(Ring(6, 150), 1)
    _, end_copy = hold_copy(stage, 1)
    stage.habits.fate = lambda *_: ranks.Failed("the mesh is inside out")
    assert stage.run(5)
    end_copy()
    stage.run(30, until=lambda: False)
    assert "inside out" in stage.report.failed and not stage.saves and not stage.notes("offer")


def test_checkpoints_are_spaced_by_the_cpu_that_they_take(monkeypatch):
    monkeypatch.setattr(checkpointer, "INLINE_BYTES", 0)
    stage = Stage(Ring(6, 1000), 2)
    stage.tasks[2].copy_cpu_s = 0.2
    assert stage.run(until=lambda: len(stage.saves) == 2)
    first, second = (note["t"] for note in stage.notes("copied") if note["seat"] == 2)
    assert second - first == pytest.approx(0.2 / checkpointer.COPY_SHARE, abs=1)


@pytest.mark.parametrize("speed", [1, 8])
@pytest.mark.parametrize(("cpu_s", "gap_s"), [(0.04, 20), (0.2, 25)])
def test_a_faster_clock_brings_no_more_saves_of_whole_ranks(speed, cpu_s, gap_s):
    saves = checkpointer.Checkpointer(1, speed)
    saves.begin_ending(0.0, 5, [1], b"", final=False)
    saves.add(1, peer.Part(5, [], [], cpu_s, (), state_share=0.0))
    assert saves._save.paid_off_s == pytest.approx(gap_s)


@pytest.mark.parametrize("large", [False, True])
def test_no_rebalance_begins_beside_a_large_copy_and_the_copy_keeps_its_time(large, monkeypatch):
    looks = []
    monkeypatch.setattr(checkpointer, "INLINE_BYTES", 0 if large else checkpointer.INLINE_BYTES)
    monkeypatch.setattr(
        PerformanceModel, "rebalance", lambda _: looks.append(stage.tasks[0].core.attempt.rounds.iteration)
    )
    stage = Stage(Ring(6, 400), 2, rebalance=True)
    assert stage.run()
    saved = [ref.iteration for ref in stage.saves[:-1]]
    assert len(saved) >= 3
    assert all(at - step in looks for at in saved for step in range(-2, 5)) != large
    assert any(at - step in looks for at in saved for step in range(-2, 5)) != large
    assert len(looks) > 200
    unheld = Stage(Ring(6, 400), 2)
    assert unheld.run() and unheld.saves[:-1] and [ref.iteration for ref in unheld.saves[:-1]] == saved


@pytest.mark.parametrize("iteration_s", [0.5, 60.0])
def test_a_checkpoint_holds_rebalances_for_half_an_interval_at_most(iteration_s):
    """Not for as long as the store is down, nor always because iterations are long."""
    times = np.arange(0, 100, 0.1)
    due = checkpointer.Checkpointer(1, 1.0)
    due.due_at = due.interval_s
    held = [now for now in times if due.holds_rebalance(now, 1 << 28, iteration_s)]
    assert 0 < len(held) * 0.1 <= due.interval_s / 2 and max(held) < 2 * due.interval_s


def test_a_shrink_whose_capture_takes_25_s_ends_within_35_s(monkeypatch):
    (stage := six_ranks("python", iterations=100_000)).run_to(3)
    assert stage.run(until=lambda: stage.saved)
    examine = ModelRanks._examine
    monkeypatch.setattr(ModelRanks, "_examine", lambda ranks, order: ranks.shell.after(25.0, examine, ranks, order))
    stage.resize(2)
    has_shrunk = stage.run(35, until=lambda: stage.report.settled == stage.assignment.number)
    assert has_shrunk and not stage.notes("hold_refused")


@pytest.mark.parametrize(("capture_s", "gap_s"), [(0.05, 10), (0.7, 50), (5.0, 100)])
def test_checkpoints_are_spaced_by_the_time_for_which_the_job_stands_still(monkeypatch, capture_s, gap_s):
    """One slow capture, or two, may be chance."""
    examine = ModelRanks._examine
    monkeypatch.setattr(ModelRanks, "_examine", lambda one, order: one.shell.after(capture_s, examine, one, order))
    stage = six_ranks("python", iterations=100_000)
    assert stage.run(600, until=lambda: len(stage.notes("hold")) == 5)
    gaps = np.diff([hold["t"] for hold in stage.notes("hold")])
    assert gaps[:2].max() < 12 + capture_s
    assert gaps[-1] == pytest.approx(gap_s, rel=0.1, abs=capture_s + 1)
