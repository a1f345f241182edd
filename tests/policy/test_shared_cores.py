"""A job that shares its machines' cores with other jobs."""

import pytest
from msgspec.structs import asdict

from tests.policy.rig import Solver


@pytest.mark.parametrize("work_s", [32.0, 1.0])
def test_waiting_for_a_core_changes_nothing_but_the_wall_time(work_s):
    alone = Solver(work_s=lambda _: work_s, serial_s=work_s / 200, noise=0.05).run(200)
    shared = Solver(work_s=lambda _: work_s, serial_s=work_s / 200, noise=0.05, core_wait_s=lambda _: 2.0).run(200)
    waited = {"wall_s": alone.wall_s + 400, "core_wait_s": 400, "iteration_s": alone.iteration_s + 2}
    expected = {name: value for name, value in asdict(alone).items() if isinstance(value, int | float)} | waited
    assert {name: getattr(shared, name) for name in expected} == pytest.approx(expected)


def test_what_the_job_takes_of_its_machines_is_reported():
    load = Solver().run(10)
    assert (load.used_s, load.turn_s) == pytest.approx((322, 32.2 / 64))
    assert (load.serial_machine, load.sent_bytes, load.worker_bytes) == ("m00", 1000, 1 << 26)


@pytest.mark.parametrize(("block_bytes", "bound"), [(4096, False), (1 << 20, False), (32 << 20, True)])
def test_a_job_is_memory_bound_if_it_goes_through_a_large_state_quickly(block_bytes, bound):
    assert Solver(block_bytes=block_bytes).run(10).memory_bound == bound
