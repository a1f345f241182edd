"""How the controller records, announces, shows and charges shared cores. A test stands in for the policy."""

import dataclasses

import msgspec
import pytest

from ebbtide.autoscale.adaptive import FIRST_S
from ebbtide.autoscale.policy import Recommendation, Sharing, Situation
from ebbtide.base.work import finish
from ebbtide.control.core import views
from ebbtide.model.load import Load
from ebbtide.protocol import api
from tests.control.world import SLOTS, World


class Told:
    rebalances = True

    def __init__(self, workers: int, need: float | None, **figures: float) -> None:
        sharing = Sharing(need, need, need) if need else None
        self._recommendation = Recommendation(workers, "as told", sharing=sharing, **figures)

    def decide(self, load: Load, situation: Situation) -> Recommendation:
        return self._recommendation


def ask(world: World, job: str, workers: int, need: float | None) -> None:
    world.core.jobs[job].sizing.policy = Told(workers, need)
    world.until(lambda: (world.status(job).workers, world.status(job).claim) == (workers, pytest.approx(need)))


def cores_charged(world: World, job: str, seconds: float = 20.0) -> float:
    before = world.status(job).machine_minutes
    world.run(seconds)
    return (world.status(job).machine_minutes - before) * 60 * SLOTS / seconds


def test_a_job_begins_to_share_with_no_worker_moved_and_its_coordinator_is_told(world: World) -> None:
    job = world.start(4, policy="adaptive")
    tasks = world.tasks(job)
    ask(world, job, 4, 2.5)
    world.run(1)
    assert world.coordinator(job).directive.shares
    assert world.tasks(job) == tasks
    assert [note["need"] for note in world.noted("need")] == [2.5]


