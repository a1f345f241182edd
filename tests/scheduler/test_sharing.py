"""The allocator with jobs that share cores. The rig checks their room and memory at every step of each test."""

import math

import pytest
from msgspec.structs import replace

from ebbtide.job.spec import Limits
from ebbtide.scheduler.allocator import SHORT_FILL, Allocator
from ebbtide.scheduler.ledger import Ledger
from ebbtide.scheduler.ledger_records import Sighting
from ebbtide.scheduler.plan import Cause, Demand, Plan, Stage
from ebbtide.scheduler.settings import PoolSettings
from tests.scheduler.rig import SLOTS, UPPER, Job, Pool, sharing_for
from tests.scheduler.storm import Storm


@pytest.mark.parametrize("seed", [*range(24), 64, 70, 79, 138, 1070, 1476, 1588, 1704, 2171, 2475, 2852, 20455])
def test_after_any_storm_every_job_is_served_and_nothing_moves(seed: int) -> None:
    Storm(seed).play()


@pytest.mark.parametrize("seed", [*range(24), 138, 1070, 1476, 1588, 1704, 2171, 2475, 2852])
def test_memory_is_not_overbooked_by_jobs_that_never_state_theirs(seed: int, monkeypatch) -> None:
    monkeypatch.setattr(Job, "states_memory", False)
    Storm(seed).play()


def settled(pool: Pool) -> None:
    pool.run(200)
    assert not pool.plan.waits


def test_jobs_are_packed_by_their_room_and_not_by_their_workers() -> None:
    pool = Pool()
    jobs = [pool.lend(f"j{n}", 12, 3.6, fixed=SLOTS) for n in range(8)]
    settled(pool)
    assert len(pool.cloud.running) == 4
    assert all(job.size == 12 and job.need == pytest.approx(UPPER * 3.6) for job in jobs)


def test_a_job_that_begins_to_share_is_spread_over_its_neighbours_machines() -> None:
    pool = Pool()
    jobs = [pool.lend(f"j{n}", 12, 7.0, fixed=SLOTS) for n in range(8)]
    settled(pool)
    assert all(max(job.members.values()) <= job.size / 2 for job in jobs)


def homes(pool: Pool, rooms: list[float]) -> list[Job]:
    """Packed jobs, each on a machine of its own."""
    jobs = [pool.start(f"j{n}", SLOTS) for n in range(len(rooms))]
    for job, cores in zip(jobs, rooms, strict=True):
        job.share(cores, is_packed=True)
    settled(pool)
    assert len(pool.cloud.running) == len(jobs) and all(len(job.grants) == 1 for job in jobs)
    return jobs


def test_a_new_job_is_not_scattered_over_what_packed_jobs_lend() -> None:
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


def test_a_packed_job_leaves_a_slow_machine_whole() -> None:
    pool = Pool()
    job, *_ = homes(pool, [5.0] * 5)
    (slow,) = job.members
    job.extra["avoid"] = [slow]
    settled(pool)
    assert slow not in job.members and all(len(grant.workers) == 1 for grant in job.grants)


def test_a_jobs_need_changes_with_no_move_where_its_machines_have_room() -> None:
    pool = Pool()
    job = pool.lend("a", SLOTS, 6.0, fixed=SLOTS)
    for cores in (3.0, 7.5):
        job.share(cores)
        pool.tick()
        assert job.need == pytest.approx(UPPER * cores)
    assert len(job.grants) == 1


def test_machines_come_for_a_job_whose_need_rises_and_are_then_levelled() -> None:
    pool = Pool()
    greedy, *_ = jobs = [pool.lend(f"j{n}", 24, 7.5, fixed=SLOTS) for n in range(4)]
    settled(pool)
    greedy.limits = Limits(24, 1, 1000)
    greedy.share(22.0)
    pool.run(20)
    assert pool.wait_of(greedy).cause is Cause.BOOTING
    settled(pool)
    assert len(pool.cloud.running) == 6 and max(pool.planned().values()) <= SHORT_FILL * SLOTS
    assert min(pool.planned().values()) > 0.75 * sum(job.cores for job in jobs) / 6


