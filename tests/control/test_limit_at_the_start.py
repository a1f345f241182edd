"""A program may write files before its first report, so a limit that comes that early still saves it."""

from ebbtide.job.spec import JobSpec, Limits, Program
from tests.control.world import World


def test_a_program_that_reaches_its_limit_in_its_first_round_is_saved():
    world = World()
    spec = JobSpec("job", "", {}, 4, Limits(4, 1, 4, max_time_s=0.01), "fixed", program=Program(["solver"]))
    job = world.commands.submissions.submit(world.now, world.key(), spec, "sum").id
    world.until(lambda: world.status(job).state == "suspended")
    assert world.status(job).saved
