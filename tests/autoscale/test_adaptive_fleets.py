"""What `adaptive` promises, through the simulator on small workloads."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks import yardstick
from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload.format import Cloud, Fault, Job, Noise, Workload
from ebbtide.lab.workload.generate import generate
from tests.autoscale.rig import LIGHT_RANKS


def job(name, work_s=((0, 12.0),), serial_s=0.4, iterations=600, most=32):
    """Of 16 workers. Unless told otherwise, it keeps about two thirds of its cores busy."""
    return Job(
        name, "stencil", 0, 16, 4, most, iterations, 192, 1024, list(work_s), serial_s, noise=Noise(0.03, 0, 0.05)
    )


def fleet(*jobs, faults=(), capacity=((0, 60),), boot_s=(30, 90)):
    return Workload("fleet", 1, Cloud(8, boot_s, list(capacity)), list(jobs), list(faults))


def stretches(workload, report):
    """Each job's time, over its time at fixed size."""
    specs, rng = msgspec.to_builtins(workload.jobs), np.random.default_rng(0)
    fixed_s = {spec["name"]: yardstick.fixed_size_time(spec, workload.seed, rng) for spec in specs}
    return {one.name: (one.finished_s - one.started_s) / fixed_s[one.name] for one in report.jobs}


def run(workload, policy="adaptive", **options):
    report = simulate(workload, policy, options)
    assert max(stretches(workload, report).values()) <= 1.10
    return report


def test_jobs_that_wait_cost_less_if_they_lend_their_cores_and_lending_can_be_turned_off():
    workload = fleet(*(replace(job(f"j{n}", iterations=900), blocks=3 * 16) for n in range(6)))
    lending, whole, fixed = run(workload), run(workload, lend=0), run(workload, "fixed")
    assert lending.machine_minutes < 0.92 * fixed.machine_minutes
    assert lending.machine_minutes < whole.machine_minutes


def worst_stretch_after_a_cliff(cliff, most):
    """All jobs end soon after their work has risen thirtyfold, and every boot is the longest."""
    work_s = [(0, 2.0), (cliff, 2.0), (cliff + 1, 60.0)]
    workload = fleet(*(job(f"j{n}", work_s, 0.5, cliff + 10 + 10 * n, most) for n in range(4)), boot_s=(90, 90))
    return max(stretches(workload, simulate(workload)).values())


@pytest.mark.parametrize("most", [16, 48])
@pytest.mark.parametrize("cliff", [60, 300, 900])
def test_no_job_is_late_though_all_end_soon_after_one_cliff_and_every_boot_is_the_longest(cliff, most):
    assert worst_stretch_after_a_cliff(cliff, most) <= 1.10


def test_perfectly_parallel_jobs_cost_no_more_than_at_fixed_size():
    workload = fleet(*(job(f"j{n}", [(0, 16.0 + n)], 0.0, 900) for n in range(6)))
    assert run(workload).machine_minutes <= run(workload, "fixed").machine_minutes


def stretches_in_a_drought(others, charges=None, cliff=2000):
    """Stretches with and without a drought. By its cliff, the first job has earned the slack to give up machines."""
    first = replace(job("first", [(0, 3.0), (cliff, 3.0), (cliff + 1, 150.0)], 0.6, cliff + 400, most=96), workers=48)
    jobs = [first, *(job(f"j{n}", iterations=2500) for n in range(others))]
    dry, plenty = fleet(*jobs, capacity=[(0, 60), (150, 0)]), fleet(*jobs)
    pressed, served = (stretches(one, simulate(one, charges=charges)) for one in (dry, plenty))
    assert max(served.values()) <= 1.10
    assert all(stretch < 1.03 * served[name] for name, stretch in pressed.items() if name != "first")
    return pressed.pop("first"), pressed


@pytest.mark.parametrize("world", [(4,), (4, LIGHT_RANKS, 1500)], ids=["usual ranks", "light ranks"])
def test_a_leap_in_a_mild_drought_makes_no_job_late(world):
    first, neighbours = stretches_in_a_drought(*world)
    assert max(first, *neighbours.values()) <= 1.10


@pytest.mark.parametrize("world", [(8,), (8, LIGHT_RANKS, 1500)], ids=["usual ranks", "light ranks"])
def test_in_a_drought_a_job_whose_work_leaps_makes_no_other_late_and_does_not_starve(world):
    first, neighbours = stretches_in_a_drought(*world)
    assert 1.10 < first < 1.5 and max(neighbours.values()) <= 1.10


def test_a_job_that_cannot_be_saved_makes_no_other_late():
    hopeless = replace(job("hopeless", [(0, 0.2)], 0.0, 40_000), blocks=128)  # its overhead is a third of its time
    workload = fleet(hopeless, *(job(f"j{n}", iterations=900) for n in range(5)))
    found = stretches(workload, simulate(workload))
    assert found.pop("hopeless") > 1.3 and max(found.values()) <= 1.10


def test_a_new_controller_carries_on_at_the_same_cost():
    jobs = [job(f"j{n}", iterations=900) for n in range(4)]
    restarts = [Fault(at_s, "kill_controller", for_s=10) for at_s in (300, 500, 700)]
    assert run(fleet(*jobs, faults=restarts)).machine_minutes <= 1.05 * run(fleet(*jobs)).machine_minutes


def test_a_steady_noisy_load_settles_at_one_size():
    noisy = [replace(job(f"j{n}", [(0, 4.0 * 2**n)], iterations=1500), noise=Noise(0.2, 0, 0.2)) for n in range(3)]
    for one in run(fleet(*noisy)).jobs:
        late = [resize for resize in one.resizes if resize.iteration > 900]
        assert sum(resize.from_workers != resize.to_workers for resize in late) <= 1


def test_a_job_whose_slack_runs_out_on_a_saw_tooth_gets_its_machines_in_time():
    run(generate("saw", 308242, 1))
