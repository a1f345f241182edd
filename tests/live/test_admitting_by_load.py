"""`pool.admit_by_load`, with real programs on the one machine that the pool may have."""

import subprocess
import sys
from pathlib import Path

import pytest

from tests.conftest import eventually

# Rank 0 computes while the others wait. The program goes on for as long as the file that it is given exists.
UNEVEN = """
import os, sys
from mpi4py import MPI
world = MPI.COMM_WORLD
while True:
    total = world.allreduce(sum(range(3_000_000 if world.rank == 0 else 1000)))
    if not world.bcast(os.path.exists(sys.argv[1])):
        break
if world.rank == 0:
    print(total)
"""


@pytest.mark.long
def test_a_second_program_runs_in_the_cores_that_the_first_leaves_idle(start_cluster, tmp_path):
    (case := tmp_path / "case").mkdir()
    (case / "uneven.py").write_text(UNEVEN)
    (going := tmp_path / "going").touch()
    endless, short = ([sys.executable, "uneven.py", str(file)] for file in (going, tmp_path / "absent"))
    cluster = start_cluster(cloud={"quota": 1}, pool={"admit_by_load": True})
    with cluster.client() as client:
        first = client.run(endless, 4, directory=case, stretch=10).id
        eventually(lambda: client.job(first).state == "running", 150)
        second = client.run(short, 2, directory=case).id
        assert client.wait(second, 150).state == "completed"
        assert client.job(first).state == "running" and len(client.machines()) == 1
        going.unlink()
        assert client.wait(first, 150).state == "completed"
        for job, ranks in (first, "4"), (second, "2"):
            plain = subprocess.check_output([Path(sys.executable).with_name("mpiexec"), "-n", ranks, *short], cwd=case)
            assert b"".join(line.data for line in client.logs(job, saved=True) if line.rank is not None) == plain
