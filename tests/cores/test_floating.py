"""How the workers of floating ranks steer the kernel, on a real table with made-up readings."""

import pytest

from ebbtide.base.history import History
from ebbtide.launcher.cores.floating import IDLE_STEPS, SHORT_FOR_S, STALE_S, Floating, Reading
from ebbtide.launcher.cores.table import WHOLE, Cores, CoreTable

CPUS = [10, 11, 12]
NOW = 1000.0


def worker(cores, job, slack_s=0.0, share=1.0, ranks=((0.5, 0.0),), waited_s=None, yields=False):
    """Each of its ranks has just computed and been queued for those parts of one second."""
    table = CoreTable(cores, History("worker"))
    place = table.join(job)
    table.socket.close()
    table.share[place] = share
    table.charged_at[place] = table.charged_until[place] = NOW - 1
    floating = Floating(table, place)
    floating.slack_s = slack_s
    floating.set_yielding(NOW - 1, yields)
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
    return Cores.create(len(CPUS), CPUS, weighs_ranks=True)


@pytest.fixture
def fair():
    return Cores.create(len(CPUS), CPUS)


def nice(floating):
    return list(floating.niceness(NOW).values())


def test_a_rank_is_the_nicer_the_less_it_computes(dedicated):
    serial, *others = nice(worker(dedicated, 1, ranks=[(0.7, 0), (0.05, 0), (0.05, 0)]))
    assert serial + 2 < min(others) == max(others)


def test_more_ranks_give_a_job_no_more_weight(dedicated):
    one, eight = worker(dedicated, 1, ranks=[(1.0, 0)]), worker(dedicated, 2, ranks=[(1 / 8, 0)] * 8)
    assert sum(1.25**-steps for steps in nice(eight)) == pytest.approx(1.25 ** -nice(one)[0], rel=0.15)


@pytest.mark.parametrize("slacks_s", [(-1, 0, 1), (4, 8, 16)])
def test_a_job_is_the_nicer_the_more_slack_it_has_beside_the_others(dedicated, slacks_s):
    workers = [worker(dedicated, job, slack_s) for job, slack_s in enumerate(slacks_s)]
    (urgent,), (usual,), (relaxed,) = map(nice, workers)
    assert 0 <= urgent < usual - 2 < relaxed - 4 <= 15


@pytest.mark.parametrize(
    ("host_s", "other_s", "is_guest"),
    [(-50, 19, False), (-50, 21, True), (40, 79, False), (40, 81, True), (1000, 1900, False), (1000, 2100, True)],
)
def test_a_job_with_far_more_slack_than_another_runs_only_in_idle_time(dedicated, host_s, other_s, is_guest):
    host, other = worker(dedicated, 1, host_s), worker(dedicated, 2, other_s)
    assert nice(host)[0] < min(nice(other)[0] - 2, 20)
    assert (nice(other) == [IDLE_STEPS]) == is_guest


def test_a_lodger_neither_outranks_nor_pauses_its_host_though_it_has_less_slack(dedicated):
    host = worker(dedicated, 1, slack_s=200, share=0.2)
    alone = nice(host)
    lodger = worker(dedicated, 2, slack_s=15, ranks=[(0.1, 0.9)], yields=True)
    assert nice(lodger) == [IDLE_STEPS] and nice(host) == alone and not host.must_pause(NOW)
    lodger.observe(NOW + 5, {0: Reading(0.1, 5.9)})
    host.observe(NOW + 5, {0: Reading(5.5, 0)})
    assert lodger.niceness(NOW + 5)[0] < 20 and host.must_pause(NOW + 5), "it has starved for a third of its slack"


def test_a_job_is_nicer_beyond_its_claim(dedicated):
    within, beyond = worker(dedicated, 1, share=0.51), worker(dedicated, 2, share=0.49)
    assert nice(within)[0] + 2 < nice(beyond)[0]


def test_a_worker_that_has_stopped_looking_no_longer_counts(dedicated):
    relaxed = worker(dedicated, 1, slack_s=100, share=0.5)
    alone = nice(relaxed)
    worker(dedicated, 2)
    assert nice(relaxed) > alone
    relaxed.observe(NOW + STALE_S, {0: Reading(0.5 + 0.49 * STALE_S, 0)})
    assert list(relaxed.niceness(NOW + STALE_S).values()) == alone


def test_no_rank_is_made_nicer_where_that_cannot_be_undone(fair):
    assert not nice(worker(fair, 1))


def test_a_whole_core_is_not_shared(fair):
    kept = keep_whole(fair)
    assert CoreTable(fair, History("worker")).shared_cpus() == set(CPUS) - {kept}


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


def test_a_worker_that_has_been_held_back_saves_up_no_claim(fair):
    hog = worker(fair, 1, share=0.25, ranks=[(0.1, 0.9)])
    hog.observe(NOW + 100, {0: Reading(10.0, 90.0)})
    hog.observe(NOW + 101, {0: Reading(11.0, 90.0)})
    for _ in CPUS:
        keep_whole(fair)
    assert hog.must_pause(NOW + 101)


def test_a_workers_own_time_is_charged_but_never_more_than_its_ranks_use(fair):
    busy, idle = (worker(fair, job, share=0.25, ranks=[(0.25, 0)]) for job in (1, 2))
    busy.observe(NOW + 1, {0: Reading(0.45, 0)}, serving_s=0.1)
    idle.observe(NOW + 1, {0: Reading(0.3, 0)}, serving_s=1.0)
    for _ in CPUS:
        keep_whole(fair)
    assert busy.must_pause(NOW + 1) and not idle.must_pause(NOW + 1)
