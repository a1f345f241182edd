"""Attempts, checkpoints and the freeing of tasks."""

import pytest
from msgspec import structs

from ebbtide.control.core import views
from ebbtide.job.spec import CheckpointRef
from ebbtide.protocol.control import Broken
from tests.control.world import World


def recovered(world: World, job: str, term: int = 2) -> bool:
    status = world.status(job)
    return (status.term, status.state) == (term, "running")


def test_a_job_runs_to_its_end_and_its_machines_go(world: World) -> None:
    job = world.start(6)
    world.coordinator(job).ends_at = 12
    world.until(lambda: world.status(job).state == "completed")
    status = world.status(job)
    assert (status.iteration, status.saved, status.rollbacks, status.workers) == (12, 12, 0, 0)
    assert status.finished_at - status.started_at == pytest.approx(12, abs=0.7)
    assert len(world.cloud.ever) == 2
    world.until(lambda: not world.cloud.live, within_s=60)


@pytest.mark.parametrize("role", ["worker", "coordinator"])
def test_a_death_starts_a_new_attempt_at_once_from_the_last_save(world: World, role: str) -> None:
    job = world.start(6)
    world.until(lambda: world.status(job).iteration == 7)
    old = {task.seat for task in world.tasks(job)}
    world.kill_task(job, world.tasks(job, role)[0])
    assert world.until(lambda: recovered(world, job)) < 0.5
    assert world.coordinator(job).directive.restore.iteration == 5
    assert (world.status(job).rollbacks, world.status(job).workers, len(world.cloud.ever)) == (1, 6, 2)
    assert old.isdisjoint(task.seat for task in world.tasks(job))
    assert "killed by signal 9" in world.noted("term")[0]["cause"]


def test_recovery_waits_for_a_boot_only_below_the_minimum(world: World) -> None:
    modest, needy = world.start(8, least=4), world.start(8, least=8)
    for job in (modest, needy):
        world.kill_machine(world.tasks(job)[-1].machine)
    world.until(lambda: recovered(world, modest) and world.status(needy).state == "recovering")
    assert world.tasks(needy) == []
    assert "8" in world.status(needy).reason
    world.until(lambda: recovered(world, needy) and world.status(modest).workers == 8)
    assert [world.status(job).rollbacks for job in (modest, needy)] == [1, 1]


def test_one_fault_that_takes_two_machines_costs_one_attempt(world: World) -> None:
    job = world.start(12)
    home = world.tasks(job, "coordinator")[0].machine
    loud, quiet = [machine for machine in world.status(job).machines if machine != home]
    world.kill_machine(loud)
    world.kill_machine(quiet, closing=False, listed=True)
    world.coordinator(job).broken = Broken("a link was reset")
    assert world.until(lambda: recovered(world, job)) < 1.5
    assert list(world.status(job).machines) == [home]
    world.run(30)
    assert (world.status(job).term, world.status(job).workers) == (2, 12)
    assert quiet not in world.cloud.live


def test_a_broken_job_keeps_its_slots_from_a_job_that_waits() -> None:
    world = World(max_machines=2)
    first, second = world.start(4), world.start(4)
    world.scale(second, 8)
    world.run(2)
    world.kill_task(first, world.tasks(first)[0])
    assert world.until(lambda: recovered(world, first)) < 0.5
    assert world.status(first).workers == 4


def test_a_restarted_agent_has_lost_its_tasks_and_its_old_reports_count_for_nothing(world: World) -> None:
    job = world.start(8)
    machine = world.tasks(job)[-1].machine
    old = world.agents[machine]
    world.restart_agent(machine)
    world.until(lambda: recovered(world, job))
    assert not world.core.machine_report(world.now, old.name, old.report())
    world.run(10)
    assert (world.status(job).term, world.status(job).workers) == (2, 8)


def test_offers_that_are_late_or_of_an_older_attempt_are_refused(world: World) -> None:
    job = world.start()
    world.until(lambda: world.status(job).saved == 10)
    old = world.coordinator(job)
    late = structs.replace(old.report(world.now), offer=CheckpointRef(5, 1, f"jobs/{job}/5", "sum"))
    world.core.job_report(world.now, old.name, late)
    assert [ref.iteration for ref in world.core.jobs[job].record.checkpoints] == [5, 10]
    world.kill_task(job, world.tasks(job)[0])
    world.until(lambda: recovered(world, job))
    old.offer, old.broken = CheckpointRef(110, 1, f"jobs/{job}/110", "sum", final=True), None
    assert not world.core.job_report(world.now, old.name, old.report(world.now))
    world.coordinator(job).offer = old.offer
    world.run(1)
    directive = world.coordinator(job).directive
    assert (world.status(job).state, directive.saved.iteration, directive.keep_from) == ("running", 10, 5)