def test_in_a_drought_nobody_loses_a_worker_to_a_job_with_less_slack_and_no_job_starts_in_their_room() -> None:
    pool = Pool()
    calm, hopeless = (pool.lend(name, 16, 7.0, fixed=16) for name in ("calm", "hopeless"))
    settled(pool)
    pool.inventory.set_capacity(pool.now, len(pool.cloud.running))
    hopeless.extra["slack_s"] = -1000.0
    hopeless.share(16.0)
    new = pool.submit("new", 1)
    pool.run(200)
    assert (calm.size, new.size) == (16, 0)
    assert pool.wait_of(hopeless).cause is pool.wait_of(new).cause is Cause.CAPACITY


def test_workers_that_need_much_memory_are_not_packed_beyond_it() -> None:
    pool = Pool()
    job = pool.start("a", SLOTS)
    job.wants = 4 * SLOTS
    job.share(2.0 * SLOTS, least_share=0.5)
    pool.until(lambda: job.size == 4 * SLOTS)
    assert max(job.members.values()) <= 2 * SLOTS


def test_a_job_gets_whole_cores_again_once_they_are_free_and_not_before() -> None:
    pool = Pool()
    job, _ = (pool.lend(name, SLOTS, 3.5, fixed=SLOTS) for name in "ab")
    settled(pool)
    assert len(pool.cloud.running) == 1
    job.sharing = None
    pool.run(20)
    assert job.need is not None and pool.wait_of(job).cause is Cause.BOOTING
    settled(pool)
    assert job.need is None and max(pool.planned().values()) <= SLOTS


@pytest.mark.parametrize(
    ("stated", "fits"), [({}, False), ({"memory_share": 0.75}, False), ({"memory_share": 0.5}, True)]
)
def test_the_memory_of_a_job_that_waits_for_whole_cores_is_not_inferred_from_its_need(stated: dict, fits: bool) -> None:
    ledger, (only,) = machines_up(1, slots=8)
    waiting = replace(running("waiting", {only: 8}, cores=2.0), sharing=None, busy=True, **stated)
    job = Demand("job", Limits(8, 8, 8), Stage.RECOVERING, 0.0, 8, sharing=sharing_for(2.0, least_share=0.5), need=2.0)
    assert bool(Allocator().plan(0, ledger, [waiting, job]).grants) == fits


def test_a_machine_that_half_a_swap_has_overbooked_is_relieved_at_once_though_no_job_has_slack() -> None:
    ledger, (full, roomy) = machines_up(2, slots=8)
    declined = replace(running("declined", {full: 8}, cores=8.0), busy=True)
    job = replace(running("job", {roomy: 6, full: 2}, cores=8.0), pause_s=5.0)
    assert [grant.workers for grant in Allocator().plan(0, ledger, [declined, job]).grants] == [{roomy: 8}]


def test_a_drained_machine_is_not_released_while_it_holds_only_a_coordinator() -> None:
    ledger, (old, new) = machines_up(2, slots=8)
    ledger.drain(0, old, "repairs")
    moved = running("job", {new: 4})
    assert old not in Allocator().plan(0, ledger, [replace(moved, coordinator=old, busy=True)]).release
    assert old in Allocator().plan(0, ledger, [moved]).release


def test_a_machine_is_added_where_the_free_cores_are_in_pieces_too_small_for_a_worker() -> None:
    pool = Pool(slots=1)
    job = pool.lend("a", 8, 3.6, fixed=4)
    job.share(5.6)
    pool.run(500)
    assert max(pool.planned().values()) <= 1
    assert len(pool.cloud.running) == len(pool.inventory.machines) == 8


