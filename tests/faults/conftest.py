"""A job that runs for as long as a test does things to it, and must then end with the right bits and a clean audit."""

import pytest

from ebbtide.base.history import History
from ebbtide.lab.audit import audit
from tests.campaign.clients import churn
from tests.campaign.compare import differences
from tests.campaign.injector import Injector
from tests.campaign.run import crashes
from tests.conftest import eventually

_REFERENCES = {}


def reference_of(plan):
    """Most scenarios run the same job, whose reference takes as long as the rest of a test."""
    key = plan.kind, repr(plan.params | {"state_only": None})
    if key not in _REFERENCES:
        _REFERENCES[key] = plan.reference()
    return _REFERENCES[key]


class Scenario:
    """One running job on a cluster of its own, with an injector. The job is slow until `assert_completes`."""

    def __init__(self, cluster, brake, workers, words, plan):
        self.cluster, self.client = cluster, cluster.client()
        self.injector = Injector(cluster, History("injector", cluster.history))
        self.recorded = self.injector.recorded
        self._brake, self._plan = brake, plan or churn(600, workers, words)
        brake.touch()
        self.job = self._plan.submit(self.client, 0.01 * workers, brake=str(brake))
        self.await_checkpoint()

    @property
    def status(self):
        return self.client.job(self.job)

    def members(self, role="worker"):
        return [task for task in self.client.seats(self.job) if (task.role, task.state) == (role, "member")]

    def await_checkpoint(self):
        """Waits for one more checkpoint, which proves that the job is well."""
        before = self.status.saved or 0
        eventually(lambda: (self.status.saved or 0) > before, 90)

    def await_recovery(self, rollbacks):
        eventually(lambda: self.status.rollbacks == rollbacks, 90)
        self.await_checkpoint()

    def scale(self, workers):
        assert self.client.wait_scaled(self.job, self.client.scale(self.job, workers).key, 90).state == "granted"

    def assert_completes(self, rollbacks):
        self._brake.unlink()
        status = self.client.wait(self.job, 120)
        assert (status.state, status.rollbacks) == ("completed", rollbacks), status.error
        assert differences(self.client, self.job, reference_of(self._plan)) == []

    def assert_ends_right(self, rollbacks):
        self.assert_completes(rollbacks)
        self.cluster.down()
        assert audit(self.cluster.history).complaints + crashes(self.cluster) == []


@pytest.fixture
def start_scenario(start_cluster, tmp_path):
    """Machines have four slots, so six workers take two."""
    return lambda workers=6, words=64, plan=None, **settings: Scenario(
        start_cluster(**{"speed": 10, "cloud": {"boot_s": [1, 3]}, **settings}),
        tmp_path / "brake",
        workers,
        words,
        plan,
    )
