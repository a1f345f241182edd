"""How the workers of floating ranks steer the kernel, on a real table with made-up readings."""

import pytest

from ebbtide.base import real_time
from ebbtide.base.history import History
from ebbtide.launcher.cores.floating import SHORT_FOR_S, Floating, Reading
from ebbtide.launcher.cores.table import WHOLE, Cores, CoreTable

CPUS = [10, 11, 12]
NOW = 1000.0


def worker(cores, job, slack_s=0.0, share=1.0, ranks=((0.5, 0.0),), waited_s=None):
    """Each of its ranks has just computed and been queued for those parts of one second."""
    table = CoreTable(cores, History("worker"))
    place = table.join(job)
    table.socket.close()
    table.share[place] = share
    table.charged_at[place] = table.charged_until[place] = NOW - 1
    floating = Floating(table, place)
    floating.slack_s = slack_s
    floating.begin(NOW - 1, dict.fromkeys(range(len(ranks)), Reading(0.0, 0.0)))
    found_s = floating.observe(NOW, {rank: Reading(*reading) for rank, reading in enumerate(ranks)})
    assert waited_s is None or found_s == pytest.approx(waited_s)
    return floating


def keep_whole(cores):
    table = CoreTable(cores, History("worker"))
    place = table.join(99)
    table.due_at[place] = WHOLE
    with table.changing():
        table.waiting[place] = 1.0
    return CPUS[table.core_of(place)]


@pytest.fixture
def dedicated():
    return Cores.create(len(CPUS), CPUS, is_real_time=True)


@pytest.fixture
def fair():
    return Cores.create(len(CPUS), CPUS)


def test_priorities_follow_the_claim_then_the_slack_and_the_busiest_rank(dedicated):
    workers = [
        worker(dedicated, 1, slack_s=2, ranks=[(0.1, 0)]),
        worker(dedicated, 2, slack_s=22, ranks=[(1.0, 0)]),
        worker(dedicated, 3, slack_s=20, ranks=[(0.3, 0)] * 3),
        worker(dedicated, 4, slack_s=1e9),
        worker(dedicated, 5, slack_s=-50, share=0.2, ranks=[(1.0, 0)]),
    ]
    priorities = [one.placing(NOW).priority for one in workers]
    assert priorities == sorted(set(priorities), reverse=True)


def test_ranks_that_are_about_as_urgent_have_few_priorities_among_them(dedicated):
    assert len({worker(dedicated, job, slack_s=30 + job).placing(NOW).priority for job in range(10)}) <= 2


@pytest.mark.parametrize("slack_s", [WHOLE, -120, 0, 1e30])
@pytest.mark.parametrize("share", [0.01, 1.0])
def test_every_rank_is_in_real_time_and_below_what_serves_it(dedicated, slack_s, share):
    priority = worker(dedicated, 1, slack_s, share).placing(NOW).priority
    assert real_time.ORDINARY < priority < real_time.HELD_RANK < real_time.WORKER


def test_floating_ranks_keep_off_whole_cores_and_never_take_them_by_priority(dedicated):
    floating = worker(dedicated, 1)
    first = keep_whole(dedicated)
    assert floating.placing(NOW).cpus == set(CPUS) - {first}
    keep_whole(dedicated), keep_whole(dedicated)
    assert floating.placing(NOW) == (set(CPUS), real_time.ORDINARY)


def test_a_wait_is_what_a_core_of_the_workers_own_would_have_spared(fair):
    worker(fair, 1, ranks=[(0.5, 0.3)], waited_s=0.3)
    worker(fair, 1, ranks=[(0.25, 0.75)] * 4, waited_s=0.0)
    worker(fair, 1, ranks=[(0.1, 0.9)] * 4, waited_s=0.6)


def test_a_worker_beyond_its_claim_pauses_only_while_another_jobs_goes_short_within_its_own(fair):
    greedy, modest = worker(fair, 1, share=0.2), worker(fair, 2)
    worker(fair, 1, ranks=[(0.4, 0.6)])
    worker(fair, 3, share=0.2, ranks=[(0.4, 0.6)])
    assert not greedy.must_pause(NOW)
    worker(fair, 4, ranks=[(0.4, 0.6)])
    assert greedy.must_pause(NOW) and not modest.must_pause(NOW)
    assert not greedy.must_pause(NOW + SHORT_FOR_S)
