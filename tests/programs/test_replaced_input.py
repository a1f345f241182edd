"""An edit of a file that ranks hold open to write, as Fortran's do, keeps no job from being saved."""

import sys

from ebbtide.client.submission import JobConfig
from tests.conftest import eventually
from tests.programs.test_run import PATIENCE_S

PROGRAM = """
import os, sys, time
from mpi4py import MPI
world, control = MPI.COMM_WORLD, os.open("control", os.O_RDWR)
world.Barrier()
print("opened", flush=True)
while not world.bcast(os.path.exists(sys.argv[1])):
    time.sleep(0.02)
world.rank or os.pwrite(control, b"!", 3)
world.Barrier()
if world.rank:
    open("seen", "wb").write(os.pread(control, 9, 0) + b" " + open("control", "rb").read())
"""


def test_the_ranks_still_share_the_old_file_after_a_suspension(shared_cluster, tmp_path):
    (case := tmp_path / "case").mkdir()
    (case / "control").write_text("old")
    command = [sys.executable, "-c", PROGRAM, str(go := tmp_path / "go")]
    with shared_cluster.client() as client:
        job = client.submit_config(JobConfig(command=command, ranks=2, directory=str(case))).id
        eventually(lambda: any("opened" in line.text for line in client.logs(job)), PATIENCE_S)
        for text in "new", "newer":
            (case / "control").write_text(text)
            client.wait_edited(job, client.put(job, [case / "control"]).number, PATIENCE_S)
        client.suspend(job)
        eventually(lambda: client.job(job).state == "suspended", PATIENCE_S)
        go.touch(), client.resume(job)
        assert client.wait(job, PATIENCE_S).state == "completed" and not client.sync(job, case).failures
    assert (case / "seen").read_text() == "old! newer"
    assert {path.name for path in case.iterdir() if not path.name.startswith(".")} == {"control", "seen"}
