"""A cloud that fails every launch until an operator mends something."""

import pytest

from ebbtide.cloud.provider import CloudError, NoCapacityError, RejectedError
from ebbtide.scheduler.plan import Cause
from tests.scheduler.rig import SLOTS, Pool

ERRORS = [RejectedError("UnauthorizedOperation"), CloudError("InternalError")]


class BrokenPool(Pool):
    def __init__(self, error):
        super().__init__()
        self.error, self.calls, self.answer = error, 0, self._answer

    def _answer(self, now, ledger, actions):
        while self.error and actions.launch:
            self.calls += 1
            ledger.launch_failed(now, actions.launch.pop().token, self.error)
        self.cloud.answer(now, ledger, actions)


@pytest.mark.parametrize("error", ERRORS, ids=repr)
def test_the_cause_is_shown_and_the_job_starts_once_it_is_mended(error):
    pool = BrokenPool(error)
    job = pool.submit("job", 3 * SLOTS)
    pool.run(3)
    for _ in range(600):
        pool.tick()
        assert str(error) in pool.wait_of(job).reason
        assert str(error) in pool.ledger.trouble(pool.now)
        assert (pool.wait_of(job).cause is Cause.CLOUD_ERROR) == isinstance(error, RejectedError)
    assert pool.calls < (20 if isinstance(error, RejectedError) else 50)
    pool.error = None
    pool.until(lambda: job.size == 3 * SLOTS, 160)
    assert len(pool.inventory.machines) == 3
    assert pool.ledger.trouble(pool.now) is None


@pytest.mark.parametrize("error", ERRORS, ids=repr)
@pytest.mark.parametrize("restart", [False, True])
@pytest.mark.parametrize("still_wanted", [0, 1])
def test_mending_buys_only_the_machines_that_are_still_wanted(error, restart, still_wanted):
    pool = BrokenPool(error)
    pool.submit("cancelled", 9 * SLOTS)
    pool.run(100)
    del pool.jobs["cancelled"]
    if still_wanted:
        pool.submit("small", SLOTS)
    pool.error = None
    if restart:
        pool.restart()
        pool.answer(pool.now, pool.ledger, pool.ledger.step(pool.now))  # a new leader steps before it first plans
    pool.run(200)
    assert len(pool.inventory.machines) == still_wanted
    assert not pool.ledger.launches


def test_a_launch_in_doubt_that_is_then_rejected_does_not_block_later_ones():
    """As when the image is changed between two calls with one token."""
    pool = BrokenPool(CloudError("no reply"))
    pool.submit("job", SLOTS)
    pool.run(5)
    (token,) = pool.ledger.launches
    pool.error = RejectedError("IdempotentParameterMismatch")
    pool.run(60)
    assert token not in pool.ledger.launches


class PoolWithAccountQuota(Pool):
    """As EC2 may, its cloud refuses a whole launch that would go over the account's quota."""

    def __init__(self, most):
        super().__init__()
        self.most, self.calls, self.answer = most, 0, self._answer

    def _answer(self, now, ledger, actions):
        self.calls += len(actions.launch)
        for launch in [launch for launch in actions.launch if self.inventory.held + launch.count > self.most]:
            actions.launch.remove(launch)
            ledger.launch_failed(now, launch.token, NoCapacityError("VcpuLimitExceeded"))
        self.cloud.answer(now, ledger, actions)


def test_a_stampede_gets_all_that_the_accounts_quota_has_left():
    pool = PoolWithAccountQuota(most=13)
    jobs = [pool.submit(f"job-{number}", SLOTS) for number in range(20)]
    pool.until(lambda: pool.inventory.held == 13, 20)
    pool.run(120)
    assert pool.calls < 40
    assert "VcpuLimitExceeded" in pool.wait_of(jobs[-1]).reason
    pool.most = 100
    pool.until(lambda: pool.inventory.held >= 20, 15)
