"""Stories of jobs with fast copies, at real speed and with the real intervals. The judge watches each of them."""

import math
from collections import Counter
from itertools import pairwise

import pytest

from ebbtide.autoscale.policy import Recommendation, Sharing
from ebbtide.autoscale.registry import POLICIES
from ebbtide.control.core import backoff, views
from ebbtide.launcher import interface as ranks
from ebbtide.runtime.coordinator import copies
from ebbtide.runtime.coordinator.rescue import RESCUE_S
from tests.sim.copies import DAMAGES, damage
from tests.sim.fickle import Fickle
from tests.sim.world import World

BEYOND_STEPS_S = 120.0  # for a boot, a restore, all saves, and the last machine's paid minute


class Story:
    """One job on machines of two slots. Capturing a worker's ranks takes `cpu_s`, and storing them `upload_s`."""

    def __init__(self, world, workers, upload_s, cpu_s, iterations, least):
        self.world, self.upload_s, self.cpu_s = world, upload_s, cpu_s
        world.ground.watchers.append(self._slow_down)
        self.job = world.client.submit(6, iterations, workers, least or workers)

    def _slow_down(self, task, action):
        task.upload_s, task.copy_cpu_s = self.upload_s, self.cpu_s

    @property
    def record(self):
        return self.world.judge.jobs[self.job].record

    @property
    def machines(self):
        return sorted({task.host for task in self.world.tasks(self.job)})

    @property
    def status(self):
        core = self.world.records.holder.core
        return views.status(core, self.world.kernel.now, core.jobs[self.job])

    def times(self, event):
        return [at for at, _, name, _ in self.world.story if name == event]

    def await_copies(self, count=2):
        """Returns the last of them."""
        wanted = len(self.times("copy")) + count
        while len(self.times("copy")) < wanted:
            assert not self.record or self.record.state != "completed"
            self.world.run(1)
        return self.record.copy

    def await_recovery(self):
        """Returns the iteration from which the job has gone on."""
        attempt, attempts = self.record.term, self.world.judge.jobs[self.job].attempts
        self.world.until(lambda: self.record.term > attempt and attempts[self.record.term].iterated_at)
        return attempts[self.record.term].restore

    def finish_promptly(self):
        """As `World.finish`, for a job whose own steps can outlast that patience on the machines that it draws."""
        world, began, steps_s = self.world, self.world.kernel.now, Counter()
        count = world.faults.count_slowness

        def count_step(worker, step_s):
            steps_s[worker] += step_s / worker.speed
            return count(worker, step_s)

        world.faults.count_slowness = count_step
        while undone := world.undone():
            assert world.kernel.now - began - max(steps_s.values(), default=0.0) < BEYOND_STEPS_S, undone
            world.run(1)
        world.judge.conclude()

    def spoil(self, machine, how):
        keeper, ref = self.world.cloud.agents[machine].keepers[self.job], self.record.copy.ref
        self.world.judge.copies.spoiled[self.job, (ref.term, ref.iteration)].add(machine)
        damage(keeper, ((ref.term, ref.iteration), 0), how)


@pytest.fixture
def tell(monkeypatch):
    def tell(workers=4, upload_s=5.0, cpu_s=0.25, iterations=100, model="python", is_large=True, least=None, **pool):
        if is_large:
            monkeypatch.setattr(copies, "LARGE_STATE_BYTES", 0)
        world = World(0, speed=1, models=(model,), step_s=0.5, **{"slots": 2} | pool)
        return Story(world, workers, upload_s, cpu_s, iterations, least)

    return tell


def gaps(times):
    return [later - at for at, later in pairwise(times)]


@pytest.mark.parametrize("model", ["python", "state only", "program"])
def test_a_dead_machine_costs_under_30_s_though_nothing_is_saved_yet(model, tell):
    story = tell(workers=6, upload_s=200, model=model, iterations=150)
    copy, ground = story.await_copies(3), story.world.ground
    assert story.record.saved is None and max(gaps(story.times("copy"))) < 30
    victim = story.machines[1]
    lost = {rank for task in story.world.tasks() if task.host == victim for rank in getattr(task.core, "_mine", ())}
    story.world.faults.crash_machine(victim)
    assert story.await_recovery() == copy.ref.iteration
    assert {rank for asker, keeper, rank in ground.fetched if asker != keeper} == lost
    story.upload_s = 1
    story.world.finish()


def test_a_small_job_whose_store_keeps_up_has_no_keepers(tell):
    story = tell(upload_s=1, cpu_s=0.005, iterations=40, is_large=False)
    story.world.finish()
    assert not story.world.ground.keepers and max(gaps(story.times("saved"))) < 20


