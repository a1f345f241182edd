"""Admission, preemption, buying and recovery go by the workers that fit on machines, and not by sums of slots."""

import random
import tracemalloc

import pytest
from msgspec import structs

from ebbtide.scheduler.plan import Cause, Stage, Turn
from ebbtide.scheduler.sizes import Sizes
from tests.scheduler.rig import Job, Pool

FILLER = Turn(place=9, priority=-10, is_preemptible=True, may_borrow=True, yields_to=-9)


class Preempting(Pool):
    """Machines have 4 slots, and boot in 60 s. A preempted job takes its `handoff_s` to save."""

    def __init__(self, quota: int, **more) -> None:
        super().__init__(quota, slots=4, boot_s=(60, 60), **more)
        self.preempted: list[str] = []
        self._saved_at: dict[str, float] = {}

    def put(self, name: str, workers: dict[str, int], **extra) -> Job:
        job = self.submit(name, sum(workers.values()), **extra)
        job.stage, job.members, job.coordinator = Stage.RUNNING, workers, next(iter(workers))
        return job

    def machines(self) -> list[str]:
        self.start("first", self.settings.quota * self.slots)
        return sorted(self.jobs.pop("first").members)

    def tick(self) -> None:
        super().tick()
        for job in map(self.jobs.get, self.plan.preempted):
            self.preempted.append(job.name)
            self._saved_at[job.name] = self.now + job.handoff_s
            job.extra["turn"] = structs.replace(job.extra["turn"], is_stopping=True, yields_to=None, may_borrow=False)
        for job in [self.jobs[name] for name, at in self._saved_at.items() if at <= self.now]:
            del self._saved_at[job.name]
            job.stage, job.members, job.pending, job.coordinator = Stage.NEW, {}, None, None
            job.extra["turn"] = structs.replace(job.extra["turn"], is_stopping=False)


@pytest.mark.parametrize("anchored", [False, True])
def test_a_wide_job_that_loses_a_machine_at_the_quota_restarts_beside_a_small_one_that_did_too(anchored):
    pool = Preempting(2)
    a, b = pool.machines()
    wide = pool.put("wide", {a: 1, b: 1}, width=3, least=2)
    small = [pool.put(machine, {machine: 1}, anchored=anchored) for machine in (a, b)]
    pool.kill(a)
    pool.until(lambda: wide.size == 2 and all(job.size for job in small))


def test_nobody_is_preempted_for_a_worker_that_would_still_fit_on_no_machine():
    pool = Preempting(2)
    for machine in pool.machines():
        pool.put(f"ordinary-{machine}", {machine: 2}, anchored=True)
        pool.put(f"filler-{machine}", {machine: 2}, anchored=True, turn=FILLER)
    wide = pool.submit("wide", 1, width=4)
    pool.run(100)
    assert wide.size or not pool.preempted


def test_nobody_is_preempted_for_a_job_that_would_still_wait_for_lent_cores():
    pool = Preempting(1)
    pool.start("filler", 1, turn=FILLER)
    pool.start("grown", 1).wants = 3
    pool.run(10)
    pool.submit("urgent", 3)
    pool.run(100)
    assert not pool.preempted


def test_a_filler_yields_to_a_wide_job_for_which_the_free_slots_are_too_scattered():
    pool = Preempting(3)
    for machine in pool.machines():
        pool.put(machine, {machine: 1}, width=3, turn=FILLER)
    urgent = pool.submit("urgent", 1, width=3)
    pool.until(lambda: urgent.size, 30)
    assert len(pool.preempted) == 1


def test_a_filler_that_has_grown_yields():
    pool = Preempting(1)
    pool.start("filler", 2, turn=FILLER).wants = 4
    pool.run(10)
    urgent = pool.submit("urgent", 2)
    pool.until(lambda: urgent.size, 30)


def test_a_job_that_passes_a_wide_one_does_not_delay_it():
    pool = Preempting(3)
    pool.start("running", 8)
    wide = pool.submit("wide", 3, width=3)
    pool.submit("later", 2, anchored=True, turn=Turn(place=1))
    pool.run(100)
    del pool.jobs["running"]
    pool.until(lambda: wide.size, 100)


