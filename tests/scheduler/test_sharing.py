"""The allocator with jobs that share cores. The rig checks claims and memory at every step of each test."""

import math

import pytest
from msgspec.structs import replace

from ebbtide.autoscale.policy import Sharing
from ebbtide.job.spec import Limits
from ebbtide.scheduler.allocator import Allocator
from ebbtide.scheduler.claim import SHORT_PART
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import Sighting
from ebbtide.scheduler.plan import Cause, Demand, Plan, Stage
from ebbtide.scheduler.settings import PoolSettings
from tests.scheduler.rig import ROUNDING, SLOTS, Job, Pool
from tests.scheduler.storm import Storm


@pytest.mark.parametrize("seed", [*range(24), 138, 1070, 1476, 1588, 1704, 2171, 2475, 2852, 20455])
def test_after_any_storm_every_job_is_served_and_nothing_moves(seed: int) -> None:
    Storm(seed).play()


@pytest.mark.parametrize("seed", [*range(24), 138, 1070, 1476, 1588, 1704, 2171, 2475, 2852])
def test_memory_is_not_overbooked_by_jobs_that_never_state_theirs(seed: int, monkeypatch) -> None:
    monkeypatch.setattr(Job, "states_memory", False)
    Storm(seed).play()


def settled(pool: Pool) -> None:
    pool.run(200)
    assert not pool.plan.waits


def test_jobs_are_packed_by_their_claims_and_not_by_their_workers() -> None:
    pool = Pool()
    jobs = [pool.lend(f"j{n}", 12, 3.7, fixed=SLOTS) for n in range(8)]
    settled(pool)
    assert len(pool.cloud.running) == 4
    assert all(job.size == 12 and job.claim == pytest.approx(3.7) for job in jobs)


def test_a_job_that_begins_to_share_is_spread_over_its_neighbours_machines() -> None:
    pool = Pool()
    jobs = [pool.lend(f"j{n}", 12, 7.0, fixed=SLOTS) for n in range(8)]
    settled(pool)
    assert all(max(job.members.values()) <= 3 for job in jobs)


def test_a_job_that_stays_together_takes_guests_and_they_leave_when_it_needs_its_cores_back() -> None:
    pool = Pool()
    host, *guests = [pool.lend(f"j{n}", SLOTS, 7.6, fixed=SLOTS) for n in range(6)]
    host.sharing = Sharing(7.6, stays_together=True)
    settled(pool)
    (home,) = host.members
    host.sharing = Sharing(4.0, stays_together=True)
    for guest in guests:
        guest.share(5.0)
    settled(pool)
    assert sum(guest.members.get(home, 0) for guest in guests) >= 3
    host.sharing = Sharing(8.0, stays_together=True)
    settled(pool)
    assert host.claim >= SHORT_PART * 8 and host.members == {home: SLOTS} and len(host.grants) == 1


def homes(pool: Pool, claims: list[float]) -> list[Job]:
    """Jobs that stay together, each on a machine of its own."""
    jobs = [pool.start(f"j{n}", SLOTS) for n in range(len(claims))]
    for job, claim in zip(jobs, claims, strict=True):
        job.share(claim, spread=1.0, stays_together=True)
    settled(pool)
    assert len(pool.cloud.running) == len(jobs) and all(len(job.grants) == 1 for job in jobs)
    return jobs


def test_only_a_job_that_may_lodge_gives_up_its_machine_and_it_gets_one_again_when_it_may_not() -> None:
    pool = Pool()
    lodger, *hosts = homes(pool, [5.0] * 5)
    lodger.share(5.0, spread=1.0, stays_together=True, may_lodge=True)
    settled(pool)
    assert len(pool.cloud.running) == 4 and len(lodger.members) > 1
    lodger.share(8.0, spread=1.0, stays_together=True)
    for host in hosts:
        host.share(7.0, spread=1.0, stays_together=True)
    settled(pool)
    assert len(pool.cloud.running) == 5 and len(lodger.members) == 1
    assert all(len(host.grants) == 1 for host in hosts)


def lodged(pool: Pool) -> list[Job]:
    lodger, *hosts = homes(pool, [7.5] * 4)
    for host in hosts:
        host.share(4.5, spread=1.0, stays_together=True)
    lodger.share(6.0, spread=1.0, stays_together=True, may_lodge=True, yields=True)
    settled(pool)
    assert len(pool.cloud.running) == 3
    return [lodger, *hosts]


