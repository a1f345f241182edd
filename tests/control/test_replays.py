"""A job that needs a variable which a move has lost starts again, and from then on never moves."""

import pytest
from msgspec import structs

from ebbtide.protocol.control import Loss
from tests.control.world import World


def lose(world: World, job: str) -> None:
    coordinator, attempt = world.coordinator(job), world.status(job).term
    saved, report = coordinator.directive.saved, coordinator.report
    loss = Loss("self.rows is lost", saved.iteration, b"links") if saved else Loss("self.rows is lost")
    coordinator.failed = "LostError: self.rows is lost"
    coordinator.report = lambda now: structs.replace(report(now), loss=loss)
    world.until(lambda: (now := world.status(job)).state == "failed" or (now.term > attempt and now.state == "running"))


@pytest.fixture
def job(world: World) -> str:
    job = world.start(6)
    world.until(lambda: world.status(job).iteration == 12)
    lose(world, job)
    return job


def test_the_job_begins_from_setup_says_why_and_shows_nothing_as_saved(world: World, job: str) -> None:
    directive, status = world.coordinator(job).directive, world.status(job)
    assert directive.restore is None and not directive.rebalance and directive.keeps_output
    assert (status.workers, status.saved, status.rollbacks) == (6, None, 1) and "self.rows is lost" in status.reason
    assert world.core.jobs[job].record.kept_output == {10: b"links"}


def test_its_old_checkpoint_can_be_read_until_it_has_passed_it_even_under_a_new_leader(world: World, job: str) -> None:
    world.take_over()
    world.until(lambda: world.status(job).iteration == 7)
    assert [(ref.term, ref.iteration) for ref in world.core.jobs[job].restorable] == [(1, 10), (2, 5)]
    world.until(lambda: world.status(job).iteration == 12)
    assert [(ref.term, ref.iteration) for ref in world.core.jobs[job].restorable] == [(2, 10), (2, 5)]
    world.coordinator(job).ends_at = 14
    world.until(lambda: world.status(job).state == "completed")
    assert world.status(job).saved == 14


def test_nothing_moves_it(world: World, job: str) -> None:
    tasks = world.tasks(job)
    refused = world.scale(job, 3)
    assert refused.state == "refused" and "self.rows" in refused.reason
    world.commands.drain(world.now, world.key(), tasks[-1].machine)
    world.coordinator(job).busy = 0.99
    world.run(100)
    assert world.tasks(job) == tasks and world.status(job).resizes == 0


def test_each_crash_may_cost_another_replay_but_a_job_that_was_never_disturbed_fails(world: World, job: str) -> None:
    for _ in range(3):
        world.until(lambda: world.status(job).iteration == 7)
        attempt = world.status(job).term
        world.kill_task(job, world.tasks(job)[0])
        world.until(lambda attempt=attempt: (now := world.status(job)).term > attempt and now.state == "running")
        lose(world, job)
        assert world.status(job).state == "running" and world.coordinator(job).directive.restore is None
    lose(world, job)
    assert world.status(job).state == "failed" and "self.rows" in world.status(job).error


def test_a_job_that_an_older_release_failed_for_hidden_state_is_resumed_from_setup(world: World) -> None:
    job = world.start(2)
    world.until(lambda: world.status(job).iteration == 7)
    world.coordinator(job).failed = "hidden state: self.t would differ"
    world.until(lambda: world.status(job).state == "failed")
    world.commands.resume(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "running")
    assert world.coordinator(job).directive.restore is None
