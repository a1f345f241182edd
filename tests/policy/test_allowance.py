"""Making up for overhead with more workers, and giving that up."""

import msgspec
import pytest

from ebbtide.policy.gauge import Gauge
from ebbtide.protocol.jobs import Limits
from tests.policy.rig import Solver, Steered


def real_fixed_s(solver):
    return solver.fixed_s + solver.overhead_s(solver.limits.workers) * solver.iteration


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("bus", [0.0, 1.0])
def test_growth_that_only_adds_communication_is_given_up(bus, seed):
    solver = Solver(
        blocks=96,
        limits=Limits(8, 1, 16),
        work_s=lambda _: 8.0,
        serial_s=0.0,
        noise=0.1,
        jitter=0.1,
        crowding=lambda size: max(size / 8, 1) ** bus,
        overhead_s=lambda size: 0.25 * max(size / 8, 1),
        block_bytes=1 << 17,
        seed=seed,
    )
    job = Steered(solver).run(1800)
    assert max(job.sizes()) > 8 >= solver.size
    assert solver.worker_s < 1.05 * 8 * real_fixed_s(solver)
    assert solver.now < 1.1 * real_fixed_s(solver)


@pytest.mark.parametrize(("queued_s", "gives_up"), [(0.0, True), (0.04, False)])
def test_a_dear_start_does_not_end_the_making_up_for_crowded_hosts(queued_s, gives_up):
    """In its first lull the job is mostly serial, so growth costs much and gains little."""
    solver = Solver(work_s=lambda k: 6.0 if k < 200 else 24.0, serial_s=0.4, overhead_s=lambda _: 0.09, noise=0.02)
    solver.queued_s = queued_s
    Steered(solver).run(900)
    assert solver.gauge.load().lenient == gives_up
    assert gives_up or solver.now < 1.1 * solver.fixed_s


@pytest.mark.parametrize("overhead_s", [0.1, 0.2, 0.3])
def test_a_job_with_megabytes_a_worker_does_not_grow_to_make_up_for_communication(overhead_s):
    solver = Solver(overhead_s=lambda _: overhead_s, noise=0.02, block_bytes=1 << 20)
    job = Steered(solver).run(600)
    assert max(job.sizes(), default=32) <= 32
    assert solver.now < 1.1 * real_fixed_s(solver)


@pytest.mark.parametrize(("largest", "policy"), [(32, "adaptive"), (96, "fixed")])
def test_a_job_that_cannot_grow_is_excused_its_overhead_and_still_shown_to_be_behind(largest, policy):
    solver = Solver(limits=Limits(32, 4, largest), overhead_s=lambda _: 0.2, noise=0.02)
    solver.gauge.even = policy == "fixed"
    job = Steered(solver, policy).run(600)
    load = solver.gauge.load()
    assert job.wish.slack_s < 0
    assert load.shadow_s == pytest.approx(solver.fixed_s, rel=0.01)
    assert load.shadow_s + load.all_excused_s == pytest.approx(0.965 * real_fixed_s(solver), rel=0.01)


def test_excused_overhead_never_pays_for_a_shrink():
    solver = Solver(work_s=lambda _: 3.0, overhead_s=lambda _: 0.5, noise=0.02)
    assert Steered(solver).run(1800).sizes() == []


def test_a_job_that_communicates_little_never_gives_up_however_dear_its_growth():
    solver = Solver(serial_s=2.0)
    solver.run(20)
    solver.resize(96)
    assert not solver.run(100).lenient


def test_a_gauge_saved_with_no_count_of_its_waits_is_read():
    solver = Solver()
    load = solver.run(20)
    saved = msgspec.msgpack.decode(solver.gauge.snapshot())
    del saved["allowance"]["queued_s"]
    assert Gauge(solver.blocks, solver.limits, msgspec.msgpack.encode(saved)).load().shadow_s == load.shadow_s


def test_a_gauge_saved_with_no_allowance_is_read():
    solver = Solver()
    load = solver.run(20)
    saved = msgspec.msgpack.decode(solver.gauge.snapshot())
    del saved["allowance"]
    assert Gauge(solver.blocks, solver.limits, msgspec.msgpack.encode(saved)).load().shadow_s == load.shadow_s
