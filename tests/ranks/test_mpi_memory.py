"""A process that has imported mpi4py leaves none of MPICH's shared memory on its host."""

from pathlib import Path

import pytest

from tests.ranks import moves

JOB = """
from mpi4py import MPI
import ebbtide

class Timed(ebbtide.Job):
    blocks = 2
    def setup(self, block):
        return {}
    def step(self, block, state):
        assert MPI.COMM_SELF.Dup().allreduce(3) == 3
        with open("/proc/self/maps") as maps:
            state["segments"] = [line.split()[5] for line in maps if "/dev/shm/" in line]
        return True
    def result(self, block, state):
        return sum(block.allgather(state["segments"]), [])
"""


STARTED_BY_HAND = """
import mpi4py
mpi4py.rc.initialize = False
from mpi4py import MPI
if not MPI.Is_initialized():
    MPI.Init()
"""


@pytest.mark.parametrize("start", ["", STARTED_BY_HAND], ids=["at import", "by hand"])
def test_workers_that_start_mpi_leave_no_shared_memory(client, tmp_path, start):
    (tmp_path / "timed.py").write_text(start + JOB)
    job = client.submit(f"{tmp_path}/timed.py:Timed", workers=2, policy="fixed").id
    client.wait(job, timeout_s=120)
    segments = client.result(job)
    assert any("mpich" in segment for segment in segments)
    assert [segment for segment in segments if Path(segment).exists()] == []


@pytest.mark.parametrize(
    ("start", "first_step"), [("from mpi4py import MPI", 0), (STARTED_BY_HAND, 1)], ids=["at import", "by hand"]
)
def test_nor_does_one_whose_step_starts_it(tmp_path, start, first_step):
    body = f"""
        def see(self, block):
            exec({start!r}, {{}})
            return {{os.path.exists(line.split()[5]) for line in open("/proc/self/maps") if "mpich_shm" in line}}
    """
    moves.write_probe(tmp_path, body)
    assert {seen[first_step] for seen in moves.moved(tmp_path)} == {"{False}"}
