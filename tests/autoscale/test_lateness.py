"""What a job's owner is told about its time."""

import pytest
from msgspec import structs

from ebbtide.model.lateness import Times, cautious_slack_s, lateness
from tests.autoscale.rig import Solver


def told(solver, *, starting_s=0.5, outage_s=0.0, ended=False, can_speed_up=False):
    times = Times(solver.now + starting_s + outage_s, starting_s, 0.0, restarted=outage_s > 0)
    return lateness(solver.model.load(), times, 1.1, ended, can_speed_up)


def ran(iterations, **settings):
    solver = Solver(**settings)
    solver.run(iterations)
    return solver


@pytest.mark.parametrize("iterations", [0, 1, 3, 300])
def test_a_job_that_keeps_pace_is_never_called_late(iterations):
    assert told(ran(iterations), starting_s=2.0) is None


def test_overhead_is_named():
    words = told(ran(100, overhead_s=lambda _: 0.3), ended=True)
    assert words.startswith("late: 1.25 times")
    assert words.endswith("it has lost 30.0 s to Ebbtide's overhead and pauses")


def test_waiting_for_shared_cores_is_named():
    words = told(ran(100, core_wait_s=lambda _: 0.3), ended=True)
    assert words.endswith("it has lost 30.0 s to waiting for shared cores")


def test_an_outage_is_named():
    assert "40.0 s to rollbacks" in told(ran(100), outage_s=40.0, ended=True)


def test_a_job_that_took_long_to_start_ends_late_unless_it_is_too_short_to_judge():
    assert "60.0 s to starting" in told(ran(3), starting_s=60.0, ended=True)
    assert told(ran(3), starting_s=2.0, ended=True) is None


def test_a_job_that_is_held_too_small_is_warned_and_then_late():
    solver = ran(200)
    solver.resize(16)
    solver.run(10)
    assert told(solver).startswith("will be late in about")
    assert told(solver, can_speed_up=True) is None
    solver.run(40)
    assert told(solver, can_speed_up=True).startswith("late")
    assert "fewer or slower workers" in told(solver)


def test_a_job_whose_slack_is_shown_as_negative_is_not_told_that_it_will_be_late():
    solver = ran(200)
    solver.resize(16)
    solver.run(10)
    load, times = structs.replace(solver.model.load(), doubt_s=30.0), Times(solver.now, 0.0, 0.0)
    assert cautious_slack_s(load, 1.1, times.total_s) < 0
    assert lateness(load, times, 1.1, ended=False, can_speed_up=False).startswith("out of slack")


def test_time_in_an_iteration_that_has_not_ended_is_not_put_down_to_starting():
    solver = ran(30)
    said = lateness(solver.model.load(), Times(solver.now + 720.5, 0.5, 0.0), 1.1, ended=False, can_speed_up=False)
    assert said.endswith("s to an iteration that has not ended")
