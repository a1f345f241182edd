"""After a restore, a host may go on saving into the folder that was moved away."""

import hashlib
import math
import os
import shutil
from contextlib import nullcontext
from functools import partial
from unittest import mock

import pytest
from msgspec import msgpack

from ebbtide.control import store_io
from ebbtide.control.core import records
from ebbtide.control.core.job_events import offers, reports
from ebbtide.control.core.requests.refusals import ConflictError
from ebbtide.control.core.store_requests import FindOffer, UpdateArchive
from ebbtide.control.shell.routes import submission
from ebbtide.job.output import Emitted
from ebbtide.job.printed import Printout
from ebbtide.job.spec import CheckpointRef, JobSpec, Limits, ShippedEnvironment
from ebbtide.protocol.api import Submission
from ebbtide.protocol.control import CopyRef
from ebbtide.store import directory, environments, mapped_files, printed
from ebbtide.store.backends import open_blobs
from ebbtide.store.checkpoint import SHELF_EXTENTS, CheckpointStore, Draft, output_key
from ebbtide.store.chunks import CHUNK_BYTES, ChunkWriter, as_reference, put_chunked
from ebbtide.store.images import ImageWriter
from ebbtide.store.manifest import Piece
from tests.control.served import serving
from tests.control.test_archive import archive, delete, resume
from tests.control.world import World
from tests.sim.tasks import MemoryBlobs
from tests.store.test_images import library, noise, rank_of
from tests.store.test_mapped_files import save
from tests.store.whole import is_all_there


def test_no_checkpoint_counts_as_saved_unless_the_leaders_store_has_it(world):
    """The stand-in coordinator writes nothing to the leader's store, like a host that still mounts the old folder."""
    world.core.store_arrived(world.now, has_twin=True)
    world.coordinator(job := world.start()).ends_at = 12
    world.until(lambda: world.status(job).term > 1 or world.status(job).saved, offers.PATIENCE_S + 15)
    assert not world.status(job).saved and "mount that folder again" in world.core.jobs[job].record.last_failure


def test_a_job_does_not_go_on_from_a_fast_copy_whose_hosts_save_elsewhere(world):
    world.core.store_arrived(world.now, has_twin=True)
    coordinator = world.coordinator(job := world.start())
    world.until(lambda: coordinator.offer)
    held = world.core.jobs[job]
    ref = CheckpointRef(1000, 1, f"jobs/{held.full_id}/copy", "sum", False)
    reports.record_copy(held, CopyRef(ref, tuple(held.tasks.machines())))
    assert held.work.copy
    world.until(lambda: world.status(job).term > 1, offers.PATIENCE_S + 15)
    assert held.record.restore_copy is None


@pytest.mark.parametrize("saves_on", [False, True])
@pytest.mark.parametrize("end", ["completed", "failed", "suspended", "cancelled"])
def test_a_job_that_stops_keeps_a_checkpoint_which_the_leader_sees_late(end, saves_on, monkeypatch):
    world = World()
    world.core.store_arrived(world.now, has_twin=True)
    coordinator = world.coordinator(job := world.start())
    coordinator.ends_at = 5 if end == "completed" else None
    world.until(lambda: coordinator.offer)
    coordinator.saves = saves_on
    coordinator.failed = "a bug" if end == "failed" else None
    if stop := {"suspended": world.commands.suspend, "cancelled": world.commands.cancel}.get(end):
        stop(world.now, world.key(), job)
    world.run(2)
    assert not world.status(job).saved
    monkeypatch.setattr(store_io, "has_arrived", lambda *_: True)
    world.until(lambda: world.status(job).saved, 5)
    coordinator.saves = False  # a real coordinator comes to a stand at a stop
    world.until(lambda: world.status(job).state == end)
    assert world.status(job).saved >= (5 if end == "failed" else coordinator.offer.iteration)


async def test_a_leader_notices_that_its_folder_has_been_replaced_by_a_copy(tmp_path):
    async with serving(tmp_path) as rig:
        await rig.running()
        await rig.job(lambda status: status["saved"])
        await rig.stop(rig.leader.name)
        shutil.copytree(shutil.move(rig.leader.blobs.path, tmp_path / "aside"), rig.leader.blobs.path)
        await rig.start(rig.leader, leading=True)
        before = await rig.job(bool)
        assert (await rig.job(lambda now: now["iteration"] > before["iteration"] + 5))["saved"] == before["saved"]


