"""Whose turn it is, what a job awaits, and which of its time counts, as jobs are stopped, resumed and deleted."""

import time
from types import SimpleNamespace

import pytest

from ebbtide.cli import manage
from ebbtide.control.core import records
from ebbtide.control.core.requests.refusals import ConflictError, DifferentJobError
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.scheduler.plan import OwnerQuota
from tests.control.test_dependencies import after
from tests.control.test_queue import ask, runs, start, submit
from tests.control.world import World


def is_refused(request) -> bool:
    try:
        request()
    except (ConflictError, DifferentJobError):
        return True
    return False


def limit_alice(monkeypatch, cores: int) -> None:
    quotas = {"alice": OwnerQuota("alice", cores)}
    monkeypatch.setattr("ebbtide.control.core.users.Users.quota", lambda _, owner: quotas.get(owner))


def test_jobs_that_wait_to_grow_still_count_in_their_owners_share(monkeypatch):
    limit_alice(monkeypatch, 6)
    world = World(max_machines=2)
    growing = [start(world, 3, "alice"), start(world, 3, "alice")]
    start(world, 2, "bob")
    for job in growing:
        world.scale(job, 6)
    his, _ = submit(world, 1, "bob"), submit(world, 1, "alice")
    world.run(5)
    assert world.status(his).place.number == 1


def test_a_job_that_passed_another_may_grow_though_a_third_waits_for_its_owners_quota(monkeypatch):
    limit_alice(monkeypatch, 8)
    world = World(max_machines=3)
    start(world, 8, "alice")
    large = submit(world, 8)
    small = start(world, 2, priority=-1)
    submit(world, 1, "alice")
    ask(world, "cancel", large)
    world.scale(small, 4)
    world.until(lambda: world.status(small).workers == 4)


def test_a_job_can_be_resumed_though_one_that_it_awaited_has_completed_and_been_deleted():
    world = World()
    bad, good = world.start(), world.start()
    summary = after(world, bad, good)
    ask(world, "cancel", bad)
    world.until(lambda: world.status(summary).state == "cancelled")
    world.until(lambda: summary not in world.core.jobs, 60)
    world.take_over()
    world.coordinator(good).ends_at = world.coordinator(good).iteration + 1
    world.until(lambda: world.status(good).state == "completed")
    ask(world, "delete", good)
    world.flush()
    world.take_over()
    for job in bad, summary:
        with world.restoring(job):
            ask(world, "resume", job)
    assert world.core.jobs[summary].record.awaits == (bad,)


def test_a_cancelled_job_no_longer_counts_as_waiting_for_others():
    world = World()
    ask(world, "cancel", after(world, world.submit(), world.submit()))
    assert world.core.dependencies.count == 0


def test_a_repeated_submission_that_awaits_other_jobs_is_refused():
    world = World()
    first, spec = world.core.jobs[world.submit()], JobSpec("job", "job.py:Job", {}, 64, Limits(1, 1, 16), "fixed")
    world.commands.submissions.submit(world.now, "once", spec, "sum")
    assert is_refused(lambda: world.commands.submissions.submit(world.now, "once", spec, "sum", after=[first]))


def test_one_command_resumes_a_chain_of_jobs(monkeypatch):
    resumed = []

    def resume(job):
        if job == "first":
            time.sleep(0.2)
        elif "first" not in resumed:
            raise manage.RefusedError(409, "resume that first")
        resumed.append(job)
        return SimpleNamespace(state="queued")

    monkeypatch.setattr(manage, "_print_state", lambda _: None)
    manage.resume.callback.__wrapped__(SimpleNamespace(resume=resume), ("first", "second"), False, False)
    assert resumed == ["first", "second"]


def test_the_start_of_a_resumed_job_counts_in_its_time():
    world = World()
    job = world.start()
    ask(world, "suspend", job)
    world.until(lambda: world.status(job).state == "suspended")
    world.run(30)
    before_s = world.core.jobs[job].time_s(world.now)
    ask(world, "resume", job)
    world.until(lambda: world.coordinators)
    world.coordinator(job).frozen = True
    world.run(20)
    world.coordinator(job).frozen = False
    assert world.core.jobs[runs(world, job)].time_s(world.now) - before_s == pytest.approx(20, abs=2)


@pytest.mark.parametrize("is_paused", [False, True])
def test_time_in_which_no_controller_serves_does_not_age_an_ended_job(is_paused):
    world = World(retain_s=40)
    ask(world, "cancel", world.submit())
    world.run(1)
    world.store["clock"] = records.encode(records.ClockRecord(at=world.now))
    world.now += 50
    if not is_paused:
        world.take_over()
    world.run(1)
    assert world.core.ages.age_s(world.now, world.now - 52) == pytest.approx(2, abs=1)
