"""Checkpoint markers: a coordinator writes them while no controller listens, and a controller adopts the newest."""

import itertools

import msgspec
import pytest

from ebbtide.store import markers
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.chunks import ChunkWriter
from ebbtide.store.manifest import Piece
from ebbtide.store.trees import SavedTree, streams_of_trees
from tests.sim.tasks import MemoryBlobs


def save(blobs, iteration, term=1, **kind):
    pieces = [Piece("state", 0, memoryview(b"state %d" % iteration))]
    return CheckpointStore(blobs, "j").commit(
        Draft(iteration, term, pieces, [], None, b"", **{"final": False, **kind})
    )[0]


class Interrupted(MemoryBlobs):
    """Lets the other party run, whole, just before one of the calls."""

    def __init__(self):
        super().__init__()
        self.calls_left, self.other = -1, None

    def _reach(self):
        self.calls_left -= 1
        if self.calls_left == -1:
            self.other()


def test_the_newest_of_the_attempt_is_adopted_if_it_is_newer_than_the_record():
    blobs = MemoryBlobs()
    refs = [save(blobs, 9), save(blobs, 10, stopped=True), save(blobs, 10, stopped=True, final=True)]
    for ref in [*refs[::-1], save(blobs, 50, term=11)]:
        markers.announce(blobs, "j", ref, None)
    assert markers.adopt(blobs, "j", 2, None) is None
    assert markers.adopt(blobs, "j", 1, refs[2]) is None
    assert not markers.announce(blobs, "j", refs[2], None)  # a search that finds nothing closes nothing
    assert [markers.adopt(blobs, "j", 1, after) for after in (None, *refs[:2])] == [refs[2]] * 3
    assert markers.announce(blobs, "j", refs[2], None)


def adopt_in_a_race(interrupted, call):
    """Returns whether the interruption came at all."""
    blobs, adopted = Interrupted(), []
    refs = [save(blobs, iteration) for iteration in (10, 20, 30)]
    markers.announce(blobs, "j", refs[0], None)

    def coordinator():
        for old, new in itertools.pairwise(refs):
            markers.announce(blobs, "j", new, old)

    def controller():
        adopted.append(markers.adopt(blobs, "j", 1, None))

    first, blobs.other = (coordinator, controller) if interrupted == "coordinator" else (controller, coordinator)
    blobs.calls_left = call
    first()
    if blobs.calls_left >= 0:
        return False
    checkpoints = CheckpointStore(blobs, "j")
    assert checkpoints.piece(checkpoints.manifest(adopted[0]).find("state")) == b"state %d" % adopted[0].iteration
    return True


@pytest.mark.parametrize("interrupted", ["coordinator", "controller"])
def test_what_is_adopted_is_never_deleted_by_a_coordinator_that_runs_on(interrupted):
    assert len(list(itertools.takewhile(lambda call: adopt_in_a_race(interrupted, call), itertools.count()))) >= 5


def test_an_earlier_releases_marker_is_adopted():
    blobs = MemoryBlobs()
    markers.announce(blobs, "j", ref := save(blobs, 10), None)
    key, copy = sorted(blobs.keys("jobs/j/offers/"))
    blobs.delete([copy])
    blobs.objects[key] = msgspec.msgpack.encode({"format": 1, "ref": ref})
    assert markers.adopt(blobs, "j", 1, None) == ref


@pytest.mark.parametrize("folder", ["offers", "state"])
def test_any_flipped_bit_gives_the_right_checkpoint_or_none(folder):
    whole = MemoryBlobs()
    ref = save(whole, 10)
    markers.announce(whole, "j", ref, None)
    keys = whole.keys("jobs/j/offers/" if folder == "offers" else ref.key)
    for at, bit in itertools.product(range(len(whole.objects[keys[0]])), range(8)):
        blobs = MemoryBlobs()
        blobs.objects = dict(whole.objects)
        for key in keys:
            blobs.objects[key] = data = bytearray(whole.objects[key])
            data[at] ^= 1 << bit
        assert markers.adopt(blobs, "j", 1, None) in (None, ref)


@pytest.mark.parametrize("which", [0, -1])
@pytest.mark.parametrize("damage", [None, b"", b"rubbish"])
def test_one_damaged_marker_loses_nothing(which, damage):
    blobs = MemoryBlobs()
    markers.announce(blobs, "j", ref := save(blobs, 10), None)
    blobs.delete([key := sorted(blobs.keys("jobs/j/offers/"))[which]])
    if damage is not None:
        blobs.objects[key] = damage
    assert markers.adopt(blobs, "j", 1, None) == ref


def test_a_replaced_checkpoint_takes_along_the_files_that_no_other_lists():
    store = CheckpointStore(blobs := MemoryBlobs(), "j")

    def write(iteration):
        with ChunkWriter(blobs, store.new_files_key(iteration, 1)) as writer:
            writer.write(b"contents")
        return SavedTree(0, 1, iteration, ".", streams=[writer.span.key])

    of_the_offer, rewritten, unchanged, newest = map(write, (1, 2, 2, 3))
    listed = {1: [of_the_offer], 2: [of_the_offer, rewritten, unchanged], 3: [unchanged, newest]}
    offer, replaced, ref = (save(blobs, iteration, trees=files) for iteration, files in listed.items())
    for _ in range(2):
        markers.announce(blobs, "j", ref, replaced, offer)
    left = {key.rpartition(".")[0] for key in blobs.keys("jobs/j/written/")}
    assert left == streams_of_trees([of_the_offer, unchanged, newest])