@pytest.mark.parametrize("key", ["jobs/another/5", "jobs/{job}/" + "x" * (2 << 20)], ids=["foreign", "huge"])
def test_an_offer_of_a_foreign_or_huge_key_is_refused(world: World, key: str) -> None:
    job = world.start()
    world.coordinator(job).offer = CheckpointRef(1, 1, key.format(job=job), "sum", final=True)
    world.run(2)
    assert (world.status(job).state, world.status(job).saved) == ("running", None)


def test_a_slow_commit_does_not_use_up_the_roll_call(world: World) -> None:
    job = world.start(8)
    world.run(0.3)
    world.silent, world.store_down = {world.tasks(job)[-1].machine}, True
    world.kill_task(job, world.tasks(job, "coordinator")[0])
    world.run(0.7)
    world.store_down = False
    world.run(0.2)
    world.silent = set()
    world.until(lambda: recovered(world, job))
    assert [len(facts["workers"]) for facts in world.noted("assignment")] == [8, 8]


def test_a_roll_call_that_waits_for_the_cause_ends_once_the_cause_is_known(world: World) -> None:
    job = world.start(8)
    world.core.jobs[job].record.setbacks = 1
    coordinator, term = world.coordinator(job), world.status(job).term
    coordinator.broken = Broken("a link was closed")
    world.core.job_report(world.now, coordinator.name, coordinator.report(world.now))
    world.run(0.1)
    assert world.status(job).term == term
    world.kill_task(job, world.tasks(job)[0])
    world.run(0.2)
    assert world.status(job).term == term + 1


def test_a_report_counts_only_for_the_name_that_its_link_proved(world: World) -> None:
    mine, theirs = world.start(), world.start()
    failure = structs.replace(world.coordinator(theirs).report(world.now), failed="not so")
    assert not world.core.job_report(world.now, f"job-{mine}", failure)
    first, second = world.agents.values()
    assert not world.core.machine_report(world.now, first.name, second.report())
    assert not world.core.machine_report(world.now, second.name.removeprefix("launch-"), second.report())
    assert world.status(theirs).state == "running"


def test_a_damaged_checkpoint_gives_way_to_the_older_and_then_to_setup(world: World) -> None:
    job = world.start()
    world.until(lambda: world.status(job).saved == 15)
    restores = []
    for term, damaged in enumerate([False, True, True], start=2):
        world.coordinator(job).broken = Broken("it broke", damaged)
        world.until(lambda term=term: recovered(world, job, term))
        restore = world.coordinator(job).directive.restore
        restores.append(restore and restore.iteration)
    assert restores == [15, 10, None]
    world.until(lambda: world.coordinator(job).directive.saved)
    assert (world.coordinator(job).directive.saved.iteration, world.status(job).saved) == (5, 15)
    world.until(lambda: world.status(job).saved == 20)


def test_rollbacks_without_progress_are_counted_across_leaders_and_end_the_job() -> None:
    world = World(max_rollbacks=4)
    job = world.start()
    for term in (2, 3, 4):
        world.coordinator(job).broken = Broken("a segmentation fault", blame="job")
        world.until(lambda term=term: recovered(world, job, term))
        world.take_over()
    world.coordinator(job).broken = Broken("a segmentation fault", blame="job")
    world.until(lambda: world.status(job).state == "failed")
    assert "4 rollbacks without progress; the last: a segmentation fault" in world.status(job).error


def test_a_job_that_is_given_up_names_a_death_of_which_the_broken_link_told_first() -> None:
    world = World(max_rollbacks=1)
    job = world.start()
    victim = world.tasks(job)[0]
    world.coordinator(job).broken = Broken("a link was closed")
    world.run(0.3)
    assert world.status(job).state == "running"
    world.kill_task(job, victim, blame="job")
    assert world.until(lambda: world.status(job).state == "failed") < 1.5
    assert f"a link was closed; task {victim.seat} on {victim.machine}: killed by signal 9" in world.status(job).error


def test_progress_resets_the_count_of_rollbacks() -> None:
    world = World(max_rollbacks=2)
    job = world.start()
    for term in range(2, 7):
        world.until(lambda term=term: world.status(job).saved == 5 * (term - 1))
        world.coordinator(job).broken = Broken("bad luck", blame="job")
        world.until(lambda term=term: recovered(world, job, term))


