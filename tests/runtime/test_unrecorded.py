"""Of the checkpoints that no controller has recorded, only the last may be waiting for its announcement."""

import pytest

from ebbtide.job.spec import CheckpointRef
from ebbtide.runtime.actions import WriteMarker
from ebbtide.runtime.coordinator.unrecorded import MARKER_AFTER_TICKS, Unrecorded


def checkpoint(key, final=False):
    return CheckpointRef(iteration=55, term=1, key=key, checksum="", final=final)


@pytest.mark.parametrize("final", [False, True])
def test_a_checkpoint_that_follows_an_unrecorded_one_gets_a_marker_at_once_and_only_once(final):
    unrecorded, second = Unrecorded(), checkpoint("second", final)
    assert unrecorded.add(checkpoint("first")) == []
    assert unrecorded.add(second) == [WriteMarker(second, None)]
    assert not any(unrecorded.tick() for _ in range(2 * MARKER_AFTER_TICKS))


def test_a_final_checkpoint_that_follows_a_recorded_one_gives_the_controller_time():
    unrecorded, first, final = Unrecorded(), checkpoint("first"), checkpoint("final", final=True)
    unrecorded.add(first)
    assert unrecorded.recorded(first)
    assert unrecorded.add(final) == []
    assert [unrecorded.tick() for _ in range(MARKER_AFTER_TICKS)][-1] == [WriteMarker(final, None)]


@pytest.mark.parametrize(("adopted", "left"), [(20, None), (15, 20), (5, 10)])
def test_saving_goes_on_after_a_controller_has_adopted_a_later_checkpoint_than_the_offer(adopted, left):
    unrecorded = Unrecorded()
    for iteration in 10, 15, 20:
        for _ in unrecorded.add(CheckpointRef(iteration, 1, f"key-{iteration}", "")):
            unrecorded.marker_written(closed=iteration == 20)
    assert unrecorded.recorded(CheckpointRef(adopted, 1, f"key-{adopted}", "", size_bytes=1)) == (adopted > 10)
    assert (unrecorded.offer and unrecorded.offer.iteration) == left
    assert unrecorded.has_room == (left is None)
