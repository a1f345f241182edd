"""When a worker renews its machine's lease."""

from ebbtide.runtime.worker.lease_renewal import LeaseRenewal


def believed(times, computing_s=0.0):
    passed_on = []
    renewal = LeaseRenewal(lambda: passed_on.append(now), 0.0)
    for now in times:
        renewal.computed(computing_s)
        renewal.heard(now)
    return passed_on


def test_the_backlog_of_a_cut_link_renews_no_lease_but_later_messages_do():
    assert believed([1, 12, 60, 60.01, 60.5, 63]) == [1, 12, 63]


def test_a_worker_that_computes_for_a_minute_at_a_stretch_still_renews_the_lease():
    assert believed([60, 120, 180], computing_s=59.9) == [60, 120, 180]
