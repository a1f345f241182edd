"""The copy of another job's states is whole, takes bounded memory, survives damage, and leaves nothing if it fails."""

import stat

import numpy as np
import pytest
from msgspec import structs

from ebbtide.store.blobs import StoreFullError
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.checkpoint_reader import CheckpointReader
from ebbtide.store.chunks import CHUNK_BYTES, put_chunked
from ebbtide.store.manifest import Piece
from ebbtide.store.origin import OlderJobError, copy_states, size_of_copy
from ebbtide.store.redundancy import DamagedError
from ebbtide.store.trees import Entry, SavedTree, spans_of
from tests.sim.tasks import MemoryBlobs

SIZES = [5, 2 * CHUNK_BYTES + 3, 300_000, 1]
STATES = {block: np.random.default_rng(block).bytes(size) for block, size in enumerate(SIZES)}


@pytest.fixture
def blobs():
    return MemoryBlobs()


@pytest.fixture
def source(blobs):
    pieces = [Piece("state", block, memoryview(data)) for block, data in STATES.items()]
    return CheckpointStore(blobs, "old").commit(Draft(7, 1, pieces, [], None, b"", False))[0]


def states(blobs, ref):
    checkpoints = CheckpointStore(blobs, "new")
    return {piece.block: bytes(piece.data) for piece in checkpoints.read(checkpoints.manifest(ref).extents)}


def test_any_one_object_of_a_copy_can_be_lost(blobs, source):
    ref = copy_states(blobs, source, "new", "1", False)
    keys = blobs.keys("jobs/new/")
    assert sum(len(blobs.objects[key]) for key in keys) == pytest.approx(size_of_copy(blobs, source), rel=0.001)
    for key in keys:
        lost = blobs.objects.pop(key)
        assert states(blobs, ref) == STATES
        assert states(blobs, copy_states(blobs, ref, "newer", "1", False)) == STATES
        CheckpointStore(blobs, "newer").erase()
        blobs.objects[key] = lost


def test_a_large_state_is_never_read_whole(blobs, source, monkeypatch):
    lengths, get = [], blobs.get
    monkeypatch.setattr(blobs, "get", lambda *where: lengths.append(len(data := get(*where))) or data)
    copy_states(blobs, source, "new", "1", False)
    assert max(lengths) == CHUNK_BYTES


@pytest.mark.parametrize("block", [1, 2])
def test_a_damaged_state_is_not_copied(blobs, source, block):
    extent = CheckpointStore(blobs, "old").manifest(source).find("state", block)
    chunk, offset = divmod(extent.offset + extent.length - 1, CHUNK_BYTES)
    damaged = bytearray(blobs.objects[f"{extent.key}.{chunk}"])
    damaged[offset] ^= 1
    blobs.objects[f"{extent.key}.{chunk}"] = bytes(damaged)
    del blobs.objects[f"{extent.key}.p0"]
    with pytest.raises(DamagedError):
        copy_states(blobs, source, "new", "1", False)
    assert blobs.keys("jobs/new/") == []


def test_a_copy_that_fills_the_store_takes_back_what_it_wrote(blobs, source, monkeypatch):
    def put_all_but_parity(key, parts, put=blobs.put):
        if key.endswith(".p0"):
            raise StoreFullError("no room")
        put(key, parts)

    monkeypatch.setattr(blobs, "put", put_all_but_parity)
    with pytest.raises(StoreFullError):
        copy_states(blobs, source, "new", "1", False)
    assert blobs.keys("jobs/new/") == []


def stored_file(blobs, iteration):
    key = CheckpointStore(blobs, "old").new_files_key(iteration, 1)
    entry = Entry(b"tally", stat.S_IFREG, 1, spans=[put_chunked(blobs, key, [b"%d" % iteration])])
    return SavedTree(0, 1, iteration, ".").with_entries([entry], blobs, f"{key}-listing")


def test_a_damaged_file_that_a_block_would_get_back_is_not_left_out(blobs):
    ref, _ = CheckpointStore(blobs, "old").commit(Draft(7, 1, [], [], None, b"", False, trees=[stored_file(blobs, 7)]))
    blobs.delete(blobs.keys("jobs/old/written/"))
    with pytest.raises(DamagedError):
        copy_states(blobs, ref, "new", "1", False)


def test_the_files_from_before_the_result_outlast_a_sweep(blobs):
    store = CheckpointStore(blobs, "old")
    _, stopped = store.commit(
        Draft(7, 1, [Piece("state", 0, memoryview(b"x"))], [], None, b"", False, True, trees=[stored_file(blobs, 5)])
    )
    ref, final = store.commit(Draft(7, 2, [], [], stopped, b"", True, trees=[stored_file(blobs, 7)]))
    store.sweep_files(final)
    trees = store.manifest(copy_states(blobs, ref, "new", "1", False)).trees
    assert store.chunks.read(*spans_of(store.chunks, trees)) == b"5"


@pytest.mark.parametrize("version", [2, 3, 4])
def test_a_job_of_an_earlier_release_needs_new_variables(blobs, source, monkeypatch, version):
    older = structs.replace(CheckpointReader(blobs).manifest(source), format=version)
    monkeypatch.setattr(CheckpointReader, "manifest", lambda *_: older)
    with pytest.raises(OlderJobError, match=r"^an earlier release saved the job.*Any files.*variables new"):
        copy_states(blobs, source, "new", "1", False)
    assert copy_states(blobs, source, "new", "1", False, "new").iteration == 7
