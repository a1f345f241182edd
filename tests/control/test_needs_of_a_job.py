"""A job waits for whatever it needs from the store, and the store keeps and counts just what its records name."""

import asyncio
import os
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
from msgspec import structs

from ebbtide.control.core.given_up import needs_of
from ebbtide.control.core.job_events import edits
from ebbtide.control.core.store_requests import FindOffer
from ebbtide.control.shell import first_files, ownership
from ebbtide.control.shell.stopped_jobs import StoppedJobs
from ebbtide.control.store_io import perform
from ebbtide.job import values
from ebbtide.protocol.control import Broken
from ebbtide.store import environments
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.chunks import put_chunked
from ebbtide.store.edits import EditedFile, store_edit
from ebbtide.store.manifest import Piece
from ebbtide.store.needs import find_lack
from ebbtide.store.trees import SHARED, Entry, SavedTree
from tests.control.test_attempts import recovered
from tests.control.test_copied_store import erase, shipping
from tests.control.world import World

STATE = [Piece("state", 0, memoryview(b"state"))]


def give_code(world, id):
    job = world.core.jobs[id]
    job.submitted = structs.replace(job.submitted, upload="a", code_checksum=values.checksum([b"code"]))
    world.blobs.put(job.code_key, [b"code"])
    return job


def tree_at(blobs, key, data=b"contents"):
    entry = Entry(b"file", 0o100644, len(data), 0, spans=[put_chunked(blobs, key, [data])])
    return SavedTree(SHARED, 1, 0, ".").with_entries([entry], blobs, f"{key}-listing")


def take_away(world, prefix):
    return {key: world.blobs.objects.pop(key) for key in world.blobs.keys(prefix)}


def report_lack(world, id):
    world.until(lambda: world.status(id).state == "running")
    world.coordinator(id).failed, world.coordinator(id).lacks_upload = "it is missing", True


def assert_waits_for(world, id, what):
    world.run(120)
    assert f"waits for {what}" in world.status(id).reason and not world.tasks(id) and world.status(id).term == 2


def test_a_job_waits_with_no_machine_for_its_environment(world):
    job = give_code(world, shipping(world, b"software"))
    away = take_away(world, "environments/")
    report_lack(world, job.id)
    assert_waits_for(world, job.id, "its environment")
    world.blobs.objects |= away
    world.until(lambda: recovered(world, job.id, 2), 120)


def test_a_job_waits_for_the_files_that_it_starts_from_and_blames_no_machine(world):
    job = give_code(world, world.start())
    job.record.first_files = tree_at(world.blobs, f"jobs/{job.full_id}/origin/files/a")
    away = take_away(world, f"jobs/{job.full_id}/origin/")
    world.coordinator(job.id).broken = Broken("it is missing", damaged=True, is_missing=True)
    assert_waits_for(world, job.id, "the files that it starts from")
    world.blobs.objects |= away
    world.until(lambda: recovered(world, job.id, 2), 120)


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_job_waits_for_an_edit_until_it_is_back_or_its_owner_gives_it_up(world, is_lost):
    job = give_code(world, world.start())
    store_edit(world.blobs, job.full_id, "name", [EditedFile("deck", b"new")])
    edits.add(job, world.now, "name", "deck")
    away = take_away(world, f"jobs/{job.full_id}/edited/")
    report_lack(world, job.id)
    assert_waits_for(world, job.id, "edit 1")
    if not is_lost:
        world.blobs.objects |= away
    world.commands.resume(world.now, world.key(), job.id)  # before the controller has looked again
    assert "goes on without edit 1" in world.status(job.id).reason
    world.until(lambda: recovered(world, job.id, 2), 120)
    assert edits.status(job, 1).state == ("dropped" if is_lost else "waiting")


def test_a_job_whose_environment_was_lost_inherits_the_upload_that_it_goes_on_from(world):
    job = give_code(world, shipping(world, b"software"))
    take_away(world, "environments/")
    other = shipping(world, b"software")
    world.commands.cancel(world.now, world.key(), other)
    erase(world, other)
    assert find_lack(world.blobs, needs_of(job, with_checkpoint=False)) is None


def test_an_environment_outlasts_the_loss_of_any_one_object(world):
    job = give_code(world, shipping(world, b"software"))
    for key in world.blobs.keys("environments/"):
        data = world.blobs.objects.pop(key)
        assert environments.packs_of(world.blobs, job.spec.environment.sha256), key
        assert find_lack(world.blobs, needs_of(job, with_checkpoint=True)) is None
        world.blobs.objects[key] = data


