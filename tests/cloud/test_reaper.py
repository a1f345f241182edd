"""The reaper ends machines that never boot or that freeze, and no healthy ones."""

import pytest

from ebbtide.cloud.provider import Instance
from ebbtide.cloud.reaper import BootTimer, FreezeTimer, Settings
from ebbtide.cloud.spec import SimulatedSpec

DEFAULTS = Settings(SimulatedSpec("", ""), "ours")
LAUNCHED_AT = 1_800_000_000.0


def first_overdue(listing_at, skew_s=0.0, start=-30):
    """The age at which the reaper first ends machine "m", given what each listing shows."""
    reaper = BootTimer(DEFAULTS.boot_s, DEFAULTS.lag_s)
    for age in range(start, 1000, int(DEFAULTS.every_s)):
        if reaper.overdue(listing_at(age), 5000.0 + age, LAUNCHED_AT + age + skew_s):
            return age
    return None


def shown(enlisted):
    return [Instance("m", "t", LAUNCHED_AT, enlisted)]


@pytest.mark.parametrize("start", [-30, 50, 110])
def test_a_machine_that_never_comes_up_ends_within_two_minutes_whenever_the_reaper_starts(start):
    assert 105 <= first_overdue(lambda age: shown(False) if age >= 5 else [], start=start) <= 112


@pytest.mark.parametrize("skew_s", [-3600, 3600])
def test_a_wrong_clock_neither_ends_a_booting_machine_nor_spares_a_dead_one(skew_s):
    assert first_overdue(lambda age: shown(age >= 85) if age >= 0 else [], skew_s) is None
    assert first_overdue(lambda age: shown(False) if age >= 0 else [], skew_s) <= 112


def test_a_lagging_listing_ends_no_healthy_machine():
    """The slowest healthy boot shows its mark late, and later listings drop the mark or the whole machine."""

    def listing_at(age):
        if age < 14 or 200 < age < 260:
            return []
        return shown(age >= 104 and age % 2 == 1)

    assert first_overdue(listing_at) is None


def ended_at(frozen_at, moments=range(0, 1000, 3)):
    freezes = FreezeTimer(DEFAULTS.frozen_s)
    return next((at for at in moments if freezes.overdue(["m"] if frozen_at(at) else [], at)), None)


def test_a_frozen_machine_ends_within_two_minutes():
    assert 100 <= ended_at(lambda at: at >= 10) - 10 <= 110


def test_a_machine_that_thaws_now_and_then_is_spared():
    assert ended_at(lambda at: at % 90 > 5) is None


def test_time_that_the_reaper_did_not_see_counts_against_no_machine():
    assert ended_at(lambda at: True, moments=[0, 3, 200, 203]) is None
