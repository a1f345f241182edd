"""Every task of an attempt is told the same of a job's folders and unsaved paths."""

import msgspec

from ebbtide.protocol.api import Resume
from ebbtide.protocol.control import FileRules


def suspended(world):
    job = world.start()
    world.commands.suspend(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "suspended")
    return job


def told(world, job):
    world.until(lambda: world.status(job).state == "running")
    return {order.files for task in world.tasks(job) for order in world.core.agents.ordered(task.machine)}


def test_a_resume_changes_them_for_good_though_machines_keep_the_jobs_spec(world):
    job = suspended(world)
    world.commands.resume(world.now, world.key(), job, Resume(folders="each", unsaved=("/a",)))
    assert told(world, job) == {FileRules("each", ("/a",))}
    world.commands.suspend(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "suspended")
    world.commands.resume(world.now, world.key(), job, Resume(unsaved=("/b", "/a")))
    world.run(1)
    world.take_over()
    assert told(world, job) == {FileRules("each", ("/a", "/b"))}


def test_a_job_that_starts_from_another_inherits_them(world):
    job = suspended(world)
    world.commands.resume(world.now, world.key(), job, Resume(folders="each", unsaved=("/a",)))
    source = world.core.jobs[job]
    spec = msgspec.structs.replace(source.spec, unsaved=["/b"])
    heir = world.commands.submissions.submit(world.now, world.key(), spec, "sum", source=source)
    assert heir.files == FileRules("each", ("/a", "/b"))


def test_a_job_that_an_earlier_release_has_given_one_directory_keeps_it(world):
    job = suspended(world)
    world.core.jobs[job].record.shares_files = True
    world.commands.resume(world.now, world.key(), job)
    world.run(1)
    world.take_over()
    assert told(world, job) == {FileRules("one")}
