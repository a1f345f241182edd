"""Priorities, fair share, backfill and preemption, in virtual time, on a quota of 12 cores."""

import random
from itertools import count

import pytest

from ebbtide.control.core.callers import OPERATOR, Caller, Right
from ebbtide.control.core.commands import Commands
from ebbtide.control.core.requests.refusals import ConflictError, ForbiddenError, InvalidError
from ebbtide.job.spec import JobSpec, Limits
from ebbtide.protocol import api
from tests.control.world import World

TURN_S = 120


@pytest.fixture
def world() -> World:
    return World(max_machines=3, turn_s=TURN_S, use_half_life_s=100, suspend_s=30)


def commands(world: World, user: str | None) -> Commands:
    return Commands(world.core, Caller(user, "user") if user else OPERATOR, Right.STEER)


def submit(world: World, workers: int, user: str | None = None, **limits) -> str:
    world.now += 1e-4  # a new leader orders equal jobs by these times alone
    spec = JobSpec("job", "job.py:Job", {}, 64, Limits(workers, 1, 16, **limits), "fixed")
    return commands(world, user).submissions.submit(world.now, world.key(), spec, "sum").id


def start(world: World, workers: int, user: str | None = None, **limits) -> str:
    return runs(world, submit(world, workers, user, **limits))


def runs(world: World, job: str, within_s: float = 30) -> str:
    world.until(lambda: world.core.jobs[job].record.state == "running", within_s)
    return job


def change(world: World, job: str, user: str | None = None, **limits) -> None:
    commands(world, user).change_limits(world.now, world.key(), job, api.LimitsChange(**limits))


def ask(world: World, verb: str, job: str) -> None:
    getattr(world.commands, verb)(world.now, world.key(), job)


def states(world: World, *jobs: str) -> list[str]:
    return [world.status(job).state for job in jobs]


def being_preempted(world: World) -> tuple[str, str]:
    """The first job does not save until the test lets it."""
    low = start(world, 12, preemptible=True)
    world.run(7)
    world.coordinator(low).saves = False
    high = submit(world, 8, priority=1)
    world.until(lambda: world.status(low).stop_cause == "preempt")
    return low, high


def test_priorities_order_the_queue_and_stop_no_ordinary_job(world: World) -> None:
    first = start(world, 12, priority=-5)
    jobs = [submit(world, 12), submit(world, 12, priority=3), submit(world, 12)]
    change(world, jobs[2], priority=7)
    world.run(1)
    world.take_over()
    world.run(20)
    assert [(p.number, p.higher) for p in (world.status(job).place for job in jobs)] == [(3, 2), (2, 1), (1, 0)]
    for job in first, *reversed(jobs):
        ask(world, "cancel", runs(world, job))


def test_only_an_operator_goes_above_the_default(world: World) -> None:
    with pytest.raises(ForbiddenError, match="only an operator"):
        submit(world, 1, "alice", priority=1)
    with pytest.raises(InvalidError, match="from -1000 to 1000"):
        submit(world, 1, priority=1001)
    job = submit(world, 1, "alice", priority=-3)
    change(world, job, "alice", priority=0)
    change(world, job, priority=5)
    change(world, job, "alice", max_workers=2)
    with pytest.raises(ForbiddenError, match="above 5"):
        change(world, job, "alice", priority=6)


def test_owners_take_turns(world: World) -> None:
    start(world, 12)
    jobs = [submit(world, 4, user) for user in ["alice"] * 3 + ["bob"] * 3]
    world.run(2)
    assert [world.status(job).place.number for job in jobs] == [1, 3, 5, 2, 4, 6]


def test_use_outlasts_its_jobs_and_the_leader_and_decays(world: World) -> None:
    job = start(world, 12, "alice")
    world.run(100)
    ask(world, "cancel", job)
    start(world, 12)
    hers, his = submit(world, 4, "alice"), submit(world, 4, "bob")
    world.run(1)
    assert world.status(hers).place.use == pytest.approx(6, rel=0.05)
    world.take_over()
    world.run(100)
    assert world.status(hers).place.use == pytest.approx(3, rel=0.05)
    assert world.status(his).place.number == 1


def test_a_job_that_has_passed_another_grows_only_once_that_one_has_started(world: World) -> None:
    first, second = start(world, 8), submit(world, 8)
    small = start(world, 2)
    world.scale(small, 4)
    world.run(1)
    world.take_over()
    world.run(20)
    assert world.status(small).workers == 2 and "ahead of its turn" in world.status(small).reason
    ask(world, "cancel", first)
    runs(world, second)
    world.until(lambda: world.status(small).workers == 4)


def test_a_time_limit_that_let_a_job_pass_cannot_be_raised(world: World) -> None:
    start(world, 8, max_time_s=100)
    large, endless = submit(world, 12), submit(world, 2)
    short = start(world, 2, max_time_s=40)
    for longer in 41, 0:
        with pytest.raises(ConflictError, match="start ahead"):
            change(world, short, max_time_s=longer)
    runs(world, large, 105)
    assert states(world, short, endless) == ["suspended", "queued"]