def test_the_cores_that_a_preemption_frees_are_lent_to_nobody():
    pool = Preempting(1)
    pool.start("quick", 1, turn=FILLER)
    pool.start("slow", 1, turn=FILLER).handoff_s = 30
    pool.start("growing", 2, turn=Turn(place=20)).wants = 3
    urgent = pool.submit("urgent", 2)
    pool.until(lambda: urgent.size, 60)


def test_a_filler_yields_to_a_job_that_may_pass_a_larger_one():
    pool = Preempting(3)
    pool.start("running", 8)
    pool.submit("large", 8)
    pool.start("filler", 4, turn=FILLER)
    small = pool.submit("small", 4, turn=Turn(place=1))
    pool.until(lambda: small.size, 30)


def test_no_machine_is_bought_for_a_wide_job_that_cannot_leave_a_drained_one():
    pool = Preempting(5)
    job = pool.start("wide", 1, width=4, immovable=True)
    job.pending, job.settles_at = job.grants[0], float("inf")
    pool.ledger.drain(pool.now, job.coordinator, "asked for")
    pool.run(300)
    assert len(pool.inventory.machines) == 1


def test_in_a_drought_a_wide_job_that_cannot_start_says_why_and_leaves_the_machines_to_others():
    pool = Preempting(20, capacity=[(0, 3)])
    wide = pool.submit("wide", 4, width=3)
    pool.run(70)
    small = pool.submit("small", 2, width=2)
    pool.until(lambda: small.size, 100)
    assert pool.wait_of(wide).cause is Cause.CAPACITY


def test_the_machines_for_a_wide_job_are_launched_together():
    pool = Preempting(20)
    job = pool.submit("wide", 4, width=3)
    pool.until(lambda: job.size, 75)


def test_the_machines_for_a_wide_growth_are_launched_together():
    pool = Preempting(20)
    job = pool.start("wide", 1, width=3, exact=True)
    job.wants = 12
    pool.until(lambda: job.size == 12, 75)
    assert len(pool.inventory.machines) == 12


def test_the_work_of_fitting_a_job_does_not_grow_with_the_cap():
    sizes = Sizes(Pool(1_000_000).ledger)
    tracemalloc.start()
    most, (_, peak_bytes) = sizes.most_workers(3), tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert most == 2_000_000 and peak_bytes < 100_000


@pytest.mark.parametrize("seed", range(150))
def test_in_a_drawn_pool_an_urgent_job_starts_if_it_can_and_nobody_is_preempted_otherwise(seed):
    draw = random.Random(seed)
    pool = Preempting(draw.randint(1, 4))
    rooms, movable = [], 0  # each machine's slots beside the workers that neither yield nor move
    for machine in pool.machines():
        free = room = pool.slots
        while free and draw.random() < 0.85:
            width, yields, anchored = min(draw.choice([1, 1, 2, 3]), free), draw.random() < 0.5, draw.random() < 0.5
            workers, turn = draw.randint(1, free // width), FILLER if yields else Turn()
            job = pool.put(f"{machine}-{free}", {machine: workers}, width=width, anchored=anchored, turn=turn)
            job.limits = structs.replace(job.limits, workers=draw.randint(1, workers))  # the rest is lent
            job.handoff_s, free = draw.randint(1, 12), free - workers * width
            if not yields and (anchored or width > 1):
                room -= workers * width
            elif not yields:
                movable += workers
        rooms.append(room)
    workers, width = draw.randint(1, 3), draw.randint(1, 4)
    urgent = pool.submit("urgent", workers, width=width)
    pool.run(120)
    if workers <= sum(room // width for room in rooms) and workers * width <= sum(rooms) - movable:
        assert urgent.size
    assert urgent.size or not pool.preempted
    assert len(set(pool.preempted)) == len(pool.preempted)


def test_a_job_preempts_others_though_a_wide_worker_must_move_for_it_too():
    pool = Preempting(2)
    for machine in pool.machines():
        pool.put(f"ordinary-{machine}", {machine: 1}, width=2)
        pool.put(f"filler-{machine}", {machine: 2}, turn=FILLER)
    wide = pool.submit("wide", 1, width=4)
    pool.run(600)
    assert wide.size
