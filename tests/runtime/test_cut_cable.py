"""A simulated machine that is cut off holds up its ranks' messages too, on a real cluster."""

import sys
import time
from pathlib import Path

from ebbtide.cloud.simulated.cable import FILE_VARIABLE, set_cut
from tests.conftest import eventually

# It needs no coordinator between its collectives. Each rank counts them in a file of its own, by the file's length.
PROGRAM = """
import os, sys, time
from mpi4py import MPI
world, folder = MPI.COMM_WORLD, sys.argv[1]
with open(f"{folder}/count-{world.rank}", "wb", buffering=0) as count:
    while not world.allreduce(os.path.exists(f"{folder}/enough")):
        count.write(b".")
        time.sleep(0.005)
"""


def test_a_program_stands_still_while_one_of_its_machines_is_cut_off(start_cluster, tmp_path):
    client = start_cluster(tuning={"silence_s": 120, "coordinator_s": 120}).client()
    counts = [tmp_path / f"count-{rank}" for rank in range(6)]
    (project := tmp_path / "project").mkdir()
    job = client.run(
        [sys.executable, "-c", PROGRAM, tmp_path], 6, directory=project, policy="fixed", unsaved=[tmp_path / "count-*"]
    ).id
    eventually(lambda: all(file.exists() and file.stat().st_size for file in counts), 120)
    workers = [task for task in client.seats(job) if task.role == "worker"]
    assert len({task.machine for task in workers}) == 2
    variables = Path(f"/proc/{workers[0].pid}/environ").read_text().split("\0")
    cable = Path(dict(variable.partition("=")[::2] for variable in variables)[FILE_VARIABLE])

    def stands_still():
        before = [file.stat().st_size for file in counts]
        time.sleep(0.7)
        return before == [file.stat().st_size for file in counts]

    set_cut(cable, True)
    try:
        eventually(stands_still)
        assert client.job(job).rollbacks == 0
    finally:
        set_cut(cable, False)
    (tmp_path / "enough").touch()
    assert client.wait(job, 120).state == "completed"
