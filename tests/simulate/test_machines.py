"""The simulator's jobs and machines, against times that are worked out by hand."""

import dataclasses

import pytest

from ebbtide.autoscale.priority import IDLE_BELOW, weights
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.job import VirtualJob
from ebbtide.lab.simulate.machines import IDLE_WEIGHT, Machines
from ebbtide.lab.workload.format import Hot, Job, Noise
from tests.autoscale.rig import LIGHT_RANKS

COSTS = """least_idle crowding crowding_by_ranks shared_wait_s round_trip_s iteration_s block_s exchange_s worker_s
checkpoint_s"""
FREE = dataclasses.replace(LIGHT_RANKS, **dict.fromkeys(COSTS.split(), 0))


class Bench:
    """Jobs that a test places by hand on machines of 8 cores."""

    def __init__(self, **charges):
        self.charges: Charges = dataclasses.replace(FREE, **charges)
        self.machines, self.jobs, self.now = Machines(8, self.charges, 1), [], 0.0
        self.slack_s = {}

    def add(self, workers, ranks=8, shares=True, work_s=8.0, serial_s=0.0, slack_s=0.0, kind="sweep", **more):
        """`workers` has a letter for each worker's machine."""
        spec = Job(f"j{len(self.jobs)}", kind, 0, 8, 1, 24, 10_000, ranks, 0, [(0, work_s)], serial_s, **more)
        job = VirtualJob(spec, 1, True, self.charges, self.machines)
        job.share(shares)
        job.assign(self.now, dict(enumerate(workers)))
        self.jobs.append(job)
        self.slack_s[job] = slack_s
        return job

    def run(self, seconds):
        for _ in range(seconds):
            jobs = [job for job in self.jobs if job.layout]
            needs = [job.need(self.now, 1.0)._replace(slack_s=self.slack_s[job]) for job in jobs]
            for job, pace in zip(jobs, self.machines.run(1.0, [job.layout for job in jobs], needs), strict=True):
                job.advance(self.now, 1.0, pace)
            self.now += 1

    def periods_s(self):
        self.run(100)
        return pytest.approx([job.load().iteration_s for job in self.jobs], rel=0.02)

    def idle(self):
        return pytest.approx((self.machines.idle_s / self.machines.core_s).tolist(), abs=0.01)


@pytest.mark.parametrize(("shares", "idle"), [(False, 0), (True, 1 - 8.5 / 12)])
def test_alone_a_job_takes_its_work_and_its_serial_phase_and_only_shared_cores_are_idle(shares, idle):
    bench = Bench()
    bench.add("a" * 8, shares=shares, serial_s=0.5)
    assert (bench.periods_s(), bench.idle()) == ([1.5], [idle])


def test_a_sharing_workers_ranks_use_a_core_each_and_never_more():
    bench = Bench()
    bench.add("a", ranks=8)
    bench.add("bbccddee", ranks=8)
    bench.add("f", ranks=8, shares=False)
    assert bench.periods_s() == [1, 1, 8]
    assert bench.idle() == [0, 0.75, 0.75, 0.75, 0.75, 7 / 8]


def test_sharing_jobs_keep_off_whole_cores_even_in_a_serial_phase():
    bench = Bench()
    bench.add("a" * 4, shares=False, serial_s=8)
    bench.add("a" * 4)
    assert (bench.periods_s(), bench.idle()) == ([10, 2], [0])


@pytest.mark.parametrize("slacks_s", [(0, 0, 0), (0, 1, 3), (-50, -1, 0.5), (40, 50, 60), (-9, 2, 3)])
def test_a_full_machine_is_divided_by_the_agents_own_weights(slacks_s):
    bench, workers = Bench(), (8, 4, 2)
    for count, slack_s in zip(workers, slacks_s, strict=True):
        bench.add("a" * count, slack_s=slack_s, work_s=1)
    shares = [count * weight for count, weight in zip(workers, weights(slacks_s), strict=True)]
    shares = [
        s if w >= IDLE_BELOW else IDLE_WEIGHT * max(shares) for s, w in zip(shares, weights(slacks_s), strict=True)
    ]
    assert bench.periods_s() == [sum(shares) / share / 8 for share in shares]


def test_a_job_with_much_slack_gets_what_an_urgent_one_leaves_in_its_serial_phase():
    bench = Bench()
    bench.add("a" * 8, serial_s=1)
    bench.add("a" * 8, slack_s=100)
    assert (bench.periods_s(), bench.idle()) == ([2, 8 / 3.5], [0])


def test_a_job_waits_for_its_slowest_machine_and_leaves_the_other_idle():
    bench = Bench()
    bench.add("aaaabbbb", ranks=24)
    bench.machines.slowness[1] = 2
    assert (bench.periods_s(), bench.idle()) == ([1], [0.5, 0])


def test_some_time_stays_idle_however_many_jobs_want_it():
    bench = Bench(least_idle=0.05)
    for _ in range(5):
        bench.add("a" * 8)
    assert (bench.periods_s(), bench.idle()) == ([5 / 0.95] * 5, [0.05])


def test_a_job_that_waits_often_loses_time_beside_busy_neighbours_though_there_are_cores_for_all():
    bench = Bench(shared_wait_s=0.003, exchanges={"sweep": 0, "stencil": 299})
    bench.add("a" * 8, kind="stencil")
    bench.add("bbbbcccc", kind="stencil")
    bench.add("bbbbdddd")
    assert bench.periods_s() == [1, 1 + 300 * 0.003 * 4 / 8, 1]


def test_spare_ranks_even_out_noise_and_a_hot_spot():
    bench = Bench()
    traits = {"ranks": 24, "noise": Noise(block=0.2), "hot": Hot(0.125, 2)}
    whole, sharing = bench.add("a" * 8, shares=False, **traits), bench.add("b" * 8, **traits)
    bench.run(15)
    assert whole.load().wall_s == pytest.approx(whole.load().baseline_s, rel=0.01)
    assert sharing.load().wall_s < 0.7 * sharing.load().baseline_s
    bench.run(100)
    assert (len(whole.outcome.resizes), whole.load().iteration_s < 1.4) == (1, True)


def test_a_change_comes_two_iterations_after_its_grant_and_a_new_coordinator_one_later():
    bench = Bench()
    job = bench.add("a" * 8, shares=False, work_s=12)
    bench.run(16)
    job.assign(bench.now, dict.fromkeys(range(8, 12), "b"), new_coordinator=True)
    while job.changing:
        bench.run(1)
    assert [(resize.iteration, resize.to_workers) for resize in job.outcome.resizes] == [(12, 4)]
    assert job.totals.iterations == 13


def test_a_crash_loses_the_iterations_since_the_checkpoint_and_their_baseline():
    bench = Bench(save_every_s=30)
    job = bench.add("a" * 8, work_s=12)
    bench.run(50)
    job.crash()
    assert (job.outcome.rollbacks, job.layout, job.totals.iterations) == (1, None, 20)
    job.assign(bench.now, dict.fromkeys(range(8), "b"))
    bench.run(16)
    assert (job.load().iterations, job.load().baseline_s) == (30, pytest.approx(45))
