"""Archived jobs, deletion and the room in the store, through the HTTP API."""

import asyncio
from unittest import mock

import msgspec
import pytest

from ebbtide.base.history import DIRECTORY_VARIABLE
from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import archiver, garbage
from ebbtide.protocol import api
from ebbtide.store.blobs import BlobsError, Space
from ebbtide.store.directory import DirectoryBlobs
from tests.conftest import globbed
from tests.control.served import SUBMISSION


@pytest.fixture(autouse=True)
def _quick_and_with_a_history(monkeypatch, tmp_path):
    monkeypatch.setenv(DIRECTORY_VARIABLE, str(tmp_path / "history"))
    monkeypatch.setattr(archiver, "LINGER_S", 0.0)
    monkeypatch.setattr(archiver, "_UPDATE_EVERY_S", 0.0)
    monkeypatch.setattr(archiver, "RETRY_S", 0.1)
    monkeypatch.setattr(garbage, "RETRY_S", 0.1)


async def archived(rig, tmp_path, count):
    """Submits and cancels jobs, and returns their ids once a new leader has them only in the archive."""
    await rig.ok("POST", "/v1/pool", {"max_machines": 0})
    ids = []
    for number in range(count):
        ids.append((await rig.ok("POST", "/v1/jobs", SUBMISSION, key=f"run-{number}"))["id"])
        await rig.ok("POST", f"/v1/jobs/{ids[-1]}/cancel")
    async with asyncio.timeout(30):
        while "".join(path.read_text() for path in tmp_path.glob("history/*")).count('"archived"') < count:
            await asyncio.sleep(0.05)
    await restart(rig)
    return ids


async def restart(rig):
    await rig.stop(rig.leader.name)
    await rig.start(rig.leader, leading=True)


async def ids_of(rig, query=""):
    return [job["id"] for job in await rig.ok("GET", f"/v1/jobs?{query}")]


async def test_archived_jobs_are_listed_in_pages_found_and_resumed(rig, tmp_path):
    ids = await archived(rig, tmp_path, 5)
    assert (await rig.ok("POST", f"/v1/jobs/{ids[2]}/resume"))["state"] == "queued"
    assert await ids_of(rig) == ids
    page = msgspec.convert(await rig.ok("GET", "/v1/jobs?limit=2"), list[api.JobSummary])
    assert [job.id for job in page] == ids[3:] and page[0].stored_bytes > 0
    assert await ids_of(rig, f"limit=2&before={api.list_position(page[0])}") == ids[1:3]
    assert await ids_of(rig, f"limit=1&match={ids[0].upper()}") == ids[:1]
    assert await ids_of(rig, "state=queued,failed") == [ids[2]]
    assert (await rig.ok("GET", "/v1/jobs/plume"))["id"] == ids[-1]
    assert "cancelled" in (await rig.ok("GET", f"/v1/jobs/{ids[0]}/logs"))["lines"][-1]["text"]
    assert 'ebbtide_jobs{state="cancelled"} 4.0' in await rig.ok("GET", "/metrics")


async def test_a_submission_id_counts_after_its_job_is_archived(rig, tmp_path):
    (job,) = await archived(rig, tmp_path, 1)
    again = await rig.ok("POST", "/v1/jobs", SUBMISSION, key="run-0")
    assert (again["id"], again["state"]) == (job, "cancelled")
    assert (await rig.ask("POST", "/v1/jobs", {**SUBMISSION, "code": ""}, key="run-0"))[0] == 409


async def test_with_the_store_down_an_archived_job_is_not_called_unknown(rig, tmp_path):
    (job,) = await archived(rig, tmp_path, 1)
    (tmp_path / "blobs").rename(tmp_path / "unmounted")
    for method, path, body in [("GET", f"/{job}", None), ("GET", "", None), ("POST", "", SUBMISSION)]:
        status, problem = await rig.ask(method, f"/v1/jobs{path}", body, key="run-0")
        assert (status, "the checkpoint store" in problem["error"]) == (503, True)
    assert await ids_of(rig, "state=running") == []
    (tmp_path / "unmounted").rename(tmp_path / "blobs")
    assert await ids_of(rig) == [job]


async def test_damage_costs_only_a_job_whose_two_copies_are_both_lost(rig, tmp_path):
    lost, kept = await archived(rig, tmp_path, 2)
    blobs = tmp_path / "blobs"
    for path in [*blobs.glob(f"jobs/{lost}.*/ended-*"), min(blobs.glob(f"jobs/{kept}.*/ended-*"))]:
        data = path.read_bytes()
        path.write_bytes(data[:-1] + bytes([data[-1] ^ 0x55]))
    assert "damaged" in (await rig.ask("GET", f"/v1/jobs/{lost}"))[1]["error"]
    assert await rig.ok("POST", f"/v1/jobs/{lost}/delete?wait=30") == {"job": lost, "erased": True}
    assert not list(blobs.glob(f"jobs/{lost}*"))
    for path in globbed(blobs, "archive/*/*"):
        path.unlink()
    await restart(rig)
    async with asyncio.timeout(30):
        while (answer := await rig.ask("GET", f"/v1/jobs/{kept}"))[0] == 503:
            await asyncio.sleep(0.05)
    assert answer[1]["state"] == "cancelled"


async def test_a_nearly_full_store_refuses_new_jobs_and_names_what_could_go(rig, tmp_path, monkeypatch):
    (job,) = await archived(rig, tmp_path, 1)
    monkeypatch.setattr(DirectoryBlobs, "space", lambda _: Space(free_bytes=4 << 20, total_bytes=100 << 20))
    status, problem = await rig.ask("POST", "/v1/jobs", SUBMISSION)
    assert status == 409 and all(word in problem["error"] for word in ("4.0 MiB is free", "ebbtide delete", job))
    assert (await rig.ok("POST", "/v1/jobs", SUBMISSION, key="run-0"))["id"] == job


async def test_a_resumed_job_is_steered_by_name_without_the_store_unless_it_has_a_later_namesake(rig, tmp_path):
    older, newest = await archived(rig, tmp_path, 2)
    await rig.ok("POST", f"/v1/jobs/{older}/resume")
    assert (await rig.ok("GET", "/v1/jobs/plume"))["id"] == newest
    await rig.ok("POST", f"/v1/jobs/{newest}/resume")
    with mock.patch.object(Catalogue, "find", side_effect=BlobsError("it is down")):
        assert (await rig.ok("POST", "/v1/jobs/plume/suspend"))["id"] == newest
