"""Jobs in a pool whose machines compute differently. The rig checks that no grant ever mixes or changes arithmetics."""

import itertools
import random

import pytest

from ebbtide.scheduler.admit_arithmetic import Matching
from ebbtide.scheduler.ledger_records import State
from ebbtide.scheduler.plan import Cause, Stage
from ebbtide.scheduler.sizes import Sizes
from tests.scheduler.rig import SLOTS, Pool

OLD, NEW = "blas: Haswell; blas probe: 1", "blas: SkylakeX; blas probe: 2"
HOUR_S = 3600


def upgraded(workers, least=1, **settings):
    """A job runs on old machines, and from now on the cloud delivers only new ones."""
    pool = Pool(**settings)
    pool.delivers = lambda: OLD
    job = pool.start("job", workers, least)
    pool.delivers = lambda: NEW
    return pool, job


def bought(pool):
    return len(pool.inventory.machines)


def up(pool):
    return len(pool.ledger.by_state[State.UP])


def test_a_restore_with_no_match_waits_names_the_difference_and_stops_buying():
    pool, job = upgraded(SLOTS)
    pool.kill(job.coordinator)
    pool.run(HOUR_S)
    wait = pool.wait_of(job)
    assert (job.stage, wait.cause, wait.refused) == (Stage.RECOVERING, Cause.ARITHMETIC, True)
    assert "blas is SkylakeX, not Haswell; results differ in blas" in wait.reason
    assert "`ebbtide resume job --new-arithmetic`" in wait.reason
    assert pool.minutes < 40
    for _ in range(20):
        pool.now += 5 * HOUR_S
        pool.run(400)
    assert "no more machines are launched" in pool.wait_of(job).reason
    assert bought(pool) <= 1 + 3 + 21
    assert not pool.ledger.machines


def test_a_waiting_job_goes_on_by_itself_once_the_cloud_delivers_a_match_again():
    pool, job = upgraded(2 * SLOTS, least=2 * SLOTS)
    for machine in list(job.members):
        pool.kill(machine)
    pool.until(lambda: (wait := pool.wait_of(job)) and wait.cause is Cause.ARITHMETIC, 600)
    pool.delivers = lambda: OLD
    pool.until(lambda: job.size == 2 * SLOTS, 900)


def test_a_waiting_job_goes_on_at_once_when_its_owner_accepts_any_arithmetic():
    pool, job = upgraded(SLOTS)
    pool.kill(job.coordinator)
    pool.run(2 * HOUR_S)
    job.arithmetic = ""
    assert pool.until(lambda: job.size == SLOTS) < 100
    assert job.arithmetic == NEW


def test_a_waiting_job_keeps_neither_slots_nor_quota_from_other_jobs():
    pool, job = upgraded(2 * SLOTS, quota=2)
    for machine in list(job.members):
        pool.kill(machine)
    pool.run(300)
    assert pool.start("other", 2 * SLOTS).arithmetic == NEW


def test_a_job_that_cannot_grow_keeps_its_size_and_its_wavering_demand_buys_little():
    pool, job = upgraded(SLOTS)
    for _ in range(15):
        job.wants = SLOTS
        pool.run(60)
        job.wants = 2 * SLOTS
        pool.run(180)
    assert (job.size, pool.wait_of(job).cause) == (SLOTS, Cause.ARITHMETIC)
    assert len(pool.arithmetic) <= 1 + 3 + 6  # its own, then those of the full rounds and of three retries


def test_a_recovery_makes_do_with_the_matching_machines_that_are_left():
    pool, job = upgraded(2 * SLOTS, min_spare_slots=0)
    other = pool.start("other", SLOTS)
    del pool.jobs[other.name]
    pool.kill(job.coordinator)
    pool.run(2)
    assert job.size == SLOTS


