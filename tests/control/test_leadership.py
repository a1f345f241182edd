"""Takeovers, pauses, silence and the cloud."""

import random

import pytest

from ebbtide.control.core import records
from ebbtide.control.core.outbox import Batch
from ebbtide.protocol.api import ENDED
from ebbtide.scheduler.ledger_records import State
from tests.control.world import SLOTS, World


def undisturbed(world: World, job: str) -> bool:
    status = world.status(job)
    return (status.term, status.state) == (1, "running") and not world.noted("lost")


def test_nothing_leaves_while_the_record_store_is_down(world: World) -> None:
    job = world.start()
    coordinator = world.coordinator(job)
    world.store_down = True
    world.scale(job, 12)
    world.run(30)
    assert (len(world.cloud.ever), coordinator.directive.saved, coordinator.seen) == (1, None, 1)
    assert coordinator.iteration > 25
    world.store_down = False
    world.until(lambda: world.status(job).workers == 12)
    assert undisturbed(world, job)


def test_a_new_leader_picks_up_a_job_in_mid_handoff(world: World) -> None:
    job = world.start(8)
    world.coordinator(job).frozen = True
    world.scale(job, 10)
    world.until(lambda: world.status(job).phase == "preparing")
    world.running = False
    world.run(40)
    world.take_over()
    world.coordinator(job).frozen = False
    world.until(lambda: world.status(job).request.state == "granted")
    assert undisturbed(world, job)
    assert (len(world.noted("assignment")), len(world.cloud.ever), world.status(job).resizes) == (2, 3, 1)


def test_a_silent_machine_is_replaced_within_eight_seconds_and_released(world: World) -> None:
    job = world.start(12)
    world.take_over()
    world.run(2)
    machine = world.tasks(job)[-1].machine
    world.silent.add(machine)
    assert 4 <= world.until(lambda: (world.status(job).term, world.status(job).state) == (2, "running")) < 6.5
    assert machine not in world.cloud.live


def test_a_short_silence_costs_nothing(world: World) -> None:
    job = world.start(12)
    world.run(20)
    world.silent.add(world.tasks(job)[-1].machine)
    world.run(3.5)
    world.silent.clear()
    world.run(10)
    assert undisturbed(world, job)


def test_a_controller_that_wakes_to_some_reports_does_not_blame_the_rest(world: World) -> None:
    job = world.start(12)
    world.run(20)
    world.paused = True
    world.run(30)
    early, *late = world.agents.values()
    world.core.machine_report(world.now, early.name, early.report())
    world.paused, world.silent = False, {agent.machine for agent in late}
    world.run(4)
    world.silent = set()
    world.run(20)
    assert undisturbed(world, job)


def test_a_new_leader_waits_for_slow_diallers(world: World) -> None:
    job = world.start(12)
    world.take_over()
    world.silent.add(world.tasks(job)[-1].machine)
    world.run(12)
    world.silent.clear()
    world.run(10)
    assert undisturbed(world, job)


@pytest.mark.parametrize(("workers", "cloud_too", "seconds"), [(4, True, 300), (12, True, 300), (12, False, 100)])
def test_a_controller_that_is_cut_off_blames_nobody(world: World, workers: int, cloud_too: bool, seconds: int) -> None:
    job = world.start(workers)
    world.run(20)
    world.silent, world.cloud_hangs = set(world.agents), cloud_too
    world.run(seconds)
    for machine in sorted(world.silent):  # they redial one by one
        world.silent.remove(machine)
        world.run(2)
    world.cloud_hangs = False
    world.run(30)
    assert undisturbed(world, job)


@pytest.mark.parametrize(("workers", "within_s"), [(4, 30), (12, 150)])
def test_machines_that_all_stay_silent_are_given_up_in_the_end(world: World, workers: int, within_s: float) -> None:
    job = world.start(workers)
    world.run(20)
    world.silent = set(world.agents)
    world.until(lambda: (world.status(job).term, world.status(job).state) == (2, "running"), within_s)


@pytest.mark.parametrize("machines_return", [False, True])
def test_after_a_power_loss_every_job_resumes_from_its_last_save(world: World, machines_return: bool) -> None:
    jobs = [world.start(6, least=6) for _ in range(3)]
    world.run(21)
    saved = [world.status(job).saved for job in jobs]
    world.running = False
    for machine in list(world.agents):
        world.kill_machine(machine, listed=machines_return)
    world.run(10)
    for machine in world.cloud.live:
        world.restart_agent(machine)
    world.take_over()
    world.until(lambda: all(world.status(job).term == 2 and world.status(job).workers == 6 for job in jobs), 15)
    assert [world.coordinator(job).directive.restore.iteration for job in jobs] == saved
    assert [world.status(job).rollbacks for job in jobs] == [1, 1, 1]