def test_a_small_job_makes_copies_while_its_store_is_slow(tell):
    story = tell(upload_s=12, cpu_s=0.005, iterations=150, is_large=False)
    story.await_copies()
    story.upload_s = 0.1
    story.world.until(lambda: not any(agent.room.used_bytes for agent in story.world.cloud.agents.values()))
    assert story.record.state == "running"


def test_saves_are_rare_while_copies_cover_the_job_and_frequent_once_those_fail(tell):
    story = tell(iterations=400)
    story.world.run(450)
    assert gaps(story.times("saved")) == pytest.approx([copies.best_gap_s(0.25, 86400)] * 2, abs=15)
    story.world.cloud.agents[story.machines[0]].keepers[story.job].close()
    story.world.run(300)
    assert max(gaps(story.times("saved"))[-3:]) < 60 and story.record.copy is None


@pytest.mark.parametrize("short", [1, 2])
def test_a_job_saves_at_once_when_a_shortage_has_taken_its_copy_from_a_holder(short, tell):
    story = tell(iterations=400, upload_s=1)
    world, copy = story.world, story.await_copies(3)
    assert story.record.saved < copy.ref.iteration
    for machine in copy.holders[:short]:
        world.cloud.agents[machine].keepers[story.job].drop_copies()
    world.until(lambda: len(world.records.holder.core.jobs[story.job].copies.emptied) == short)
    assert story.status.copied == (None if short == 2 else copy.ref.iteration)
    world.run(10)
    assert story.record.saved > copy.ref.iteration
    saves, newer = len(story.times("saved")), story.await_copies(3)
    assert len(story.times("saved")) == saves and story.status.copied == newer.ref.iteration


def test_copies_come_sooner_after_many_failures(tell):
    story = tell(cpu_s=0.1, iterations=200)
    story.await_copies(5)
    usual_s = gaps(story.times("copy"))[-1]
    for _ in range(6):
        story.world.faults.crash_task()
        story.await_recovery()
    story.await_copies(5)
    assert gaps(story.times("copy"))[-1] < 0.7 * usual_s


@pytest.mark.parametrize("how", DAMAGES)
@pytest.mark.parametrize("spoiled", [slice(1), slice(1, 2), slice(2)])
def test_a_bad_copy_is_passed_over_for_the_other_or_else_for_the_store(how, spoiled, tell):
    story = tell(iterations=40)
    copy, saved = story.await_copies(), story.record.saved
    for machine in copy.holders[spoiled]:
        story.spoil(machine, how)
    story.world.faults.crash_task()
    began = story.world.kernel.now
    assert story.await_recovery() == (saved if spoiled == slice(2) else copy.ref.iteration)
    assert saved < copy.ref.iteration and story.world.kernel.now < began + 10 and story.record.rollbacks == 1
    story.world.finish()


def test_a_copy_that_one_machine_alone_has_taken_does_not_replace_the_last(tell):
    story = tell(iterations=60)
    copy, (_, full) = story.await_copies(1), story.machines
    story.world.cloud.agents[full].room.most_bytes = 0
    story.world.run(40)
    assert "is full" in story.world.told("copy_made")[-1]["refusals"][full] and story.record.copy == copy
    story.world.finish()


def test_a_crash_in_the_middle_of_a_copy_goes_back_to_the_one_before(tell):
    story = tell(iterations=60)
    copy, world = story.await_copies(), story.world
    world.until(lambda: any(stamp[1] > copy.ref.iteration for _, _, stamp, _ in world.ground.given))
    world.faults.crash_machine(story.machines[0])
    assert story.await_recovery() == copy.ref.iteration
    world.finish()


def test_an_attempt_that_runs_on_unheard_leaves_the_recorded_copy_alone(tell):
    story = tell(upload_s=300, iterations=100)
    copy, world = story.await_copies(), story.world
    world.faults.lose_every_controller(90)
    world.run(85)
    assert len({stamp for _, _, stamp, _ in world.ground.given if stamp[1] > copy.ref.iteration}) == 1
    world.faults.crash_task(next(task for task in world.tasks() if task.order.role == "coordinator"))
    assert story.await_recovery() == copy.ref.iteration
    story.upload_s = 1
    world.finish()


def test_a_new_leader_keeps_a_copy_that_it_has_yet_to_hear_of(tell):
    story = tell(upload_s=100, iterations=40)
    world = story.world
    world.until(lambda: world.ground.given)
    world.faults.lose_every_controller(3)
    coordinator = next(task for task in world.tasks() if task.order.role == "coordinator")
    coordinator.report, report = (lambda _: None), coordinator.report
    world.run(12)
    coordinator.report = report
    copy = story.await_copies(1)
    world.faults.crash_task()
    assert story.await_recovery() == copy.ref.iteration


