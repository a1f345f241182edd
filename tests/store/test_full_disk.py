"""The history and the SQLite records on a file system that is really full."""

import asyncio
import json
import os
import signal
import sqlite3
import subprocess
import sys
from contextlib import AsyncExitStack, closing

import pytest

from ebbtide.base import history
from ebbtide.base.history import History
from ebbtide.store import sqlite, sqlite_files
from ebbtide.store.backends import open_records
from ebbtide.store.records import DeposedError, RecordsError, SqliteSpec
from tests.small_disk import SmallDisk, may_mount


def events(folder):
    (path,) = folder.glob("*.jsonl")
    return [json.loads(line) for line in path.read_bytes().splitlines()]


@may_mount
def test_a_history_waits_for_room_and_loses_nothing(tmp_path):
    disk = SmallDisk(tmp_path, 1)
    early = History("early", tmp_path / "early")
    with disk.kept_full():
        late = History("late", tmp_path / "late")
        for number in range(500):  # one of these lines is cut at the end of the file's last page
            early.note("step", number=number)
            late.note("step", number=number)
    early.note("step", number=500)
    late.close()
    assert [event.get("number") for event in events(tmp_path / "early")] == [None, *range(501)]
    assert [event.get("number") for event in events(tmp_path / "late")] == [None, *range(500)]


@may_mount
def test_a_history_that_has_waited_too_long_says_how_much_it_dropped(tmp_path, monkeypatch):
    monkeypatch.setattr(history, "MAX_WAITING_BYTES", 1000)
    with SmallDisk(tmp_path, 1).kept_full():
        kept = History("any", tmp_path)
        for number in range(500):
            kept.note("step", number=number)
    kept.note("last")
    _, *steps, gap, last = events(tmp_path)
    assert [step["number"] for step in steps] == list(range(len(steps))) and 0 < len(steps) < 30
    assert (gap["e"], gap["events"], last["e"]) == ("gap", 500 - len(steps), "last")


