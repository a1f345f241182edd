"""The moving average and the two thresholds, and the sizes that they give a job on whole cores."""

import itertools

import pytest
from msgspec.structs import replace

from ebbtide.autoscale.policy import MOST_CORES, Situation
from ebbtide.autoscale.thresholds import HIGHEST, LOWEST, MovingAverage, thresholds
from ebbtide.job.spec import Limits
from ebbtide.model.load import Load
from tests.autoscale.rig import BOOT_S, Solver, Steered

SITUATION = Situation(0.0, 100.0, Limits(8, 1, 24), 8, 8, BOOT_S, ranks=24)


def test_both_thresholds_rise_with_slack_between_their_bounds():
    lowers, uppers = zip(*(thresholds(slack_s, SITUATION) for slack_s in (-1e6, -20, 0, 10, 20, 1e6)), strict=True)
    assert all(less < more for less, more in itertools.pairwise(uppers))
    assert (uppers[0], uppers[-1]) == (LOWEST, HIGHEST)
    assert all(0.8 * upper < lower < upper for lower, upper in zip(lowers, uppers, strict=True))


@pytest.mark.parametrize("change", [{"ranks": 8}, {"boot_s": 3 * BOOT_S}, {"elapsed_s": 1000.0}], ids=str)
def test_a_job_leaves_more_room_if_it_cannot_catch_up_if_boots_are_slow_or_if_its_baseline_is_long(change):
    assert thresholds(30, replace(SITUATION, **change)).upper < thresholds(30, SITUATION).upper


def averaged(*iterations):
    """Each is a count, and the wall, baseline and used seconds of one."""
    average, load = MovingAverage(10.0), Load()
    for count, wall_s, baseline_s, used_s in iterations:
        for _ in range(count):
            before = load
            totals = {"wall_s": wall_s, "baseline_s": baseline_s, "used_s": used_s}
            load = Load(**{name: getattr(before, name) + more for name, more in totals.items()})
            average.add(before, load, 1.1)
    return average


@pytest.mark.parametrize("wall_s", [0.5, 1.0, 3.0])
def test_a_jobs_need_is_the_same_however_fast_it_is_allowed_to_run(wall_s):
    average = averaged((50, wall_s, 1.0, 5.5))
    assert (average.need, average.use) == pytest.approx((5.0, 5.5 / wall_s))


def test_the_average_forgets_by_the_clock_and_not_by_the_iteration():
    for count, each_s in (10, 1.0), (100, 0.1):
        average = averaged((200, 1.0, 1.0, 0.0), (count, each_s, each_s, 1.1 * each_s))
        assert average.need == pytest.approx(0.63, abs=0.02)


def on_whole_cores(**traits):
    return Steered(Solver(**traits), options={"lend": 0})


def test_a_job_that_scales_badly_shrinks_only_as_far_as_its_slack_would_last_out_a_boot():
    steered = on_whole_cores(work_s=lambda _: 0.3, serial_s=0.5)
    while steered.solver.now < 2000:
        steered.step()
        lost_in_a_boot_s = BOOT_S * (1 - steered.asked / 32)
        assert max(steered.recommendation.slack_s, 0) >= lost_in_a_boot_s
    assert steered.asked < 16 and steered.solver.worst_stretch <= 1.1


def test_a_job_that_scales_well_keeps_its_fixed_size():
    assert on_whole_cores(serial_s=0.0).run(1500).sizes() == []


def test_a_shrunken_job_grows_again_in_time_when_its_work_rises():
    steered = on_whole_cores(work_s=lambda k: 0.3 if k < 3000 else 60.0, serial_s=0.5).run(3000)
    assert min(steered.sizes()) < 16 and steered.asked >= 28 and steered.solver.worst_stretch <= 1.1


def test_only_a_job_that_is_behind_grows_beyond_its_fixed_size_and_catches_up():
    steered = on_whole_cores(serial_s=0.0).run(100)
    steered.step(extra_s=60)
    steered.run(3000)
    assert 32 < max(steered.sizes()) <= MOST_CORES * 32
    assert steered.recommendation.slack_s > 0


def test_noise_alone_does_not_resize_a_job_that_has_settled():
    steered = on_whole_cores(work_s=lambda _: 4.0, serial_s=0.5, noise=0.2, jitter=0.2).run(4000)
    assert steered.sizes() and len(steered.sizes(since_s=2500)) <= 1
