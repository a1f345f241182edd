"""Records that are restored beside a checkpoint store which has lived on."""

import asyncio
import math
import shutil
import sqlite3
from contextlib import closing

import pytest

from ebbtide.control.core.controller import Controller
from ebbtide.store import marks
from ebbtide.store.backends import open_blobs
from tests.control.served import SUBMISSION, serving
from tests.control.test_archive import archive, delete, ended


@pytest.mark.parametrize("restored", [["records"], ["blobs"], ["records", "blobs"]])
async def test_only_those_are_warned_of_and_keep_jobs_from_giving_up_checkpoints(restored, tmp_path, monkeypatch):
    async def until(holds):
        async with asyncio.timeout(30):
            while not await holds():
                await asyncio.sleep(0.02)

    async def has_counted():
        return set(marks.terms_in(open_blobs(rig.leader.blobs), "test").values()) == {count}

    async def has_judged():
        warnings[:] = (await rig.ok("GET", "/health"))["warnings"]
        return any("are older" in one for one in warnings) or (arrivals and arrivals[-1] < math.inf)

    arrivals, warnings = [], []
    monkeypatch.setattr(Controller, "store_arrived", lambda _, at, *more: arrivals.append(at))
    async with serving(tmp_path) as rig:
        for count in 1, 2:
            await until(has_counted)
            await rig.stop(rig.leader.name)
            for name in restored:
                if count == 1:
                    shutil.copytree(tmp_path / name, tmp_path / f"{name}.backup")
                else:
                    shutil.rmtree(tmp_path / name)
                    shutil.copytree(tmp_path / f"{name}.backup", tmp_path / name)
            arrivals.clear()
            await rig.start(rig.leader, leading=True)
        await until(has_judged)
        assert any("are older" in one for one in warnings) == (restored == ["records"]) == (min(arrivals) == math.inf)


async def warns_of(rig, words):
    async with asyncio.timeout(30):
        while not any(words in one for one in (await rig.ok("GET", "/health"))["warnings"]):
            await asyncio.sleep(0.02)


async def test_no_job_starts_under_them(tmp_path):
    """It may have completed since, or have later checkpoints, which a new attempt would delete."""
    async with serving(tmp_path) as rig:
        await rig.ok("POST", "/v1/jobs", SUBMISSION)
        await rig.ok("POST", "/v1/jobs/plume/cancel")
        await rig.job(lambda status: status["state"] == "cancelled")
        await rig.stop(rig.leader.name)
        marks.mark_regardless(rig.leader.blobs, "test")
        marks.note_term(open_blobs(rig.leader.blobs), "test", 100, [])
        await rig.start(rig.leader, leading=True)
        await warns_of(rig, "are older")
        await rig.ok("POST", "/v1/jobs/plume/resume")
        await rig.job(lambda status: not status["workers"] and "of different times" in status["reason"])


async def test_records_from_earlier_in_the_same_leader_term_are_warned_of(tmp_path, monkeypatch):
    async def counted(more_than):
        while (count := max(marks.terms_in(open_blobs(rig.leader.blobs), "test").values(), default=0)) <= more_than:
            await asyncio.sleep(0.02)
        return count

    monkeypatch.setattr("ebbtide.control.shell.ownership._CHECK_EVERY_S", 0.05)
    async with serving(tmp_path) as rig, asyncio.timeout(30):
        at_snapshot, live = await counted(0), max((tmp_path / "records").glob("*.sqlite"))
        (snapshot := tmp_path / "snapshot").mkdir()
        with closing(sqlite3.connect(live)) as source, closing(sqlite3.connect(snapshot / live.name)) as copy:
            source.backup(copy)
        await rig.ok("POST", "/v1/jobs", SUBMISSION)
        await counted(at_snapshot)
        await rig.stop(rig.leader.name)
        shutil.rmtree(tmp_path / "records")
        snapshot.rename(tmp_path / "records")
        await rig.start(rig.leader, leading=True)
        await warns_of(rig, "are older")


@pytest.mark.parametrize("case", ["it has gone back", "a new copy", "no job has changed"])
async def test_no_job_starts_in_the_folder_that_a_missing_mount_shows(case, tmp_path, monkeypatch):
    async def counted(more_than):
        while (count := max(marks.terms_in(open_blobs(rig.leader.blobs), "test").values(), default=0)) <= more_than:
            await asyncio.sleep(0.02)
        return count

    async def restart(change):
        await rig.stop(rig.leader.name)
        change()
        await rig.start(rig.leader, leading=True)

    monkeypatch.setattr("ebbtide.control.shell.ownership._CHECK_EVERY_S", 0.05)
    store, under, disk = tmp_path / "blobs", tmp_path / "under", tmp_path / "disk"
    async with serving(tmp_path) as rig, asyncio.timeout(60):
        count = await counted(0)
        await restart(lambda: shutil.copytree(store.rename(under), store))
        count = await counted(count)
        await restart(lambda: None)
        count = await counted(count)
        if case != "no job has changed":
            await rig.ok("POST", "/v1/jobs", SUBMISSION)
            count = await counted(count)
        put_back = shutil.copytree if case == "a new copy" else shutil.move
        await restart(lambda: store.rename(disk) and put_back(under, store))
        if case == "it has gone back":
            await warns_of(rig, "is older")
            assert (await rig.ask("POST", "/v1/jobs", SUBMISSION))[0] == 409
            await restart(lambda: store.rename(under) and disk.rename(store))
        await counted(count)
        await rig.ok("POST", "/v1/jobs", SUBMISSION)


def test_nothing_is_archived_or_erased_while_the_stores_differ_in_age(world):
    archive(world, deleted := ended(world))
    job = ended(world)
    world.core.set_stores_differ(world.now, True)
    before = dict(world.blobs.objects)
    delete(world, deleted)
    world.run(100)
    assert world.blobs.objects == before and job in world.core.jobs
    world.core.set_stores_differ(world.now, False)
    archive(world, job)
    assert not world.blobs.keys(f"jobs/{deleted}/")


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_job_gets_no_workers_while_the_stores_differ_in_age(world, has_begun):
    job = world.start() if has_begun else world.submit()
    world.core.set_stores_differ(world.now, True)
    world.run(100)
    assert not world.tasks(job)
    world.core.set_stores_differ(world.now, False)
    world.until(lambda: world.status(job).state == "running", 100)
