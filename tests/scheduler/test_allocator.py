"""Which jobs the allocator gives cores to, and which machines it launches and releases."""

import math
import random

import pytest

from ebbtide.autoscale.policy import Recommendation, Sharing
from ebbtide.job.spec import Limits
from ebbtide.scheduler.consolidate import STUCK_S
from ebbtide.scheduler.plan import Cause, Stage, assign_tasks, demand_of
from tests.scheduler.rig import SLOTS, Job, Pool


def cause(pool: Pool, job: Job) -> Cause | None:
    wait = pool.wait_of(job)
    return wait.cause if wait else None


def test_small_jobs_share_machines_and_a_large_one_is_kept_together() -> None:
    pool = Pool(boot_s=(30, 30))
    jobs = [pool.submit(f"j{size}", size) for size in (3, 5, 2, 6, 16)]
    pool.run(40)
    assert len(pool.inventory.machines) == 4
    assert [len(job.members) for job in jobs] == [1, 1, 1, 1, 2]
    assert all(job.coordinator in job.members for job in jobs)


def test_a_freed_slot_serves_another_job_with_no_boot() -> None:
    pool = Pool()
    giver, taker = pool.start("giver", 12), pool.start("taker", 4)
    giver.wants, taker.wants = 4, 12
    assert pool.until(lambda: taker.size == 12) <= 6
    assert len(pool.inventory.machines) == 2


def test_scattered_workers_are_packed_and_machines_go_just_before_their_minute() -> None:
    pool = Pool()
    jobs = [pool.start(f"j{number}", SLOTS) for number in range(8)]
    for job in jobs:
        job.wants = 2
    pool.run(65)
    assert len(pool.cloud.running) == 2
    assert all(job.size == 2 for job in jobs)
    ends = [(m.ended_s - m.requested_s) % 60 for m in pool.inventory.machines.values() if m.ended_s is not None]
    assert len(ends) == 6 and all(56 <= end < 60 for end in ends)


def test_nothing_moves_unless_it_frees_a_machine() -> None:
    pool = Pool()
    jobs = [pool.start(f"j{number}", SLOTS) for number in range(3)]
    for job in jobs:
        job.wants = 6
    pool.run(300)
    assert [len(job.grants) for job in jobs] == [2, 2, 2]


def test_a_shrink_gives_up_whole_machines() -> None:
    pool = Pool()
    job = pool.start("a", 3 * SLOTS + 2)
    job.wants = 2 * SLOTS
    pool.run(100)
    assert list(job.members.values()) == [SLOTS, SLOTS]
    assert len(job.grants) == 2
    assert set(pool.cloud.running) == set(job.members)


def test_the_operators_spares_are_kept_beside_what_jobs_use() -> None:
    pool = Pool(min_spare_slots=SLOTS)
    job = pool.start("a", SLOTS)
    for job.wants, machines in ((SLOTS, 2), (3 * SLOTS, 4), (SLOTS, 2)):
        pool.run(160)
        assert len(pool.cloud.running) == machines
    assert len(pool.inventory.machines) == 4


def test_admission_is_oldest_first_while_fixed_sizes_fit() -> None:
    pool = Pool(quota=4)
    first = pool.start("first", 24)
    first.wants = 4
    large, _ = pool.submit("large", 31), pool.tick()
    small, huge = pool.submit("small", 2), pool.submit("huge", 33)
    pool.run(200)
    assert [cause(pool, job) for job in (large, small, huge)] == [Cause.ADMISSION, Cause.ADMISSION, Cause.TOO_LARGE]
    del pool.jobs["first"]
    pool.until(lambda: large.size == 31)
    assert cause(pool, small) is Cause.ADMISSION
    del pool.jobs["large"]
    pool.until(lambda: small.size == 2)


