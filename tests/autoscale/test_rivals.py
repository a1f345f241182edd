"""The policies that the default one is measured against."""

import pytest

from ebbtide.autoscale.policy import Situation
from ebbtide.autoscale.registry import POLICIES, make_policy
from ebbtide.job.spec import Limits
from ebbtide.model.load import Load


class Ticks:
    """Feeds a policy one utilisation every 15 s. The test says when workers arrive."""

    def __init__(self, name, size, **options):
        self.policy, self.size, self.asked = make_policy(name, options), size, size
        self.now = self.busy_s = 0.0
        self._decide()

    def _decide(self):
        load = Load(wall_s=self.now, busy_s=self.busy_s)
        recommendation = self.policy.decide(
            load, Situation(self.now, self.now, Limits(40, 2, 120), self.size, self.asked, 90)
        )
        self.asked, self.size = recommendation.size, min(self.size, recommendation.size)
        return recommendation

    def feed(self, *loads):
        recommendations = []
        for used in loads:
            self.now += 15
            self.busy_s += 15 * used
            recommendations.append(self._decide())
        return recommendations

    def sizes(self, *loads):
        return [recommendation.size for recommendation in self.feed(*loads)]


def test_static_is_mute_for_two_ticks_then_moves_a_step_at_a_time():
    assert Ticks("static", 10).sizes(0.1, 0.1, 0.1, 0.1) == [10, 10, 8, 6]
    assert Ticks("static", 10, step=5).sizes(0.1, 0.1, 0.1, 0.1) == [10, 10, 5, 2]


def test_static_ages_its_window_without_normalising():
    recommendations = Ticks("static", 10).feed(0.6, 0.6, 0.6, 0.6, 0.6, 0.6, 0.7)
    assert [recommendation.load for recommendation in recommendations[-3:]] == pytest.approx(
        [0.6, 0.6 * 63 / 64, 0.6 * 63 / 64 + 0.05]
    )


def test_static_drops_signals_both_ways_while_workers_boot():
    ticks = Ticks("static", 10)
    assert ticks.sizes(1, 1, 1, 1, 0, 0, 0) == [10, 10, 12, 12, 12, 12, 12]
    ticks.size = 12
    assert ticks.sizes(0, 0) == [12, 10]


def test_static_cools_down_and_can_age_fully():
    assert Ticks("static", 10, cooldown=2).sizes(*[0.1] * 6) == [10, 10, 8, 8, 8, 6]
    assert Ticks("static", 10, full_aging=1).sizes(*[0.1] * 6) == [10, 10, 10, 10, 10, 8]


def test_live_thresholds_drift_as_worked_out_by_hand():
    recommendations = Ticks("live-thresholds", 10).feed(0.6, 0.6, 0.6, 0.6, 0.6, 0.7, 0.6, 0.8, 0.9)[5:]
    assert [recommendation.load for recommendation in recommendations] == pytest.approx(
        [0.6406, 0.6203, 0.7102, 0.8051], abs=1e-4
    )
    assert [recommendation.upper for recommendation in recommendations] == pytest.approx(
        [0.9375, 0.9375, 0.8281, 0.7109], abs=1e-4
    )
    assert [recommendation.lower for recommendation in recommendations] == pytest.approx(
        [0, 0.03125, 0.03125, 0.03125], abs=1e-9
    )
    assert [recommendation.size for recommendation in recommendations] == [10, 10, 10, 12]


def test_live_thresholds_reset_after_growth():
    ticks = Ticks("live-thresholds", 10)
    ticks.feed(0.6, 0.6, 0.6, 0.6, 0.6, 0.7, 0.6, 0.8, 0.9)
    ticks.size = 12
    _, after = ticks.feed(0.9, 0.7)
    assert (after.lower, after.upper) == pytest.approx((0, after.load + (1 - after.load) / 2))


def test_live_thresholds_reset_after_a_shrink():
    ticks = Ticks("live-thresholds", 10)
    *_, deciding, after = ticks.feed(*[0.9] * 6, 0.1, 0.6)
    assert (deciding.size, after.size) == (8, 8)
    assert (after.lower, after.upper) == pytest.approx((deciding.load - abs(deciding.load - after.load) / 2, 1))


def test_hpa_counts_booting_workers_as_idle_and_shrinks_late():
    ticks = Ticks("hpa", 40)
    assert ticks.sizes(0.95, 0.95) == [48, 48]
    ticks.size = 48
    assert ticks.sizes(*[0.5] * 21) == [48] * 20 + [30]


def test_hpa_has_a_dead_band_and_at_most_doubles():
    assert Ticks("hpa", 40, down_window_s=0).sizes(0.72, 0.88) == [40, 40]
    assert Ticks("hpa", 10, target=0.2).sizes(1.0) == [20]


def test_only_fixed_never_moves_a_block():
    assert [name for name in POLICIES if not make_policy(name).rebalances] == ["fixed"]
    assert Ticks("fixed", 10).sizes(1.0) == Ticks("balanced", 90).sizes(0.0) == [40]


@pytest.mark.parametrize(
    ("name", "options", "complaint"),
    [
        ("adaptve", {}, "unknown policy 'adaptve'; choose from adaptive"),
        ("static", {"uper": 0.9}, "no option 'uper'; it takes tick_s, upper"),
        ("fixed", {"step": 1}, "it takes none"),
        ("static", {"upper": 0.3}, "policy static: lower and upper"),
        ("static", {"step": 1.5}, "step must be a whole number"),
        ("hpa", {"target": float("nan")}, "target must be a finite number"),
        ("hpa", {"target": 80}, "target must be above 0 and at most 1"),
        ("adaptive", {"lend": 2}, "must be 0 or 1"),
    ],
)
def test_a_mistake_is_named(name, options, complaint):
    with pytest.raises(ValueError, match=complaint):
        make_policy(name, options)


def test_a_job_stored_with_an_option_that_is_gone_still_gets_its_policy() -> None:
    assert make_policy("adaptive", {"even_pace": 1}).rebalances
