"""A job that runs for as long as a test does things to it, and must then end with the right bits and a clean audit."""

import pytest

from benchmarks.faults import crashes
from benchmarks.faults_blows import Injector
from benchmarks.faults_load import churn
from benchmarks.faults_reads import differences
from ebbtide.audit import audit
from ebbtide.history import History
from tests.conftest import eventually


class Scene:
    def __init__(self, cluster, brake, workers, words, order):
        self.cluster, self.client = cluster, cluster.client()
        self.injector = Injector(cluster, History("injector", cluster.history))
        self.recorded = self.injector.recorded
        self._brake, self._order = brake, order or churn(600, workers, words)
        brake.touch()
        self.job = self._order.submit(self.client, 0.01 * workers, brake=str(brake))
        self.saves()

    @property
    def status(self):
        return self.client.job(self.job)

    def members(self, role="worker"):
        return [seat for seat in self.client.seats(self.job) if (seat.role, seat.state) == (role, "member")]

    def saves(self):
        """Waits for one more checkpoint, which proves that the job is well."""
        before = self.status.saved or 0
        eventually(lambda: (self.status.saved or 0) > before, 90)

    def recovers(self, rollbacks):
        eventually(lambda: self.status.rollbacks == rollbacks, 90)
        self.saves()

    def scale(self, workers):
        assert self.client.wait_scaled(self.job, self.client.scale(self.job, workers).key, 90).state == "granted"

    def ends_right(self, rollbacks):
        self._brake.unlink()
        status = self.client.wait(self.job, 120)
        assert (status.state, status.rollbacks) == ("completed", rollbacks), status.error
        assert differences(self.client, self.job, self._order.reference()) == []
        self.cluster.down()
        assert audit(self.cluster.history).complaints + crashes(self.cluster) == []


@pytest.fixture
def stage(start_cluster, tmp_path):
    """Machines have four slots, so six workers take two."""
    return lambda workers=6, words=64, order=None, **settings: Scene(
        start_cluster(**{"speed": 10, "cloud": {"boot_s": [1, 3]}, **settings}),
        tmp_path / "brake",
        workers,
        words,
        order,
    )
