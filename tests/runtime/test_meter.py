"""What the coordinator makes of its workers' reports. Two workers each have two blocks of 0.5 s."""

import numpy as np
import pytest

from ebbtide.job.spec import JobSpec, Limits, Program
from ebbtide.protocol.peer import SETUP, Done, Epoch, Place
from ebbtide.runtime.coordinator.meter import Meter
from ebbtide.runtime.coordinator.rounds import EpochLayout, Round


class Metered:
    def __init__(self):
        self.meter = Meter(JobSpec("j", "j.py:J", {}, 4, Limits(2, 1, 4), "fixed"), 1.0)
        self._layout, self._iteration, self._clock_s = EpochLayout(Epoch(0, 0, [0, 0, 1, 1], 9)), 0, 0.0

    def run(self, iterations, wall_s, timed_s=(1.0, 1.0), reports=({}, {})):
        """Returns the last iteration's unusual overhead, which a resize would report as its pause."""
        for _ in range(iterations):
            self._clock_s += max(timed_s)
            current = Round(self._layout)
            for task, report in enumerate(reports):
                timings = np.full(2, timed_s[task] / 2, np.float32).tobytes()
                current.dones[task] = Done(self._iteration, 0, False, timings, 0, 0, clock_s=self._clock_s, **report)
            extra_s = self.meter.observe(current, wall_s, {0: Place("", "a"), 1: Place("", "b")})
            self._iteration += 1
        return extra_s


def test_the_cost_of_starting_workers_leaves_out_the_setup_and_ignores_the_result():
    meter, layout = Metered().meter, EpochLayout(Epoch(0, SETUP, [0, 0, 1, 1], 9))
    for iteration, age_s in ((SETUP, 7.0), (50, 900.0)):
        dones = {task: Done(iteration, 0, False, b"", 0, 0, clock_s=2.0) for task in (0, 1)}
        meter.observe_setup(Round(layout, final=iteration != SETUP, dones=dones), age_s)
        assert meter.model.load().pause_s == 5.0 / 4  # to move a quarter of the blocks


def test_a_new_coordinator_does_not_take_the_ranks_whole_past_for_one_iteration():
    job = Metered()
    job.run(20, 1.0)
    model, job.meter = job.meter.model.snapshot(), Metered().meter
    job.meter.restore(model)
    job.run(5, 1.0)
    assert job.meter.model.load().baseline_s == pytest.approx(25)


def test_a_wait_for_the_core_scheduler_is_neither_overhead_nor_a_pause():
    job = Metered()
    job.run(60, 1.05)
    extra_s = job.run(20, 1.85, reports=({"core_wait_s": 0.8}, {"core_wait_s": 0.3}))
    load = job.meter.model.load()
    assert (extra_s, load.overhead_s, load.core_wait_s / 20) == pytest.approx((0, 0.05, 0.8), abs=1e-3)


def test_a_delay_that_the_workers_waits_cannot_explain_is_overhead():
    job = Metered()
    job.run(60, 1.05)
    assert job.run(1, 1.85, reports=({"core_wait_s": 0.1}, {})) == pytest.approx(0.7, abs=1e-3)


@pytest.mark.parametrize(
    ("second", "baseline_s"), [({"probe_s": (1.4e-4, 1.4e-4), "machine_cores": 8}, 1.2), ({"probe_s": (1.0, 1.0)}, 1.4)]
)
def test_a_real_probe_is_not_compared_with_that_of_a_worker_that_sleeps(second, baseline_s):
    job = Metered()
    job.run(20, 1.4, (1.0, 1.4), ({"probe_s": (1e-4, 1e-4), "machine_cores": 8}, second))
    assert job.meter.model.load().baseline_s == pytest.approx(20 * baseline_s, rel=1e-4)


def program_with_spare_ranks(machines, rounds):
    """Six ranks with a fixed size of two, on a worker each. A round is the ranks' times and the clock's advance."""
    spec = JobSpec("j", "", {}, 6, Limits(2, 1, 6), "adaptive", program=Program(["solver"]))
    meter, layout, clock_s = Meter(spec, 1.0), EpochLayout(Epoch(0, 0, list(range(6)), 9)), 0.0
    meter.observe_setup(Round(layout, dones={0: Done(SETUP, 0, False, b"", 0, 0)}), 0.0)
    for iteration, (times_s, advance_s) in enumerate(rounds):
        clock_s += advance_s
        timings = [np.float32(time_s).tobytes() for time_s in times_s]
        dones = {task: Done(iteration, 0, False, timings[task], 0, 0, clock_s=clock_s) for task in range(6)}
        meter.observe(Round(layout, dones=dones), 1.0, {task: Place("", name) for task, name in enumerate(machines)})
    return meter.model.load().baseline_s


@pytest.mark.parametrize(
    ("machines", "parallel_s"),
    [("aaabbb", 0.75), ("ababab", 0.75), ("abbccc", 0.75), ("aabbcc", 0.5), ("abbccd", 0.5), ("abcdef", 0.25)],
)
def test_a_program_with_spare_ranks_is_held_to_its_fixed_size_wherever_they_are(machines, parallel_s):
    """Each step takes 0.25 s on every rank, 0.2 s on the first alone, and 0.05 s in messages."""
    step = [0.45, *[0.25] * 5], parallel_s + 0.25
    assert program_with_spare_ranks(machines, [step] * 30) == pytest.approx(30, rel=0.005)


def test_ranks_that_run_in_different_rounds_do_not_add_up():
    """The second core's ranks are on fuller machines. Each step takes 0.5 s on every rank."""
    step = [([0.5] * 3 + [0.2] * 3, 0.5), ([0.0] * 3 + [0.3] * 3, 0.0)]
    assert program_with_spare_ranks("abcdef", step * 30) == pytest.approx(45, rel=0.01)


def test_a_clock_that_lags_in_one_round_and_catches_up_in_the_next_loses_little():
    step = [([0.3] * 6, 0.2), ([0.3] * 6, 0.4)]
    assert program_with_spare_ranks("abcdef", step * 30) == pytest.approx(54, rel=0.02)
