"""The demo: its report, and in virtual time that the policy resizes its work. `benchmarks.quiet` uses real time."""

import json
import math

import numpy as np
import pytest

from ebbtide.cli.demo.command import print_comparison
from ebbtide.cli.demo.plan import PERIODS, SPEED, make_plan
from ebbtide.cli.demo.run import Comparison, JobComparison
from ebbtide.examples.mpi import sweep
from ebbtide.job.spec import Limits
from tests.autoscale.rig import Solver, Steered
from tests.conftest import run_command

ITERATIONS = dict.fromkeys(PERIODS, 20)


@pytest.mark.story
def test_the_demo_checks_its_answers_and_says_that_time_is_shortened(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    done = run_command("demo", "--seconds", 4, "--cores", 2, "--json", cwd=tmp_path)
    comparison = json.loads(done.stdout)
    assert [job["same_bits"] for job in comparison["jobs"]] == [True] * 3
    assert comparison["machine_minutes"] > 0 and comparison["fixed_machine_minutes"] > 0
    assert "shortened" in done.stderr
    assert list(tmp_path.glob("ebbtide-demo-*")) == []


@pytest.mark.parametrize("is_bad", [False, True])
def test_the_report_owns_up_to_each_bad_outcome(capsys, is_bad):
    job = JobComparison("flame", 4, 2, 4, 1, 1, 0, 12.0 if is_bad else 10.5, 10.0, late=is_bad, same_bits=not is_bad)
    print_comparison(Comparison([job], None if is_bad else "m-1", 50 if is_bad else 30, 40))
    report = capsys.readouterr().out
    assert [said in report for said in ("LATE", "DIFFERENT", "25% MORE", "No machine was killed")] == [is_bad] * 4


@pytest.mark.parametrize("cores", range(2, 41))
def test_the_cloud_holds_the_fixed_sizes_and_no_more_cores_than_were_given(cores, tmp_path):
    plan = make_plan(cores, ITERATIONS)
    cloud = plan.cluster(tmp_path).cloud
    ((_, machines),) = cloud.capacity
    for turn in plan.turns:  # an idle core would be billed to `mpiexec`
        assert sum(solver.workers for solver in turn) == machines * cloud.slots_per_machine <= cores


class Swelling(Steered):
    """The job of a four-core demo, in virtual time. `level` gives the load of all but its hot blocks, from 0 to 1."""

    def __init__(self, level, options):
        solver = make_plan(4, ITERATIONS).solvers[-1]
        blocks, self.level = solver.params["blocks"], level

        def costs_s(iteration):
            levels = np.where(np.arange(blocks) < sweep.HOT * blocks, 1, self.level(iteration))
            return 0.1 * SPEED / sweep.BATCHES_PER_RANK * float(sweep.SWING) ** (levels - 1)

        limits = Limits(solver.workers, 1, solver.workers)
        made_up = Solver(blocks, limits, lambda iteration: costs_s(iteration).sum(), costs_s, 0.01, per_machine=2)
        super().__init__(made_up, options=options)

    @property
    def cores(self):
        return self.recommendation.sharing.claim if self.recommendation.sharing else self.solver.size


@pytest.mark.parametrize("options", [{}, {"lend": 0}], ids=["its claim or its workers", "its workers"])
def test_the_demos_job_shrinks_in_a_lull_and_grows_in_a_swell(options):
    job = Swelling(lambda _: 0, options)
    assert (fewer := job.run(120 * SPEED).cores) <= 2
    job.level = lambda _: 1
    assert job.run(120 * SPEED).cores >= fewer + 1


def test_the_default_policy_grows_and_shrinks_the_job_of_a_four_core_demo():
    job = Swelling(lambda iteration: math.sin(math.pi * iteration / 120) ** 2, {})
    steps = np.diff([job.run(SPEED).solver.size for _ in range(270)])
    assert steps.min() < 0 < steps.max()
