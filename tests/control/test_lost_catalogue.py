"""The catalogue of ended jobs is rebuilt from a store that is incomplete, shared, or has leftovers."""

import asyncio

import pytest
from msgspec import structs

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import records
from ebbtide.control.core.job_log import LogSnapshot
from ebbtide.control.core.owner import OWNER, OwnerRecord
from ebbtide.control.core.requests.refusals import ConflictError
from ebbtide.control.core.store_requests import Failed, RebuildArchive, UpdateArchive
from ebbtide.control.shell.later_versions import take_later_versions
from ebbtide.control.shell.stopped_jobs import StoppedJobs
from ebbtide.control.store_io import perform
from ebbtide.protocol.api import LogLine
from tests.control.test_archive import archive, delete, ended, listed, objects
from tests.control.test_dependencies import after
from tests.control.world import World


def take_away(world, keys):
    return {key: world.blobs.objects.pop(key) for key in list(keys)}


def lose_catalogue(world):
    take_away(world, world.blobs.keys("archive/"))
    world.core.archiver.found_damaged(world.core.archiver.record.root)
    world.run(1)


def named(owner, *earlier):
    world = World()
    world.store[OWNER] = records.encode(OwnerRecord(owner, earlier))
    world.take_over()
    return world


def test_jobs_that_were_away_during_a_rebuild_are_looked_for_until_they_are_back(world):
    jobs = [ended(world) for _ in range(3)]
    archive(world, *jobs)
    away = [take_away(world, objects(world, job)) for job in jobs[:2]]
    lose_catalogue(world)
    archive(world, last := ended(world))
    assert listed(world) == [jobs[2], last] and "store: 2." in world.core.archiver.warning

    world.blobs.objects |= away[0]
    world.until(lambda: jobs[0] in listed(world), 60)
    lose_catalogue(world)
    world.blobs.objects |= away[1]
    world.take_over()
    world.run(1)
    assert listed(world) == [*jobs, last] and world.core.archiver.warning is None
    assert world.core.archiver.totals.jobs == 4


@pytest.mark.parametrize("from_backup", [False, True])
def test_the_time_without_records_does_not_age_the_jobs_that_are_found(from_backup):
    world = World(retain_s=500)
    backup = {records.CLOCK: records.encode(records.ClockRecord(world.now))}
    world.run(100)
    archive(world, job := ended(world))
    world.store, world.now = backup if from_backup else {}, world.now + 1000
    world.take_over()
    world.core.archiver.accept_loss()
    world.run(400)
    assert listed(world) == [job]
    world.until(lambda: not listed(world), 200)


def test_a_job_that_is_swept_but_not_yet_archived_as_its_controller_stops_is_found(world):
    job = world.core.jobs[ended(world)]
    world.blobs.put(f"jobs/{job.full_id}/output/000000000001-1-a", [b"output"])
    Catalogue(world.blobs).store_stopped(world.core.archiver.as_stopped(world.now, job))
    world.hold = UpdateArchive
    world.until(lambda: world.held)
    world.store = {}
    world.take_over()
    world.core.archiver.accept_loss()
    world.run(1)
    assert listed(world) == [job.id]


def test_an_accepted_loss_outlasts_its_leader(world):
    archive(world, job := ended(world))
    world.store, world.hold = {}, RebuildArchive
    world.take_over()
    world.core.archiver.accept_loss()
    world.run(1)
    world.hold = ()
    world.take_over()
    world.run(1)
    assert listed(world) == [job]


def test_an_accepted_loss_ends_the_search(world):
    archive(world, job := ended(world))
    take_away(world, objects(world, job))
    lose_catalogue(world)
    assert world.core.archiver.warning
    world.core.archiver.accept_loss()
    world.run(1)
    assert world.core.archiver.warning is None


