"""A SQLite database whose name the constructor draws keeps its rows."""

import pytest

from tests.conftest import eventually
from tests.data.test_drawn_files import SUSPEND, disturb

JOB = """
import os, sqlite3, time, ebbtide
class Job(ebbtide.Job):
    blocks = 3
    def __init__(self, until):
        self.until = until
        self.database = sqlite3.connect(f"{os.urandom(4).hex()}.db", isolation_level=None, %s)
        self.database.executescript("pragma synchronous=off; create table steps(i)")
    def setup(self, block): return {}
    def step(self, block, state):
        time.sleep(0.01)
        assert self.database.execute("insert into steps values(1)").lastrowid == block.iteration + 1
        return block.allreduce(os.path.exists(self.until), "max")
"""


@pytest.mark.parametrize(("option", "rollbacks"), [("", 0), ("factory=sqlite3.Connection", 1)])
def test_a_move_starts_the_job_again_only_if_it_has_a_factory(shared_cluster, tmp_path, option, rollbacks):
    (tmp_path / "job.py").write_text(JOB % option)
    with shared_cluster.client() as client:
        job = client.submit(f"{tmp_path}/job.py:Job", {"until": f"{tmp_path}/until"}, workers=2, policy="fixed").id
        try:
            disturb(client, job, () if rollbacks else (3, 1, SUSPEND, 2))
            if rollbacks:
                client.scale(job, 3)
                eventually(lambda: client.job(job).rollbacks, 100)
        finally:
            (tmp_path / "until").touch()
        status = client.wait(job, 100)
        assert (status.state, status.rollbacks) == ("completed", rollbacks), status.error
        assert any("database of another name" in line.text for line in client.logs(job)) == bool(rollbacks)