def test_a_machine_is_launched_for_a_lodger_that_needs_it_though_its_claim_fits() -> None:
    lodger, *hosts = lodged(pool := Pool())
    lodger.share(6.0, spread=1.0, stays_together=True, yields=True, needs_home=True)
    settled(pool)
    assert len(pool.cloud.running) == 4 and len(lodger.members) == 1
    assert all(len(host.grants) == 1 for host in hosts)


@pytest.mark.parametrize("yields", [False, True])
def test_a_lodger_that_yields_does_not_wait_for_the_rest_of_its_claim(yields: bool) -> None:
    lodger, *hosts = lodged(pool := Pool())
    for host in hosts:
        lent = lodger.members.get(next(iter(host.members)), 0) * lodger.claim / SLOTS
        host.share(SLOTS - lent, spread=1.0, stays_together=True)
    pool.run(2)
    lodger.share(8.0, spread=1.0, stays_together=True, may_lodge=True, yields=yields)
    pool.run(2)
    assert lodger.claim < SHORT_PART * 8
    assert bool(pool.plan.waits) != yields


@pytest.mark.parametrize("which", range(3))
def test_a_host_that_wants_whole_cores_stays_in_one_piece_and_its_lodger_leaves(which: int) -> None:
    _, *hosts = lodged(pool := Pool())
    hosts[which].sharing = None
    settled(pool)
    assert hosts[which].claim is None and all(len(host.grants) == 1 for host in hosts)


def test_a_job_that_may_lodge_stays_at_home_if_that_would_free_no_machine() -> None:
    pool = Pool()
    lodger, *_ = homes(pool, [7.0, 5.0, 5.0])
    lodger.share(7.0, spread=1.0, stays_together=True, may_lodge=True)
    settled(pool)
    assert len(lodger.grants) == 1


def test_a_new_job_is_not_scattered_over_what_those_that_stay_together_lend() -> None:
    pool = Pool()
    homes(pool, [5.0] * 4)
    assert len(pool.start("new", SLOTS).grants[0].workers) == 1


def test_a_new_job_takes_what_others_lend_in_a_mixed_pool_where_no_machine_is_launched_for_it() -> None:
    pool = Pool()
    pool.delivers = lambda: "x"
    homes(pool, [5.0] * 4)
    pool.delivers = lambda: "y"
    pool.start("other", SLOTS)
    pool.start("new", SLOTS)


def test_a_job_that_stays_together_leaves_a_slow_machine_whole() -> None:
    pool = Pool()
    job, *_ = homes(pool, [5.0] * 5)
    (slow,) = job.members
    job.extra["avoid"] = [slow]
    settled(pool)
    assert slow not in job.members and all(len(grant.workers) == 1 for grant in job.grants)


def test_a_claim_changes_with_no_move_where_its_machines_have_room() -> None:
    pool = Pool()
    job = pool.lend("a", SLOTS, 6.0, fixed=SLOTS)
    for claim in (3.0, 7.5):
        job.share(claim)
        pool.tick()
        assert job.claim == pytest.approx(claim)
    assert len(job.grants) == 1


def test_a_claim_rises_only_into_free_cores_until_machines_come_and_then_machines_are_levelled() -> None:
    pool = Pool()
    greedy, *others = jobs = [pool.lend(f"j{n}", 24, 7.5, fixed=SLOTS) for n in range(4)]
    settled(pool)
    greedy.limits = Limits(24, 1, 1000)
    greedy.share(22.0)
    pool.run(20)
    assert greedy.cores <= 4 * SLOTS - 3 * 7.5 + ROUNDING
    assert pool.wait_of(greedy).cause is Cause.BOOTING
    settled(pool)
    assert greedy.cores >= SHORT_PART * 22 and all(job.cores == pytest.approx(7.5) for job in others)
    assert len(pool.cloud.running) == 6
    assert min(pool.granted().values()) > 0.75 * sum(job.cores for job in jobs) / 6


def test_in_a_drought_nobody_loses_a_claim_to_a_job_with_less_slack() -> None:
    pool = Pool()
    calm, hopeless = (pool.lend(name, 16, 7.0, fixed=16) for name in ("calm", "hopeless"))
    settled(pool)
    pool.inventory.set_capacity(pool.now, len(pool.cloud.running))
    hopeless.extra["slack_s"] = -1000.0
    hopeless.share(16.0)
    pool.run(200)
    assert calm.claim == pytest.approx(7.0)
    assert 7.0 < hopeless.cores <= 9.0 + ROUNDING
    assert pool.wait_of(hopeless).cause is Cause.CAPACITY


