"""Damage to the SQLite records is mended or named, and copies of their folder are never silently mixed."""

import asyncio
import contextlib
import math
import os
import shutil
import sqlite3

import pytest

from ebbtide.store import sqlite
from ebbtide.store.backends import open_records
from ebbtide.store.records import DamagedRecordsError, RecordsError, SqliteSpec

RECORDS = {"specs/a": b"200 iterations", "archive/root": b"root", **{f"keys/{n}": bytes(300) for n in range(50)}}


@contextlib.asynccontextmanager
async def leading(folder):
    records = open_records(SqliteSpec(str(folder)))
    try:
        yield await records.lead("test")
    finally:
        await records.close()


async def loaded(folder):
    async with leading(folder) as term:
        return await term.load("")


def run_sql(folder, statement):
    (path,) = folder.glob("*.sqlite")
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        return database.execute(statement).fetchall()


@pytest.fixture
async def folder(tmp_path):
    sqlite.create(tmp_path / "records")
    async with leading(tmp_path / "records") as term:
        await term.commit(RECORDS)
    return tmp_path / "records"


FAULTS = [
    "UPDATE {} SET value = CAST(substr(value, 1, 9) || '201 iterations' AS BLOB) WHERE key = CAST('specs/a' AS BLOB)",
    "UPDATE {} SET key = CAST('specs/c' AS BLOB) WHERE key = CAST('specs/a' AS BLOB)",
    "DELETE FROM {} WHERE key = CAST('archive/root' AS BLOB)",
    "DELETE FROM {} WHERE key = CAST('.digest' AS BLOB)",
    "DELETE FROM {}",
]


@pytest.mark.parametrize("fault", FAULTS)
async def test_damage_to_one_copy_is_mended_before_the_other_can_follow(fault, folder):
    for table in sqlite.TABLES:
        run_sql(folder, fault.format(table))
        assert await loaded(folder) == RECORDS


async def test_two_copies_that_are_damaged_in_different_records_make_a_whole_one(folder):
    run_sql(folder, FAULTS[0].format("records"))
    run_sql(folder, FAULTS[2].format("copies"))
    assert await loaded(folder) == RECORDS


@pytest.mark.parametrize("fault, named", [(FAULTS[0], "specs/a is damaged"), (FAULTS[2], "a record is missing")])
async def test_damage_to_both_copies_is_named_every_time(fault, named, folder):
    for table in sqlite.TABLES:
        run_sql(folder, fault.format(table))
    for _ in range(2):
        with pytest.raises(DamagedRecordsError, match=named):
            await loaded(folder)


async def test_any_one_page_may_be_lost(folder, tmp_path):
    (path,) = folder.glob("*.sqlite")
    for page in range(path.stat().st_size // 4096):
        damaged = shutil.copytree(folder, tmp_path / f"page-{page}")
        with (damaged / path.name).open("r+b") as file:
            os.pwrite(file.fileno(), bytes(4096), page * 4096)
        assert await loaded(damaged) == RECORDS


async def test_a_bit_may_flip_anywhere_in_the_first_page(folder, tmp_path):
    (path,) = folder.glob("*.sqlite")
    sound = path.read_bytes()
    used = [at for at in range(4096) if (at < 120 or sound[at]) and at not in range(60, 64)]  # those are the format
    for at in used:
        (damaged := tmp_path / f"byte-{at}").mkdir()
        (damaged / path.name).write_bytes(sound[:at] + bytes([sound[at] ^ 1 << at % 8]) + sound[at + 1 :])
        async with leading(damaged) as term:
            assert await term.load("") == RECORDS, at
            await term.commit({"new": bytes(9000)})
        shutil.rmtree(damaged)


async def test_damage_to_the_log_of_a_crashed_leader_loses_no_older_commit(folder, tmp_path):
    async with leading(folder) as term:
        for number in range(20):
            await term.commit({"specs/a": b"%d" % number})
        while term._tidy_at < math.inf:
            await asyncio.sleep(0.05)
        await term._run(lambda: shutil.copytree(folder, tmp_path / "crashed"))
    (log,) = (tmp_path / "crashed").glob("*-wal")
    for at in range(100, log.stat().st_size, 50_000):
        damaged = shutil.copytree(log.parent, tmp_path / f"at-{at}")
        with (damaged / log.name).open("r+b") as file:
            os.pwrite(file.fileno(), b"rot", at)
        assert await loaded(damaged) == RECORDS | {"specs/a": b"19"}


async def test_damage_to_the_log_just_after_a_commit_loses_nothing(folder, tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite, "TIDY_S", 3600)  # so that the crash comes first on any host
    async with leading(folder) as term:
        for number in range(5):
            await term.commit({"specs/a": b"%d" % number, "large": bytes([number]) * 9000})
        await term._run(lambda: shutil.copytree(folder, tmp_path / "crashed"))
    (log,) = (tmp_path / "crashed").glob("*-wal")
    for at in 0, 20, *range(40, log.stat().st_size, 5000):
        damaged = shutil.copytree(log.parent, tmp_path / f"at-{at}")
        with (damaged / log.name).open("r+b") as file:
            os.pwrite(file.fileno(), b"rot", at)
        assert await loaded(damaged) == RECORDS | {"specs/a": b"4", "large": b"\4" * 9000}, at


async def test_an_empty_folder_is_not_a_new_store(tmp_path):
    with pytest.raises(RecordsError, match="holds no database"):
        await loaded(tmp_path)
    assert not os.listdir(tmp_path)


async def test_a_copy_of_the_stopped_store_over_one_of_the_running_store_has_the_newest_records(folder, tmp_path):
    async with leading(folder) as term:
        await term.commit({"specs/a": b"early"})
        shutil.copytree(folder, tmp_path / "backup")
        await term.commit({"specs/a": b"late"})
    shutil.copytree(folder, tmp_path / "backup", dirs_exist_ok=True)
    assert await loaded(tmp_path / "backup") == RECORDS | {"specs/a": b"late"}


async def test_a_backup_that_is_copied_over_newer_records_is_refused_and_kept(folder, tmp_path):
    shutil.copytree(folder, tmp_path / "backup")
    async with leading(folder) as term:
        await term.commit({"specs/a": None})
    shutil.copytree(tmp_path / "backup", folder, dirs_exist_ok=True)
    for _ in range(2):
        with pytest.raises(RecordsError, match=r"Keep either 1\.\* \(older\) or 2\.\* \(newer\)"):
            await loaded(folder)
    for path in folder.glob("2.*"):
        path.unlink()
    assert await loaded(folder) == RECORDS
