"""Stories told by hand to the whole system. The judge watches each of them, as it does a seed.

What a seed means shifts with every change to the code, so each bug that a seed has found is pinned here instead.
"""

import math

import pytest

from ebbtide.protocol.api import LimitsChange
from tests.sim.world import World


def start(world, workers, iterations=40):
    job = world.client.submit(6, iterations, workers)
    world.until(lambda: (record := world.judge.jobs[job].record) and record.state == "running")
    return job


def record(world, job):
    return world.judge.jobs[job].record


def test_a_commit_cut_short_never_leaves_a_slot_with_two_holders():
    """One batch, too large to be atomic, ends one job and gives its slots to another whose record was written first."""
    with World(0, slots=3, quota=2).running(small_commits=True) as world:
        growing, leaving = start(world, 3, 80), start(world, 3, 80)
        world.records.pause()
        for request in (("unpin", growing), ("scale", growing, 6), ("cancel", leaving)):
            world.client.ask(*request)
            world.run(1)
        world.records.resume()
        world.finish()
    assert len(world.told("assignment")[-1]["workers"]) == 6


@pytest.mark.parametrize("then", ["it is drained", "it is gone"])
def test_a_machine_with_tasks_is_never_taken_for_still_booting(then):
    """A job's tasks are recorded, and the controller dies before recording that their machine is up."""
    with World(0).running(small_commits=True) as world:
        job = world.client.submit(6, 30, 2)
        world.until(lambda: world.judge.jobs[job].held)
        world.faults.lose_every_controller(20)
        if then == "it is gone":
            world.faults.crash_machine()
        else:
            world.until(lambda: world.records.number == 2)
            leader_term = world.records.holder
            leader_term.commands.pool.drain(leader_term.now(), "key", "m-0000")
        world.finish()
    assert world.told("leading")[1]["states"] == {"m-0000": "booting"}
    assert record(world, job).term == (2 if then == "it is gone" else 1)


def test_a_commit_cut_short_never_leaves_tasks_on_a_machine_that_the_ledger_lacks():
    """One batch, too large to be atomic, is the first to know of a machine and also starts a job on it."""
    with World(0).running(small_commits=True) as world:
        job = world.client.submit(6, 30, 2)
        world.until(lambda: world.told("launch"))
        world.records.pause()
        world.client.ask("unpin", job)
        world.client.submit(6, 5, 1)
        world.until(lambda: world.records.holder.core.ledger.reachable)
        world.records.resume()
        world.until(lambda: world.judge.jobs[job].held)
        world.faults.lose_every_controller(20)
        world.finish()
    assert record(world, job).term == 1


def test_a_late_reply_to_a_launch_revives_no_machine():
    """The cloud answers no launch call until the machine has come, served its job and gone."""
    with World(0).running() as world:
        world.cloud.account.replies_to_lose = 1000
        start(world, 2, 5)
        world.run(60)
        assert not world.cloud.inventory.held
        world.cloud.account.replies_to_lose = 0
        world.finish()
    assert [facts["machines"] for facts in world.told("launched")] == [["m-0000"]]
    assert [facts["kind"] for facts in world.told("pool") if facts["machine"]] == ["up", "releasing", "gone"]


def test_with_no_controller_a_job_keeps_its_machines_while_it_iterates_and_no_longer():
    """It runs on for minutes and ends. Then its machines go, and a later controller adopts its final checkpoint."""
    with World(0, slots=2).running() as world:
        job = start(world, 4, 600)
        world.faults.lose_every_controller(400)
        began = world.kernel.now
        world.until(lambda: 599 in world.judge.jobs[job].attempts[1].computed)
        assert world.kernel.now - began > 120
        assert not world.told("powering off")
        world.run(120)
        assert not world.cloud.inventory.held
        world.finish()
    assert record(world, job).term == 1


def test_an_attempt_that_cannot_begin_without_a_controller_keeps_no_machine():
    """The last controller dies having told the coordinator that it is in charge, but not where one worker listens."""
    with World(0, slots=2).running() as world:
        world.client.submit(6, 10, 4, stall_s=600)
        world.until(lambda: len(world.told("assignment")) == 1)
        (machine,) = set(world.cloud.agents) - {world.told("assignment")[0]["coordinator_machine"]}
        world.faults.crash_machine(machine)
        world.run(1)
        assert world.told("started") and not world.told("epoch")
        world.faults.lose_every_controller(200)
        world.run(120)
        assert len(world.told("powering off")) == 1
        world.finish()


