"""A job starts again if its checkpoint, which an older release saved, lacks what it needs."""

import msgspec
import pytest
from msgspec import structs

from ebbtide.control.core.records import JobRecord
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
    world.kill_task(job, world.tasks(job)[0])
    world.until(lambda: (now := world.status(job)).term == 2 and now.state == "running")
    lose(world, job)
    return job


def test_the_job_begins_from_setup_says_why_and_shows_nothing_as_saved(world: World, job: str) -> None:
    directive, status = world.coordinator(job).directive, world.status(job)
    assert directive.restore is None and directive.keeps_output
    assert (status.workers, status.saved, status.rollbacks) == (6, None, 2)
    assert any("self.rows is lost" in line.text for _, line in world.core.jobs[job].log.lines)
    assert world.core.jobs[job].record.kept_output == {10: b"links"}


def test_its_old_checkpoint_can_be_read_until_it_has_passed_it_even_under_a_new_leader(world: World, job: str) -> None:
    world.take_over()
    world.until(lambda: world.status(job).iteration == 7)
    assert [(ref.term, ref.iteration) for ref in world.core.jobs[job].work.restorable] == [(1, 10), (3, 5)]
    assert world.status(job).saved == 5
    world.until(lambda: world.status(job).iteration == 12)
    assert [(ref.term, ref.iteration) for ref in world.core.jobs[job].work.restorable] == [(3, 10), (3, 5)]
    world.coordinator(job).ends_at = 14
    world.until(lambda: world.status(job).state == "completed")
    assert world.status(job).saved == 14


def test_it_can_still_be_resized(world: World, job: str) -> None:
    world.scale(job, 3)
    world.until(lambda: world.status(job).workers == 3)


def test_a_job_that_fails_so_from_its_very_start_is_failed(world: World, job: str) -> None:
    lose(world, job)
    assert world.status(job).state == "failed" and "self.rows" in world.status(job).error


def test_the_record_of_a_job_that_had_lost_a_variable_still_decodes(world: World, job: str) -> None:
    record = world.core.jobs[job].record
    older = msgspec.msgpack.decode(msgspec.msgpack.encode(record)) | {"lost_variable": "a generator", "replays": 1}
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(older), type=JobRecord) == record


def test_a_job_that_an_older_release_failed_for_hidden_state_is_resumed_from_setup(world: World) -> None:
    job = world.start(2)
    world.until(lambda: world.status(job).iteration == 7)
    assert world.status(job).saved
    world.coordinator(job).failed = "hidden state: self.t would differ"
    world.until(lambda: world.status(job).state == "failed")
    world.commands.resume(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "running")
    assert world.coordinator(job).directive.restore is None and world.status(job).saved is None


def test_lines_that_an_older_release_logged_give_way_to_those_of_the_repeat(world: World) -> None:
    job = world.start(2)
    world.until(lambda: world.status(job).iteration == 12)
    world.kill_task(job, world.tasks(job)[0])
    world.until(lambda: (now := world.status(job)).term == 2 and now.state == "running")
    for step in range(200):  # more than the record of the log's tail holds
        world.core.jobs[job].log.append(world.now, 0, f"step {step}\n")
    world.core.jobs[job].log.save()
    remarks = [line for _, line in world.core.jobs[job].log.lines if line.seat is None]
    lose(world, job)
    for _ in range(2):
        lines = [line for _, line in world.core.jobs[job].log.lines]
        assert not [line for line in lines if line.text.startswith("step ")]
        assert lines[: len(remarks)] == remarks and any("prints them again" in line.text for line in lines)
        world.take_over()
