"""Ended jobs leave memory and the records for the archive, and go for good only when someone says so."""

import math
import random
import weakref

import pytest
from msgspec import structs

from ebbtide.base.job_ids import full_id
from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import records, store_requests
from ebbtide.control.core.archiver import READERS_S
from ebbtide.control.core.job_log import LogSnapshot
from ebbtide.control.core.requests.refusals import BusyError, ConflictError, UnknownError
from ebbtide.control.core.storage import tightest
from ebbtide.control.core.store_requests import Discard
from ebbtide.control.store_io import perform
from ebbtide.protocol.api import LogLine, job_id
from ebbtide.store.blobs import Space
from ebbtide.store.bundle import FILES_SUFFIX
from tests.control.archived import archived_entry
from tests.control.world import World


def ended(world, name="job"):
    """A job that is cancelled in the queue, and has one object."""
    world.run(0.05)
    job = world.submit(name=name)
    world.blobs.put(f"jobs/{job}/output/1", [bytes(1000)])
    world.commands.cancel(world.now, world.key(), job)
    return job


def archive(world, *jobs):
    world.until(lambda: not any(job in world.core.jobs for job in jobs), 60)
    world.run(0.1)


def listed(world):
    entries = Catalogue(world.blobs).by_submission(world.core.archiver.view())
    return [*(entry.id for entry in entries), *world.core.jobs]


def delete(world, name, key=None):
    return world.commands.delete(world.now, key or world.key(), name, archived_entry(world.core, world.blobs, name))


def resume(world, job):
    with world.restoring(job):
        world.commands.resume(world.now, world.key(), job)


def objects(world, job):
    return [key for key in world.blobs.objects if key.startswith((f"jobs/{job}/", f"jobs/{job}."))]


def saved_and_cancelled(world):
    """Returns the job, and the keys of its checkpoints: three, of which it has recorded the last two."""
    job = world.start()
    world.scale(job, 3)
    world.until(lambda: world.status(job).saved == 15)
    world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "cancelled")
    iterations = [5, *(ref.iteration for ref in world.core.jobs[job].record.checkpoints)]
    keys = [f"jobs/{job}/state/{iteration:012d}-1-a" for iteration in iterations]
    for key in keys:
        world.blobs.put(key, [bytes(100)])
    return job, keys


def test_an_ended_job_leaves_with_two_checkpoints_and_reads_the_same_a_year_later(world):
    job, keys = saved_and_cancelled(world)
    before, log, cost = world.status(job), world.core.jobs[job].log.snapshot(), world.cost()
    archive(world, job)
    assert [key for key in world.store if job in key] == []
    assert [key in world.blobs.objects for key in keys] == [False, True, True]
    world.now += 365 * 86400
    world.take_over()
    world.run(5)
    after = world.status(job)
    live = dict.fromkeys(["stored_bytes", "request", "load", "upper", "lower", "slack_s"])
    assert structs.replace(after, **live) == structs.replace(before, **live)
    assert after.stored_bytes == sum(len(world.blobs.objects[key]) for key in objects(world, job))
    with world.restoring("job"):
        assert world.commands.find("job").log.snapshot() == log
    assert world.cost()["job"] == cost["job"] > 0
    assert not world.core.jobs


def test_an_archived_job_resumes_with_its_log_and_is_listed_once(world):
    job, _ = saved_and_cancelled(world)
    saved, resizes = world.status(job).saved, world.core.jobs[job].log.snapshot().resizes
    archive(world, job)
    resume(world, job)
    assert listed(world) == [job] and world.core.archiver.totals.jobs == 0
    world.run(0.1)
    world.take_over()
    world.until(lambda: world.status(job).saved > saved)
    log = world.core.jobs[job].log.snapshot()
    assert log.resizes == resizes != [] and any("cancelled" in line.text for _, line in log.lines)
    world.commands.cancel(world.now, world.key(), job)
    archive(world, job)
    assert listed(world) == [job] and world.status(job).saved > saved
    assert len([key for key in objects(world, job) if "/ended-" in key]) == 2