def test_an_attempt_that_waits_for_a_controller_to_begin_has_not_stalled():
    with World(0, slots=2).running() as world:
        job = world.client.submit(6, 10, 4, stall_s=20)
        world.until(lambda: len(world.told("assignment")) == 1)
        (machine,) = set(world.cloud.agents) - {world.told("assignment")[0]["coordinator_machine"]}
        world.cloud.agents[machine].pause()
        world.run(1)
        world.faults.lose_every_controller(40)
        world.cloud.agents[machine].resume()
        world.finish()
    assert record(world, job).term == 1


def lose_the_store_in_mid_restore(world):
    job = start(world, 3)
    world.until(lambda: record(world, job).saved)
    world.faults.crash_task()
    world.until(lambda: world.told("restoring"))
    world.ground.blobs.down = True
    return job


def test_an_attempt_that_waits_for_the_store_in_mid_restore_has_not_stalled():
    with World(0).running(large_parts=True) as world:
        job = lose_the_store_in_mid_restore(world)
        world.run(150)
        world.ground.blobs.down = False
        world.finish()
    assert record(world, job).term == 2


def test_with_no_controller_an_attempt_that_waits_for_the_store_in_mid_restore_keeps_no_machine():
    with World(0).running(large_parts=True) as world:
        lose_the_store_in_mid_restore(world)
        world.faults.lose_every_controller(200)
        world.run(120)
        assert not world.cloud.inventory.held
        world.ground.blobs.down = False
        world.finish()


def test_with_no_controller_every_machine_ends_within_two_minutes():
    """One machine comes up and is claimed by nobody, and the other never comes up."""
    with World(0, slots=2).running() as world:
        world.cloud.account.boots_to_fail = 1
        world.client.submit(6, 10, 4)
        world.until(lambda: world.cloud.inventory.held == 2)
        world.faults.lose_every_controller(200)
        world.run(120)
        assert sorted(facts["why"] for facts in world.told("ended")) == ["powered off", "terminated"]
        world.finish()


@pytest.mark.parametrize("model", ["python", "program"])
@pytest.mark.parametrize("emptied", ["by a shrink", "of workers", "of the coordinator too"])
def test_with_no_controller_a_machine_that_a_job_has_left_ends_within_two_minutes(model, emptied):
    """The controller dies as the handoff begins. The coordinator's successor takes on a checkpoint not yet recorded."""
    with World(0, slots=2, speed=1, models=(model,), step_s=0.2).running() as world:
        job = start(world, 4, 500 if model == "python" else 120)
        (coordinator,) = (task for task in world.tasks(job) if task.order.role == "coordinator")
        (other,) = {task.host for task in world.tasks(job)} - {coordinator.host}
        if emptied == "by a shrink":
            world.client.ask("scale", job, 2)
        else:
            world.client.ask("drain", other if emptied == "of workers" else coordinator.host)
        world.until(lambda: any(facts["assignment"] for facts in world.told("prepare")))
        coordinator.core.attempt.limit.owes_checkpoint = True
        world.faults.lose_every_controller(200)
        held = world.cloud.inventory.held
        world.run(120)
        assert world.cloud.inventory.held == held - 1
        world.finish()
    assert record(world, job).rollbacks == 0


@pytest.mark.parametrize("limit", ["time", "cost", "far off"])
def test_with_no_controller_a_job_keeps_its_machines_only_until_its_limit(limit):
    with World(0, slots=2, speed=1).running() as world:
        job = start(world, 4, 6000)
        changes = {
            "time": LimitsChange(max_time_s=60),
            "cost": LimitsChange(max_cost=2),
            "far off": LimitsChange(max_cost=99),
        }
        world.client.ask("change_limits", job, changes[limit])
        world.run(10)
        world.faults.lose_every_controller(200)
        world.run(70)
        assert world.cloud.inventory.held == 2
        for _ in range(3):
            world.run(30)
            assert world.cloud.inventory.held == (2 if limit == "far off" else 0)
        if limit != "far off":
            world.until(lambda: record(world, job).state == "suspended", within_s=200)
            assert record(world, job).stop_cause == "limit"
        world.client.ask("cancel", job)
        world.finish()


