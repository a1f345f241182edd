import itertools
import math

import numpy as np
import pytest

from ebbtide.policy.registry import make_policy
from ebbtide.protocol.jobs import Limits
from tests.policy.rig import Solver, Steered


def lull(**changes):
    """Mostly serial, so it has much to gain from shrinking."""
    return Solver(**{"work_s": lambda k: 4.0, "serial_s": 0.5, "noise": 0.05} | changes)


def test_it_shrinks_in_a_lull_and_says_why():
    job = Steered(lull()).run(1500)
    assert job.solver.worker_s < 0.85 * 32 * job.solver.fixed_s
    assert job.solver.worst_stretch <= 1.10
    _, first = job.wishes[0]
    assert first.load < first.lower
    assert first.thrifty
    assert f"{first.size} workers keep pace" in first.reason


@pytest.mark.parametrize("cliff", [60, 300, 900, 2500])
def test_slack_is_never_borrowed_wherever_a_cliff_falls(cliff):
    """The worst stretch is taken over every iteration, since the job might have ended at any."""
    job = Steered(lull(work_s=lambda k: 4.0 if k < cliff else 140.0))
    while job.solver.iteration < cliff + 80:
        job.step()
    assert job.solver.worst_stretch <= 1.10


def test_it_stays_on_time_when_the_imbalance_that_slowed_the_fixed_size_run_ends():
    shape = np.where(np.arange(384) < 24, 4.0, 1.0)
    job = Steered(Solver(shape=lambda k: shape if k < 400 else np.ones(384), work_s=lambda k: 20 if k < 400 else 90))
    job.run(1800)
    assert min(job.sizes()) < 14
    assert job.solver.worst_stretch <= 1.10


def test_it_outgrows_the_fixed_size_under_heavy_work_to_shrink_further_under_light():
    def swings():
        return lull(work_s=lambda k: 80.0 if k % 1100 >= 900 else 5.0)

    priced, even = Steered(swings()), Steered(swings(), options={"even_pace": 1})
    for job in (priced, even):
        while job.solver.iteration < 4200:
            job.step()
        assert job.solver.worst_stretch <= 1.10
    assert max(priced.sizes()) > 32 >= max(even.sizes())
    assert priced.solver.worker_s < even.solver.worker_s


@pytest.mark.parametrize("work_s", [3, 8, 20, 60, 150])
def test_row_21_a_steady_noisy_load_settles_at_one_size(work_s):
    """A shrink overloads the workers that are left, which brings one back, and so on without end."""
    job = Steered(Solver(work_s=lambda k: work_s, serial_s=0.4, noise=0.2, jitter=0.2, seed=work_s)).run(3000)
    assert len(job.sizes(since_s=1800)) <= 1
    sizes = [(0, 32), *((at_s, wish.size) for at_s, wish in job.wishes)]
    for (_, first), (shrunk_s, second), (next_s, third) in zip(sizes, sizes[1:], sizes[2:], strict=False):
        assert not (second < first and third > second and next_s - shrunk_s < 300)


@pytest.mark.parametrize(
    ("policy", "size"), list(itertools.product(["adaptive", "static", "live-thresholds", "hpa"], [1, 2, 3, 10, 31]))
)
def test_row_22_sustained_overload_asks_for_more_at_every_size(policy, size):
    """Rounding in the sizing rule keeps a small, fully busy pool from ever growing."""
    solver = Solver(limits=Limits(64, 1, 96), work_s=lambda k: 0.9 * size * (1 + k / 100), serial_s=0.3)
    solver.run(10)
    solver.resize(size)
    solver.serial_s = 0.3 if policy == "live-thresholds" else 0.01
    assert max(Steered(solver, policy).run(1500).sizes(), default=0) > size


def test_a_spike_caused_by_a_handoff_triggers_no_resize():
    """The iterations just after a move are slow for reasons that have nothing to do with load."""
    job = Steered(lull()).run(2000)
    decided = len(job.wishes)
    for _ in range(3):
        job.step(extra_s=1.0, disturbed=True, spoil=lambda timings: np.multiply(timings[0], 4, out=timings[0]))
    job.run(60)
    assert len(job.wishes) == decided


def test_a_job_behind_schedule_is_not_slowed_further():
    """Load falls while a job is catching up, and a shrink would put it further behind."""
    job = Steered(lull(work_s=lambda k: 60.0 if k < 150 else 12.0)).run(300)
    job.step(extra_s=150)
    sizes = [job.solver.size]
    while job.step() or job.wish.slack_s < 0:
        sizes.append(job.solver.size)
    assert sizes == sorted(sizes)
    assert sizes[-1] > 32


def test_waves_no_longer_than_a_boot_are_sat_out():
    job = Steered(Solver(work_s=lambda k: 32 * (1 + 0.6 * math.sin(k / 10)), serial_s=0.5, noise=0.2)).run(3600)
    assert len(job.wishes) <= 4
    assert job.solver.worst_stretch <= 1.10


