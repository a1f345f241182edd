"""A scrub writes again, bit for bit, any one object of a job that is lost or damaged."""

import random
import zlib

import pytest
from msgspec import msgpack

from ebbtide.job.spec import CheckpointRef
from ebbtide.job.values import checksum
from ebbtide.store.blobs import Space, StoreFullError
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.checkpoint_reader import READ_BYTES
from ebbtide.store.chunks import CHUNK_BYTES
from ebbtide.store.manifest import Extent, Manifest, Piece
from ebbtide.store.scrub import Scrub
from tests.sim.tasks import MemoryBlobs

SPOILERS = {"lost": None, "cut short": lambda data: data[:-1], "flipped": lambda data: bytes([data[0] ^ 1]) + data[1:]}


@pytest.fixture
def saved():
    store = CheckpointStore(MemoryBlobs(), "j")
    state = Piece("state", 0, memoryview(random.Random(0).randbytes(CHUNK_BYTES + 1000)))
    ref, _ = store.commit(Draft(1, 1, [state, Piece("constant", 0, memoryview(b"constant"))], [], None, b"", False))
    return store.blobs, ref


def scrubbed(blobs, ref):
    blobs.put = lambda key, parts: blobs.objects.update({key: b"".join(parts)})
    (scrub := Scrub(blobs)).checkpoint(ref)
    scrub.finish()
    return scrub


@pytest.mark.parametrize("how", SPOILERS)
def test_any_one_object_is_mended_and_nothing_else_is_written(saved, how):
    blobs, whole = saved[0], dict(saved[0].objects)
    assert len(whole) == 7
    for key, data in whole.items():
        del blobs.objects[key]
        if spoil := SPOILERS[how]:
            blobs.objects[key] = spoil(data)
        scrub = scrubbed(*saved)
        assert (scrub.mended, scrub.losses) == ([key], []) and blobs.objects == whole


@pytest.mark.parametrize("other", [".1", ".p0"])
def test_what_cannot_be_mended_is_named_and_left_as_it_is(saved, other):
    objects = saved[0].objects
    (lost,) = [key for key in objects if key.endswith(".0")]
    del objects[lost]
    objects[lost[:-2] + other] = SPOILERS["flipped"](objects[lost[:-2] + other])
    scrub = scrubbed(*saved)
    assert not scrub.mended and lost in scrub.losses[0]


def stored_by_0_4_0(state):
    """Two blocks' states lie in one object, of which there is no copy."""
    blobs, key = MemoryBlobs(), "jobs/j/state/1-1-states"
    extents = [Extent("state", block, key, block * len(state), len(state), checksum([state])) for block in range(2)]
    manifest = zlib.compress(msgpack.encode(Manifest(3, 1, 1, extents, None, b"")))
    ref = CheckpointRef(1, 1, "jobs/j/state/1-1-manifest", checksum([manifest]))
    blobs.objects |= {key: 2 * state, ref.key: manifest, f"{ref.key}.copy": manifest}
    blobs.space = lambda: None
    return blobs, ref, extents


@pytest.mark.parametrize("size", [1000, READ_BYTES // 2 + 1])
@pytest.mark.parametrize("how", SPOILERS)
def test_a_state_that_was_stored_once_outlasts_damage_after_a_scrub(size, how):
    blobs, ref, extents = stored_by_0_4_0(state := random.Random(0).randbytes(size))
    key = extents[0].key
    assert scrubbed(blobs, ref).mended == [f"{key}.copy"]
    del blobs.objects[key]
    if spoil := SPOILERS[how]:
        blobs.objects[key] = spoil(2 * state)
    (store := CheckpointStore(blobs, "j")).copy_state(extents[0], (copied := bytearray()).extend)
    assert [copied, *(piece.data for piece in store.read(extents))] == [state] * 3
    assert scrubbed(blobs, ref).mended == [key] and blobs.objects[key] == 2 * state


def test_such_copies_do_not_take_the_last_of_the_stores_room():
    blobs, ref, _ = stored_by_0_4_0(bytes(1000))
    blobs.space = lambda: Space(free_bytes=2500, total_bytes=10_000)
    with pytest.raises(StoreFullError, match="second copy"):
        scrubbed(blobs, ref)
    assert len(blobs.objects) == 3