def test_a_limit_holds_though_every_controller_is_lost_before_the_first_iteration():
    with World(0, slots=2, speed=1).running() as world:
        job = world.client.submit(6, 6000, 4)
        world.until(lambda: record(world, job))
        world.client.ask("change_limits", job, LimitsChange(max_time_s=60))
        world.until(
            lambda: any(
                task.order.role == "coordinator" and task.core.attempt.phase == "running" for task in world.tasks()
            )
        )
        assert record(world, job).term_began_at is None
        world.faults.lose_every_controller(200)
        world.run(80)
        assert world.cloud.inventory.held == 2
        world.run(25)
        assert world.cloud.inventory.held == 0
        world.until(lambda: record(world, job).state == "suspended", within_s=200)
        world.client.ask("cancel", job)
        world.finish()


def test_with_no_controller_what_a_cut_link_held_keeps_no_machine_on():
    """A partition holds up the coordinator's lease renewals, and heals only after it has given the attempt up."""
    with World(0, slots=2).running() as world:
        job = start(world, 4, 600)
        here = world.told("assignment")[0]["coordinator_machine"]
        (there,) = set(world.cloud.agents) - {here}
        world.faults.lose_every_controller(200)
        world.kernel.cuts.update({(here, there), (there, here)})
        world.run(30)
        world.faults.crash_task(
            next(task for task in world.tasks(job) if (task.host, task.order.role) == (here, "worker"))
        )
        world.run(30)
        world.kernel.cuts.clear()
        world.run(60)
        assert not world.cloud.inventory.held
        world.finish()


def cut_off_from_the_cloud(world):
    world.kernel.cuts.update((controller.host, "cloud") for controller in world.controllers)


def releases(world):
    return [facts["machine"] for facts in world.told("pool") if facts["kind"] == "releasing"]


@pytest.mark.parametrize("then", ["nothing", "its link is reset", "its agent restarts", "the leader is replaced"])
def test_a_released_machine_that_the_cloud_cannot_be_asked_to_end_is_told_to_power_off(then):
    """Its neighbour runs a job all the while."""
    with World(0, speed=1).running() as world:
        job = start(world, 3, 600)
        start(world, 3, 5)
        cut_off_from_the_cloud(world)
        world.until(lambda: releases(world))
        agent = world.cloud.agents["m-0001"]
        if then == "its link is reset":
            agent.handle(agent.uplink.reset)
        elif then == "its agent restarts":
            agent.kill()
            world.cloud.boot(agent.host)
        elif then == "the leader is replaced":
            world.faults.crash_controller()
        world.until(lambda: world.told("powering off"), within_s=25)
        assert world.told("powering off") == [{"why": "released by the controller"}]
        assert world.cloud.running_machines() == ["m-0000"]
        world.kernel.cuts.clear()
        world.finish()
    assert record(world, job).term == 1


def test_an_orphan_that_the_cloud_will_not_end_is_told_to_power_off(monkeypatch):
    with World(0).running() as world:
        monkeypatch.setattr(world.cloud, "terminate", lambda caller, ids, answer: None)
        world.cloud._launch("of no ledger", 1)
        world.until(lambda: world.told("powering off"), within_s=15)
        assert world.told("powering off") == [{"why": "released by the controller"}]
        world.finish()


@pytest.mark.parametrize("ending", ["terminated", "powered off"])
def test_a_controller_that_dies_whenever_it_takes_over_keeps_no_idle_machine(ending, monkeypatch):
    """A successor releases the machine. If none gets that far, the machine ends itself."""
    if ending == "powered off":
        monkeypatch.setattr("ebbtide.scheduler.ledger.HURRY_S", 0.0)
    with World(0, speed=1, controllers=1).running() as world:
        job = start(world, 2, 5)
        world.until(lambda: record(world, job).state == "completed")
        idle_since = world.kernel.now
        while world.cloud.inventory.held:
            assert world.kernel.now - idle_since < 120
            world.faults.crash_controller(for_s=1)
            world.until(lambda: world.records.holder and world.records.holder.alive)
            world.run(2)
        world.finish()
    assert [facts["why"] for facts in world.told("ended") if "why" in facts] == [ending]


def test_an_idle_machine_does_not_outlast_by_long_a_leader_that_was_cut_off_from_the_cloud():
    """The leader means to release it when its minute ends, and dies just before. The judge counts from the cut."""
    with World(0, speed=1).running() as world:
        start(world, 3, 600)
        start(world, 3, 5)
        cut_off_from_the_cloud(world)
        world.run(50)
        assert not releases(world)
        world.faults.lose_every_controller(100)
        world.run(70)
        assert world.cloud.running_machines() == ["m-0000"]
        world.kernel.cuts.clear()
        world.finish()