@pytest.mark.parametrize("lost", ["constant", "state"])
def test_only_what_a_save_has_added_must_be_there_since_parity_covers_the_rest(lost):
    def piece(kind):
        return Piece(kind, 0, memoryview(os.urandom(CHUNK_BYTES + 1)))

    store = CheckpointStore(blobs := MemoryBlobs(), "j")
    first, base = store.commit(Draft(1, 1, [piece("state"), piece("constant")], [], None, b"", False))
    second, _ = store.commit(Draft(5, 1, [piece("state")], [], base, b"", False))
    blobs.delete([max(key for key in blobs.keys(f"jobs/j/{lost}/") if key.endswith(".0"))])
    assert store_io.perform(blobs, FindOffer("j", second, first)) == (second if lost == "constant" else None)


def emitted(store, iteration, value=b"row"):
    return store.store(iteration, 1, [Piece("output", 0, memoryview(msgpack.encode([Emitted(iteration, 0, value)])))])


def said(store, iteration, spooled_in=None):
    lines = [Printout(0, 1, iteration, b"line", 0.0, 1, 0)]
    lines = printed.spool(spooled_in, output_key("j", iteration, 1), lines) if spooled_in else lines
    return store.store(iteration, 1, printed.as_pieces(lines))


def large_value(blobs):
    return as_reference(put_chunked(blobs, output_key("j", 2, 1), [b"a large value"]))


ADDED = {  # by a worker whose store is `there`, or by one on a sound host to which it has passed a reference
    "rows": lambda here, there: emitted(there, 2),
    "a large value": lambda here, there: emitted(here, 2, large_value(there.blobs)),
    "lines": lambda here, there: said(there, 2),
    "spooled lines": lambda here, there: said(here, 2, there.blobs),
}


@pytest.mark.parametrize("later", [0, 1, 2 * SHELF_EXTENTS])
@pytest.mark.parametrize("is_stale", [True, False])
@pytest.mark.parametrize("added", ADDED)
def test_no_checkpoint_is_recorded_that_links_to_output_in_another_folder(added, is_stale, later):
    """The output is its own, or that of an earlier attempt which was never recorded. Older losses do not count."""
    here, state = CheckpointStore(blobs := MemoryBlobs(), "j"), [Piece("state", 0, memoryview(b"state"))]
    recorded, base = here.commit(Draft(1, 1, state, emitted(here, 1) + said(here, 1), None, b"", False))
    blobs.delete(blobs.keys("jobs/j/output/"))
    extents = ADDED[added](here, CheckpointStore(MemoryBlobs(), "j") if is_stale else here)
    ref, base = here.commit(Draft(2, 1, state, extents, base, b"", False))
    for at in range(3, 3 + later):
        ref, base = here.commit(Draft(at, 2, state, emitted(here, at) + said(here, at), base, b"", False))
    assert store_io.perform(blobs, FindOffer("j", ref, recorded)) == (None if is_stale else ref)


def test_libraries_must_be_there_for_the_first_checkpoint_that_needs_them(tmp_path):
    store, writer = CheckpointStore(blobs := MemoryBlobs(), "j"), ImageWriter(1)
    ranks, refs, base = {0: rank_of(noise(1, 2), [library(tmp_path / "libc.so", b"code")], [b"state"])}, [], None
    for at in 1, 2:
        extents = writer.store(store, at, ranks, base.extents if base else [], makes_base=True)
        ref, base = store.commit(Draft(at, 1, [], extents, base, b"", False))
        refs.append(ref)
    assert store_io.perform(blobs, FindOffer("j", refs[1], None)) == refs[1]
    blobs.delete([key for key in blobs.keys("mapped/") if key.endswith(".0")])
    assert store_io.perform(blobs, FindOffer("j", refs[1], None)) is None
    assert store_io.perform(blobs, FindOffer("j", refs[1], refs[0])) == refs[1]


def cancelled_with(world, files):
    """A job that has been cancelled after a checkpoint whose rank maps these files."""
    job = world.core.jobs[world.submit()]
    job.record.checkpoints = [ref := save(world.blobs, job.full_id, files)]
    world.commands.cancel(world.now, world.key(), job.id)
    return job.id, ref


def erase(world, job):
    delete(world, job)
    world.until(lambda: not world.blobs.keys(f"jobs/{job}/"), 60)


@pytest.mark.parametrize("also_late", ["nothing", "archive/", "jobs/{}/ended-", "jobs/{}/state/"])
@pytest.mark.parametrize("is_archived", [True, False])
def test_a_deletion_in_a_half_copied_store_spares_the_libraries_of_a_cancelled_job(
    world, tmp_path, is_archived, also_late
):
    world.blobs = open_blobs(directory.create(tmp_path / "store"))
    old, ref = cancelled_with(world, files := [library(tmp_path / "libmpi.so", b"code")])
    if is_archived:
        archive(world, old)
    else:
        world.hold = UpdateArchive
    late = "mapped/users/", also_late.format(old)
    stored = [key for folder in ("mapped/", "archive/", "jobs/") for key in world.blobs.keys(folder)]
    on_their_way = {key: bytes(world.blobs.get(key)) for key in stored if key.startswith(late)}
    world.blobs.delete(list(on_their_way))
    world.run(1)
    world.core.store_arrived(world.now)
    world.run(1)
    for _ in range(2):
        erase(world, cancelled_with(world, files)[0])
    for key, data in on_their_way.items():
        world.blobs.put(key, [data])
    assert is_all_there(world.blobs, ref)
    erase(world, old)
    assert also_late == "archive/" or not world.blobs.keys("mapped/")


