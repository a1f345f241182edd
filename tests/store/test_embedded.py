"""What is peculiar to the directory and to SQLite."""

import asyncio
import contextlib
import errno
import fcntl
import os
import sqlite3
import subprocess
import sys
import threading

import pytest

from ebbtide.store import disk, sqlite, sqlite_files
from ebbtide.store.backends import open_blobs, open_records
from ebbtide.store.blobs import BlobsError
from ebbtide.store.directory import create
from ebbtide.store.records import DeposedError, RecordsError, SqliteSpec


def test_a_put_syncs_the_file_before_naming_it_and_then_every_folder(tmp_path, monkeypatch):
    blobs, synced = open_blobs(create(tmp_path)), []
    monkeypatch.setattr(os, "fsync", lambda fd: synced.append(os.readlink(f"/proc/self/fd/{fd}")))
    blobs.put("a/b/c", [b"x"])
    assert synced[0].startswith(f"{tmp_path}/.drafts/")
    assert synced[1:] == [f"{tmp_path}/a/b", f"{tmp_path}/a", str(tmp_path)]


@pytest.mark.parametrize("refused", [False, True])
@pytest.mark.parametrize("tail", [0, 4097])
def test_a_large_object_bypasses_the_page_cache_if_the_file_system_lets_it(refused, tail, tmp_path, monkeypatch):
    blobs, asked, control, write = open_blobs(create(tmp_path)), [], fcntl.fcntl, os.write

    def watched(descriptor, command, flags=0):
        if flags & os.O_DIRECT:
            asked.append(descriptor)
            if refused:
                raise OSError(errno.EINVAL, "Invalid argument")
        return control(descriptor, command, flags)

    monkeypatch.setattr(fcntl, "fcntl", watched)
    monkeypatch.setattr(os, "write", lambda descriptor, data: write(descriptor, data[: 3 << 20]))
    parts = [os.urandom(size) for size in (1, 0, 2 * disk.DIRECT_BYTES + 76, disk.DIRECT_BYTES - 77, tail)]
    blobs.put("small", [b"x"])
    assert not asked
    blobs.put("large", parts)
    assert asked and bytes(blobs.get("large")) == b"".join(parts)


def test_a_dead_writers_draft_and_empty_folders_are_collected(tmp_path):
    blobs = open_blobs(create(tmp_path))
    blobs.put("a/b/c", [b"x"])
    for name in ("dead", "live"):
        (tmp_path / ".drafts" / name).write_bytes(b"half")
    os.utime(tmp_path / ".drafts/dead", (0, 0))
    blobs.delete(["a/b/c"])
    assert sorted(str(path.relative_to(tmp_path)) for path in tmp_path.rglob("*")) == [".drafts", ".drafts/live"]


@pytest.mark.parametrize("size", [100_000, 2 * disk.DIRECT_BYTES])
def test_a_full_disk_is_an_error_that_leaves_nothing(size, tmp_path):
    create(tmp_path)
    script = f"""
import resource
from ebbtide.store.backends import *
from ebbtide.store.blobs import *
resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
try:
    open_blobs(DirectorySpec({str(tmp_path)!r})).put("a/b", [bytes({size})])
except BlobsError as error:
    print(error)
"""
    assert "cannot write a/b" in subprocess.check_output([sys.executable, "-c", script], text=True)
    assert [path for path in tmp_path.rglob("*") if path.is_file()] == []


def test_a_folder_that_is_gone_is_unreachable_and_hides_nothing(tmp_path):
    spec = create(tmp_path / "blobs")
    blobs = open_blobs(spec)
    blobs.put("a/b", [b"x"])
    (tmp_path / "blobs").rename(tmp_path / "away")
    blobs = open_blobs(spec)  # as a new attempt's worker does
    for call in (lambda: blobs.get("a/b"), lambda: blobs.keys("a/"), lambda: blobs.put("a/c", [])):
        with pytest.raises(BlobsError):
            call()
    (tmp_path / "away").rename(tmp_path / "blobs")
    assert bytes(blobs.get("a/b")) == b"x"