def test_a_rebuild_takes_only_the_deployments_own_jobs():
    old, theirs, ours = World(), named("theirs"), named("ours")
    for count, world in enumerate((old, theirs, ours)):
        for _ in range(10 * count):  # so that the jobs' ids differ
            world.key()
        archive(world, ended(world))
    own, inherited = listed(ours), listed(old)
    ours.blobs.objects |= old.blobs.objects | theirs.blobs.objects
    lose_catalogue(ours)
    assert listed(ours) == own

    old.store[OWNER] = records.encode(OwnerRecord("upgraded", ("",)))
    old.take_over()
    old.blobs.objects |= ours.blobs.objects
    lose_catalogue(old)
    assert listed(old) == inherited


def test_what_a_deposed_leader_writes_of_a_deleted_job_is_undone_and_never_listed(world, monkeypatch):
    requests, request = [], world.core.outbox.request
    monkeypatch.setattr(world.core.outbox, "request", lambda one: (requests.append(one), request(one)))
    archive(world, job := ended(world))
    update = next(one for one in requests if isinstance(one, UpdateArchive))
    delete(world, job)
    world.run(30)
    assert isinstance(perform(world.blobs, update, still_leads=lambda: False), Failed) and not objects(world, job)
    perform(world.blobs, update)  # as if it was killed before it could undo that
    lose_catalogue(world)
    assert objects(world, job) and listed(world) == []


def test_an_old_log_that_was_away_when_its_job_was_archived_is_not_lost(world):
    job = ended(world)
    world.flush()
    old, log = LogSnapshot([(1, LogLine(0.0, 1, "printed long ago\n"))], [], [], []), f"jobs/{job}/diary-1-1"
    world.store[f"jobs/{job}"] = records.encode(structs.replace(world.core.jobs[job].record, archive=log))
    world.take_over()
    archive(world, job)
    world.blobs.put(log, [records.encode(old)])
    with world.restoring(job):
        assert list(world.commands.find(job).log.lines)[:1] == old.lines


def test_a_lost_copy_is_written_again_when_it_is_read(world):
    archive(world, job := ended(world))
    sound = dict(world.blobs.objects)
    for key in sound:
        if not key.endswith(".copy") and ("/ended-" in key or key.startswith("archive/")):
            del world.blobs.objects[key]
    with world.restoring(job):
        assert world.blobs.objects == sound


def test_the_submission_id_of_a_job_that_is_missing_from_the_store_makes_no_second_job(world):
    world.commands.cancel(world.now, world.key(), job := world.submit_uploaded("nightly"))
    archive(world, job)
    take_away(world, objects(world, job))
    lose_catalogue(world)
    world.until(lambda: world.core.archiver.warning)
    with pytest.raises(ConflictError, match="has made a job before"), world.restoring(job):
        world.submit_uploaded("nightly")
    assert job not in world.core.jobs


def test_the_submission_id_of_an_old_job_that_is_missing_from_the_store_makes_no_second_job():
    world = World()
    world.commands.cancel(world.now, world.key(), job := world.submit_uploaded("nightly"))
    archive(world, job)
    world.core.keys.expire(world.now + 8 * 86400)
    take_away(world, objects(world, job))
    lose_catalogue(world)
    world.until(lambda: world.core.archiver.warning)
    with pytest.raises(ConflictError, match="has made a job before"), world.restoring(job):
        world.submit_uploaded("nightly")
    assert job not in world.core.jobs


def test_the_submission_id_of_a_missing_job_makes_no_second_job_after_max_keys_more():
    world, jobs = World(max_keys=10), []
    for key in "nightly", *(f"other-{number}" for number in range(12)):
        world.commands.cancel(world.now, world.key(), job := world.submit_uploaded(key))
        archive(world, job)
        jobs.append(job)
    world.core.keys.expire(world.now)
    take_away(world, objects(world, jobs[0]))
    lose_catalogue(world)
    world.take_over()
    world.until(lambda: world.core.archiver.warning)
    with pytest.raises(ConflictError, match="may have made a job before"), world.restoring(jobs[0]):
        world.submit_uploaded("nightly")
    assert jobs[0] not in world.core.jobs and world.submit_uploaded("0123456789ab" * 2) in world.core.jobs