def test_a_job_on_one_machine_moves_its_copy_from_whole_cores_to_shared_ones(tell, monkeypatch):
    lending = Recommendation(4, "it lends", sharing=Sharing(4, 3, 3, is_packed=True))
    monkeypatch.setattr(Fickle, "decide", lambda *_: lending)
    monkeypatch.setitem(POLICIES, "fickle", Fickle)
    story = tell(workers=2, upload_s=1000, iterations=400)
    world = story.world

    def copy_after(seconds):
        world.run(seconds)
        return story.record.copy, set(story.record.copy.holders) - set(story.machines)

    whole = world.client.submit(4, 1000, 4, 4)
    assert copy_after(200)[1] < {task.host for task in world.tasks(whole)}
    sharing = world.client.submit(4, 500, 4, 4, policy="fickle")
    copy, outside = copy_after(200)
    assert outside and outside < {task.host for task in world.tasks(sharing)}
    world.faults.crash_machine(story.machines[0])
    assert story.await_recovery() >= copy.ref.iteration
    story.upload_s = 1
    world.run(1000)  # for the uploads that are under way
    world.finish()


def test_a_new_leader_hears_an_outside_holder_before_it_restarts_the_job(tell):
    story = tell(workers=2, upload_s=100, iterations=40, least=1)
    world = story.world
    world.client.submit(3, 100, 3)
    copy, (own,) = story.await_copies(1), story.machines
    (outsider,) = set(copy.holders) - {own}
    world.faults.crash_machine(own)
    world.run(1)
    world.faults.lose_every_controller(1)
    uplink = world.cloud.agents[outsider].uplink
    uplink.send, send = (lambda _: None), uplink.send
    world.until(lambda: story.record.term > 1)
    world.run(3)
    uplink.send = send
    attempt = world.judge.jobs[story.job].attempts
    world.until(lambda: attempt[story.record.term].iterated_at)
    assert attempt[story.record.term].restore == copy.ref.iteration > 0


def test_a_job_whose_holders_are_all_drained_has_a_copy_elsewhere_by_the_time_they_go(tell):
    story = tell(iterations=80)
    copy, world = story.await_copies(), story.world
    for machine in copy.holders:
        world.client.ask("drain", machine)
    world.until(lambda: set(copy.holders).isdisjoint(world.cloud.running_machines()), within_s=45)
    world.faults.crash_task()
    assert story.await_recovery() > copy.ref.iteration > story.record.saved
    world.finish()


def test_a_copy_leaves_a_draining_machine_before_its_workers_do(tell):
    story = tell(workers=6)
    story.await_copies()
    world, holder = story.world, story.machines[1]
    world.client.ask("drain", holder)
    world.until(lambda: holder not in story.record.copy.holders, within_s=5)
    assert holder in story.machines
    world.run(15)
    assert len(story.times("copy")) <= 4


def test_a_copy_outlives_a_drained_holder_and_then_a_dead_one(tell):
    story = tell(workers=6, least=4)
    story.await_copies()
    world, before = story.world, story.machines
    world.client.ask("scale", story.job, 4)
    world.until(lambda: len(story.machines) == 2)
    copy, (holder,) = story.record.copy, set(before).difference(story.machines)
    world.client.ask("drain", holder)
    world.until(lambda: holder not in world.cloud.running_machines(), within_s=10)
    assert holder not in story.record.copy.holders
    world.faults.crash_machine(story.machines[0])
    assert story.await_recovery() >= copy.ref.iteration > story.record.saved
    world.finish()


def test_a_job_that_is_left_with_one_machine_saves_before_its_other_holder_goes(tell):
    story = tell(workers=2, iterations=100)
    world = story.world
    other = world.client.submit(6, 25, 2, 2)
    world.until(lambda: world.judge.jobs[other].record and world.judge.jobs[other].record.state == "completed")
    copy = story.record.copy
    assert copy.ref.iteration > story.record.saved
    (holder,) = set(copy.holders).difference(story.machines)
    world.client.ask("drain", holder)
    world.until(lambda: holder not in world.cloud.running_machines(), within_s=20)
    world.faults.crash_machine(story.machines[0])
    assert story.await_recovery() >= copy.ref.iteration
    world.finish()


def test_a_holder_waits_only_so_long_for_a_copy_that_is_never_replaced(tell):
    story = tell(workers=2)
    world = story.world
    other = world.client.submit(6, 25, 2, 2)
    world.until(lambda: world.judge.jobs[other].record and world.judge.jobs[other].record.state == "completed")
    (holder,) = set(story.record.copy.holders).difference(story.machines)
    story.upload_s = 500
    world.run(60)
    assert holder in world.cloud.running_machines()
    world.until(lambda: holder not in world.cloud.running_machines(), within_s=60)