def test_a_name_means_the_newest_job_wherever_each_is_kept(world):
    oldest = world.start()
    older, newest = ended(world), ended(world)
    archive(world, older, newest)
    world.take_over()
    assert world.status("job").id == newest
    assert delete(world, "job", "once") == delete(world, "job", "once") == newest
    assert world.status("job").id == older
    delete(world, older)
    assert world.status("job").id == oldest


def test_running_jobs_are_found_by_name_while_the_store_is_down(world):
    archive(world, ended(world))
    job = world.start()
    world.blobs.down = True
    world.take_over()
    assert world.status("job").id == job


def test_ended_jobs_wait_in_the_records_while_the_store_is_down(world):
    job = ended(world)
    world.blobs.down = True
    world.run(30)
    world.take_over()
    world.run(30)
    assert world.status(job).state == "cancelled"
    world.blobs.down = False
    archive(world, job)
    assert listed(world) == [job]


def test_deleting_needs_no_room_and_failed_archiving_takes_none(world):
    archived = ended(world)
    archive(world, archived)
    waiting, kept = ended(world), ended(world)
    world.run(READERS_S / 10)
    before = dict(world.blobs.objects)
    world.blobs.capacity = sum(map(len, before.values())) + 1500
    world.run(20)
    assert world.blobs.objects == before
    world.blobs.capacity = 0
    delete(world, archived), delete(world, waiting)
    world.run(1)
    assert objects(world, archived) == objects(world, waiting) == []
    world.take_over()
    assert listed(world) == [kept] and world.core.archiver.totals.stored_bytes == 0
    world.blobs.capacity = math.inf
    archive(world, kept)
    world.run(5)
    assert listed(world) == [kept] and not [key for key in world.store if key.startswith(("erasing", "withdrawn"))]


def test_an_unfinished_job_is_not_deleted(world):
    job = world.start()
    for _ in ("running", "suspended"):
        with pytest.raises(ConflictError, match="has not ended"):
            delete(world, job)
        world.commands.suspend(world.now, world.key(), job)
        world.until(lambda: world.status(job).state == "suspended")


def test_a_late_copy_of_a_refused_deletion_deletes_nothing(world):
    job = world.submit()
    for _ in ("while it is queued", "once it has ended"):
        with pytest.raises(ConflictError, match="has not ended"):
            delete(world, job, "one key")
        world.commands.cancel(world.now, world.key(), job)
        world.run(1)
        world.take_over()


def test_what_a_dying_process_writes_after_the_deletion_goes_too(world):
    job = ended(world)
    delete(world, job)
    world.run(1)
    world.blobs.put(f"jobs/{job}/state/000000000001-1-late", [b"x"])
    with pytest.raises(BusyError, match="still being deleted"):
        world.submit(key="key-0")
    world.run(10)
    assert objects(world, job) == []
    assert world.submit(key="key-0") == job


@pytest.mark.parametrize("failover", [False, True])
def test_an_upload_that_a_deletion_has_erased_makes_no_job(world, failover):
    """Two submissions share a key. The quicker one's job is made, cancelled and deleted while the other uploads."""
    job = job_id("key-0")
    upload = world.core.uploads.begin(world.now, job)
    world.blobs.put(f"{records.code_key(full_id(job, upload), upload)}{FILES_SUFFIX}input-0.0", [b"input"])
    assert ended(world) == job
    spec, world.hold = world.core.jobs[job].spec, Discard
    delete(world, job)
    world.until(lambda: not world.core.retention.erasing, 60)
    world.run(1)
    for request in world.held:  # carried out, though the core has not heard so
        perform(world.blobs, request)
    assert not objects(world, job)
    if failover:
        world.take_over()
    with pytest.raises(BusyError, match="given up"):
        world.commands.submissions.submit(world.now, "key-0", spec, "checksum", upload)


def test_a_deleted_jobs_id_is_not_reused_while_a_machine_that_was_cut_off_may_run_it(world):
    job = world.start()
    world.silent.add(world.tasks(job)[0].machine)
    world.terminate_fails = True
    world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "cancelled", 200)
    delete(world, job)
    for _ in range(2):
        world.run(150)
        with pytest.raises(BusyError, match="still being deleted"):
            world.submit(key="key-0")
        world.take_over()
    world.terminate_fails = False
    world.until(lambda: not world.core.retention.erasing, 120)
    assert world.submit(key="key-0") == job


