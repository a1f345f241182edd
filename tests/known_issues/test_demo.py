"""Known issues of the demo."""

import time

import pytest

from ebbtide.cli.demo.command import demo
from ebbtide.cli.demo.reference import Reference, plan_for
from ebbtide.cli.demo.run import Turn
from ebbtide.cluster.cluster import up


@pytest.mark.xfail(reason="in some runs the job rightly rides out its short swells on its slack", strict=False)
def test_a_four_core_demo_both_grows_and_shrinks_within_its_own_run(tmp_path):
    """The job is sized to this host by a pilot, as in the demo, and is followed only until it has done both."""
    seconds = next(option.default for option in demo.params if option.name == "seconds")
    plan = plan_for(4, seconds, tmp_path / "pilot", lambda _: None)
    solver = plan.solvers[-1]
    with up(plan.cluster(tmp_path / "cluster")) as cluster, cluster.client() as client:
        turn = Turn(cluster, client, [solver], {solver.program: Reference(seconds, b"")})
        grew = shrank = False
        while not (grew and shrank):
            assert not turn.over, client.explain(turn.jobs[0].id).decisions
            time.sleep(0.25)
            turn.poll()
            steps = [resize.to_workers - resize.from_workers for resize in client.resizes(turn.jobs[0].id)]
            grew, shrank = any(step > 0 for step in steps), any(step < 0 for step in steps)