def test_a_job_on_one_machine_uses_another_jobs_and_does_not_keep_it_billed(tell):
    story = tell(workers=2, iterations=100)
    world = story.world
    other = world.client.submit(6, 15, 2, 2)
    world.until(lambda: story.record and story.record.copy)
    assert len(story.machines) == 1 and len(story.record.copy.holders) == 2
    world.until(lambda: world.judge.jobs[other].record.state == "completed")
    world.until(lambda: len(world.cloud.running_machines()) == 1, within_s=125)
    assert story.record.state == "running"
    assert list(world.cloud.agents[story.machines[0]].keepers) == [story.job]
    world.finish()


def fail_in_a_step(story):
    story.world.judge.jobs[story.job].asked.add("bug")
    worker = next(task for task in story.world.tasks() if task.order.role == "worker")
    worker.ranks._tell(ranks.Failed("ValueError: a bug"))


@pytest.mark.parametrize("model", ["python", "state only"])
@pytest.mark.parametrize("is_restored", [False, True])
def test_a_job_that_fails_saves_its_copy_and_resumes_from_that(model, is_restored, tell):
    story = tell(iterations=60, model=model)
    copy, world = story.await_copies(3), story.world
    assert copy.ref.iteration > story.record.saved
    if is_restored:
        world.faults.crash_task()
        story.await_recovery()
    fail_in_a_step(story)
    world.until(lambda: story.record.state == "failed", within_s=15)
    assert (story.record.saved, story.record.error) == (copy.ref.iteration, "ValueError: a bug")
    world.client.ask("resume", story.job)
    assert story.await_recovery() == copy.ref.iteration
    world.finish()


@pytest.mark.parametrize("model", ["python", "program"])
def test_a_job_that_loses_a_machine_while_it_is_suspended_saves_its_copy(model, tell):
    story = tell(workers=6, iterations=100, model=model)
    copy, world = story.await_copies(3), story.world
    coordinator = next(task for task in world.tasks() if task.order.role == "coordinator")
    world.client.ask("suspend", story.job)
    world.until(lambda: world.told("copied")[-1]["iteration"] > copy.ref.iteration)
    world.faults.crash_machine(next(machine for machine in story.machines if machine != coordinator.host))
    world.until(lambda: story.record.state == "suspended", within_s=25)
    assert story.record.saved == copy.ref.iteration
    world.client.ask("resume", story.job)
    world.finish()
    assert story.record.restore.iteration == copy.ref.iteration


def crash_coordinator(story):
    story.world.faults.crash_task(next(task for task in story.world.tasks() if task.order.role == "coordinator"))


@pytest.mark.parametrize("model", ["python", "program"])
@pytest.mark.parametrize("asked", ["before the crash", "while it recovers"])
def test_a_job_that_loses_its_coordinator_and_is_suspended_saves_its_copy(model, asked, tell):
    story = tell(iterations=60, model=model)
    copy, world = story.await_copies(3), story.world
    if asked == "before the crash":
        world.client.ask("suspend", story.job)
        world.until(lambda: story.record.state == "suspending")
    crash_coordinator(story)
    if asked == "while it recovers":
        world.until(lambda: story.record.state == "recovering")
        world.client.ask("suspend", story.job)
    world.until(lambda: story.record.state == "suspended", within_s=30)
    assert story.record.saved >= copy.ref.iteration
    world.client.ask("resume", story.job)
    world.finish()


def suspend_with_no_workers(story):
    """The job has lost a machine, and cannot run on the other alone."""
    copy, world = story.await_copies(3), story.world
    world.faults.crash_machine(story.machines[0])
    world.until(lambda: story.record.state == "recovering")
    world.client.ask("suspend", story.job)
    world.until(lambda: story.record.state == "suspending", within_s=1)
    assert not world.records.holder.core.jobs[story.job].has_tasks
    return copy


@pytest.mark.parametrize("has_takeover", [False, True])
def test_a_suspension_waits_for_a_machine_to_save_the_copy(has_takeover, tell):
    story = tell(iterations=60)
    copy, world = suspend_with_no_workers(story), story.world
    if has_takeover:
        world.faults.lose_every_controller(3)
    world.until(lambda: story.record.state == "suspended")
    assert story.record.saved >= copy.ref.iteration


def test_a_shutdown_keeps_the_pool_open_for_a_job_that_has_its_copy_to_save(tell):
    story = tell(iterations=60)
    copy, world = story.await_copies(3), story.world
    world.faults.crash_machine(story.machines[0])
    world.until(lambda: story.record.state == "recovering")
    world.client.ask("tear_down")
    world.until(lambda: not world.cloud.running_machines())
    assert story.record.state == "suspended" and story.record.saved >= copy.ref.iteration


