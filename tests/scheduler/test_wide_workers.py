"""Jobs whose workers take several slots each. The rig checks every second that no machine is overbooked."""

import random

import pytest

from ebbtide.scheduler.plan import Cause, OwnerQuota
from tests.scheduler.rig import Pool
from tests.scheduler.test_sizes import Hosts


def test_machines_are_bought_for_whole_workers_and_others_fill_the_gaps():
    pool = Pool()
    wide = pool.start("wide", 8, width=3)
    assert sorted(wide.members.values()) == [2, 2, 2, 2]
    pool.start("narrow", 8)
    pool.run(300)
    assert len(pool.cloud.running) == 4


def test_machines_are_released_after_a_shrink():
    pool = Pool()
    job = pool.start("wide", 8, width=4)
    job.wants = 2
    pool.until(lambda: job.size == 2 and len(pool.cloud.running) == 1)


@pytest.mark.parametrize(("workers", "width"), [(5, 3), (1, 9)])
def test_a_job_that_only_fits_in_total_is_refused_and_holds_up_nobody(workers, width):
    pool = Pool(quota=2)
    wide = pool.submit("wide", workers, width=width)
    pool.start("narrow", 16)
    assert pool.wait_of(wide).cause is Cause.TOO_LARGE and f"{width} slots each" in pool.wait_of(wide).reason


def test_an_owners_quota_counts_every_slot():
    pool, quota = Pool(), OwnerQuota("ada", 10)
    first = pool.start("first", 2, width=4, owner_quota=quota)
    second = pool.submit("second", 1, width=4, owner_quota=quota)
    first.wants = 3
    pool.run(200)
    assert (first.size, second.size, pool.wait_of(second).cause) == (2, 0, Cause.OWNER_ADMISSION)


def test_hosts_that_are_too_small_for_a_worker_do_not_count():
    pool = Hosts([8, 2, 2, 2, 2, 4])
    assert pool.start("wide", 3, width=4).members == {"m0": 2, "m5": 1}
    del pool.jobs["wide"]
    larger = pool.submit("larger", 4, width=4)
    pool.run(5)
    assert pool.wait_of(larger).cause is Cause.TOO_LARGE


@pytest.mark.parametrize("seed", range(4))
def test_every_job_ends_up_at_its_size_among_sharing_jobs_kills_and_preemptions(seed):
    pool, draw = Pool(seed=seed), random.Random(seed)
    for number in range(3):
        pool.lend(f"sharing-{number}", 12, draw.uniform(2, 6))
    wide = [pool.submit(f"wide-{width}", draw.randint(1, 5), width=width) for width in (2, 3, 5, 8)]
    for _ in range(12):
        pool.run(draw.randint(5, 60))
        draw.choice(wide).wants = draw.randint(1, 6)
        if reachable := sorted(pool.ledger.reachable):
            draw.choice([pool.kill, pool.preempt])(draw.choice(reachable))
    pool.until(lambda: all(job.size == job.wants for job in pool.jobs.values()), 600)
