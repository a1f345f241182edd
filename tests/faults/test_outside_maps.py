"""A rollback stops a job that has stored into a map outside its directory. Its advice leads to the right answer."""

import sys

import numpy as np

from tests.conftest import eventually
from tests.data.rig import save_again
from tests.small_disk import SmallDisk, may_mount

PATIENCE_S = 120
SIZE = 1 << 20
PROGRAM = f"""
import mmap, os, socket, sys, time
file = open(sys.argv[1], "r+b")
counts = mmap.mmap(file.fileno(), 0)
counts[0] += 1
print("ready", flush=True)
while not os.path.exists(sys.argv[2]):
    sum(range(10**5))
listener = socket.create_server(("127.0.0.1", 0))  # from here on nothing is saved
for at in range({SIZE}):
    counts[at] += 1
"""
JOB = """
import os, time
import ebbtide, numpy as np

class Counts(ebbtide.Job):
    blocks = 2
    def __init__(self, folder):
        self.folder = folder
    def setup(self, block):
        if block.index == 0:
            self.counts = np.memmap(f"{self.folder}/counts", int, "r+")
            open("started", "w").close()
        return {}
    def step(self, block, state):
        time.sleep(0.02)
        if block.index == 0:
            self.counts += 1
        elif os.path.exists(f"{self.folder}/cue"):
            os.path.exists("started")
        return block.allreduce(os.path.exists(f"{self.folder}/until"), "any")
"""


def follow_the_advice(client, job, path):
    assert f"put '{path}.{job}' in its place" in client.wait(job, PATIENCE_S).error
    old = path.with_suffix(f".{job}")
    assert path.read_bytes() != old.read_bytes()
    old.rename(path)
    path.with_name("until").touch()
    client.resume(job)
    status = client.wait(job, PATIENCE_S)
    assert status.state == "completed", status.error
    return status


def test_a_map_is_not_half_undone_when_a_job_goes_back_to_share_its_directory(start_cluster, tmp_path):
    (tmp_path / "counts.py").write_text(JOB)
    np.zeros(1000, int).tofile(counts := tmp_path / "counts")
    with start_cluster(tuning={"save_every_s": 1}).client() as client:
        job = client.submit(f"{tmp_path}/counts.py:Counts", {"folder": str(tmp_path)}, workers=2, policy="fixed").id
        save_again(client, job)
        (tmp_path / "cue").touch()
        status = follow_the_advice(client, job, counts)
    assert set(np.fromfile(counts, int)) == {status.iteration}


@may_mount
def test_a_full_disk_under_a_map_costs_no_saved_work(start_cluster, tmp_path):
    disk, gate = SmallDisk(tmp_path / "disk", 8), tmp_path / "gate"
    (case := tmp_path / "case").mkdir()
    with (counts := disk.folder / "counts").open("wb") as file:
        file.truncate(SIZE)
    with start_cluster(tuning={"save_every_s": 1}).client() as client:
        job = client.run([sys.executable, "-c", PROGRAM, str(counts), str(gate)], 1, directory=case).id
        eventually(lambda: any(line.text == "ready\n" for line in client.logs(job, saved=True)), PATIENCE_S)
        disk.fill()
        gate.touch()
        assert "counts is full" in client.wait(job, PATIENCE_S).error
        disk.clear()
        client.resume(job)
        follow_the_advice(client, job, counts)
    assert counts.read_bytes() == b"\2" + b"\1" * (SIZE - 1)
