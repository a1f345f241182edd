"""Faults of the stores that are still open."""

import asyncio
import os
import signal
from contextlib import AsyncExitStack

import pytest
from msgspec import structs

from ebbtide.store import sqlite
from ebbtide.store.blobs import open_blobs
from ebbtide.store.records import SqliteSpec, open_records
from tests.small_disk import _INSIDE, SmallDisk, may_mount
from tests.store.rig import running


@pytest.mark.xfail(reason="Garage waits for a silent node for about a minute", strict=False)
def test_a_silent_garage_node_delays_no_request(tmp_path):
    with running(tmp_path, "garage") as rig:
        spec = rig.stores.blobs
        blobs = open_blobs(structs.replace(spec, endpoints=spec.endpoints[:1], timeout_s=3.0))
        for number in 1, 2:  # a request asks only one of the others at first
            rig.signal(number, signal.SIGSTOP)
            blobs.put(f"job/{number}", [bytes([number]) * (1 << 20)])
            assert blobs.keys("job/")
            rig.signal(number, signal.SIGCONT)


@pytest.mark.xfail(_INSIDE not in os.environ, reason="room is kept for one copy of the database", strict=False)
@may_mount
async def test_a_second_paused_leader_is_replaced_on_a_full_disk(tmp_path):
    disk = SmallDisk(tmp_path, 80)
    spec = SqliteSpec(sqlite.create(tmp_path / "records").path, lease_s=0.3)
    async with AsyncExitStack() as stack, asyncio.timeout(60):
        first, second, third = controllers = [open_records(spec) for _ in range(3)]
        for records in controllers:
            stack.push_async_callback(records.close)

        async def pause(leadership):
            await leadership._run(leadership._tidy)
            leadership._heartbeat.cancel()

        leadership = await first.lead("first")
        await leadership.commit({f"old/{number}": os.urandom(10_000) for number in range(600)})
        await pause(leadership)
        with disk.kept_full():
            await pause(await second.lead("second"))
            await third.lead("third")
