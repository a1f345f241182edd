"""Records that are restored beside a checkpoint store which has lived on."""

import asyncio
import math
import os
import shutil
import sqlite3
import subprocess
import time
from contextlib import closing

import pytest

from ebbtide.control.core.controller import Controller
from ebbtide.store import marks, witness
from ebbtide.store.backends import open_blobs
from ebbtide.store.blobs import DirectorySpec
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


@pytest.mark.parametrize("is_restored", [False, True])
async def test_a_restore_that_only_renames_the_backup_is_noticed_for_good(is_restored, tmp_path, monkeypatch):
    async def lead():
        told.clear()
        await rig.start(rig.leader, leading=True)
        async with asyncio.timeout(30):
            while not told:
                await asyncio.sleep(0.02)
        await rig.stop(rig.leader.name)
        return told[0]

    def store_arrived(core, *arguments, real=Controller.store_arrived):
        real(core, *arguments)
        told.extend({core._context.store.copied_at} - {math.inf})

    told, folders = [], [tmp_path / "records", tmp_path / "blobs"]
    monkeypatch.setattr(Controller, "store_arrived", store_arrived)
    async with serving(tmp_path) as rig:
        await rig.stop(rig.leader.name)
        await lead()
        for folder in folders:
            shutil.copytree(folder, folder.with_suffix(".backup"))
        await lead()
        stopped_at = time.time()
        for folder in folders if is_restored else ():
            shutil.rmtree(folder)
            folder.with_suffix(".backup").rename(folder)
        until = await lead()
        assert (until > stopped_at) == is_restored
        assert await lead() == until
        witness.note_count(path := witness.path_of("test", rig.leader.blobs), 1000)
        os.utime(path, (until - 1, until - 1))  # as on a host that has last led before that restore or copy
        assert await lead() == until


def test_a_new_mode_or_link_does_not_pass_for_a_copy_of_the_store(tmp_path):
    marks.mark_regardless(spec := DirectorySpec(str(tmp_path / "store")), "test")
    mark, made_at = tmp_path / "store/owners/test", marks.copied_at(spec, "test")
    keeps_births = subprocess.check_output(["stat", "-c", "%W", mark]).strip() != b"0"
    time.sleep(0.05)
    subprocess.run(
        "cp -al store linked && chmod -R u+w store && cp -a store copy", shell=True, cwd=tmp_path, check=True
    )
    assert (marks.copied_at(spec, "test") == made_at) == keeps_births
    assert marks.copied_at(DirectorySpec(str(tmp_path / "copy")), "test") > made_at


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
