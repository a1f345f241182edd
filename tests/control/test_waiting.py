"""What the API says of jobs that wait for machines."""

from ebbtide.autoscale.policy import Recommendation
from ebbtide.base.work import finish
from ebbtide.control.core import views
from tests.control.world import World


def test_the_queue_holds_only_jobs_that_wait_to_start_or_to_grow(world: World) -> None:
    world.cloud.capacity = 2
    job = world.start(workers=8)

    def queue() -> list[str]:
        world.run(3)
        assert world.core.jobs[job].sizing.wait
        return [waiting.id for waiting in finish(views.fleet(world.core, world.now)).queue]

    world.scale(job, 12)
    assert queue() == [job]
    world.commands.pool.drain(world.now, world.key(), world.tasks(job)[0].machine)
    world.scale(job, 6)
    assert queue() == []


def test_a_growth_that_waited_for_a_boot_has_the_reason_for_which_it_was_asked(world: World, monkeypatch) -> None:
    job = world.start(workers=4, policy="adaptive")
    said = []

    def decide(*_: object) -> Recommendation:
        said.append("between the thresholds" if said else "8 workers are needed")
        return Recommendation(8, said[-1])

    monkeypatch.setattr(type(world.core.jobs[job].sizing.policy), "decide", decide)
    world.until(lambda: len(said) > 1)
    assert world.status(job).workers == 4
    world.until(lambda: world.status(job).resizes)
    assert world.core.jobs[job].log.snapshot().resizes[0].reason == "4 -> 8 workers: 8 workers are needed"
    world.run(2)
    assert world.status(job).reason == "between the thresholds"
