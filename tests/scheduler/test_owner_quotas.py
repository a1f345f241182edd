"""Owners' quotas under random trouble."""

import pytest

from ebbtide.scheduler.plan import Cause, OwnerQuota, Stage
from tests.scheduler.storm import Storm


class OwnersStorm(Storm):
    """Two owners have quotas, and a third of the jobs have none."""

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.quotas = [OwnerQuota("alice", self.largest), OwnerQuota("bob", 2 * self.largest)]

    def _strike(self) -> None:
        super()._strike()
        jobs = self.pool.jobs.values()
        for job in jobs:
            job.extra.setdefault("owner_quota", self.draw.choice([*self.quotas, None]))
        for quota in self.quotas:
            used = sum(job.demand().granted for job in jobs if job.extra["owner_quota"] == quota)
            assert used <= quota.cores + 1e-3, f"{used} cores under {quota}"

    def _check_service(self) -> None:
        """A job waits for its owner's quota only if that is needed."""
        jobs = self.pool.jobs.values()
        for job in jobs:
            wait, quota = self.pool.wait_of(job), job.extra["owner_quota"]
            assert wait or job.stage is Stage.RUNNING
            if wait and wait.cause in (Cause.OWNER_ADMISSION, Cause.OWNER_QUOTA):
                own = [other.demand() for other in jobs if other.extra["owner_quota"] == quota]
                assert sum(max(d.limits.workers, d.cores, d.granted) for d in own) > quota.cores, wait


@pytest.mark.parametrize("seed", [*range(12), 32, 72])
def test_owners_stay_within_their_quotas_and_wait_only_if_they_must(seed: int) -> None:
    OwnersStorm(seed).play()
