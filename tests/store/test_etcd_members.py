"""Faults in real etcd members."""

import asyncio
import contextlib
import os
import signal
import ssl
import subprocess
from collections.abc import AsyncIterator
from typing import Any

import msgspec
import pytest

from ebbtide.store import etcd_gateway
from ebbtide.store.backends import open_records
from ebbtide.store.records import DeposedError, Leadership, RecordsError
from ebbtide.store.servers.etcd import wal
from ebbtide.store.servers.launcher import write_certificates
from ebbtide.transport.authority import Authority
from tests.small_disk import SmallDisk, may_mount
from tests.store.rig import PATIENCE_S, Rig, eventually, running

NO_ADMISSION = """
from ebbtide.store.servers.etcd import admission
admission.decide = lambda me, reports: admission.Start("plain etcd")
"""
NO_COMPARISON = """
from ebbtide.store.servers.etcd.member import EtcdMember
async def never(self):
    return False
EtcdMember._differs_from_both_others = never
"""


@contextlib.asynccontextmanager
async def leading(rig: Rig, **changes: Any) -> AsyncIterator[Leadership]:
    records = open_records(msgspec.structs.replace(rig.stores.records, **changes))
    try:
        async with asyncio.timeout(PATIENCE_S):
            leadership = await records.lead("test")
        yield leadership
    finally:
        await records.close()


async def write(rig: Rig, key: str) -> None:
    async with leading(rig) as term:
        await term.commit({key: b"confirmed"})


async def keys(rig: Rig) -> set[str]:
    async with leading(rig) as term:
        return set(await term.load(""))


async def call(rig: Rig, number: int, method: str, request: dict, reply: type = dict, identity: Any = None) -> Any:
    spec = rig.stores.records
    context = ssl.create_default_context(cafile=spec.ca_file)
    if identity != ():
        context.load_cert_chain(*identity or (spec.cert_file, spec.key_file))
    async with etcd_gateway.open_session(context) as session:
        return await etcd_gateway.call(session, spec.endpoints[number], method, request, reply, 10)


async def etcd_leader(rig: Rig) -> int:
    statuses = [await call(rig, number, "maintenance/status", {}, etcd_gateway.Status) for number in range(3)]
    return next(number for number, status in enumerate(statuses) if status.leads)


@pytest.mark.parametrize("checked_by", ["the controller", "the launcher"])
async def test_a_flipped_bit_in_one_members_file_changes_no_record(tmp_path, checked_by):
    with running(tmp_path, "etcd") as rig:
        async with leading(rig) as term:
            await term.commit({"job": b"200 iterations"})
        path = rig.members[0].data / "member/snap/db"
        eventually(lambda: b"200 iterations" in path.read_bytes(), "the member has written its file")
        rig.signal(0, signal.SIGTERM)
        rig.processes[0].wait()
        rig.kill(0)
        path.write_bytes(path.read_bytes().replace(b"200 iterations", b"201 iterations"))
        rig.start(0, without=NO_COMPARISON if checked_by == "the controller" else "")
        rig.ready()
        stored = await call(rig, 0, "kv/range", {"key": b"ebbtide/records/job"}, etcd_gateway.Range)
        assert (b"201" in stored.kvs[0].value) == (checked_by == "the controller")
        async with leading(rig) as term:
            assert await term.load("") == {"job": b"200 iterations"}
        stored = await call(rig, 0, "kv/range", {"key": b"ebbtide/records/job"}, etcd_gateway.Range)
        assert b"200 iterations" in stored.kvs[0].value


async def test_a_leader_whose_replies_come_late_stops_answering_before_a_standby_leads(etcd, monkeypatch):
    spec = msgspec.structs.replace(etcd.stores.records, prefix="late/", lease_s=2.0)
    first, second, send = open_records(spec), open_records(spec), etcd_gateway.call
    old, replies = await first.lead("old"), []

    async def slow_and_then_cut(session, *arguments):
        if session is not first._members._session:
            return await send(session, *arguments)
        if replies:
            await asyncio.Event().wait()
        replies.append(await send(session, *arguments))
        await asyncio.sleep(1.2)
        return replies[0]

    monkeypatch.setattr(etcd_gateway, "call", slow_and_then_cut)
    await second.lead("new")
    assert not old.is_certain
    monkeypatch.undo()
    await first.close()
    await second.close()