@pytest.mark.parametrize("verb", ["suspend", "cancel"])
def test_a_job_that_has_saved_since_it_was_stopped_with_nothing_is_named_and_not_begun_again(verb, world):
    job = world.core.jobs[world.submit_uploaded("job")]
    getattr(world.commands, verb)(world.now, world.key(), job.id)
    Catalogue(world.blobs).store_stopped(world.core.archiver.as_stopped(world.now, job))
    world.commands.resume(world.now, world.key(), job.id)
    world.blobs.put(f"jobs/{job.full_id}/state/000000000150-{job.record.term}-a", [b"manifest"])
    world.store = {}
    world.take_over()
    world.core.archiver.accept_loss()
    world.run(1)
    assert listed(world) == [] and job.full_id in world.core.archiver.warning


async def test_a_suspended_job_comes_back_without_the_dependency_that_was_met(world):
    first, stopped = world.core.jobs[world.start()], StoppedJobs(world.core, Catalogue(world.blobs), lambda: world.now)
    job = world.commands.submissions.submit(world.now, "second", first.spec, "sum", after=[first])
    world.blobs.put(job.code_key, [b"code"])
    world.commands.suspend(world.now, world.key(), job.id)
    for ends_at in None, 5:
        world.coordinator(first.id).ends_at = ends_at
        world.run(ends_at or 1)
        await stopped.store(with_ended=True)
    assert first.ended
    world.store = {}
    world.take_over()
    world.core.archiver.accept_loss()
    world.run(1)
    world.take_over()
    assert world.status(job.id).state == "suspended"


def test_an_old_cluster_that_had_lost_its_catalogue_takes_no_jobs_of_another():
    ours, theirs = World(), World()
    theirs.key()  # so that the jobs' ids differ
    for world in ours, theirs:
        archive(world, ended(world))
    own = listed(ours)
    ours.store[OWNER] = records.encode(OwnerRecord("upgraded", ("",)))
    ours.take_over()
    ours.blobs.objects |= theirs.blobs.objects
    lose_catalogue(ours)
    assert listed(ours) == own


@pytest.mark.parametrize("is_shared", [False, True])
def test_old_jobs_whose_keys_have_expired_are_taken_only_if_they_are_as_many_as_were_listed(is_shared):
    ours, theirs = World(), World()
    theirs.key()
    for world in ours, theirs:
        archive(world, ended(world))
    own = listed(ours)
    ours.store = {key: value for key, value in ours.store.items() if not key.startswith("keys/")}
    ours.store[OWNER] = records.encode(OwnerRecord("upgraded", ("",)))
    ours.take_over()
    ours.blobs.objects |= theirs.blobs.objects if is_shared else {}
    lose_catalogue(ours)
    assert (listed(ours), bool(ours.core.archiver.warning)) == ([] if is_shared else own, is_shared)


def cancelled(world):
    job = world.start()
    world.blobs.put(world.core.jobs[job].code_key, [b"code"])
    world.until(lambda: world.status(job).saved)
    world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "cancelled")
    world.run(1)
    return job, world.core.jobs[job].full_id


def resume(world, job):
    with world.restoring(job):
        world.commands.resume(world.now, world.key(), job)
    world.flush()


def accept_loss(world):
    world.store = {}
    world.take_over()
    world.core.archiver.accept_loss()
    world.run(1)


def test_a_job_that_had_ended_and_was_resumed_before_the_loss_repeats_no_attempts_number(world):
    job, folder = cancelled(world)
    archive(world, job)
    for _ in range(2):
        world.blobs.put(f"jobs/{folder}/begun/{(lost := world.status(job).term + 1)}", [b"begun"])
        accept_loss(world)
        resume(world, job)
        assert world.status(job).term > lost