@pytest.mark.parametrize(
    "held",
    [store_requests.ListUnneeded, store_requests.DeleteKeys, store_requests.UpdateArchive, store_requests.CollectPages],
)
def test_the_late_store_requests_of_a_deposed_leader_harm_nothing(world, held):
    """Its successor deletes a job and is sent the same submission again, before the old leader's threads go on."""
    archive(world, first := ended(world, "first"))
    world.hold = held
    job, second = ended(world), ended(world, "second")
    key = world.core.jobs[job].submitted.key
    delete(world, job)
    world.run(READERS_S + 5)
    deposed, late, world.hold, world.held = world.core, world.held, (), []
    assert late
    world.take_over()
    world.run(15)
    assert world.submit(key=key) == job
    world.blobs.put(new := f"jobs/{job}/output/2", [b"saved work"])
    archive(world, third := ended(world, "third"))
    while late:
        request = late.pop()
        deposed.store_request_done(world.now, request, perform(world.blobs, request))
        batch = deposed.step(world.now)
        if isinstance(request, store_requests.ListUnneeded) and any(
            isinstance(one, store_requests.DeleteKeys) for one in batch.store_requests
        ):
            assert "pulse" in {key for step in batch.steps for key in step}
        late += (
            [] if batch.steps else batch.store_requests
        )  # it can commit nothing, so a batch with writes is never released
    assert new in world.blobs.objects
    assert [world.status(name).id for name in ("first", "second", "third")] == [first, second, third]


@pytest.mark.parametrize("change", [resume, delete])
@pytest.mark.parametrize("held", [store_requests.ListUnneeded, store_requests.UpdateArchive])
def test_a_job_that_changes_on_its_way_to_the_archive_does_not_arrive(world, held, change):
    job = ended(world)
    world.hold = held
    world.until(lambda: world.held)
    change(world, job)
    world.run(10)
    world.release_store_requests()
    world.run(10)
    world.take_over()
    assert world.core.archiver.record.totals.jobs == 0
    assert (listed(world), bool(objects(world, job))) == (([job], True) if change is resume else ([], False))


@pytest.mark.parametrize("seed", range(8))
def test_through_crashes_and_outages_every_job_is_found_once_until_it_is_deleted(seed, monkeypatch):
    monkeypatch.setattr("ebbtide.control.core.outbox.MAX_STEP_WRITES", 1)
    monkeypatch.setattr("ebbtide.store.tree.PAGE_BYTES", 1000)
    world, draw, alive, deleted = World(max_machines=0), random.Random(seed), [], []
    for _ in range(60):
        job = draw.choice(alive) if alive else None
        match draw.choice(["end", "end", "delete", "resume"]) if job else "end":
            case "end":
                alive.append(ended(world, draw.choice("ab")))
            case "delete":
                deleted.append(delete(world, job))
                alive.remove(job)
            case "resume":
                resume(world, job)
                world.flush()
                world.commands.cancel(world.now, world.key(), job)
        world.flush()
        world.blobs.down, world.blobs.replies_to_lose = draw.random() < 0.1, draw.random() < 0.1
        if draw.random() < 0.5:
            world.crash_when = lambda batch: draw.randrange(len(batch.steps)) if len(batch.steps) > 1 else None
        world.run(draw.choice([0.1, 3, 8]))
        world.crash_when, world.blobs.down, world.blobs.replies_to_lose = None, False, 0
        if not world.running:
            world.take_over()
        assert sorted(listed(world)) == sorted(alive)
        assert world.core.archiver.totals.jobs + len(world.core.jobs) <= len(alive)
        for name in {world.status(job).name for job in alive[-2:]}:
            assert world.status(name).id == next(job for job in alive[::-1] if world.status(job).name == name)
    world.run(3 * READERS_S)
    assert listed(world) == alive and world.core.archiver.totals.jobs == len(alive)
    assert not any(objects(world, job) for job in deleted)
    assert {key.partition("/")[0] for key in world.store} <= {"archive", "bill", "cluster", "keys", "pool", "pulse"}


