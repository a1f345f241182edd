"""The controller's part in `ebbtide put`: it numbers each edit once, and keeps the boundary at which it was taken."""

import base64

import pytest
from msgspec import structs

from ebbtide.control.core import archiver
from ebbtide.control.core.job_events import edits
from ebbtide.control.core.lifecycle import Event
from ebbtide.control.core.requests.refusals import ConflictError
from ebbtide.job.spec import Program
from ebbtide.protocol.control import Taken
from ebbtide.store.backends import open_blobs
from ebbtide.store.chunks import ChunkReader
from ebbtide.store.edits import read_edit
from tests.control.served import SUBMISSION
from tests.control.test_rights import leaders, until  # noqa: F401

EDIT = {"files": [{"name": "system/controlDict", "data": base64.b64encode(b"stopAt writeNow;").decode()}]}


def put(world, job, key, name="contents"):
    world.commands.put(world.now, key, job, f"{key}-{name}", "deck", world.core.jobs[job].full_id)
    world.flush()


def test_an_edit_is_numbered_once_whoever_leads_and_reaches_the_coordinator(world):
    job = world.start()
    world.run(5)
    put(world, job, "a")
    world.take_over()
    put(world, job, "a")
    put(world, job, "b")
    with pytest.raises(ConflictError, match="different request"):
        put(world, job, "a", "other contents")
    world.core.keys.known.pop("a")
    put(world, job, "a")
    world.run(3)
    directed = world.coordinator(job).directive.edits
    assert [edit.name for edit in directed] == ["a-contents", "b-contents"] and directed[0].not_before > 0
    assert (world.status(job).edit.number, world.status(job).edit.state) == (2, "waiting")


def test_the_newest_attempts_boundary_is_kept_and_logged_once(world):
    job = world.core.jobs[world.start()]
    put(world, job.id, "a")
    for taken in Taken(1, 7), Taken(1, 7), Taken(2, 5), Taken(1, 7):
        edits.record_taken(job, world.now, {1: taken, 9: taken})
    world.flush()
    said = [line.text for _, line in job.log.lines if "took edit" in line.text]
    assert said == ["took edit 1, after 7 iterations\n", "took edit 1 again, after 5 iterations\n"]
    world.take_over()
    assert world.status(job.id).edit.iteration == 5


def test_a_job_takes_only_so_many_edits(world, monkeypatch):
    monkeypatch.setattr(edits, "MAX_EDITS", 1)
    put(world, job := world.start(), "a")
    with pytest.raises(ConflictError, match="which is the limit"):
        put(world, job, "b")


async def test_an_archived_jobs_edit_is_stored_before_the_answer_and_goes_with_the_job(rig, leaders, monkeypatch):  # noqa: F811
    monkeypatch.setattr(archiver, "LINGER_S", 0.0)
    monkeypatch.setattr(archiver, "_UPDATE_EVERY_S", 0.0)
    await rig.ok("POST", "/v1/pool", {"max_machines": 0})
    job, blobs = (await rig.ok("POST", "/v1/jobs", SUBMISSION))["id"], open_blobs(rig.leader.blobs)
    await rig.ok("POST", f"/v1/jobs/{job}/cancel")
    for _ in range(2):
        await until(lambda: job not in leaders[-1].core.jobs)
        assert (await rig.ok("POST", f"/v1/jobs/{job}/edits", EDIT, key="once"))["number"] == 1
    _, folder, _, name = min(key for key in blobs.keys("jobs/") if "/edits/" in key).split("/")
    (file,) = read_edit(blobs, folder, name)
    assert ChunkReader(blobs).read(file.stored) == b"stopAt writeNow;"
    assert (await rig.ok("GET", f"/v1/jobs/{job}/edits/1"))["state"] == "waiting"
    assert (await rig.ok("POST", f"/v1/jobs/{job}/delete?wait=20"))["erased"]
    assert (await rig.ask("POST", f"/v1/jobs/{job}/edits", EDIT, key="late"))[0] == 404
    assert not blobs.keys("jobs/")


@pytest.mark.parametrize("is_key_forgotten", [False, True])
async def test_a_repeat_after_the_jobs_deletion_gets_the_first_answer(rig, leaders, is_key_forgotten):  # noqa: F811
    await rig.ok("POST", "/v1/pool", {"max_machines": 0})
    job = (await rig.ok("POST", "/v1/jobs", SUBMISSION))["id"]
    first = await rig.ok("POST", path := f"/v1/jobs/{job}/edits", EDIT, key="first")
    await rig.ok("POST", path, EDIT, key="second")
    if is_key_forgotten:
        del leaders[-1].core.keys.known["first"]
    assert await rig.ok("POST", path, EDIT, key="first") == first
    await rig.ok("POST", f"/v1/jobs/{job}/cancel")
    assert (await rig.ok("POST", f"/v1/jobs/{job}/delete?wait=20"))["erased"]
    assert await rig.ok("POST", path, EDIT, key="first") == first
    assert not open_blobs(rig.leader.blobs).keys("jobs/")


@pytest.mark.parametrize(
    "files",
    [
        [],
        [{"name": ""}],
        [{"name": "a/"}],
        [{"name": "a/../../b"}],
        [{"name": "a\0"}],
        [{"name": "a", "mode": 0o4755}],
        [{"name": "a", "contents": "YQ=="}],
        [{"name": "a", "stored": ["../state/x", 1, 0, 1, "AAAAAAAAAAA="]}],
        [{"name": "a", "stored": ["0" * 24, 1, 0, 2, "AAAAAAAAAAA="]}],
    ],
)
async def test_a_bad_edit_is_refused(rig, files):
    job = (await rig.ok("POST", "/v1/jobs", SUBMISSION))["id"]
    assert (await rig.ask("POST", f"/v1/jobs/{job}/edits", {"files": files}))[0] == 400
    assert (await rig.ok("GET", f"/v1/jobs/{job}"))["edit"] is None


def test_a_programs_edit_is_shown_as_taken_only_once_a_save_holds_it(world):
    job = world.core.jobs[world.start()]
    world.until(lambda: job.work.saved_iteration)
    job.spec = structs.replace(job.spec, program=Program(["solver"]))
    job.record.iteration = put_at = job.work.saved_iteration + 3
    edits.add(job, world.now, "first", "STOP")
    edits.record_taken(job, world.now, {1: Taken(job.record.term, put_at)})
    assert edits.status(job, 1).state == "saving"
    job.attempt.unsavable = "it holds a socket"
    assert edits.status(job, 1).state == "unsaved"
    edits.record_taken(job, world.now, {1: Taken(job.record.term + 1, job.work.saved_iteration)})
    assert edits.status(job, 1).state == "taken" and edits.status(job, 1).is_early


@pytest.mark.parametrize(("beyond_the_end", "state"), [(0, "taken"), (1, "missed")])
def test_an_edit_is_missed_if_a_python_job_has_gone_back_and_ended_before_it(world, beyond_the_end, state):
    job = world.core.jobs[world.start()]
    world.until(lambda: job.work.saved_iteration)
    edits.add(job, world.now, "first", "deck")
    edits.record_taken(job, world.now, {1: Taken(job.record.term, job.work.saved_iteration + beyond_the_end)})
    job.end(world.now, Event.COMPLETE)
    is_logged = any("before it could take edit 1" in line.text for _, line in job.log.lines)
    assert (edits.status(job, 1).state, is_logged) == (state, state == "missed")
