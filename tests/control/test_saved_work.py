"""However a job stops, it keeps its work and can go on. Only its own crashes fail it."""

import math
from unittest.mock import Mock

import pytest

from ebbtide.control.core import checkpoint_search
from ebbtide.control.core.job_events import recovery, reports, stops
from ebbtide.control.core.outbox import Adopt
from ebbtide.control.core.requests.refusals import ConflictError, InvalidError
from ebbtide.job.spec import CheckpointRef, JobSpec, Limits
from ebbtide.model.load import Load
from ebbtide.protocol import api
from ebbtide.protocol.control import Broken
from ebbtide.store.blobs import StoreFullError
from tests.control.world import World


def reach(world: World, job: str, state: str, within_s: float = 30.0) -> float:
    return world.until(lambda: world.status(job).state == state, within_s)


def run_past_a_checkpoint(world: World, job: str) -> None:
    world.until(lambda: world.status(job).iteration == 12)
    assert world.status(job).saved == 10


def break_next_attempt(world: World, job: str, blow) -> None:
    reach(world, job, "running", 120)
    term = world.status(job).term
    blow(world.tasks(job)[0])
    world.until(lambda: world.status(job).term > term or world.status(job).state == "failed")


def searches(world: World) -> list[Adopt]:
    return [request for request in world.store_requests if isinstance(request, Adopt)]


def test_a_cancelled_job_saves_first_even_across_a_takeover_and_resumes_from_there(world: World) -> None:
    job = world.start()
    run_past_a_checkpoint(world, job)
    world.commands.cancel(world.now, "cancel", job)
    assert (world.status(job).state, world.status(job).stop_cause) == ("suspending", "cancel")
    world.run(0.1)
    world.take_over()
    reach(world, job, "cancelled", 5)
    saved = world.status(job).saved
    assert saved > 12
    world.commands.resume(world.now, "resume", job)
    reach(world, job, "running")
    assert world.coordinator(job).directive.restore.iteration == saved
    world.commands.cancel(world.now, "cancel", job)  # a late repeat must not end the job again
    world.run(20)
    assert world.status(job).state == "running"


def test_a_job_that_cannot_save_is_cancelled_all_the_same(world: World) -> None:
    job = world.start()
    run_past_a_checkpoint(world, job)
    world.coordinator(job).saves = False
    world.commands.cancel(world.now, "cancel", job)
    assert api.CANCEL_S - 0.5 < reach(world, job, "cancelled") < api.CANCEL_S + 1.5
    assert world.status(job).saved == 10


@pytest.mark.parametrize("command", ["suspend", "cancel"])
def test_a_job_that_is_slow_to_load_stops_at_once(world: World, command: str) -> None:
    job = world.submit()
    reach(world, job, "starting")
    for _ in range(100):
        world.coordinators.clear()
        world.run(0.05)
    getattr(world.commands, command)(world.now, world.key(), job)
    assert world.status(job).state in ("suspended", "cancelled")


def test_a_failed_job_keeps_a_checkpoint_offered_with_its_failure_and_resumes(world: World) -> None:
    job = world.start()
    run_past_a_checkpoint(world, job)
    coordinator = world.coordinator(job)
    coordinator.offer = CheckpointRef(12, 1, f"jobs/{job}/state/last", "sum", stopped=True)
    coordinator.failed = "block 0 failed in result"
    reach(world, job, "failed")
    world.commands.resume(world.now, world.key(), job)
    status = world.status(job)
    assert (status.state, status.error, status.finished_at, status.term) == ("queued", None, None, 2)
    reach(world, job, "running")
    assert world.coordinator(job).directive.restore == coordinator.offer


def test_a_completed_job_cannot_be_resumed(world: World) -> None:
    job = world.start()
    world.coordinator(job).ends_at = 12
    reach(world, job, "completed")
    with pytest.raises(ConflictError, match="submit --from"):
        world.commands.resume(world.now, world.key(), job)


def test_lost_machines_never_fail_a_job_and_it_waits_longer_each_time(world: World) -> None:
    job = world.start()
    for _ in range(70):
        break_next_attempt(world, job, lambda task: world.kill_machine(task.machine))
        assert world.status(job).state == "recovering"
    assert "pauses before each new one" in world.status(job).reason
    assert 30 < reach(world, job, "running", 120) < 60
    assert world.coordinator(job).directive.save_every_s < 0.1
    world.until(lambda: world.status(job).saved)
    break_next_attempt(world, job, lambda task: world.kill_task(job, task))
    assert reach(world, job, "running") < 3
    assert world.coordinator(job).directive.save_every_s == world.setup.tuning.save_every_s


