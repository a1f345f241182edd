"""Machines that cannot reach a job or the store are passed over, and slow stores and lost machines fail no job."""

import pytest

from ebbtide.base.trouble import Trouble
from ebbtide.control.core.failure_detector import Resignation
from ebbtide.control.settings import Tuning
from ebbtide.protocol.control import Broken
from tests.control.world import World


def machines(world: World, job: str) -> set[str]:
    return {task.machine for task in world.tasks(job)}


def await_attempt(world: World, job: str, term: int) -> None:
    world.until(lambda: (world.status(job).term, world.status(job).state) == (term, "running"), within_s=120)


def part(world: World, job: str, witness: str, other: str) -> None:
    term, tasks = world.status(job).term, {task.machine: task.seat for task in world.tasks(job)}
    world.coordinator(job).unreachable = [tasks[witness], tasks[other]]
    world.coordinator(job).broken = Broken("its machine does not answer")
    await_attempt(world, job, term + 1)


def test_a_job_leaves_one_of_two_machines_that_cannot_reach_each_other_and_the_other_if_that_did_not_help(world: World):
    job = world.start(8, least=8)
    faulty, sound = sorted(machines(world, job))
    part(world, job, faulty, sound)
    assert sound not in machines(world, job)
    (new,) = machines(world, job) - {faulty}
    part(world, job, faulty, new)
    assert faulty not in machines(world, job)


@pytest.mark.parametrize("store_is_down", [False, True])
def test_a_job_leaves_a_machine_that_cannot_reach_the_store_but_not_for_an_outage(world: World, store_is_down: bool):
    job = world.start(4, least=4)
    (machine,) = machines(world, job)
    world.blobs.down = store_is_down
    for failures in range(1, 30):
        if machine in world.agents:
            world.agents[machine].store_use = {"store_failures": failures, "store_trouble": "no route"}
        world.run(5)
        assert failures > 8 or world.status(job).term == 1
    assert (machine in machines(world, job), world.status(job).term) == ((True, 1) if store_is_down else (False, 2))
    assert not [key for key in world.blobs.objects if "probe" in key]


@pytest.mark.parametrize("is_store_slow", [False, True])
def test_no_machine_is_blamed_while_the_store_is_slow_for_other_jobs(world: World, is_store_slow: bool):
    job, other = world.start(4, least=4), world.start(4, least=4)
    (machine,) = machines(world, job) - machines(world, other)
    for delayed in (job, other) if is_store_slow else (job,):
        world.coordinator(delayed).trouble = Trouble("timed out")
    for failures in range(1, 30):
        if machine in world.agents:
            world.agents[machine].store_use = {"store_failures": failures, "store_trouble": "timed out"}
        world.run(5)
    assert world.status(job).term == (1 if is_store_slow else 2)


def test_an_attempt_waits_for_as_long_as_its_machine_is_fetching_the_jobs_files(monkeypatch):
    world = World(start_s=20)
    monkeypatch.setattr(World, "_start", lambda self, order: None)
    job = world.submit()
    world.until(lambda: world.core.jobs[job].has_tasks)
    for agent in world.agents.values():
        agent.store_use = {"port": 0, "loading": True}
    world.run(100)
    assert world.status(job).term == 1
    for agent in world.agents.values():
        agent.store_use = {"port": 0}
    world.until(lambda: world.status(job).term == 2)


def test_machines_that_are_lost_before_the_first_iteration_never_fail_a_job(world: World) -> None:
    job = world.submit()
    for term in range(1, 16):
        world.until(lambda: world.core.jobs[job].has_tasks, within_s=90)
        for machine in machines(world, job):
            world.kill_machine(machine)
        world.until(lambda term=term: world.status(job).term > term, within_s=200)
    assert "could not start" not in world.status(job).reason
    await_attempt(world, job, 16)


@pytest.mark.parametrize(("trouble", "state"), [(None, "suspending"), ("no route", "running")])
def test_a_suspension_is_not_called_off_while_its_checkpoint_is_being_stored(trouble, state, monkeypatch):
    world = World(suspend_s=10)
    job = world.start()
    coordinator = world.coordinator(job)
    monkeypatch.setattr(coordinator, "_iterate", lambda *_: None)
    coordinator.is_storing, coordinator.trouble = True, trouble and Trouble(trouble)
    coordinator.is_advancing = not trouble
    world.run(2)
    world.commands.suspend(world.now, world.key(), job)
    world.run(60)
    assert world.status(job).state == state


@pytest.mark.parametrize("has_standbys", [True, False])
def test_a_leader_that_hears_no_machines_resigns_once_until_it_has_heard_them_again(has_standbys):
    tuning = Tuning()
    resignation = Resignation(tuning, has_standbys)

    def resigns(began, hears_for_s):
        resignation.begin_term(began)
        seconds = range(hears_for_s + int(tuning.mass_silence_s))
        return any(resignation.is_due(began + at, max(at - hears_for_s, 0)) for at in seconds)

    assert [resigns(0, 100), resigns(1000, 3), resigns(2000, 100)] == [has_standbys, False, has_standbys]
