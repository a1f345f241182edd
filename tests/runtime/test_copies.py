"""A checkpoint is copied while the job computes, and holds the state of its boundary all the same."""

from types import SimpleNamespace

import numpy as np
import pytest
from ebbtide.job.engine.core import HeldBlock
from ebbtide.runtime.worker.copies import order_copy

import ebbtide
from ebbtide.job import values
from ebbtide.model.performance import PerformanceModel
from ebbtide.protocol.peer import Go
from ebbtide.runtime.actions import Copy, Send
from ebbtide.runtime.coordinator import checkpointer
from ebbtide.runtime.worker import copies
from tests.runtime.stage import Stage
from tests.sim.tangle import Tangle


class Counting(ebbtide.Job):
    """Changes an array, a list and a number before anything else, and its result hook spoils all three."""

    blocks = 6

    def __init__(self, iterations=150, fails_at=None):
        self.iterations, self.fails_at, self.started = iterations, fails_at, []

    def setup(self, block):
        return {"array": np.zeros(1024), "list": [], "number": 0}

    def step(self, block, state):
        self.started.append((block.iteration, block.index))
        self._count(state)
        if block.iteration == self.fails_at:
            raise ValueError("the mesh is inside out")
        block.allreduce(1.0)
        return block.iteration + 1 == self.iterations

    def result(self, block, state):
        self._count(state)

    def _count(self, state):
        state["array"] += 1
        state["list"].append(0)
        state["number"] += 1


class Copier:
    """Takes over one worker's next copy, so that the test decides when each block is read."""

    def __init__(self, stage, task):
        self.worker, self.pieces = stage.tasks[task], None
        self.worker.copy_later = self._take
        assert stage.run(until=lambda: self.pieces)
        del self.worker.copy_later
        self.iteration = [note for note in stage.notes("copied") if note["seat"] == task][-1]["iteration"]

    def _take(self, pieces):
        self.pieces = pieces

    def one(self):
        piece, seconds = next(self.pieces)
        self.worker.handle(self.worker.core.on_copied, piece, seconds)
        return piece.block

    def rest(self):
        self.worker.copy_later(self.pieces)


def assert_saved_right(stage, iteration):
    assert stage.run(until=lambda: stage.saved and stage.saved.iteration == iteration)
    for block in range(Counting.blocks):
        state = values.loads(stage.checkpoints.piece(stage.checkpoints.manifest(stage.saved).find("state", block)))
        assert {*state["array"], len(state["list"]), state["number"]} == {iteration}


def test_each_block_starts_as_soon_as_it_is_copied_and_no_sooner():
    job = Counting()
    stage = Stage(job, 1)
    copier, copied = Copier(stage, 1), []
    for _ in range(job.blocks):
        stage.run(1)
        assert [block for iteration, block in job.started if iteration == copier.iteration] == copied
        copied.append(copier.one())
    assert copied == [block for iteration, block in job.started if iteration == 1]
    assert_saved_right(stage, copier.iteration)


def test_a_slow_copy_is_no_deadlock():
    stage = Stage(Counting(), 2)
    copier = Copier(stage, 1)
    copier.one()
    assert not stage.run(120)
    copier.rest()
    assert_saved_right(stage, copier.iteration)
    assert stage.term == 1


def test_the_last_checkpoint_is_of_the_state_before_the_result_hook():
    stage = Stage(Counting(iterations=5), 2)
    copier = Copier(stage, 2)
    assert not stage.run(5)
    copier.rest()
    assert stage.run()
    assert_saved_right(stage, 5)
    assert stage.saved.final


def test_the_last_part_waits_for_constants_that_are_copied_after_the_result():
    stage = Stage(Tangle(blocks=3, iterations=5), 1)
    copier = Copier(stage, 1)
    for _ in range(3):
        copier.one()
    assert not stage.run(5)
    copier.rest()
    stage.finish_right()
    assert sum(extent.kind == "constant" for extent in stage.checkpoints.manifest(stage.saved).extents) == 3


def test_a_job_that_fails_in_mid_copy_says_why_and_saves_nothing_of_it():
    job = Counting()
    stage = Stage(job, 1)
    copier = Copier(stage, 1)
    job.fails_at = copier.iteration
    copier.one()
    assert stage.run(5)
    copier.rest()
    stage.run(30, until=lambda: False)
    assert "inside out" in stage.report.failed and not stage.saves and not stage.notes("offer")