def test_a_preempted_job_loses_nothing_and_resumes_wherever_the_leader_dies() -> None:
    for batches in count():
        for landed in 0, 1, 99:
            world = World(max_machines=3)
            low = start(world, 12, preemptible=True)
            world.run(7.3)
            high, coordinator, seen = submit(world, 8, priority=1), world.coordinator(low), count()
            world.flush()
            world.crash_when = lambda b, s=seen, n=batches, at=landed: at if b.steps and next(s) == n else None
            world.until(lambda w=world, job=high: not w.running or w.status(job).state == "running")
            if world.running:
                assert batches > 2
                return
            world.take_over()
            runs(world, high)
            status = world.status(low)
            assert (status.state, status.has_stopped, status.preemptions) == ("queued", False, 1)
            assert 7 <= status.saved <= coordinator.iteration
            ask(world, "cancel", high)
            assert world.status(runs(world, low)).rollbacks == 0
            assert world.core.jobs[low].record.restore.iteration == status.saved


@pytest.mark.parametrize("unsavable", ["rank 1 has a socket", None])
def test_a_job_that_does_not_save_runs_on_and_is_left_alone(world: World, unsavable: str | None) -> None:
    low, high = being_preempted(world)
    world.coordinator(low).unsavable = unsavable
    runs(world, low, 40)
    world.take_over()
    world.run(TURN_S - 5)
    assert (states(world, low, high), world.status(low).term) == (["running", "queued"], 1)
    assert len(world.noted("stopping")) == 2
    world.coordinator(low).unsavable, world.coordinator(low).saves = None, True
    runs(world, high)


@pytest.mark.parametrize("has_saved", [False, True])
@pytest.mark.parametrize(("verb", "end"), [("suspend", "suspended"), ("cancel", "cancelled"), ("resume", "running")])
def test_its_owner_may_stop_it_meanwhile_but_not_evade(world: World, verb: str, end: str, has_saved: bool) -> None:
    low, high = being_preempted(world)
    world.coordinator(low).saves = True
    if has_saved:
        runs(world, high)
    ask(world, verb, low)
    assert world.status(low).state != "running"
    world.flush()
    world.take_over()
    ask(world, "cancel", runs(world, high))
    world.run(15)
    assert world.status(low).state == end


def test_a_shutdown_meanwhile_keeps_it_suspended(world: World) -> None:
    low, _ = being_preempted(world)
    assert low in world.commands.pool.tear_down(world.now, world.key())
    world.coordinator(low).saves = True
    world.run(10)
    assert (world.status(low).state, world.status(low).stop_cause) == ("suspended", "shutdown")


def test_a_crash_meanwhile_is_recovered_from_first(world: World) -> None:
    low, high = being_preempted(world)
    world.kill_task(low, world.tasks(low)[0])
    runs(world, high)
    assert [facts["state"] for facts in world.noted("term")] == ["recovering", "suspended"]
    assert world.status(low).state == "queued"


def test_fair_share_preempts_only_after_a_whole_turn(world: World) -> None:
    jobs = start(world, 12, "alice", preemptible=True), submit(world, 12, "bob", preemptible=True)
    world.run(TURN_S - 5)
    assert states(world, *jobs) == ["running", "queued"]
    world.run(2.5 * TURN_S)
    assert [world.status(job).preemptions for job in jobs] == [2, 1]


def test_borrowed_cores_go_back_at_once_and_are_not_taken_again(world: World) -> None:
    first, large = start(world, 8), submit(world, 12)
    quick, slow = start(world, 2, preemptible=True), start(world, 2, preemptible=True)
    world.coordinator(slow).saves = False
    ask(world, "cancel", first)
    world.run(15)
    world.coordinator(slow).saves = True
    runs(world, large, 10)
    assert [world.status(job).term for job in (quick, slow)] == [2, 2]


@pytest.mark.parametrize("seed", range(4))
def test_every_job_of_a_random_queue_completes_through_kills_and_takeovers(world: World, seed: int) -> None:
    draw, jobs = random.Random(seed), []
    for second in count():
        if len(jobs) < 25 and draw.random() < 0.2:
            limits = {"priority": draw.randint(-2, 0), "preemptible": draw.random() < 0.6}
            jobs.append(submit(world, draw.choice([1, 2, 4, 8, 12]), draw.choice(["alice", "bob"]), **limits))
        for coordinator in world.coordinators.values():
            coordinator.ends_at = 20
        world.run(1)
        if draw.random() < 0.03:
            world.take_over()
        elif draw.random() < 0.02 and world.agents:
            world.kill_machine(draw.choice(sorted(world.agents)))
        if len(jobs) == 25 and not world.core.active:
            break
        assert second < 1500
    ended = list(map(world.status, jobs))
    assert {job.state for job in ended} == {"completed"}
    assert {job.limits.preemptible for job in ended if job.preemptions} == {True}