def test_a_narrowed_job_keeps_its_claim_though_its_neighbour_wants_more() -> None:
    pool = Pool()
    job, neighbour = pool.lend("a", 16, 7.6, fixed=SLOTS), pool.lend("b", 16, 7.6, fixed=16)
    settled(pool)
    assert list(job.members.values()) == [SLOTS, SLOTS]
    job.wants = 8
    neighbour.share(16.0)
    pool.tick()
    assert (job.target, job.claim) == (dict.fromkeys(job.members, 4), pytest.approx(7.6))


def test_workers_that_need_much_memory_are_not_packed_beyond_it() -> None:
    pool = Pool()
    job = pool.start("a", SLOTS)
    job.wants = 4 * SLOTS
    job.share(2.0 * SLOTS, least_share=0.5)
    pool.until(lambda: job.size == 4 * SLOTS)
    assert max(job.members.values()) <= 2 * SLOTS


def test_a_job_gets_whole_cores_again_once_they_are_free_and_not_before() -> None:
    pool = Pool()
    job, neighbour = (pool.lend(name, SLOTS, 3.5, fixed=SLOTS) for name in "ab")
    settled(pool)
    assert len(pool.cloud.running) == 1
    job.sharing = None
    pool.run(20)
    assert job.claim is not None and pool.wait_of(job).cause is Cause.BOOTING
    settled(pool)
    assert job.claim is None and neighbour.claim == pytest.approx(3.5)


def test_a_job_that_one_machine_holds_back_leaves_it_even_for_a_machine_where_it_has_its_fill() -> None:
    ledger, (full, roomy) = machines_up(2, slots=32)
    whole = running("whole", {full: 31})
    neighbour = replace(running("neighbour", {full: 1, roomy: 28}, claim=29 * 0.8), busy=True)
    job = running("job", {full: 1, roomy: 8}, claim=9 * 0.2, wants=9 * 0.8, spread=0.25)
    allocator = Allocator()
    grants = [grant for now in range(5) for grant in allocator.plan(now, ledger, [whole, neighbour, job]).grants]
    claim = next(grant.claim for grant in grants if grant.job == "job" and grant.workers == {roomy: 9})
    moved = running("job", {roomy: 9}, claim=claim, wants=9 * 0.8, spread=0.25)
    assert allocator.plan(5, ledger, [whole, neighbour, moved]).claims["job"] > 7


def test_a_claim_that_rises_with_a_move_still_fits_if_the_move_is_declined() -> None:
    pool = Pool(min_spare_slots=SLOTS)
    job = pool.lend("a", 2, 2.0)
    settled(pool)
    assert (len(job.members), len(pool.cloud.running)) == (1, 2)
    job.declines, job.wants, job.limits = 1000, 2 * SLOTS, Limits(2 * SLOTS, 1, 1000)
    job.share(2.0 * SLOTS)
    for _ in range(200):
        pool.tick()
        assert job.claim <= SLOTS + ROUNDING
    assert job.declines < 1000
    job.declines = 0
    settled(pool)
    assert job.claim >= SHORT_PART * 2 * SLOTS


@pytest.mark.parametrize("claim", [None, 4.0])
def test_no_claim_rises_into_cores_that_another_job_has_not_yet_left(claim: float | None) -> None:
    ledger, (old, new) = machines_up(2, slots=8)
    moved = running("mover", {new: 4}, claim=claim)
    moving = replace(moved, busy=True, held={old: 4, new: 4}, fallback={old: 4})
    job = replace(running("job", {old: 8}, claim=2.0, wants=8.0), busy=True)
    assert Allocator().plan(0, ledger, [moving, job]).claims["job"] == pytest.approx(4.0)
    assert Allocator().plan(0, ledger, [moved, job]).claims["job"] == pytest.approx(8.0)