def test_a_drain_with_no_match_keeps_the_job_where_it_is_and_the_bill_down():
    pool, job = upgraded(SLOTS)
    machine = job.coordinator
    pool.ledger.drain(pool.now, machine, "an operator drains it")
    pool.run(HOUR_S)
    assert job.members == {machine: SLOTS}
    assert pool.wait_of(job).cause is Cause.ARITHMETIC
    assert (up(pool), bought(pool)) == (0, 1 + 3 + 6)


def test_a_new_job_takes_the_arithmetic_that_the_cloud_now_delivers_and_old_machines_go():
    pool, old = upgraded(3 * SLOTS)
    del pool.jobs[old.name]
    assert pool.start("new", 4 * SLOTS).arithmetic == NEW
    pool.run(130)
    assert up(pool) == 4


@pytest.mark.parametrize("limit", [{"quota": 2}, {"capacity": [(0, 2)]}])
def test_a_new_job_starts_smaller_when_no_arithmetic_has_room_for_it(limit):
    pool = Pool(**limit)
    pool.delivers = itertools.cycle([OLD, NEW]).__next__
    job = pool.submit("job", 2 * SLOTS)
    pool.until(lambda: job.size, 200)
    assert job.size == SLOTS


def test_a_new_job_that_fits_no_arithmetic_stops_buying_and_holds_up_no_smaller_job():
    pool = Pool(quota=2)
    held = lambda: [pool.arithmetic.get(machine) for machine in pool.cloud.running]  # noqa: E731
    pool.delivers = lambda: NEW if OLD in held() else OLD
    job = pool.submit("job", 2 * SLOTS, least=2 * SLOTS)
    pool.run(2 * HOUR_S)
    assert pool.wait_of(job).cause is Cause.ARITHMETIC
    assert bought(pool) <= 20
    pool.start("small", SLOTS)


@pytest.mark.parametrize("seed", range(6))
def test_jobs_grow_shrink_and_recover_in_a_cloud_that_delivers_either_kind(seed):
    draw, pool = random.Random(seed), Pool(seed=seed)
    pool.delivers = lambda: draw.choice([OLD, NEW])
    jobs = [pool.submit(f"job-{number}", draw.randint(2, 20)) for number in range(6)]
    for _ in range(30):
        pool.run(40)
        draw.choice(jobs).wants = draw.randint(2, 30)
        if machines := sorted(pool.ledger.by_state[State.UP]):
            victim = draw.choice(machines)
            pool.kill(victim) if draw.random() < 0.5 else pool.ledger.drain(pool.now, victim, "drained")
    pool.until(lambda: all(job.size == job.wants for job in jobs), 1500)
    pool.run(400)
    assert up(pool) <= sum(job.wants for job in jobs) / SLOTS + 2


@pytest.mark.parametrize(("unused", "may_leave"), [(["numba"], True), (["scipy"], False), ([], False)])
def test_a_running_job_leaves_for_machines_that_differ_only_in_a_library_that_it_does_not_use(unused, may_leave):
    pool = Pool()
    pool.delivers = lambda: OLD
    job = pool.start("job", 2, unused_libraries=unused)
    pool.delivers = lambda: f"{OLD}; numba: 0.68"
    pool.preempt(first := job.coordinator)
    pool.run(110)
    assert (first not in job.machines and job.size == 2) == may_leave


@pytest.mark.parametrize(("own", "matches"), [(OLD, True), (f"instructions: other; {OLD}", False), (NEW, False)])
def test_a_job_of_a_release_that_named_no_instructions_takes_on_those_of_its_next_machines(own, matches):
    pool = Pool()
    pool.delivers = lambda: f"instructions: usual; {OLD}"
    job = pool.start("job", 2)
    job.stage, job.arithmetic = Stage.RECOVERING, own
    (demand,) = Matching().match(pool.now, pool.ledger, Sizes(pool.ledger), [job.demand()]).jobs
    assert demand.arithmetic == (pool.delivers() if matches else own)
