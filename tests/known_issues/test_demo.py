"""See journal/bugs/t1-demo-test-needs-quiet-cores.md."""

import dataclasses
import math

import pytest

from ebbtide.cli.demo.plan import PERIODS, SPEED, make_plan
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload.format import Cloud, Job, Workload

ITERATIONS, STEP_S = 450, 0.1 * SPEED  # on the cloud's clock
NO_SLACK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="so short a job cannot pay for a resize")


@pytest.mark.parametrize("dearer", [1.0, pytest.param(SPEED, marks=NO_SLACK)], ids=["in real time", "in the demo"])
def test_a_four_core_demo_both_grows_and_shrinks_within_its_own_run(dearer):
    """A simulated job of the demo's shape. A start or a move takes real time, so the demo's clock makes it dearer."""
    plan, usual = make_plan(4, dict.fromkeys(PERIODS, ITERATIONS)), dataclasses.asdict(Charges())
    factors = {name: 1 / dearer if name.endswith("_per_s") else dearer for name in usual if name.endswith("_s")}
    charges = Charges(**{name: usual[name] * factor for name, factor in factors.items()})
    size, period = plan.solvers[0].workers, plan.solvers[0].period
    swells = [(n, size * STEP_S * (0.02 + 0.98 * math.sin(math.pi * n / period) ** 2)) for n in range(0, ITERATIONS, 5)]
    job = Job("demo", "sweep", 0, size, 1, size, ITERATIONS, size, 1024, swells, STEP_S / 2)
    workload = Workload("demo", 1, Cloud(plan.slots_per_machine, (60, 60), [(0, plan.machines)]), [job], [])
    started = simulate(workload, charges=charges).details["workers_started"]
    assert started > size, "the job never shrank and grew again"