def test_a_suspension_that_waits_for_a_machine_can_be_called_off(tell):
    story = tell(iterations=60)
    copy = suspend_with_no_workers(story)
    story.world.client.ask("resume", story.job)
    story.world.finish()
    assert story.record.restore_copy == copy


def test_a_suspension_waits_no_longer_once_the_last_holder_is_gone(tell):
    story = tell(iterations=60)
    copy, world = suspend_with_no_workers(story), story.world
    world.faults.crash_machine(*set(copy.holders).intersection(world.cloud.running_machines()))
    world.until(lambda: story.record.state == "suspended", within_s=20)


def test_a_job_that_is_given_up_saves_its_copy_and_gets_no_more_tries_for_that(tell):
    story = tell(iterations=60)
    copy, world = story.await_copies(3), story.world
    world.judge.jobs[story.job].asked.add("bug")
    most = world.records.holder.core.setup.tuning.max_rollbacks
    for _ in range(most):
        attempt = story.record.term
        worker = next(task for task in world.tasks() if task.order.role == "worker" and task.order.term == attempt)
        world.faults._excuse_task(worker, math.inf)
        worker.ranks._tell(ranks.Crashed("a bug has crashed it", "job"))
        world.until(lambda: story.record.error or (story.record.term > attempt and story.record.state == "running"))  # noqa: B023
    assert story.record.error.startswith("gave up") and story.record.saved == copy.ref.iteration


@pytest.mark.parametrize("trouble", ["damage", "no store"])
def test_a_failure_is_reported_though_its_copy_cannot_be_saved(trouble, tell):
    story = tell(iterations=60)
    copy, saved = story.await_copies(3), story.record.saved
    if trouble == "damage":
        for machine in copy.holders:
            story.spoil(machine, "flipped")
    else:
        story.world.ground.blobs.down = True
    fail_in_a_step(story)
    story.world.until(lambda: story.record.state == "failed", within_s=15 + RESCUE_S * (trouble == "no store"))
    assert (story.record.saved, story.record.error) == (saved, "ValueError: a bug")


def test_a_slow_save_publishes_nothing_of_the_copies_that_overtook_it(tell):
    story = tell(upload_s=60, iterations=60)
    story.world.until(lambda: story.record and story.record.saved)
    assert story.record.copy.ref.iteration > story.record.saved
    story.world.faults.lose_every_copy()
    assert story.await_recovery() == story.record.saved
    story.world.finish()


def test_the_end_does_not_wait_for_a_copy_that_is_being_saved(tell):
    story = tell(upload_s=300, iterations=20)
    story.await_copies(1)
    story.upload_s = 1
    story.world.until(lambda: story.record.state == "completed", within_s=100)
    story.world.finish()


def test_the_policy_keeps_slack_for_storing_the_states_but_never_all_of_it(tell):
    story = tell(upload_s=20)
    story.await_copies(3)
    job = story.world.records.holder.core.jobs[story.job]

    def kept_s():
        return job.slack_s(0) - job.sizing.recommendation.slack_s

    share_of_states = job.sizing.load.state_bytes / story.record.checkpoints[-1].size_bytes
    assert kept_s() == pytest.approx(20 * share_of_states, rel=0.2)
    coordinator = next(task for task in story.world.tasks() if task.order.role == "coordinator")
    coordinator.core.attempt.checkpointer._best_bytes_per_s = 1e-3
    story.world.run(5)
    assert kept_s() == pytest.approx(0.05 * job.sizing.load.baseline_s)


def test_a_full_store_does_not_cost_the_output_in_the_copy_that_an_attempt_began_from(tell):
    story = tell(iterations=60)
    story.await_copies(3)
    story.world.faults.crash_task()
    story.await_recovery()
    blobs = story.world.ground.blobs
    blobs.capacity, room = 0, blobs.capacity
    story.world.run(25)
    blobs.capacity = room
    story.world.finish()


def test_a_job_that_fails_after_a_refused_copy_saves_the_one_before(tell):
    story = tell(iterations=80)
    copy, world = story.await_copies(3), story.world
    for machine in story.machines:
        world.cloud.agents[machine].keepers[story.job]._is_closed = True
    world.until(lambda: not world.told("copy_made")[-1]["whole"])
    fail_in_a_step(story)
    world.until(lambda: story.record.state == "failed", within_s=15)
    assert story.record.saved == copy.ref.iteration


def test_a_job_that_fails_after_its_last_step_saves_its_copy(tell):
    story = tell(iterations=30)
    story.await_copies(2)
    story.world.until(lambda: story.world.told("iteration")[-1].get("last"))
    copy = story.record.copy
    fail_in_a_step(story)
    story.world.until(lambda: story.record.state == "failed", within_s=15)
    assert story.record.saved == copy.ref.iteration