@pytest.mark.parametrize(("stream", "is_recorded"), [("origin/files/a", True), ("written/000000000005-1-a", False)])
def test_a_checkpoint_may_need_parity_for_what_it_inherits_but_not_for_what_it_wrote(world, stream, is_recorded):
    tree = tree_at(world.blobs, f"jobs/j/{stream}")
    ref, _ = CheckpointStore(world.blobs, "j").commit(Draft(5, 1, STATE, [], None, b"", False, trees=[tree]))
    world.blobs.delete([f"jobs/j/{stream}.0"])
    assert perform(world.blobs, FindOffer("j", ref, None)) == (ref if is_recorded else None)


@pytest.mark.parametrize("stop", ["suspend", "cancel"])
def test_a_stopped_job_keeps_only_what_its_two_checkpoints_list_whichever_attempts_made_them(world, stop):
    job = world.core.jobs[world.submit()]
    store, refs = CheckpointStore(world.blobs, job.full_id), []
    for attempt in range(1, 6):
        tree = tree_at(world.blobs, store.new_files_key(10 * attempt, attempt))
        refs.append(store.commit(Draft(10 * attempt, attempt, STATE, [], None, b"", False, trees=[tree]))[0])
    job.record.checkpoints, job.record.term = refs[-2:], 6
    getattr(world.commands, stop)(world.now, world.key(), job.id)
    world.run(60)
    streams = {key.rpartition(".")[0] for key in world.blobs.keys(f"jobs/{job.full_id}/written/")}
    assert streams == store.manifest(refs[-2]).streams | store.manifest(refs[-1]).streams


def test_an_environment_counts_once_and_is_named_under_its_jobs_until_they_are_deleted(world):
    software = os.urandom(1 << 20)
    jobs = sorted(shipping(world, software) for _ in range(2))
    world.run(15)
    (shown,) = world.core.storage.shared.use.environments
    assert shown.jobs == jobs and 2 << 20 <= shown.size_bytes <= world.core.stored_bytes() < 3 << 20
    for job in jobs:
        world.commands.cancel(world.now, world.key(), job)
        world.run(20)
        erase(world, job)
    world.run(10)
    assert world.core.stored_bytes() == 0


async def test_a_copy_of_another_jobs_files_waits_until_it_leaves_running_jobs_their_room(monkeypatch):
    world = World(store_capacity_gib=10 / 1024)
    tree = tree_at(world.blobs, "jobs/j/written/000000000005-1-a", bytes(3 << 20))
    final, _ = CheckpointStore(world.blobs, "j").commit(Draft(5, 1, [], [], None, b"", True, trees=[tree]))
    monkeypatch.setattr(world.blobs, "space", lambda: None, raising=False)
    jobs = [world.core.jobs[world.submit()] for _ in range(3)]
    for job in jobs:
        job.submitted = structs.replace(job.submitted, files_from="j")
        world.core.dependencies.add(job)

    async def apply(change):
        change(world.now)

    async def source(_):
        return SimpleNamespace(final=final, provenance=jobs[0].provenance)

    with ThreadPoolExecutor() as threads:
        copier = first_files.FirstFiles(world.core, world.blobs, apply, threads)
        monkeypatch.setattr(copier, "_source", source)
        await asyncio.gather(*map(copier._copy, jobs))
        waiting = [job for job in jobs if not job.record.first_files]
        await copier._copy(waiting[0])
    assert [job for job in jobs if not job.record.first_files] == waiting and len(waiting) == 2
    assert "needs 6.0 MiB of the checkpoint store" in world.status(waiting[0].id).reason


async def test_an_edit_counts_as_a_change_of_a_suspended_job(world):
    id, stored = world.submit(), []
    world.commands.suspend(world.now, world.key(), id)
    world.run(1)
    stopped = StoppedJobs(world.core, SimpleNamespace(store_stopped=stored.append), lambda: world.now)
    await stopped.store(with_ended=False)
    before = ownership._progress(world.core)
    world.run(30)
    await stopped.store(with_ended=False)
    assert len(stored) == 1 and ownership._progress(world.core) == before
    world.commands.put(world.now, world.key(), id, "name", "deck", world.core.jobs[id].full_id)
    world.run(1)
    await stopped.store(with_ended=False)
    assert len(stored) == 2 and ownership._progress(world.core) != before
