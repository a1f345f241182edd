"""Saves and restores take no more memory than the rank uses, and leave its stack its room."""

import pytest

from ebbtide.snapshot.buffer import Buffer
from ebbtide.snapshot.setup import Mode
from tests.snapshot.hosts import HOSTS
from tests.snapshot.rig import Run
from tests.snapshot.test_table import verdicts


@pytest.mark.parametrize("mode", [Mode.NAMESPACES, Mode.PLAIN])
@pytest.mark.parametrize("parent", ["keeps", "rewrites"])
async def test_pages_that_a_forked_pool_shares_are_copied_once_and_are_shared_again(holdings, parent, mode):
    async with Run(*holdings, "forked_pool", parent, mode=mode) as run:
        buffer = Buffer()
        run.copy = lambda: run.rank.copy(buffer)
        await run.until_printed()
        await run.rank.prepare(buffer)
        for act in run.checkpoint, run.move, run.move:
            await act()
        assert await run.finish() == "right"
        assert len(buffer) < 192 << 20


async def test_the_holes_of_files_that_travel_in_the_image_are_left_out(holdings):
    async with Run(*holdings, "sparse_files") as run:
        await run.until_printed()
        for _ in range(2):
            saved = await run.save()
            assert len(saved[0].pages) < 64 << 20
            await run.restore(*saved)
        assert await run.finish() == "right"


def test_new_memory_leaves_a_large_stack_its_room_on_a_host_without_address_randomisation(states):
    host = HOSTS["root"]._replace(wrapper=("setarch", "-R"))
    assert host.run(verdicts, states, ["room_for_a_large_stack"])[1] == ["RESTORED"]