def test_a_history_folder_that_cannot_be_made_is_still_an_error(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(NotADirectoryError):
        History("any", tmp_path / "file/history")


@may_mount
async def test_commits_and_changes_of_leader_go_on_while_the_disk_is_kept_full(tmp_path):
    disk = SmallDisk(tmp_path, 32)
    spec = sqlite.create(tmp_path / "records")
    expected = {f"old/{number}": os.urandom(10_000) for number in range(600)}  # more than the reserve could copy
    records = open_records(spec)
    await (await records.lead("first")).commit(expected)
    with disk.kept_full():
        for turn in range(4):
            await records.close()
            records = open_records(spec)
            leadership = await records.lead("next")
            assert await leadership.load("") == expected
            for number in range(300):  # together these write several times what the reserve holds
                await leadership.commit(write := {f"old/{number}": os.urandom(10_000), f"new/{turn}": b"x"})
                expected |= write
        assert await leadership.load("") == expected
    await records.close()


@may_mount
async def test_with_the_reserve_spent_the_cause_is_named_and_nothing_confirmed_is_lost(tmp_path):
    disk, confirmed = SmallDisk(tmp_path, 16), {}
    records = open_records(sqlite.create(tmp_path / "records"))
    leadership = await records.lead("only")
    with disk.kept_full():
        with pytest.raises(RecordsError, match="disk is full"):
            for number in range(1000):
                await leadership.commit(write := {f"key/{number}": os.urandom(50_000)})
                confirmed |= write
        assert len(confirmed) > 20
        for _ in range(20):
            await records.close()
            with pytest.raises((RecordsError, DeposedError)):
                await (await records.lead("only")).commit({"large": os.urandom(900_000)})
        await records.close()
        assert len(os.listdir(tmp_path / "records")) <= 6, "each attempt to lead left a file behind"
    assert (await (await records.lead("only")).load("")).items() >= confirmed.items()
    assert records.trouble is None
    assert (tmp_path / "records/reserve").stat().st_size == sqlite.RESERVE_BYTES
    await records.close()


@may_mount
async def test_a_standby_replaces_a_paused_leader_on_a_full_disk(tmp_path):
    disk = SmallDisk(tmp_path, 80)
    spec = SqliteSpec(sqlite.create(tmp_path / "records").path, lease_s=0.3)
    expected = {f"old/{number}": os.urandom(10_000) for number in range(600)}  # more than the reserve could copy
    first, second = open_records(spec), open_records(spec)
    paused = await first.lead("first")
    await paused.commit(expected)
    await paused._run(paused._tidy)
    paused._heartbeat.cancel()
    with disk.kept_full():
        successor = await second.lead("second")
        await successor.commit({"new": b"x"})
        assert await successor.load("old/") == expected
    await first.close()
    await second.close()


@may_mount
async def test_a_new_leader_starts_on_a_disk_that_has_no_inodes_left(tmp_path):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,nr_inodes=200", "tmpfs", tmp_path], check=True)
    spec = sqlite.create(tmp_path / "records")
    for turn in range(3):
        records = open_records(spec)
        leadership = await records.lead("next")
        await leadership.commit({f"turn/{turn}": b"x"})
        assert len(await leadership.load("")) == turn + 1
        await records.close()
        for number in range(os.statvfs(tmp_path).f_ffree):
            (tmp_path / f"other-{turn}-{number}").touch()
    assert not os.statvfs(tmp_path).f_ffree


async def replace_two_paused_leaders(tmp_path, standbys):
    disk = SmallDisk(tmp_path, 80)
    spec = SqliteSpec(sqlite.create(tmp_path / "records").path, lease_s=0.3, standbys=standbys)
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


@may_mount
async def test_each_standby_can_replace_a_paused_leader_on_a_full_disk(tmp_path):
    await replace_two_paused_leaders(tmp_path, standbys=2)


@may_mount
def test_a_copy_needs_only_the_largest_room_though_all_that_it_frees_is_taken(tmp_path, monkeypatch):
    disk, source, copy, connect = SmallDisk(tmp_path, 8), tmp_path / "0.sqlite", tmp_path / "1.sqlite", sqlite3.connect

    def connect_and_fill(*arguments, **options):
        database = connect(*arguments, **options)
        database.set_authorizer(lambda *_: disk.fill() or sqlite3.SQLITE_OK)  # before each statement
        return database

    sqlite.create(tmp_path)
    sqlite.reserve_in(tmp_path).fill()
    with closing(sqlite_files.connect(source)) as paused:
        sqlite_files.transact(paused, [[("key", bytes(100_000))]])
        sqlite_files.merge_log(paused)
        sqlite_files.keep_room_for_copies(paused, source, 2)
        os.truncate(tmp_path / "spare/copy", 4096)
        with monkeypatch.context() as patch:
            patch.setattr(sqlite3, "connect", connect_and_fill)
            sqlite_files.pass_on(source, copy)
    disk.clear()
    with closing(sqlite_files.connect(copy)) as database:
        assert list(sqlite_files.rows(database, "records")) == [(b"key", bytes(100_000))]
        assert database.execute("PRAGMA journal_mode").fetchall() == [("wal",)]


LEADER = """
import asyncio, os, signal, sys
from ebbtide.store.backends import open_records
from ebbtide.store.records import SqliteSpec

async def lead():
    leadership = await open_records(SqliteSpec(sys.argv[1], standbys=0)).lead("paused")
    await leadership.commit({f"old/{number}": os.urandom(10_000) for number in range(600)})
    print(flush=True)
    signal.raise_signal(signal.SIGSTOP)

asyncio.run(lead())
"""


@may_mount
async def test_more_paused_leaders_than_standbys_are_replaced_on_a_full_disk(tmp_path):
    disk, path = SmallDisk(tmp_path, 80), sqlite.create(tmp_path / "records").path
    async with AsyncExitStack() as stack, asyncio.timeout(60):
        paused = stack.enter_context(subprocess.Popen([sys.executable, "-c", LEADER, path], stdout=subprocess.PIPE))
        stack.callback(paused.kill)
        assert paused.stdout.readline()
        with open(f"{path}/1.claim") as claim:
            reader = stack.enter_context(subprocess.Popen(["sleep", "300"], stdin=claim))
        stack.callback(reader.kill)
        stack.push_async_callback((records := open_records(SqliteSpec(path, lease_s=0.3))).close)
        with disk.kept_full():
            leadership = await records.lead("standby")
            assert len(await leadership.load("old/")) == 600
            await leadership.commit({"new": b"record"})
        assert (paused.wait(), reader.poll()) == (-signal.SIGKILL, None)


@may_mount
async def test_two_paused_leaders_are_replaced_on_a_full_disk_with_room_for_one_standby(tmp_path):
    disk, path = SmallDisk(tmp_path, 80), sqlite.create(tmp_path / "records").path
    first = LEADER.replace("standbys=0", "standbys=1, lease_s=0.3")
    first = first.replace("    print", "    await leadership._run(leadership._tidy)\n    print")

    def pause(code):
        paused = stack.enter_context(subprocess.Popen([sys.executable, "-c", code, path], stdout=subprocess.PIPE))
        stack.callback(paused.kill)
        assert paused.stdout.readline()

    async with AsyncExitStack() as stack, asyncio.timeout(60):
        pause(first)
        stack.push_async_callback((records := open_records(SqliteSpec(path, lease_s=0.3, standbys=1))).close)
        with disk.kept_full():
            pause(first.replace("range(600)", "range(0)"))
            leadership = await records.lead("standby")
            assert len(await leadership.load("old/")) == 600
