"""The simulator's times, bills and faults."""

from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import pytest

from benchmarks import yardstick
from ebbtide.lab.simulate.charges import Charges
from ebbtide.lab.simulate.run import simulate
from ebbtide.lab.workload.format import Cloud, Fault, Job, Workload, load
from ebbtide.lab.workload.report import WorkloadReport
from tests.autoscale.rig import LIGHT_RANKS

WORKLOADS = Path(__file__).parents[2] / "workloads"


def score(workload: Workload, report: WorkloadReport) -> dict[str, Any]:
    plain = msgspec.to_builtins(workload)
    rng = np.random.default_rng(0)
    # The oracle is slow to work out, and nothing here is compared with it.
    references = {
        job["name"]: yardstick.Reference(yardstick.fixed_size_time(job, workload.seed, rng), 1, 1)
        for job in plain["jobs"]
    }
    return yardstick.score(plain, msgspec.to_builtins(report), references, yardstick.bills(plain, references))


def steady(*faults: Fault, submit_s: float = 0, capacity: list[tuple[float, int]] | None = None) -> Workload:
    """16 workers on two machines for 300 iterations of a second."""
    job = Job("a", "sweep", submit_s, 16, 8, 16, 300, 64, 64, [(0, 16)], 0)
    return Workload("steady", 1, Cloud(8, (40, 40), capacity or [(0, 10)]), [job], list(faults))


def test_a_fixed_run_takes_its_stated_time_and_pays_started_minutes() -> None:
    report = simulate(steady(submit_s=1e6), "fixed", charges=LIGHT_RANKS)
    (job,) = report.jobs
    assert job.started_s == 1e6 + 40
    assert job.finished_s == pytest.approx(1e6 + 340, abs=3)
    assert (report.machine_minutes, report.machines_left, job.resizes) == (12, 0, [])
    assert sum(report.details["minutes"].values()) == pytest.approx(12, abs=0.05)


def test_starting_and_saving_ranks_costs_a_fixed_run_a_little() -> None:
    light, usual = (simulate(steady(), "fixed", charges=charges).jobs[0] for charges in (LIGHT_RANKS, None))
    assert 0.002 * 300 < usual.finished_s - light.finished_s < 0.03 * 300


def test_on_uneven_machines_a_job_is_judged_by_the_slowest_of_its_own() -> None:
    (job,) = simulate(steady(), "fixed", charges=Charges(speed_spread=1.0)).jobs
    assert abs(job.details["fixed_s"] - 300) > 10
    assert 1 < (job.finished_s - job.started_s) / job.details["fixed_s"] < 1.03


@pytest.mark.parametrize(
    ("fault", "hits", "rollbacks"),
    [
        (Fault(100, "kill_worker"), 1, 1),
        (Fault(100, "kill_machine"), 1, 1),
        (Fault(100, "pause_machine", for_s=2), 1, 0),
        (Fault(100, "pause_machine", for_s=30), 1, 1),
        (Fault(100, "isolate_machine", for_s=30), 1, 1),
        (Fault(100, "slow_machine", for_s=20, factor=3), 1, 0),
        (Fault(100, "kill_controller", for_s=200), 0, 0),
        (Fault(10, "pause_controller", for_s=40), 0, 0),
        (Fault(0, "fail_boot"), 0, 0),
        (Fault(0, "lose_reply", count=3), 0, 0),
    ],
    ids=lambda value: getattr(value, "what", None),
)
def test_each_fault_strikes_and_breaks_no_promise(fault: Fault, hits: int, rollbacks: int) -> None:
    workload = steady(fault)
    report = simulate(workload, "fixed")
    (job,), (calm,) = report.jobs, simulate(steady(), "fixed").jobs
    assert (job.faults_hit, job.rollbacks) == (hits, rollbacks)
    assert score(workload, report)["broken"] == {}
    assert job.finished_s and calm.finished_s
    assert (job.finished_s == calm.finished_s) == (fault.what in ("kill_controller", "lose_reply"))


def test_with_no_controller_idle_machines_end_themselves() -> None:
    report = simulate(steady(Fault(300, "kill_controller", for_s=1000)), "fixed")
    assert report.machines_left == 0
    assert 60 < report.longest_leak_s <= 120


def test_a_job_that_can_never_get_machines_is_reported_unfinished() -> None:
    report = simulate(steady(submit_s=10, capacity=[(0, 10), (5, 0)]), "fixed")
    assert (report.jobs[0].started_s, report.machine_minutes) == (None, 0)


def test_a_run_with_faults_repeats_exactly() -> None:
    workload = load(WORKLOADS / "desk-faults.json")
    report = simulate(workload)
    assert simulate(workload) == report
    assert score(workload, report)["broken"] == {}


def test_adaptive_costs_less_than_fixed_on_the_desk_with_nothing_broken() -> None:
    workload = load(WORKLOADS / "desk.json")
    adaptive, fixed = (score(workload, simulate(workload, policy)) for policy in ("adaptive", "fixed"))
    assert adaptive["broken"] == fixed["broken"] == {}
    assert adaptive["over_dedicated"] < fixed["over_dedicated"] < 1


def test_a_bad_policy_is_refused_before_anything_runs() -> None:
    with pytest.raises(ValueError, match="unknown policy 'best'"):
        simulate(steady(), "best")