@pytest.mark.parametrize("claim", [None, 4.0])
@pytest.mark.parametrize("stage", [Stage.NEW, Stage.RECOVERING])
def test_no_worker_is_placed_in_cores_that_another_job_has_not_yet_left(stage: Stage, claim: float | None) -> None:
    ledger, (old, new) = machines_up(2, slots=8)
    moved = running("mover", {new: 8}, claim=8.0, spread=1.0)
    moving = replace(moved, busy=True, held={old: 8, new: 8}, fallback={old: 8})
    job = Demand("job", Limits(4, 4, 4), stage, -100.0, 4, sharing=claim and Sharing(claim, spread=1.0), claim=claim)
    assert not Allocator().plan(0, ledger, [moving, job]).grants
    assert "job" in [grant.job for grant in Allocator().plan(0, ledger, [moved, job]).grants]


@pytest.mark.parametrize(
    ("stated", "fits"), [({}, False), ({"memory_share": 0.75}, False), ({"memory_share": 0.5}, True)]
)
def test_the_memory_of_a_job_that_waits_for_whole_cores_is_not_inferred_from_its_claim(
    stated: dict, fits: bool
) -> None:
    """Its claim was cut for a shrink that was then declined."""
    ledger, (only,) = machines_up(1, slots=8)
    waiting = replace(running("waiting", {only: 8}, claim=2.0), sharing=None, busy=True, **stated)
    job = Demand("job", Limits(8, 8, 8), Stage.RECOVERING, 0.0, 8, sharing=Sharing(4.0, 0.5), claim=4.0)
    assert bool(Allocator().plan(0, ledger, [waiting, job]).grants) == fits


def test_a_machine_that_half_a_swap_has_overbooked_is_relieved_at_once_though_no_job_has_slack() -> None:
    ledger, (full, roomy) = machines_up(2, slots=8)
    declined = replace(running("declined", {full: 8}, claim=8.0), busy=True)
    job = replace(running("job", {roomy: 6, full: 2}, claim=8.0, spread=1.0), pause_s=5.0)
    assert [grant.workers for grant in Allocator().plan(0, ledger, [declined, job]).grants] == [{roomy: 8}]


def test_a_drained_machine_is_not_released_while_it_holds_only_a_coordinator() -> None:
    ledger, (old, new) = machines_up(2, slots=8)
    ledger.drain(0, old, "repairs")
    moved = running("job", {new: 4})
    assert old not in Allocator().plan(0, ledger, [replace(moved, coordinator=old, busy=True)]).release
    assert old in Allocator().plan(0, ledger, [moved]).release


def test_a_machine_is_added_where_the_free_cores_are_in_pieces_too_small_for_a_claim() -> None:
    pool = Pool(slots=1)
    job = pool.lend("a", 8, 3.6, fixed=4)
    job.share(5.6)
    pool.run(500)
    assert job.claim == pytest.approx(5.6)
    assert len(pool.cloud.running) == len(pool.inventory.machines) == 8


def test_no_worker_leaves_a_machine_that_cannot_be_emptied() -> None:
    """On each machine, the small job's worker would fit elsewhere, and the large job's would not."""
    ledger, names = machines_up(12, slots=1)
    jobs = [running(name, dict.fromkeys(names, 1), claim=12 * share) for name, share in (("a", 0.6), ("b", 0.1))]
    allocator = Allocator()
    assert not any(allocator.plan(now, ledger, jobs).grants for now in range(130))


def test_a_memory_bound_job_is_placed_beside_jobs_that_are_not() -> None:
    ledger, names = machines_up(4)
    streams = running("streams", dict.fromkeys(names[:2], 4), claim=6.0, memory_bound=True)
    computes = running("computes", dict.fromkeys(names[2:], 4), claim=8.0)
    for memory_bound, expected in ((True, names[2:]), (False, names[:2])):
        sharing = Sharing(2.0, spread=0.25, memory_bound=memory_bound)
        job = Demand("job", Limits(4, 1, 8), Stage.RECOVERING, 0.0, 4, sharing=sharing, claim=2.0)
        grants = Allocator().plan(1.0, ledger, [streams, computes, job]).grants
        assert [sorted(grant.workers) for grant in grants if grant.job == "job"] == [expected]


def test_a_job_gets_no_whole_cores_where_its_leaver_and_its_newcomer_would_leave_a_neighbour_none() -> None:
    """The handoff has been settled, but the leaver's task has not been freed."""
    ledger, (first, second) = machines_up(2, slots=2)
    job = replace(running("job", {first: 2}, claim=0.27), sharing=None, held={first: 2, second: 1})
    neighbour = replace(running("neighbour", {second: 1}, claim=1.0, wants=0.46), busy=True)
    for grant in Allocator().plan(1.0, ledger, [job, neighbour]).grants:
        assert grant.claim is not None or second not in grant.workers


