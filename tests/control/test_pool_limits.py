"""What the controller tells the allocator about a job that is between attempts, or between assignments."""

from ebbtide.control.core.backoff import PROMPT_RETRIES
from ebbtide.protocol.control import Broken
from tests.control.world import SLOTS, World


def test_a_job_that_pauses_between_attempts_keeps_its_place_in_the_quota() -> None:
    world = World(max_machines=1)
    older, younger = world.start(SLOTS), world.submit(SLOTS)
    for term in range(2, PROMPT_RETRIES + 6):
        world.coordinator(older).broken = Broken("a link was closed")
        world.until(lambda term=term: (world.status(older).term, world.status(older).state) == (term, "running"))
    assert world.core.jobs[older].record.setbacks > PROMPT_RETRIES
    assert world.status(younger).state == "queued"


def test_until_a_move_has_settled_the_allocator_is_told_which_workers_stay_if_it_is_declined() -> None:
    world = World()
    job = world.start(2)
    (machine,) = {task.machine for task in world.tasks(job)}
    world.coordinator(job).frozen = True
    world.scale(job, 2 * SLOTS)
    world.until(lambda: world.status(job).phase == "preparing")
    demand = world.core.jobs[job].demand(world.now)
    assert (sum(demand.members.values()), demand.fallback) == (2 * SLOTS, {machine: 2})