@pytest.mark.parametrize("is_spoiled", [False, True])
def test_a_program_that_aborts_saves_its_copy_before_its_ending(is_spoiled, tell):
    story = tell(iterations=60, model="program")
    copy, saved, world = story.await_copies(3), story.record.saved, story.world
    for machine in copy.holders if is_spoiled else ():
        story.spoil(machine, "flipped")
    world.judge.jobs[story.job].asked.add("bug")
    next(task for task in world.tasks() if task.order.role == "worker").ranks._tell(ranks.Aborted(5, "a bug"))
    world.until(lambda: story.record.state == "failed", within_s=30)
    assert story.record.failed_ending.ending.status == 5
    world.client.ask("resume", story.job)
    assert story.await_recovery() == (saved if is_spoiled else copy.ref.iteration)
    world.finish()


def test_a_job_that_is_given_up_with_no_worker_left_takes_an_attempt_to_save_its_copy(tell, monkeypatch):
    story = tell(iterations=60)
    copy, world = story.await_copies(3), story.world
    world.judge.jobs[story.job].asked.add("bug")
    monkeypatch.setattr(backoff, "reason_to_give_up", lambda *_: "a bug")
    for task in world.tasks():
        world.faults.crash_task(task)
    world.until(lambda: story.record.state == "failed", within_s=30)
    assert story.record.saved == copy.ref.iteration


def test_a_job_that_is_cancelled_while_it_recovers_saves_its_copy(tell):
    story = tell(iterations=60, upload_s=2)
    copy, world = story.await_copies(3), story.world
    world.client.ask("cancel", story.job)
    for task in world.tasks():
        world.faults.crash_task(task)
    world.until(lambda: story.record.state == "cancelled", within_s=20)
    assert story.record.saved >= copy.ref.iteration


def wait_on_one_holder(story):
    """The job loses one of its two machines, and may have no other. Returns its copy, and the survivor."""
    copy, (lost, survivor), world = story.await_copies(3), story.machines, story.world
    world.records.holder.core.machines.set_limits(1, None)
    world.faults.crash_machine(lost)
    world.run(20)
    assert story.record.state == "recovering" and story.record.saved < copy.ref.iteration
    return copy, survivor


@pytest.mark.parametrize("model", ["python", "state only", "program"])
@pytest.mark.parametrize("then", ["nothing", "a takeover", "a crash"])
def test_a_job_that_waits_for_machines_keeps_its_copy_through_a_drain(model, then, tell):
    story = tell(model=model)
    (copy, drained), world = wait_on_one_holder(story), story.world
    world.client.ask("drain", drained)
    world.run(3)
    if then == "a takeover":
        world.faults.lose_every_controller(3)
    elif then == "a crash":
        world.faults.crash_task()
    world.run(147)
    assert drained not in world.cloud.running_machines()
    world.records.holder.core.machines.set_limits(6, None)
    story.finish_promptly()
    assert story.record.restore.iteration == copy.ref.iteration and story.record.rollbacks == 1


def test_a_job_that_waits_for_machines_saves_its_copy_on_a_full_machine_that_has_notice(tell):
    story = tell(workers=2)
    world = story.world
    world.client.submit(6, 100, 2, 2)
    world.until(
        lambda: story.record and story.record.copy and story.record.copy.ref.iteration > (story.record.saved or 99)
    )
    copy, (lost,) = story.record.copy, story.machines
    world.records.holder.core.machines.set_limits(1, None)
    world.faults.crash_machine(lost)
    world.run(20)
    assert story.record.saved < copy.ref.iteration
    world.faults.preempt()
    world.run(60)
    assert story.record.saved == copy.ref.iteration
    world.records.holder.core.machines.set_limits(6, None)
    world.finish()


def test_a_job_that_is_cancelled_while_it_waits_for_machines_saves_its_copy(tell):
    story = tell(upload_s=2)
    copy, _ = wait_on_one_holder(story)
    story.world.client.ask("cancel", story.job)
    story.world.until(lambda: story.record.state == "cancelled", within_s=30)
    assert story.record.saved == copy.ref.iteration


def test_one_costly_checkpoint_does_not_put_the_next_off_for_minutes(tell):
    story = tell(workers=2, upload_s=0.1, cpu_s=8.0, iterations=10_000, is_large=False)
    story.world.until(lambda: story.times("saved"))
    story.cpu_s = 0.005
    story.world.run(120)
    assert len(story.times("saved")) > 1


def test_checkpoints_that_stay_costly_keep_to_their_share(tell):
    story = tell(workers=2, upload_s=0.1, cpu_s=8.0, iterations=10_000, is_large=False)
    story.world.until(lambda: story.times("saved"))
    story.world.run(400)
    assert len(story.times("saved")) == 2


