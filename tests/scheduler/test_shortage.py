"""While the cloud has no more machines, cores that one job cannot use go to a job that can."""

import pytest

from ebbtide.scheduler.plan import Stage
from tests.scheduler.rig import SLOTS, Pool
from tests.scheduler.test_quota import pin


def short_pool(machines: int, slots: int = 4) -> Pool:
    return Pool(capacity=[(0, machines)], slots=slots, boot_s=(30, 30))


def test_a_job_that_cannot_start_keeps_no_running_job_below_its_fixed_size() -> None:
    pool = short_pool(2)
    job = pool.start("job", 8)
    pool.submit("queued", 8)
    pool.run(10)
    pool.kill(max(job.members))
    pool.until(lambda: job.size == 8, within_s=60)


def test_one_of_two_pins_is_granted_if_the_free_cores_serve_only_one() -> None:
    pool = short_pool(3)
    first, second, _ = (pool.start(name, 4) for name in ("first", "second", "third"))
    pin(first, 8)
    pin(second, 8)
    pool.run(10)
    del pool.jobs["third"]
    pool.until(lambda: (first.size, second.size) == (8, 4), within_s=10)


@pytest.mark.parametrize("pinned", [{}, {"exact": True, "granted_pin": 9, "regains": 9}])
def test_a_large_job_grows_back_onto_the_one_machine_that_can_be_had(pinned: dict[str, object]) -> None:
    pool = Pool(capacity=[(0, 9), (50, 8)], slots=1, boot_s=(30, 30))
    job = pool.start("job", 9, **pinned)
    pool.run(30)
    for machine in sorted(job.members)[:2]:
        pool.kill(machine)
    pool.until(lambda: job.size == 8, within_s=60)


@pytest.mark.parametrize("is_capped", [False, True])
@pytest.mark.parametrize("bystander", [0, 4])
def test_a_job_that_cannot_recover_blocks_none_that_can(is_capped: bool, bystander: int) -> None:
    left = 1 + bystander // 4
    pool = Pool(capacity=[(0, 4), (150, 4 if is_capped else left)], slots=4, boot_s=(30, 30))
    large, small = pool.start("large", 8, least=8), pool.start("small", 4)
    if bystander:
        pool.start("bystander", bystander)
    pool.run(150)
    pool.set_quota(left if is_capped else 100)
    for machine in (max(large.members), *small.members):
        pool.kill(machine)
    pool.until(lambda: small.size >= (1 if bystander else 4), within_s=20)
    assert large.stage is Stage.RECOVERING


def test_machines_are_given_back_while_the_cloud_has_too_few_for_the_only_job():
    pool = Pool(capacity=[(0, 3)])
    pool.submit("job", 4 * SLOTS)
    pool.run(3600)
    assert pool.minutes < 60


def test_a_job_that_has_given_back_its_machines_says_so_and_starts_once_the_cloud_has_more():
    pool = Pool(capacity=[(0, 3), (1000, 4)])
    job = pool.submit("job", 4 * SLOTS)
    pool.run(600)
    assert "gave back its machines" in pool.wait_of(job).reason and not pool.ledger.held
    pool.until(lambda: job.size, 1200)


def test_a_job_that_has_given_back_its_machines_asks_again_as_soon_as_another_ends():
    pool = Pool(capacity=[(0, 4)])
    pool.start("other", 2 * SLOTS)
    job = pool.submit("job", 3 * SLOTS)
    pool.until(lambda: pool.now > 300 and pool.ledger.held == 2, 600)
    del pool.jobs["other"]
    pool.until(lambda: job.size, 100)


def test_machines_that_came_for_a_refused_pin_are_given_back_and_the_pin_is_granted_whole_later():
    pool = Pool(capacity=[(0, 3), (3600, 4)])
    pin(job := pool.start("job", SLOTS), 4 * SLOTS)
    pool.until(lambda: pool.ledger.held == 3, 100)
    pool.until(lambda: pool.ledger.held == 1, 500)
    assert "gave back the machines that came for it" in pool.wait_of(job).reason
    pool.run(3600 - pool.now)
    assert job.size == SLOTS and pool.minutes < 60 + 30  # three machines throughout would be 180
    pool.until(lambda: job.size != SLOTS, 2000)
    assert job.size == 4 * SLOTS