def test_a_failed_job_frees_its_tasks_and_harms_no_other(world: World) -> None:
    bad, good = world.start(2), world.start(2)
    world.coordinator(bad).failed = "block 3 raised\nZeroDivisionError"
    world.until(lambda: world.status(bad).state == "failed")
    world.run(1)
    assert world.status(bad).error.endswith("ZeroDivisionError")
    assert {job for agent in world.agents.values() for job, _ in agent.tasks} == {good}
    assert (world.status(good).state, world.status(good).term) == ("running", 1)


def test_no_timeout_frees_a_slot_while_the_coordinator_holds_it(world: World) -> None:
    job = world.start(8)
    world.coordinator(job).frozen = True
    world.scale(job, 2)
    world.run(400)
    assert sorted(task.state for task in world.tasks(job)) == ["leaving"] * 6 + ["member"] * 2
    assert len(world.cloud.live) == 2
    world.coordinator(job).frozen = False
    world.until(lambda: len(world.tasks(job)) == 2)


def test_a_late_report_frees_no_task_that_a_newer_assignment_names(world: World) -> None:
    job = world.start(2)
    coordinator = world.coordinator(job)
    late = coordinator.report(world.now)
    coordinator.frozen = True
    world.scale(job, 4)
    world.until(lambda: len(world.tasks(job)) == 4)
    world.take_over()
    assert world.core.job_report(world.now, coordinator.name, late)
    assert len(world.tasks(job)) == 4


def test_a_dead_newcomer_costs_no_rollback_and_the_growth_is_asked_again(world: World) -> None:
    job = world.start(2)
    world.coordinator(job).frozen = True
    request = world.scale(job, 4)
    world.until(lambda: world.status(job).phase == "preparing")
    handoff = views.handoff(world.core, world.core.jobs[job])
    assert (handoff.from_workers, handoff.to_workers, handoff.parties[0].state) == (2, 4, "joining")
    world.kill_task(job, handoff.parties[0])
    world.run(0.5)
    world.coordinator(job).frozen = False
    world.until(lambda: world.status(job).request.state == "granted")
    assert (world.status(job).term, world.status(job).request.key) == (1, request.key)
    assert [facts["declined"] for facts in world.noted("settled")] == [None, "a newcomer was lost", None]


def test_declined_assignments_back_off_and_say_why(world: World) -> None:
    job = world.start(2)
    world.coordinator(job).decline = "a newcomer stalled"
    world.scale(job, 4)
    world.run(60)
    assert 4 <= len(world.noted("assignment")) <= 9
    assert "a newcomer stalled" in world.status(job).request.reason
    world.coordinator(job).decline = None
    world.until(lambda: world.status(job).workers == 4, within_s=70)


@pytest.mark.parametrize("notice", [False, True])
def test_draining_moves_workers_and_coordinator_with_no_rollback(world: World, notice: bool) -> None:
    job = world.start(4)
    machine = world.tasks(job, "coordinator")[0].machine
    if notice:
        world.agents[machine].preempted = True
    else:
        world.commands.pool.drain(world.now, world.key(), machine)
    world.until(lambda: machine not in world.cloud.live)
    world.run(20)
    status = world.status(job)
    assert (status.term, status.workers, status.state, status.resizes) == (1, 4, "running", 1)


def test_the_history_shows_a_notice_before_the_move_that_it_causes(world: World) -> None:
    job = world.start(6)
    world.scale(job, 2)
    world.until(lambda: len(world.tasks(job)) == 2)
    world.notes.clear()
    world.agents[world.tasks(job)[0].machine].preempted = True
    world.until(lambda: world.noted("assignment"))
    order = [facts.get("kind", name) for name, facts in world.notes]
    assert order.index("draining") < order.index("assignment")


def test_the_history_shows_a_rollback_before_the_release_that_it_allows(world: World) -> None:
    job = world.start(4)
    (machine,) = {task.machine for task in world.tasks(job)}
    world.commands.pool.drain(world.now, world.key(), machine)
    for task in [*world.tasks(job), *world.tasks(job, "coordinator")]:
        world.kill_task(job, task)
    world.until(lambda: machine not in world.cloud.live)
    order = [facts["kind"] if event == "pool" else event for event, facts in world.notes]
    assert order.index("draining") < order.index("term") < order.index("releasing")


