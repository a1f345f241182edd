"""Stories of jobs on spot machines, which waves take back. The judge watches each of them."""

import math
import statistics

import pytest

from ebbtide.cloud.spec import Wave
from ebbtide.runtime.coordinator import copies
from ebbtide.scheduler.ledger_choice import RETRY_S
from tests.sim.storm import OFFERS
from tests.sim.test_copies import Story
from tests.sim.test_slow_store import coordinator_of
from tests.sim.world import World


def tell(workers, iterations, upload_s=1.0, dry=()):
    world = World(0, speed=1, slots=2, quota=10, step_s=0.5, offers=OFFERS)
    world.cloud.inventory.dry_until = dict.fromkeys(dry, math.inf)
    story = Story(world, workers, upload_s, 0.25, iterations, None)
    world.until(lambda: story.record and story.record.state == "running")
    return story


def offers(story):
    return {story.world.cloud.inventory.machines[machine].offer for machine in story.machines}


@pytest.mark.parametrize(
    "wave", [Wave(share=0.5), Wave(share=0.5, warning_s=60, notice_s=0)], ids=["notice", "warning"]
)
def test_a_job_leaves_the_machines_of_a_wave_with_no_rollback(wave):
    story = tell(6, 100)
    struck = story.world.faults.reclaim(wave)
    story.world.until(lambda: not set(struck) & set(story.world.cloud.running_machines()), 55)
    story.finish_promptly()
    assert len(struck) == 2 and story.record.rollbacks == 0


@pytest.mark.parametrize("ran_s", [90, 93, 96])
def test_a_job_with_long_iterations_leaves_in_time_though_no_replacement_comes_first(ran_s):
    """Its iterations take about 6 s, so the last 30 s of the notice are too few for its ranks and coordinator."""
    world = World(0, speed=1, slots=2, quota=2, step_s=1.25)
    story = Story(world, 4, 1.0, 0.25, 60, 1)
    world.run(ran_s)
    world.faults.preempt(victim := coordinator_of(story).host)
    world.until(lambda: victim not in world.cloud.running_machines(), 125)
    world.until(lambda: len(world.tasks(story.job)) == 5)
    story.finish_promptly()
    assert story.record.rollbacks == 0


def test_a_job_outlives_the_whole_spot_market_and_returns_to_it():
    story = tell(4, 1000)
    story.world.faults.reclaim(Wave(share=1, dry_s=200))
    story.world.until(lambda: offers(story) == {OFFERS[-1]}, 60)
    story.world.until(lambda: all(offer.spot for offer in offers(story)), 400)
    assert story.record.rollbacks == 0
    story.world.client.ask("cancel", story.job)
    story.world.finish()


@pytest.mark.parametrize("workers", [2, 4, 6])
@pytest.mark.parametrize("dry", [(), OFFERS[1:2]], ids=["on two offers", "on one"])
def test_a_copy_outlasts_all_machines_of_the_jobs_commonest_offer(workers, dry, monkeypatch):
    monkeypatch.setattr(copies, "LARGE_STATE_BYTES", 0)
    story = tell(workers, 250, upload_s=300, dry=dry)
    cloud, world = story.world.cloud, story.world
    cloud.inventory.dry_until.clear()
    world.run(RETRY_S)
    for _ in range(3):  # neighbours, on machines of the other offer too
        world.client.submit(2, 150, 2)
    copy = story.await_copies(3)
    offer = statistics.mode(cloud.inventory.machines[machine].offer for machine in story.machines)
    for machine in [id for id in cloud.running_machines() if cloud.inventory.machines[id].offer == offer]:
        world.faults.crash_machine(machine)
    assert story.record.saved is None and story.await_recovery() == copy.ref.iteration
    story.upload_s = 1.0
    world.run(300)  # for the uploads that are under way
    story.finish_promptly()