@pytest.mark.parametrize(("blame", "attempts", "cause"), [("job", 10, "10 rollbacks"), ("kill", 50, "killed 50 times")])
def test_crashes_fail_a_job_soon_and_kills_much_later(world: World, blame, attempts: int, cause: str) -> None:
    job = world.start()
    for _ in range(attempts):
        assert world.status(job).state != "failed"
        break_next_attempt(world, job, lambda task: world.kill_task(job, task, blame))
    assert world.status(job).state == "failed"
    assert cause in world.status(job).error
    world.commands.resume(world.now, world.key(), job)
    break_next_attempt(world, job, lambda task: world.kill_task(job, task, blame))
    assert world.status(job).state == "recovering"


def test_a_job_that_stalls_each_time_gets_only_three_tries(world: World) -> None:
    job = world.start()
    for _ in range(3):
        reach(world, job, "running")
        world.coordinator(job).advance = lambda _: None
        world.run(200)
        world.coordinator(job).broken = Broken("no iteration has ended", blame="job")
        world.until(lambda: world.status(job).state != "running")
    assert "3 rollbacks without progress; the last: no iteration has ended" in world.status(job).error


@pytest.mark.parametrize(
    ("limit", "amount", "option"), [("max_time_s", 12, "--max-time"), ("max_cost", 0.2, "--max-cost")]
)
def test_a_limit_suspends_a_job_until_it_is_raised(world: World, limit: str, amount: float, option: str) -> None:
    job = world.start(4)
    world.commands.change_limits(world.now, world.key(), job, api.LimitsChange(**{limit: amount}))
    world.run(6)
    world.take_over()
    reach(world, job, "suspended")
    world.run(100)
    status = world.status(job)
    assert 12 <= status.run_s < 15
    assert (status.stop_cause, status.saved >= 10, option in status.reason) == ("limit", True, True)
    for too_low in (None, amount / 2):
        with pytest.raises(ConflictError, match=option):
            world.commands.resume(world.now, world.key(), job, api.Resume(**{limit: too_low}))
    assert getattr(world.status(job).limits, limit) == amount
    world.commands.resume(world.now, world.key(), job, api.Resume(**{limit: 2 * amount}))
    reach(world, job, "running")
    reach(world, job, "suspended")
    assert 24 <= world.status(job).run_s < 27
    world.commands.resume(world.now, world.key(), job, api.Resume(**{limit: 0}))
    world.run(60)
    assert world.status(job).state == "running"


def test_a_job_at_its_limit_that_cannot_save_is_suspended_all_the_same() -> None:
    world = World(suspend_s=20)
    job = world.start()
    world.coordinator(job).saves = False
    world.commands.change_limits(world.now, world.key(), job, api.LimitsChange(max_time_s=5))
    assert 20 < reach(world, job, "suspended") < 28


@pytest.mark.parametrize("amount", [-1, math.inf, math.nan])
def test_a_senseless_limit_is_refused(world: World, amount: float) -> None:
    job = world.start()
    with pytest.raises(InvalidError, match="max_cost"):
        world.commands.change_limits(world.now, world.key(), job, api.LimitsChange(max_cost=amount))


@pytest.mark.parametrize("workers", [2**31, 2**64, -(2**64)])
def test_a_size_that_cannot_be_recorded_is_refused(world: World, workers: int) -> None:
    job = world.start()
    with pytest.raises(InvalidError, match="2048"):
        world.scale(job, workers)
    world.run(1)


def test_a_teardown_releases_no_machine_before_its_jobs_have_saved(world: World) -> None:
    running, suspending = world.start(), world.start()
    world.run(7)
    world.coordinator(running).saves = world.coordinator(suspending).saves = False
    world.run(2)
    world.commands.suspend(world.now, world.key(), suspending)
    world.commands.pool.tear_down(world.now, "down")
    reached = world.status(running).iteration
    world.run(10)
    world.take_over()
    world.run(10)
    assert len(world.cloud.live) == 2
    world.coordinator(running).saves = world.coordinator(suspending).saves = True
    world.until(lambda: not world.cloud.live, 5)
    for job, cause in ((running, "shutdown"), (suspending, "request")):
        status = world.status(job)
        assert (status.state, status.stop_cause, status.rollbacks) == ("suspended", cause, 0)
        assert status.saved > reached


def test_a_full_store_costs_the_older_checkpoint_and_then_a_finished_job_its_machines() -> None:
    world = World(suspend_s=20)
    job = world.start()
    run_past_a_checkpoint(world, job)
    coordinator = world.coordinator(job)
    coordinator.saves, coordinator.offer, coordinator.trouble = False, None, StoreFullError("no space").trouble
    world.run(30)
    assert (world.status(job).state, coordinator.directive.keep_from) == ("running", 10)
    coordinator.phase = "finishing"
    assert 19 < reach(world, job, "suspended") < 23
    assert "no room" in world.status(job).reason