@pytest.mark.parametrize("writes_late", [False, True])
async def test_records_that_a_standby_read_early_serve_only_if_none_has_changed(etcd, monkeypatch, writes_late):
    spec = msgspec.structs.replace(etcd.stores.records, prefix=f"early-{writes_late}/", lease_s=2.0)
    first, second, read_pages, reads = open_records(spec), open_records(spec), etcd_gateway.read_pages, []

    async def no_heartbeats(*_):
        await asyncio.Event().wait()

    with monkeypatch.context() as silent:
        silent.setattr("ebbtide.store.etcd._LeaderTerm._send_heartbeats", no_heartbeats)
        old = await first.lead("old")
        await old.commit({"job": b"early"})

    async def reading(*arguments):
        reads.append(arguments)
        async for page in read_pages(*arguments):
            yield page
        if writes_late and len(reads) == 1:
            await old.commit({"job": b"late"})

    async def vacant_once_read(wait=second._wait_for_vacancy):
        vacancy = await wait()
        await second._early
        return vacancy

    monkeypatch.setattr(etcd_gateway, "read_pages", reading)
    monkeypatch.setattr(second, "_wait_for_vacancy", vacant_once_read)
    assert await (await second.lead("new")).load("") == {"job": b"late" if writes_late else b"early"}
    assert len(reads) == 1 + writes_late
    await first.close()
    await second.close()


async def forget_a_write(rig: Rig, how: str) -> None:
    """Members 0 and 1 confirm a write that 2 misses. Then the power fails, and 1 loses its copy."""
    await write(rig, "early")
    await asyncio.sleep(0.3)  # for every member's log to have it
    rig.copy_disk(1)
    rig.kill(2)
    await write(rig, "late")
    rig.kill(0, 1)
    rig.spoil_disk(1, how)


@pytest.mark.parametrize("how", ["empty", "old"])
async def test_without_the_rule_a_confirmed_write_is_lost(tmp_path, how):
    with running(tmp_path, "etcd") as rig:
        await forget_a_write(rig, how)
        rig.start(1, 2, without=NO_ADMISSION)
        rig.ready(1, 2)
        assert await keys(rig) == {"early"}


@pytest.mark.parametrize("how", ["empty", "old"])
async def test_a_forgetful_member_waits_for_the_one_that_remembers(tmp_path, how):
    with running(tmp_path, "etcd") as rig:
        await forget_a_write(rig, how)
        rig.start(1, 2)
        rig.says(1, "waiting for etcd-0: without all three")
        rig.says(2, "waiting for etcd-0: without all three")
        rig.start(0)
        rig.ready()
        rig.kill(0)  # so only the two that lacked the write can answer
        assert await keys(rig) == {"early", "late"}


async def test_disks_are_lost_one_after_another_under_a_working_controller(tmp_path):
    with running(tmp_path, "etcd") as rig:
        async with leading(rig, lease_s=PATIENCE_S) as term:
            for number, how in enumerate(["old", "empty", "damaged"]):
                rig.copy_disk(number)
                await term.commit({f"{how}/{i}": b"x" for i in range(500)})
                rig.kill(number)
                if how == "damaged":
                    (rig.members[number].data / "member/snap/db").write_bytes(b"rubbish" * 9000)
                else:
                    rig.spoil_disk(number, how)
                rig.start(number)
                await asyncio.to_thread(rig.ready)
            assert len(await term.load("")) == 1500


async def test_a_crash_at_each_step_of_returning_loses_nothing(tmp_path):
    with running(tmp_path, "etcd") as rig:
        await forget_a_write(rig, "empty")
        for step in ["_admission", "_catch_up_others", "_read"]:
            crash = f"""
import os
from ebbtide.store.servers.etcd.member import EtcdMember as Member
step = Member.{step}
async def crash(*arguments):
    await step(*arguments)
    os.killpg(0, 9)
Member.{step} = crash
"""
            rig.start(0, 1, 2, without=crash)
            eventually(lambda: any(process.poll() for process in rig.processes.values()), "a member crashes")
            rig.kill(0, 1, 2)
        rig.start(0, 1, 2)
        rig.ready()
        assert await keys(rig) == {"early", "late"}


