"""What the controller says about a job that has stopped, about its time and lateness, and about what it has saved."""

import pytest

from ebbtide.base.work import finish
from ebbtide.control.archive.catalogue import Catalogue
from ebbtide.control.core import views
from ebbtide.control.core.accounts import EXPIRED, SPARE
from ebbtide.control.core.time_series import SAMPLES, TimeSeries
from ebbtide.protocol.api import Sample
from ebbtide.store.blobs import StoreFullError
from tests.control.world import SLOTS, World

STOPS = ["suspended", "cancelled", "failed"]


def stop(world: World, job: str, state: str) -> None:
    if state == "failed":
        world.coordinator(job).failed = "it divided by zero"
    else:
        (world.commands.suspend if state == "suspended" else world.commands.cancel)(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == state)


def resume(world: World, job: str) -> None:
    with world.restoring(job):
        world.commands.resume(world.now, world.key(), job)
    world.until(lambda: world.status(job).state == "running", 120)


def restart(world: World) -> None:
    world.core.save_logs()
    world.flush()
    world.take_over()


def start_late(world: World) -> str:
    """A job that has lost a minute in starting."""
    job = world.submit()
    world.until(lambda: world.core.jobs[job].has_tasks)
    world.core.jobs[job].record.launched_at -= 60
    world.until(lambda: world.status(job).saved)
    assert world.status(job).late.startswith("late")
    return job


@pytest.mark.parametrize("state", STOPS)
def test_a_stopped_job_keeps_its_time_and_lateness_and_says_how_to_go_on(world: World, state: str) -> None:
    job = start_late(world)
    world.run(3)
    assert world.status(job).how_to_resume is None
    stop(world, job, state)
    before = world.status(job)
    assert before.late.startswith("late") and before.slack_s is None
    assert before.how_to_resume.startswith(f"{before.saved} iterations saved; go on with `ebbtide resume {job}`")
    world.run(100)
    world.take_over()
    world.run(1)
    after = world.status(job)
    assert (after.time_s, after.late, after.how_to_resume) == (before.time_s, before.late, before.how_to_resume)
    resume(world, job)
    world.run(5)
    assert world.status(job).time_s == pytest.approx(before.time_s + 5, abs=1)
    assert world.status(job).late.startswith("late") and world.status(job).slack_s < 0


@pytest.mark.parametrize("state", STOPS)
def test_stopping_does_not_make_a_job_late(world: World, state: str) -> None:
    job = world.start()
    world.run(90)
    stop(world, job, state)
    world.run(100)
    assert world.status(job).late is None


def test_a_job_that_saved_nothing_is_told_that_it_would_start_again(world: World) -> None:
    stop(world, job := world.submit(), "cancelled")
    assert world.status(job).how_to_resume == f"nothing is saved; start it again with `ebbtide resume {job}`"


@pytest.mark.parametrize("state", STOPS)
def test_the_series_has_no_workers_while_the_job_has_none_and_outlasts_a_restart(world: World, state: str) -> None:
    job = world.start()
    world.run(20)
    stop(world, job, state)
    stopped_at = world.now
    world.run(100)
    restart(world)
    resume(world, job)
    world.run(5)
    samples = world.core.jobs[job].log.snapshot().samples
    assert [sample.workers for sample in samples if sample.at <= stopped_at + 100][-3:] == [4, 4, 0]
    assert samples[-1].workers == 4


def test_the_fleets_series_outlasts_a_restart_and_begins_anew_after_a_crash(world: World) -> None:
    world.start()
    before = list(world.core.fleet_series.samples)
    restart(world)
    world.run(5)
    assert before and world.core.fleet_series.samples[: len(before)] == before
    world.take_over()
    assert not world.core.fleet_series.samples


def test_thinning_keeps_the_sample_that_begins_a_long_gap() -> None:
    series: TimeSeries[Sample] = TimeSeries()
    for second in [*range(102), *range(1000, 5000)]:
        if series.due(second, 1.0):
            series.add(Sample(second, second, 0 if second == 101 else 4, *[None] * 7, 0))
    assert series.stride_s >= 16 and len(series.samples) <= SAMPLES
    assert [sample.at for sample in series.samples if not sample.workers] == [101]


