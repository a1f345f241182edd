"""Jobs that are submitted together do not fill the checkpoint store."""

from msgspec import structs

from ebbtide.store.blobs import Space
from tests.control.standins import StandInCoordinator
from tests.control.world import World

MIB = 1 << 20


def burst(world: World, monkeypatch, free_mib: int, count: int = 2) -> list[str]:
    """Submits jobs of which each checkpoint takes 72 MiB, and lets them run for a while."""
    report = StandInCoordinator.report

    def with_size(self, now):
        self.size_bytes, plain = 72 * MIB, report(self, now)
        return structs.replace(plain, load=plain.load and structs.replace(plain.load, state_bytes=64 * MIB))

    monkeypatch.setattr(StandInCoordinator, "report", with_size)
    read_space(world, free_mib)
    jobs = [world.submit(1) for _ in range(count)]
    world.run(20)
    return jobs


def read_space(world: World, free_mib: int) -> None:
    world.core.store_space(world.now, Space(free_mib * MIB, 1000 * MIB))


def states(world: World, jobs: list[str]) -> list[str]:
    return [world.status(job).state for job in jobs]


def test_a_burst_of_large_jobs_leaves_the_stores_reserve_to_the_jobs_that_run():
    world = World(max_machines=1)
    first, second = world.start(), world.submit()
    world.coordinator(first).size_bytes = 100 * MIB
    world.until(lambda: world.status(first).saved)
    world.core.store_space(world.now, Space(150 * MIB, 400 * MIB))
    world.core.machines.set_limits(2, None)
    world.run(30)
    assert world.status(second).state == "queued"


def test_of_jobs_that_start_together_one_that_does_not_fit_waits_for_room(world: World, monkeypatch):
    jobs = burst(world, monkeypatch, free_mib=500, count=3)
    assert states(world, jobs) == ["running", "running", "queued"]
    status = world.status(jobs[2])
    assert status.saved is None and status.rollbacks == 0 and "216.0 MiB of the checkpoint store" in status.reason
    read_space(world, 212)
    world.run(100)
    assert (world.status(jobs[2]).state, world.status(jobs[2]).time_s) == ("queued", status.time_s)
    read_space(world, 420)
    world.until(lambda: world.status(jobs[2]).saved)


def test_a_job_that_is_alone_runs_however_large_it_is(world: World, monkeypatch):
    assert states(world, burst(world, monkeypatch, free_mib=150, count=1)) == ["running"]


def test_resume_starts_a_job_that_waits_for_room(world: World, monkeypatch):
    _, second = burst(world, monkeypatch, free_mib=300)
    assert world.status(second).state == "queued"
    world.commands.resume(world.now, world.key(), second)
    read_space(world, 156)
    world.until(lambda: world.status(second).saved)


def test_jobs_that_had_room_run_on_when_the_store_fills_even_under_a_new_leader(world: World, monkeypatch):
    jobs = burst(world, monkeypatch, free_mib=1000)
    for _ in range(2):
        read_space(world, 0)
        world.run(10)
        assert states(world, jobs) == ["running", "running"]
        world.take_over()


def test_a_new_leader_puts_back_no_running_job_that_a_full_store_has_kept_from_saving(world: World, monkeypatch):
    monkeypatch.setattr("ebbtide.control.core.job_events.reports.record_checkpoint", lambda *_: None)
    jobs = burst(world, monkeypatch, free_mib=1000)
    world.take_over()
    read_space(world, 0)
    world.run(10)
    assert states(world, jobs) == ["running", "running"]


def test_of_two_large_jobs_with_long_setups_only_one_fills_the_store(monkeypatch):
    world, iterate = World(), StandInCoordinator._iterate
    monkeypatch.setattr(StandInCoordinator, "_iterate", lambda *_: None)
    jobs = burst(world, monkeypatch, free_mib=300)
    world.run(400)
    monkeypatch.setattr(StandInCoordinator, "_iterate", iterate)
    world.run(20)
    assert states(world, jobs) == ["running", "queued"]


def test_of_two_jobs_whose_states_grow_later_only_one_fills_the_store():
    world = World()
    jobs = [world.start(1), world.start(1)]
    for job in jobs:
        world.coordinator(job).size_bytes = 72 * MIB
    world.until(lambda: all(world.status(job).saved for job in jobs))
    read_space(world, 300 - 2 * 72)
    world.run(20)
    assert states(world, jobs).count("running") == 1