def test_it_goes_back_to_fixed_size_when_its_prediction_misses():
    job = Steered(lull(overhead_s=lambda size: 0.002 if size >= 32 else 0.3)).run(200)
    (_, shrink), (_, back) = job.wishes[:2]
    assert shrink.size < back.size == 32
    assert "back to fixed size: at" in job.wish.reason
    # Nothing foretold the miss, so the job falls behind for a boot. It catches up, and tries ever less often.
    job.run(3000)
    assert job.solver.now <= 1.10 * job.solver.fixed_s
    assert sum(size < 32 for size in job.sizes()) <= 4


@pytest.mark.parametrize("overhead_s", [0.1, 0.15, 0.2])
def test_a_few_more_workers_make_up_for_modest_communication(overhead_s):
    job = Steered(Solver(overhead_s=lambda size: overhead_s, noise=0.02)).run(600)
    assert job.solver.now <= 1.10 * job.solver.fixed_s
    assert job.solver.worker_s <= 1.07 * 32 * (job.solver.fixed_s + overhead_s * job.solver.iteration)


def test_heavy_communication_is_not_chased_with_more_workers():
    job = Steered(Solver(overhead_s=lambda size: 0.6, noise=0.02)).run(600)
    assert max(job.sizes(), default=32) <= 32


def test_it_undoes_growth_that_did_not_help():
    solver = Solver(work_s=lambda k: 64.0, noise=0.02, overhead_s=lambda size: 0.002 if size <= 32 else 2 - 64 / size)
    job = Steered(solver).run(100)
    job.step(extra_s=100)
    job.run(300)
    assert max(job.sizes()) > 32 == job.asked
    assert "growth did not help" in job.wishes[-1][1].reason
    assert not job.wishes[-1][1].thrifty


def test_no_size_is_chosen_whose_state_would_not_fit():
    roomy, tight = (Steered(lull(work_s=lambda k: 0.3), slot_memory_bytes=m).run(2000) for m in (1 << 30, 160 << 10))
    assert min(roomy.sizes()) < 15
    assert min(tight.sizes()) == math.ceil(2.2 * 384 * 4096 / (160 << 10))


def test_a_restarted_controller_carries_on_at_the_same_size():
    job = Steered(lull()).run(2000)
    size, job.policy = job.asked, make_policy("adaptive")
    job.run(100)
    assert abs(job.asked - size) <= 1


def test_new_limits_take_effect_at_once():
    job = Steered(lull()).run(600)
    job.solver.limits = Limits(32, 30, 96)
    job.step()
    assert job.asked >= 30


def test_a_growth_offers_smaller_sizes_that_are_worth_having():
    job = Steered(lull(work_s=lambda k: 4.0 if k < 2200 else 140.0)).run(1800)
    growth = max((wish for _, wish in job.wishes), key=lambda wish: len(wish.steps))
    assert growth.steps == sorted(growth.steps, reverse=True)
    assert 32 in growth.steps
    assert growth.steps[0] < growth.size


def test_a_job_that_is_given_only_what_it_calls_enough_loses_no_slack():
    job = Steered(lull(work_s=lambda k: 4.0 if k < 2500 else 140.0))
    while job.solver.iteration < 2500 or job.wish.size <= job.solver.size or job.wish.enough is None:
        job.step()
    solver, enough = job.solver, job.wish.enough
    assert solver.size < enough <= min(job.wish.size, 32)
    solver.resize(enough)
    before_s, fixed_before_s = solver.now, solver.fixed_s
    solver.run(100)
    assert solver.now - before_s <= 1.10 * (solver.fixed_s - fixed_before_s)


def test_a_wish_says_what_a_move_costs_and_what_growth_the_promise_needs():
    job = Steered(Solver(overhead_s=lambda _: 0.001))
    job.solver.gauge.moved(0.5, 96)
    job.step()
    assert job.wish.pause_s == pytest.approx(0.5)
    assert job.run(60).wish.needed <= 32
    job.step(extra_s=150)
    assert job.run(20).wish.needed == job.wish.size > 32
    assert job.wish.pause_s == pytest.approx(0.5)


@pytest.mark.parametrize("queued_s", [0.0, 0.04])
def test_a_load_of_one_means_steady_slack_though_workers_wait_for_a_core(queued_s):
    job = Steered(Solver(limits=Limits(32, 32, 32), overhead_s=lambda _: 0.05 if queued_s else 0.0, queued_s=queued_s))
    began_s, slack_s = job.run(100).solver.now, job.wish.slack_s
    gained = (job.run(200).wish.slack_s - slack_s) / (job.solver.now - began_s)
    assert gained == pytest.approx(1 / job.wish.load - 1, abs=0.005)


def test_a_job_that_waits_for_cores_keeps_slack_in_hand_and_says_so():
    solver = Solver(work_s=lambda k: 32.0 if k < 300 else 14.0, overhead_s=lambda _: 0.06, queued_s=0.05, noise=0.02)
    job = Steered(solver).run(200)
    slacks_s = [job.run(10).wish.slack_s for _ in range(70)]
    assert min(slacks_s) > 0
    assert "keeps 5 s of slack in hand" in job.wish.reason


def test_a_young_job_does_not_outgrow_its_fixed_size_for_slack_that_it_may_never_spend():
    job = Steered(lull(work_s=lambda k: 4.0 if k < 900 else 140.0)).run(1150)
    assert max(job.sizes()) == 32
