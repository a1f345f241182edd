"""A scrub writes again, bit for bit, any one object of a job that is lost or damaged."""

import random

import pytest

from ebbtide.store.checkpoint import CheckpointStore, Draft, Piece
from ebbtide.store.chunks import CHUNK_BYTES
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
