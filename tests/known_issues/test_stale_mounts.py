"""See journal/bugs/host-keeps-the-store-from-before-a-restore.md."""

import pytest

from ebbtide.control.core.store_requests import FindOffer
from ebbtide.control.store_io import perform
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.manifest import Piece
from tests.known_issues.shown import Shown, expect
from tests.sim.tasks import MemoryBlobs


@pytest.mark.xfail(strict=True, raises=Shown, reason="the leader does not follow the links to earlier output")
def test_no_checkpoint_is_recorded_whose_earlier_output_lies_in_another_folder():
    store, state = CheckpointStore(blobs := MemoryBlobs(), "j"), Piece("state", 0, memoryview(b"state"))
    elsewhere = CheckpointStore(MemoryBlobs(), "j").store(1, 1, [Piece("output", 0, memoryview(b"rows"))])
    _, base = store.commit(Draft(1, 1, [state], elsewhere, None, b"", False))
    second, _ = store.commit(Draft(5, 1, [state], [], base, b"", False))
    expect(perform(blobs, FindOffer("j", second, None)) != second, "it passes, and its output cannot be read")