def test_no_worker_leaves_a_machine_that_cannot_be_emptied() -> None:
    """On each machine, the small job's worker would fit elsewhere, and the large job's would not."""
    ledger, names = machines_up(12, slots=1)
    jobs = [running(name, dict.fromkeys(names, 1), cores=12 * share) for name, share in (("a", 0.6), ("b", 0.1))]
    allocator = Allocator()
    assert not any(allocator.plan(now, ledger, jobs).grants for now in range(130))


def test_a_job_gets_no_whole_cores_where_its_leaver_and_its_newcomer_would_leave_a_neighbour_none() -> None:
    """The handoff has been settled, but the leaver's task has not been freed."""
    ledger, (first, second) = machines_up(2, slots=2)
    job = replace(running("job", {first: 2}, cores=0.27), sharing=None, held={first: 2, second: 1})
    neighbour = replace(running("neighbour", {second: 1}, cores=0.46), busy=True)
    for grant in Allocator().plan(1.0, ledger, [job, neighbour]).grants:
        assert grant.need is not None or second not in grant.workers


def machines_up(count: int, slots: int = SLOTS) -> tuple[Ledger, list[str]]:
    ledger, names = Ledger(PoolSettings(slots, 2 * count), 0.0, "s"), [f"m{n}" for n in range(count)]
    ledger.carry_out(0.0, Plan(launch=count))
    (launch,) = ledger.step(0.0).launch
    ledger.launched(0.0, launch.token, [Sighting(name, launch.token, 0.0) for name in names])
    for name in names:
        ledger.heard(0.0, name, launch.token, slots)
    return ledger, names


def running(name: str, workers: dict[str, int], cores: float | None = None, **more) -> Demand:
    size, coordinator = sum(workers.values()), max(workers, key=workers.__getitem__)
    sharing, limits = cores and sharing_for(cores, **more), Limits(math.ceil(cores or size), 1, 1000)
    facts = size, workers, workers, coordinator
    return Demand(name, limits, Stage.RUNNING, 0.0, *facts, sharing=sharing, need=sharing and sharing.need)


@pytest.mark.parametrize(("quota", "least_share"), [(2, 1 / 16), (100, 1 / 16), (100, 0.9)])
def test_a_resumed_job_starts_though_its_room_does_not_divide_among_its_machines(quota, least_share) -> None:
    """Its room fits on two machines, but only eight of its 17 workers' shares fit on each."""
    pool = Pool(quota)
    job = pool.submit("resumed", 16)
    job.wants = 17
    job.share(17 * 0.9, least_share)
    pool.until(lambda: job.size == 17)


def test_a_job_with_whole_cores_is_not_spread_over_small_gaps_to_free_its_machine() -> None:
    pool = Pool()
    krylov = pool.start("krylov", SLOTS)
    jobs = [pool.lend(f"j{n}", 12, 7.5, fixed=SLOTS) for n in range(8)]
    for cores in (6.5, 5.5, 4.5):
        for job in jobs:
            job.share(cores)
        settled(pool)
    assert len(pool.cloud.running) == 6
    assert len(krylov.grants) == 1


@pytest.mark.parametrize("complaining", [1, 4])
def test_a_shared_machine_is_replaced_only_if_half_of_its_jobs_find_it_slow(complaining: int) -> None:
    pool = Pool()
    jobs = [pool.lend(f"j{n}", 12, 3.6, fixed=SLOTS) for n in range(8)]
    settled(pool)
    slow = max(pool.cloud.running, key=lambda machine: sum(machine in job.members for job in jobs))
    for job in [job for job in jobs if slow in job.members][:complaining]:
        job.extra["avoid"] = [slow]
    bought = len(pool.inventory.machines)
    pool.run(200)
    assert (slow in pool.cloud.running, len(pool.inventory.machines) - bought) == ((True, 0), (False, 1))[
        complaining > 1
    ]


def test_a_new_job_that_has_waited_for_one_boot_takes_small_gaps_rather_than_wait_for_another() -> None:
    pool = Pool(boot_s=(60, 60))
    homes(pool, [5.0] * 4)
    new = pool.submit("new", 2 * SLOTS + 2)
    pool.until(lambda: new.size, within_s=60 + 15)