def test_in_a_drought_a_job_whose_need_leaps_is_told_to_yield_until_that_falls(world: World) -> None:
    calm, job = (world.start(SLOTS // 2, policy="adaptive") for _ in range(2))
    for one in calm, job:
        ask(world, one, SLOTS, SLOTS / 3)
    world.cloud.capacity = 0
    ask(world, job, SLOTS, SLOTS)
    world.until(lambda: world.coordinator(job).directive.yields)
    assert not world.coordinator(calm).directive.yields
    ask(world, job, SLOTS, SLOTS / 3)
    world.until(lambda: not world.coordinator(job).directive.yields)


def test_a_machine_holds_more_workers_than_cores_and_shows_both(world: World) -> None:
    job = world.start(4, policy="adaptive")
    ask(world, job, 10, 3.0)
    (machine,) = finish(views.machines(world.core))
    assert (machine.used, machine.claimed, machine.slots) == (10, pytest.approx(3.0), SLOTS)
    assert finish(views.fleet(world.core, world.now)).slots_used == 3
    assert (
        "10 workers that need 3.0 shared cores"
        in views.explanation(world.core, world.now, world.core.jobs[job], []).size
    )


def test_a_new_leader_keeps_a_jobs_need_and_its_workers(world: World) -> None:
    job = world.start(4, policy="adaptive")
    world.coordinator(job).busy = 1.1 * 3.0 / 10
    ask(world, job, 10, 3.0)
    world.run(FIRST_S + 2)
    tasks = world.tasks(job)
    world.take_over()
    world.run(1.5)
    assert (world.status(job).claim, world.tasks(job)) == (pytest.approx(3.0), tasks)
    assert len(world.cloud.ever) == 1


def test_a_job_recovers_on_shared_cores(world: World) -> None:
    job = world.start(4, policy="adaptive")
    ask(world, job, 10, 3.0)
    world.kill_task(job, world.tasks(job)[0])
    world.until(lambda: world.status(job).rollbacks and world.status(job).state == "running")
    assert (world.status(job).workers, world.status(job).claim) == (10, pytest.approx(3.0))
    assert len(world.cloud.ever) == 1


def test_an_agents_idle_time_reaches_the_allocator_and_the_load_of_its_machines_reaches_the_job(world: World) -> None:
    job = world.start(4, policy="adaptive")
    world.coordinator(job).busy = 0.5
    ask(world, job, 4, 2.0)
    world.run(2)
    ((core_s, idle_s),) = world.core.machines.times.values()
    world.run(10)
    ((later_core_s, later_idle_s),) = world.core.machines.times.values()
    assert (later_idle_s - idle_s) / (later_core_s - core_s) == pytest.approx(1 - 2.0 / SLOTS)
    assert world.core.jobs[job].sizing.machines_load.load == pytest.approx(2.0 / SLOTS, rel=0.01)


def test_a_pinned_job_gets_a_whole_core_for_each_worker(world: World) -> None:
    job = world.start(4, policy="adaptive")
    ask(world, job, 10, 3.0)
    world.scale(job, 10)
    world.until(lambda: world.status(job).claim is None, within_s=60)
    assert max(world.status(job).machines.values()) <= SLOTS


def test_a_job_pays_for_its_need_and_not_for_its_workers(world: World) -> None:
    job = world.start(4, policy="adaptive")
    world.coordinator(job).busy = 0.1
    assert cores_charged(world, job, 3.0) == pytest.approx(4, rel=0.02)
    ask(world, job, 10, 3.0)
    assert cores_charged(world, job) == pytest.approx(3, rel=0.02)


def test_a_job_that_uses_more_than_it_needs_pays_for_what_it_borrows_and_only_once(world: World) -> None:
    job = world.start(4, policy="adaptive")
    world.coordinator(job).busy = 0.9
    ask(world, job, 4, 1.0)
    world.run(10)
    assert cores_charged(world, job) == pytest.approx(3.6, rel=0.06)
    world.take_over()
    world.core.jobs[job].sizing.policy = Told(4, 1.0)
    world.run(20)
    status = world.status(job)
    assert status.machine_minutes * 60 * SLOTS == pytest.approx(3.6 * status.iteration, rel=0.05)


def test_the_series_has_the_need_and_an_older_sample_without_one_is_read(world: World) -> None:
    job = world.start(4, policy="adaptive")
    ask(world, job, 4, 2.5)
    world.run(20)
    sample = world.core.jobs[job].log.snapshot().samples[-1]
    assert sample.claim == 2.5
    old = {field: value for field, value in msgspec.structs.asdict(sample).items() if field != "claim"}
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(old), type=api.Sample).claim is None


def test_a_machine_shows_how_busy_it_has_lately_been_whatever_its_jobs_need(world: World) -> None:
    job = world.start(4, policy="adaptive")
    ask(world, job, 4, 2.0)
    for busy in (0.25, 0.75):
        world.coordinator(job).busy = busy
        world.run(60)
        (machine,) = finish(views.machines(world.core))
        assert (machine.claimed, machine.busy) == pytest.approx((2.0, 4 * busy / SLOTS), rel=0.02)
        assert finish(views.fleet(world.core, world.now)).slots_busy == pytest.approx(4 * busy, rel=0.02)


@pytest.mark.parametrize(
    ("load", "growing", "shrinking"),
    [
        (0.95, "is above the upper threshold, 0.90, so workers move", "is not below the lower threshold, 0.80"),
        (0.85, "is not above the upper threshold, 0.90", "is not below the lower threshold, 0.80"),
        (0.5, "is not above the upper threshold, 0.90", "is below the lower threshold, 0.80, so a machine is emptied"),
    ],
)
def test_a_sharing_job_is_explained_by_its_machines_load_even_at_its_limits(world, load, growing, shrinking) -> None:
    job = world.start(4, least=4, most=4, policy="adaptive")
    world.core.jobs[job].sizing.policy = Told(4, 2.0, load=load, upper=0.9, lower=0.8)
    world.run(5)
    why = views.explanation(world.core, world.now, world.core.jobs[job], [])
    assert f"{load:.2f}, {growing}" in why.not_growing and f"{load:.2f}, {shrinking}" in why.not_shrinking


@pytest.mark.parametrize("admit_by_load", [False, True])
def test_a_pool_that_admits_by_load_starts_a_job_in_the_room_that_another_leaves(admit_by_load: bool) -> None:
    world, told = World(max_machines=1), []
    pool = msgspec.structs.replace(world.setup.pool, admit_by_load=admit_by_load)
    world.setup = dataclasses.replace(world.setup, pool=pool)
    world.take_over()
    job, policy = world.start(SLOTS, policy="adaptive"), Told(SLOTS, None)
    advice = Recommendation(SLOTS, "as told", slack_s=20, sharing=Sharing(SLOTS / 2, 1, 1, gain=0.05))
    policy.decide = lambda load, situation: told.append(situation.admit_by_load) or advice
    world.core.jobs[job].sizing.policy = policy
    new = world.submit(SLOTS // 2, name="new")
    world.run(10)
    assert world.status(new).state == ("running" if admit_by_load else "queued") and set(told) == {admit_by_load}