async def test_two_empty_disks_stop_the_cluster_until_the_loss_is_accepted(tmp_path):
    with running(tmp_path, "etcd") as rig:
        await write(rig, "kept")
        await call(rig, 0, "kv/range", {"key": b"x"})  # member 0 has caught up
        rig.kill(0, 1, 2)
        rig.empty_disk(1)
        rig.empty_disk(2)
        rig.start(0, 1, 2)
        for number in range(3):
            rig.says(number, "the disks of etcd-1 and etcd-2 are empty")
        rig.kill(0, 1)
        rig.start(0, flags=("--accept-loss",))
        rig.says(0, "running")
        rig.start(1, flags=("--accept-loss",))
        rig.ready()
        assert await keys(rig) == {"kept"}


async def test_the_loss_of_all_three_disks_can_be_accepted(tmp_path):
    with running(tmp_path, "etcd") as rig:
        await write(rig, "lost")
        rig.kill(0, 1, 2)
        for number in range(3):
            rig.empty_disk(number)
        rig.start(0, 1, flags=("--accept-loss",))
        rig.says(0, "waiting for etcd-2, to see whether any disk has data")
        rig.start(2)
        rig.ready()
        await write(rig, "new")
        assert await keys(rig) == {"new"}


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
async def test_the_controller_outlasts_etcds_own_leader(etcd, fault):
    number = await etcd_leader(etcd)
    endpoints = etcd.stores.records.endpoints
    async with leading(etcd, endpoints=endpoints[number:] + endpoints[:number]) as term:
        standby = open_records(etcd.stores.records)
        takeover = asyncio.create_task(standby.lead("standby"))
        os.kill(etcd.server_pid(number), fault)
        await term.commit({"during": b"x"})
        await asyncio.sleep(etcd.stores.records.lease_s + 1)
        await term.commit({"after": b"x"})
        assert not takeover.done()
        takeover.cancel()
        await standby.close()
    etcd.signal(number, signal.SIGCONT)
    etcd.ready()


async def test_a_controller_without_a_quorum_steps_down_and_leads_again_later(etcd):
    records = open_records(msgspec.structs.replace(etcd.stores.records, prefix="outage/", lease_s=2.0))
    term = await records.lead("only")
    for number in (0, 1):
        etcd.signal(number, signal.SIGSTOP)
    with pytest.raises(DeposedError):
        await term.commit({"key": b"unconfirmed"})
    for number in (0, 1):
        etcd.signal(number, signal.SIGCONT)
    assert (await records.lead("only")).number > term.number
    await records.close()
    etcd.ready()


async def test_a_delayed_request_cannot_undo_a_later_commit(etcd, monkeypatch):
    sent, send = [], etcd_gateway.call

    async def remember(*arguments):
        sent.append(arguments)
        return await send(*arguments)

    async with leading(etcd, prefix="delayed/") as term:
        monkeypatch.setattr(etcd_gateway, "call", remember)
        await term.commit({"key": b"first"})
        monkeypatch.undo()
        await term.commit({"key": b"second"})
        for arguments in sent:
            await send(*arguments)
        assert await term.load("") == {"key": b"second"}


async def test_only_the_stores_own_certificates_get_in(etcd, tmp_path):
    _, *deployment = write_certificates(tmp_path, Authority.create().issue("controller"))
    for identity in ((), deployment):
        with pytest.raises(RecordsError):
            await call(etcd, 0, "kv/range", {"key": b"x"}, identity=identity)
    context = ssl.create_default_context(cafile=etcd.stores.records.ca_file)
    async with etcd_gateway.open_session(context) as session:
        with pytest.raises(etcd_gateway.aiohttp.ClientError):
            await session.get(f"{etcd.members[0].launcher_url}/standing")
    with pytest.raises(RecordsError, match="certificate"):
        async with leading(etcd, ca_file=str(tmp_path / "ca.pem")):
            pass


async def test_the_log_is_read_as_etcd_reads_it(etcd, tmp_path):
    await write(etcd, "key")
    await call(etcd, 0, "kv/range", {"key": b"x"})
    await asyncio.sleep(0.3)
    status = await call(etcd, 0, "maintenance/status", {})
    (segment,) = (etcd.members[0].data / "member/wal").glob("*.wal")
    whole = wal.last_position(segment.parent)
    assert whole == (int(status["raftTerm"]), int(status["raftIndex"]))
    written = segment.read_bytes().rstrip(b"\0")
    (tmp_path / segment.name).write_bytes(written[: written.rindex(b"ebbtide/leader")] + bytes(4096))
    assert wal.last_position(tmp_path) == (whole.term, whole.entry - 1)