def test_older_records_do_not_delete_what_a_later_attempt_has_archived(world):
    job, _ = cancelled(world)
    backup = dict(world.store)
    resume(world, job)
    world.until(lambda: world.status(job).state == "running")
    world.coordinator(job).ends_at = world.status(job).iteration + 20
    archive(world, job)
    world.store = backup
    world.take_over()
    archive(world, job)
    accept_loss(world)
    assert world.status(job).state == "completed"


@pytest.mark.parametrize("verb", ["suspend", "cancel"])
def test_a_completed_job_comes_back_whatever_older_records_have_done_with_it(world, verb):
    world.commands.suspend(world.now, world.key(), job := world.submit())
    world.blobs.put(world.core.jobs[job].code_key, [b"code"])
    world.run(1)
    backup = dict(world.store)
    resume(world, job)
    world.until(lambda: world.status(job).state == "running")
    world.coordinator(job).ends_at = 5
    archive(world, job)
    world.store, world._saved = backup, {}
    world.take_over()
    world.core.jobs[job].record.term += 5
    getattr(world.commands, verb)(world.now, world.key(), job)
    world.run(1)
    asyncio.run(StoppedJobs(world.core, Catalogue(world.blobs), lambda: world.now).store(with_ended=False))
    world.run(20)
    accept_loss(world)
    assert world.status(job).state == "completed"


@pytest.mark.parametrize(("completes", "state"), [(True, "running"), (False, "cancelled")])
def test_a_job_that_comes_back_learns_how_the_one_that_it_awaited_has_ended(world, completes, state):
    job = after(world, first := world.start())
    for each in first, job:
        world.blobs.put(world.core.jobs[each].code_key, [b"code"])
    world.commands.suspend(world.now, world.key(), job)
    world.run(1)
    asyncio.run(StoppedJobs(world.core, Catalogue(world.blobs), lambda: world.now).store(with_ended=False))
    as_stored = {key: world.blobs.objects[key] for key in objects(world, job)}
    if completes:
        world.coordinator(first).ends_at = 5
    else:
        world.commands.cancel(world.now, world.key(), first)
    archive(world, first)
    world.run(10)
    take_away(world, objects(world, job))
    world.blobs.objects |= as_stored
    accept_loss(world)
    if completes:
        resume(world, job)
    world.until(lambda: world.status(job).state == state, 120)


@pytest.mark.parametrize("is_deleted_too", [False, True])
def test_a_deleted_job_in_an_older_store_does_not_stand_for_one_that_is_missing(world, is_deleted_too):
    archive(world, old := ended(world))
    monday = dict(world.blobs.objects)
    delete(world, old)
    world.commands.cancel(world.now, world.key(), new := world.submit_uploaded("nightly"))
    archive(world, new)
    world.run(30)
    if is_deleted_too:
        delete(world, new)
    tuesday, world.blobs.objects = world.blobs.objects, monday
    lose_catalogue(world)
    world.take_over()
    world.run(1)
    assert listed(world) == [old] and bool(world.core.archiver.warning) != is_deleted_too
    if not is_deleted_too:
        with pytest.raises(ConflictError, match="has made a job before"):
            world.submit_uploaded("nightly")
        world.blobs.objects = tuesday
        lose_catalogue(world)
        assert listed(world) == [new] and not world.core.archiver.record.sought


def complete_again(world, job):
    resume(world, job)
    world.until(lambda: world.status(job).state == "running")
    world.coordinator(job).ends_at = world.status(job).iteration + 20
    archive(world, job)


def go_back_to(world, first_pass):
    """Returns the whole store. The cluster has come up on an older copy of it, and has looked at that twice."""
    whole, world.blobs.objects = world.blobs.objects, dict(first_pass)
    lose_catalogue(world)
    world.run(20)
    return whole


