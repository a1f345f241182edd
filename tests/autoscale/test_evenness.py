"""Telling a pool of machines that differ in speed from one of equals."""

from ebbtide.autoscale.evenness import MEMORY_S, Evenness


def report(evenness, now, probes_s, names="abcdefgh"):
    for second in range(5):
        for host, probe_s in zip(names, probes_s, strict=False):
            evenness.add(now + second, host, probe_s)
    return evenness.is_uneven


def test_machines_are_uneven_from_a_large_scatter_until_it_is_small():
    evenness = Evenness()
    assert not report(evenness, 0, [1.0, 1.05, 0.95])
    assert report(evenness, 10, [1.0, 1.2, 0.9])
    assert report(evenness, 20, [1.0, 1.05, 0.95])
    assert not report(evenness, 30, [1.0, 1.01, 0.99])


def test_two_hosts_say_too_little_however_many_machines_they_have():
    assert not report(Evenness(), 0, [1.0, 2.0, 3.0, 4.0], names="aabb")


def test_hosts_that_no_job_probes_any_more_are_forgotten():
    evenness = Evenness()
    assert report(evenness, 0, [1.0, 2.0, 3.0])
    assert not report(evenness, MEMORY_S + 10, [1.0] * 3, names="xyz")