def machines_up(count: int, slots: int = SLOTS) -> tuple[Ledger, list[str]]:
    ledger, names = Ledger(PoolSettings(slots, 2 * count), 0.0, "s"), [f"m{n}" for n in range(count)]
    ledger.carry_out(0.0, Plan(launch=count))
    (launch,) = ledger.step(0.0).launch
    ledger.launched(0.0, launch.token, [Sighting(name, launch.token, 0.0) for name in names])
    for name in names:
        ledger.heard(0.0, name, launch.token, slots)
    return ledger, names


def running(name: str, workers: dict[str, int], claim: float | None = None, wants: float = 0.0, **more) -> Demand:
    size, coordinator = sum(workers.values()), max(workers, key=workers.__getitem__)
    sharing = Sharing(wants or claim, **more) if claim else None
    limits = Limits(math.ceil(claim or size), 1, 1000)
    return Demand(name, limits, Stage.RUNNING, 0.0, size, workers, workers, coordinator, sharing=sharing, claim=claim)


@pytest.mark.parametrize(("quota", "least_share"), [(2, 1 / 16), (100, 1 / 16), (100, 0.9)])
def test_a_resumed_job_starts_though_its_claim_does_not_divide_among_its_machines(quota, least_share) -> None:
    """The claim fits on two machines, but only eight of its 17 workers' shares fit on each."""
    pool = Pool(quota)
    job = pool.submit("resumed", 16)
    job.wants = 17
    job.share(17 * 0.9, least_share)
    pool.until(lambda: job.size == 17)


def test_a_job_that_crowds_one_machine_is_spread_though_it_has_no_slack_to_pay_for_the_move() -> None:
    pool = Pool()
    for number in range(6):
        pool.lend(f"j{number}", 12, 7.0, fixed=SLOTS)
    behind = pool.start("behind", SLOTS, slack_s=-20.0, pause_s=5.0)
    behind.share(7.0)
    pool.until(lambda: max(behind.members.values()) <= 3, within_s=30)


def test_a_job_with_whole_cores_is_not_spread_over_small_gaps_to_free_its_machine() -> None:
    pool = Pool()
    krylov = pool.start("krylov", SLOTS)
    jobs = [pool.lend(f"j{n}", 12, 7.5, fixed=SLOTS) for n in range(8)]
    for claim in (6.5, 5.5, 4.5):
        for job in jobs:
            job.share(claim)
        settled(pool)
    assert len(pool.cloud.running) == 6
    assert len(krylov.grants) == 1


def test_a_claim_beyond_the_whole_quota_gets_the_whole_quota() -> None:
    pool = Pool(quota=1)
    job = pool.lend("a", 12, 4.0, fixed=SLOTS)
    job.share(SLOTS + 0.1)
    pool.run(5)
    assert job.claim == pytest.approx(SLOTS)


@pytest.mark.parametrize("complaining", [1, 4])
def test_a_shared_machine_is_replaced_only_if_half_of_its_jobs_find_it_slow(complaining: int) -> None:
    pool = Pool()
    jobs = [pool.lend(f"j{n}", 12, 3.7, fixed=SLOTS) for n in range(8)]
    settled(pool)
    slow = max(pool.cloud.running, key=lambda machine: sum(machine in job.members for job in jobs))
    for job in [job for job in jobs if slow in job.members][:complaining]:
        job.extra["avoid"] = [slow]
    bought = len(pool.inventory.machines)
    pool.run(200)
    assert (slow in pool.cloud.running, len(pool.inventory.machines) - bought) == ((True, 0), (False, 1))[
        complaining > 1
    ]


@pytest.mark.parametrize(("slack_s", "for_sliver"), [(60.0, 4), (1.0, 5)])
def test_a_machine_is_launched_for_a_sliver_of_a_claim_only_if_slack_is_short(slack_s: float, for_sliver: int) -> None:
    pool = Pool()
    jobs = [pool.lend(f"j{n}", 12, 3.8, fixed=SLOTS) for n in range(8)]
    for job in jobs:
        job.extra["slack_s"] = slack_s
    settled(pool)
    for claim, machines in (4.05, for_sliver), (4.5, 5):
        for job in jobs:
            job.share(claim)
        settled(pool)
        assert len(pool.cloud.running) == machines
