"""A store into a map that finds the disk full stops the job by name, and a resume gives the right answer."""

import re
import sys

import pytest

from tests.conftest import eventually
from tests.small_disk import SmallDisk, may_mount

PATIENCE_S = 120
SIZE = 1 << 20
PROGRAM = f"""
import mmap, os, socket, sys, time
(file := open(sys.argv[1], "w+b")).truncate({SIZE})
counts = mmap.mmap(file.fileno(), 0)
counts[0] += 1
print("ready", flush=True)
while not os.path.exists(sys.argv[2]):
    sum(range(10**5))
listener = socket.create_server(("127.0.0.1", 0))  # from here on nothing is saved
while not os.path.exists(sys.argv[3]):
    sum(range(10**5))
for at in range({SIZE}):
    counts[at] += 1
"""


@may_mount
@pytest.mark.parametrize("saves_on", [False, True])
def test_a_full_disk_under_a_map_costs_no_saved_work(start_cluster, tmp_path, saves_on):
    """A job that saves on may find the disk full at a save, before the map does. That names the job's directory."""
    disk, no_saves, gate = SmallDisk(tmp_path / "disk", 8), tmp_path / "no saves", tmp_path / "gate"
    (case := tmp_path / "case").mkdir()
    with start_cluster(tuning={"save_every_s": 1}, stores={"shared": str(disk.folder)}).client() as client:
        job = client.run([sys.executable, "-c", PROGRAM, "counts", str(no_saves), str(gate)], 1, directory=case).id
        eventually(lambda: any(line.text == "ready\n" for line in client.logs(job, saved=True)), PATIENCE_S)
        if not saves_on:
            no_saves.touch()
            eventually(lambda: client.job(job).unsavable, PATIENCE_S)
        disk.fill()
        gate.touch(), no_saves.touch()
        error = client.wait(job, PATIENCE_S).error
        assert "counts is full" in error or (saves_on and re.search(f"({job}.*|job's directory) is full", error)), error
        disk.clear()
        client.resume(job)
        assert (status := client.wait(job, PATIENCE_S)).state == "completed", status.error
        client.save_files(job, tmp_path / "fetched")
    assert (tmp_path / "fetched/counts").read_bytes() == b"\2" + b"\1" * (SIZE - 1)
