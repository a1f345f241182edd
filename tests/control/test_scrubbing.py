"""The leader's scrub covers the catalogue of ended jobs, as well as their own data."""

import asyncio
import contextlib
import sqlite3
import tarfile
from unittest import mock

import pytest

from ebbtide.control.shell import scrubber
from ebbtide.store import mapped_files
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import BlobsError, DirectorySpec
from ebbtide.store.checkpoint import CheckpointStore
from ebbtide.store.redundancy import COPY_SUFFIX, write_document
from ebbtide.store.scrub import Scrub
from ebbtide.store.trees import Entry
from tests.control.test_archive import archive, ended
from tests.control.world import World
from tests.directory.older import give_notice, keep_removed
from tests.upgrade.test_stored_cluster import Stored


class IgnoredHealth:
    def warn(self, topic, warning):
        pass


async def scrub_one_round(world, health=None):
    async def sleep(seconds):
        if seconds == scrubber.RETRY_S:
            raise asyncio.CancelledError

    with mock.patch.object(asyncio, "sleep", sleep), pytest.raises(asyncio.CancelledError):
        await scrubber.Scrubber(world.core, world.blobs, health or IgnoredHealth()).run()


def test_a_scrub_restores_a_lost_copy_of_a_catalogue_page(monkeypatch):
    monkeypatch.setattr(scrubber, "REST", 0)
    archive(world := World(), job := ended(world))
    copies = [key for key in world.blobs.objects if key.endswith(COPY_SUFFIX)]
    pages, records = ({key for key in copies if key.startswith(start)} for start in ("archive/", f"jobs/{job}"))
    world.blobs.delete([*pages, *records])
    asyncio.run(scrub_one_round(world))
    if not pages or records.isdisjoint(world.blobs.objects):
        pytest.fail("no page was lost, or the round did not mend the job's own data")
    assert pages <= world.blobs.objects.keys()


def test_a_scrub_mends_a_running_jobs_piped_input_though_one_copy_cannot_be_read(monkeypatch):
    monkeypatch.setattr(scrubber, "REST", 0)
    job = (world := World()).core.jobs[world.start()]
    first, second = (f"jobs/{job.full_id}/stdin/{offset}" for offset in (0, 5))
    for key in first, second:
        write_document(world.blobs, key, b"input")
    world.blobs.delete([first, second + COPY_SUFFIX])

    def get(key, *where, get=world.blobs.get):
        if key == first:
            raise BlobsError("Input/output error")
        return get(key, *where)

    monkeypatch.setattr(world.blobs, "get", get)
    asyncio.run(scrub_one_round(world))
    assert second + COPY_SUFFIX in world.blobs.objects


def test_a_scrub_mends_what_a_job_keeps_beside_its_checkpoints(monkeypatch):
    monkeypatch.setattr(scrubber, "REST", 0)
    job = (world := World()).core.jobs[world.start()].full_id
    before, entry = set(world.blobs.objects), Entry(b"/only-copy", 0o100600)
    keep_removed(world.blobs, job, (1, 0), entry, b"data" * 1000)
    give_notice(world.blobs, job, (1, 0), entry)
    mapped_files._enter(world.blobs, job, "mapped/set/pack")
    for key in f"jobs/{job}/stopped-1-1-1", f"jobs/{job}/unsaved/1-1", "mapped/set/pack.index":
        write_document(world.blobs, key, b"document")
    lost = {key for key in world.blobs.objects.keys() - before if key.endswith((COPY_SUFFIX, ".p0"))}
    world.blobs.delete(lost)
    world.blobs.put(f"jobs/{job}/removed/1/0/0", [b"beyond repair, which must not end the scrub"])
    asyncio.run(scrub_one_round(world))
    assert len(lost) == 7 and lost - world.blobs.objects.keys() == set()


def test_a_scrub_does_not_bring_back_a_document_that_is_deleted_between_its_two_reads():
    write_document((blobs := World().blobs), "document", b"")
    deletions = iter([[], ["document", "document" + COPY_SUFFIX]])
    Scrub(blobs, lambda: blobs.delete(next(deletions, []))).document("document")
    assert blobs.keys("document") == []


@pytest.mark.parametrize("state", ["suspended", "cancelled"])
@pytest.mark.parametrize("release", ["0.2.0", "0.3.0"])
def test_the_scrub_misses_a_jobs_older_checkpoint_unless_0_2_0_has_deleted_it(release, state, tmp_path, monkeypatch):
    """It did so when the job ended, and left the checkpoint in the record."""
    monkeypatch.setattr(scrubber, "REST", 0)
    with tarfile.open((stored := Stored(release)).path) as packed:
        packed.extractall(tmp_path, filter="data")
    world, health = World(), mock.Mock()
    with contextlib.closing(sqlite3.connect(max(tmp_path.glob("cluster/records/*.sqlite")))) as database:
        rows = database.execute("SELECT CAST(key AS TEXT), value FROM records").fetchall()
    world.store = {key: value for key, value in rows if key.startswith(("specs/", "jobs/", "seats/"))}
    world.blobs = open_blobs(DirectorySpec(str(tmp_path / "cluster/checkpoints")))
    world.take_over()
    job = world.core.jobs[stored.jobs["suspended"]["status"]["id"]]
    _, newest = job.record.checkpoints
    world.blobs.delete(CheckpointStore(world.blobs, job.full_id).obsolete(newest.iteration))
    job.record.state = state
    asyncio.run(scrub_one_round(world, health))
    warning = health.warn.call_args_list[-2].args[1] or ""
    assert warning.count("has lost") == warning.count(f"job {job.id}") == ((release, state) != ("0.2.0", "cancelled"))