def test_a_predecessors_late_report_frees_nothing_and_does_not_put_it_back_in_charge(world: World) -> None:
    job = world.start(4)
    old, machine = world.coordinator(job), world.tasks(job, "coordinator")[0].machine
    world.commands.pool.drain(world.now, world.key(), machine)
    world.until(lambda: len(world.tasks(job, "coordinator")) == 2 and old.phase == "preparing")
    late = structs.replace(old.report(world.now), serial=10_000)
    # The successor, like a real one, holds its predecessor for a while.
    newest = world.core.jobs[job].tasks.record.assignment
    word = structs.replace(late, task=newest.coordinator, phase="running", settled=late.seen)
    word = structs.replace(word, members=list(newest.workers), holding=[*newest.workers, word.task, late.task])
    for report in (word, late):
        assert world.core.job_report(world.now, old.name, report)
        assert world.core.jobs[job].tasks.record.in_charge == newest.coordinator


def test_losing_the_coordinator_while_its_successor_waits_is_acted_on_at_once(world: World) -> None:
    job = world.start(4)
    old = world.tasks(job, "coordinator")[0]
    world.coordinator(job).frozen = True
    world.commands.pool.drain(world.now, world.key(), old.machine)
    world.until(lambda: len(world.tasks(job, "coordinator")) == 2)
    world.take_over()
    world.run(1.5)
    world.kill_task(job, old)
    assert world.until(lambda: recovered(world, job)) < 0.5


def test_a_silent_coordinator_on_a_healthy_machine_is_replaced(world: World) -> None:
    job = world.start()
    world.coordinators.clear()
    assert 13 < world.until(lambda: recovered(world, job)) < 17


def test_a_kill_that_is_first_seen_as_a_broken_link_counts_only_against_its_machine(world: World) -> None:
    job = world.start(6)
    victim = world.tasks(job)[0]
    world.coordinator(job).broken = Broken("task 2 lost its link to task 1")
    world.until(lambda: world.noted("term") or world.core.jobs[job].attempt.broken)
    world.run(0.2)
    world.kill_task(job, victim)
    world.until(lambda: recovered(world, job))
    assert [lost["machine"] for lost in world.noted("lost")] == [victim.machine]
    assert world.core.jobs[job].restarts.suspects._failures.keys() == {victim.machine}


def fail_start(world: World, job: str) -> float:
    """Has the machine refuse the job's next attempt. Returns how long the job waited for that attempt."""
    waited_s = world.until(lambda: world.core.jobs[job].has_tasks, within_s=600)
    term = world.status(job).term
    for task in world.tasks(job) + world.tasks(job, "coordinator"):
        world.agents[task.machine].ended[job, task.seat] = ("no room", "machine")
    world.until(lambda: world.status(job).term > term or world.status(job).state == "failed")
    return waited_s


def test_a_job_that_no_machine_can_start_says_why_backs_off_and_stops_buying_machines(world: World) -> None:
    job = world.submit()
    waits_s = [fail_start(world, job) for _ in range(3)]
    assert "3 attempts in a row could not start" in world.status(job).reason
    waits_s += [fail_start(world, job) for _ in range(8)]
    assert max(waits_s[1:3]) < 1 and all(wait_s >= 2**n for n, wait_s in enumerate(waits_s[4:], 1))
    world.run(100)
    assert not world.cloud.live
    assert "11 attempts in a row could not start" in (reason := world.status(job).reason) and "no room" in reason
    world.take_over()
    fail_start(world, job)
    assert "12 attempts in a row could not start" in (error := world.status(job).error) and "no room" in error
    bought = len(world.cloud.ever)
    world.run(200)
    assert len(world.cloud.ever) == bought <= 6 and not world.cloud.live


def test_an_attempt_that_starts_clears_the_count_of_those_that_could_not(world: World) -> None:
    job = world.submit()
    for _ in range(5):
        fail_start(world, job)
    world.until(lambda: world.status(job).state == "running")
    assert "could not start" not in world.status(job).reason
    assert world.core.jobs[job].record.failed_starts == 0


def test_reports_that_waited_for_a_paused_leader_do_not_excuse_the_search(world):
    job = world.core.jobs[world.start()]
    coordinator, paused_at = world.coordinator(job.id), world.now

    def hear(now, made_at):
        report = structs.replace(coordinator.report(made_at), made_at=made_at - 12345)
        world.core.job_report(now, coordinator.name, report)
        return job.search.is_current(now)

    assert hear(paused_at, paused_at)
    assert not any(hear(paused_at + 50, paused_at + second) for second in range(1, 8))
    assert hear(paused_at + 51, paused_at + 51)