@pytest.mark.parametrize("ended_last", [True, False])
def test_a_job_that_was_listed_from_an_older_store_is_replaced_when_the_rest_arrives(world, ended_last):
    job, _ = cancelled(world)
    archive(world, job)
    first_pass = dict(world.blobs.objects)
    complete_again(world, job)
    if not ended_last:
        archive(world, other := ended(world))
        first_pass |= {key: world.blobs.objects[key] for key in objects(world, other)}
    whole = go_back_to(world, first_pass)
    world.take_over()
    world.run(20)
    assert world.status(job).state == "cancelled" and bool(world.core.archiver.warning) == ended_last
    world.blobs.objects = whole | world.blobs.objects
    world.until(lambda: world.status(job).state == "completed", 120)
    root = world.core.archiver.record.root
    world.run(300)
    assert world.core.archiver.record.root == root and not world.core.archiver.warning
    assert world.core.archiver.totals.cancelled == len(listed(world)) - 1


def test_a_deleted_job_from_an_older_store_gives_its_id_back_to_the_later_one(world):
    def submit_and_end():
        job = world.submit_uploaded("nightly")
        world.commands.cancel(world.now, world.key(), job)
        submitted_at = world.status(job).submitted_at
        archive(world, job)
        return job, submitted_at

    job, _ = submit_and_end()
    first_pass = dict(world.blobs.objects)
    delete(world, job)
    world.run(120)
    same_job, submitted_at = submit_and_end()
    whole = go_back_to(world, first_pass)
    assert same_job == job and world.status(job).submitted_at < submitted_at and world.core.archiver.warning
    world.blobs.objects = whole | world.blobs.objects
    world.until(lambda: not world.core.archiver.warning, 120)
    assert world.status(job).submitted_at == submitted_at


async def accept_older(world, backup):
    records = dict(backup)
    later = await take_later_versions(world.blobs, records)
    world.store, world._saved = records, {}
    world.take_over()
    world.store = dict(backup)  # the leader has yet to commit them
    world.core.accept_loss(world.now, later)
    world.run(1)
    world.take_over()


@pytest.mark.parametrize("was", ["running", "suspended", "cancelled"])
async def test_older_records_that_are_accepted_hide_no_result_and_no_log(world, was):
    job = cancelled(world)[0]
    if was != "cancelled":
        resume(world, job)
        waiting = after(world, job)
    if was == "suspended":
        world.commands.suspend(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == was)
    world.flush()
    backup = dict(world.store)
    if was == "running":
        world.coordinator(job).ends_at = world.status(job).iteration + 20
        archive(world, job)
    else:
        complete_again(world, job)
    with world.restoring(job):
        lines = list(world.commands.find(job).log.lines)
    await accept_older(world, backup)
    assert world.status(job).state == "completed"
    if was != "cancelled":
        world.until(lambda: world.status(waiting).state == "running", 120)
    archive(world, job)
    with world.restoring(job):
        assert list(world.commands.find(job).log.lines)[: len(lines)] == lines
    assert world.core.archiver.totals.completed == 1


@pytest.mark.parametrize("records_are_older", [True, False])
async def test_of_two_unfinished_versions_of_a_job_the_later_outlasts_an_accepted_loss(world, records_are_older):
    job, _ = cancelled(world)
    backup = dict(world.store)
    archive(world, job)
    stopped = {key: world.blobs.objects[key] for key in objects(world, job) if "/ended-" in key}
    resume(world, job)
    world.until(lambda: world.status(job).state == "running")
    world.commands.suspend(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "suspended")
    world.run(1)
    saved = world.status(job).saved
    world.blobs.put(world.core.jobs[job].work.resume_point.key, [b"manifest"])
    if records_are_older:
        await StoppedJobs(world.core, Catalogue(world.blobs), lambda: world.now).store(with_ended=False)
    world.blobs.objects |= stopped
    await accept_older(world, backup if records_are_older else dict(world.store))
    assert (world.status(job).state, world.status(job).saved) == ("suspended", saved)
