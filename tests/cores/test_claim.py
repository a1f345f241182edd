"""The priority that a coordinator sends with each iteration, in virtual time."""

from dataclasses import replace

import pytest

from ebbtide.protocol import peer
from ebbtide.runtime.worker.core import Worker
from tests.runtime.stage import Stage
from tests.sim.model_ranks import ModelRanks
from tests.sim.ring import Ring


@pytest.fixture
def heard(monkeypatch):
    """Every `Go` that a worker gets. Each worker says that it has used a second of a core in each iteration."""
    heard, on_message, usage = [], Worker.on_message, ModelRanks.usage

    def record(worker, sender, message):
        heard.extend([message] if isinstance(message, peer.Go) else [])
        on_message(worker, sender, message)

    monkeypatch.setattr(ModelRanks, "usage", lambda *args: replace(usage(*args), used_s=1.0))
    monkeypatch.setattr(Worker, "on_message", record)
    return heard


def test_a_job_with_no_claim_keeps_whole_cores(heard):
    Stage(Ring(8, 5), 2).finish_right()
    assert {go.priority for go in heard} == {None}


def test_use_of_cores_beyond_the_claim_outlasts_a_change_of_coordinator(heard):
    stage = Stage(Ring(8, 10**9), 2, claim=0.01)
    stage.run_to(3)
    stage.resize(2, move_coordinator=True)
    stage.settle()
    stage.run_to(stage.notes("succeeded")[0]["iteration"] + 2)
    assert {go.share for go in heard} == {0.005}
    assert all(go.priority.eligible_s > 100 for go in heard if go.iteration > 0)


def test_setup_and_restore_have_a_priority(heard):
    stage = Stage(Ring(8, 10**9), 2, claim=1.0)
    assert stage.run(until=lambda: stage.saved)
    stage.begin_term(2)
    assert stage.run(until=lambda: heard[-1].restore)
    assert heard[0].iteration == peer.SETUP
    assert all(go.priority for go in heard)
