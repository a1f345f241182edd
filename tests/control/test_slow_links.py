"""A job leaves a machine whose link is slow, and no machine is blamed for a link that is only full."""

import pytest

from tests.control.world import World


def hosts(world: World, job: str) -> list[str]:
    return sorted({task.machine for task in world.tasks(job)})


def run(world: World, seconds: int, job: str, is_slow, is_light: bool = True) -> None:
    """Each of the job's machines sends to the next, and is stuck if the link of either `is_slow`."""
    for _ in range(seconds):
        ring = hosts(world, job)
        for machine, agent in world.agents.items():
            peer = ring[ring.index(machine) - 1] if machine in ring and len(ring) > 1 else None
            stuck = [peer] if peer and (is_slow(machine) or is_slow(peer)) else []
            agent.facts = {"host": machine, "stuck_peers": stuck, "has_light_traffic": is_light}
        for coordinator in world.coordinators.values():  # so that only a slow link moves the job
            coordinator.cores, coordinator.calibrating = 4.0, True
        world.run(1)


def start(world: World, machines: int, spares: int = 1) -> str:
    job = world.start(4 * machines, least=4 * machines, policy="adaptive")
    spare_jobs = [world.start(4, least=4) for _ in range(spares)]  # whose machines stay for the rest of their minute
    for other in spare_jobs:
        world.coordinator(other).ends_at = 1
    run(world, 3, job, lambda _: False)
    return job


@pytest.mark.parametrize("place", range(3))
def test_a_job_leaves_a_slow_link_by_going_back_without_that_machine(world: World, place: int):
    job = start(world, 3)
    slow, *sound = sorted(hosts(world, job), key=hosts(world, job)[place].__ne__)
    run(world, 20, job, slow.__eq__)
    assert slow not in hosts(world, job) and set(sound) < set(hosts(world, job))
    assert (world.status(job).state, world.status(job).rollbacks) == ("running", 1)


@pytest.mark.parametrize("place", range(2))
def test_of_two_machines_the_slow_one_is_left_at_the_second_try(world: World, place: int):
    job = start(world, 2, spares=2)
    slow = hosts(world, job)[place]
    run(world, 70, job, slow.__eq__)
    assert slow not in hosts(world, job) and world.status(job).rollbacks == 2 - place


def test_a_job_with_much_unsaved_work_moves_instead(world: World):
    job = start(world, 3, spares=0)
    world.coordinator(job).saves = False
    run(world, 200, job, lambda _: False)
    slow = hosts(world, job)[1]
    run(world, 90, job, slow.__eq__)
    assert slow not in hosts(world, job) and world.status(job).rollbacks == 0


@pytest.mark.parametrize("why", ["all are slow", "it is full"])
def test_no_machine_is_blamed_for_a_slow_network_or_for_a_full_link(world: World, why: str):
    job = start(world, 3)
    full = hosts(world, job)[1]
    for _ in range(60):
        run(world, 1, job, full.__eq__ if why == "it is full" else bool, is_light=why != "it is full")
        assert not world.core.jobs[job].context.slow_links.machines


def test_a_job_on_two_machines_of_a_slow_network_soon_stops_trying_others(world: World):
    job = start(world, 2, spares=4)
    run(world, 400, job, bool)
    assert world.status(job).rollbacks <= 3