def test_a_job_does_not_wait_for_a_slow_save_of_its_copy_once_its_machines_have_come(tell):
    story = tell()
    (copy, _), world = wait_on_one_holder(story), story.world
    story.upload_s = 170
    world.faults.preempt()
    world.until(lambda: story.record.only_saves, within_s=5)
    world.records.holder.core.machines.set_limits(6, None)
    assert story.await_recovery() == copy.ref.iteration
    story.upload_s = 1
    world.finish()


@pytest.mark.parametrize("why", ["a drain", "a failure"])
def test_an_attempt_that_only_saves_a_copy_lasts_as_long_as_its_upload(why, tell, monkeypatch):
    story = tell()
    world = story.world
    if why == "a drain":
        copy, holder = wait_on_one_holder(story)
        story.upload_s = 3 * RESCUE_S
        world.client.ask("drain", holder)
    else:
        copy, story.upload_s = story.await_copies(3), 3 * RESCUE_S
        world.judge.jobs[story.job].asked.add("bug")
        monkeypatch.setattr(backoff, "reason_to_give_up", lambda *_: "a bug")
        for task in world.tasks():
            world.faults.crash_task(task)
    world.until(lambda: story.record.saved == copy.ref.iteration, within_s=story.upload_s + 30)


@pytest.fixture
def tell_coded(tell, monkeypatch):
    """Six machines of one slot: three data shards and three of parity."""

    def tell_coded(**facts):
        monkeypatch.setattr(copies, "FEWEST_CODED", 4)
        story = tell(workers=6, slots=1, **facts)
        copy = story.await_copies(3)
        assert (len(copy.holders), copy.spares) == (6, 3) and copy.ref.iteration > (story.record.saved or 0)
        return story, copy, story.world

    return tell_coded


@pytest.mark.parametrize("model", ["python", "state only", "program"])
@pytest.mark.parametrize("lost", [(0, 1, 2), (1, 3, 5), (3, 4, 5), (0, 2, 3, 4)])
def test_a_coded_copy_outlasts_a_wave_that_takes_half_of_its_machines(model, lost, tell_coded):
    story, copy, world = tell_coded(model=model)
    saved = story.record.saved
    for number in lost:
        world.faults.crash_machine(copy.holders[number])
    assert story.await_recovery() == (copy.ref.iteration if len(lost) <= 3 else saved)
    world.finish()


@pytest.mark.parametrize("how", DAMAGES)
@pytest.mark.parametrize("spoiled", [2, 3])
def test_a_rebuilt_rank_is_used_only_if_it_has_its_checksum(how, spoiled, tell_coded):
    story, copy, world = tell_coded()
    saved = story.record.saved
    for machine in copy.holders[1 : 1 + spoiled]:
        story.spoil(machine, how)
    world.faults.crash_machine(copy.holders[0])
    assert story.await_recovery() in ((copy.ref.iteration,) if spoiled == 2 else (saved, copy.ref.iteration))
    world.finish()


def test_a_wave_in_the_middle_of_a_coded_copy_goes_back_to_the_one_before(tell_coded):
    story, copy, world = tell_coded()
    world.until(lambda: any(stamp[1] > copy.ref.iteration for _, _, stamp, _ in world.ground.given))
    for machine in copy.holders[::2]:
        world.faults.crash_machine(machine)
    assert story.await_recovery() == copy.ref.iteration
    world.finish()


def test_a_holder_that_dies_in_the_middle_of_a_rebuild_costs_no_more_work(tell_coded):
    story, copy, world = tell_coded()
    world.faults.crash_machine(copy.holders[0])
    world.until(lambda: world.ground.fetched)
    world.faults.crash_machine(world.ground.fetched[-1][1])
    assert story.await_recovery() == copy.ref.iteration
    world.finish()


def test_machines_leave_a_coded_copy_without_waiting_until_it_can_spare_no_more(tell_coded):
    story, copy, world = tell_coded(least=2)
    world.ground.watchers.append(lambda task, _: setattr(task, "files_s", 20))  # the next copy is slow to come
    world.client.ask("scale", story.job, 3)
    world.until(lambda: len(story.machines) == 3)
    *spared, needed = sorted(set(copy.holders).difference(story.machines))
    for machine in spared:
        world.client.ask("drain", machine)
    world.until(lambda: set(spared).isdisjoint(world.cloud.running_machines()), within_s=10)
    assert story.record.copy == copy
    world.client.ask("drain", needed)
    world.until(lambda: needed not in world.cloud.running_machines(), within_s=45)
    assert needed not in story.record.copy.holders
    world.faults.crash_machine(story.machines[0])
    assert story.await_recovery() > copy.ref.iteration
    world.finish()


