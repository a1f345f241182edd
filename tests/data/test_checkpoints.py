"""What a checkpoint store does about damage and lack of room, without a cluster."""

import msgspec
import pytest

from ebbtide.job import values
from ebbtide.job.output import Emitted
from ebbtide.store import directory
from ebbtide.store.blobs import StoreFullError
from ebbtide.store.checkpoint import SPARE_LINKS, CheckpointStore, Draft, output_key
from ebbtide.store.directory import DirectoryBlobs
from ebbtide.store.manifest import Piece
from ebbtide.store.published import Published


@pytest.fixture
def checkpoints(tmp_path):
    return CheckpointStore(DirectoryBlobs(directory.create(tmp_path)), "j")


def save(checkpoints, iteration, base, term=1, final=False):
    """A checkpoint that publishes the number of the iteration before it."""
    emitted = [Emitted(iteration - 1, 0, values.dumps(iteration - 1))]
    pieces = [Piece("state", 0, memoryview(b"state")), Piece("output", 0, memoryview(msgspec.msgpack.encode(emitted)))]
    pieces += [] if base else [Piece("constant", 0, memoryview(b"constant"))]
    return checkpoints.commit(Draft(iteration, term, pieces, [], base, b"", final))


def chain(checkpoints, length):
    saves = [save(checkpoints, 1, None)]
    while len(saves) < length:
        saves.append(save(checkpoints, len(saves) + 1, saves[-1][1]))
    return saves


@pytest.mark.parametrize("first", range(10 - SPARE_LINKS + 1))
def test_lost_indexes_cost_only_their_own_output(checkpoints, first):
    saves, lost = chain(checkpoints, 10), range(first, first + SPARE_LINKS)
    checkpoints.blobs.delete([saves[at][1].output.key + suffix for at in lost for suffix in ("", ".copy")])
    published = Published(checkpoints, saves[-1][1])
    assert [record.value.load() for record in published.emitted()] == [at for at in range(10) if at not in lost]
    assert len(published.losses) == SPARE_LINKS


@pytest.mark.parametrize(("recomputed", "ends"), [(0, False), (2, False), (5, False), (9, False), (5, True)])
def test_output_that_a_damaged_checkpoint_published_stands_whatever_is_recomputed(checkpoints, recomputed, ends):
    """The job gave up iteration 7 and went back to its setup. It then saved once, with other output."""
    kept, manifest = {7: chain(checkpoints, 7)[-1][1].output_links}, None
    if recomputed:
        emitted = [Emitted(at, 0, values.dumps("again")) for at in range(recomputed + ends)]
        pieces = [Piece("output", 0, memoryview(msgspec.msgpack.encode(emitted)))]
        pieces += [Piece("result", 0, memoryview(b"result"))] if ends else []
        manifest = checkpoints.commit(Draft(recomputed, 2, pieces, [], None, b"", ends))[1]
    expected = [*range(5), "again"] if ends else [*range(7), *["again"] * (recomputed - 7)]
    assert [record.value.load() for record in Published(checkpoints, manifest, kept).emitted()] == expected


def test_tiny_values_are_fetched_once_in_whatever_order_they_are_then_read(checkpoints, monkeypatch):
    groups = list(Published(checkpoints, chain(checkpoints, 10)[-1][1]).emitted_in_groups(range(10)))
    monkeypatch.setattr(checkpoints.blobs, "get", lambda *_: pytest.fail("a batch was fetched again"))
    assert [record.value.load() for group in groups for record in group] == list(range(10))


def test_equal_variables_are_stored_once_and_read_in_one_request(checkpoints, monkeypatch):
    variables = [b"usual" * 200, b"rare" * 200, b"usual" * 200, b"usual" * 200]
    pieces = [Piece("variables", block, memoryview(data)) for block, data in enumerate(variables)]
    pieces += [Piece("state", block, memoryview(b"state")) for block in range(4)]
    _, manifest = checkpoints.commit(Draft(1, 1, pieces, [], None, b"", False))
    assert len(checkpoints.blobs.get(manifest.find("state").key)) == 1000 + 800 + 4 * 5 < manifest.size_bytes / 2 < 2500
    requests, get = [], checkpoints.blobs.get
    monkeypatch.setattr(checkpoints.blobs, "get", lambda *where: requests.append(where) or get(*where))
    read = {(piece.kind, piece.block): piece.data for piece in checkpoints.read(manifest.extents)}
    assert read == {(piece.kind, piece.block): piece.data for piece in pieces} and len(requests) == 1


def test_every_object_but_the_states_can_be_lost(checkpoints):
    ref, manifest = chain(checkpoints, 3)[-1]
    spared = manifest.find("state").key, ".copy"
    checkpoints.blobs.delete([key for key in checkpoints.blobs.keys("jobs/j/") if not key.endswith(spared)])
    assert checkpoints.manifest(ref) == manifest and len(list(Published(checkpoints, manifest).emitted())) == 3
    assert {bytes(piece.data) for piece in checkpoints.read(manifest.extents)} == {b"state", b"constant"}


def test_an_attempt_that_finds_the_store_full_leaves_nothing(checkpoints, monkeypatch):
    put = checkpoints.blobs.put

    def put_but_states(key, parts):
        if "/state/" in key:
            raise StoreFullError("no room")
        put(key, parts)

    monkeypatch.setattr(checkpoints.blobs, "put", put_but_states)
    with pytest.raises(StoreFullError):
        save(checkpoints, 1, None)
    assert checkpoints.blobs.keys("jobs/j/") == []


@pytest.mark.parametrize("final", [False, True])
def test_only_what_was_rolled_back_is_discarded(checkpoints, final):
    restored, manifest = save(checkpoints, 3, chain(checkpoints, 2)[-1][1], final=final)
    checkpoints.blobs.put(output_key("j", 3 + final, 1) + ".0", [b"stored ahead of that checkpoint"])
    save(checkpoints, 5, manifest, term=2)
    kept = checkpoints.blobs.keys("jobs/j/")
    save(checkpoints, 5, manifest, term=1)
    checkpoints.discard_rolled_back(2, restored)
    assert checkpoints.blobs.keys("jobs/j/") == kept
