"""What a job does for links that its state or its messages can fill."""

import numpy as np
import pytest

import ebbtide
from ebbtide.protocol import peer
from ebbtide.protocol.jobs import CheckpointRef
from ebbtide.runtime.actions import Send
from ebbtide.runtime.coordinator import waves
from ebbtide.runtime.coordinator.saving import Saving
from tests.runtime.stage import Stage
from tests.sim.tangle import Tangle

LARGE = 1 << 30


class Chain(ebbtide.Job):
    """Large letters to the blocks on either side."""

    blocks = 48

    def __init__(self):
        self.started = []

    def setup(self, block):
        return {"x": block.index}

    def step(self, block, state):
        self.started.append((block.iteration, block.index))
        sides = [side for side in (block.index - 1, block.index + 1) if 0 <= side < self.blocks]
        heard = block.exchange(dict.fromkeys(sides, (state["x"], bytes(20_000))))
        state["x"] = (3 * state["x"] + sum(x for x, _ in heard.values())) % 1009
        return block.iteration >= 60


def urges(actions):
    return [(action.seats, action.message.urgency) for action in actions]


def test_an_upload_is_told_each_change_of_urgency_once():
    saving = Saving(1, 1.0)
    assert not saving.urge(0, False, False, False, LARGE)
    saving.order(5, [1, 2])
    assert not saving.urge(0, False, False, False, 1 << 20)
    assert urges(saving.urge(0, False, False, False, LARGE)) == [([1, 2], "yield")]
    assert not saving.urge(1, False, False, False, LARGE)
    saving.add(1, peer.Part(5, [], [], 0.0))
    assert urges(saving.urge(2, False, True, False, LARGE)) == [([2], "crawl")]
    assert urges(saving.urge(3, True, True, False, LARGE)) == [([2], "hurry")]


def test_time_spent_crawling_does_not_put_off_the_next_checkpoint():
    saving = Saving(1, 1.0)
    saving.order(5, [1])
    saving.reach(100, b"")
    saving.urge(105, False, True, False, LARGE)
    saving.urge(165, False, False, False, LARGE)
    saving.committed(170, CheckpointRef(5, 1, "key", "checksum"), None)
    assert saving.due_at == pytest.approx(130)


def test_an_upload_that_holds_a_leaver_does_not_crawl_through_a_long_move():
    saving = Saving(1, 1.0)
    saving.order(5, [1])
    saving.reach(100, b"")
    told = {now: urges(saving.urge(now, False, True, True, LARGE)) for now in range(100, 200)}
    assert {now: word for now, word in told.items() if word} == {100: [([1], "crawl")], 131: [([1], "yield")]}


def test_a_checkpoint_waits_for_a_lengthy_move_but_for_two_minutes_at_most():
    def falls_at(move_s):
        saving = Saving(1, 1.0)
        return next(now for now in range(1000) if saving.due(now, now < move_s, LARGE, lengthy=now < move_s))

    assert 80 <= falls_at(80) < 85
    assert falls_at(900) == 120


def test_only_the_last_checkpoint_of_an_undisturbed_job_hurries(monkeypatch):
    told, urge = [], Saving.urge

    def watched(*arguments):
        actions = urge(*arguments)
        told.extend(action.message.urgency for action in actions if isinstance(action, Send))
        return actions

    monkeypatch.setattr(Saving, "urge", watched)
    Stage(Tangle(padding=2 << 20), 2).finish_right()
    assert told[0] == "yield" and told[-1] == "hurry" and "crawl" not in told


def test_a_links_waves_are_small_until_one_has_been_timed():
    owners, target = np.repeat(np.int32([0, 1]), 32), np.repeat(np.int32([0, 2, 1, 3]), 16)
    course = owners, target, np.full(64, 8 << 20), np.full(64, 0.03), {0: "a", 1: "a", 2: "b", 3: "b"}
    roads = waves.Roads()
    _, first_s = roads.wave(*course)
    roads.learn(first_s, first_s, 0.0)
    assert roads.wave(*course)[1] > 1.5 * first_s


def test_blocks_that_write_to_another_machine_go_first():
    job = Chain()
    Stage(job, 4).run_to(3)  # seats 1 and 2 share a machine, and so do 3 and 4
    order = [block for iteration, block in job.started if iteration == 2]
    assert [block for block in order if 12 <= block < 24] == [23, *range(12, 23)]


def test_regions_form_through_any_resizes_and_the_answer_is_right(monkeypatch):
    found, regroup = [], waves.regroup

    def watched(*arguments):
        found.append(regroup(*arguments))
        return found[-1]

    monkeypatch.setattr(waves, "regroup", watched)
    monkeypatch.setattr(waves, "REMOTE_BYTES_PER_S", 1e4)
    for seed in range(12):
        stage = Stage(Chain(), 5, seed, rebalance=True)
        stage.run_to(6)
        draw = stage.kernel.random
        while not stage.run(draw.uniform(1, 5)):
            size = draw.randint(2, 12)
            stage.resize(size, keep=draw.randint(1, size))
        stage.finish_right()
        assert stage.term == 1
    assert sum(map(bool, found)) >= 6
