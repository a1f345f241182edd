"""Processes that look at the clock at different times choose the same moments."""

import pytest

from ebbtide.base.beat import until_beat, until_random_beat


def beats(until, now, gap_s, error_s=0.0):
    """`error_s` is by how much each timer is late."""
    found = []
    while now < 1000:
        found.append(now := now + until(now, gap_s))
        now += error_s
    return {round(at, 6) for at in found if 10 < at < 990}


@pytest.mark.parametrize("error_s", [-0.001, 0.0, 0.1])
def test_a_timer_that_is_early_or_late_keeps_the_beat(error_s):
    assert beats(until_beat, 0.123, 0.5, error_s) == {half / 2 for half in range(21, 1980)}


def test_random_beats_have_their_mean_gap_and_the_rarer_are_among_the_commoner():
    rare, common = beats(until_random_beat, 0.3, 1.0), beats(until_random_beat, 4.56, 0.1)
    assert (len(rare), len(common)) == pytest.approx((980, 9800), rel=0.1)
    assert len(rare - common) < 5  # one that follows another within a timer's error is skipped
