"""After a restore, a host may go on saving into the folder that was moved away."""

import os
import shutil

import pytest

from ebbtide.control import store_io
from ebbtide.control.core.job_events import offers
from ebbtide.control.core.store_requests import FindOffer
from ebbtide.store.checkpoint import CheckpointStore, Draft
from ebbtide.store.chunks import CHUNK_BYTES
from ebbtide.store.manifest import Piece
from tests.control.served import serving
from tests.control.world import World
from tests.sim.tasks import MemoryBlobs


def test_no_checkpoint_counts_as_saved_unless_the_leaders_store_has_it(world):
    """The stand-in coordinator writes nothing to the leader's store, like a host that still mounts the old folder."""
    world.core.store_arrived(world.now, has_twin=True)
    world.coordinator(job := world.start()).ends_at = 12
    world.until(lambda: world.status(job).term > 1 or world.status(job).saved, offers.PATIENCE_S + 15)
    assert not world.status(job).saved and "mount that folder again" in world.core.jobs[job].record.last_failure


@pytest.mark.parametrize("end", ["completed", "failed", "suspended"])
def test_a_job_that_stops_keeps_a_checkpoint_which_the_leader_sees_late(end, monkeypatch):
    world = World()
    world.core.store_arrived(world.now, has_twin=True)
    coordinator = world.coordinator(job := world.start())
    coordinator.ends_at = 5 if end == "completed" else None
    world.until(lambda: coordinator.offer)
    coordinator.saves = False
    coordinator.failed = "a bug" if end == "failed" else None
    if end == "suspended":
        world.commands.suspend(world.now, world.key(), job)
    world.run(2)
    assert not world.status(job).saved
    monkeypatch.setattr(store_io, "is_all_there", lambda *_, **__: True)
    world.until(lambda: world.status(job).state == end)
    assert world.status(job).saved >= 5


async def test_a_leader_notices_that_its_folder_has_been_replaced_by_a_copy(tmp_path):
    async with serving(tmp_path) as rig:
        await rig.running()
        await rig.job(lambda status: status["saved"])
        await rig.stop(rig.leader.name)
        shutil.copytree(shutil.move(rig.leader.blobs.path, tmp_path / "aside"), rig.leader.blobs.path)
        await rig.start(rig.leader, leading=True)
        before = await rig.job(bool)
        assert (await rig.job(lambda now: now["iteration"] > before["iteration"] + 5))["saved"] == before["saved"]


@pytest.mark.parametrize("lost", ["constant", "state"])
def test_only_what_a_save_has_added_must_be_there_since_parity_covers_the_rest(lost):
    def piece(kind):
        return Piece(kind, 0, memoryview(os.urandom(CHUNK_BYTES + 1)))

    store = CheckpointStore(blobs := MemoryBlobs(), "j")
    first, base = store.commit(Draft(1, 1, [piece("state"), piece("constant")], [], None, b"", False))
    second, _ = store.commit(Draft(5, 1, [piece("state")], [], base, b"", False))
    blobs.delete([max(key for key in blobs.keys(f"jobs/j/{lost}/") if key.endswith(".0"))])
    assert store_io.perform(blobs, FindOffer("j", second, first)) == (second if lost == "constant" else None)
