"""A SQLite database whose name the constructor draws keeps its rows."""

import pytest

from tests.data.rig import SUSPEND, complete

JOB = """
import os, sqlite3, time, ebbtide
class Job(ebbtide.Job):
    blocks = 3
    def __init__(self, until):
        self.until = until
        self.database = sqlite3.connect(f"{os.urandom(4).hex()}.db", isolation_level=None, factory=sqlite3.Connection)
        self.database.executescript("pragma synchronous=off; create table steps(i)")
    def setup(self, block): return {}
    def step(self, block, state):
        time.sleep(0.01)
        assert self.database.execute("insert into steps values(1)").lastrowid == block.iteration + 1
        return block.allreduce(os.path.exists(self.until), "max")
"""


@pytest.mark.parametrize("mode", ["private"], indirect=True)
def test_it_moves_even_with_a_factory(in_mode, tmp_path):
    (project := tmp_path / "project").mkdir()
    (project / "job.py").write_text(JOB)
    job = in_mode.submit(f"{project}/job.py:Job", {"until": f"{tmp_path}/until"}, workers=2, policy="fixed").id
    complete(in_mode, job, tmp_path / "until", (3, 1, SUSPEND, 2))