def test_retries_on_a_full_store_do_not_flood_the_log(world: World) -> None:
    job = world.start()
    for attempt in range(5):
        world.coordinator(job).trouble = StoreFullError(f"cannot write object {attempt}").trouble
        world.run(2)
    assert world.status(job).save_trouble.endswith("object 4")
    assert str(world.core.jobs[job].log.lines).count("saving is delayed") == 1


def test_the_store_is_not_searched_while_the_coordinator_is_heard(world: World) -> None:
    job = world.start()
    break_next_attempt(world, job, lambda task: world.kill_task(job, task))
    assert not searches(world)


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_search_waits_for_a_store_that_is_down_unless_the_job_is_stopped(world: World, is_cancelled: bool) -> None:
    job = world.start()
    run_past_a_checkpoint(world, job)
    world.blobs.down = True
    world.kill_machine(world.tasks(job)[0].machine)
    world.run(3 * checkpoint_search.PATIENCE_S)
    assert world.status(job).term == 1 and "waits for the checkpoint store" in world.status(job).reason
    if is_cancelled:
        world.commands.cancel(world.now, world.key(), job)
        world.until(lambda: world.status(job).state == "cancelled", 10)
    else:
        world.blobs.down = False
        world.until(lambda: world.status(job).term == 2, 5)


def test_an_attempt_outlasts_a_failing_search_but_not_for_ever(world: World, monkeypatch) -> None:
    job = world.start()
    run_past_a_checkpoint(world, job)
    monkeypatch.setattr("ebbtide.store.markers.adopt", Mock(side_effect=OSError("the folder cannot be read")))
    world.kill_machine(world.tasks(job)[0].machine)
    waited_s = world.until(lambda: world.status(job).term == 2, 90)
    assert checkpoint_search.PATIENCE_S < waited_s < checkpoint_search.PATIENCE_S + 10
    assert len(searches(world)) > 20


@pytest.mark.parametrize("found", ["its own", "another job's", "an older attempt's"])
def test_only_a_checkpoint_of_the_jobs_current_attempt_is_adopted(world: World, found: str) -> None:
    job = world.start()
    break_next_attempt(world, job, lambda task: world.kill_task(job, task))
    run_past_a_checkpoint(world, job)
    world.blobs.down = True
    world.kill_machine(world.tasks(job)[0].machine)
    world.until(lambda: searches(world))
    owner, term = "jother" if found == "another job's" else job, 1 if found == "an older attempt's" else 2
    ref = CheckpointRef(40, term, f"jobs/{owner}/state/x", "sum")
    recovery.search_done(world.core.jobs[job], world.now, searches(world)[0], ref, None)
    world.core.follow_up(world.now, world.core.jobs[job])
    reach(world, job, "recovering", 2)
    assert world.status(job).saved == (40 if found == "its own" else 10)


def test_a_job_whose_origin_is_damaged_fails_and_never_runs_its_setup(world: World) -> None:
    source = world.core.jobs[world.start()]
    spec = JobSpec("next", "job.py:Job", {}, 64, Limits(2, 1, 4), "fixed")
    with pytest.raises(ConflictError, match="saved nothing"):
        world.commands.submissions.vet_source(spec, source)
    origin = CheckpointRef(7, 0, "origin", "sum")
    job = world.commands.submissions.submit(world.now, world.key(), spec, "sum", None, source, origin).id
    world.until(lambda: world.status(job).saved == 10)
    for restore, broken in ((10, Broken("bad luck")), (7, Broken("a bit has flipped", damaged=True))):
        world.coordinator(job).broken = broken
        reach(world, job, "recovering")
        reach(world, job, "running")
        assert world.coordinator(job).directive.restore.iteration == restore
    world.coordinator(job).broken = Broken("a bit has flipped", damaged=True)
    reach(world, job, "failed")
    assert f"the state of job {source.id} is damaged" in world.status(job).error


def cancel_with_no_coordinator(world: World) -> str:
    job = world.start()
    run_past_a_checkpoint(world, job)
    world.blobs.down = True
    world.kill_machine(world.tasks(job)[0].machine)
    world.until(lambda: searches(world))
    world.commands.cancel(world.now, world.key(), job)
    return job


def test_a_cancellation_waits_no_longer_for_a_store_that_is_down(world: World) -> None:
    job = cancel_with_no_coordinator(world)
    assert api.CANCEL_S <= reach(world, job, "cancelled", 90) < api.CANCEL_S + 1
    assert world.status(job).saved == 10


