from ebbtide.runtime.worker.vouching import Vouching


def believed(times, computing_s=0.0):
    passed_on = []
    vouching = Vouching(lambda: passed_on.append(now), 0.0)
    for now in times:
        vouching.computed(computing_s)
        vouching.heard(now)
    return passed_on


def test_what_a_cut_link_held_is_not_believed_but_what_follows_it_is():
    assert believed([1, 12, 60, 60.01, 60.5, 63]) == [1, 12, 63]


def test_a_worker_that_computes_for_a_minute_at_a_stretch_believes_what_it_then_finds():
    assert believed([60, 120, 180], computing_s=59.9) == [60, 120, 180]
