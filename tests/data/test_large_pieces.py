"""A piece of a checkpoint that is too large to read at once is still checked before any of it is used."""

import pytest

from ebbtide.store import checkpoint, checkpoint_reader
from ebbtide.store.redundancy import COPY_SUFFIX, DamagedError
from tests.sim.tasks import MemoryBlobs

DATA = bytes(range(256)) * 4


def test_a_large_piece_is_checked_before_a_range_of_it_is_read(monkeypatch):
    monkeypatch.setattr(checkpoint_reader, "READ_BYTES", 100)
    blobs = MemoryBlobs()
    checkpoints, piece = checkpoint.CheckpointStore(blobs, "j"), checkpoint.Piece("constant", 0, memoryview(DATA))
    _, manifest = checkpoints.commit(checkpoint.Draft(1, 1, [piece], [], None, b"", False))
    (extent,) = manifest.extents
    monkeypatch.setattr(
        checkpoint_reader, "CHUNK_BYTES", 100
    )  # earlier releases stored so large a piece whole, and twice

    blobs.objects[extent.key] = DATA[:-1] + b"x"
    assert checkpoints.ranges_of(extent)(1000, 24) == DATA[1000:]
    blobs.objects[extent.key + COPY_SUFFIX] = b"x" + DATA[1:]
    with pytest.raises(DamagedError, match="no intact copy"):
        checkpoints.ranges_of(extent)
