"""When a worker renews its machine's lease."""

from ebbtide.runtime.worker.lease_renewal import LeaseRenewal


def believed(times):
    passed_on = []
    renewal = LeaseRenewal(lambda: passed_on.append(now), 0.0)
    for now in times:
        renewal.heard(now)
    return passed_on


def test_the_backlog_of_a_cut_link_renews_no_lease_but_later_messages_do():
    assert believed([1, 12, 60, 60.01, 60.5, 63]) == [1, 12, 63]
