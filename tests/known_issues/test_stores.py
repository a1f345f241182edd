"""Faults of the stores that are still open."""

import asyncio
import os
import shutil
import signal
from contextlib import AsyncExitStack, suppress

import pytest
from msgspec import structs

from ebbtide.store import sqlite
from ebbtide.store.blobs import open_blobs
from ebbtide.store.records import RecordsError, SqliteSpec, open_records
from tests.small_disk import _INSIDE, SmallDisk, may_mount
from tests.store.rig import running
from tests.store.test_record_checks import leading, loaded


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


@pytest.mark.xfail(reason="SQLite takes damage in its log for the log's end", strict=True)
async def test_damage_to_the_log_just_after_a_commit_is_mended_or_named(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite, "TIDY_S", 3600)  # so that the crash comes first on any host
    sqlite.create(folder := tmp_path / "records")
    async with leading(folder) as term:
        await term.commit({"specs/a": b"confirmed"})
        await term._run(lambda: shutil.copytree(folder, tmp_path / "crashed"))
    (log,) = (tmp_path / "crashed").glob("*-wal")
    log.write_bytes(log.read_bytes()[:-3] + b"rot")
    with suppress(RecordsError):
        assert await loaded(log.parent) == {"specs/a": b"confirmed"}
