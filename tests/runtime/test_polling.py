"""When a waiting worker polls, and when it sleeps."""

from ebbtide.runtime.worker.driver import Polling


def after(wall_s, cpu_s, polled_s=0.0):
    polling = Polling()
    polling.account(wall_s, cpu_s, polled_s)
    return polling


def test_a_worker_that_computes_polls_through_a_long_wait_but_not_for_ever():
    polling = after(60.0, 60.0)
    assert polling.goes_on(100.0, 1.0, waits=0)
    assert not polling.goes_on(100.0, 3.0, waits=0)


def test_a_worker_whose_steps_sleep_polls_only_briefly_and_after_several_waits():
    polling = after(60.0, 3.0)
    assert not polling.goes_on(100.0, 0.0, waits=0)
    assert polling.goes_on(100.0, 0.001, waits=10)
    assert not polling.goes_on(100.0, 0.1, waits=10)


def test_polling_earns_no_more_polling():
    assert not after(1.0, 1.0, polled_s=0.9).goes_on(100.0, 0.0, waits=0)


def test_a_busy_neighbour_ends_polling_for_a_while_and_passing_interruptions_do_not():
    polling = after(60.0, 60.0)
    for tenth in range(100):
        polling.core_taken(100 + tenth / 10, 0.003)
    assert polling.goes_on(110.0, 0.0, waits=0)
    for turn in range(5):
        polling.core_taken(110 + turn * 0.003, 0.003)
    assert not polling.goes_on(110.1, 0.0, waits=10)
    assert polling.goes_on(111.0, 0.0, waits=0)
