"""Any one object of a checkpoint may be lost, damaged or unreadable, and foreign files may lie among them."""

import os

import pytest

from ebbtide.runtime import store_io
from ebbtide.store import directory, markers
from ebbtide.store.blobs import BlobsError
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.chunks import CHUNK_BYTES, PAGE_BYTES, put_chunked
from ebbtide.store.directory import DirectoryBlobs
from ebbtide.store.manifest import Piece
from ebbtide.store.tree import Root, Tree
from ebbtide.transport.network import Network

SMALL = [1000, 0, 3]
LARGE = [PAGE_BYTES, 0, 7, CHUNK_BYTES + 5, 3 * PAGE_BYTES - 12, 0, 100]


class Disk(DirectoryBlobs):
    """The object `bad` has the `fault`."""

    bad = fault = None

    def get(self, key, offset=0, length=None):
        if key == self.bad and self.fault == "unreadable":
            raise BlobsError("Input/output error")
        data = super().get("no/such" if key == self.bad and self.fault == "missing" else key, offset, length)
        return bytes(len(data)) if key == self.bad else data


@pytest.fixture
def checkpoints(tmp_path):
    return CheckpointStore(Disk(directory.create(tmp_path)), "j")


def save(checkpoints, sizes, iteration=5):
    pieces = [Piece("state", block, memoryview(os.urandom(size))) for block, size in enumerate(sizes)]
    pieces += [Piece("variables", block, memoryview(b"alike")) for block in range(len(sizes))]
    ref, _ = checkpoints.commit(Draft(iteration, 1, pieces, [], None, b"", False))
    return ref, {(piece.kind, piece.block): bytes(piece.data) for piece in pieces}


@pytest.mark.parametrize("fault", ["missing", "damaged", "unreadable"])
@pytest.mark.parametrize("sizes", [SMALL, LARGE], ids=["small", "large"])
def test_every_state_is_read_whichever_one_object_is_bad(sizes, fault, checkpoints):
    blobs = checkpoints.blobs
    ref, expected = save(checkpoints, sizes)
    stored = blobs.sizes("jobs/j/")
    assert max(stored.values()) <= CHUNK_BYTES, "a larger one is uploaded in parts, which a crash leaves behind"
    assert ref.size_bytes == pytest.approx(sum(stored.values()), abs=1000)
    for blobs.bad in stored:
        blobs.fault, reader = fault, CheckpointStore(blobs, "j")
        extents = reader.manifest(ref).extents
        assert {(piece.kind, piece.block): bytes(piece.data) for piece in reader.read(extents)} == expected
        assert {(extent.kind, extent.block): bytes(reader.piece(extent)) for extent in extents} == expected
    checkpoints.sweep(6, 1)
    assert not blobs.keys("jobs/j/")


def test_an_unreadable_object_whose_copy_is_lost_is_waited_for(checkpoints):
    ref, _ = save(checkpoints, SMALL)
    checkpoints.blobs.bad, checkpoints.blobs.fault = ref.key, "unreadable"
    checkpoints.blobs.delete([ref.key + ".copy"])
    with pytest.raises(BlobsError):
        checkpoints.manifest(ref)


def test_a_task_that_waits_out_outages_reads_past_an_unreadable_chunk(checkpoints, monkeypatch):
    blobs, data = checkpoints.blobs, os.urandom(9 * CHUNK_BYTES + 5)
    span = put_chunked(blobs, "jobs/j/input", [data[:77], data[77:]])
    monkeypatch.setattr(store_io, "open_store", lambda spec: blobs)
    blobs.fault = "unreadable"
    for blobs.bad in "jobs/j/input.3", "jobs/j/input.9":
        assert store_io.RetryingStore(None, Network(), pytest.fail).chunk_reader().read(span) == data


def test_foreign_files_are_passed_over(checkpoints, tmp_path):
    blobs, tree = checkpoints.blobs, Tree(checkpoints.blobs)
    root = tree.update(Root("archive/a"), {"key": b"value"})
    save(checkpoints, SMALL, 4)
    ref, _ = save(checkpoints, SMALL)
    markers.announce(blobs, "j", ref, None)
    for folder in "jobs/j/state", "jobs/j/output", "jobs/j/written", "jobs/j/offers/1", "archive/a":
        (tmp_path / folder).mkdir(exist_ok=True)
        for name in ".nfs0000000004a1", "Thumbs.db", "x-y-z":
            (tmp_path / folder / name).touch()
    checkpoints.sweep(5, 1)
    checkpoints.sweep_files(checkpoints.manifest(ref))
    checkpoints.discard_rolled_back(2, ref)
    tree.collect(root)
    assert markers.adopt(blobs, "j", 1, None) == ref
    checkpoints.erase()
    assert not blobs.keys("jobs/j/")