def shipping(world, software):
    """A job that ships this environment, and has not saved yet."""
    shipped = ShippedEnvironment(["/env"], hashlib.sha256(software).hexdigest(), len(software))
    spec = JobSpec("job", "job.py:Job", {}, 4, Limits(4, 1, 4), "fixed", environment=shipped)
    job = world.core.jobs[world.commands.submissions.submit(world.now, world.key(), spec, "sum").id]
    folder = environments._folder("owner", shipped.sha256)
    if not mapped_files.join_any(world.blobs, job.full_id, folder, checks=False):
        mapped_files.create(world.blobs, job.full_id, folder, lambda blobs, pack: stream(blobs, pack, software))
    return job.id


def stream(blobs, key, data):
    with ChunkWriter(blobs, key) as writer:
        writer.write(data)
    return writer.span


@pytest.mark.parametrize("are_libraries_entered", [True, False])
@pytest.mark.parametrize("state", ["unsaved", "archived", "unreadable"])
def test_a_deletion_in_a_half_copied_store_spares_an_older_jobs_environment_and_no_other(
    world, tmp_path, state, are_libraries_entered
):
    def cancel(job):
        world.commands.cancel(world.now, world.key(), job)
        return job

    def is_stored(software):
        return environments.is_stored(world.blobs, "owner", hashlib.sha256(software).hexdigest())

    world.blobs = open_blobs(directory.create(tmp_path / "store"))
    old = shipping(world, b"solver")
    if state != "unsaved":
        archive(world, cancel(old))
    late = world.blobs.keys("mapped/users/") + world.blobs.keys(f"jobs/{old}/") * (state == "unreadable")
    on_their_way = {key: bytes(world.blobs.get(key)) for key in late}
    world.blobs.delete(late)
    world.run(1)
    world.core.store_arrived(world.now)
    world.run(1)
    if are_libraries_entered:
        erase(world, cancelled_with(world, [library(tmp_path / "libc.so", b"code")])[0])
    for software in b"solver", b"other":
        erase(world, cancel(shipping(world, software)))
    assert is_stored(b"solver") and is_stored(b"other") == (state == "unreadable")
    for key, data in on_their_way.items():
        world.blobs.put(key, [data])
    erase(world, cancel(old) if state == "unsaved" else old)
    assert not world.blobs.keys("environments/")


@pytest.mark.parametrize("is_half_copied", [False, True])
def test_an_abandoned_submissions_environment_is_deleted_unless_a_job_needs_it(world, tmp_path, is_half_copied):
    world.blobs = open_blobs(directory.create(tmp_path / "store"))
    shipping(world, b"solver")
    if is_half_copied:
        world.blobs.delete(world.blobs.keys("mapped/users/"))
        world.run(1)
        world.core.store_arrived(world.now)
    for software in b"solver", b"other":
        sha256, upload = hashlib.sha256(software).hexdigest(), world.core.uploads.begin(world.now, "refused")
        job, folder = world.core.uploads.records[upload].full_id, environments._folder("owner", sha256)
        if not mapped_files.join_any(world.blobs, job, folder, checks=False):
            mapped_files.create(world.blobs, job, folder, partial(stream, data=software))
        world.core.uploads.abandon(upload)
        world.run(2)
        assert bool(world.blobs.keys(folder)) == environments.is_stored(world.blobs, "owner", sha256)
        assert bool(world.blobs.keys(folder)) == (software == b"solver") and not world.blobs.keys(f"jobs/{job}/")


def test_a_leader_reads_the_older_jobs_once_for_each_copy_of_the_store(world, tmp_path, monkeypatch):
    _, ref = cancelled_with(world, [library(tmp_path / "libmpi.so", b"code")])
    monkeypatch.setattr(mapped_files, "enter_again", lambda _, ref: read.append(ref))
    world.run(1)
    for arrived_at in 1.0, world.now, world.now + 0.5:
        read = []
        world.core.store_arrived(arrived_at)
        world.run(1)
        for _ in range(2):
            erase(world, cancelled_with(world, [library(tmp_path / "libown.so", b"own")])[0])
        assert read == [ref] * (arrived_at > 1.0)


