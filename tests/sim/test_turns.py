"""Stories of many jobs at one checkpoint store. The judge watches each of them."""

import random
from collections import defaultdict
from itertools import pairwise

import pytest
from msgspec import structs

from ebbtide.control.core import views
from ebbtide.runtime.actions import StorePart
from ebbtide.runtime.coordinator import copies
from ebbtide.runtime.coordinator.checkpointer import Checkpointer
from tests.sim.world import World

MIB = 1 << 20


class Fleet:
    """Equal jobs. Each worker stores `mib` in `upload_s` if it has the store to itself."""

    def __init__(self, monkeypatch, count, upload_s, is_shared=True, mib=64, iterations=100_000, seed=0, workers=2):
        spare = 6 if workers == 2 else 0
        self.world = world = World(seed, speed=1, slots=2, quota=count * workers // 2 + spare, step_s=1.0)
        self.upload_s, self.hung, world.ground.is_store_shared = upload_s, set(), is_shared
        self.saves = defaultdict(list)  # by job: when each was recorded
        world.ground.watchers.append(self._slow_down)
        real_use = Checkpointer.store_use

        def store_use(checkpointer, now, state_bytes):
            """Model ranks are tiny, so the controller is told the sizes that real ones would have."""
            use, size = real_use(checkpointer, now, state_bytes), workers * mib * MIB
            return structs.replace(use, size_bytes=size, last=use.last and structs.replace(use.last, size_bytes=size))

        monkeypatch.setattr(Checkpointer, "store_use", store_use)
        self.jobs = [world.client.submit(workers, iterations, workers, workers) for _ in range(count)]
        world.until(lambda: all(map(world.tasks, self.jobs)))
        self.began_at = world.kernel.now

    def _slow_down(self, task, action):
        task.upload_s = self.upload_s
        task.files_s = 1e6 if task.order.job in self.hung else 0.0

    @property
    def core(self):
        return self.world.records.holder.core

    def times(self, job, event="saved"):
        story = self.world.story
        whose = lambda source, facts: facts.get("job") or source.order.job  # noqa: E731
        return sorted({at for at, source, name, facts in story if name == event and whose(source, facts) == job})

    def coordinators(self):
        return [task for task in self.world.tasks() if task.order.role == "coordinator" and task.core.attempt.live]

    def storing(self):
        return {task.order.job for task in self.coordinators() if task.core.attempt.checkpointer._saving}

    def waiting(self):
        turns = {task.order.job: task.core.attempt.checkpointer.turns for task in self.coordinators()}
        return [job for job in self.jobs if job in turns and turns[job].waits]

    def most_storing(self, for_s):
        counts = []
        for _ in range(for_s):
            self.world.run(1)
            counts.append(len(self.storing()))
        return max(counts)

    def longest_gap_s(self, event="saved", since=0.0):
        since, now = max(since, self.began_at), self.world.kernel.now
        times = ([since, *(at for at in self.times(job, event) if at > since), now] for job in self.jobs)
        return max(later - at for some in times for at, later in pairwise(some))


@pytest.fixture
def fleet(monkeypatch):
    return lambda *args, **options: Fleet(monkeypatch, *args, **options)


def test_at_a_slow_store_saves_end_one_after_another_and_the_store_is_kept_busy(fleet):
    many, round_s = fleet(12, upload_s=8), 12 * 2 * 8
    assert many.most_storing(500) <= 4
    firsts = sorted(many.times(job)[0] - many.began_at for job in many.jobs)
    assert firsts[0] < round_s / 3 and firsts[-1] < 1.2 * round_s
    assert many.longest_gap_s() < 1.2 * round_s


def test_jobs_that_start_together_take_turns_at_their_first_saves():
    def upload_slowly(task, action):
        if isinstance(action, StorePart) and action.copies and not action.keep:  # a fast copy is no upload
            task.upload_s = 600.0
            uploading.add(task.order.job)

    with World(0, slots=8, quota=16).running() as world:
        uploading, jobs = set(), {world.client.submit(1, 100_000, 1) for _ in range(64)}
        world.ground.watchers.append(upload_slowly)
        world.kernel.run(30.0, lambda: uploading == jobs)
    assert 0 < len(uploading) < len(jobs) / 2


def test_a_job_that_waits_makes_fast_copies_and_status_says_why_it_is_not_saved(fleet):
    many = fleet(12, upload_s=8)
    many.world.run(70)
    job = next(job for job in many.waiting() if not many.times(job))
    status = views.status(many.core, many.world.kernel.now, many.core.jobs[job])
    assert status.copied and "waits for its turn" in status.save_trouble


def test_a_quick_store_makes_nobody_wait(fleet):
    many = fleet(24, upload_s=0.02)
    many.world.run(30)
    assert all(map(many.times, many.jobs))
    many.world.run(40)
    assert all(task.core.attempt.checkpointer.turns.last_wait_s == 0 for task in many.coordinators())
    assert not many.world.ground.keepers


def test_where_only_their_own_links_limit_jobs_all_come_to_save_at_once(fleet):
    many = fleet(24, upload_s=4, is_shared=False)
    many.world.run(60)
    settled_at = many.world.kernel.now
    many.world.run(40)
    assert many.longest_gap_s(since=settled_at) < 25  # as without turns, since a save may take a third of the time


def test_links_too_slow_to_show_the_stores_rate_still_get_a_sixth_of_the_turns(fleet):
    many = fleet(24, upload_s=40, is_shared=False)
    many.world.run(300)
    assert all(map(many.times, many.jobs))


def test_a_store_that_has_slowed_down_gets_fewer_saves_at_once(fleet):
    many = fleet(12, upload_s=0.02)
    many.world.run(30)
    many.upload_s = 4
    many.world.run(260)
    assert many.most_storing(200) <= 4


def test_a_suspension_needs_no_turn_and_nobody_is_let_in_beside_it(fleet):
    many = fleet(12, upload_s=8)
    many.world.run(20)
    stopping, before = set(many.waiting()[-4:]), many.storing()
    for job in stopping:
        many.world.client.ask("suspend", job)
    many.world.run(8)  # two iterations on the slowest machine
    assert many.storing() - before == stopping
    many.world.run(12)
    assert many.storing() <= before | stopping


def test_a_jobs_end_needs_no_turn(fleet):
    many = fleet(12, upload_s=30, iterations=20)
    many.world.until(lambda: all(many.world.judge.jobs[job].record.state == "completed" for job in many.jobs), 200)
    assert sum(bool(many.times(job, "storing_ranks")) for job in many.jobs) < 6
    many.world.finish()


@pytest.mark.parametrize("has_copies", [True, False])
def test_a_job_under_notice_saves_at_once_unless_a_copy_covers_it(has_copies, fleet, monkeypatch):
    monkeypatch.setattr(copies.Copies, "judge_store", lambda self, gap_s: setattr(self, "is_store_slow", has_copies))
    many = fleet(6, upload_s=6, mib=48, workers=6)
    world = many.world
    world.until(lambda: world.told("saved"))
    job, before = world.told("saved")[0]["job"], many.storing()  # it has the least work at risk
    world.faults.preempt(world.tasks(job)[0].host, 600)
    world.until(lambda: many.storing() - before, within_s=60)
    assert (many.storing() - before == {job}) != has_copies and many.waiting()
    assert many.core.jobs[job].context.turns.turn(job) < 2, "it has had no second turn"


@pytest.mark.parametrize("fate", ["dies", "hangs in its save", "reaches no boundary"])
def test_no_job_keeps_a_turn(fate, fleet):
    many = fleet(4, upload_s=8)
    world = many.world
    world.until(lambda: many.waiting() and any(task.core.attempt.directive.turn for task in many.coordinators()))
    victims = [task for task in many.coordinators() if task.core.attempt.directive.turn]
    for task in victims:
        if fate == "dies":
            world.until(lambda: task.order.job in many.storing())  # noqa: B023
            world.client.ask("cancel", task.order.job)
            world.faults.crash_task(task)
        elif fate == "hangs in its save":
            many.hung.add(task.order.job)
        else:
            task.core.attempt.holds.may_try = lambda now, purpose: False
    others = set(many.jobs) - {task.order.job for task in victims}
    world.until(lambda: all(map(many.times, others)), within_s=100)


def test_with_no_controller_jobs_go_on_saving_at_their_pace(fleet):
    many, round_s = fleet(12, upload_s=4), 12 * 2 * 4
    many.world.run(300)
    many.world.faults.lose_every_controller(for_s=400.0)
    lost_at = many.world.kernel.now
    assert many.most_storing(300) <= 9
    assert many.longest_gap_s("offer", since=lost_at) < 2 * round_s


def test_jobs_that_never_had_a_turn_save_without_a_controller(fleet):
    many = fleet(12, upload_s=2)
    many.world.until(lambda: len(many.waiting()) > 6)
    many.world.faults.lose_every_controller(for_s=400.0)
    many.world.until(lambda: all(many.times(job, "offer") for job in many.jobs), within_s=90)


def test_a_new_leader_goes_on_where_the_last_stopped(fleet):
    many = fleet(12, upload_s=8)
    many.world.run(100)
    many.world.faults.crash_controller(for_s=60)
    assert many.most_storing(130) <= 4
    assert all(map(many.times, many.jobs))


@pytest.mark.parametrize("seed", range(6))
def test_under_faults_every_job_at_a_slow_store_ends_right(seed, fleet):
    many, draw = fleet(6, upload_s=4, iterations=150, seed=seed), random.Random(seed)
    world = many.world
    world.noise = 0.1
    kinds = "crash_task", "pause_task", "crash_machine", "preempt", "crash_controller", "pause_controller", "stop_store"
    for _ in range(10):
        world.kernel.after(draw.uniform(10, 130), world.faults.strike, draw.choice(kinds))
    world.run(140)
    assert max(task.core.attempt.checkpointer.turns.last_wait_s for task in many.coordinators()) > 0
    world.noise = 0
    world.finish()