@pytest.mark.parametrize("seed", range(3))
def test_a_new_job_starts_in_time_in_a_crowd_of_needy_ones(seed: int) -> None:
    pool, draw = Pool(quota=400, seed=seed), random.Random(seed)
    crowd = [pool.submit(f"c{number}", 8, slack_s=-100.0) for number in range(30)]
    for second in range(400):
        job = draw.choice(crowd)
        if job.size:
            job.wants = draw.randint(8, 8 + second // 8)
        if second % 10 == 0:
            pool.submit(f"n{second}", draw.randint(1, 50))
        pool.tick()
    pool.run(105)
    assert all(job.started_at is not None and job.started_at - job.submitted_at <= 102 for job in pool.jobs.values())


def test_slots_gather_for_the_job_with_least_slack() -> None:
    pool = Pool(quota=4)
    giver = pool.start("giver", 20)
    large, small = pool.start("large", 4, slack_s=1.0, exact=True), pool.start("small", 4, slack_s=50.0)
    large.limits, small.limits, giver.limits = Limits(16, 1, 1000), Limits(8, 1, 1000), Limits(1, 1, 1000)
    large.wants, small.wants = 16, 8
    for giver.wants in (18, 16, 14):
        pool.run(10)
        assert (large.size, small.size) == (4, 4)
    giver.wants = 12
    pool.run(10)
    assert [grant.size for grant in large.grants] == [4, 16]
    giver.wants = 8
    pool.until(lambda: small.size == 8)


def test_quota_gathers_for_a_pin_above_its_fixed_size_and_it_is_granted_at_once() -> None:
    pool = Pool(quota=4)
    giver = pool.start("giver", 20)
    large, small = pool.start("large", 4, slack_s=50.0, exact=True), pool.start("small", 4, slack_s=1.0)
    giver.limits = Limits(1, 1, 1000)
    large.wants, small.wants = 16, 8
    for giver.wants in (18, 16, 14):
        pool.run(10)
        assert (large.size, small.size) == (4, 4)
    giver.wants = 12
    pool.run(10)
    assert [grant.size for grant in large.grants] == [4, 16] and small.size == 4
    giver.wants = 8
    pool.until(lambda: small.size == 8)


def test_part_of_a_growth_is_granted_only_at_a_useful_size() -> None:
    pool = Pool()
    job = pool.start("a", 2)
    job.wants = 16
    pool.until(lambda: job.size == 16)
    pool.start("b", SLOTS - 1)
    job.wants = 17 + SLOTS
    pool.until(lambda: job.size == job.wants)
    assert [grant.size for grant in job.grants] == [2, 8, 16, 25]


def test_slots_beyond_a_fixed_size_are_lent_only_from_what_nobody_is_promised() -> None:
    pool = Pool(quota=5)
    modest, greedy = pool.start("modest", 24), pool.start("greedy", 8)
    modest.wants, greedy.wants = 4, 40
    pool.run(200)
    assert greedy.size == 16
    assert cause(pool, greedy) is Cause.QUOTA
    modest.wants = 24
    pool.until(lambda: modest.size == 24)


def test_a_shortage_is_shared_evenly_shrinks_nobody_and_ends_with_the_drought() -> None:
    pool = Pool(capacity=[(0, 100), (200, 30), (700, 100)])
    jobs = [pool.submit(f"j{number}", 16 * (1 + number % 2), slack_s=float(number)) for number in range(20)]
    pool.run(100)
    for job in jobs:
        job.wants = 4
    pool.run(200)
    for job in jobs:
        job.wants = job.limits.workers
    pool.run(300)
    assert len(pool.cloud.running) == 30
    assert sum(job.size for job in jobs) >= 0.95 * 30 * SLOTS
    assert all(0.4 <= job.size / job.wants <= 0.6 for job in jobs)
    assert all(cause(pool, job) is Cause.CAPACITY for job in jobs)
    sizes = [job.size for job in jobs]
    pool.run(100)
    assert [job.size for job in jobs] == sizes
    assert pool.until(lambda: all(job.size == job.wants for job in jobs)) <= 105
    assert pool.cloud.launch_calls <= 400 / 5 + 10


def test_recovery_is_at_once_on_the_survivors_and_outranks_growth() -> None:
    pool = Pool()
    job, grower = pool.start("a", 2 * SLOTS, least=SLOTS, slack_s=100.0), pool.start("grower", 4, slack_s=-100.0)
    grower.wants = 8
    pool.kill(next(iter(job.members)))
    pool.tick()
    assert (job.size, grower.size) == (SLOTS + 4, 4)
    pool.until(lambda: (job.size, grower.size) == (2 * SLOTS, 8))


def test_slots_gather_for_a_recovery_that_must_wait_and_no_growth_takes_them() -> None:
    pool = Pool()
    job, grower = pool.start("a", 2 * SLOTS, least=2 * SLOTS), pool.start("grower", SLOTS, slack_s=-100.0)
    pool.inventory.set_capacity(pool.now, 0)
    pool.kill(next(iter(job.members)))
    grower.wants, grower.extra["exact"] = SLOTS + 4, True
    pool.run(20)
    assert (job.size, grower.size) == (0, SLOTS)


def test_a_recovery_gets_its_own_slots_back() -> None:
    pool = Pool(min_spare_slots=SLOTS)
    jobs = [pool.start(f"j{number}", 6) for number in range(4)]
    before = [job.members for job in jobs]
    for job in jobs:
        job.stage = Stage.RECOVERING
    pool.tick()
    assert [job.members for job in jobs] == before


def test_an_operators_drain_moves_workers_and_coordinator_and_then_releases() -> None:
    pool = Pool()
    job = pool.start("a", SLOTS + 4)
    machine = job.coordinator
    assert machine
    pool.ledger.drain(pool.now, machine, "repairs")
    pool.tick()
    pool.restart()
    assert pool.until(lambda: machine not in pool.cloud.running) <= 100
    assert {grant.size for grant in job.grants} == {SLOTS + 4}
    assert "repairs" in job.grants[-1].reason


def test_a_preempted_machine_is_left_in_time_even_with_nowhere_to_go() -> None:
    pool = Pool(quota=2)
    job = pool.start("a", 2 * SLOTS)
    machine = pool.ledger.machines[str(job.coordinator)]
    pool.ledger.heard(pool.now, machine.id, machine.token, SLOTS, preempted=True)
    assert pool.until(lambda: machine.id not in job.machines) < 110
    pool.until(lambda: job.size == 2 * SLOTS)


def test_a_slow_machine_is_replaced_and_given_to_nobody_else() -> None:
    pool = Pool()
    job = pool.start("a", 2 * SLOTS)
    slow = next(iter(job.members))
    job.extra["avoid"] = [slow]
    pool.until(lambda: slow not in job.machines)
    job.extra["avoid"] = []
    assert slow not in pool.start("b", 4).members
    assert slow not in pool.cloud.running


def test_a_job_that_finds_every_machine_slow_buys_none() -> None:
    pool = Pool()
    job = pool.start("a", 4 * SLOTS)
    job.extra["avoid"] = list(job.members)
    pool.run(300)
    assert len(pool.inventory.machines) == 4


def test_slots_that_a_stuck_handoff_never_frees_are_not_waited_for() -> None:
    pool = Pool()
    stuck, grower = pool.start("stuck", 12), pool.start("grower", 4)
    stuck.handoff_s, stuck.wants, grower.wants = math.inf, 4, 12
    assert pool.until(lambda: grower.size == 12) <= STUCK_S + 100


@pytest.mark.parametrize("seed", range(3))
def test_the_machines_requested_equal_the_shortfall(seed: int) -> None:
    """One step in load, with boots spread over a minute and handoffs that are slow to be confirmed."""
    pool = Pool(quota=200, seed=seed)
    jobs = [pool.submit(f"j{number}", SLOTS) for number in range(20)]
    pool.run(100)
    for number, job in enumerate(jobs):
        job.wants, job.handoff_s = 30, 2 * number
    pool.run(300)
    assert all(job.size == 30 for job in jobs)
    assert len(pool.inventory.machines) == 20 * 30 / SLOTS


@pytest.mark.parametrize("after_s", [5, 70])
def test_machines_for_a_withdrawn_growth_are_not_kept(after_s: int) -> None:
    """A job's load drops while its machines boot. None is paid for beyond the minute that has begun."""
    pool = Pool()
    job = pool.start("a", SLOTS, exact=True)
    job.wants = 11 * SLOTS
    pool.run(after_s)
    job.wants = SLOTS
    before = pool.minutes
    pool.run(300)
    assert len(pool.cloud.running) == 1
    assert pool.minutes - before <= 5 + 1


def test_a_growth_refused_in_a_drought_is_not_filled_after_its_job_has_ended() -> None:
    """The cloud has machines again, but the job that waited for them is gone."""
    pool = Pool(capacity=[(0, 1), (200, 100)])
    pool.start("a", SLOTS).wants = 10 * SLOTS
    pool.run(190 - pool.now)
    del pool.jobs["a"]
    pool.run(200)
    assert len(pool.inventory.machines) == 1


def test_a_pending_growth_holds_up_no_shrink() -> None:
    """One job waits for machines that never come. Another shrinks on time, and the first gets what it frees."""
    pool = Pool(capacity=[(0, 4)])
    hungry, other = pool.start("hungry", SLOTS), pool.start("other", 3 * SLOTS)
    hungry.wants = 10 * SLOTS
    pool.run(200)
    other.wants = SLOTS
    assert pool.until(lambda: other.size == SLOTS) <= 3
    assert pool.until(lambda: hungry.size == 3 * SLOTS) <= 3


def test_two_jobs_below_their_minimum_do_not_block_each_other() -> None:
    """Each loses half of what it needs, and no machine can be had. One runs on both halves, and then the other."""
    pool = Pool()
    jobs = [pool.start(name, 2 * SLOTS, least=2 * SLOTS) for name in "ab"]
    pool.inventory.set_capacity(pool.now, 0)
    for job in jobs:
        pool.kill(next(iter(job.members)))
    pool.run(100)
    assert [job.size for job in jobs] == [2 * SLOTS, 0]
    assert cause(pool, jobs[1]) is Cause.CAPACITY
    del pool.jobs["a"]
    assert pool.until(lambda: jobs[1].size == 2 * SLOTS) <= 1


@pytest.mark.parametrize("seed", range(12))
def test_after_any_storm_every_job_is_served_on_the_fewest_machines(seed: int) -> None:
    storm(seed)


def storm(seed: int) -> None:
    pool, draw = Pool(quota=60, seed=seed), random.Random(seed)
    for second in range(600):
        job = draw.choice([*pool.jobs.values(), None])
        machine = draw.choice([*sorted(pool.ledger.reachable), None])
        match draw.randrange(60):
            case 0 | 1 | 2 if len(pool.jobs) < 12:
                pool.submit(f"j{second}", draw.randint(4, 30), least=4, slack_s=draw.random()).handoff_s = second % 9
            case 3 if job:
                del pool.jobs[job.name]
            case 4 | 5 | 6 | 7 | 8 | 9 if job and job.size:
                job.wants = draw.randint(4, 35)
            case 10 if machine:
                pool.kill(machine)
            case 11 if machine:
                pool.ledger.drain(pool.now, machine, "repairs")
            case 12:
                pool.restart()
            case 13:
                pool.cloud.account.replies_to_lose += 1
            case 14:
                pool.cloud.account.boots_to_fail += 1
            case 15:
                pool.inventory.set_capacity(pool.now, draw.randint(0, 60))
            case 16 if job:
                job.extra["avoid"] = list(job.members)[:1]
        pool.tick()
        assert len(pool.cloud.running) <= 60
    pool.inventory.set_capacity(pool.now, 60)
    pool.cloud.account.boots_to_fail = 0
    for job in pool.jobs.values():
        job.extra["avoid"] = []
    pool.run(600)
    assert all(job.size == job.wants for job in pool.jobs.values())
    assert len(pool.cloud.running) == math.ceil(sum(job.wants for job in pool.jobs.values()) / SLOTS)
    grants = sum(len(job.grants) for job in pool.jobs.values())
    pool.run(130)
    assert sum(len(job.grants) for job in pool.jobs.values()) == grants


def test_assigning_tasks_keeps_the_oldest_members_and_never_reuses_a_number() -> None:
    assert assign_tasks({3: "a", 1: "a", 2: "b"}, {"a": 1, "c": 2}, 7) == ({1: "a", 7: "c", 8: "c"}, 9)


def test_a_demand_keeps_within_limits_and_holds_still_without_a_recommendation() -> None:
    def size(stage: Stage, recommendation: Recommendation | None) -> int:
        return demand_of("a", Limits(8, 4, 16), stage, 0, recommendation, {"m": 5}, {"m": 5}, "m").size

    assert [size(Stage.RUNNING, Recommendation(wanted, "")) for wanted in (1, 9, 99)] == [4, 9, 16]
    assert (size(Stage.NEW, None), size(Stage.RUNNING, None)) == (8, 5)


def test_a_pinned_job_is_spared_moves_too_but_has_whole_cores() -> None:
    recommendation = Recommendation(12, "", slack_s=-1.0, pause_s=0.3, sharing=Sharing(6.0, 5.0, 5.0))
    for size, cores in ((None, 6.0), (5, 5)):
        demand = demand_of("a", Limits(8, 4, 16), Stage.RUNNING, 0, recommendation, {"m": 5}, {"m": 5}, "m", size=size)
        assert (demand.slack_s, demand.pause_s, demand.cores) == (-1.0, 0.3, cores)


def test_an_anchored_job_is_moved_by_a_drain_and_by_nothing_else() -> None:
    pool = Pool()
    jobs = []
    for number in range(3):
        jobs.append(pool.start(f"anchored{number}", 2, anchored=True))
        pool.start(f"filler{number}", SLOTS - 2)
    for number in range(3):
        del pool.jobs[f"filler{number}"]
    pool.start("fussy", 1, avoid=list(jobs[0].members))
    pool.run(300)
    assert [len(job.grants) for job in jobs] == [1, 1, 1]
    pool.ledger.drain(pool.now, str(jobs[0].coordinator), "repairs")
    pool.until(lambda: len(pool.cloud.running) == 2, within_s=10)


def scatter(pool: Pool, *slacks_s: float, pause_s: float = 5.0) -> list[Job]:
    """Jobs of 2 workers, each alone on a machine."""
    jobs = [pool.start(f"j{n}", SLOTS, slack_s=slack_s, pause_s=pause_s) for n, slack_s in enumerate(slacks_s)]
    for job in jobs:
        job.wants = 2
    pool.until(lambda: all(job.size == 2 for job in jobs))
    return jobs


@pytest.mark.parametrize("tight", range(3))
def test_the_pool_is_packed_round_a_job_that_cannot_pay_for_a_move(tight: int) -> None:
    pool = Pool()
    jobs = scatter(pool, *(20.0 if n == tight else 60.0 for n in range(3)))
    home = jobs[tight].machines
    pool.run(130)
    assert set(pool.cloud.running) == home
    assert len(jobs[tight].grants) == 2


def test_jobs_that_cannot_pay_for_a_move_hold_their_machines_until_they_can() -> None:
    pool = Pool()
    first, second = scatter(pool, 20.0, -5.0)
    pool.run(300)
    assert (len(pool.cloud.running), len(first.grants), len(second.grants)) == (2, 2, 2)
    first.extra["slack_s"] = 60.0
    pool.until(lambda: set(pool.cloud.running) == second.machines, within_s=80)


def test_jobs_that_stay_behind_do_not_hold_idle_machines_for_ever() -> None:
    pool = Pool()
    scatter(pool, -50.0, -50.0, pause_s=2.0)
    assert 2.0 / pool.until(lambda: len(pool.cloud.running) == 1) < 0.01


@pytest.mark.parametrize(("slack_s", "machines"), [(-60.0, 1), (10.0, 6)])
def test_a_job_that_is_late_anyway_leaves_many_idle_machines_but_one_that_a_move_would_make_late_stays(
    slack_s: float, machines: int
) -> None:
    pool = Pool()
    job = pool.start("a", 6 * SLOTS, slack_s=slack_s, pause_s=20.0)
    job.members, job.wants = dict.fromkeys(job.members, 1), 6
    pool.run(130)
    assert len(pool.cloud.running) <= machines + 1 and len(job.members) >= machines


@pytest.mark.parametrize("why", ["drain", "slow"])
def test_a_job_with_no_slack_still_leaves_a_machine_for_reasons_other_than_money(why: str) -> None:
    pool = Pool()
    job, _ = scatter(pool, -5.0, -5.0)
    (machine,) = job.members
    if why == "drain":
        pool.ledger.drain(pool.now, machine, "repairs")
    else:
        job.extra["avoid"] = [machine]
    pool.until(lambda: machine not in job.machines, within_s=5)


def test_a_resize_gathers_scattered_workers() -> None:
    pool = Pool()
    filler = pool.start("filler", 3)
    job = pool.start("a", 5)
    job.wants = 7
    pool.until(lambda: job.size == 7)
    assert sorted(job.members.values()) == [2, 5]
    del pool.jobs[filler.name]
    job.wants = 8
    pool.run(3)
    assert list(job.members.values()) == [8]
    assert len(job.grants) == 3
