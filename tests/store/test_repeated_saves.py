"""A worker's part of a checkpoint is tried again after an error. No try repeats what an earlier one has done."""

import os
from contextlib import suppress
from unittest import mock

import pytest

from ebbtide.launcher.interface import RankCopy
from ebbtide.protocol import peer
from ebbtide.protocol.control import TaskOrder
from ebbtide.runtime.actions import StorePart
from ebbtide.runtime.worker import checkpoints
from ebbtide.store import directory
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import BlobsError, StoreFullError
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.chunks import with_parity
from ebbtide.store.manifest import Piece
from ebbtide.store.mapped_files import store_for_all_jobs
from tests.store.test_images import Saves, library, noise, rank_of
from tests.store.whole import is_all_there

LIBRARY_BYTES, SMALL_BYTES = 1 << 20, 10_000


def first_save(folder, failing=None, after_a_fast_copy=False):
    """Another job has stored the library. Returns the bytes that this job has stored, and has read."""
    blobs, read, failures = open_blobs(directory.create(folder)), [], iter(range(3))
    store_for_all_jobs(blobs, "other", files := [library(folder.with_suffix(".so"), os.urandom(LIBRARY_BYTES))])

    def fail_at(step, error):
        if failing and failing in step and next(failures, None) is not None:
            raise error

    store = mock.Mock(wraps=blobs)
    store.get = lambda *where: read.append(len(data := blobs.get(*where))) or data
    store.put = lambda key, parts: fail_at(key, StoreFullError("no room")) or blobs.put(key, parts)
    boundary = mock.Mock(store=lambda _: fail_at("the files", BlobsError("the disk is full")) or [])
    writer, job = checkpoints.PartWriter(TaskOrder("a", 1, 2, "worker"), None), CheckpointStore(store, "a")
    copies, order = [RankCopy(0, rank_of(noise(1, 100), files, [b"state"]))], peer.SaveOrder(0, [])
    if after_a_fast_copy:
        with mock.patch.object(checkpoints, "give_to_keepers"):
            assert writer.store(job, StorePart(1, order, copies=copies, keep=mock.Mock(with_mapped=True))).mapped
        assert sum(read) < SMALL_BYTES, "a fast copy has no turn at the store"
    part, stored = StorePart(2, order, [Piece("constant", 0, memoryview(bytes(100_000)))], copies, [boundary]), None
    while stored is None:
        with suppress(BlobsError):
            stored = writer.store(job, part)
    assert failing is None or next(failures, None) is None
    sizes = sum(blobs.sizes("jobs/a/").values()), sum(read)
    assert is_all_there(blobs, job.commit(Draft(2, 1, [], stored.extents, None, b"", False))[0])
    return sizes


@pytest.mark.parametrize("failing", ["/written/", "-base", "/constant/", "the files"])
def test_failed_tries_leave_nothing_more_in_the_store(failing, tmp_path):
    assert first_save(tmp_path / "failing", failing)[0] < first_save(tmp_path / "sound")[0] + SMALL_BYTES


@pytest.mark.parametrize("how", [{}, {"failing": "/written/"}, {"after_a_fast_copy": True}], ids=str)
def test_a_job_reads_the_stored_libraries_only_once(how, tmp_path):
    assert first_save(tmp_path / "store", **how)[1] < with_parity(LIBRARY_BYTES) + SMALL_BYTES


def test_a_first_save_checks_the_libraries_that_a_fast_copy_has_joined(tmp_path):
    assert first_save(tmp_path / "store", after_a_fast_copy=True)[1] >= with_parity(LIBRARY_BYTES)


def test_a_later_save_that_builds_on_none_checks_the_libraries_again(tmp_path):
    saves, ranks = Saves(tmp_path), {0: rank_of(noise(1, 2), [library(tmp_path / "libmpi.so", b"code")])}
    saves.save(ranks)
    saves.blobs.delete(saves.blobs.keys("mapped/"))
    saves.kept.clear()
    saves.save(ranks)
    assert is_all_there(saves.blobs, saves.ref)
