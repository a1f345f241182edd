"""A worker's accounts of its floating ranks."""

import pytest

from ebbtide.base.history import History
from ebbtide.launcher.cores.floating import Floating, Reading
from ebbtide.launcher.cores.table import WHOLE, Cores, CoreTable


@pytest.fixture
def table():
    return CoreTable(Cores.create(2, [4, 5]), History("worker"))


def observe(table, *ranks, serving_s=0.0):
    floating = Floating(table, 1)
    floating.begin(dict.fromkeys(range(len(ranks)), Reading(0.0, 0.0)))
    floating.observe({rank: Reading(*reading) for rank, reading in enumerate(ranks)}, serving_s)
    return floating


def test_a_whole_core_is_not_shared(table):
    table.holder[0], table.due_at[1] = 1, WHOLE
    assert table.shared_cpus() == {5}


def test_a_wait_is_what_a_core_of_the_workers_own_would_have_spared(table):
    assert observe(table, (0.5, 0.5), (0.5, 0.5)).hindered_s == 0
    assert observe(table, (0.25, 0.75), (0.25, 0.25)).hindered_s == 0.5


def test_a_jobs_slack_falls_while_it_is_starved_within_an_iteration(table):
    table.slack_s[1] = 10
    observe(table, (0.1, 4.0))
    assert table.slack_s[1] == pytest.approx(6)


def test_spinning_is_no_load_unless_the_rank_had_to_queue(table):
    observe(table, (0.5, 0.0, 0.2), (0.5, 0.3, 0.2), serving_s=0.1)
    assert (table.taken_s[1], table.spun_s[1]) == pytest.approx((0.9, 0.2))
