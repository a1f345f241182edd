"""What the controller tells the allocator about a job that is between attempts, or between assignments."""

import pytest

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


@pytest.mark.parametrize(("pin", "starts_with"), [(SLOTS - 2, SLOTS - 2), (SLOTS, 1), (2 * SLOTS, 1)])
def test_a_queued_job_starts_without_a_pin_that_does_not_fit_and_blocks_nobody(pin: int, starts_with: int) -> None:
    world = World(max_machines=1)
    older, job, younger = (world.submit(1) for _ in range(3))
    world.scale(job, pin)
    world.until(lambda: all(world.status(each).state == "running" for each in (older, job, younger)))
    assert [len(note["workers"]) for note in world.noted("assignment") if note["job"] == job] == [starts_with]
    if pin == SLOTS:
        for other in (older, younger):
            world.commands.cancel(world.now, world.key(), other)
        world.until(lambda: world.status(job).workers == pin, within_s=60)


def test_a_granted_pin_stays_reserved_while_its_job_recovers_on_fewer_workers() -> None:
    world = World(max_machines=2)
    job = world.start(2)
    world.scale(job, 2 * SLOTS)
    world.until(lambda: world.status(job).request.state == "granted")
    younger = world.submit(SLOTS, name="younger")
    world.kill_machine(world.tasks(job)[-1].machine)
    world.until(lambda: world.status(job).rollbacks)
    world.until(lambda: world.status(job).workers == 2 * SLOTS, 100)
    assert world.status(younger).state == "queued"


@pytest.mark.parametrize("is_granted", [True, False])
def test_a_pinned_job_that_has_lost_machines_takes_those_that_can_be_replaced(is_granted: bool) -> None:
    world = World(max_machines=3)
    job = world.start(2 * SLOTS)
    if not is_granted:
        world.start(SLOTS, name="neighbour")
    world.scale(job, 3 * SLOTS)
    if is_granted:
        world.until(lambda: world.status(job).request.state == "granted")
        world.core.machines.set_limits(2, None)
    for machine in sorted({task.machine for task in world.tasks(job)})[1:]:
        world.kill_machine(machine)
    world.until(lambda: world.status(job).workers == SLOTS)
    world.until(lambda: world.status(job).workers == 2 * SLOTS, 100)
    assert (world.status(job).request.state == "granted") == is_granted


def test_no_machine_is_kept_empty_for_a_broken_job_while_it_waits_for_the_store() -> None:
    world = World()
    job = world.start(SLOTS)
    world.blobs.down = True
    world.kill_machine(world.tasks(job)[0].machine)
    world.run(200)
    assert not world.core.ledger.held
    world.blobs.down = False
    world.until(lambda: world.status(job).state == "running", 100)