def test_a_catalogue_that_lost_both_copies_of_a_page_is_rebuilt(world):
    jobs = [ended(world) for _ in range(3)]
    archive(world, *jobs)
    delete(world, jobs.pop(0))
    for key in world.blobs.keys("archive/"):
        world.blobs.objects[key] = b"rot"
    archive(world, last := ended(world))
    assert listed(world) == [*jobs, last]


@pytest.mark.parametrize("old_log", ["whole", "damaged"])
def test_a_job_that_ended_before_there_was_an_archive_moves_there(world, old_log):
    job = ended(world)
    world.flush()
    old = LogSnapshot([(1, LogLine(0.0, 1, "printed long ago\n"))], [], [], [])
    world.blobs.put(log := f"jobs/{job}/diary-1-1", [records.encode(old)[: None if old_log == "whole" else 20]])
    world.store[f"jobs/{job}"] = records.encode(structs.replace(world.core.jobs[job].record, archive=log))
    del world.store[f"notes/{job}"]
    world.take_over()
    archive(world, job)
    with world.restoring(job):
        assert list(world.commands.find(job).log.lines) == (old.lines if old_log == "whole" else [])
    assert log not in world.blobs.objects


@pytest.mark.parametrize("store_is_full", [False, True])
def test_retain_s_deletes_a_job_and_its_keys_but_not_its_spending(store_is_full):
    world = World(retain_s=100)
    job, _ = saved_and_cancelled(world)
    world.blobs.capacity = 0 if store_is_full else math.inf
    spent = world.status(job).machine_minutes
    world.run(90)
    assert world.status(job).state == "cancelled"
    world.store[records.CLOCK] = records.encode(records.ClockRecord(world.now))  # as a real leader does
    world.take_over()
    del world.store[records.CLOCK]
    world.run(40)
    assert objects(world, job) == []
    assert {key.partition("/")[0] for key in world.store} - {"archive"} == {"bill", "cluster", "pool", "pulse", "use"}
    with pytest.raises(UnknownError):
        world.status(job)
    assert world.cost() == pytest.approx({"(expired jobs)": spent, "(spare)": 1 - spent})


def test_max_ended_jobs_deletes_those_that_ended_first():
    world = World(max_machines=0, max_ended_jobs=3)
    jobs = [ended(world) for _ in range(3)]
    archive(world, *jobs)
    jobs += [ended(world) for _ in range(2)]
    world.run(20)
    assert listed(world) == jobs[2:]


def test_the_reserve_holds_two_more_checkpoints_of_each_running_job(world):
    job = world.start()
    world.coordinator(job).size_bytes = 300
    world.blobs.put(f"jobs/{job}/constant/1", [bytes(5000)])
    for iteration in (5, 10):
        world.blobs.put(f"jobs/{job}/state/{iteration:012d}-1-a", [bytes(300)])
    world.until(lambda: world.status(job).saved == 15)
    assert world.status(job).stored_bytes == 5600
    assert world.core.storage.reserve_bytes(20_000) == 600 + 1000
    assert tightest(Space(10, 2**40), 1.0, 2**29) == Space(10, 2**40)
    assert tightest(None, 1.0, 2**29) == Space(2**29, 2**30)


def test_jobs_that_end_faster_than_they_are_measured_do_not_stay_in_memory(world):
    ids = [world.submit() for _ in range(300)]
    jobs = [weakref.ref(world.commands.cancel(world.now, world.key(), id)) for id in ids]
    archive(world, *ids)
    assert sum(job() is not None for job in jobs) <= 1  # one may be being measured


def test_a_checkpoint_that_is_being_read_outlasts_the_end_of_its_job(world):
    job = world.core.jobs[world.start()]
    world.until(lambda: job.record.saved == 5)
    world.blobs.put(key := f"jobs/{job.full_id}/state/000000000005-1-a", [b"state"])
    world.coordinator(job.id).ends_at = 20
    for _ in range(12):
        world.core.hold_checkpoint(world.now, job, 5)
        world.run(5)
    assert job.ended and key in world.blobs.objects
    archive(world, job.id)
    assert key not in world.blobs.objects