def test_a_full_store_is_the_reason_that_a_job_waits(world: World) -> None:
    coordinator = world.coordinator(job := world.start())
    coordinator.saves, coordinator.trouble = False, StoreFullError("no space").trouble
    world.run(2)
    assert world.status(job).reason == f"saving is delayed: {coordinator.trouble}"
    coordinator.phase = "finishing"
    world.run(2)
    assert world.status(job).reason == f"it waits to save its end: {coordinator.trouble}"


def fixed(world: World) -> dict[str, float]:
    return {line.name: line.fixed_machine_minutes for line in world.report().lines}


def test_a_job_at_fixed_size_saves_nothing_in_its_line_or_in_the_bill(world: World) -> None:
    job = world.start(workers=SLOTS + 1)
    world.coordinator(job).ends_at = 625
    world.until(lambda: world.status(job).state == "completed", 700)
    world.run(120)
    assert fixed(world)["job"] == pytest.approx(world.cost()["job"], rel=0.01)
    assert fixed(world)["job"] == pytest.approx(world.status(job).fixed_machine_minutes)
    assert world.report().fixed_machine_minutes == world.report().machine_minutes == 22
    assert world.core.fleet_sample(world.now).fixed_machine_minutes == 22


def test_jobs_at_fixed_size_that_take_turns_on_one_machine_save_no_boots() -> None:
    world = World(max_machines=1)
    for job in [world.submit(workers=SLOTS) for _ in range(4)]:
        world.until(lambda job=job: world.status(job).state == "running")
        world.coordinator(job).ends_at = 125
        world.until(lambda job=job: world.status(job).state == "completed", 200)
    world.run(120)
    assert world.report().fixed_machine_minutes == pytest.approx(world.report().machine_minutes, abs=1)


def test_small_jobs_at_fixed_size_save_nothing_by_being_packed_on_one_machine(world: World) -> None:
    jobs = [world.submit(workers=SLOTS // 4) for _ in range(4)]
    world.until(lambda: all(world.status(job).iteration for job in jobs))
    assert all(world.status(job).is_too_short for job in jobs)
    assert [line.is_too_short for line in world.report().lines] == [True] * 4 + [False]
    for job in jobs:
        world.coordinator(job).ends_at = 625
    world.run(800)
    assert world.report().fixed_machine_minutes == pytest.approx(world.report().machine_minutes, rel=0.01)
    assert world.core.fleet_sample(world.now).fixed_machine_minutes == pytest.approx(11, rel=0.01)
    assert not any(line.is_too_short for line in world.report().lines)


def test_the_fleet_has_no_verdict_while_short_jobs_outweigh_the_others_even_once_they_are_deleted(world: World) -> None:
    def is_too_short() -> bool:
        return finish(views.fleet(world.core, world.now)).is_too_short

    assert not is_too_short()
    short = world.submit()
    world.until(lambda: world.status(short).iteration > 0)
    assert is_too_short()
    world.coordinator(short).ends_at = 10
    world.until(lambda: world.core.archiver.totals.jobs == 1, 700)
    assert is_too_short()
    entry = next(Catalogue(world.blobs).by_submission(world.core.archiver.view()))
    world.commands.delete(world.now, world.key(), short, entry)
    assert is_too_short()
    assert [line.name for line in world.report().lines if line.is_too_short] == [EXPIRED]
    world.submit()
    world.run(600)
    assert not is_too_short()


def test_the_saving_is_shown_in_the_period_that_made_it_and_outlasts_the_job() -> None:
    """The stand-in iterates as fast on one worker as on four, so pinning it at one saves three quarters."""
    world = World(cost_period_s=100)
    job = world.start(workers=4)
    world.run(250)
    world.take_over()
    world.scale(job, 1)
    world.run(250)
    stop(world, job, "cancelled")

    def shares(name: str) -> list[float]:
        lines = [line for line in world.report(100).lines if line.name == name]
        return [line.machine_minutes / line.fixed_machine_minutes for line in lines if line.fixed_machine_minutes]

    before, totals = shares("job"), fixed(world)
    assert (before[1], before[4]) == pytest.approx((1, 0.25), rel=0.03)
    world.until(lambda: job not in world.core.jobs, 60)
    assert shares("job") == pytest.approx(before) and fixed(world) == pytest.approx(totals)
    entry = next(Catalogue(world.blobs).by_submission(world.core.archiver.view()))
    world.commands.delete(world.now, world.key(), job, entry)
    assert shares(EXPIRED) == pytest.approx(before)
    assert fixed(world) == pytest.approx({EXPIRED: totals["job"], SPARE: totals[SPARE]})
