"""Admission by measured load, on a pool that cannot grow."""

import pytest
from msgspec import structs

from ebbtide.scheduler.plan import Cause, OwnerQuota, Stage, Turn
from tests.scheduler.rig import Pool
from tests.scheduler.storm import Storm
from tests.scheduler.test_owner_quotas import OwnersStorm
from tests.scheduler.test_sizes import Hosts

GAINING = {"gain": 0.05, "has_spare_ranks": False}


def one_machine(admit_by_load=True):
    return Pool(quota=1, slots=32, boot_s=(1, 1), admit_by_load=admit_by_load)


def one_host():
    return Hosts([32], admit_by_load=True)


def fill(pool, room=6.0, **sharing):
    """Four jobs of eight, each of which then shares."""
    jobs = [pool.start(f"running-{number}", 8) for number in range(4)]
    for job in jobs:
        job.share(room, **GAINING | sharing)
    pool.until(lambda: all(job.need for job in jobs))
    return jobs


def waits(pool, job):
    pool.run(30)
    return job.stage is Stage.NEW and pool.wait_of(job).cause


def test_fixed_sizes_fill_the_quota_unless_the_setting_is_on():
    fill(pool := one_machine(admit_by_load=False))
    assert waits(pool, pool.submit("new", 2)) is Cause.ADMISSION


@pytest.mark.parametrize("make_pool", [one_machine, one_host])
@pytest.mark.parametrize(("size", "starts"), [(8, True), (9, True), (10, False)])
def test_a_job_starts_on_whole_cores_in_the_room_that_others_leave_and_a_small_advance(make_pool, size, starts):
    fill(pool := make_pool())
    new, next = pool.submit("new", size), pool.submit("next", 1)
    pool.run(30)
    assert (new.size, new.need) == (size * starts, None)
    assert waits(pool, next) is Cause.ADMISSION


def test_a_few_large_jobs_give_no_advance():
    pool = one_machine()
    pool.lend("one", 16, 12.5, fixed=16, **GAINING)
    pool.lend("other", 16, 12, fixed=16, **GAINING)
    assert waits(pool, pool.submit("new", 8)) is Cause.ADMISSION


def test_memory_is_never_overbooked_however_few_cores_jobs_need():
    running = fill(pool := one_machine(), room=6.2, least_share=0.775)
    new = pool.submit("new", 8)
    assert waits(pool, new)  # the advance would let it in, and the rig checks each machine's memory
    del pool.jobs[running[0].name]
    pool.until(lambda: new.size == 8, within_s=5)


@pytest.mark.parametrize(
    ("slack_s", "gain", "is_short"),
    [(-100, 0.05, True), (5, -0.05, True), (50, None, True), (-5, 0.05, False), (50, -0.05, False)],
)
def test_no_job_is_admitted_while_one_is_short_of_slack_or_soon_will_be(slack_s, gain, is_short):
    job = fill(pool := one_machine())[0]
    job.extra["slack_s"] = slack_s
    job.share(6, gain=gain)
    new = pool.submit("new", 4)
    assert bool(waits(pool, new)) is is_short
    job.extra["slack_s"] = 50
    job.share(6, **GAINING)
    pool.until(lambda: new.size == 4, within_s=5)


def test_a_job_that_is_short_of_slack_keeps_out_nobody_whose_fixed_size_fits():
    pool = one_machine()
    pool.lend("late", 8, 6, fixed=8, gain=-0.1)
    pool.start("new", 24)


def overbooked(pool):
    """Fixed sizes of 40 on 32 cores, and a queue of small jobs that would take any gap."""
    running = [*fill(pool), pool.start("fifth", 8)]
    running[-1].share(6, **GAINING)
    pool.until(lambda: running[-1].need)
    for job in running:
        job.share(6.4, **GAINING)
    return running, [pool.submit(f"small-{number}", 1) for number in range(20)]


def test_a_job_that_must_go_back_to_whole_cores_gets_the_first_that_come_free():
    (tight, ending, *_), small = overbooked(pool := one_machine())
    tight.sharing = None
    pool.run(30)
    assert tight.need
    del pool.jobs[ending.name]
    pool.tick()
    assert tight.need is None and all(job.stage is Stage.NEW for job in small)


@pytest.mark.parametrize("whole", [False, True])
def test_a_job_that_pauses_between_attempts_gets_its_workers_back(whole):
    (failed, *_), small = overbooked(pool := one_machine())
    failed.stage, failed.backs_off = Stage.RECOVERING, True
    pool.run(60)
    assert all(job.stage is Stage.NEW for job in small)
    failed.backs_off, failed.sharing = False, None if whole else failed.sharing
    pool.tick()
    assert failed.size == 8


def test_an_owners_quota_counts_fixed_sizes():
    pool, quota = one_machine(), OwnerQuota("alice", 32)
    for job in fill(pool):
        job.extra["owner_quota"] = quota
    assert waits(pool, pool.submit("hers", 1, owner_quota=quota)) is Cause.OWNER_ADMISSION
    pool.start("his", 8)


def test_the_room_that_jobs_leave_is_not_lent_for_growth():
    fill(pool := one_machine())
    grower = pool.start("grower", 2)
    grower.wants = 4
    pool.run(30)
    assert grower.size == 2 and pool.wait_of(grower).cause is Cause.QUOTA


def test_a_preemptible_job_yields_when_its_room_would_let_another_start():
    borrower = fill(pool := one_machine())[0]
    borrower.extra["turn"] = Turn(place=1, is_preemptible=True, yields_to=0)
    pool.submit("new", 12)
    pool.tick()
    assert pool.plan.preempted == {borrower.name: "new"}


class ByLoad:
    """For a storm, in which most jobs that share gain slack."""

    def __init__(self, seed):
        super().__init__(seed)
        self.pool.settings = structs.replace(self.pool.settings, admit_by_load=True)
        self.pool.ledger.configure(self.pool.settings)

    def _change_demand(self, job, resize):
        super()._change_demand(job, resize)
        job.sharing = job.sharing and structs.replace(job.sharing, gain=self.draw.uniform(-0.05, 0.2))


class ByLoadStorm(ByLoad, Storm):
    pass


class OwnersByLoadStorm(ByLoad, OwnersStorm):
    pass


@pytest.mark.parametrize("seed", [7, 29, 33, 50, 59, 64, 73])  # these overbook the quota
@pytest.mark.parametrize("storm", [ByLoadStorm, OwnersByLoadStorm])
def test_the_pools_promises_hold_under_random_trouble(storm, seed):
    storm(seed).play()
