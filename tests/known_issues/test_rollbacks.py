"""Rollbacks that should not happen or go too far back, and requests that take effect twice."""

from contextlib import suppress

import pytest

from ebbtide.control.core.requests.refusals import ConflictError
from ebbtide.protocol.api import CANCEL_S
from tests.control.test_failed_restores import fail_restores, suspended_with
from tests.control.test_reach import machines
from tests.control.world import World
from tests.known_issues.shown import Shown, expect
from tests.sim.test_copies import Story, tell  # noqa: F401
from tests.sim.test_slow_store import coordinator_of
from tests.sim.test_turns import Fleet
from tests.sim.test_unsavable import reached, unsavable
from tests.sim.world import World as Simulation


def known(reason):
    return pytest.mark.xfail(strict=True, raises=Shown, reason=reason)


@known("a move takes several iterations, and begins only when the replacement is up or the notice nearly over")
def test_a_job_with_iterations_of_20_s_leaves_a_machine_within_its_notice():
    for ran_s in 90, 100, 110:
        world = Simulation(0, speed=1, slots=2, quota=2, step_s=4.2)
        story = Story(world, 4, 1.0, 0.25, 60, 1)
        world.run(ran_s)
        world.faults.preempt(coordinator_of(story).host)
        world.run(150)
        expect(not story.record.rollbacks, f"it was rolled back after {ran_s} s")


@known("silence is all that shows a lost machine")
def test_an_agent_that_is_suddenly_starved_for_12_s_costs_no_rollback():
    job = (world := World()).start(8)
    world.silent = {max(machines(world, job))}
    world.run(12)
    world.silent = set()
    world.run(10)
    expect(world.status(job).term == 1, "its job was rolled back")


@known("a restore that fails three times is taken for a bad checkpoint")
def test_a_job_does_not_go_back_beyond_an_undamaged_checkpoint(monkeypatch):
    job = suspended_with(world := World(), monkeypatch, {31})
    expect(30 not in fail_restores(world, job, {31}), "it has gone on from the older one")


@known("only so many keys are remembered")
def test_a_late_repeat_of_a_request_has_no_effect():
    job = (world := World(max_keys=10)).start()
    world.scale(job, 2, "first")
    for _ in range(20):
        world.scale(job, 3)
        world.run(5)
    world.core.keys.expire(world.now)
    with suppress(ConflictError):
        world.scale(job, 2, "first")
    world.run(20)
    expect(len(world.tasks(job)) == 3, "it has been carried out again")


@known("the other end of a connection is beyond any image")
def test_a_cancelled_job_that_holds_a_socket_keeps_the_work_in_its_memory(tell):  # noqa: F811
    story, _ = unsavable(tell, "program")
    before = reached(story)
    story.world.client.ask("cancel", story.job)
    story.world.until(lambda: story.record.state == "cancelled", within_s=CANCEL_S)
    work = story.world.records.holder.core.jobs[story.job].work
    expect(work.restorable[0].iteration >= before, "it would resume from its last save")


@known("links under about 3 MiB/s a worker look like a slow store")
def test_jobs_that_only_their_own_links_slow_are_all_saved_in_thrice_the_time_of_a_save(monkeypatch):
    many = Fleet(monkeypatch, 12, upload_s=40, is_shared=False)
    many.world.run(120)
    expect(all(map(many.times, many.jobs)), "some still wait for a turn at an idle store")


@known("saves are rare while copies cover a job, and a copy outlasts the loss of only so many of its machines")
def test_a_wave_that_takes_most_of_a_jobs_machines_costs_under_30_s_of_work(tell):  # noqa: F811
    story = tell(workers=6, iterations=400, upload_s=1)
    story.world.until(lambda: story.record and story.record.saved)
    older_copy = story.await_copies(2).ref.iteration
    story.world.run(30)
    assert story.record.saved < older_copy
    for machine in story.machines[1:]:
        story.world.faults.crash_machine(machine)
    expect(story.await_recovery() >= older_copy, "it has gone back to its last save")
