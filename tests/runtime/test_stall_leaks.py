"""How long a stalled job keeps its machines while no controller runs."""

import pytest

from ebbtide.protocol.control import ABANDONED_S
from ebbtide.protocol.peer import Blocked, Epoch, Listening
from ebbtide.runtime.coordinator.rounds import EpochLayout, Round
from ebbtide.runtime.coordinator.watchdog import Watchdog


def machines_kept_s(news_at, iteration_s):
    """How long a job keeps its machines if it falls silent in the iteration after one with news at these seconds."""
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    watchdog = Watchdog(0.0, stall_s=600)
    for now in news_at:
        watchdog.tick(now, current, iteration_s)
        if news_at[now]:
            watchdog.progressed()
    watchdog.next_round()
    for silent_s in range(1, 600):
        watchdog.tick(iteration_s + silent_s, current, iteration_s)
        if watchdog.overdue(iteration_s):
            return silent_s + ABANDONED_S


def test_a_job_with_long_but_lively_iterations_that_stalls_loses_its_machines_within_two_minutes():
    assert machines_kept_s(dict.fromkeys(range(1, 101), True), iteration_s=100) < 120


def test_a_pause_of_the_coordinator_does_not_lengthen_a_later_leak():
    assert machines_kept_s({1: True, 100: True}, iteration_s=100) < 120


def test_long_silences_in_earlier_iterations_do_not_lengthen_a_leak():
    assert 110 <= machines_kept_s({now: now == 100 for now in range(1, 101)}, iteration_s=100) < 120


@pytest.mark.parametrize("answer", [lambda now: Listening(0, working=True), lambda now: Blocked(0, now, now, [])])
def test_a_long_iteration_keeps_its_machines_while_its_workers_get_further(answer):
    current = Round(EpochLayout(Epoch(0, 0, [0, 1], 9)))
    watchdog = Watchdog(0.0, stall_s=600)
    for now in range(1, 301):
        watchdog.tick(now, current, 300)
        if now % 5 == 0:
            watchdog.answered(0, answer(now))
        assert not watchdog.overdue(300)