async def test_a_leader_stuck_inside_a_transaction_is_succeeded(tmp_path):
    spec, stuck, released = SqliteSpec(sqlite.create(tmp_path).path, lease_s=0.3), threading.Event(), threading.Event()
    first, second = open_records(spec), open_records(spec)
    old = await first.lead("old")
    await old.commit({"key": b"confirmed"})

    def stall_after_writing():
        yield [("key", b"late")]
        stuck.set()
        released.wait()

    late = asyncio.create_task(old.write_steps(stall_after_writing()))
    await asyncio.to_thread(stuck.wait)
    old._heartbeat.cancel()  # a paused process stops beating too
    try:
        new = await second.lead("new")
        await new.commit({"other": b"new"})
    finally:
        released.set()
    with pytest.raises(DeposedError):
        await late
    assert await new.load("") == {"key": b"confirmed", "other": b"new"}
    await first.close()
    await second.close()
    assert sorted(os.listdir(tmp_path)) == ["2.claim", "2.sqlite", "2.sqlite-wal", sqlite.RESERVE, sqlite.SPARE]


async def test_a_leader_that_is_paused_with_the_whole_file_locked_is_succeeded(tmp_path):
    spec = SqliteSpec(sqlite.create(tmp_path).path, lease_s=0.3)
    first, second = open_records(spec), open_records(spec)
    old = await first.lead("old")
    await old.commit({"key": b"confirmed"})
    old._thread.submit(old._database.execute, "PRAGMA locking_mode = EXCLUSIVE").result()  # as while it closes
    await old.commit({"last": b"in the log"})
    old._heartbeat.cancel()
    assert await (await second.lead("new")).load("") == {"key": b"confirmed", "last": b"in the log"}
    await first.close()
    await second.close()
    assert not list(tmp_path.glob("*.unlocked*"))


async def test_a_lone_controller_does_not_wait_out_the_lease(tmp_path):
    sqlite.create(tmp_path)
    script = f"""
import asyncio, os
from ebbtide.store.backends import *
from ebbtide.store.records import *
async def main():
    await (await open_records(SqliteSpec({str(tmp_path)!r})).lead("first")).commit({{"key": b"kept"}})
    os._exit(0)
asyncio.run(main())
"""
    subprocess.run([sys.executable, "-c", script], check=True)
    records = open_records(SqliteSpec(str(tmp_path), lease_s=1e9))
    assert await (await records.lead("second")).load("") == {"key": b"kept"}
    await records.close()


async def test_records_of_another_format_are_refused_and_kept(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "4.sqlite")) as database:
        database.execute("PRAGMA user_version = 9")
    with pytest.raises(RecordsError, match="format 9"):
        await open_records(SqliteSpec(str(tmp_path))).lead("only")
    assert (tmp_path / "4.sqlite").exists()


async def test_a_folder_of_records_that_is_gone_is_not_taken_for_an_empty_store(tmp_path):
    with pytest.raises(RecordsError, match="cannot use"):
        await open_records(SqliteSpec(str(tmp_path / "unmounted"))).lead("only")
    assert list(tmp_path.iterdir()) == []


def test_a_successor_does_not_merge_the_log_of_a_leader_that_may_be_writing(tmp_path):
    sqlite_files.create(source := tmp_path / "1.sqlite")
    script = "import sqlite3, sys\nwith sqlite3.connect(sys.argv[1]) as db: db.execute(sys.argv[2])\ninput('\\n')"
    command = [sys.executable, "-c", script, source, "INSERT INTO records VALUES ('a', 'b')"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as leader:
        leader.stdout.readline()
        before = source.read_bytes()
        sqlite_files.pass_on(source, tmp_path / "2.sqlite")
        assert source.read_bytes() == before
        leader.communicate(b"\n")
    with contextlib.closing(sqlite_files.connect(tmp_path / "2.sqlite")) as copy:
        assert list(sqlite_files.rows(copy, "records")) == [(b"a", b"b")]
