"""Two jobs that have one id, one after the other or in two clusters, share nothing."""

import msgspec
import pytest

from ebbtide.base.history import History
from ebbtide.control.core import records, uploads
from ebbtide.control.core.job_events import reports
from ebbtide.control.core.store_requests import Discard
from ebbtide.job.spec import CheckpointRef, JobSpec, Limits
from ebbtide.protocol.api import job_id
from ebbtide.protocol.control import LogChunk
from ebbtide.store.mapped_files import store_for_all_jobs
from tests.control.served import SUBMISSION, serving
from tests.control.world import World
from tests.store.test_images import library

SPEC = JobSpec("job", "job.py:Job", {}, 64, Limits(4, 1, 16), "fixed")


def running(world: World, key: str) -> str:
    job = world.submit_uploaded(key)
    world.until(lambda: world.status(job).state == "running")
    return job


def remove(world: World, job: str) -> None:
    world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "cancelled")
    world.commands.delete(world.now, world.key(), job)
    world.until(lambda: not world.core.retention.erasing, 60)


def test_a_deleted_job_that_was_cut_off_does_not_answer_for_the_next_with_its_id(world):
    job = running(world, "nightly")
    ghost = world.coordinator(job)
    remove(world, job)
    assert running(world, "nightly") == job  # the world also checks that no task is started twice
    ghost.offer = CheckpointRef(100, 1, f"jobs/{ghost.order.job}/100", "sum", final=True)
    report = msgspec.structs.replace(ghost.report(world.now), serial=10**6)
    assert not world.core.job_report(world.now, ghost.name, report)
    as_new = msgspec.structs.replace(report, job=world.core.jobs[job].full_id)
    assert not world.core.job_report(world.now, ghost.name, as_new)
    reports.record_checkpoint(world.core.jobs[job], world.now, ghost.offer)

    agent = world.agents[world.tasks(job)[0].machine]
    printed = msgspec.structs.replace(agent.report(), logs=[LogChunk(ghost.order.job, 1, "from the past\n", 1)])
    world.core.machine_report(world.now, agent.name, printed)
    world.run(10)
    status = world.status(job)
    assert (status.state, status.term) == ("running", 1) and 0 < status.saved < 100
    assert not any("past" in line.text for _, line in world.core.jobs[job].log.lines)


@pytest.mark.parametrize("archived", [False, True])
def test_a_job_is_erased_whole_and_alone_across_a_takeover(world, archived):
    job = running(world, "nightly")
    world.blobs.put(f"jobs/{world.core.jobs[job].full_id}/output/1", [b"its own"])
    world.blobs.put(other := f"jobs/{job}.another-1/ended-1-13", [b"another cluster's"])
    world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: job not in world.core.jobs if archived else world.status(job).state == "cancelled")
    with world.restoring(job):
        world.commands.delete(world.now, world.key(), job)
    world.flush()
    world.take_over()
    world.until(lambda: not world.core.retention.erasing, 60)
    assert [key for key in world.blobs.objects if key.startswith("jobs/")] == [other]


async def test_two_clusters_store_one_submission_in_different_folders(tmp_path):
    folders = []
    for name in "ab":
        (tmp_path / name).mkdir()
        async with serving(tmp_path / name) as rig:
            await rig.ok("POST", "/v1/jobs", SUBMISSION, key="nightly")
        folders += [path.parent.name for path in tmp_path.glob(f"{name}/*/jobs/*/code-*.zip")]
    assert len(set(folders)) == 2 and all(folder.startswith(job_id("nightly")) for folder in folders)


def test_a_history_names_the_job_and_its_incarnation(tmp_path):
    History("worker", tmp_path, job="j1.abc-2").close()
    (head,) = map(msgspec.json.decode, next(tmp_path.iterdir()).read_bytes().splitlines())
    assert (head["job"], head["job_incarnation"]) == ("j1", "abc-2")


@pytest.mark.parametrize("left_by_an_earlier_release", [False, True])
def test_an_upload_that_made_a_job_is_never_discarded(world, left_by_an_earlier_release):
    upload = world.core.uploads.begin(world.now, job_id("key"))
    world.run(uploads.RENEW_S + 1)
    world.core.uploads.renew(world.now, upload)
    world.commands.submissions.submit(world.now, "key", SPEC, "sum", upload)
    world.flush()
    assert f"uploads/{upload}" not in world.store
    if left_by_an_earlier_release:
        world.store[f"uploads/{upload}"] = records.encode(records.UploadRecord(job_id("key"), world.now))
    world.take_over()
    world.core.uploads.abandon(upload)
    world.run(1)
    assert not any(isinstance(request, Discard) for request in world.store_requests)
    assert f"uploads/{upload}" not in world.store


@pytest.mark.parametrize(("after_s", "wait_s"), [(30, 300), (1000, 3000)])
def test_what_a_cut_off_job_stores_after_its_deletion_is_deleted_too(world, after_s, wait_s):
    job = running(world, "nightly")
    folder = f"jobs/{world.core.jobs[job].full_id}/"
    remove(world, job)
    world.commands.cancel(world.now, world.key(), running(world, "nightly"))
    world.blobs.put(successors := f"jobs/{world.core.jobs[job].full_id}/output/1", [b"kept"])
    world.run(after_s)  # its machine counts as gone, though the cloud has only promised to end it
    world.blobs.put(f"{folder}output/1", [b"late"])
    world.take_over()
    world.run(wait_s)
    assert not list(world.blobs.keys(folder)) and bytes(world.blobs.get(successors)) == b"kept"


def test_libraries_that_a_cut_off_job_stores_after_its_deletion_are_deleted_too(world, tmp_path):
    job = running(world, "nightly")
    full_id = world.core.jobs[job].full_id
    remove(world, job)
    store_for_all_jobs(world.blobs, full_id, [library(tmp_path / "libmpi.so", b"code")])
    world.until(lambda: not world.blobs.keys("mapped/"), 300)
