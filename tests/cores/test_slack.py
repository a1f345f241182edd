"""The slack that a coordinator sends with each iteration, and the weights that follow from it."""

from functools import partial

import pytest
from msgspec import structs

from ebbtide.autoscale.priority import AMPLE_S, CATCH_UP_S, HOPELESS_S, MODEST_S, CountedSlack, weights
from ebbtide.model.performance import PerformanceModel
from ebbtide.protocol import peer
from ebbtide.protocol.control import Directive
from ebbtide.runtime.worker.core import Worker
from tests.runtime.stage import Stage
from tests.sim.ring import Ring


@pytest.fixture
def heard(monkeypatch):
    """Every `Go` that a worker gets."""
    heard, on_message = [], Worker.on_message

    def record(worker, sender, message):
        heard.extend([message] if isinstance(message, peer.Go) else [])
        on_message(worker, sender, message)

    monkeypatch.setattr(Worker, "on_message", record)
    return heard


def test_a_job_that_does_not_share_keeps_whole_cores(heard):
    Stage(Ring(8, 5), 2).finish_right()
    assert {go.slack_s for go in heard} == {None}


def test_setup_and_restore_have_a_slack(heard):
    stage = Stage(Ring(8, 10**9), 2, shares=True)
    assert stage.run(until=lambda: stage.saved)
    stage.begin_term(2)
    assert stage.run(until=lambda: heard[-1].restore)
    assert heard[0].iteration == peer.SETUP
    assert None not in {go.slack_s for go in heard}


@pytest.mark.parametrize(("blocks", "slack_s"), [(2, 10), (8, 10 + CATCH_UP_S)])
def test_the_slack_allows_for_doubt_in_the_baseline_and_for_spare_ranks(heard, monkeypatch, blocks, slack_s):
    load, times = PerformanceModel.load, {"baseline_s": 110, "doubt_s": 10, "wall_s": 100, "used_s": 150}
    monkeypatch.setattr(PerformanceModel, "load", lambda *args: structs.replace(load(*args), **times))
    Stage(Ring(blocks, 10**9), 2, shares=True).run_to(3)
    assert heard[-1].slack_s == pytest.approx(slack_s)


def test_near_the_deadline_a_second_halves_a_weight():
    assert weights([0, 1, 2]) == pytest.approx([1, 1 / 2, 1 / 4], rel=0.06)


def test_far_from_it_only_the_ratio_counts():
    assert weights([100, 101])[1] > 0.95
    assert weights([100, 130]) == pytest.approx(weights([1000, 1300]), rel=0.01)


def test_every_job_keeps_some_weight():
    assert weights([0, 1e6]) == [1, 1 / 32]


def test_a_job_that_stays_late_leaves_a_quarter_to_one_that_has_no_slack_left():
    assert weights([-100, 0, -5]) == [1, 1 / 4, 1 / 4]


def test_a_job_that_is_far_behind_counts_as_one_with_no_slack():
    assert [CountedSlack().count(slack_s, 0) for slack_s in (5, -5, -HOPELESS_S, -1e4)] == [5, -5, -HOPELESS_S, 0]


def test_a_job_that_yields_counts_as_having_some_slack(heard, monkeypatch):
    monkeypatch.setattr("tests.runtime.stage.Directive", partial(Directive, yields=True))
    Stage(Ring(2, 10**9), 2, shares=True).run_to(3)
    assert heard[-1].slack_s == pytest.approx(MODEST_S)


@pytest.mark.parametrize(("loss", "counted_s"), [(-0.1, AMPLE_S), (0, AMPLE_S), (0.5, MODEST_S)])
def test_a_job_with_ample_slack_goes_last_until_it_crawls(loss, counted_s):
    slack = CountedSlack()
    counts = [slack.count(1000 - loss * second, second) for second in range(300)]
    assert counts[-1] == pytest.approx(counted_s)


@pytest.mark.parametrize(("slack_s", "counted_s"), [(-5, -5), (MODEST_S, AMPLE_S)])
def test_a_job_in_a_deep_lull_is_not_helped_beyond_modest_slack(slack_s, counted_s):
    assert CountedSlack().count(slack_s, 0, busy=0.1) == pytest.approx(counted_s)