@pytest.mark.parametrize("lead_s", [-2.0, -0.3, -0.05, 0.0, 0.05, 0.3])
def test_a_placement_races_the_release_of_an_idle_machine(lead_s: float) -> None:
    """A job arrives just as an empty machine is due to go. It keeps that machine or gets another, never a dying one."""

    def idle_world() -> World:
        world = World()
        world.commands.cancel(world.now, world.key(), world.start())
        return world

    rehearsal, world = idle_world(), idle_world()
    world.run(
        rehearsal.until(lambda: rehearsal.core.ledger.by_state[State.RELEASING] or not rehearsal.cloud.live, 70)
        + lead_s
    )
    world.terminate_fails = True  # so the machine stays up and goes on reporting
    job = world.start()
    world.terminate_fails = False
    world.run(20)
    assert undisturbed(world, job)
    assert set(world.status(job).machines) == set(world.cloud.live)


@pytest.mark.parametrize("trouble", ["cloud_hangs", "paused"])
def test_a_hung_cloud_call_or_a_paused_controller_kills_nobody(world: World, trouble: str) -> None:
    """The cloud stops answering, or the controller is frozen, for far longer than the heartbeat's timeout."""
    job = world.start(12)
    world.scale(job, 4)
    world.run(20)
    setattr(world, trouble, True)
    world.run(90)
    if trouble == "cloud_hangs":
        assert world.status(job).saved > 100
    setattr(world, trouble, False)
    world.silent = {world.tasks(job)[0].machine}  # it takes a while to redial
    world.run(4)
    world.silent = set()
    world.run(70)
    assert undisturbed(world, job)
    assert len(world.cloud.live) == 1


@pytest.mark.parametrize("committed", [False, True])
@pytest.mark.parametrize("crash_at", range(8))
def test_the_controller_dies_at_each_step_of_a_release(world: World, crash_at: int, committed: bool) -> None:
    """The leader dies before or after each commit of a drain. Its successor finishes or forgets it, and can resize."""
    job = world.start(8)
    machine = world.tasks(job, "coordinator")[0].machine
    world.commands.pool.drain(world.now, world.key(), machine)
    commits = iter(range(1000))

    def crash(batch: Batch) -> int | None:
        return (len(batch.steps) if committed else 0) if batch.steps and next(commits) == crash_at else None

    world.crash_when = crash
    world.until(lambda: not world.running)
    world.run(8)
    world.take_over()
    world.run(110)
    assert (machine in world.cloud.live) == (crash_at == 0 and not committed)
    assert set(world.cloud.live) == set(world.status(job).machines)
    world.scale(job, 11)
    world.until(lambda: world.status(job).workers == 11)
    assert undisturbed(world, job)


def test_a_woken_leader_must_commit_before_it_has_any_effect(world: World) -> None:
    """A paused leader wakes after a takeover. Its first batch holds a write, which the store will refuse."""
    job = world.start()
    old, last_orders = world.core, world.core.agents.orders(world.tasks(job)[0].machine, lambda _: None)
    world.take_over()
    world.scale(job, 2)
    world.until(lambda: world.status(job).workers == 2)
    world.run(5)
    assert not old.is_recorded(world.now, job)
    batch = old.step(world.now)
    assert batch.steps and not old.is_recorded(world.now, job)
    assert not [name for name, _ in batch.notes if name in ("lost", "term")]
    assert last_orders.leader < world.coordinator(job).directive.leader


@pytest.mark.parametrize("state", [State.BOOTING, State.UP, State.DRAINING, State.RELEASING])
def test_a_machine_vanishes_in_each_state(world: World, state: State) -> None:
    """A machine disappears from the cloud unasked. Its record closes, and the other jobs go on resizing."""
    bystander, job = world.start(4), world.submit(4)
    world.until(lambda: world.core.ledger.by_state[State.BOOTING])
    (machine,) = world.core.ledger.by_state[State.BOOTING]
    if state is not State.BOOTING:
        world.until(lambda: world.status(job).state == "running")
    if state in (State.DRAINING, State.RELEASING):
        world.terminate_fails = True
        world.commands.pool.drain(world.now, world.key(), machine)
    world.until(lambda: machine in world.core.ledger.by_state[state])
    world.kill_machine(machine, closing=False)
    world.scale(bystander, 6)
    world.until(lambda: world.status(bystander).workers == 6, 90)
    world.terminate_fails = False
    world.until(lambda: not any(key.endswith(f"/{machine}") for key in world.store), 120)
    world.until(lambda: world.status(job).workers == 4, 60)
    assert world.status(bystander).term == 1