def test_blocks_move_on_while_their_copies_are_made_and_a_leaver_stays_until_they_are():
    stage, orders = Stage(Counting(iterations=400), 2), []
    stage.run_to(3)
    coordinator, reconfig = stage.tasks[0].core, stage.tasks[0].core.reconfig
    coordinator.checkpointer.due = lambda *_: bool(reconfig.handoff and reconfig.handoff.last)  # at the switch
    stage.ground.watchers.append(
        lambda _, action: isinstance(action, Send) and isinstance(action.message, Go) and orders.append(action.message)
    )
    stage.resize(1)
    (leaver,) = {1, 2} - stage.assignment.workers.keys()
    copier = Copier(stage, leaver)
    assert any(go.new and go.save for go in orders)
    stage.run_to(copier.iteration + 10)
    assert stage.tasks[leaver].alive and not stage.saves
    copier.rest()
    assert_saved_right(stage, copier.iteration)
    assert stage.run(5, until=lambda: not stage.tasks[leaver].alive)


def test_only_large_blocks_are_left_to_a_thread():
    for padding, bulk in ((0, False), (copies.JOIN_BELOW_BYTES, True)):
        stage, actions = Stage(Tangle(iterations=3, padding=padding), 2), []
        stage.ground.watchers.append(lambda _, action, seen=actions: seen.append(action))
        stage.finish_right()
        assert {action.bulk for action in actions if isinstance(action, Copy)} == {bulk}


def test_checkpoints_are_spaced_by_the_cpu_that_both_copying_and_storing_take(monkeypatch):
    monkeypatch.setattr(checkpointer, "INLINE_BYTES", 0)
    stage = Stage(Counting(iterations=1000), 2)
    stage.tasks[2].store_cpu_s = 0.1
    assert stage.run(until=lambda: len(stage.saves) == 2)
    first, second = (note["t"] for note in stage.notes("copied") if note["seat"] == 2)
    copy_s = 3 * stage.tasks[2].STRETCH_S / 4
    assert second - first == pytest.approx((copy_s + 0.1) / checkpointer.COPY_SHARE, abs=1)


def test_a_blocks_first_save_does_not_count_towards_the_gap_before_the_next_checkpoint():
    held = {
        0: HeldBlock(
            None, None, None, [], SimpleNamespace(make_readable=id, save=lambda *_: [str(sum(range(10**5))).encode()])
        )
    }
    first, second = (order_copy(held, [0], False, 0).cpu_s for _ in range(2))
    assert first == 0 < second


def test_a_copys_memory_is_used_again_but_not_while_anything_refers_to_it():
    buffers, size = copies.CopyBuffers(), 3 << 20
    buffers.reserve([size])
    copy = buffers.allocate(size)
    copy[:] = 7
    address, view = copy.ctypes.data, copy[100:].data[100:]
    del copy
    other = buffers.allocate(size)
    other[:] = 0
    assert other.ctypes.data != address and view[0] == 7
    del view
    assert buffers.allocate(size + 100).ctypes.data == address


def test_a_copys_memory_is_dropped_if_it_is_no_longer_wanted():
    buffers, size = copies.CopyBuffers(), 3 << 20
    buffers.reserve([size])
    copy = buffers.allocate(size)
    buffers.reserve([])
    del copy
    assert buffers.allocate(size).base is None


@pytest.mark.parametrize("large", [False, True])
def test_no_rebalance_begins_beside_a_large_copy_and_the_copy_keeps_its_time(large, monkeypatch):
    looks = []
    monkeypatch.setattr(checkpointer, "INLINE_BYTES", 0 if large else checkpointer.INLINE_BYTES)
    monkeypatch.setattr(PerformanceModel, "rebalance", lambda _: looks.append(stage.tasks[0].core.rounds.iteration))
    stage = Stage(Counting(iterations=400), 2, rebalance=True)
    assert stage.run()
    saved = [ref.iteration for ref in stage.saves[:-1]]
    assert len(saved) >= 3
    assert all(at - step in looks for at in saved for step in range(-2, 5)) != large
    assert any(at - step in looks for at in saved for step in range(-2, 5)) != large
    assert len(looks) > 200
    unheld = Stage(Counting(iterations=400), 2)
    assert unheld.run() and unheld.saves[:-1] and [ref.iteration for ref in unheld.saves[:-1]] == saved


@pytest.mark.parametrize("iteration_s", [0.5, 60.0])
def test_a_checkpoint_holds_rebalances_for_half_an_interval_at_most(iteration_s):
    """Not for as long as the store is down, nor always because iterations are long."""
    times = np.arange(0, 100, 0.1)
    due = checkpointer.Checkpointer(1, 1.0)
    due.due_at = due.interval_s
    held = [now for now in times if due.holds_rebalance(now, 1 << 28, iteration_s)]
    assert 0 < len(held) * 0.1 <= due.interval_s / 2 and max(held) < 2 * due.interval_s
