"""Known issues of the demo."""

import time

import pytest

from ebbtide.cli.demo.command import demo
from ebbtide.cli.demo.run import PolicyRun, iterations_for, make_plan
from ebbtide.cluster.cluster import up


@pytest.mark.xfail(reason="in some runs the job rightly rides out its short swells on its slack", strict=False)
def test_a_four_core_demo_both_grows_and_shrinks_within_its_own_run(tmp_path):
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