@pytest.mark.parametrize("is_copied", [True, False])
async def test_a_job_starts_from_anothers_older_checkpoint_only_if_the_newest_cannot_be_on_its_way(
    world, is_copied, monkeypatch
):
    source = world.core.jobs[world.submit()]
    store, state = CheckpointStore(world.blobs, source.full_id), [Piece("state", 0, memoryview(b"state"))]
    source.record.checkpoints = [store.commit(Draft(at, 1, state, [], None, b"", False))[0] for at in (1, 2)]
    world.blobs.delete([key for key in world.blobs.objects if "/000000000002-" in key])
    source.record.saved_at = world.now
    world.core.store_arrived(world.now + (1 if is_copied else -1))
    monkeypatch.setattr(submission, "hold_checkpoint", mock.AsyncMock())
    call = mock.Mock(stored=mock.AsyncMock(side_effect=lambda work, *_: work()))
    call.leader.resources.blobs, asked = world.blobs, Submission(source.spec, b"", keep_iterating=True)
    with pytest.raises(ConflictError, match="may still be on its way") if is_copied else nullcontext():
        origin, damage = await submission._copy_origin(call, asked, source, "new", "1")
        assert origin.iteration == 1 and "missing" in damage


@pytest.mark.parametrize("then", ["it comes", "a takeover", "another resume", "it was no copy", "it stood still"])
@pytest.mark.parametrize("late", ["elsewhere/1/5/n", "removed/1/5/n", "removed-contents/n.0"])
def test_an_earlier_releases_job_waits_until_a_copy_has_brought_what_is_known_of_its_outside_files(world, late, then):
    world.core.store_arrived(world.now - 1)
    job = world.start()
    world.until(lambda: world.status(job).saved)
    world.coordinator(job).failed = "a bug"
    world.until(lambda: world.status(job).state == "failed")
    stopped = world.core.jobs[job]
    stopped.record.outside_objects = 1  # as that release has counted the object that is late
    stopped.record.stood_at = stopped.work.resume_point.key if then == "it stood still" else None
    stopped.save()
    archive(world, job)
    if then != "it was no copy":
        world.core.store_arrived(world.now)
    world.run(1)
    for _ in range(2):  # nobody knows yet that anything is missing
        with world.restoring(job):
            world.commands.resume(world.now, world.key(), job)
    if then == "a takeover":
        world.run(1)
        world.take_over()
        world.core.store_arrived(world.now)
    if then not in ("it was no copy", "it stood still"):
        world.run(100)
        assert not world.tasks(job) and "files outside its directory" in world.status(job).reason
        resume(world, job) if then == "another resume" else world.blobs.put(f"jobs/{job}/{late}", [b"it has come"])
    world.until(lambda: world.status(job).state == "running", 100)


def as_written_by(world, job, format):
    record = msgpack.decode(msgpack.encode(records.decode("", world.store[f"jobs/{job}"], records.JobRecord)))
    world.store[f"jobs/{job}"] = msgpack.encode(record | {"format": format})


def crashed_under(format):
    job = (world := World()).start()
    world.until(lambda: world.status(job).saved)
    world.run(20)
    for task in world.tasks(job):
        world.kill_machine(task.machine)
    as_written_by(world, job, format)
    world.take_over()
    return world, job


@pytest.mark.parametrize("format", [3, 4])
def test_an_earlier_releases_job_with_no_count_waits_in_each_copy_of_the_store_until_its_owner_resumes_it(format):
    world, job = crashed_under(format)
    for _ in range(2):  # the wait outlasts a leader
        world.core.store_arrived(arrived_at := world.now)
        world.run(200)
        assert world.status(job).term > 1 and not world.tasks(job)
        assert "files outside its directory" in world.status(job).reason and job in world.core.warning
        world.take_over()
    world.core.store_arrived(arrived_at)
    world.run(5)
    resume(world, job)
    world.until(lambda: world.tasks(job), 100)
    world.coordinator(job).failed = "under an earlier release the job has changed /data/input"
    world.until(lambda: world.status(job).state == "failed")
    world.core.store_arrived(world.now)
    resume(world, job)
    world.run(200)
    assert not world.tasks(job)
    resume(world, job)
    world.until(lambda: world.status(job).state == "running", 100)
    assert not world.core.jobs[job].record.outside_objects


@pytest.mark.parametrize(("format", "is_copied"), [(2, True), (4, False), (records.FORMAT, True)])
def test_no_job_waits_for_notes_of_outside_files_that_cannot_be_on_their_way(format, is_copied):
    world, job = crashed_under(format)
    world.core.store_arrived(math.inf)
    world.run(5)
    world.core.store_arrived(world.now if is_copied else world.core.jobs[job].submitted.submitted_at - 1)
    world.until(lambda: world.status(job).term > 1 and world.status(job).state == "running", 200)