def test_a_full_keeper_is_left_out_of_the_next_coded_copies_and_then_tried_again(tell_coded):
    story, copy, world = tell_coded(iterations=500)
    full, room = copy.holders[0], world.cloud.agents[copy.holders[0]].room
    room._available = lambda: 0
    assert story.await_copies(1).spares == 2 and full in world.told("copy_made")[-1]["refusals"]
    room._available = lambda: math.inf
    assert story.await_copies(1).holders == copy.holders[1:]
    assert story.await_copies(copies.SHUNNED_COPIES).holders == copy.holders


def test_a_coded_copy_that_could_lose_no_machine_does_not_replace_the_last(tell_coded):
    story, copy, world = tell_coded()
    for machine in copy.holders[:3]:
        world.cloud.agents[machine].room._available = lambda: 0
    world.until(lambda: not world.told("copy_made")[-1]["whole"])
    world.run(2)
    assert story.record.copy == copy
    assert "too little memory" in world.records.holder.core.jobs[story.job].attempt.copy_trouble
    world.faults.crash_machine(copy.holders[-1])
    assert story.await_recovery() == copy.ref.iteration


def test_a_job_that_fails_saves_its_coded_copy(tell_coded):
    story, copy, world = tell_coded()
    fail_in_a_step(story)
    world.until(lambda: story.record.state == "failed", within_s=15)
    assert story.record.saved == copy.ref.iteration


@pytest.fixture
def tell_narrow(tell):
    """A job on two machines, beside eleven jobs on one each."""

    def tell_narrow(**facts):
        story = tell(workers=2, slots=1, iterations=100, upload_s=200, quota=20, **facts)
        for _ in range(11):
            story.world.client.submit(2, 300, 1, 1)
        story.world.until(lambda: len(story.world.cloud.running_machines()) == 13 and story.record.copy)
        assert await_own_copy(story).spares == 1
        return story, story.world, sorted(set(story.world.cloud.running_machines()).difference(story.machines))

    return tell_narrow


def await_own_copy(story):
    last = story.record.copy
    story.world.until(lambda: story.record.copy not in (last, None), within_s=120)
    return story.record.copy


@pytest.mark.parametrize("model", ["python", "program"])
def test_after_a_wave_a_narrow_job_codes_its_copies_on_other_machines_and_outlasts_all_its_own(model, tell_narrow):
    story, world, others = tell_narrow(model=model)
    for machine in others[:3]:
        world.faults.preempt(machine)
    await_own_copy(story)
    copy, own = await_own_copy(story), story.machines
    assert copy.spares == math.ceil(len(copy.holders) / 2)
    assert len(copy.holders) >= 10 and set(own) < set(copy.holders) and set(others[:3]).isdisjoint(copy.holders)
    for machine in [*own, *sorted(set(copy.holders).difference(own))][: copy.spares]:
        world.faults.crash_machine(machine)
    assert story.await_recovery() == copy.ref.iteration
    story.upload_s = 1
    for neighbour in sorted(world.judge.jobs.keys() - {story.job}):
        world.client.ask("cancel", neighbour)
    story.finish_promptly()


def test_one_lost_machine_makes_no_job_pay_for_a_code(tell_narrow):
    story, world, others = tell_narrow()
    world.faults.crash_machine(others[0])
    assert [await_own_copy(story).spares for _ in range(3)] == [1, 1, 1]


def test_a_job_whose_own_machines_have_no_room_codes_its_copies_on_others(tell_narrow):
    story, world, _ = tell_narrow()
    world.cloud.agents[full := story.machines[0]].room._available = lambda: 0
    world.until(lambda: story.record.copy.spares > 1, within_s=150)
    copy = await_own_copy(story)
    assert (len(copy.holders), copy.spares) == (12, 5) and full not in copy.holders
    world.faults.crash_machine(story.machines[1])
    assert story.await_recovery() == copy.ref.iteration


def test_keepers_drop_a_copy_once_the_next_is_recorded_and_workers_give_up_their_buffers(tell):
    story = tell()
    story.await_copies(1)
    world, orders = story.world, []
    world.ground.watchers.append(lambda _, action: orders.append(getattr(action, "order", None)))
    for agent in world.cloud.agents.values():
        agent.room.ample_bytes = 0
    copy = story.await_copies(2)
    world.run(2)
    keepers = [world.cloud.agents[machine].keepers[story.job] for machine in copy.holders]
    assert {stamp for keeper in keepers for stamp, _ in keeper._held} == {copy.stamp}
    assert ranks.Unreserve() in orders
    world.faults.crash_machine(story.machines[0])
    assert story.await_recovery() == copy.ref.iteration
    world.finish()
