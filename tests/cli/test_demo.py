"""The demo: its report, and that the default policy resizes its work. No time or bill is asserted."""

import json
import time

import pytest

from ebbtide.cli.demo.command import demo
from ebbtide.cli.demo.run import PolicyRun, iterations_for, make_plan
from ebbtide.cluster.cluster import up
from tests.conftest import run_command


def test_the_demo_checks_its_answers_and_says_that_time_is_shortened(tmp_path):
    done = run_command("demo", "--seconds", 4, "--cores", 2, "--json", cwd=tmp_path)
    comparison = json.loads(done.stdout)
    assert all(job["same_bits"] and job["accurate"] for job in comparison["jobs"])
    assert comparison["machine_minutes"] > 0 and comparison["fixed_machine_minutes"] > 0
    assert "shortened" in done.stderr


@pytest.mark.parametrize("cores", range(2, 41))
def test_the_cloud_holds_the_fixed_sizes_and_no_more_cores_than_were_given(cores, tmp_path):
    plan = make_plan(cores, {})
    cloud = plan.cluster(tmp_path).cloud
    ((_, machines),) = cloud.capacity
    assert sum(solver.workers for solver in plan.solvers) <= machines * cloud.slots_per_machine <= cores


@pytest.mark.alone
def test_the_default_policy_grows_and_shrinks_the_job_of_a_four_core_demo(tmp_path):
    """The job is sized to this host by a pilot, as in the demo, and is followed only until it has done both."""
    seconds = next(option.default for option in demo.params if option.name == "seconds")
    pilot = make_plan(4, {})
    with up(pilot.cluster(tmp_path / "cluster")) as cluster, cluster.client() as client:
        timed = PolicyRun(cluster, client, pilot, "fixed")
        while not timed.over:
            time.sleep(0.25)
            timed.poll()
        policy_run = PolicyRun(cluster, client, make_plan(4, iterations_for(timed.finish(), seconds / 2)), "adaptive")
        grew = shrank = False
        while not (grew and shrank):
            assert not policy_run.over, client.explain(policy_run.jobs[0].id).decisions
            time.sleep(0.25)
            policy_run.poll()
            steps = [resize.to_workers - resize.from_workers for resize in client.resizes(policy_run.jobs[0].id)]
            grew, shrank = any(step > 0 for step in steps), any(step < 0 for step in steps)
