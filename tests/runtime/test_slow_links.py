"""What a job does for links that its state or its messages can fill."""

import numpy as np
import pytest

from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol import peer
from ebbtide.runtime.actions import Send
from ebbtide.runtime.coordinator import waves
from ebbtide.runtime.coordinator.checkpointer import Checkpointer
from tests.runtime.stage import Stage
from tests.sim.ring import Ring

LARGE = 1 << 30


def priorities(actions):
    return [(action.tasks, action.message.priority) for action in actions]


def test_an_upload_is_told_each_change_of_priority_once():
    checkpointer = Checkpointer(1, 1.0)
    assert not checkpointer.pace_upload(0, False, False, False, LARGE)
    checkpointer.begin_ending(0, 5, [1, 2], b"", final=False)
    assert not checkpointer.pace_upload(0, False, False, False, 1 << 20)
    assert priorities(checkpointer.pace_upload(0, False, False, False, LARGE)) == [([1, 2], "background")]
    assert not checkpointer.pace_upload(1, False, False, False, LARGE)
    checkpointer.add(1, peer.Part(5, [], [], 0.0))
    assert priorities(checkpointer.pace_upload(2, False, True, False, LARGE)) == [([2], "minimal")]
    assert priorities(checkpointer.pace_upload(3, True, True, False, LARGE)) == [([2], "full")]


def test_time_spent_crawling_does_not_put_off_the_next_checkpoint():
    checkpointer = Checkpointer(1, 1.0)
    checkpointer.begin_ending(100, 5, [1], b"", final=False)
    checkpointer.pace_upload(105, False, True, False, LARGE)
    checkpointer.pace_upload(165, False, False, False, LARGE)
    checkpointer.committed(170, CheckpointRef(5, 1, "key", "checksum"), None)
    assert checkpointer.due_at == pytest.approx(130)


def test_an_upload_that_holds_a_leaver_does_not_crawl_through_a_long_move():
    checkpointer = Checkpointer(1, 1.0)
    checkpointer.begin_ending(100, 5, [1], b"", final=False)
    told = {now: priorities(checkpointer.pace_upload(now, False, True, True, LARGE)) for now in range(100, 200)}
    assert {now: message for now, message in told.items() if message} == {
        100: [([1], "minimal")],
        131: [([1], "background")],
    }


def test_a_checkpoint_waits_for_a_lengthy_move_but_for_two_minutes_at_most():
    def falls_at(move_s):
        checkpointer = Checkpointer(1, 1.0)
        return next(now for now in range(1000) if checkpointer.due(now, now < move_s, LARGE, lengthy=now < move_s))

    assert 80 <= falls_at(80) < 85
    assert falls_at(900) == 120


def test_only_the_last_checkpoint_of_an_undisturbed_job_hurries(monkeypatch):
    told, pace_upload = [], Checkpointer.pace_upload

    def watched(*arguments):
        actions = pace_upload(*arguments)
        told.extend(action.message.priority for action in actions if isinstance(action, Send))
        return actions

    monkeypatch.setattr(Checkpointer, "pace_upload", watched)
    Stage(Ring(padding=2 << 20), 2).finish_right()
    assert told[0] == "background" and told[-1] == "full" and "minimal" not in told


def test_a_links_waves_are_small_until_one_has_been_timed():
    owners, target = np.repeat(np.int32([0, 1]), 32), np.repeat(np.int32([0, 2, 1, 3]), 16)
    course = owners, target, np.full(64, 8 << 20), np.full(64, 0.03), {0: "a", 1: "a", 2: "b", 3: "b"}
    bandwidth = waves.BandwidthModel()
    _, first_s = bandwidth.wave(*course)
    bandwidth.learn(first_s, first_s, 0.0)
    assert bandwidth.wave(*course)[1] > 1.5 * first_s


def test_regions_form_through_any_resizes_and_the_answer_is_right(monkeypatch):
    found, regroup = [], waves.regroup

    def watched(*arguments):
        found.append(regroup(*arguments))
        return found[-1]

    monkeypatch.setattr(waves, "regroup", watched)
    monkeypatch.setattr(waves, "REMOTE_BYTES_PER_S", 1e4)
    for seed in range(12):
        stage = Stage(Ring(48, 61), 5, seed, rebalance=True)
        stage.habits.message_bytes = 20_000
        stage.run_to(6)
        draw = stage.kernel.random
        while not stage.run(draw.uniform(1, 5)):
            size = draw.randint(2, 12)
            stage.resize(size, keep=draw.randint(1, size))
        stage.finish_right()
        assert stage.term == 1
    assert sum(map(bool, found)) >= 6