async def test_history_is_compacted_and_a_full_store_recovers(tmp_path):
    with running(tmp_path, "etcd", keep_history_s=3, defragment_above_bytes=1 << 20, quota_bytes=8 << 20) as rig:
        async with leading(rig, lease_s=PATIENCE_S) as term:
            for turn in range(30):  # twice the quota
                await term.commit({"key": bytes([turn]) * 500_000})
            files = [member.data / "member/snap/db" for member in rig.members]
            await asyncio.to_thread(
                eventually, lambda: all(f.stat().st_size < 3 << 20 for f in files), "the files shrink"
            )
            assert await term.load("") == {"key": bytes([29]) * 500_000}


async def test_a_member_is_defragmented_only_while_it_is_stopped_and_the_other_two_serve(tmp_path):
    with running(tmp_path, "etcd", keep_history_s=1, defragment_above_bytes=1 << 20) as rig:

        async def wasted_bytes():
            await term.commit({"small": b"x"})  # etcd counts its free pages only when it writes
            status = await call(rig, 0, "maintenance/status", {}, etcd_gateway.Status)
            return status.db_size - status.db_size_in_use

        rig.kill(2)
        servers = [rig.server_pid(0), rig.server_pid(1)]
        async with leading(rig, lease_s=PATIENCE_S) as term:
            for turn in range(20):
                await term.commit({"key": bytes([turn]) * 500_000})
            async with asyncio.timeout(PATIENCE_S):
                while await wasted_bytes() < 6 << 20:
                    await asyncio.sleep(0.2)
            await asyncio.sleep(5)  # twice as long as a member lets its file stay half empty
            assert await wasted_bytes() >= 6 << 20 and [rig.server_pid(0), rig.server_pid(1)] == servers
            rig.start(2)
            async with asyncio.timeout(PATIENCE_S):
                while any(os.path.exists(f"/proc/{pid}") for pid in servers):
                    await term.commit({"small": b"x"})
                    await asyncio.sleep(0.2)
            await asyncio.to_thread(rig.ready)
            assert await wasted_bytes() < 2 << 20
            assert await term.load("key") == {"key": bytes([19]) * 500_000}


@may_mount
async def test_a_member_whose_disk_is_full_says_so_keeps_its_data_and_returns_by_itself(tmp_path):
    disk = SmallDisk(tmp_path / "small", 400)
    rig = Rig(tmp_path, "etcd")
    rig.members[0].data.symlink_to(disk.folder)
    rig.start(0, 1, 2)
    try:
        rig.ready()
        async with leading(rig, lease_s=PATIENCE_S) as term:
            with disk.kept_full():
                for number in range(10):
                    await term.commit({f"key/{number}": os.urandom(500_000)})
                await asyncio.to_thread(rig.says, 0, "the disk is full")
            await asyncio.to_thread(rig.ready)
        assert not list(disk.folder.glob("*.discarded"))
        rig.kill(1)
        assert len(await keys(rig)) == 10
    finally:
        rig.kill(*rig.processes)


def test_members_named_by_host_refuse_each_others_disks(tmp_path):
    with running(tmp_path, "etcd", hosts=("localhost", "127.0.0.2", "127.0.0.3")) as rig:
        rig.kill(0, 1)
        rig.empty_disk(0)
        rig.members[1].data.rename(rig.members[0].data)
        refusal = subprocess.run(rig.members[0].command, capture_output=True, text=True, timeout=PATIENCE_S)
        assert refusal.returncode == 1 and "another member's disk" in refusal.stderr


async def test_a_backup_that_is_copied_over_a_longer_log_is_refused(tmp_path):
    with running(tmp_path, "etcd") as rig:
        await write(rig, "kept")
        rig.processes[0].terminate()
        rig.processes[0].wait()
        (later := rig.members[0].data / "member/wal/0000000000000001-0000000000009000.wal").touch()
        rig.start(0)
        rig.says(0, f"{later.name} of another time")
        later.unlink()
        rig.ready(0)
