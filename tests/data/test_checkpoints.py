"""What a checkpoint store does about damage and lack of room, without a cluster."""

import msgspec
import pytest

from ebbtide.job import values
from ebbtide.job.output import Emitted
from ebbtide.store import directory
from ebbtide.store.blobs import StoreFullError
from ebbtide.store.checkpoint import SPARE_LINKS, Draft, Piece, Shelf, output_key
from ebbtide.store.directory import DirectoryBlobs
from ebbtide.store.published import Published


@pytest.fixture
def shelf(tmp_path):
    return Shelf(DirectoryBlobs(directory.found(tmp_path)), "j")


def save(shelf, iteration, base, term=1, final=False):
    """A checkpoint that publishes the number of the iteration before it."""
    emitted = [Emitted(iteration - 1, 0, values.dumps(iteration - 1))]
    pieces = [Piece("state", 0, memoryview(b"state")), Piece("output", 0, memoryview(msgspec.msgpack.encode(emitted)))]
    pieces += [] if base else [Piece("constant", 0, memoryview(b"constant"))]
    return shelf.commit(Draft(iteration, term, pieces, [], base, b"", final))


def chain(shelf, length):
    saves = [save(shelf, 1, None)]
    while len(saves) < length:
        saves.append(save(shelf, len(saves) + 1, saves[-1][1]))
    return saves


@pytest.mark.parametrize("first", range(10 - SPARE_LINKS + 1))
def test_lost_indexes_cost_only_their_own_output(shelf, first):
    saves, lost = chain(shelf, 10), range(first, first + SPARE_LINKS)
    shelf.blobs.delete([saves[at][1].output.key + suffix for at in lost for suffix in ("", ".copy")])
    published = Published(shelf, saves[-1][1])
    assert [record.value.load() for record in published.emitted()] == [at for at in range(10) if at not in lost]
    assert len(published.losses) == SPARE_LINKS


@pytest.mark.parametrize(("recomputed", "ends"), [(0, False), (2, False), (5, False), (9, False), (5, True)])
def test_output_that_a_damaged_checkpoint_published_stands_whatever_is_recomputed(shelf, recomputed, ends):
    """The job gave up iteration 7 and went back to its setup. It then saved once, with other output."""
    kept, manifest = {7: chain(shelf, 7)[-1][1].output_links}, None
    if recomputed:
        emitted = [Emitted(at, 0, values.dumps("again")) for at in range(recomputed + ends)]
        pieces = [Piece("output", 0, memoryview(msgspec.msgpack.encode(emitted)))]
        pieces += [Piece("result", 0, memoryview(b"result"))] if ends else []
        manifest = shelf.commit(Draft(recomputed, 2, pieces, [], None, b"", ends))[1]
    expected = [*range(5), "again"] if ends else [*range(7), *["again"] * (recomputed - 7)]
    assert [record.value.load() for record in Published(shelf, manifest, kept).emitted()] == expected


def test_tiny_values_are_fetched_once_in_whatever_order_they_are_then_read(shelf, monkeypatch):
    groups = list(Published(shelf, chain(shelf, 10)[-1][1]).emitted_in_groups(range(10)))
    monkeypatch.setattr(shelf.blobs, "get", lambda *_: pytest.fail("a batch was fetched again"))
    assert [record.value.load() for group in groups for record in group] == list(range(10))


def test_every_object_but_the_states_can_be_lost(shelf):
    ref, manifest = chain(shelf, 3)[-1]
    spared = manifest.find("state").key, ".copy"
    shelf.blobs.delete([key for key in shelf.blobs.keys("jobs/j/") if not key.endswith(spared)])
    assert shelf.manifest(ref) == manifest and len(list(Published(shelf, manifest).emitted())) == 3
    assert {bytes(piece.data) for piece in shelf.read(manifest.extents)} == {b"state", b"constant"}


def test_an_attempt_that_finds_the_store_full_leaves_nothing(shelf, monkeypatch):
    put = shelf.blobs.put

    def put_but_states(key, parts):
        if "/state/" in key:
            raise StoreFullError("no room")
        put(key, parts)

    monkeypatch.setattr(shelf.blobs, "put", put_but_states)
    with pytest.raises(StoreFullError):
        save(shelf, 1, None)
    assert shelf.blobs.keys("jobs/j/") == []


@pytest.mark.parametrize("final", [False, True])
def test_only_what_was_rolled_back_is_discarded(shelf, final):
    restored, manifest = save(shelf, 3, chain(shelf, 2)[-1][1], final=final)
    shelf.blobs.put(output_key("j", 3 + final, 1) + ".0", [b"stored ahead of that checkpoint"])
    save(shelf, 5, manifest, term=2)
    kept = shelf.blobs.keys("jobs/j/")
    save(shelf, 5, manifest, term=1)
    shelf.discard_rolled_back(2, restored)
    assert shelf.blobs.keys("jobs/j/") == kept