def test_an_error_over_one_job_stops_no_other(world: World) -> None:
    """One job's policy raises on every call. It keeps its size and goes on saving, and its neighbour resizes."""
    bad, good = world.start(2), world.start(2)
    errors = world.errors = []

    class Faulty:
        rebalances = False

        def decide(self, *_: object) -> None:
            raise ZeroDivisionError

    world.core.jobs[bad].sizing.policy = Faulty()
    world.scale(good, 6)
    world.run(20)
    assert (world.status(good).workers, world.status(bad).workers, world.status(bad).saved) == (6, 2, 20)
    assert errors and all(bad in error and "ZeroDivisionError" in error for error in errors)


def storm(seed: int) -> World:
    draw, world = random.Random(seed), World(max_machines=12, max_rollbacks=1000)
    jobs = [world.submit(draw.randint(2, 8), least=2) for _ in range(4)]
    world.flush()
    for _ in range(40):
        if not world.running:
            world.take_over()
        job, machine = draw.choice(jobs), draw.choice([*world.agents, None])
        tasks = world.tasks(job, draw.choice(["worker", "coordinator"]))
        match draw.randrange(12):
            case 0 | 1 | 2:
                world.scale(job, draw.randint(2, 10))
            case 3 if tasks:
                world.kill_task(job, draw.choice(tasks))
            case 4 if machine:
                world.kill_machine(machine, closing=draw.random() < 0.5, listed=draw.random() < 0.5)
            case 5 if machine in world.cloud.live:
                world.restart_agent(machine)
            case 6 if machine:
                world.silent ^= {machine}
            case 7:
                world.crash_when = lambda batch: draw.randint(0, len(batch.steps)) if batch.steps else None
            case 8 if machine in world.core.ledger.machines:
                world.commands.pool.drain(world.now, world.key(), machine)
            case 9:
                draw.choice([world.commands.suspend, world.commands.resume])(world.now, world.key(), job)
            case 10:
                trouble = draw.choice(["paused", "store_down", "cloud_hangs"])
                setattr(world, trouble, True)
                world.run(draw.uniform(0, 8))
                setattr(world, trouble, False)
        world.run(draw.choice([0.05, 0.1, 0.2, 1, 4]))
    world.silent, world.crash_when = set(), None
    if not world.running:
        world.take_over()
    for job in jobs:
        world.commands.resume(world.now, world.key(), job)
        world.scale(job, 5)
    world.until(lambda: all(len(world.tasks(j)) == 5 and world.status(j).state == "running" for j in jobs), 400)
    world.run(30)
    for job in jobs:
        world.until(lambda job=job: world.status(job).phase == "running", 200)
        assert world.status(job).request.state == "granted"
        world.coordinator(job).ends_at = world.coordinator(job).iteration + 1
        world.until(lambda job=job: world.status(job).state in ENDED)
        assert world.status(job).state == "completed"
    world.until(lambda: not world.cloud.live, 120)
    return world


@pytest.mark.parametrize("seed", range(12))
def test_after_a_storm_of_faults_every_job_ends_and_no_machine_is_left(seed: int) -> None:
    storm(seed)


def test_a_seeded_run_repeats_exactly() -> None:
    assert storm(99).notes == storm(99).notes


def test_a_slot_is_recorded_as_free_no_later_than_as_granted_to_another_job(monkeypatch: pytest.MonkeyPatch) -> None:
    """One batch of several commits ends a job and gives its slots to another, whose record was written first."""
    monkeypatch.setattr("ebbtide.control.core.outbox.MAX_STEP_WRITES", 1)
    world = World(max_machines=2)
    growing, leaving = world.start(SLOTS), world.start(SLOTS)
    world.scale(growing, 2 * SLOTS)
    coordinator = world.coordinator(leaving)
    coordinator.failed = "a typo"
    world.core.job_report(world.now, coordinator.name, coordinator.report(world.now))
    store, workers_after_each_commit = dict(world.store), []
    for step in world.core.step(world.now).steps:
        store |= step
        held = [records.decode(job, store[f"seats/{job}"], records.TasksRecord).seats for job in (growing, leaving)]
        workers_after_each_commit.append([sum(task.role == "worker" for task in tasks.values()) for tasks in held])
    assert workers_after_each_commit[-1] == [2 * SLOTS, 0]
    assert max(map(sum, workers_after_each_commit)) == 2 * SLOTS
