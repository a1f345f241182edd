"""A worker that inherits an upload stores only what the first had not, and the checkpoint is whole."""

import msgspec
import pytest

from ebbtide.launcher.interface import RankCopy
from ebbtide.protocol import peer
from ebbtide.protocol.control import TaskOrder
from ebbtide.runtime.actions import SendPayload, StorePart
from ebbtide.runtime.store_settings import open_store
from ebbtide.runtime.worker.checkpoints import PartWriter
from ebbtide.runtime.worker.uploads import Uploads
from ebbtide.snapshot.image import PAGE_BYTES
from ebbtide.store import directory
from ebbtide.store.blobs import StoreFullError
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.chunks import CHUNK_BYTES, ChunkReader, put_if_room
from ebbtide.store.images import StoredImage
from tests.sim.tasks import MemoryBlobs
from tests.store.test_images import noise, rank_of

CHUNKS = 6


class Preempted(Exception):
    pass


@pytest.mark.parametrize("is_state", [False, True])
@pytest.mark.parametrize("then", [Preempted(), StoreFullError("it is")], ids=["it ends", "the store is full"])
@pytest.mark.parametrize("fails_first", [False, True], ids=["after it is passed on", "before"])
def test_an_heir_goes_on_where_the_upload_stopped(is_state, then, fails_first):
    rank = rank_of(
        noise(0, CHUNKS * CHUNK_BYTES // PAGE_BYTES), state=[(0, CHUNKS * CHUNK_BYTES)] if is_state else None
    )
    leaver, heir = Uploads(1, sent := []), Uploads(2, inherited := [])
    leaver.captured = StorePart(5, order := peer.SaveOrder(0), copies=[RankCopy(0, rank)])
    leaver.begin(peer.SaveRanks(5, order))
    checkpoints, written = CheckpointStore(blobs := MemoryBlobs(), "j"), []

    def pass_on():
        leaver.pass_on(peer.PassOnRanks(5, 1, 2, peer.Place("", "")))

    def put_four_chunks(key, parts):
        if key.endswith((".4", ".5", ".p0")):
            fails_first or pass_on()
            raise then
        MemoryBlobs.put(blobs, key, parts)

    blobs.put, blobs.space = put_four_chunks, lambda: None
    with pytest.raises(type(then)):
        PartWriter(TaskOrder("j", 1, 1, "worker"), None).store(checkpoints, sent[-1])
    pass_on()
    (payload,) = (action for action in sent if isinstance(action, SendPayload))
    head = msgspec.msgpack.decode(msgspec.msgpack.encode(payload.head), type=peer.PayloadHead)
    heir.inherit(head, memoryview(b"".join(payload.parts)))
    blobs.put = lambda key, parts: (written.append(key), blobs.objects.update({key: b"".join(parts)}))
    part = PartWriter(TaskOrder("j", 1, 2, "worker"), None).store(checkpoints, inherited[-1])

    _, manifest = checkpoints.commit(Draft(5, 1, part.pieces, part.extents, None, b"", False))
    assert StoredImage(checkpoints, manifest.extents, 0).read().pages == rank.image.pages
    chunks = [key for key in written if key.rpartition(".")[2].isdecimal()]
    # The fourth chunk may still have been on its way.
    whole = CHUNKS + (not is_state)  # a stream of pages ends with their hashes
    assert len(chunks) in ([whole] if fails_first else [whole - 4, whole - 3])
    assert all(key in blobs.objects for key in head.written.chunks)


def test_an_upload_with_no_progress_goes_through_the_store_as_a_task_opens_it(tmp_path):
    blobs, data = open_store(directory.create(tmp_path)), bytes(3 * CHUNK_BYTES)
    assert ChunkReader(blobs).read(put_if_room(blobs, "stream", [data])) == data
