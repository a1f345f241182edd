"""Quotas and bills by owner, in virtual time."""

import math

import pytest

from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import views
from ebbtide.control.core.callers import Caller, Right
from ebbtide.control.core.commands import Commands
from ebbtide.control.core.requests.refusals import InvalidError
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import api
from ebbtide.scheduler.plan import Cause
from tests.control.world import World


def add(world: World, name: str, max_cores: int | None = None) -> None:
    world.commands.users.add_user(world.now, world.key(), api.NewUser(name, "user", max_cores))


def set_quota(world: World, name: str, max_cores: int) -> None:
    world.commands.users.change_user(world.now, world.key(), name, api.UserChange(max_cores=max_cores))


def submit(world: World, owner: str, workers: int = 4) -> str:
    world.now += 1e-4  # a new leader orders the queue by these times alone
    spec = JobSpec("job", "job.py:Job", {}, 64, Limits(workers, 1, 16), "fixed")
    return (
        Commands(world.core, Caller(owner, "user"), Right.SUBMIT)
        .submissions.submit(world.now, world.key(), spec, "sum")
        .id
    )


def states(world: World, jobs: list[str]) -> list[str]:
    return [world.status(job).state for job in jobs]


def test_a_long_queue_behind_a_quota_holds_up_nobody_else(world: World) -> None:
    add(world, "alice", 8)
    hers, his = [submit(world, "alice") for _ in range(600)], submit(world, "bob")
    with pytest.raises(InvalidError, match="alice's quota of 8 cores"):
        submit(world, "alice", 9)
    world.until(lambda: states(world, [*hers[:2], his]) == ["running"] * 3)
    world.take_over()
    world.run(20)
    assert all("alice's quota of 8 cores" in world.status(job).reason for job in hers[2:])
    assert len(list(world.core.planner.front())) == 5
    world.commands.cancel(world.now, world.key(), hers[0])
    world.until(lambda: states(world, hers[:4]) == ["cancelled", "running", "running", "queued"])


def test_growth_waits_for_the_quota_and_buys_no_machine(world: World) -> None:
    add(world, "alice", 10)
    jobs = [submit(world, "alice"), submit(world, "alice")]
    world.until(lambda: states(world, jobs) == ["running"] * 2)
    launched = len(world.cloud.ever)
    assert world.scale(jobs[0], 12).state == "refused"
    world.scale(jobs[0], 8)
    world.run(10)
    assert (world.status(jobs[0]).workers, len(world.cloud.ever)) == (4, launched)
    assert world.core.jobs[jobs[0]].sizing.wait.cause is Cause.OWNER_QUOTA
    set_quota(world, "alice", 12)
    world.until(lambda: world.status(jobs[0]).workers == 8)
    third = submit(world, "alice", 1)
    world.run(10)
    assert "their other jobs have 12" in world.status(third).reason


def test_a_lowered_quota_shrinks_nothing_even_through_a_crash(world: World) -> None:
    add(world, "alice", 8)
    job = submit(world, "alice", 8)
    world.until(lambda: states(world, [job]) == ["running"])
    large, small = submit(world, "alice", 8), submit(world, "alice", 2)
    set_quota(world, "alice", 2)
    world.run(5)
    for machine in list(world.cloud.live):
        world.kill_machine(machine)
    world.until(lambda: not world.core.jobs[job].has_tasks)
    world.take_over()  # which forgets the size that the job had
    world.until(lambda: world.status(job).rollbacks and states(world, [job]) == ["running"])
    assert world.status(job).workers == 8
    world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: states(world, [large, small]) == ["queued", "running"])
    assert "more than alice's quota" in world.status(large).reason
    set_quota(world, "alice", 0)
    world.until(lambda: states(world, [large]) == ["running"])


def test_an_owners_bill_outlasts_archiving_deletion_and_the_leader(world: World) -> None:
    jobs = [submit(world, "alice", 8), submit(world, "alice", 2), submit(world, "bob"), world.submit()]
    world.commands.pool.set_price(world.now, world.key(), api.Price(120, "EUR"))
    world.run(20)
    for job in jobs:
        world.commands.cancel(world.now, world.key(), job)
    world.until(lambda: states(world, jobs) == ["cancelled"] * 4)
    spent = [world.status(job).machine_minutes for job in jobs]
    for job in (jobs[0], jobs[3]):
        world.commands.delete(world.now, world.key(), job)
    world.until(lambda: not world.core.jobs)
    world.run(1)
    world.take_over()
    archived = list(Catalogue(world.blobs).spending(world.core.archiver.view(), 0))
    statement = world.core.accounts.statement(world.now, world.core.jobs.values())
    bill = statement.cost(0, math.inf, None, archived, by_owner=True)
    minutes = {
        "alice": sum(spent[:2]),
        "bob": spent[2],
        "operator": spent[3],
        None: statement.so_far.billed_before - sum(spent),
    }
    assert {line.owner: line.money / 2 for line in bill.lines} == pytest.approx(minutes)
    assert statement.cost(0, math.inf, None, archived, only="bob").money == pytest.approx(2 * spent[2], abs=1e-5)


def test_a_viewer_is_not_shown_why_a_job_failed(world: World) -> None:
    job = world.start()
    world.core.jobs[job].record.error = "ValueError: top-secret"
    world.core.jobs[job].record.last_failure, world.core.jobs[job].record.failed_starts = "top-secret", 2
    assert "top-secret" in world.status(job).reason
    assert "top-secret" not in repr(views.shown_to(world.core, Caller("wall", "viewer"), world.status(job)))


def test_a_job_is_isolated_by_its_owners_role_at_submission_or_else_by_todays(world: World) -> None:
    add(world, "alice")
    job = world.core.jobs[submit(world, "alice")]
    world.commands.users.change_user(world.now, world.key(), "alice", api.UserChange(role="operator"))
    assert job.provenance.is_isolated
    job.submitted.by_operator = None  # as an earlier release has stored it
    for owner, is_isolated in ("alice", False), ("operator", False), ("bob", True):
        job.submitted.owner = owner
        assert job.provenance.is_isolated == is_isolated
