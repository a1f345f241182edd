"""The queue of sleeps that stand for computing."""

import pytest

from ebbtide.launcher.cores.sleeps import MAX_CARRIED_S, Sleeps


def test_sleeps_pass_one_after_another():
    sleeps = Sleeps()
    for rank in range(3):
        sleeps.add(rank, 1.0)
    assert [sleeps.advance(0.75) for _ in range(4)] == [[], [(0, 1.0)], [(1, 1.0)], [(2, 1.0)]]
    assert not sleeps


def test_late_timers_do_not_add_up():
    sleeps, held_s, charged_s = Sleeps(), 0.0, 0.0
    for _ in range(100):
        sleeps.add(0, 0.01)
        held_s += (late_s := sleeps.next_s + 0.003)
        charged_s += sum(seconds for _, seconds in sleeps.advance(late_s))
    assert held_s == pytest.approx(1.003) == charged_s


def test_a_freeze_is_not_caught_up_on():
    sleeps = Sleeps()
    sleeps.add(0, 1.0)
    assert sleeps.advance(31.0) == [(0, 31.0)]
    sleeps.add(0, 1.0)
    assert sleeps.next_s == 1.0 - MAX_CARRIED_S