def test_a_cancellation_says_that_it_waits_for_a_store_that_hangs(world: World) -> None:
    world.hold = Adopt
    job = cancel_with_no_coordinator(world)
    world.run(api.CANCEL_S)
    assert world.status(job).reason == "it waits for the checkpoint store before it is cancelled"
    assert reach(world, job, "cancelled", 90) < 1


def test_a_resume_finds_what_a_cancellation_did_not_wait_for(world: World, monkeypatch) -> None:
    world.hold = Adopt
    job = cancel_with_no_coordinator(world)
    unrecorded = CheckpointRef(40, 1, f"jobs/{job}/state/x", "sum")
    monkeypatch.setattr("ebbtide.store.markers.adopt", lambda _, __, term, ___: unrecorded if term == 1 else None)
    reach(world, job, "cancelled", 90)
    world.blobs.down = False
    world.release_store_requests()
    world.commands.resume(world.now, world.key(), job)
    reach(world, job, "running")
    assert world.coordinator(job).directive.restore == unrecorded


@pytest.mark.parametrize("cause", ["request", "shutdown", "limit", "cancel"])
def test_a_stop_waits_for_a_checkpoint_that_the_job_has_not_run_past(world: World, cause) -> None:
    job = world.core.jobs[world.start()]
    world.until(lambda: job.record.saved)
    stops.stop(job, world.now, cause)
    for iteration, runs_on in (11, True), (12, False):
        assert job.record.state == "suspending"
        reports.record_checkpoint(
            job, world.now, CheckpointRef(iteration, 1, f"jobs/{job.id}/x", "sum"), runs_on=runs_on
        )
    assert job.is_stopped


@pytest.mark.parametrize("is_known_to_be_slow", [False, True])
def test_a_job_whose_step_outlasts_a_suspension_stops_at_the_checkpoint_before(world: World, is_known_to_be_slow):
    job = world.core.jobs[world.start()]
    world.coordinator(job.id).saves = False
    world.run(3)
    stops.stop(job, world.now, "request")
    if is_known_to_be_slow:
        job.sizing.load = Load(iterations=1, wall_s=1000.0)
    reports.record_checkpoint(job, world.now, CheckpointRef(9, 1, f"jobs/{job.id}/x", "sum"), runs_on=True)
    assert job.is_stopped == is_known_to_be_slow
    world.run(302)
    assert (job.record.state, job.record.saved) == ("suspended", 9)


def test_a_broken_job_that_waits_for_the_store_uses_up_no_limit(world: World) -> None:
    job = world.start()
    run_past_a_checkpoint(world, job)
    world.blobs.down = True
    world.kill_machine(world.tasks(job)[0].machine)
    world.run(20)
    before = world.status(job)
    world.run(200)
    world.blobs.down = False
    world.until(lambda: world.status(job).term == 2)
    assert (world.status(job).run_s, world.status(job).machine_minutes) == (before.run_s, before.machine_minutes)


def test_a_resumed_job_does_not_wait_for_a_new_pin_that_the_cloud_cannot_serve(world: World) -> None:
    job = world.start(2)
    world.cloud.capacity = 1
    world.commands.suspend(world.now, world.key(), job)
    reach(world, job, "suspended")
    world.scale(job, 8)
    world.commands.resume(world.now, world.key(), job)
    reach(world, job, "running")
    world.cloud.capacity = 2
    world.until(lambda: world.status(job).request.state == "granted")


@pytest.mark.parametrize("final", [False, True])
@pytest.mark.parametrize("cause", ["shutdown", "cancel"])
def test_a_resume_finds_what_a_stop_in_a_store_outage_could_not(world: World, monkeypatch, cause, final) -> None:
    job = world.start()
    run_past_a_checkpoint(world, job)
    unrecorded = CheckpointRef(40, 1, f"jobs/{job}/state/x", "sum", final)
    monkeypatch.setattr("ebbtide.store.markers.adopt", lambda _, __, term, ___: unrecorded if term == 1 else None)
    world.blobs.down = True
    world.kill_machine(world.tasks(job)[0].machine)
    world.until(lambda: searches(world))
    stops.stop(world.core.jobs[job], world.now, cause, save=False)
    world.until(lambda: world.core.jobs[job].is_stopped, 90)
    world.flush()
    world.take_over()
    world.commands.resume(world.now, world.key(), job)
    world.run(100)
    assert world.status(job).state == "queued" and "checkpoint store" in world.status(job).reason
    world.blobs.down = False
    reach(world, job, "completed" if final else "running")
    assert world.status(job).saved == 40
    assert final or world.coordinator(job).directive.restore == unrecorded
