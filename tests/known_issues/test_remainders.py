"""What fixes of the controller, the cloud and a job's saves have left open."""

import asyncio
from contextlib import suppress

import msgspec
import pytest

from ebbtide.base.tomlfile import ConfigError, from_table
from ebbtide.cluster import ClusterConfig, configure
from ebbtide.control.core.requests.refusals import ConflictError
from tests.cloud.test_ec2 import BOOTSTRAP, ec2, opened  # noqa: F401
from tests.control.test_archive import archive
from tests.control.test_logs import send
from tests.control.test_lost_catalogue import lose_catalogue, objects, take_away
from tests.control.world import World
from tests.directory.rig import Job
from tests.known_issues.shown import Shown, expect
from tests.rank.test_run_unreadable import MAIN, project  # noqa: F401
from tests.sim.test_copies import tell  # noqa: F401


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("a region that cannot be asked may be a typing error")
def test_a_cluster_cannot_leave_its_machines_in_a_region_that_does_not_answer(ec2, tmp_path):  # noqa: F811
    def configured(region):
        cloud = {"kind": "ec2", "ec2": msgspec.structs.asdict(ec2.spec(region=region)), "host": "a.invalid"}
        hosts = {"hosts": ["a.invalid", "b.invalid", "c.invalid"]}
        table = {"directory": str(tmp_path), "replicated": True, "controllers": hosts, "stores": hosts, "cloud": cloud}
        return configure(from_table(table, ClusterConfig))

    async def launch(cluster):
        async with opened(ec2.spec(), cluster.name) as provider:
            assert await provider.launch("t", 1, BOOTSTRAP)

    asyncio.run(launch(configured(region := ec2.spec().region)))
    ec2.errors["DescribeInstances"].append("UnauthorizedOperation")
    with suppress(ConfigError):
        expect(configured("eu-west-1").provider.region == region, "the machine is left in the old region")


@known("only the key shows that the missing job was made")
def test_the_submission_id_of_a_missing_job_makes_no_second_job_after_max_keys_more():
    world = World(max_keys=10)
    for key in "nightly", *(f"other-{number}" for number in range(12)):
        world.commands.cancel(world.now, world.key(), job := world.submit_uploaded(key))
        archive(world, job)
        if key == "nightly":
            first = job
    world.core.keys.expire(world.now)
    take_away(world, objects(world, first))
    lose_catalogue(world)
    world.until(lambda: world.core.archiver.warning)
    with suppress(ConflictError), world.restoring(first):
        world.submit_uploaded("nightly")
    expect(first not in world.core.jobs, "it runs a second time")


@known("whole logs would use up the disk's reserve")
def test_a_crash_of_the_leader_on_a_nearly_full_disk_loses_no_line_of_a_log():
    job = (world := World()).start()
    send(world, world.agents[world.tasks(job)[0].machine], job, range(100))
    world.core.outbox.spare_bytes = 0
    world.core.jobs[job].log.save_lines()
    world.flush()
    before = {line.text for _, line in world.core.jobs[job].log.lines}
    world.take_over()
    lost = before - {line.text for _, line in world.core.jobs[job].log.lines}
    expect(not lost, f"{len(lost)} lines are lost")


@known("a copy cannot stand for a file with several names")
def test_a_rollback_brings_back_a_removed_hard_link_outside_the_directory(tmp_path):
    (mesh := tmp_path / "mesh").write_bytes(b"cells")
    (link := tmp_path / "link").hardlink_to(mesh)
    (job := Job(tmp_path)).ranks[0].remove(link)
    job.restart()
    expect(link.exists() and link.samefile(mesh), f"it is stale: {job.owners[0].stale_files()}")


@known("the gap follows the last capture's cost, with no bound")
def test_one_costly_checkpoint_does_not_put_the_next_off_for_minutes(tell):  # noqa: F811
    story = tell(workers=2, upload_s=0.1, cpu_s=8.0, iterations=10_000, is_large=False)
    story.world.until(lambda: story.times("saved"))
    story.cpu_s = 0.005
    story.world.run(120)
    expect(len(story.times("saved")) > 1, "nothing was saved for two minutes")


@known("an upload that outlasts the notice is given up")
def test_a_job_saves_though_it_is_preempted_more_often_than_it_can_store_a_checkpoint(tell):  # noqa: F811
    story = tell(workers=2, upload_s=200.0, cpu_s=0.005, iterations=10_000, is_large=False)
    story.world.until(lambda: story.times("copied"))
    for _ in range(5):
        story.world.faults.preempt()
        story.world.run(150)
    assert story.record.term == 1
    expect(story.times("saved"), f"nothing was saved, and {len(story.times('gave_up_save'))} uploads were given up")


@known("nothing shows whether a compiled call has changed its module")
def test_run_accepts_a_script_that_has_only_read_from_the_jobs_compiled_module(project):  # noqa: F811
    done = project(MAIN + "get_rate(); show(Solve())")
    expect("unchanged=['kernel']" not in done.stderr, done.stderr[-300:])
    assert done.stdout == "1\n"
