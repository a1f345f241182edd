"""A job whose ranks cannot be restored tries its older work, and then fails by name. A failed ending keeps its work."""

from ebbtide.job.spec import CheckpointRef, Ending
from ebbtide.protocol.control import Broken, CopyRef
from ebbtide.runtime.coordinator.unrecorded import Unrecorded


def fail_restores(world, job, unfit):
    """Breaks each attempt that begins from one of these iterations. Returns where each attempt began."""
    tried = []
    while True:
        world.until(lambda: world.core.jobs[job].ended or world.tasks(job, "coordinator"), 120)
        record = world.core.jobs[job].record
        if record.state == "failed":
            return tried
        tried.append(record.iteration)
        if record.iteration not in unfit:
            return tried
        world.until(lambda term=record.term: world.status(job).term > term or world.core.jobs[job].ended)
        world.take_over()


def suspended_with(world, monkeypatch, unfit):
    job = world.start()
    world.until(lambda: world.status(job).saved == 30)
    kind = type(world.coordinator(job))
    world.commands.suspend(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "suspended")
    iterate = kind._iterate

    def restore(coordinator, now, directive):
        if coordinator.iteration in unfit and not coordinator._load.iterations:
            coordinator.broken = Broken("rank 0 cannot be restored: table.bin has changed", unrestored=True)
        else:
            iterate(coordinator, now, directive)

    monkeypatch.setattr(kind, "_iterate", restore)
    world.commands.resume(world.now, world.key(), job)
    return job


def test_it_goes_on_from_the_older_checkpoint(world, monkeypatch):
    job = suspended_with(world, monkeypatch, {31})
    assert fail_restores(world, job, {31}) == [31, 31, 31, 30]
    assert [ref.iteration for ref in world.core.jobs[job].work.restorable] == [31, 30]
    world.until(lambda: world.status(job).saved == 35)
    assert [ref.iteration for ref in world.core.jobs[job].work.restorable] == [35, 30]


def test_each_resume_tries_both_checkpoints_and_keeps_them(world, monkeypatch):
    job = suspended_with(world, monkeypatch, unfit := {30, 31})
    for _ in range(2):
        assert fail_restores(world, job, unfit) == [31, 31, 31, 30, 30, 30]
        assert "table.bin" in world.status(job).error and not world.tasks(job)
        assert [ref.iteration for ref in world.core.jobs[job].work.restorable] == [31, 30]
        world.commands.resume(world.now, world.key(), job)
    unfit.remove(30)
    assert fail_restores(world, job, unfit) == [31, 31, 31, 30]
    world.until(lambda: world.status(job).saved == 35)


def test_a_cause_that_fails_every_checkpoint_costs_no_saved_work_once_it_is_mended(world, monkeypatch):
    job = suspended_with(world, monkeypatch, unfit := {30, 31})
    assert 30 in fail_restores(world, job, unfit)
    unfit.clear()
    world.commands.resume(world.now, world.key(), job)
    assert fail_restores(world, job, unfit) == [31]


def test_a_mount_that_comes_half_a_minute_late_costs_no_saved_work(world, monkeypatch):
    job = suspended_with(world, monkeypatch, unfit := {30, 31})
    world.run(30)
    unfit.clear()
    world.until(lambda: world.status(job).saved == 35, 120)
    assert world.core.jobs[job].record.restore.iteration == 31


def test_a_fast_copy_has_tries_of_its_own(world, monkeypatch):
    job = suspended_with(world, monkeypatch, {31})
    record = world.core.jobs[job].record
    record.copy = record.restore_copy = CopyRef(record.restore, ("m-far",))
    assert fail_restores(world, job, {31}) == [31] * 6 + [30]
    assert len(world.noted("copy_lost")) == 1


def test_a_failed_ending_brings_the_checkpoint_that_no_controller_had_recorded(world):
    job, unrecorded = world.start(), Unrecorded()
    folder = f"jobs/{world.core.jobs[job].full_id}"
    for iteration in 100, 200, 300:
        unrecorded.add(CheckpointRef(iteration, 1, f"{folder}/{iteration}", "sum"))
    unrecorded.add(CheckpointRef(305, 1, f"{folder}/305", "sum", final=True, ending=Ending(3)))
    world.coordinator(job).offer = unrecorded.offer
    world.until(lambda: world.status(job).state == "failed")
    assert (world.status(job).exit_status, world.status(job).saved) == (3, 300)
    world.commands.resume(world.now, world.key(), job)
    assert world.core.jobs[job].record.restore.iteration == 300 and world.status(job).exit_status is None
