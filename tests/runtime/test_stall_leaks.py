"""How long a stalled job keeps its machines while no controller runs."""

import math

import pytest

from ebbtide.protocol.control import ABANDONED_S
from ebbtide.protocol.peer import Blocked, Epoch, Listening
from ebbtide.runtime.coordinator.rounds import EpochLayout, Round
from ebbtide.runtime.coordinator.watchdog import Watchdog


def machines_kept_s(news_at, iteration_s, computes_for_s=0):
    """How long a job keeps its machines if it falls silent in the iteration after one with news at these seconds.

    Its workers are seen to compute for the first `computes_for_s` of the two iterations.
    """
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    watchdog = Watchdog(0.0, stall_s=600)
    for now in news_at:
        watchdog.tick(now, current, iteration_s)
        if now <= computes_for_s:
            watchdog.computes()
        if news_at[now]:
            watchdog.progressed()
    watchdog.next_round()
    for silent_s in range(1, 600):
        watchdog.tick(iteration_s + silent_s, current, iteration_s)
        if iteration_s + silent_s <= computes_for_s:
            watchdog.computes()
        if watchdog.overdue(iteration_s):
            return silent_s + ABANDONED_S


def test_a_job_with_long_but_lively_iterations_that_stalls_loses_its_machines_within_two_minutes():
    assert machines_kept_s(dict.fromkeys(range(1, 101), True), iteration_s=100) < 120


def test_a_pause_of_the_coordinator_does_not_lengthen_a_later_leak():
    assert machines_kept_s({1: True, 100: True}, iteration_s=100) < 120


def test_a_job_that_computes_in_long_silences_keeps_its_machines_for_three_of_them():
    assert 300 <= machines_kept_s({now: now == 100 for now in range(1, 101)}, iteration_s=100) <= 302


def after_a_silent_step(step_s, computes_for_s):
    return machines_kept_s({now: now == step_s for now in range(1, step_s + 1)}, step_s, computes_for_s)


@pytest.mark.parametrize("step_s", [50, 90, 200])
def test_a_job_that_is_seen_to_compute_keeps_its_machines_for_three_of_its_steps(step_s):
    assert 0 <= after_a_silent_step(step_s, computes_for_s=math.inf) - 3 * step_s <= 2


def test_a_job_with_silent_steps_of_200_s_keeps_its_machines_though_it_uses_no_processor():
    assert after_a_silent_step(200, computes_for_s=0) >= 600


@pytest.mark.parametrize(("step_s", "computes_for_s"), [(50, 0), (90, 0), (50, 50), (200, 200)])
def test_a_job_with_long_steps_that_hangs_asleep_loses_its_machines_within_two_minutes(step_s, computes_for_s):
    assert 110 <= after_a_silent_step(step_s, computes_for_s) < 120


def test_a_job_with_short_steps_that_loops_for_ever_loses_its_machines_within_two_minutes():
    assert 110 <= after_a_silent_step(5, computes_for_s=math.inf) < 120


@pytest.mark.parametrize("answer", [lambda now: Listening(0, working=True), lambda now: Blocked(0, now, now, [])])
def test_a_long_iteration_keeps_its_machines_while_its_workers_get_further(answer):
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    watchdog = Watchdog(0.0, stall_s=600)
    for now in range(1, 301):
        watchdog.tick(now, current, 300)
        if now % 5 == 0:
            watchdog.answered(0, answer(now))
        assert not watchdog.overdue(300)