def test_a_job_that_waits_for_the_store_outlasts_a_leader_that_was_cut_off_from_the_cloud():
    with World(0).running(large_parts=True) as world:
        job = lose_the_store_in_mid_restore(world)
        cut_off_from_the_cloud(world)
        world.run(90)
        world.faults.lose_every_controller(40)
        world.kernel.cuts.clear()
        world.run(50)
        world.ground.blobs.down = False
        world.finish()
    assert record(world, job).term == 2


@pytest.mark.parametrize("spare", [0, 1])
def test_no_machine_but_a_spare_idles_for_a_job_that_cannot_start_until_the_cloud_is_back(spare):
    with World(0, speed=1).running() as world:
        start(world, 6, 5)
        cut_off_from_the_cloud(world)
        leader_term = world.records.holder
        leader_term.core.machines.set_limits(None, spare)
        job = world.client.submit(8, 5, 8)
        world.run(100)
        assert (record(world, job).state, world.cloud.inventory.held) == ("queued", spare)
        assert all("no job runs" in facts["text"] for facts in world.told("pool") if facts["kind"] == "releasing")
        leader_term.core.machines.set_limits(None, 0)
        world.kernel.cuts.clear()
        world.finish()


def test_a_worker_that_stays_stopped_is_replaced_in_seconds():
    with World(0).running() as world:
        job = start(world, 3)
        worker = next(task for task in world.tasks(job) if task.order.role == "worker")
        world.judge.excuse((job, worker.order.task))
        worker.agent.stop_child(worker.number, True)
        world.until(lambda: record(world, job).term == 2, within_s=7)
        world.finish()


def test_a_standby_leads_within_ten_seconds_and_the_job_never_waits():
    with World(0).running() as world:
        job = start(world, 3, 80)
        world.faults.pause_controller(30)
        world.until(lambda: len(world.told("leading")) == 2, within_s=10)
        world.finish()
    assert record(world, job).term == 1
    assert max(facts["wall_s"] for facts in world.told("iteration")) < 2


def test_after_a_power_loss_the_job_resumes_from_its_last_save():
    with World(0).running() as world:
        job = start(world, 4, 60)
        world.until(lambda: len(record(world, job).checkpoints) == 2)
        saved = record(world, job).saved
        world.faults.lose_power()
        world.finish()
    assert world.told("restoring")[0]["iteration"] == saved


def test_in_a_drought_a_job_that_wants_to_grow_runs_on_at_its_size():
    with World(0).running() as world:
        job = start(world, 3, 60)
        world.cloud.inventory.set_capacity(world.cloud.now, 1)
        world.client.ask("scale", job, 6)
        world.finish()
    assert world.told("launch_failed")
    assert len(world.told("assignment")) == 1
    assert [facts["state"] for facts in world.told("concluded")] == ["refused"]


def test_with_no_controller_a_job_gives_up_its_machines_at_its_limit():
    with World(0, slots=2, speed=1).running() as world:
        world.client.ask("change_limits", start(world, 4, 6000), LimitsChange(max_time_s=60))
        world.run(10)
        world.faults.lose_every_controller(200)
        world.run(110)
        assert world.cloud.inventory.held == 0


def test_a_store_that_takes_no_writes_costs_no_checkpoint_that_was_made_with_no_controller():
    with World(0, speed=1, step_s=0.2).running() as world:
        job = start(world, 2, 100)
        world.faults.lose_every_controller(70)
        world.run(60)
        newest = max(iteration for _, _, iteration, _ in world.judge.announcements())
        world.ground.blobs.capacity = 0
        world.faults.crash_task(next(task for task in world.tasks() if task.order.role == "coordinator"))
        world.run(200)
        world.ground.blobs.capacity = math.inf
        world.until(lambda: record(world, job).term == 2)
        assert record(world, job).restore.iteration == newest


def test_with_no_controller_a_job_keeps_its_machines_while_it_waits_to_store_its_end():
    with World(0, speed=1, step_s=0.2).running() as world:
        job = start(world, 4, 30)
        world.faults.lose_every_controller(280)
        world.until(lambda: any(facts.get("last") for facts in world.told("iteration")[-1:]))
        world.ground.blobs.down = True
        world.run(200)
        assert not world.told("powering off")
        world.ground.blobs.down = False
        world.finish()
    assert record(world, job).rollbacks == 0
