"""The demo: its report, and that the default policy resizes its work. No time or bill is asserted."""

import json
import os
import time

import pytest

from ebbtide.cli.demo.command import print_comparison
from ebbtide.cli.demo.plan import PERIODS, TARGET, make_plan
from ebbtide.cli.demo.run import Comparison, JobComparison
from ebbtide.cluster.cluster import up
from ebbtide.protocol.api import ENDED
from tests.cli.held_sweep import HeldSweep
from tests.conftest import eventually, run_command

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


@pytest.mark.alone
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 4, reason="needs four cores")
def test_the_default_policy_grows_and_shrinks_the_job_of_a_four_core_demo(tmp_path):
    """The job has no last iteration. On busy cores it would have no slack, and would rightly keep its size."""
    plan = make_plan(4, ITERATIONS)
    solver = plan.solvers[-1]
    with up(plan.cluster(tmp_path / "cluster")) as cluster, cluster.client() as client:
        job = client.submit(TARGET, solver.params | {"period": 120, "iterations": 10**9}, workers=solver.workers).id
        deadline = time.monotonic() + 270
        grew = shrank = False
        while not (grew and shrank):
            assert client.job(job).state not in ENDED and time.monotonic() < deadline, client.explain(job).decisions
            time.sleep(0.25)
            steps = [resize.to_workers - resize.from_workers for resize in client.resizes(job)]
            grew, shrank = any(step > 0 for step in steps), any(step < 0 for step in steps)
        client.cancel(job)


@pytest.mark.alone
@pytest.mark.parametrize("options", [{}, {"lend": 0}], ids=["its claim or its workers", "its workers"])
def test_the_demos_job_shrinks_in_a_lull_and_grows_in_a_swell(tmp_path, options):
    """The lull lasts until the job has shrunk, and the swell until it has grown. On busy cores it earns no slack."""
    plan = make_plan(4, ITERATIONS)
    solver = plan.solvers[-1]
    with up(plan.cluster(tmp_path / "cluster")) as cluster, cluster.client() as client:
        params = solver.params | {"swell_file": str(tmp_path / "swell")}
        job = client.submit(HeldSweep, params, workers=solver.workers, policy_options=options).id

        def cores():
            status = client.job(job)
            assert status.state not in ENDED, client.explain(job).decisions
            return status.claim or status.workers

        fewer = eventually(lambda: (held := cores()) <= solver.workers / 2 and held, 120)
        (tmp_path / "swell").touch()
        eventually(lambda: cores() >= fewer + 1, 120)
        client.cancel(job)
